//! The claims and top-ups that a router has forwarded, and to which it has had no answer.
//!
//! The units that customers have claimed are as good as gone, so the router allows for them. But a device can make
//! claims that fail, or wait, at no cost to itself. So beyond one party's worth, its claims count only against its own.

use std::collections::BTreeMap;

use seamline_core::rights::{Claim, ClaimId};
use seamline_core::{DeviceId, HolderId};
use seamline_escrow::Claimant;

use crate::message::Docket;

/// More units than this are more than one customer's party.
const PARTY_UNITS_MAX: u64 = 16;

#[derive(Default)]
pub(super) struct InFlight {
    dockets: BTreeMap<HolderId, BTreeMap<ClaimId, Docket>>,
    /// How many claims each device has, whatever holders it says that it is.
    counts: BTreeMap<DeviceId, usize>,
    /// By item, for each device, and under none for all devices. Only customers' claims are here.
    tallies: BTreeMap<String, BTreeMap<Option<DeviceId>, Tally>>,
}

/// A running total of the units claimed, and what it was just before each claim that is still unanswered.
#[derive(Default)]
struct Tally {
    total: u128,
    total_before: BTreeMap<Docket, u128>,
}

impl InFlight {
    pub fn docket(&self, holder: HolderId, claim: ClaimId) -> Option<Docket> {
        self.dockets.get(&holder)?.get(&claim).copied()
    }

    pub fn of_holder(&self, holder: HolderId) -> usize {
        self.dockets.get(&holder).map_or(0, BTreeMap::len)
    }

    pub fn of_device(&self, device: DeviceId) -> usize {
        self.counts.get(&device).copied().unwrap_or(0)
    }

    /// How many units of an item are claimed ahead of a device's next claim, by claims after `decided`.
    pub fn units_ahead(&self, item: &str, device: DeviceId, decided: Option<Docket>) -> u64 {
        let Some(tallies) = self.tallies.get(item) else { return 0 };
        let units = |whose| tallies.get(&whose).map_or(0, |tally| tally.units_after(decided));
        units(None).max(units(Some(device)))
    }

    pub fn add(&mut self, docket: Docket, claimant: Claimant, id: ClaimId) {
        self.dockets.entry(claimant.holder).or_default().insert(id, docket);
        *self.counts.entry(claimant.device).or_default() += 1;
    }

    pub fn add_units(&mut self, docket: Docket, claimant: Claimant, claim: &Claim) {
        if claim.is_live() {
            let tallies = self.tallies.entry(claim.item.clone()).or_default();
            let own = tallies.entry(Some(claimant.device)).or_default();
            own.add(docket, claim.want.count());
            if own.units_after(None) <= PARTY_UNITS_MAX {
                tallies.entry(None).or_default().add(docket, claim.want.count());
            }
        }
    }

    pub fn remove(&mut self, claimant: Claimant, id: ClaimId) {
        let dockets = self.dockets.entry(claimant.holder).or_default();
        dockets.remove(&id);
        if dockets.is_empty() {
            self.dockets.remove(&claimant.holder);
        }
        if let Some(count @ 2..) = self.counts.remove(&claimant.device) {
            self.counts.insert(claimant.device, count - 1);
        }
    }

    pub fn remove_units(&mut self, docket: Docket, claimant: Claimant, claim: &Claim) {
        let Some(tallies) = self.tallies.get_mut(&claim.item) else { return };
        for whose in [None, Some(claimant.device)] {
            let Some(tally) = tallies.get_mut(&whose) else { continue };
            tally.total_before.remove(&docket);
            if tally.total_before.is_empty() {
                tallies.remove(&whose);
            }
        }
        if tallies.is_empty() {
            self.tallies.remove(&claim.item);
        }
    }
}

impl Tally {
    fn add(&mut self, docket: Docket, units: u64) {
        self.total_before.insert(docket, self.total);
        self.total += u128::from(units);
    }

    /// How many units were claimed from the first unanswered claim after this one on.
    fn units_after(&self, docket: Option<Docket>) -> u64 {
        let first = docket.map_or(Docket(0), |docket| Docket(docket.0.saturating_add(1)));
        let before = self.total_before.range(first..).next().map_or(self.total, |(_, before)| *before);
        u64::try_from(self.total - before).unwrap_or(u64::MAX)
    }
}
