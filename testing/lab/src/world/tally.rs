//! Which items have run out, as far as the lab can tell while the run goes on.
//!
//! A till replaces an item of which it hears "none now" only once the item has really been gone for a while. The
//! store cannot be asked, or it could end the demand for an item by hiding it. So each host counts what its own
//! devices were told, and all hosts add up everybody's [`Movements`] once a second.
//!
//! This only steers the tills. The report works out what was in stock afresh, unit by unit.

use std::sync::{Mutex, RwLock};

use foldhash::{HashMap, HashSet};
use serde::{Deserialize, Serialize};

use super::{ActionId, Catalog, ItemIndex};

/// A unit that was given back: the sale that had it, its item, and its number.
pub type ReturnedUnit = (ActionId, ItemIndex, u64);

/// What one host's devices did to the stock since the last round.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Movements {
    /// Units that were sold, or stranded with a till that is cut off.
    taken: Vec<(ItemIndex, u64)>,
    /// Stranded units whose till is back.
    released: Vec<(ItemIndex, u64)>,
    /// Units whose refund has a receipt. Two tills may refund the same one.
    returned: Vec<ReturnedUnit>,
}

/// One host's copy of the count.
#[derive(Default)]
pub struct Tally {
    unshared: Mutex<Movements>,
    totals: RwLock<Totals>,
}

#[derive(Default)]
struct Totals {
    as_of_s: f64,
    beyond_reach: HashMap<ItemIndex, u64>,
    returned: HashSet<ReturnedUnit>,
    /// For each item that has no unit within reach, the round since which that has been so.
    gone_since_s: HashMap<ItemIndex, f64>,
}

impl Tally {
    /// Counts the sales of past days. Every host knows those, so they are not shared.
    pub fn begin_with(&self, taken: Vec<(ItemIndex, u64)>, catalog: &Catalog) {
        self.add_round(&[Movements { taken, ..Movements::default() }], 0.0, catalog);
    }

    /// Counts units as sold or stranded.
    pub fn take(&self, item: ItemIndex, units: u64) {
        self.note(|movements| movements.taken.push((item, units)));
    }

    /// Counts stranded units as within reach again.
    pub fn release(&self, item: ItemIndex, units: u64) {
        self.note(|movements| movements.released.push((item, units)));
    }

    /// Counts a refund's units as unsold.
    pub fn give_back(&self, units: &[ReturnedUnit]) {
        if !units.is_empty() {
            self.note(|movements| movements.returned.extend(units));
        }
    }

    fn note(&self, change: impl FnOnce(&mut Movements)) {
        change(&mut self.unshared.lock().expect("no holder of the lock panics"));
    }

    /// Hands over what this host has counted since it last did so.
    pub fn share(&self) -> Movements {
        std::mem::take(&mut self.unshared.lock().expect("no holder of the lock panics"))
    }

    /// Adds what all hosts shared in one round.
    pub fn add_round(&self, round: &[Movements], at_s: f64, catalog: &Catalog) {
        let totals = &mut *self.totals.write().expect("no holder of the lock panics");
        totals.as_of_s = at_s;
        let mut changed = Vec::new();
        for &(item, units) in round.iter().flat_map(|movements| &movements.taken) {
            *totals.beyond_reach.entry(item).or_default() += units;
            changed.push(item);
        }
        let released = round.iter().flat_map(|movements| &movements.released).copied();
        let returned = round.iter().flat_map(|movements| &movements.returned);
        let returned = returned.filter(|&&unit| totals.returned.insert(unit)).map(|&(_, item, _)| (item, 1));
        for (item, units) in released.chain(returned) {
            let beyond_reach = totals.beyond_reach.entry(item).or_default();
            *beyond_reach = beyond_reach.saturating_sub(units);
            // Even if the unit was sold again within the round, it was there for a moment.
            totals.gone_since_s.remove(&item);
            changed.push(item);
        }
        for item in changed.into_iter().filter(|item| totals.beyond_reach[item] >= catalog[*item].stock) {
            totals.gone_since_s.entry(item).or_insert(at_s);
        }
    }

    /// For how long an item has had no unsold, unstranded unit, as of the last round.
    pub fn gone_for_s(&self, item: ItemIndex, catalog: &Catalog) -> f64 {
        let totals = self.totals.read().expect("no holder of the lock panics");
        let never_stocked = (catalog[item].stock == 0).then_some(&0.0);
        totals.gone_since_s.get(&item).or(never_stocked).map_or(0.0, |since_s| totals.as_of_s - since_s)
    }
}

#[cfg(test)]
mod tests {
    use super::super::{DeviceIndex, example_world};
    use super::*;

    #[test]
    fn an_item_is_gone_only_while_all_hosts_together_leave_no_unit_within_reach() {
        let catalog = example_world("smoke").catalog;
        let item = catalog.indices().find(|&item| catalog[item].stock > 2).unwrap();
        let (here, there) = (Tally::default(), Tally::default());
        let gone_for_s = |at_s| {
            here.add_round(&[here.share(), there.share()], at_s, &catalog);
            here.gone_for_s(item, &catalog)
        };
        here.take(item, catalog[item].stock - 1);
        assert_eq!([1.0, 2.0].map(gone_for_s), [0.0, 0.0]);
        there.take(item, 1);
        assert_eq!([3.0, 10.0].map(gone_for_s), [0.0, 7.0]);

        // Two tills refund the same unit, and it is sold again at once.
        let unit = (ActionId { device: DeviceIndex(7), number: 0 }, item, 0);
        here.give_back(&[unit]);
        there.give_back(&[unit]);
        there.take(item, 1);
        assert_eq!([11.0, 13.0].map(gone_for_s), [0.0, 2.0]);

        there.release(item, 1);
        assert_eq!([14.0, 50.0].map(gone_for_s), [0.0, 0.0]);
    }
}
