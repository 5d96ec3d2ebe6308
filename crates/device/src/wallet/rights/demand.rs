//! How much of each item to hold for later. This is all of the device's policy, and none of it bears on safety.
//!
//! Holding more saves a round trip at the till and keeps it selling offline. Holding less strands fewer units
//! when a device vanishes, and leaves fewer to recall when stock runs low. An item has a [`Level`] from
//! what the app forecast and one from what customers lately asked for, and the higher counts. Stock is
//! refilled to the high mark when it falls below the low one, so most sales cost the seam nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use seamline_core::{Moment, Scope, Topology};
use serde::{Deserialize, Serialize};

use super::ItemId;
use super::need::check_item;
use crate::Error;

/// Demand fades by a factor of e in this time, so a steady seller holds one to two such spells of sales.
const MEMORY: Duration = Duration::from_secs(300);
/// One customer is chance. A second, before the first has half faded, is demand.
const REQUESTS_MIN: f64 = 1.5;
/// Standard deviations of Poisson noise that a forecast's low mark covers.
const HEADROOM_DEVIATIONS: f64 = 3.0;
/// How long an item that ran short is left alone. It doubles each time in a row.
const REST_MIN: Duration = Duration::from_secs(15);
const REST_DOUBLINGS_MAX: u32 = 5;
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
    /// Just so many units.
    Units(u64),
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Level {
    low: u64,
    high: u64,
}

#[derive(Debug, Default)]
pub(crate) struct Demand {
    planned: BTreeMap<ItemId, Level>,
    observed: BTreeMap<ItemId, Observed>,
    /// When each resting item may be asked for again.
    rests: BTreeSet<(Moment, ItemId)>,
}

#[derive(Debug, Default)]
struct Observed {
    /// Faded sums, as of `at`.
    requests: f64,
    units: f64,
    at: Moment,
    /// Seats are held only when the app asks, and only a grant shows that an item has none.
    is_counted: bool,
    shortages: u32,
    rest_until: Moment,
}

impl Forecast {
    pub(crate) fn level(&self, topology: &Topology) -> Result<Level, Error> {
        check_item(self.scope, &self.item, topology)?;
        self.expect.level()
    }
}

impl Expect {
    pub(crate) fn level(self) -> Result<Level, Error> {
        let low = match self {
            Self::Units(units) => {
                return Ok(Level { low: units.min(UNITS_MAX), high: units.min(UNITS_MAX) });
            }
            Self::Rate { units_per_hour, hours } if units_per_hour >= 0.0 && hours >= 0.0 => {
                let mean = units_per_hour * hours;
                ((mean + HEADROOM_DEVIATIONS * mean.sqrt()).ceil() as u64).min(UNITS_MAX)
            }
            Self::Rate { .. } => {
                return Err(Error::InvalidArgument("a forecast's rate and hours cannot be negative".into()));
            }
        };
        Ok(Level { low, high: low + low.div_ceil(4) })
    }
}

impl Demand {
    pub fn plan(&mut self, item: ItemId, level: Level) {
        self.end_rest(&item);
        if level == Level::default() {
            self.planned.remove(&item);
        } else {
            self.planned.insert(item, level);
        }
    }

    pub fn planned(&self) -> impl Iterator<Item = &ItemId> {
        self.planned.keys()
    }

    /// Drops the forecasts and the past demand of some items.
    pub fn forget(&mut self, is_chosen: impl Fn(&ItemId) -> bool) {
        self.planned.retain(|item, _| !is_chosen(item));
        self.observed.retain(|item, _| !is_chosen(item));
        self.rests.retain(|(_, item)| !is_chosen(item));
    }

    /// A customer has asked for some units.
    pub fn asked(&mut self, now: Moment, item: &ItemId, units: u64) {
        let observed = self.observe(now, item);
        let fade = observed.fade(now);
        observed.requests = observed.requests * fade + 1.0;
        observed.units = observed.units * fade + units as f64;
        observed.at = now;
    }

    /// A right has arrived.
    pub fn granted(&mut self, now: Moment, item: &ItemId, is_counted: bool) {
        self.observe(now, item).is_counted = is_counted;
    }

    /// The seam granted all that was asked for later.
    pub fn was_plentiful(&mut self, now: Moment, item: &ItemId) {
        self.observe(now, item).shortages = 0;
    }

    /// The seam refused, granted less than was asked, or wants units back: asking again soon would only load it.
    pub fn was_short(&mut self, now: Moment, item: &ItemId) {
        let observed = self.observe(now, item);
        if observed.rest_until <= now {
            let earlier = observed.rest_until;
            let until = now + REST_MIN * (1 << observed.shortages.min(REST_DOUBLINGS_MAX));
            (observed.rest_until, observed.shortages) = (until, observed.shortages.saturating_add(1));
            self.rests.remove(&(earlier, item.clone()));
            self.rests.insert((until, item.clone()));
        }
    }

    /// Whether an item should get no claim of its own for now. A customer's claim may still ask for extra.
    pub fn is_resting(&self, now: Moment, item: &ItemId) -> bool {
        self.observed.get(item).is_some_and(|observed| now < observed.rest_until)
    }

    /// How many more units to ask for, given how many are spare.
    pub fn shortfall(&self, now: Moment, item: &ItemId, spare: u64) -> u64 {
        let observed = self.observed.get(item);

        let levels = [self.planned.get(item).copied(), observed.map(|observed| observed.level(now))];
        let unmet = levels.into_iter().flatten().filter(|level| spare < level.low);
        unmet.map(|level| level.high - spare).max().unwrap_or(0)
    }

    /// An item with a forecast whose rest is over.
    pub fn pop_rested(&mut self, now: Moment) -> Option<ItemId> {
        while self.rested_at().is_some_and(|at| at <= now) {
            let (_, item) = self.rests.pop_first()?;
            if self.planned.contains_key(&item) {
                return Some(item);
            }
        }
        None
    }

    pub fn rested_at(&self) -> Option<Moment> {
        self.rests.first().map(|(at, _)| *at)
    }

    fn end_rest(&mut self, item: &ItemId) {
        if let Some(observed) = self.observed.get_mut(item) {
            self.rests.remove(&(observed.rest_until, item.clone()));
            observed.rest_until = Moment::default();
        }
    }

    fn observe(&mut self, now: Moment, item: &ItemId) -> &mut Observed {
        if self.observed.len() >= OBSERVED_ITEMS_MAX + self.planned.len() {
            let mut times: Vec<_> = self.observed.values().map(|observed| observed.at).collect();
            let (_, &mut median, _) = times.select_nth_unstable(self.observed.len() / 2);
            self.observed.retain(|_, observed| observed.at > median);
            self.rests
                .retain(|(_, item)| self.observed.contains_key(item) || self.planned.contains_key(item));
        }
        self.observed.entry(item.clone()).or_insert(Observed { at: now, ..Observed::default() })
    }
}

impl Observed {
    fn fade(&self, now: Moment) -> f64 {
        (-(now - self.at).div_duration_f64(MEMORY)).exp()
    }

    fn level(&self, now: Moment) -> Level {
        let fade = self.fade(now);
        if !self.is_counted || self.requests * fade < REQUESTS_MIN {
            return Level::default();
        }
        let recent = ((self.units * fade).round() as u64).min(UNITS_MAX);
        Level { low: recent, high: 2 * recent }
    }
}
