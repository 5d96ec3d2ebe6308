//! The ledger: every payment that a till was told to take or to make, with who and when.
//!
//! Each sale, refund and upgrade writes one row, under a key of its own, so no merge drops a payment and the rows add up
//! to the cash. Two tills that are out of contact can both credit one line. The ledger then shows both, as the drawers do.

use std::collections::BTreeMap;

use seamline_core::byline::Byline;
use seamline_core::codec::Malformed;
use seamline_core::{Dot, Scope, Version};
use seamline_device::Entry;
use serde::{Deserialize, Serialize};

use super::key::{self, is_outside_payment};
use super::pages::{Page, original};
use super::{Broken, Ending, Endings, Slot, labels, row};
use crate::archive::{Count, archived_payments, is_summary};
use crate::name::{STAMP_SIGN, TAG_BYTES};
use crate::{Breakdown, Drawer, Money, Name, SaleName};

/// A sale's entries in the ledger.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Account {
    /// The payment for the basket.
    pub sale: Payment,
    /// One for each refund and upgrade, and two for each correction, in order of their tills' clocks, but after the upgrade whose line it ends.
    pub later: Vec<Payment>,
}

/// What one till was told to take from the customer, or to pay out.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Payment {
    /// The group, as on the till's [`crate::Receipt`].
    pub group: Dot,
    /// Negative if the till paid out. It has no tip in it.
    pub amount: Money,
    /// Its currency, tenders, tip and tax.
    pub breakdown: Breakdown,
    /// The till's name, as a server has checked it. A payment that no honest till wrote has `~` and the tag instead, or
    /// after the name.
    pub till: String,
    /// The tag of the device that wrote it, from its key.
    pub tag: String,
    /// The till's home.
    pub site: Scope,
    /// The trading day whose takings it is in.
    pub day: Name,
    /// The cashier and the tender.
    pub drawer: Drawer,
    /// The till's clock, since 1970.
    pub clock_ms: u64,
    /// The charge for the line that an upgrade added, before the credit for the old one.
    pub added: BTreeMap<Name, Money>,
    /// The credit, a negative amount, for each line that it ended, and how much of the line that was for.
    pub ended: BTreeMap<Name, (Money, Ending)>,
}

/// A payment in its own site's takings, told from its row alone, for whoever adds up a whole ledger.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Paid {
    /// The sale, unless that was made on another day or at another site.
    pub sale: Option<SaleName>,
    /// Whether it was for the sale itself, and not a refund or an upgrade.
    pub is_sale: bool,
    /// Set if the row is no one payment, but the total of some that are archived.
    pub archived: Option<Count>,
    /// The trading day whose takings it is in.
    pub day: String,
    /// The tag of the device that wrote it, from its key.
    pub tag: String,
    /// Negative if the till paid out. It has no tip in it.
    pub amount: Money,
    /// Its currency, tenders, tip and tax.
    pub breakdown: Breakdown,
    /// The cashier and the tender.
    pub drawer: Drawer,
    /// The till's clock, since 1970.
    pub clock_ms: u64,
}

/// What a plain sale leaves empty comes last, where it takes no room.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct PaymentRow {
    /// Believed only if [its mark is true](Byline::is_in).
    pub byline: Byline,
    pub amount: Money,
    pub clock_ms: u64,
    pub drawer: Drawer,
    pub ended: BTreeMap<Name, (Money, Ending)>,
    pub added: BTreeMap<Name, Money>,
    /// None for the usual case: the sale's own site.
    pub site: Option<Scope>,
    /// None for the usual case: the sale's own day.
    pub day: Option<Name>,
    /// It is stored last in [`Rest`].
    #[serde(skip)]
    pub breakdown: Breakdown,
}

/// What follows a [`PaymentRow`]: the sale of a copy, the count of an archived total, and the breakdown.
type Rest = (Option<SaleName>, Count, Breakdown);

impl PaymentRow {
    pub fn encode(&self, sale_of_copy: Option<&SaleName>, count: Count) -> Vec<u8> {
        row::encode(&(self, sale_of_copy, count, self.breakdown.stored()))
    }

    fn decode(value: &[u8]) -> Result<Self, Malformed> {
        row::decode_with_rest(value).map(Self::joined)
    }

    fn joined((row, (_, _, breakdown)): (Self, Rest)) -> Self {
        Self { breakdown: breakdown.restored(row.amount, &row.drawer.tender), ..row }
    }

    /// Whether it belongs to the takings of another site or day than its sale's.
    pub fn is_outside(&self) -> bool {
        self.site.is_some() || self.day.is_some()
    }
}

/// What to call the device with a tag, which wrote this version of a payment and says that it is a till of `site`.
fn till_name(version: &Version, site: Scope, tag: &str) -> String {
    name_by(Byline::of(version), site, tag)
}

fn name_by(byline: Option<Byline>, site: Scope, tag: &str) -> String {
    match byline {
        Some(Byline { name, home, .. }) if home == site.as_str() => name,
        byline => format!("{}{STAMP_SIGN}{tag}", byline.unwrap_or_default().name),
    }
}

/// The payment in a row of one site's and day's ledger, if it was made at that site on that day. With its till's name.
pub(crate) fn payment_of_day(entry: &Entry) -> Option<Result<(PaymentRow, String), Malformed>> {
    let version = match key::parse(entry.scope, &entry.key) {
        Some((sale, slot @ (Slot::Sale | Slot::Payment(_)))) => original(entry, &sale, &slot)?,
        _ => entry.row.versions.first().filter(|_| is_outside_payment(&entry.key))?,
    };
    let payment = PaymentRow::decode(&version.value);
    if payment.as_ref().is_ok_and(PaymentRow::is_outside) {
        return None;
    }
    let named = |mut payment: PaymentRow| {
        payment.drawer = labels::drawer(payment.drawer);
        // An operator wrote it, with the name that the archived payments had.
        let is_total = is_summary("ledger", &entry.key);
        let till = if is_total {
            labels::shortened(payment.byline.name.clone())
        } else {
            let byline = Byline::is_in(version).then(|| std::mem::take(&mut payment.byline));
            name_by(byline, entry.scope, writer_of(&entry.key))
        };
        (payment, till)
    };
    Some(payment.map(named))
}

/// Keeps the order of some payments, but for moving each after the upgrades that added the lines which it ends.
fn after_their_causes(payments: Vec<Payment>) -> Vec<Payment> {
    let numbered = || payments.iter().enumerate();
    let adders =
        BTreeMap::from_iter(numbered().flat_map(|(at, it)| it.added.keys().map(move |line| (line, at))));
    let (mut order, mut is_reached) = (Vec::new(), vec![false; payments.len()]);
    // Each is a payment, and whether its causes are done. Only a forger makes a cycle, and that ends at one already reached.
    let mut stack = Vec::from_iter((0..payments.len()).rev().map(|at| (at, false)));
    while let Some((at, is_due)) = stack.pop() {
        if is_due {
            order.push(at);
        } else if !std::mem::replace(&mut is_reached[at], true) {
            stack.push((at, true));
            stack.extend(
                payments[at].ended.keys().filter_map(|line| adders.get(line)).map(|&cause| (cause, false)),
            );
        }
    }
    let mut payments = Vec::from_iter(payments.into_iter().map(Some));
    order.into_iter().filter_map(|at| payments[at].take()).collect()
}

/// The tag of the device that wrote a payment.
pub(crate) fn writer_of(key: &str) -> &str {
    // The key of a sale's own row ends in a slash, after the stamp. The others end in the stamp.
    let stamped = key.trim_end_matches('/');
    stamped.get(stamped.len().saturating_sub(TAG_BYTES)..).unwrap_or_default()
}

impl Payment {
    /// Reads the copy that a payment for an order of another day or site has in the takings that it belongs to. With it
    /// comes that order's name, unless an older till wrote it. Only the order's own ledger has its lines.
    pub fn of_copy(entry: &Entry) -> Option<Result<(Option<SaleName>, Self), Malformed>> {
        let version = entry.row.versions.first().filter(|_| is_outside_payment(&entry.key))?;
        let (day, tag) = (entry.key.split('/').nth(1)?.parse().ok()?, writer_of(&entry.key));
        let (row, till) = match payment_of_day(entry)? {
            Ok(payment) => payment,
            Err(malformed) => return Some(Err(malformed)),
        };
        let sale =
            row::decode::<(PaymentRow, Option<SaleName>)>(&version.value).ok().and_then(|(_, sale)| sale);
        let PaymentRow { amount, breakdown, drawer, clock_ms, .. } = row;
        let (added, ended) = Default::default();
        let (group, tag, site) = (version.dot.unsalted(), tag.to_owned(), entry.scope);
        Some(Ok((
            sale,
            Self { group, amount, breakdown, till, tag, site, day, drawer, clock_ms, added, ended },
        )))
    }
}

impl Paid {
    /// Reads a row of the ledger. Of a payment that is in two sites' or days' ledgers, only one row gives anything.
    pub fn of(entry: &Entry) -> Option<Result<Self, Malformed>> {
        let payment = payment_of_day(entry)?;
        let (sale, slot) = key::parse(entry.scope, &entry.key).unzip();
        let tag = writer_of(&entry.key).to_owned();
        let day = entry.key.split('/').nth(1)?.to_owned();
        Some(payment.map(|(PaymentRow { amount, breakdown, drawer, clock_ms, .. }, _)| Self {
            sale,
            is_sale: slot == Some(Slot::Sale),
            archived: archived_payments(entry),
            day,
            tag,
            amount,
            breakdown,
            drawer,
            clock_ms,
        }))
    }
}

impl Account {
    /// The accounts in some rows of the ledger.
    pub fn read_all(entries: &[Entry]) -> impl Iterator<Item = (SaleName, Result<Self, Broken>)> + use<> {
        Page::collect(entries).into_iter().map(|(sale, page)| (sale, Self::read(page)))
    }

    pub(super) fn read(page: Page) -> Result<Self, Broken> {
        let payment = |slot: Slot, row: PaymentRow| {
            let PaymentRow { amount, breakdown, clock_ms, drawer, ended, added, site, day, .. } = row;
            let (version, site) = (page.version(&slot), site.unwrap_or(page.sale.site));
            let tag = slot.id().unwrap_or(&page.sale.id).device_tag();
            Payment {
                group: version.dot.unsalted(),
                amount,
                breakdown,
                till: till_name(version, site, tag),
                tag: tag.to_owned(),
                site,
                day: day.unwrap_or_else(|| page.sale.day.clone()),
                drawer: labels::drawer(drawer),
                clock_ms,
                added,
                ended,
            }
        };
        let slots = page.readable::<()>(Slot::Payment).into_keys().map(Slot::Payment);
        let rows =
            slots.filter_map(|slot| Some((PaymentRow::decode(&page.version(&slot).value).ok()?, slot)));
        let mut later: Vec<_> = rows.map(|(row, slot)| payment(slot, row)).collect();
        later.sort_by_key(|payment| (payment.clock_ms, payment.group, payment.breakdown.correction));
        let later = after_their_causes(later);
        match page.head_with_rest().map(PaymentRow::joined) {
            Ok(row) => Ok(Self { sale: payment(Slot::Sale, row), later }),
            Err(broken) => Err(Broken { payments: later.into(), ..broken }),
        }
    }

    /// Every payment, the sale's own first.
    pub fn payments(&self) -> impl Iterator<Item = &Payment> {
        [&self.sale].into_iter().chain(&self.later)
    }

    /// What the customer has paid in all, without tips.
    pub fn balance(&self) -> Money {
        self.payments().map(|payment| payment.amount).sum()
    }

    /// The charge for each line that an upgrade added, before the credit for the old one.
    pub fn added(&self) -> BTreeMap<Name, Money> {
        self.later.iter().flat_map(|payment| payment.added.clone()).collect()
    }

    /// The credit that is due for what has ended of each line, however many tills gave it.
    pub fn ended(&self) -> BTreeMap<Name, Money> {
        let mut due = BTreeMap::<Name, (Money, Endings)>::new();
        for (line, (credit, ending)) in self.later.iter().flat_map(|payment| &payment.ended) {
            let (due_credit, all) = due.entry(line.clone()).or_default();
            match ending.part() {
                None => *due_credit = *credit,
                Some(_) if all.is_whole() => {}
                Some(part) => *due_credit = *due_credit + credit.part(all.count_new(part), part.len()),
            }
            all.add(ending);
        }
        due.into_iter().map(|(line, (credit, _))| (line, credit)).collect()
    }

    /// What the customer has been charged for ending negative lines, such as deposits that had been paid out.
    pub fn taken_back(&self) -> Money {
        let credits = self.later.iter().flat_map(|payment| payment.ended.values());
        credits.map(|(credit, _)| *credit).filter(|credit| credit.0 > 0).sum()
    }

    /// What the customer was credited beyond [what is due](Self::ended), because a place was ended twice. If it is more, what they were paid back
    /// beyond all that the sale took, because an earlier release ignored its discount.
    pub fn overpaid(&self) -> Money {
        let credits = self.later.iter().flat_map(|payment| payment.ended.values());
        let twice = self.ended().into_values().sum::<Money>() - credits.map(|(credit, _)| *credit).sum();
        // A sale that paid out leaves the customer that sum, less what was taken back of it.
        let beyond_takings = (self.sale.amount + self.taken_back()).min(Money(0)) - self.balance();
        if beyond_takings.0 > 0 { twice.max(beyond_takings) } else { twice }
    }
}

#[cfg(test)]
mod tests {
    use seamline_core::{Op, Row, WriterId};

    use super::*;

    #[test]
    fn the_refund_of_an_upgrade_follows_it_although_its_tills_clock_is_slow() {
        let entry = |slot: &str, payment: PaymentRow| {
            let (mut row, dot) = (Row::default(), Dot { writer: WriterId([0; 10]), sequence: 1 });
            row.merge(dot, &Op::Write { replaces: Vec::new(), value: row::encode(&payment).into() });
            Entry {
                scope: "leeds".parse().unwrap(),
                key: format!("ledger/fri/bar/1~aaaaaa0bbbbbb/{slot}"),
                row,
            }
        };
        let line: Name = "u~cccccc0dddddd".parse().unwrap();
        let upgrade =
            PaymentRow { clock_ms: 9, added: [(line.clone(), Money(5))].into(), ..Default::default() };
        let refund =
            PaymentRow { clock_ms: 1, ended: [(line, Default::default())].into(), ..Default::default() };
        let entries = [
            entry("", Default::default()),
            entry("pay/cccccc1dddddd", upgrade),
            entry("pay/eeeeee0ffffff", refund),
        ];
        let account = Account::read_all(&entries).next().unwrap().1.unwrap();
        assert_eq!(Vec::from_iter(account.later.iter().map(|payment| payment.clock_ms)), [9, 1]);
    }
}
