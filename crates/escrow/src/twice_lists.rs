//! The lists of units that are out twice, as one decision's returns and late sales see them.
//!
//! A tampered till can split an item's list into so many runs that it alone would fill a decision. Each return would then
//! have a decision and an audit to itself. So a decision reads a list once, adds all its sales to it at once, and does not
//! count its longest list against its room.

use std::collections::BTreeMap;

use seamline_core::Units;
use seamline_core::rights::Item;

use super::Draft;

/// About what a run adds to a decision that writes its list.
const RUN_BYTES: usize = 4;

#[derive(Default)]
pub(super) struct TwiceLists {
    /// By item: those that the decision has read, and has not changed since.
    read: BTreeMap<String, Units>,
    longest_runs: usize,
    /// By item: the units that its sales have put on a second loan, and that it has yet to list.
    lent_again: BTreeMap<String, Units>,
}

impl TwiceLists {
    pub fn forget(&mut self, name: &str) {
        self.read.remove(name);
    }
}

impl Draft<'_> {
    /// Those of some units that are out twice.
    pub(super) fn out_twice(&mut self, name: &str, units: &Units) -> Units {
        let listed = self.listed_twice(name) & units;
        self.twice_lists.lent_again.get(name).map_or(listed.clone(), |more| &listed | &(more & units))
    }

    /// Must follow putting units on a loan that were out already. It reads no loan, since any till can bring this about.
    pub(super) fn note_lent_again(&mut self, name: &str, units: &Units) {
        // This keeps room for writing the list.
        self.listed_twice(name);
        let lent_again = self.twice_lists.lent_again.entry(name.to_owned()).or_default();
        *lent_again = &*lent_again | units;
        if !self.has_return_in_hand {
            self.list_lent_again();
        }
    }

    /// Must come before anything else reads or writes a list's row.
    pub(super) fn list_lent_again(&mut self) {
        for (name, units) in std::mem::take(&mut self.twice_lists.lent_again) {
            let twice = self.listed_twice(&name) | &units;
            let has_found_more = self.note_twice(&name, &twice);
            self.follow_audit(&name, has_found_more);
        }
    }

    fn listed_twice(&mut self, name: &str) -> &Units {
        if !self.twice_lists.read.contains_key(name) {
            let list = self.read::<Units>(&Item::twice_key(name)).unwrap_or_default();
            let (runs, lists) = (list.ranges().len(), &mut self.twice_lists);
            self.bytes += RUN_BYTES * runs.min(lists.longest_runs);
            lists.longest_runs = lists.longest_runs.max(runs);
            lists.read.insert(name.to_owned(), list);
        }
        &self.twice_lists.read[name]
    }
}
