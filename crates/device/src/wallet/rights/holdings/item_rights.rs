//! One item's rights, with an index of those that have unreserved units.
//!
//! In a rush a web shop holds thousands of rights, and nearly all are reserved. No customer pays for passing over those.
//! A right changes only through [`ItemRights::change`], so the index and the sums cannot fall behind it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use super::{GrantId, Held};

/// The order in which rights are used.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Rank {
    /// Selling what would otherwise go back saves a return.
    PassingFirm,
    Passing,
    /// Nobody else can have these units.
    Firm,
    Spare,
}

/// Where a right is in that order. Of each lender's, the oldest is used up first.
pub(super) type Place = (Rank, GrantId);

#[derive(Debug, Default)]
pub(super) struct ItemRights {
    by_id: BTreeMap<GrantId, Held>,
    with_free_units: BTreeSet<Place>,
    /// By rank. Wide enough for any sum of rights.
    free_units: [u128; 4],
    /// How many of the rights that need not go back have reserved units.
    reserved_stock: usize,
}

impl ItemRights {
    pub fn get(&self, id: GrantId) -> Option<&Held> {
        self.by_id.get(&id)
    }

    pub fn is_empty(&self) -> bool {
        self.by_id.is_empty()
    }

    /// Every right, in order of id.
    pub fn all(&self) -> impl Iterator<Item = &Held> {
        self.by_id.values()
    }

    /// The rights that have unreserved units, in the order of their use.
    pub fn free_after(&self, place: Option<Place>) -> impl Iterator<Item = (Place, &Held)> {
        let places = (place.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        self.with_free_units.range(places).map(|place| (*place, &self.by_id[&place.1]))
    }

    pub fn free_units(&self, rank: Rank) -> u64 {
        self.free_units[rank as usize].try_into().unwrap_or(u64::MAX)
    }

    pub fn has_reserved_stock(&self) -> bool {
        self.reserved_stock > 0
    }

    /// Takes a right under an id that has none.
    pub fn insert(&mut self, id: GrantId, held: Held) -> &Held {
        let (rank, free) = (held.rank(), held.free().len());
        self.with_free_units.extend((free > 0).then_some((rank, id)));
        self.free_units[rank as usize] += u128::from(free);
        self.reserved_stock += usize::from(held.is_reserved_stock());
        self.by_id.entry(id).or_insert(held)
    }

    pub fn remove(&mut self, id: GrantId) -> Option<Held> {
        let held = self.by_id.remove(&id)?;
        self.with_free_units.remove(&(held.rank(), id));
        self.free_units[held.rank() as usize] -= u128::from(held.free().len());
        self.reserved_stock -= usize::from(held.is_reserved_stock());
        Some(held)
    }

    pub fn change(&mut self, id: GrantId, change: impl FnOnce(&mut Held)) -> Option<&Held> {
        let mut held = self.remove(id)?;
        change(&mut held);
        Some(self.insert(id, held))
    }
}

impl Held {
    fn rank(&self) -> Rank {
        match (self.may_keep(), self.right.firm) {
            (false, true) => Rank::PassingFirm,
            (false, false) => Rank::Passing,
            (true, true) => Rank::Firm,
            (true, false) => Rank::Spare,
        }
    }

    fn is_reserved_stock(&self) -> bool {
        self.may_keep() && !self.reserved.is_empty()
    }
}
