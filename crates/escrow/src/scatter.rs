//! Bounds on how finely returns may split a set of units.
//!
//! A set takes room for each run of consecutive units. A decision writes only the pages of it that change, but its leader
//! copies and compares it whole, and one grant may take all its runs. A device that sold millions of units and refunded
//! every other one would make that megabytes.
//!
//! So while an item's free units are in very many runs, its returns are *postponed*. Their rows stay, and are taken up
//! once grants have used up half of those runs. Nobody goes short meanwhile, since each run is a free unit.
//!
//! What a slice was dealt and has given back only grows, so no wait would help there. Once such a set is in very many
//! runs it takes only long ones, and the short ones stay with the seam that has them.

use std::collections::{BTreeMap, BTreeSet};

use seamline_core::Units;

use super::Draft;

/// More than a recall from a whole fleet leaves.
pub(super) const FREE_RUNS_MAX: usize = 1 << 15;
/// No return may free more runs than this, or leave more on its loan. It takes a grant of twice as many units.
const LOAN_RUNS_MAX: usize = 2 * FREE_RUNS_MAX;
/// A slice's sets take runs of any length until they have this many.
const SLICE_RUNS_MAX: usize = 1 << 14;

/// The keys of the returns that are postponed, by item. A new leader finds them again, as it does all returns.
pub(super) type Postponed = BTreeMap<String, BTreeSet<String>>;

/// Whether some of one grant's units are in too many runs to be written down. They then stay sold.
pub(super) fn is_too_scattered(units: &Units) -> bool {
    units.ranges().len() > LOAN_RUNS_MAX
}

/// Those of some units that may join one of a slice's sets, which will have at most `units_max` in all.
///
/// Only about [`SLICE_RUNS_MAX`] runs of the length that this asks for fit in so many units.
pub(super) fn fit_for_slice(units: Units, set: &Units, units_max: u64) -> Units {
    if set.ranges().len() + units.ranges().len() <= SLICE_RUNS_MAX {
        return units;
    }
    units.ranges().filter(|run| run.end - run.start >= units_max / SLICE_RUNS_MAX as u64).collect()
}

impl Draft<'_> {
    /// Whether an item can take no units back for now. If so, the return in hand is to be postponed.
    pub(super) fn must_postpone(&mut self, name: &str) -> bool {
        let is_scattered = self.free_runs(name) >= FREE_RUNS_MAX;
        self.scattered_item = is_scattered.then(|| name.to_owned());
        is_scattered
    }

    /// Whether the return in hand, which has this key, was postponed. Its row must then stay as it is.
    pub(super) fn note_if_postponed(&mut self, key: &str) -> bool {
        let Some(name) = self.scattered_item.take() else { return false };
        self.book.postponed.entry(name).or_default().insert(key.to_owned());
        true
    }

    /// The keys of the postponed returns that this decision has made room for.
    pub fn resume_returns(&mut self) -> Vec<String> {
        let mut names: Vec<String> = self.book.postponed.keys().cloned().collect();
        names.retain(|name| self.changes_item(name) && self.free_runs(name) <= FREE_RUNS_MAX / 2);
        names.iter().filter_map(|name| self.book.postponed.remove(name)).flatten().collect()
    }

    fn free_runs(&mut self, name: &str) -> usize {
        self.item(name).map_or(0, |item| item.free.ranges().len())
    }
}
