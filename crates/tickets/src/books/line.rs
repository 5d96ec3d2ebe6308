//! A sale's lines, and the places in them.
//!
//! Each unit of a sale has a *place*: a number, counted from 1 through the basket. A party of four has four places, and
//! each can be admitted or refunded by itself. An upgrade's new line takes over the old line's places, so whoever has
//! come in on the old ticket has come in on the new one too.

use std::collections::BTreeMap;

use rangemap::RangeSet;
use seamline_core::{Scope, Units};
use seamline_device::Entry;
use serde::{Deserialize, Serialize};

use super::{Admission, Book, GateList, Landmark, Slot, key, row};
use crate::archive::marker_for;
use crate::{Name, SaleName};

/// An upgrade to more units than it replaces puts the rest in a random one of so many blocks, each of so many places.
/// Two tills that are out of contact then give no two people one place.
const EXTRA_BLOCKS: u64 = 1_000_000_000;
const EXTRA_BLOCK_PLACES: u64 = 1_000_000;

/// One line of a sale, with what one book says of it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Line<Detail> {
    /// "1", "2" and so on for the basket. An upgrade's line has a stamp.
    pub id: Name,
    /// One for each unit, in the order of the units.
    pub places: Units,
    /// Those that have been refunded or upgraded away.
    pub ended_places: Units,
    /// Whether all of them have.
    pub ended: bool,
    /// What the book says.
    pub detail: Detail,
}

/// Which of a line's places one refund or upgrade ended.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ending {
    /// Empty for the usual case: all of them.
    part: Units,
}

/// An `end/` row. What a plain refund leaves empty takes no room.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct EndRow {
    /// Of the line in its key.
    pub ending: Ending,
    /// Set in a gate list that only upgrades have put the sale on: the day of the list that has the sale's own row.
    /// In any other, that row came first.
    pub basket_day: Option<Name>,
    /// The further lines of a refund that has too many to give each its own rows.
    pub others: BTreeMap<Name, Ending>,
}

/// An [`EndRow`], and after it what format 33 does not read.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct EndRowWithHeir {
    pub row: EndRow,
    /// Set by a transfer: the line that has these places now, with the same units.
    pub heir: Option<Name>,
}

/// What follows an [`EndRowWithHeir`]. An earlier release left some of it out.
///
/// A transfer's has only the clock, since a server of format 35 may [restate](super::crossings) that row without the rest. Its
/// entries seen follow its heir's row.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct EndNote {
    /// Set in a gate list, if a transfer or an upgrade wrote it: the till's clock, since 1970.
    pub clock_ms: Option<u64>,
    pub deed: Deed,
    /// With that clock, the entries that its till had seen in this list.
    pub entries_seen: EntriesSeen,
}

/// By the tag of each gate, the clock of the last of its admissions of one sale.
pub(crate) type EntriesSeen = BTreeMap<String, u64>;

/// What wrote an `end/` row. One that says so has credited what its places are [worth](super::shares).
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Deed {
    /// Also a transfer, which its heir shows.
    #[default]
    Unsaid,
    Refund,
    Upgrade,
}

/// What several endings of one line have ended between them.
///
/// A device can write any number of rows, so what is gathered from rows is kept in a tree. Adding to [`Units`] copies it.
#[derive(Debug, Default)]
pub struct Endings {
    is_whole: bool,
    part: RangeSet<u64>,
}

/// The row of a line that an upgrade added.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct AddedRow<Detail> {
    pub places: Units,
    pub detail: Detail,
    /// As [`EndRow::basket_day`].
    pub basket_day: Option<Name>,
}

/// Where a sale's own row may be. Unless the sale is lost, one of these keys has it, or is the marker of its archive.
pub(crate) struct Heads {
    pub scope: Scope,
    pub keys: Vec<String>,
}

/// If this row of any book adds or ends a line: its sale, and where that sale's own row is.
pub(crate) fn heads_of(entry: &Entry) -> Option<(SaleName, Heads)> {
    // Most rows are a sale's own, and need no parsing.
    if entry.key.ends_with('/') {
        return None;
    }
    let ((sale, slot), value) = key::parse(entry.scope, &entry.key).zip(entry.row.value())?;
    let basket_day = match slot {
        Slot::Ended { .. } => EndRow::read(value).basket_day,
        Slot::Added(_) if entry.key.starts_with(Landmark::Scan.book_prefix()) => {
            row::decode::<AddedRow<Admission>>(value).ok().and_then(|row| row.basket_day)
        }
        Slot::Added(_) => None,
        _ => return None,
    };
    let here = entry.key.strip_suffix(&slot.to_string())?.to_owned();
    let list = basket_day.map(|day| GateList { site: entry.scope, day });
    let there = list.map(|list| Book::Gate(&list).place(&sale, &Slot::Sale).1);
    let keys = [here].into_iter().chain(there);
    Some((
        sale,
        Heads {
            scope: entry.scope,
            keys: keys.flat_map(|key| marker_for(&key).into_iter().chain([key])).collect(),
        },
    ))
}

impl<Detail> Line<Detail> {
    pub(crate) fn new(id: Name, places: Units, detail: Detail) -> Self {
        Self { id, places, ended_places: Units::default(), ended: false, detail }
    }

    /// A basket's lines, from the count of units and the detail of each.
    pub(crate) fn basket(details: impl IntoIterator<Item = (u64, Detail)>) -> Vec<Self> {
        let mut next = 1_u64;
        let line = |(index, (count, detail))| {
            let first = next;
            next = next.saturating_add(count);
            Self::new(Name::of_line(index), Units::from(first..next), detail)
        };
        details.into_iter().enumerate().map(line).collect()
    }

    /// The places that have not ended.
    pub fn valid_places(&self) -> Units {
        &self.places - &self.ended_places
    }

    pub(super) fn end(&mut self, ending: &Ending) {
        let ended = if ending.is_whole() { self.places.clone() } else { &self.places & &ending.part };
        self.end_places(&ended);
    }

    pub(super) fn end_places(&mut self, ended: &Units) {
        self.ended_places = &self.ended_places | ended;
        self.ended = self.ended_places == self.places;
    }
}

/// The places for `count` units that replace those which an upgrade ends.
pub(crate) fn places_of_upgrade(ended: &Units, count: u64) -> Units {
    let kept = ended.lowest(count);
    let first = rand::random_range(1..=EXTRA_BLOCKS) * EXTRA_BLOCK_PLACES + 1;
    &kept | &Units::from(first..first.saturating_add(count - kept.len()))
}

impl EndRow {
    /// One that makes no sense ends the whole line, so that no till pays for it again.
    pub fn read(value: &[u8]) -> Self {
        row::decode(value).unwrap_or_default()
    }

    /// Each line that it ends, given the one in its key.
    pub fn endings(self, line: Name) -> impl Iterator<Item = (Name, Ending)> {
        [(line, self.ending)].into_iter().chain(self.others)
    }
}

impl EndNote {
    /// From the whole row.
    pub fn read(value: &[u8]) -> Self {
        row::decode::<(EndRowWithHeir, Self)>(value).map(|(_, note)| note).unwrap_or_default()
    }
}

impl EndRowWithHeir {
    /// The row is read as format 33 reads it, whatever follows it.
    pub fn read(value: &[u8]) -> Self {
        row::decode(value).unwrap_or_else(|_| Self { row: EndRow::read(value), heir: None })
    }
}

impl Ending {
    /// The lines that a row of any book ends. There are none unless it is an `end/` row.
    pub fn all_in(entry: &Entry) -> Vec<(Name, Self)> {
        match (key::parse(entry.scope, &entry.key), entry.row.versions.first()) {
            (Some((_, Slot::Ended { line, .. })), Some(version)) => {
                EndRow::read(&version.value).endings(line).collect()
            }
            _ => Vec::new(),
        }
    }

    /// Whether an `end/` row is of an earlier release, which credited prices whatever discount the sale had.
    pub fn is_credited_at_price(entry: &Entry) -> bool {
        let is_unsaid = |value| EndNote::read(value).deed == Deed::Unsaid;
        entry.row.value().is_some_and(|value| is_unsaid(value) && EndRowWithHeir::read(value).heir.is_none())
    }

    pub(super) fn of<Detail>(line: &Line<Detail>, places: &Units) -> Self {
        Self { part: if *places == line.places { Units::default() } else { places.clone() } }
    }

    /// The places, unless it ended the whole line.
    pub fn part(&self) -> Option<&Units> {
        (!self.is_whole()).then_some(&self.part)
    }

    fn is_whole(&self) -> bool {
        self.part.is_empty()
    }
}

impl Endings {
    /// Adds one. Returns whether it ends a place again, which was then credited twice.
    pub fn add(&mut self, ending: &Ending) -> bool {
        let is_again = self.is_whole
            || (ending.is_whole() && !self.part.is_empty())
            || ending.part.ranges().any(|run| self.part.overlaps(&run));
        self.is_whole |= ending.is_whole();
        self.part.extend(ending.part.ranges());
        is_again
    }

    pub(super) fn is_whole(&self) -> bool {
        self.is_whole
    }

    /// How many of some places are not among the parts that have ended.
    pub(super) fn count_new(&self, places: &Units) -> u64 {
        let ended = places.ranges().flat_map(|run| self.part.overlapping(run).cloned());
        (places - &ended.collect()).len()
    }

    /// All of them as one. There must have been some.
    pub(super) fn joined(&self) -> Ending {
        Ending { part: self.part.iter().filter(|_| !self.is_whole).cloned().collect() }
    }
}
