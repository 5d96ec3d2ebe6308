//! Bounds on how finely returns may split a set of units.
//!
//! A set takes room for each run of consecutive units. A decision writes only the pages of it that change, but its leader
//! copies and compares it whole, and one grant may take all its runs. A device that sold millions of units and refunded
//! every other one would make that megabytes.
//!
//! So while an item's free units are in very many runs, its returns are *postponed*. Their rows stay, and are taken up
//! once grants have used up half of those runs. Nobody goes short meanwhile, since each run is a free unit.
//! A return that adds no run to them is taken all the same, or what a thief has scattered could not be released.
//! A return that would split its own loan too finely is postponed too, and tried again whenever that loan has changed.
//!
//! An item's frozen units are bounded likewise, against late sales that are made up. A sale that would split them
//! further waits for a release or a refund, and meanwhile no release frees its units.
//!
//! What a slice was dealt and has given back only grows, so no wait would help there. Once such a set is in very many
//! runs it takes only long ones, and the short ones stay with the seam that has them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use seamline_core::rights::{Grant, Loan, Return};
use seamline_core::{Units, codec};

use super::Draft;

/// More than a recall from a whole fleet leaves.
pub(super) const FREE_RUNS_MAX: usize = 1 << 15;
/// The most runs that late sales may put on a loan, or that the refunds which wait for one grant's sales may be in.
pub(super) const LOAN_RUNS_MAX: usize = 2 * FREE_RUNS_MAX;
/// How many bytes returns may add to a loan. They cannot add more than its grant has units.
pub(super) const LOAN_GROWTH_BYTES_MAX: usize = 1 << 20;
/// Nothing but a restore splits an item's frozen units into more runs than this.
pub(super) const FROZEN_RUNS_MAX: usize = 2 * FREE_RUNS_MAX;
/// A set that may be wider than need be has at most so many runs.
const OUTLINE_RUNS_MAX: usize = 1 << 12;
/// One release frees units in at most so many of the gaps between those that waiting sales name.
const RELEASE_GAPS_MAX: usize = 1 << 12;
/// A slice's sets take runs of any length until they have this many.
const SLICE_RUNS_MAX: usize = 1 << 14;

/// Why a return cannot be acted on. Mostly, what is in too many runs.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Obstacle {
    /// The free units of the item with this name.
    Item(String),
    /// Its frozen ones.
    Frozen(String),
    /// The loan of a grant, or the refunds that wait for its sales.
    Grant(Grant),
    /// The item with this name lacks the sale's seats, and has no more room for [sales that wait](super::lost_seats).
    Seats(String),
    /// The item with this name must [wait its turn](super::audit_turns) to be audited.
    Audit(String),
}

/// The keys of the returns that are postponed. A new leader finds them again, as it does all returns.
pub(super) type Postponed = BTreeMap<Obstacle, BTreeSet<String>>;

/// Those of some units that may join one of a slice's sets, which will have at most `units_max` in all.
///
/// Only about [`SLICE_RUNS_MAX`] runs of the length that this asks for fit in so many units.
pub(super) fn fit_for_slice(units: Units, set: &Units, units_max: u64) -> Units {
    if set.ranges().len() + units.ranges().len() <= SLICE_RUNS_MAX {
        return units;
    }
    units.ranges().filter(|run| run.end - run.start >= units_max / SLICE_RUNS_MAX as u64).collect()
}

/// Some units, and if they are in many runs, all between the later ones too.
pub(super) fn outline(units: Units) -> Units {
    let exact: Units = units.ranges().take(OUTLINE_RUNS_MAX - 1).collect();
    &exact | &span(&(&units - &exact)).into()
}

/// The frozen units that one release must pass over, given those that waiting sales name. It may split the frozen ones
/// only so far, so it frees just the fullest of the gaps between those. Each further release frees more.
pub(super) fn held_back(frozen: &Units, named: &Units) -> Units {
    let starts = Vec::from_iter(named.ranges().map(|run| run.start));
    let unnamed = Vec::from_iter((frozen - named).ranges());
    let gap_of = |run: &Range<u64>| starts.partition_point(|&start| start < run.start);
    let mut gaps = Vec::from_iter(unnamed.chunk_by(|one, next| gap_of(one) == gap_of(next)));
    gaps.sort_by_cached_key(|runs| Reverse(runs.iter().map(|run| run.end - run.start).sum::<u64>()));
    frozen - &gaps.into_iter().take(RELEASE_GAPS_MAX).flatten().cloned().collect()
}

fn span(units: &Units) -> Range<u64> {
    units.ranges().reduce(|first, last| first.start..last.end).unwrap_or_default()
}

impl Draft<'_> {
    /// Whether a late sale may put these units on its loan. If not, it is to be postponed.
    pub(super) fn has_room_for_sale(&mut self, name: &str, loan: &Loan, booked: &Units) -> bool {
        let places = &loan.places(booked);
        let is_free = self.item(name).is_some_and(|item| !(&item.free & places).is_empty());
        !(is_free && self.must_postpone(name))
            && self.has_room_among_frozen(name, |frozen| frozen - places)
            && self.make_room(&loan.grant, &loan.out, &(&loan.out | booked))
    }

    /// Whether an item's frozen units may change so. If not, the return in hand is to be postponed.
    pub(super) fn has_room_among_frozen(&mut self, name: &str, change: impl Fn(&Units) -> Units) -> bool {
        let Some(frozen) = self.item(name).map(|item| &item.frozen) else { return true };
        let runs = frozen.ranges().len();
        let fits = change(frozen).ranges().len() <= FROZEN_RUNS_MAX.max(runs);
        self.bytes += runs;
        if !fits {
            self.obstacle = Some(Obstacle::Frozen(name.to_owned()));
        }
        fits
    }

    /// The frozen units that must not be released, since postponed sales may name them.
    pub(super) fn awaited_by_sales(&self, name: &str, frozen: &Units) -> Units {
        let is_of_item = |obstacle: &Obstacle| match obstacle {
            Obstacle::Item(item) | Obstacle::Frozen(item) => item == name,
            Obstacle::Grant(grant) => self.name_of(grant) == name,
            Obstacle::Audit(_) | Obstacle::Seats(_) => false,
        };
        let keys = self.book.postponed.iter().filter(|(it, _)| is_of_item(it)).flat_map(|(_, keys)| keys);
        let versions = keys.flat_map(|key| self.cut.row(key).versions);
        let words = versions.filter_map(|version| codec::decode::<Return>(&version.value).ok());
        held_back(frozen, &words.flat_map(|word| Vec::from_iter(word.sold.ranges())).collect())
    }

    /// Whether an item can take these units back. If not, the return in hand is to be postponed.
    pub(super) fn has_room_among_free(&mut self, name: &str, units: &Units) -> bool {
        let joins_runs = |free: &Units| {
            let neighbours =
                units.ranges().flat_map(|run| run.start.checked_sub(1).into_iter().chain([run.end]));
            neighbours.filter(|&unit| free.contains(unit)).count() >= units.ranges().len()
        };
        units.is_empty()
            || self.item(name).is_some_and(|item| joins_runs(&item.free))
            || !self.must_postpone(name)
    }

    /// Whether an item's free units may be split no further for now. If so, the return in hand is to be postponed.
    fn must_postpone(&mut self, name: &str) -> bool {
        let is_scattered = self.free_runs(name) >= FREE_RUNS_MAX;
        self.obstacle = is_scattered.then(|| Obstacle::Item(name.to_owned()));
        is_scattered
    }

    /// Whether a set of one grant's units may change so. If not, the return in hand is to be postponed.
    pub(super) fn make_room(&mut self, grant: &Grant, before: &Units, after: &Units) -> bool {
        self.note_room(grant, after.ranges().len() <= LOAN_RUNS_MAX.max(before.ranges().len()))
    }

    /// The same for a return that would leave these units out on its loan.
    pub(super) fn make_room_in_loan(&mut self, loan: &Loan, left: &Units) -> bool {
        let bytes_max = || loan.out.dense_bytes().max(loan.granted.dense_bytes() + LOAN_GROWTH_BYTES_MAX);
        self.note_room(&loan.grant, left.ranges().len() <= LOAN_RUNS_MAX || left.dense_bytes() <= bytes_max())
    }

    fn note_room(&mut self, grant: &Grant, fits: bool) -> bool {
        if !fits {
            self.obstacle = Some(Obstacle::Grant(grant.clone()));
        } else if !self.book.postponed.is_empty() {
            self.eased.push(Obstacle::Grant(grant.clone()));
        }
        fits
    }

    /// Whether the return in hand, which has this key, was postponed. Its row must then stay as it is.
    pub(super) fn note_if_postponed(&mut self, key: &str) -> bool {
        let Some(obstacle) = self.obstacle.take() else { return false };
        self.book.postponed.entry(obstacle).or_default().insert(key.to_owned());
        true
    }

    /// The keys of the postponed returns that this decision has made room for.
    pub fn resume_returns(&mut self) -> Vec<String> {
        let mut eased = std::mem::take(&mut self.eased);
        eased.extend(self.next_audit_turn());
        for obstacle in Vec::from_iter(self.book.postponed.keys().cloned()) {
            let has_room = match &obstacle {
                Obstacle::Item(name) => self.changes_item(name) && self.free_runs(name) <= FREE_RUNS_MAX / 2,
                Obstacle::Frozen(name) => self.changes_item(name) && self.has_thawed(name),
                Obstacle::Grant(_) | Obstacle::Audit(_) | Obstacle::Seats(_) => false,
            };
            if has_room {
                eased.push(obstacle);
            }
        }
        let mut keys = std::mem::take(&mut self.book.resumed);
        keys.extend(eased.iter().filter_map(|obstacle| self.book.postponed.remove(obstacle)).flatten());
        keys
    }

    /// Whether this decision, which changes an item, releases frozen units or leaves them in fewer runs.
    fn has_thawed(&mut self, name: &str) -> bool {
        let (item, opening) = self.item_and_opening(name);
        item.frozen.ranges().len() < opening.frozen.ranges().len()
            || (item.frozen.len() < opening.frozen.len() && item.free.len() > opening.free.len())
    }

    fn free_runs(&mut self, name: &str) -> usize {
        self.item(name).map_or(0, |item| item.free.ranges().len())
    }
}
