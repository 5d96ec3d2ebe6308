//! Which sales may be archived, and how many one group can remove.

use std::collections::BTreeSet;

use seamline_core::limits::{GROUP_BYTES_MAX, GROUP_EDITS_MAX, VALUE_BYTES_MAX};
use seamline_core::rights::Spend;
use seamline_core::{Dot, Scope, Shape, Topology, codec};
use seamline_device::Entry;

use super::marker_for;
use crate::books::write::one_for_each_grant;
use crate::books::{Book, Slot, parse, payment_of_day};
use crate::{Breakdown, Landmark, Name, Order, Sample, Sold, State};

/// What a group has room for, besides its row of spends and the archive's stage.
const EDITS_MAX: usize = GROUP_EDITS_MAX - 2;
const BYTES_MAX: usize = GROUP_BYTES_MAX - VALUE_BYTES_MAX - (16 << 10);
/// The most that an edit takes besides its key and the versions that it names.
const EDIT_BYTES: usize = 64;
/// The most that the edit of a total or a marker takes.
const SUMMARY_BYTES: usize = 640;
/// How much further a total can outgrow the last payment that was added to it, if that has a breakdown.
const BREAKDOWN_BYTES: usize = 640;

/// Why a sale is not archived.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
#[allow(missing_docs, reason = "each message is its variant's documentation")]
pub enum Stays {
    #[error("they admit on {0}, which is not known to be past")]
    Admits(Name),
    #[error("they admit at a site that the cluster does not have")]
    UnknownSite,
    #[error("they are pending")]
    Pending,
    #[error("they are notes, refunds or upgrades whose orders are archived or lost")]
    WithoutOrder,
    #[error("their books disagree, or changed while they were read")]
    Disagrees,
    #[error("each has more rows than one group can remove")]
    TooLarge,
}

/// A sale that may be archived, once its other books have been read.
#[derive(Debug)]
pub struct Whole {
    /// Its rows in the order book, and then in the others.
    rows: Vec<Entry>,
    /// The other books that it must be in, each as the prefix of its day of sale.
    books: Vec<Shape>,
}

/// The rows of as many whole sales as one group can remove.
#[derive(Debug, Default)]
pub struct Lot {
    rows: Vec<Entry>,
    markers: BTreeSet<(Scope, String)>,
    size: Size,
}

#[derive(Debug, Clone, Copy, Default)]
struct Size {
    edits: usize,
    bytes: usize,
    spends_bytes: usize,
}

impl Whole {
    /// Judges one sale by its rows in the order book.
    pub fn of_order(
        rows: Vec<Entry>,
        topology: &Topology,
        is_past: impl Fn(&Name) -> bool,
    ) -> Result<Self, Stays> {
        let order = Order::read_all(&rows).flatten().next().ok_or(Stays::WithoutOrder)?;
        let (lists, day) = (order.gate_lists(), Sample::day(order.sale.site, order.sale.day));
        if !topology.scopes.contains_key(&order.gate.site) {
            return Err(Stays::UnknownSite);
        }
        if let Some(list) = lists.iter().find(|list| !is_past(&list.day)) {
            return Err(Stays::Admits(list.day.clone()));
        }
        let books = [Book::Stock, Book::Ledger].into_iter().chain(lists.iter().map(Book::Gate));
        match order.state {
            State::Pending => Err(Stays::Pending),
            State::Declined(_) => Ok(Self { rows, books: Vec::new() }),
            // It has a row in each list, so those need not be read.
            State::Confirmed if lists.len() > EDITS_MAX => Err(Stays::TooLarge),
            State::Confirmed => Ok(Self { rows, books: books.map(|book| day.shape(book)).collect() }),
        }
    }

    /// The other books to read, each as the prefix of its day of sale.
    pub fn books(&self) -> &[Shape] {
        &self.books
    }

    /// All its rows, given those in other books, which must have been read later than its order.
    ///
    /// Every group of a sale but a scan or a correction writes to the order book. So if the other books have no further group, the rows
    /// have each of those groups whole or not at all. Each half of a correction counts once, whether it leaves or stays.
    pub fn with(mut self, mut others: Vec<Entry>) -> Result<Vec<Entry>, Stays> {
        others.retain(|entry| self.books.iter().any(|book| book.covers(entry.scope, &entry.key)));
        let groups = BTreeSet::from_iter(self.rows.iter().flat_map(|entry| entry.row.dots()));
        let agrees = |entry: &Entry| {
            let is_scan = || matches!(parse(entry.scope, &entry.key), Some((_, Slot::Scan(_))));
            let payment = entry.key.starts_with("ledger/").then(|| payment_of_day(entry)).flatten();
            let is_correction = matches!(&payment, Some(Ok((row, _))) if row.breakdown.correction.is_some());
            !matches!(payment, Some(Err(_)))
                && (entry.row.dots().iter().all(|dot| groups.contains(dot)) || is_correction || is_scan())
        };
        let is_in = |book: &Shape| others.iter().any(|entry| book.covers(entry.scope, &entry.key));
        if !(others.iter().all(agrees) && self.books.iter().all(is_in)) {
            return Err(Stays::Disagrees);
        }
        self.rows.append(&mut others);
        if self.rows.iter().any(|entry| entry.row.hidden.is_some()) {
            Err(Stays::TooLarge)
        } else {
            Ok(self.rows)
        }
    }
}

impl Lot {
    /// Adds one sale's rows. If they do not fit, it returns the rows so far, and begins the next lot with these.
    pub fn add(&mut self, mut rows: Vec<Entry>) -> Result<Option<Vec<Entry>>, Stays> {
        let (size, mut markers) = (Size::of(&rows), markers_of(&rows));
        if !size.fits(markers.len()) {
            return Err(Stays::TooLarge);
        }
        let full = (!self.size.plus(size).fits(self.markers.union(&markers).count()))
            .then(|| std::mem::take(self).rows);
        self.size = self.size.plus(size);
        self.markers.append(&mut markers);
        self.rows.append(&mut rows);
        Ok(full)
    }

    /// The rows so far, if there are any.
    pub fn finish(self) -> Option<Vec<Entry>> {
        Some(self.rows).filter(|rows| !rows.is_empty())
    }
}

impl Size {
    /// Each payment may change a total of its own.
    fn of(rows: &[Entry]) -> Self {
        let ledger = || rows.iter().filter(|entry| entry.key.starts_with("ledger/"));
        let breakdowns = ledger().filter_map(|entry| Some(payment_of_day(entry)?.ok()?.0.breakdown.stored()));
        let breakdowns = breakdowns.filter(|breakdown| *breakdown != Breakdown::default());
        let breakdowns_bytes: usize = breakdowns.map(|it| BREAKDOWN_BYTES + codec::encoded_len(&it)).sum();
        let totals = ledger().count();
        let removal =
            |entry: &Entry| EDIT_BYTES + entry.key.len() + entry.row.versions.len() * size_of::<Dot>();
        let bytes = rows.iter().map(removal).sum::<usize>() + totals * SUMMARY_BYTES + breakdowns_bytes;
        Self { edits: rows.len() + totals, bytes, spends_bytes: codec::encoded_len(&spends_in(rows)) }
    }

    fn plus(self, other: Self) -> Self {
        Self {
            edits: self.edits + other.edits,
            bytes: self.bytes + other.bytes,
            spends_bytes: self.spends_bytes + other.spends_bytes,
        }
    }

    /// Each marker may be in a scope of its own, which then counts its removed rows.
    fn fits(self, markers: usize) -> bool {
        self.edits + 2 * markers <= EDITS_MAX
            && self.bytes + markers * SUMMARY_BYTES <= BYTES_MAX
            && self.spends_bytes <= VALUE_BYTES_MAX
    }
}

/// All that the orders among some rows have sold, whether or not it was refunded since.
pub(super) fn spends_in(rows: &[Entry]) -> Vec<Spend> {
    let orders = rows.iter().filter(|entry| entry.key.starts_with(Landmark::Ending.book_prefix()));
    let lines = Sold::read_all(&Vec::from_iter(orders.cloned()));
    one_for_each_grant(&Vec::from_iter(lines.iter().flat_map(|sold| &sold.line.detail.spends)))
}

pub(super) fn markers_of(rows: &[Entry]) -> BTreeSet<(Scope, String)> {
    rows.iter().filter_map(|entry| Some((entry.scope, marker_for(&entry.key)?))).collect()
}
