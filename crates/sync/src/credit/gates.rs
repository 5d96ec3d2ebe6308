//! The say that a site's gates have in the credit.
//!
//! A gate shows cuts in order, so bulk that comes faster than gates store it only queues up again in front of them. The
//! slowest gates show that first, long before the median does. But they may be slow for reasons of their own, and a
//! backlog that waits is not safe, and keeps its tills' rights from other customers. So the server waits for nine gates
//! in ten for a moment, and after that only for half of them.

use std::collections::BTreeSet;
use std::time::Duration;

use seamline_cluster::{Pressure, Tuning};
use seamline_core::{Scope, fail_point};

/// For how many ticks of one backlog the slowest gates can lower the credit. It reaches its floor in under half as many.
const PATIENCE_TICKS: u32 = 15;

pub(crate) struct Gates {
    /// The homes of the devices whose sales have gone in as bulk since the last tick. No other site's gates have a say.
    pub draining: BTreeSet<Scope>,
    lag_allowed: Duration,
    late_ticks: u32,
}

impl Gates {
    pub fn new(tuning: &Tuning) -> Self {
        Self { draining: BTreeSet::new(), lag_allowed: tuning.gate_lag, late_ticks: 0 }
    }

    /// The pressure at the worst site, given the lag of each of a site's gates, and how much longer than usual commits take.
    pub fn tick(&mut self, stretch: u32, lags_at: impl Fn(Scope) -> Vec<Duration>) -> Pressure {
        if self.draining.is_empty() {
            self.late_ticks = 0;
        }
        let is_patient = self.late_ticks < PATIENCE_TICKS || fail_point!("stragglers-hold-up-a-backlog");
        let percentile = if is_patient { 90 } else { 50 };
        let at_site = |mut lags: Vec<Duration>| {
            let rank = lags.len().checked_sub(1)? * percentile / 100;
            Some(*lags.select_nth_unstable(rank).1)
        };
        let homes = std::mem::take(&mut self.draining).into_iter();
        let lag = homes.map(lags_at).filter_map(at_site).max().unwrap_or_default();
        let allowed = self.lag_allowed * stretch;
        self.late_ticks = self.late_ticks.saturating_add(u32::from(lag > allowed));
        Pressure::of(lag, allowed)
    }
}
