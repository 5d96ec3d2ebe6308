//! A quarantined group, told as what it would do: a sale of so many tickets for so much, a refund, a scan.
//!
//! A thief may have written the group, and can make it look like a sale. So it is read with the readers that tills and
//! gates use, and whatever the telling does not account for is listed beside it, since accepting it merges all of it.

use std::collections::{BTreeMap, BTreeSet};

use seamline_core::rights::{REFUND_PREFIX, Return};
use seamline_core::{Edit, Entry, Group, Op, Row, Scope, Units, codec, key, register};
use seamline_tickets::{Books, Listed, Money, News, Order, Paid, SaleName, Sold};
use serde::Serialize;

use crate::PaymentLine;

/// How much of a value is shown.
const VALUE_BYTES_SHOWN: usize = 120;

/// What one group does.
#[derive(Debug, Clone, Serialize)]
pub struct Deed {
    /// The group's name, as `seamline cluster accept --through` takes it.
    pub group: String,
    /// What kind of thing it is.
    pub kind: DeedKind,
    /// The sales that it writes to. An honest till's group has one at most.
    pub sales: Vec<String>,
    /// What it sells.
    pub lines: Vec<SoldLine>,
    /// How many units it puts back on sale as refunded, by item.
    pub refunded: BTreeMap<String, u64>,
    /// How many unsold units it hands back.
    pub handed_back: u64,
    /// What it says that the till took or paid out. A correction has what was rung up, and then what was meant.
    pub payments: Vec<PaymentLine>,
    /// Where it is at odds with itself, as no honest till's group is.
    pub doubts: Vec<&'static str>,
    /// Its edits to anything but those sales and the rights, in words.
    pub other_edits: Vec<String>,
}

/// What a group mainly does.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "title_case")]
#[allow(missing_docs, reason = "each is what it is called")]
pub enum DeedKind {
    Sale,
    Upgrade,
    Refund,
    Correction,
    PendingSale,
    DeclinedSale,
    Scan,
    Note,
    HandBack,
    Other,
}

/// One line of an order.
#[derive(Debug, Clone, Serialize)]
pub struct SoldLine {
    /// The item.
    pub item: String,
    /// How many.
    pub count: u64,
    /// Which seats, if it has any.
    pub seats: Vec<String>,
    /// What they cost in all.
    pub cost: Money,
}

impl Deed {
    /// Reads any group, however senseless.
    pub fn of(group: &Group) -> Self {
        let entries = entries(group);
        let sales: BTreeSet<_> = entries.iter().filter_map(Books::sale_of).collect();
        let orders = in_book(&entries, |books| books.orders().prefix);
        let sold = Sold::read_all(&orders);
        let ledger = in_book(&entries, |books| books.ledger().prefix);
        let mut paid: Vec<_> = ledger.iter().filter_map(Paid::of).flatten().map(PaymentLine::from).collect();
        paid.sort_by_key(|paid| !paid.is_reversal);
        let halves = || paid.iter().filter(|paid| paid.is_correction);
        let kinds = entries.iter().filter_map(News::of).map(|(_, news)| DeedKind::of(&news));
        let kinds = kinds.chain(halves().map(|_| DeedKind::Correction));
        let hand_backs =
            group.edits.iter().map(|edit| if let Op::HandBack(units) = &edit.op { units.len() } else { 0 });
        let handed_back = hand_backs.fold(0, u64::saturating_add);
        let kind = kinds.min().unwrap_or(if handed_back > 0 { DeedKind::HandBack } else { DeedKind::Other });
        let refunded = refunded(&group.edits);

        let cost: Money =
            Order::read_all(&orders).flatten().flat_map(|it| it.charges()).map(|it| it.total).sum();
        let taken: Money = paid.iter().map(|paid| paid.amount).sum();
        let doubts = [
            (sales.len() > 1, "It writes to more than one sale."),
            (kind == DeedKind::Sale && cost != taken, "Its payment is not the price of its lines."),
            (
                halves().any(|half| {
                    let alike = halves().filter(|other| other.currency == half.currency);
                    alike.map(|other| other.amount).sum::<Money>() != Money(0)
                }),
                "Its correction changes what was taken.",
            ),
            (kind == DeedKind::Sale && !refunded.is_empty(), "It is a sale, but also refunds units."),
            (
                !sold.is_empty() && !spends_what_it_sells(&group.edits, &sold),
                "The units that it spends are not those in its order.",
            ),
            (!admits_whom_it_sells_to(&entries, &sold), "It would admit someone whom its order does not."),
        ];
        let is_told = |edit: &&Edit| {
            let entry = Entry { scope: edit.scope, key: edit.key.clone(), row: merged(group, edit) };
            let is_in_books =
                Books::sale_of(&entry).is_some() || Paid::of(&entry).is_some_and(|paid| paid.is_ok());
            match edit.op {
                Op::Write { .. } => is_in_books || key::is_system(&edit.key),
                Op::Spend(..) => !sold.is_empty(),
                Op::HandBack(_) => true,
                _ => false,
            }
        };
        Self {
            group: group.dot.to_string(),
            kind,
            sales: sales.iter().map(SaleName::to_string).collect(),
            lines: sold.iter().map(SoldLine::of).collect(),
            refunded,
            handed_back,
            payments: paid,
            doubts: doubts.into_iter().filter_map(|(applies, doubt)| applies.then_some(doubt)).collect(),
            other_edits: group.edits.iter().filter(|edit| !is_told(edit)).map(describe_edit).collect(),
        }
    }
}

impl DeedKind {
    fn of(news: &News) -> Self {
        match news {
            News::Sold => Self::Sale,
            News::Added(_) => Self::Upgrade,
            News::Ended(_) | News::PlacesEnded(..) | News::SeveralEnded(_) => Self::Refund,
            News::Pending => Self::PendingSale,
            News::Declined => Self::DeclinedSale,
            News::Scanned(_) => Self::Scan,
            News::Noted(_) => Self::Note,
        }
    }
}

impl SoldLine {
    fn of(sold: &Sold) -> Self {
        let purchase = &sold.line.detail;
        let item = purchase.item().map_or("", |(_, item)| item).to_owned();
        Self { item, count: purchase.count(), seats: purchase.seats(), cost: purchase.cost() }
    }
}

/// The rows that the group would leave in an empty store, in order of scope and key.
fn entries(group: &Group) -> Vec<Entry> {
    let mut rows = BTreeMap::<_, Row>::new();
    for Edit { scope, key, op } in &group.edits {
        rows.entry((*scope, key)).or_default().merge(group.dot, op);
    }
    rows.into_iter().map(|((scope, key), row)| Entry { scope, key: key.clone(), row }).collect()
}

fn merged(group: &Group, edit: &Edit) -> Row {
    let mut row = Row::default();
    row.merge(group.dot, &edit.op);
    row
}

fn in_book(entries: &[Entry], prefix: impl Fn(&Books) -> String) -> Vec<Entry> {
    let is_in_book = |entry: &&Entry| entry.key.starts_with(&prefix(&Books { site: entry.scope, day: None }));
    entries.iter().filter(is_in_book).cloned().collect()
}

fn refunded(edits: &[Edit]) -> BTreeMap<String, u64> {
    let mut refunded = BTreeMap::<_, u64>::new();
    for edit in edits.iter().filter(|edit| edit.key.starts_with(REFUND_PREFIX)) {
        if let Op::Write { value, .. } = &edit.op
            && let Ok(Return { grant, units, .. }) = codec::decode(value)
        {
            let count = refunded.entry(grant.item).or_default();
            *count = count.saturating_add(units.len());
        }
    }
    refunded
}

fn spends_what_it_sells(edits: &[Edit], sold: &[Sold]) -> bool {
    let by_right = |uses: Vec<(String, &Units)>| {
        let mut rights = BTreeMap::<_, Units>::new();
        for (right, units) in uses {
            let all = rights.entry(right).or_default();
            *all = &*all | units;
        }
        rights
    };
    let spent = edits.iter().filter_map(|edit| match &edit.op {
        Op::Spend(units, _) => Some((edit.key.clone(), units)),
        _ => None,
    });
    let ordered = sold.iter().flat_map(|sold| &sold.line.detail.spends);
    by_right(spent.collect())
        == by_right(ordered.map(|spend| (spend.grant.right_key(), &spend.units)).collect())
}

/// An upgrade's order has its own row elsewhere, so which list it belongs on cannot be told from here.
fn admits_whom_it_sells_to(entries: &[Entry], sold: &[Sold]) -> bool {
    let gates = in_book(entries, |books| books.gates().prefix);
    let list = |entry: &Entry| -> (Scope, Option<String>) {
        (entry.scope, entry.key.split('/').nth(1).map(str::to_owned))
    };
    let mut listed = gates.chunk_by(|one, next| list(one) == list(next)).flat_map(Listed::read_all);
    listed.all(|listed| {
        let source = sold.iter().find(|sold| sold.sale == listed.sale && sold.line.id == listed.line.id);
        listed.check_against(source).is_ok()
    })
}

/// One edit in words. A thief chose its key and its value, so both are escaped.
pub fn describe_edit(Edit { scope, key, op }: &Edit) -> String {
    let action = match op {
        Op::Write { .. } if key.starts_with(REFUND_PREFIX) => "refund".to_owned(),
        Op::Write { .. } if key::is_system(key) => "tell the seam".to_owned(),
        Op::Write { value, .. } => {
            let value = register::value_of(value);
            format!("write \"{}\"", value[..value.len().min(VALUE_BYTES_SHOWN)].escape_ascii())
        }
        Op::Remove { .. } => "remove".to_owned(),
        Op::Erase(_, bytes) => format!("erase {} bytes", bytes.len()),
        Op::Add(amount) => format!("add {amount}"),
        Op::Spend(units, _) => format!("sell {} units", units.len()),
        Op::HandBack(units) => format!("hand back {} units", units.len()),
        Op::Revise(_) | Op::Retire | Op::ConfirmHandBack(_) => "act as a seam".to_owned(),
    };
    format!("{scope} {key:?}: {action}")
}
