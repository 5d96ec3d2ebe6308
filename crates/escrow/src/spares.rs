//! Counted units that are kept off sale because a late sale shares its unit's number with another. From format 35.
//!
//! Two sales then take up one unit, so the item would sell one too many. Moving the late sale to a free unit would let the other
//! holder's return put a valid ticket's number on sale. So a free unit is frozen instead, as a *spare*, and no operator can
//! release it. It is freed once an audit finds the number on one loan fewer.

use seamline_core::Units;
use serde::{Deserialize, Serialize};

use super::{Booked, Draft};

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Spares {
    /// How many there should be.
    pub owed: u64,
    /// Those that were frozen for this, and were free until then.
    pub units: Units,
}

impl Booked for Spares {}

fn key(name: &str) -> String {
    format!("$spares/{name}")
}

impl Draft<'_> {
    pub(super) fn spares(&self, name: &str) -> Spares {
        self.read(&key(name)).unwrap_or_default()
    }

    fn set_spares(&mut self, name: &str, spares: &Spares) {
        if *spares == self.spares(name) {
            return;
        }
        if *spares == Spares::default() {
            self.put(self.scope(), key(name), None);
        } else {
            self.write(key(name), spares);
        }
    }

    /// Must follow the booking of a late sale on so many units that were out already.
    pub(super) fn owe_spares(&mut self, name: &str, count: u64) {
        if self.item(name).is_some_and(|item| !item.seated && item.slice.is_none()) {
            let spares = self.spares(name);
            self.set_spares(name, &Spares { owed: spares.owed.saturating_add(count), ..spares });
        }
    }

    /// Takes the units of all of an item's loans and slices, as an audit or a restore has found them.
    pub(super) fn recount_spares(&mut self, name: &str, places: &[Units], out: &Units) {
        let mut spares = self.spares(name);
        if spares == Spares::default() {
            return;
        }
        spares.owed = places.iter().map(Units::len).fold(0, u64::saturating_add).saturating_sub(out.len());
        if self.book.is_restoring {
            // They may have been freed and sold since the backup.
            spares.units = Units::default();
        }
        self.set_spares(name, &spares);
    }

    /// Leaves an item's spares frozen like any other unit, since lost decisions may have freed and lent them.
    pub(super) fn doubt_spares(&mut self, name: &str) {
        self.set_spares(name, &Spares { units: Units::default(), ..self.spares(name) });
    }

    /// Freezes free units, or frees spares, until an item has as many as it should. Returns whether it has.
    pub(super) fn keep_spares(&mut self, name: &str) -> bool {
        let spares = self.spares(name);
        if spares == Spares::default() || self.book.is_restoring {
            return true;
        }
        let Some(item) = self.item(name) else { return true };
        // A late sale may have taken one.
        let kept = &spares.units & &item.frozen;
        let lacking = spares.owed.saturating_sub(kept.len());
        // Units are lent from the lowest up, so the highest are the least likely to be named by a sale that is yet to come.
        let more = &item.free - &item.free.lowest(item.free.len().saturating_sub(lacking));
        let freed = kept.lowest(kept.len().saturating_sub(spares.owed));
        if !more.is_empty() || !freed.is_empty() {
            let item = self.item_mut(name);
            item.free = &(&item.free - &more) | &freed;
            item.frozen = &(&item.frozen - &freed) | &more;
        }
        self.set_spares(name, &Spares { units: &(&kept - &freed) | &more, ..spares });
        more.len() == lacking
    }
}
