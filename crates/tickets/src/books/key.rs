//! Where a sale's rows are. This is the only file that knows what a key looks like.
//!
//! ```text
//! order/<day>/<stall>/<id>/<slot>                    in the seller's site
//! stock/<day>/<stall>/<id>/<slot>                    in the seller's site
//! ledger/<day>/<stall>/<id>/<slot>                   in the seller's site
//! gate/<gate day>/<site>/<day>/<stall>/<id>/<slot>   in the site that it admits to
//! ```
//!
//! The parts are ordered so that all that a device wants to watch is a prefix. A sale's id has a stamp, and so does every
//! slot but the sale's own and `pending`:
//!
//! ```text
//! add/<line>~<stamp>   end/<line>/<stamp>   pay/<stamp>   note/<id>~<stamp>   scan/<id>~<stamp>
//! ```
//!
//! A note whose writer knew only the sale's name without its stamp is *loose*: its `<id>` is `17~`, and it belongs to
//! every sale that was asked for as `17`. So no note has to wait for a server, or be refused.
//!
//! A payment for an order of another day or site also has a copy, at `ledger/<day>/~/<stamp>` in the paying till's site.
//! So one prefix has all of a day's takings.
//!
//! Recorded [reprints](crate::reprints) are at `gate/<gate day>/~<site>/<day>/<stall>/<id>/add/<line>:<stamp>`. No site
//! has such a name, so no release takes those for a sale's rows.

use std::collections::BTreeSet;

use derive_more::Display;
use seamline_core::{Bytes, DeviceId, Edit, Op, Scope, Shape, WriterId};
use seamline_device::Entry;
use serde::{Deserialize, Serialize};

use crate::name::STAMP_SIGN;
use crate::{Name, Purchase, SaleName};

/// What the keys of the four books begin with.
pub(crate) const BOOK_PREFIXES: [&str; 4] = ["order/", "stock/", "ledger/", "gate/"];

/// Who may come in at one site on one day.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct GateList {
    /// The site.
    pub site: Scope,
    /// The day.
    pub day: Name,
}

/// Some of the sales that one site made on one day.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Sample {
    site: Scope,
    day: Name,
    /// What their keys go on with, after the day.
    rest: String,
}

/// All that a site's books hold of one day, or of every day.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Books {
    /// The site.
    pub site: Scope,
    /// The day, if only one is meant.
    pub day: Option<Name>,
}

/// One of the four places in which a sale is written.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Book<'a> {
    Orders,
    Stock,
    Ledger,
    Gate(&'a GateList),
}

/// Which of a sale's rows in a book.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Display)]
pub(crate) enum Slot {
    #[display("")]
    Sale,
    #[display("pending")]
    Pending,
    #[display("add/{_0}")]
    Added(Name),
    #[display("end/{line}/{stamp}")]
    Ended { line: Name, stamp: Name },
    #[display("pay/{_0}")]
    Payment(Name),
    #[display("note/{_0}")]
    Note(Name),
    #[display("scan/{_0}")]
    Scan(Name),
}

/// A kind of row that a back office looks for among all sales. No one prefix selects them.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Landmark {
    /// The row of a sale that is pending, or once was.
    Pending,
    /// The ending of a line. Those of one line have neighbouring keys.
    Ending,
    /// A scan.
    Scan,
}

impl Landmark {
    /// The prefix of the book that they are in.
    pub fn book_prefix(self) -> &'static str {
        match self {
            Self::Pending | Self::Ending => "order/",
            Self::Scan => "gate/",
        }
    }

    /// What all their keys have in them. A few others have it too.
    pub fn key_part(self) -> &'static str {
        match self {
            Self::Pending => "/pending",
            Self::Ending => "/end/",
            Self::Scan => "/scan/",
        }
    }

    /// If this is the key of one: its sale, and all of that sale's rows in the book.
    pub fn at(self, scope: Scope, key: &str) -> Option<(SaleName, Shape)> {
        let (sale, slot) = parse(scope, key)?;
        let rows = Shape::new(scope, key.strip_suffix(&slot.to_string())?);
        matches!(
            (self, slot),
            (Self::Pending, Slot::Pending) | (Self::Ending, Slot::Ended { .. }) | (Self::Scan, Slot::Scan(_))
        )
        .then_some((sale, rows))
    }
}

impl GateList {
    /// The list that a sale is on unless it says otherwise.
    pub fn of(sale: &SaleName) -> Self {
        Self { site: sale.site, day: sale.day.clone() }
    }

    /// The list that a row of the gate book is in.
    pub(crate) fn of_key(site: Scope, key: &str) -> Option<Self> {
        Some(Self { site, day: key.split('/').nth(1)?.parse().ok()? })
    }

    /// This list, and the site's lists for any other days on which these lines admit.
    pub(crate) fn and_days_of<'a>(&self, lines: impl IntoIterator<Item = &'a Purchase>) -> Vec<Self> {
        let days = lines.into_iter().flat_map(|line| &line.days).filter(|day| **day != self.day);
        let others =
            BTreeSet::from_iter(days).into_iter().map(|day| Self { site: self.site, day: day.clone() });
        [self.clone()].into_iter().chain(others).collect()
    }

    /// The rows in which devices say that they had reprinted a line.
    pub(crate) fn reprints(&self, sale: &SaleName, line: &Name) -> Shape {
        Shape::new(self.site, format!("gate/{}/{STAMP_SIGN}{sale}/add/{line}:", self.day))
    }

    /// The same for devices whose roles may create only their own sales' rows.
    pub(crate) fn signed_reprints(&self, sale: &SaleName, line: &Name) -> Shape {
        Shape::new(self.site, format!("gate/{}/{STAMP_SIGN}{sale}:{line}:", self.day))
    }

    /// All of its rows.
    pub fn shape(&self) -> Shape {
        Shape::new(self.site, format!("gate/{}/", self.day))
    }
}

impl Sample {
    /// All the sales of a day.
    pub fn day(site: Scope, day: Name) -> Self {
        Self { site, day, rest: String::new() }
    }

    /// One stall's sales of a day: those whose ids start with `id_prefix`, or all.
    pub fn stall(site: Scope, day: Name, stall: &Name, id_prefix: Option<&Name>) -> Self {
        Self { site, day, rest: format!("{stall}/{}", id_prefix.map_or("", Name::as_str)) }
    }

    /// Just one sale, or if the name has no stamp all that were asked for under that name.
    pub fn sale(sale: &SaleName) -> Self {
        let end = if sale.id.is_stamped() { '/' } else { STAMP_SIGN };
        Self { site: sale.site, day: sale.day.clone(), rest: format!("{}/{}{end}", sale.stall, sale.id) }
    }

    /// What to read of this sample for all of one sale, loose notes included. It may have others of the same name.
    pub fn around(&self, sale: &SaleName) -> Self {
        let namesakes = Self::sale(&sale.unstamped());
        if namesakes.rest.starts_with(&self.rest) { namesakes } else { Self::sale(sale) }
    }

    /// Their orders.
    pub fn orders(&self) -> Shape {
        self.shape(Book::Orders)
    }

    /// Their entries in the ledger.
    pub fn ledger(&self) -> Shape {
        self.shape(Book::Ledger)
    }

    /// Their rows in all four books. The gate list is that of their own site and day.
    pub fn all_books(&self) -> Vec<Shape> {
        Book::all(&self.gate_list()).map(|book| self.shape(book)).into()
    }

    pub(crate) fn gate_list(&self) -> GateList {
        GateList { site: self.site, day: self.day.clone() }
    }

    pub(crate) fn shape(&self, book: Book<'_>) -> Shape {
        let Self { site, day, rest } = self;
        match book {
            Book::Orders => Shape::new(*site, format!("order/{day}/{rest}")),
            Book::Stock => Shape::new(*site, format!("stock/{day}/{rest}")),
            Book::Ledger => Shape::new(*site, format!("ledger/{day}/{rest}")),
            Book::Gate(list) => Shape::new(list.site, format!("gate/{}/{site}/{day}/{rest}", list.day)),
        }
    }
}

impl Books {
    /// The order book.
    pub fn orders(&self) -> Shape {
        self.shape("order")
    }

    /// The ledger.
    pub fn ledger(&self) -> Shape {
        self.shape("ledger")
    }

    /// The gate lists.
    pub fn gates(&self) -> Shape {
        self.shape("gate")
    }

    /// All four books.
    pub fn all(&self) -> [Shape; 4] {
        [self.orders(), self.shape("stock"), self.ledger(), self.gates()]
    }

    /// The sale that a row of any book belongs to. A loose note's has no stamp. In one book, the rows of all sales of
    /// one name are next to each other.
    pub fn sale_of(entry: &Entry) -> Option<SaleName> {
        parse(entry.scope, &entry.key).map(|(sale, _)| sale)
    }

    /// The day in whose books a key is.
    pub fn day_of(key: &str) -> Option<Name> {
        let rest = BOOK_PREFIXES.iter().find_map(|book| key.strip_prefix(book))?;
        rest.split_once('/')?.0.parse().ok()
    }

    /// Whether a key is that of a [payment's copy](crate::Payment::of_copy).
    pub fn is_copy(key: &str) -> bool {
        key.starts_with("ledger/") && is_outside_payment(key) && !crate::archive::is_summary("ledger", key)
    }

    fn shape(&self, book: &str) -> Shape {
        let day = self.day.as_ref().map_or_else(String::new, |day| format!("{day}/"));
        Shape::new(self.site, format!("{book}/{day}"))
    }
}

impl<'a> Book<'a> {
    pub fn all(list: &'a GateList) -> [Self; 4] {
        [Self::Orders, Self::Stock, Self::Ledger, Self::Gate(list)]
    }

    /// All of one sale's rows in this book.
    pub fn shape(self, sale: &SaleName) -> Shape {
        Sample::sale(sale).shape(self)
    }

    /// The scope and key of one row.
    pub fn place(self, sale: &SaleName, slot: &Slot) -> (Scope, String) {
        let Shape { scope, prefix } = self.shape(sale);
        let end_of_id = if sale.id.is_stamped() { "" } else { "/" };
        (scope, format!("{prefix}{end_of_id}{slot}"))
    }

    /// The edit that would enter a sale like this one, had that device made it.
    pub fn entry_by(self, sale: &SaleName, device: DeviceId) -> Edit {
        let (scope, key) = self.place(&sale.stamped(&Name::stamp(device, WriterId([0; 10]))), &Slot::Sale);
        Edit { scope, key, op: Op::Write { replaces: Vec::new(), value: Bytes::new() } }
    }
}

/// A key among a day's sales in a book, for a payment that is not one of them. No stall has that name.
pub(super) fn outside_payment(book: &str, day: &Name, stamp: &Name) -> String {
    format!("{book}/{day}/{STAMP_SIGN}/{stamp}")
}

pub(super) fn is_outside_payment(key: &str) -> bool {
    key.split('/').nth(2).is_some_and(|stall| stall.chars().eq([STAMP_SIGN]))
}

/// The prefix that a key shares with all of its sale's rows in its book, if it has enough parts to be a sale's.
pub(crate) fn rows_of_sale(key: &str) -> Option<&str> {
    let parts = if key.starts_with("gate/") { 6 } else { 4 };
    key.match_indices('/').nth(parts - 1).map(|(slash, _)| &key[..=slash])
}

/// Whose row this is, and which, in whatever book. None if ticketing did not write it.
pub(crate) fn parse(scope: Scope, key: &str) -> Option<(SaleName, Slot)> {
    let (mut parts, mut count, mut start) = ([""; 9], 0, 0);
    let slashes = key.bytes().enumerate().filter(|&(_, byte)| byte == b'/').map(|(index, _)| index);
    for end in slashes.chain([key.len()]) {
        *parts.get_mut(count)? = &key[start..end];
        count += 1;
        start = end + 1;
    }
    let (site, rest) = match &parts[..count] {
        ["order" | "stock" | "ledger", rest @ ..] => (scope, rest),
        ["gate", _day, site, rest @ ..] => (site.parse().ok()?, rest),
        _ => return None,
    };
    let [day, stall, id, slot @ ..] = rest else { return None };
    let slot = match slot {
        [""] => Slot::Sale,
        ["pending"] => Slot::Pending,
        ["add", line] => Slot::Added(line.parse().ok()?),
        ["end", line, stamp] => Slot::Ended { line: line.parse().ok()?, stamp: stamp.parse().ok()? },
        ["pay", stamp] => Slot::Payment(stamp.parse().ok()?),
        ["note", id] => Slot::Note(id.parse().ok()?),
        ["scan", id] => Slot::Scan(id.parse().ok()?),
        _ => return None,
    };
    let id = match (id.strip_suffix(STAMP_SIGN), &slot) {
        (Some(chosen), Slot::Note(_)) => chosen.parse().ok().filter(|id: &Name| !id.is_stamped())?,
        _ => id.parse().ok().filter(Name::is_stamped)?,
    };
    Some((SaleName { site, day: day.parse().ok()?, stall: stall.parse().ok()?, id }, slot))
}

impl Slot {
    pub fn ended_line(&self) -> Option<&Name> {
        if let Self::Ended { line, .. } = self { Some(line) } else { None }
    }

    pub fn id(&self) -> Option<&Name> {
        match self {
            Self::Sale | Self::Pending | Self::Ended { .. } => None,
            Self::Added(id) | Self::Payment(id) | Self::Note(id) | Self::Scan(id) => Some(id),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_key_names_its_sale_and_slot() {
        let sale: SaleName = "leeds/fri/north/s1~aaaaaa0bbbbbb".parse().unwrap();
        let list = GateList { site: "york".parse().unwrap(), day: "sat".parse().unwrap() };
        let ended = |line| Slot::Ended { line, stamp: Name::random() };
        let slots =
            [Slot::Added, ended, Slot::Payment, Slot::Note, Slot::Scan].map(|slot| slot(Name::random()));
        for book in Book::all(&list) {
            for slot in slots.iter().chain([&Slot::Sale, &Slot::Pending]) {
                let (scope, key) = book.place(&sale, slot);
                assert_eq!(parse(scope, &key), Some((sale.clone(), slot.clone())));
            }
        }
    }

    #[test]
    fn a_sale_does_not_cover_one_with_a_longer_id() {
        let [short, long] =
            ["leeds/fri/north/s1", "leeds/fri/north/s10~aaaaaa0bbbbbb"].map(|name| name.parse().unwrap());
        let (scope, key) = Book::Orders.place(&long, &Slot::Sale);
        assert!(!Book::Orders.shape(&short).covers(scope, &key));
        let sample = Sample::stall(short.site, short.day, &short.stall, Some(&short.id));
        assert!(sample.orders().covers(scope, &key));
    }
}
