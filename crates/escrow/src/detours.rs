//! New items of the root that pass over silent scopes.
//!
//! Both sides of a forced root may create one item. If they gave it different keepers, or dealt it to different sites, its units
//! would sell twice for good. So where an item goes follows from its name and the topology, unless a *detour* says otherwise.
//!
//! The root writes a detour in one decision, and creates the item only once that is on most members' disks. A force takes most
//! members, so the forced epoch has the detour of every item that the old one creates, and follows it. It makes no detours of
//! its own while the old voters may be deciding, since they would not know of them.

use seamline_core::rights::{Item, StockChange, StockRequest, Supply};
use seamline_core::{DeviceId, Scope, fail_point};
use serde::{Deserialize, Serialize};

use super::stock::is_item_name;
use super::{Booked, Draft};

/// Where a new item goes.
#[derive(PartialEq, Serialize, Deserialize)]
pub(super) struct Destination {
    pub keeper: Option<Scope>,
    /// Those that share its first deal, if it is counted.
    pub sites: Vec<Scope>,
}

#[derive(Serialize, Deserialize)]
struct Detour {
    destination: Destination,
    /// That of the decision which wrote it.
    sequence: u64,
}

impl Booked for Detour {}

fn key(name: &str) -> String {
    format!("$detour/{name}")
}

impl Draft<'_> {
    /// Writes the detours that a request's new items need. Returns whether it must wait for any to [spread](super::Book::spread).
    pub fn awaits_detours(&mut self, operator: DeviceId, request: &StockRequest) -> bool {
        let is_answered = self.value(&request.outcome_key(operator)).is_some();
        if is_answered || request.dry_run || request.is_too_large() || self.cut.catalog().is_some() {
            return false;
        }
        let mut awaits = false;
        for (name, change) in &request.changes {
            let StockChange::Create(supply) = change else { continue };
            let name = self.name_requested(name);
            if is_item_name(&name) && self.item_or_listing(&name).is_none() {
                self.plan_detour(&name, supply);
                awaits |= self.is_detour_spreading(&name);
            }
        }
        awaits && !fail_point!("item-outruns-its-detour")
    }

    /// Where an item goes that this decision creates. Its listing then takes the place of its detour.
    pub(super) fn take_destination(&mut self, name: &str) -> Destination {
        let Some(Detour { destination, .. }) = self.read(&key(name)) else {
            return self.destination(name, &[]);
        };
        self.put(self.scope(), key(name), None);
        destination
    }

    fn plan_detour(&mut self, name: &str, supply: &Supply) {
        if self.book.silent.is_empty() || self.value(&key(name)).is_some() {
            return;
        }
        let usual = self.destination(name, &[]);
        let destination = self.destination(name, &self.book.silent);
        let is_dealt = !matches!(supply, Supply::Seats(_));
        if destination.keeper != usual.keeper || (is_dealt && destination.sites != usual.sites) {
            self.write(key(name), &Detour { destination, sequence: self.sequence() });
        }
    }

    /// An overruled epoch's detour is known to both.
    fn is_detour_spreading(&self, name: &str) -> bool {
        let is_own = self.value_and_writer(&key(name)).is_some_and(|(writer, _)| writer == self.writer());
        is_own && self.read(&key(name)).is_some_and(|it: Detour| it.sequence > self.book.spread)
    }

    /// If every stock scope is silent, the root keeps the item itself.
    fn destination(&self, name: &str, silent: &[Scope]) -> Destination {
        let heard = |scopes: Vec<Scope>| Vec::from_iter(scopes.into_iter().filter(|it| !silent.contains(it)));
        let usual = Item::choose_keeper(name, &self.cut.keepers());
        let stand_in = || Item::choose_keeper(name, &heard(self.cut.keepers()));
        let keeper = usual.filter(|it| !silent.contains(it)).or_else(stand_in);
        Destination { keeper, sites: heard(self.cut.sites()) }
    }
}
