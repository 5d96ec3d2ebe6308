//! What archiving a day does to the books.
//!
//! Sales leave in [`Lot`]s. One group removes a lot's rows from every book, and names just the versions that the archive has,
//! so a sale or a refund that comes later stays. The same group writes what the books still need of those sales:
//!
//! | key | holds |
//! | --- | --- |
//! | `ledger/<day>/~/archived/<archive>.<n>.<tag>` | a running [total](totals) of one till and drawer, in the form of a payment |
//! | `order/<day>/~/archived/<archive>.<lot>` | the units that the orders named, for the audit |
//! | `<a book's prefix for the day>~archived` | a *marker*, which rises with each lot |
//! | `order/<day>/~/archiving/<archive>` | the archive's [`Stage`] |
//! | `~archived/gate/<day>` | nothing that is read. Earlier releases wrote it for gates of format 33 |
//! | `~archived/<the key of an ending>` | a [copy](keep_endings) of that ending, from an earlier group. Since format 35 |
//! | `~archived/<the key of an order>` | a [witness](keep_witnesses) that a sale which was ended late is in an archive |
//!
//! A lot's group depends only on the archive's file, and the greatest value of each row wins. So any number of runs may
//! send the same lot, in any order, and no payment counts twice. Two different files must not share a sale, and their
//! stages see to that.

mod endings;
mod lot;
mod stage;
mod totals;

use std::collections::BTreeSet;

pub use endings::{ENDINGS_PREFIX, is_ending, keep_endings, keep_witnesses};
pub use lot::{Lot, Stays, Whole};
use seamline_core::rights::Spend;
use seamline_core::{Scope, Shape};
use seamline_device::{Entry, Error, Transaction, View};
use serde::{Deserialize, Serialize};
pub use stage::{Stage, Standing};
use totals::Totals;
pub use totals::is_beyond_format_35;

use crate::books::{PaymentRow, row};
use crate::{Amounts, Name, SaleName, Sample};

/// What a marker's key ends with. No stall has that name, and no shipped role may write such a key.
const MARKER: &str = "~archived";
/// What the keys of totals and of spends go on with after the day. In the ledger, every release takes those for payments.
pub const SUMMARY: &str = "~/archived/";
/// Far more than a day ever has.
const ARCHIVES_MAX: u64 = 1000;

/// One archive of one site's day. A day has several if it is archived again, for the sales that had to stay.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Archive {
    /// The site that made the sales.
    pub site: Scope,
    /// The day of sale.
    pub day: Name,
    /// Drawn at random.
    pub id: Name,
    /// The day's archives that had ended before this one read anything. One that was given up has a made-up id.
    pub earlier: BTreeSet<Name>,
}

/// Takes an archive's lots out of the books. It must be given every lot, in order, also those that are out already.
#[derive(Debug)]
pub struct Remover {
    archive: Archive,
    lots: u64,
    totals: Totals,
}

impl Archive {
    /// The next archive of a day. `marker` is the one in its order book, if any. This archive's lots will raise it.
    pub fn after(site: Scope, day: Name, ended: Vec<Standing>, marker: Option<&Entry>) -> Self {
        let mut earlier = BTreeSet::from_iter(ended.into_iter().map(|it| it.id));
        let before_last = marker.and_then(|it| it.value()?.first_chunk().copied()).map(u64::from_be_bytes);
        let count = before_last.map_or(0, |count| count.min(ARCHIVES_MAX) + 1);
        earlier.extend((earlier.len() as u64..count).map(|_| Name::random()));
        Self { site, day, id: Name::random(), earlier }
    }

    fn sample(&self) -> Sample {
        Sample::day(self.site, self.day.clone())
    }

    /// What its rows sort by, once so many lots are out.
    fn rank(&self, lots: u64) -> Vec<u8> {
        [self.earlier.len() as u64, lots].map(u64::to_be_bytes).concat()
    }

    fn total_key(&self, name: &str) -> String {
        format!("{}{SUMMARY}{}.{name}", self.sample().ledger().prefix, self.id)
    }
}

impl Remover {
    /// One that has been given no lot.
    pub fn new(archive: Archive) -> Self {
        Self { archive, lots: 0, totals: Totals::default() }
    }

    /// Takes the next lot. Returns the archive's stage once that lot is out.
    pub fn add(&mut self, lot: &[Entry]) -> Stage {
        self.lots += 1;
        let ledger = self.archive.sample().ledger();
        self.totals.add_lot(lot.iter().filter(|entry| ledger.covers(entry.scope, &entry.key)));
        Stage::Removed(self.lots)
    }

    /// What the payments so far add to the day's takings, in each currency.
    pub fn takings(&self) -> Amounts {
        self.totals.takings()
    }

    /// Makes the group of the lot that was last added, but for the archive's stage.
    pub fn write(&self, transaction: &mut Transaction<'_>, lot: &[Entry]) -> Result<(), Error> {
        let Archive { site, id, .. } = &self.archive;
        let (orders, rank) = (self.archive.sample().orders().prefix, self.archive.rank(self.lots));
        transaction.put_away(lot)?;
        for (name, row) in self.totals.changed_rows(&rank) {
            transaction.put_unrecorded(*site, &self.archive.total_key(name), row)?;
        }
        let spends = lot::spends_in(lot);
        if !spends.is_empty() {
            transaction.put_unrecorded(
                *site,
                &format!("{orders}{SUMMARY}{id}.{}", self.lots),
                row::encode(&spends),
            )?;
        }
        lot::markers_of(lot)
            .into_iter()
            .try_for_each(|(scope, key)| transaction.put_unrecorded(scope, &key, rank.clone()))
    }
}

/// To an older release it is the copy of one payment, of no known sale.
type TotalRow = (PaymentRow, Option<SaleName>, Count);

/// The archived payments that one total stands for.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Count {
    /// How many there are.
    pub payments: u64,
    /// Whether they were for sales, and not for refunds or upgrades.
    pub are_sales: bool,
}

/// The key of the marker that archiving writes as it removes a row of any book.
pub fn marker_for(key: &str) -> Option<String> {
    let parts = match key.split_once('/')?.0 {
        "order" | "stock" | "ledger" => 2,
        "gate" => 4,
        _ => return None,
    };
    let (slash, _) = key.match_indices('/').nth(parts - 1)?;
    Some(format!("{}{MARKER}", &key[..=slash]))
}

/// The marker that is in the order book once any of a sale's day has been archived.
pub fn marker_of_day(sale: &SaleName) -> Shape {
    marker_of(sale.site, &sale.day)
}

/// The marker that is in the order book once any of a site's day has been archived.
pub fn marker_of(site: Scope, day: &Name) -> Shape {
    Shape::new(site, Sample::day(site, day.clone()).orders().prefix + MARKER)
}

/// If a key is a marker's, in any book: the site and the day of the sales that were archived.
pub fn day_of_sales(scope: Scope, key: &str) -> Option<(Scope, Name)> {
    match key.strip_suffix(MARKER)?.split('/').collect::<Vec<_>>()[..] {
        ["order" | "stock" | "ledger", day, ""] => Some((scope, day.parse().ok()?)),
        ["gate", _, site, day, ""] => site.parse().ok().zip(day.parse().ok()),
        _ => None,
    }
}

/// Whether a view holds the marker for some rows, and has that.
pub(crate) fn is_marked(view: &View<'_>, Shape { scope, prefix }: &Shape) -> Result<bool, Error> {
    let marker = marker_for(prefix).filter(|marker| view.holds(*scope, marker));
    marker.map_or(Ok(false), |marker| Ok(view.entry(*scope, &marker)?.is_some()))
}

/// Whether a row of some book stands for archived sales.
pub(crate) fn is_summary(book: &str, key: &str) -> bool {
    let mut parts = key.splitn(3, '/');
    parts.next() == Some(book)
        && parts
            .nth(1)
            .and_then(|rest| rest.strip_prefix(SUMMARY))
            .is_some_and(|name| !name.is_empty() && !name.contains('/'))
}

/// The units that some archived orders had named, if this is the row that lists them.
pub fn archived_spends(entry: &Entry) -> Vec<Spend> {
    let value = entry.value().filter(|_| is_summary("order", &entry.key));
    value.and_then(|value| row::decode(value).ok()).unwrap_or_default()
}

/// How many payments a row of the ledger stands for, if it is the total of some that are archived.
pub fn archived_payments(entry: &Entry) -> Option<Count> {
    let value = entry.value().filter(|_| is_summary("ledger", &entry.key))?;
    row::decode::<TotalRow>(value).ok().map(|(_, _, count)| count)
}
