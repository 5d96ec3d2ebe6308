//! Counted units that two epochs of a seam have each added, so that all of them count.
//!
//! Before a forced epoch first adds to an item, it skips millions of numbers, and so leaves a *gap* for the overruled voters.
//! A gap counts as withdrawn, until a version of the item turns up whose epoch has really numbered some of it. Each epoch
//! keeps its gaps in a row of its own, which it writes in the same decision as the item.
//!
//! One request can reach both epochs, if its operator had no answer from the first. Its units must count once.

use std::collections::BTreeSet;
use std::ops::Range;

use seamline_core::rights::{Item, StockOutcome, StockRequest};
use seamline_core::{DeviceId, Units, WriterId, codec};
use serde::{Deserialize, Serialize};

use super::{Booked, Draft};

/// A restore's numbers move on by a million for each second, so a gap reaches past those of a restore that follows soon.
/// It is no whole number of seconds' worth, so that it does not end where such a restore's numbers begin.
const GAP_UNITS_MIN: u64 = (1 << 22) + (1 << 15);
/// Two epochs that are forced at once mostly skip different multiples of that. Each further force skips more than any of
/// those, since the epoch before it may have made a gap in the same place, and its decision may be lost.
const GAP_SIZES: u8 = 8;

/// What one epoch knows of an item's numbers.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Skipped {
    gaps: Units,
    /// The epoch that made the last gap.
    skipper: Option<WriterId>,
}

/// The units that a forced epoch added for one request.
#[derive(Serialize, Deserialize)]
struct Addition {
    writer: WriterId,
    /// The request's [`StockOutcome`], encoded.
    outcome: Vec<u8>,
    units: Units,
}

impl Booked for Skipped {}
impl Booked for Addition {}

/// The key of the request's outcome follows.
fn additions_prefix(name: &str) -> String {
    format!("$added/{name} ")
}

fn key(writer: WriterId, name: &str) -> String {
    format!("$skipped/{writer}/{name}")
}

impl Draft<'_> {
    /// The least number for the counted units that are added to an item next.
    pub(super) fn first_unit_to_add(&mut self, name: &str) -> u64 {
        let first_unit = self.first_unit_since_restore(name);
        self.next_gap(name).map_or(first_unit, |(_, gap)| gap.end)
    }

    /// The numbers to skip before the next addition, which are none after the first. None if the item can have no rival's.
    fn next_gap(&mut self, name: &str) -> Option<(Skipped, Range<u64>)> {
        if !self.was_forced() {
            return None;
        }
        let next_unit = self.item(name).filter(|item| !item.seated)?.next_unit;
        let start = next_unit.max(self.first_unit_since_restore(name));
        let skipped: Skipped = self.read(&key(self.writer(), name)).unwrap_or_default();
        let size = 1 + codec::encode(&self.writer()).into_iter().fold(0, u8::wrapping_add) % GAP_SIZES;
        let size = u64::from(size) + u64::from(GAP_SIZES) * self.book.earlier_forces;
        let length = if skipped.skipper == Some(self.writer()) { 0 } else { size * GAP_UNITS_MIN };
        Some((skipped, start..start + length))
    }

    /// Notes what a request has skipped and added. Call it before the changed item is put in the books.
    pub(super) fn note_gap(
        &mut self,
        name: &str,
        changed: &Item,
        operator: DeviceId,
        request: &StockRequest,
    ) {
        let is_added_to = |gap: &Range<u64>| changed.next_unit >= gap.end.max(gap.start + 1);
        let Some((mut skipped, gap)) = self.next_gap(name).filter(|(_, gap)| is_added_to(gap)) else {
            return;
        };
        let addition = Addition {
            writer: self.writer(),
            outcome: codec::encode(&StockOutcome::new(request, Ok(()))),
            units: (gap.end..changed.next_unit).into(),
        };
        self.write(additions_prefix(name) + &request.outcome_key(operator), &addition);
        skipped.gaps = &(&skipped.gaps | &gap.into()) & &changed.withdrawn;
        skipped.skipper = Some(self.writer());
        self.write(key(self.writer(), name), &skipped);
    }

    /// Takes in the units that overruled voters have numbered in the item's gaps. Their own gaps are no withdrawals.
    pub(super) fn fill_gaps(&mut self, name: &str, item: &mut Item, others: &mut [(WriterId, Item)]) {
        if item.seated || item.slice.is_some() || others.is_empty() {
            return;
        }
        // An epoch that has yet to write the item goes on from another's version, and so from that one's gaps.
        let author = self.value_and_writer(&Item::key(name)).map_or(self.writer(), |(writer, _)| writer);
        let mut own: Skipped = self.read(&key(author, name)).unwrap_or_default();
        own.gaps = &own.gaps & &item.withdrawn;
        for (writer, other) in others.iter_mut().filter(|(_, other)| !other.seated) {
            let theirs = self.read::<Skipped>(&key(*writer, name)).unwrap_or_default().gaps;
            let filled = &own.gaps & &(&Units::from(0..other.next_unit) - &theirs);
            let beyond = &theirs & &(item.next_unit..other.next_unit.max(item.next_unit)).into();
            own.gaps = &(&own.gaps - &filled) | &beyond;
            item.withdrawn = &(&item.withdrawn - &filled) | &beyond;
            item.added += filled.len();
            item.next_unit = item.next_unit.max(other.next_unit);
            other.withdrawn = &other.withdrawn - &theirs;
        }
        self.withdraw_repeats(name, item);
        if own != self.read(&key(self.writer(), name)).unwrap_or_default() {
            self.write(key(self.writer(), name), &own);
        }
    }

    /// Takes back the units of the requests that another epoch has carried out too.
    fn withdraw_repeats(&mut self, name: &str, item: &mut Item) {
        let prefix = additions_prefix(name);
        for key in self.keys(&prefix) {
            let Some(Addition { writer, outcome, units }) = self.read(&key) else { continue };
            let outcome_key = &key[prefix.len()..];
            let in_cut = self.cut.row(outcome_key).versions.into_iter().map(|it| (it.dot.writer, it.value));
            let made =
                in_cut.chain(self.value_and_writer(outcome_key)).filter(|(_, value)| *value == outcome);
            let makers = BTreeSet::from_iter(made.map(|(maker, _)| maker));
            if makers.len() < 2 || !makers.contains(&writer) {
                continue;
            }
            let withdrawn_already = (&units & &item.withdrawn).len();
            item.withdrawn = &item.withdrawn | &units;
            let instead = (&Units::from(0..item.next_unit) - &item.withdrawn).lowest(withdrawn_already);
            item.withdrawn = &item.withdrawn | &instead;
            item.added = item.added.saturating_sub(units.len());
            self.put(self.scope(), key, None);
        }
    }
}
