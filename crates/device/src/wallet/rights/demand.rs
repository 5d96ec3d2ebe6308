//! How fast a till sells each item, and how much of it it would hold for later. None of this bears on safety.
//!
//! Holding more saves a round trip at the till and keeps it selling offline. Holding less strands fewer units
//! when a device vanishes. An item has [`Marks`] from what the app forecast and from what customers lately asked
//! for, and the higher count. With plenty, stock is refilled to the high mark when it falls below the low one,
//! so most sales cost the seam nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_core::rights::Demand;
use seamline_core::{Moment, Scope, Topology};
use serde::{Deserialize, Serialize};

use super::ItemId;
use super::need::{check_item, other_spellings};
use crate::Error;

/// Demand fades by a factor of e in this time, so a steady seller holds one to two such spells of sales.
pub(super) const MEMORY: Duration = Duration::from_secs(300);
/// One customer is chance. A second, before the first has half faded, is demand.
const REQUESTS_MIN: f64 = 1.5;
/// Standard deviations of Poisson noise that a forecast's low mark covers.
const HEADROOM_DEVIATIONS: f64 = 3.0;
/// A rate is never taken over less than this, since the first few customers may come together by chance.
const EXPOSURE_MIN: Duration = Duration::from_secs(10);
/// How many items without a forecast are remembered.
const OBSERVED_ITEMS_MAX: usize = 2048;
const UNITS_MAX: u64 = 1 << 32;

/// What an app expects to sell of one item while offline.
#[derive(Debug, Clone, PartialEq)]
pub struct Forecast {
    /// The scope that owns the item.
    pub scope: Scope,
    /// The item.
    pub item: String,
    /// How much.
    pub expect: Expect,
}

/// An amount to get ready for. Zero withdraws an earlier forecast.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Expect {
    /// Sales at random, at a mean rate. The device adds headroom for a lucky day.
    Rate {
        /// The mean rate.
        units_per_hour: f64,
        /// How long the device may be offline.
        hours: f64,
    },
    /// Just so many units. If the item is scarce, they count as an hour's sales.
    Units(u64),
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Marks {
    pub low: u64,
    high: u64,
    units_per_hour: u64,
}

#[derive(Debug, Default)]
pub(crate) struct Forecasts {
    planned: BTreeMap<ItemId, Marks>,
    observed: BTreeMap<ItemId, Observed>,
}

#[derive(Debug, Default)]
struct Observed {
    /// Faded sums, as of `at`.
    requests: f64,
    units: f64,
    at: Moment,
    since: Moment,
    /// Seats are held only when the app asks, and only a grant shows that an item has none.
    is_counted: bool,
}

impl Forecast {
    /// This forecast, and then the same for each other spelling of its item.
    pub(crate) fn in_each_spelling(&self) -> Vec<Self> {
        let items = [self.item.clone()].into_iter().chain(other_spellings(&self.item));
        items.map(|item| Self { item, ..*self }).collect()
    }

    pub(crate) fn marks(&self, topology: &Topology) -> Result<Marks, Error> {
        check_item(self.scope, &self.item, topology)?;
        match self.expect {
            Expect::Units(units) => {
                let units = units.min(UNITS_MAX);
                Ok(Marks { low: units, high: units, units_per_hour: units })
            }
            Expect::Rate { units_per_hour, hours } if units_per_hour >= 0.0 && hours >= 0.0 => {
                let mean = units_per_hour * hours;
                let low = ((mean + HEADROOM_DEVIATIONS * mean.sqrt()).ceil() as u64).min(UNITS_MAX);
                let units_per_hour = if low == 0 { 0 } else { (units_per_hour.ceil() as u64).min(UNITS_MAX) };
                Ok(Marks { low, high: low + low.div_ceil(4), units_per_hour })
            }
            Expect::Rate { .. } => {
                Err(Error::InvalidArgument("a forecast's rate and hours cannot be negative".into()))
            }
        }
    }
}

impl Marks {
    /// What a till that has so many units firmly tells its seam.
    pub fn demand(self, firm: u64) -> Demand {
        match self.high.saturating_sub(firm) {
            0 => Demand::default(),
            want => Demand { units_per_hour: self.units_per_hour, want },
        }
    }
}

impl Forecasts {
    pub fn plan(&mut self, item: ItemId, marks: Marks) {
        if marks == Marks::default() {
            self.planned.remove(&item);
        } else {
            self.planned.insert(item, marks);
        }
    }

    pub fn planned(&self) -> impl Iterator<Item = &ItemId> {
        self.planned.keys()
    }

    /// Drops the past demand of the items that have no forecast, and returns them.
    pub fn forget_unplanned(&mut self) -> Vec<ItemId> {
        let unplanned = Vec::from_iter(self.observed.keys().filter(|item| !self.is_planned(item)).cloned());
        self.observed.retain(|item, _| self.planned.contains_key(item));
        unplanned
    }

    pub fn is_planned(&self, item: &ItemId) -> bool {
        self.planned.contains_key(item)
    }

    /// Drops the forecasts and the past demand of some items.
    pub fn forget(&mut self, is_chosen: impl Fn(&ItemId) -> bool) {
        self.planned.retain(|item, _| !is_chosen(item));
        self.observed.retain(|item, _| !is_chosen(item));
    }

    /// A customer has asked for some units.
    pub fn asked(&mut self, now: Moment, item: &ItemId, units: u64) {
        let observed = self.observe(now, item);
        let fade = observed.fade(now);
        observed.requests = observed.requests * fade + 1.0;
        observed.units = observed.units * fade + units as f64;
        observed.at = now;
    }

    /// There is none left to stock up on, however many have asked.
    pub fn sold_out(&mut self, item: &ItemId) {
        self.observed.remove(item);
    }

    /// A right has arrived.
    pub fn granted(&mut self, now: Moment, item: &ItemId, is_counted: bool) {
        self.observe(now, item).is_counted = is_counted;
    }

    pub fn marks(&self, now: Moment, item: &ItemId) -> Marks {
        let planned = self.planned.get(item).copied().unwrap_or_default();
        let observed = self.observed.get(item).map(|observed| observed.marks(now)).unwrap_or_default();
        Marks {
            low: planned.low.max(observed.low),
            high: planned.high.max(observed.high),
            units_per_hour: planned.units_per_hour.max(observed.units_per_hour),
        }
    }

    /// Whether an item's marks may fall with time alone.
    pub fn is_fading(&self, now: Moment, item: &ItemId) -> bool {
        self.observed.get(item).is_some_and(|observed| observed.marks(now) != Marks::default())
    }

    fn observe(&mut self, now: Moment, item: &ItemId) -> &mut Observed {
        if self.observed.len() >= OBSERVED_ITEMS_MAX + self.planned.len() {
            let mut times: Vec<_> = self.observed.values().map(|observed| observed.at).collect();
            let (_, &mut median, _) = times.select_nth_unstable(self.observed.len() / 2);
            self.observed.retain(|_, observed| observed.at > median);
        }
        self.observed.entry(item.clone()).or_insert(Observed { at: now, since: now, ..Observed::default() })
    }
}

impl Observed {
    fn fade(&self, now: Moment) -> f64 {
        (-(now - self.at).div_duration_f64(MEMORY)).exp()
    }

    fn marks(&self, now: Moment) -> Marks {
        let fade = self.fade(now);
        if !self.is_counted || self.requests * fade < REQUESTS_MIN {
            return Marks::default();
        }
        let recent = ((self.units * fade).round() as u64).min(UNITS_MAX);
        // The sums began with a customer, who is therefore no evidence of a rate.
        let units = self.units * fade * (1.0 - 1.0 / (self.requests * fade));
        let exposure =
            MEMORY.mul_f64(1.0 - (-(now - self.since).div_duration_f64(MEMORY)).exp()) + EXPOSURE_MIN;
        let units_per_hour = ((units * 3600.0 / exposure.as_secs_f64()).ceil() as u64).min(UNITS_MAX);
        Marks { low: recent, high: 2 * recent, units_per_hour }
    }
}
