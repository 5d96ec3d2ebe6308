//! The claims and top-ups that a router has forwarded, and to which it has had no answer.
//!
//! The units that customers have claimed are as good as gone, so the router allows for them. But a device can make
//! claims that fail, or wait, at no cost to itself. So beyond one party's worth, its claims count only against its own.

use std::collections::BTreeMap;

use seamline_core::rights::{Claim, ClaimId};
use seamline_core::{DeviceId, HolderId};
use seamline_escrow::Claimant;

use crate::message::RequestNumber;

/// More units than this are more than one customer's party.
const PARTY_UNITS_MAX: u64 = 16;

#[derive(Default)]
pub(super) struct InFlight {
    numbers: BTreeMap<HolderId, BTreeMap<ClaimId, RequestNumber>>,
    /// How many claims each device has, whatever holders it says that it is.
    counts: BTreeMap<DeviceId, usize>,
    /// By item. Holds are not here.
    tallies: BTreeMap<String, BTreeMap<Whose, Tally>>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Whose {
    Customers,
    PendingSales,
    Device(DeviceId),
}

/// A running total of the units claimed, and what it was just before each claim that is still unanswered.
#[derive(Default)]
struct Tally {
    total: u128,
    total_before: BTreeMap<RequestNumber, u128>,
}

impl InFlight {
    pub fn number(&self, holder: HolderId, claim: ClaimId) -> Option<RequestNumber> {
        self.numbers.get(&holder)?.get(&claim).copied()
    }

    pub fn of_holder(&self, holder: HolderId) -> usize {
        self.numbers.get(&holder).map_or(0, BTreeMap::len)
    }

    pub fn of_device(&self, device: DeviceId) -> usize {
        self.counts.get(&device).copied().unwrap_or(0)
    }

    /// How many units are claimed ahead of a device's new claim. The leader has looked at customers' up to `decided`.
    pub fn units_ahead(&self, claim: &Claim, device: DeviceId, decided: Option<RequestNumber>) -> u64 {
        let Some(tallies) = self.tallies.get(&claim.item) else { return 0 };
        let units = |whose, after| tallies.get(&whose).map_or(0, |tally| tally.units_after(after));
        let pending = if claim.is_pending { units(Whose::PendingSales, None) } else { 0 };
        units(Whose::Customers, decided).saturating_add(pending).max(units(Whose::Device(device), decided))
    }

    pub fn add(&mut self, number: RequestNumber, claimant: Claimant, id: ClaimId) {
        self.numbers.entry(claimant.holder).or_default().insert(id, number);
        *self.counts.entry(claimant.device).or_default() += 1;
    }

    pub fn add_units(&mut self, number: RequestNumber, claimant: Claimant, claim: &Claim) {
        if !claim.for_later {
            // Parties may sit mostly on their till's own seats, and nobody is to be refused for those.
            let units = claim.want.count_min();
            let tallies = self.tallies.entry(claim.item.clone()).or_default();
            let own = tallies.entry(Whose::Device(claimant.device)).or_default();
            own.add(number, units);
            if own.units_after(None) <= PARTY_UNITS_MAX {
                let whose = if claim.is_pending { Whose::PendingSales } else { Whose::Customers };
                tallies.entry(whose).or_default().add(number, units);
            }
        }
    }

    pub fn remove(&mut self, claimant: Claimant, id: ClaimId) {
        let numbers = self.numbers.entry(claimant.holder).or_default();
        numbers.remove(&id);
        if numbers.is_empty() {
            self.numbers.remove(&claimant.holder);
        }
        if let Some(count @ 2..) = self.counts.remove(&claimant.device) {
            self.counts.insert(claimant.device, count - 1);
        }
    }

    pub fn remove_units(&mut self, number: RequestNumber, claimant: Claimant, claim: &Claim) {
        let Some(tallies) = self.tallies.get_mut(&claim.item) else { return };
        for whose in [Whose::Customers, Whose::PendingSales, Whose::Device(claimant.device)] {
            let Some(tally) = tallies.get_mut(&whose) else { continue };
            tally.total_before.remove(&number);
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
    fn add(&mut self, number: RequestNumber, units: u64) {
        self.total_before.insert(number, self.total);
        self.total += u128::from(units);
    }

    /// How many units were claimed from the first unanswered claim after this one on.
    fn units_after(&self, number: Option<RequestNumber>) -> u64 {
        let first = number.map_or(RequestNumber(0), |number| RequestNumber(number.0.saturating_add(1)));
        let before = self.total_before.range(first..).next().map_or(self.total, |(_, before)| *before);
        u64::try_from(self.total - before).unwrap_or(u64::MAX)
    }
}
