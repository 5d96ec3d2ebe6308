//! One spell of load on either store, and what is measured of it.
//!
//! A step begins and ends with nothing in flight, so its CPU time is that of exactly its own sales.

use std::fmt;
use std::time::Duration;

use serde::Serialize;

use crate::machine::usage;

/// A lag that grows by more than this, from a step's first quarter to its last, is a queue building up.
const LAG_GROWTH_MS_MAX: f64 = 100.0;
/// A lag above this is not keeping up either, even if it is steady.
const LAG_P99_MS_MAX: f64 = 1000.0;

/// How long one sale took.
#[derive(Debug, Clone, Copy)]
pub struct Lag {
    /// When it was due, from the step's start.
    pub due_s: f32,
    pub lag_ms: f32,
}

/// The CPU time used so far, or between two readings.
#[derive(Debug, Clone, Copy)]
pub struct Cpu {
    /// None if the servers are elsewhere.
    servers: Option<Duration>,
    generator: Duration,
}

/// What came of one step.
#[derive(Debug, Clone, Serialize)]
pub struct Step {
    /// How many clients sold.
    pub clients: usize,
    /// The rate asked for. None if each client sold as fast as it was answered.
    pub offered_per_s: Option<f64>,
    /// How many sales were made, received and seen.
    pub sales: u64,
    /// How many were due, but were refused or could not be begun in time.
    pub missed: u64,
    /// Over the time from the start until the last of them was seen.
    pub sales_per_s: f64,
    /// From when a sale was due: until it showed at the gate, or on PostgreSQL until it committed.
    pub lag_p50_ms: f64,
    /// Likewise.
    pub lag_p99_ms: f64,
    /// The median lag of the last quarter, less that of the first.
    pub lag_growth_ms: f64,
    /// Of all the servers together.
    pub server_cpu_us_per_sale: Option<f64>,
    /// How many cores that kept busy.
    pub server_cores_used: Option<f64>,
    /// The same for the lab itself.
    pub generator_cores_used: f64,
    /// Requests for rights, counting those sent again for want of an answer. None on PostgreSQL.
    pub claims_per_sale: Option<f64>,
    /// How often a client lost its server or gave up on it.
    pub reconnections: u64,
}

impl Cpu {
    pub fn now(servers: Option<Duration>) -> Self {
        Self { servers, generator: usage::cpu_time(std::process::id()).unwrap_or_default() }
    }

    pub fn since(self, earlier: Self) -> Self {
        let servers = self.servers.zip(earlier.servers).map(|(now, then)| now.saturating_sub(then));
        Self { servers, generator: self.generator.saturating_sub(earlier.generator) }
    }
}

impl Step {
    /// The figures of a step in which these sales were made, as fast as they were answered.
    pub(super) fn new(clients: usize, mut lags: Vec<Lag>, elapsed: Duration, cpu: Cpu) -> Self {
        lags.sort_unstable_by(|one, other| one.due_s.total_cmp(&other.due_s));
        let (sales, elapsed_s, quarter) = (lags.len(), elapsed.as_secs_f64(), lags.len().div_ceil(4));
        let servers_s = cpu.servers.map(|time| time.as_secs_f64());
        let lag_growth_ms = quantile(&mut lags[sales - quarter..], 0.5) - quantile(&mut lags[..quarter], 0.5);
        Self {
            clients,
            offered_per_s: None,
            sales: sales as u64,
            missed: 0,
            sales_per_s: sales as f64 / elapsed_s,
            lag_p50_ms: quantile(&mut lags, 0.5),
            lag_p99_ms: quantile(&mut lags, 0.99),
            lag_growth_ms,
            server_cpu_us_per_sale: servers_s.map(|time_s| time_s * 1e6 / sales as f64),
            server_cores_used: servers_s.map(|time_s| time_s / elapsed_s),
            generator_cores_used: cpu.generator.as_secs_f64() / elapsed_s,
            claims_per_sale: None,
            reconnections: 0,
        }
    }

    /// Whether the store kept up with all that it was offered.
    pub fn is_sustained(&self) -> bool {
        self.missed == 0 && self.lag_growth_ms <= LAG_GROWTH_MS_MAX && self.lag_p99_ms <= LAG_P99_MS_MAX
    }
}

impl fmt::Display for Step {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { clients, sales_per_s, lag_p50_ms, lag_p99_ms, lag_growth_ms, .. } = self;
        write!(f, "{sales_per_s:.0} sales/s from {clients} clients; lag p50 {lag_p50_ms:.1} ms, ")?;
        write!(f, "p99 {lag_p99_ms:.1} ms, growth {lag_growth_ms:+.0} ms; ")?;
        if let Some((cost_us, cores)) = self.server_cpu_us_per_sale.zip(self.server_cores_used) {
            write!(f, "servers {cost_us:.1} us/sale on {cores:.2} cores; ")?;
        }
        write!(f, "generator {:.2} cores", self.generator_cores_used)?;
        if let Some(claims) = self.claims_per_sale {
            write!(f, "; {claims:.3} claims/sale, {} reconnections", self.reconnections)?;
        }
        match self.offered_per_s {
            Some(offered) if self.is_sustained() => write!(f, "; kept up with {offered:.0}/s"),
            Some(offered) => write!(f, "; FELL BEHIND {offered:.0}/s, {} missed", self.missed),
            None => Ok(()),
        }
    }
}

/// Reorders the lags. With none, nothing ever arrived, which counts as infinite.
fn quantile(lags: &mut [Lag], share: f64) -> f64 {
    let Some(last) = lags.len().checked_sub(1) else { return f64::INFINITY };
    let rank = (last as f64 * share).ceil() as usize;
    lags.select_nth_unstable_by(rank, |one, other| one.lag_ms.total_cmp(&other.lag_ms)).1.lag_ms.into()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn step(lag_ms_at: impl Fn(f32) -> f32) -> Step {
        let lags = (0..3000)
            .rev()
            .map(|tick| tick as f32 / 100.0)
            .map(|due_s| Lag { due_s, lag_ms: lag_ms_at(due_s) });
        Step::new(1, lags.collect(), Duration::from_secs(30), Cpu::now(None))
    }

    #[test]
    fn only_a_small_and_steady_lag_is_keeping_up() {
        assert!(step(|_| 200.0).is_sustained());
        assert!(!step(|due_s| 20.0 + 10.0 * due_s).is_sustained(), "1% over capacity");
        assert!(!step(|_| 3000.0).is_sustained());
        assert!(!Step { missed: 1, ..step(|_| 20.0) }.is_sustained());
        assert!(!Step::new(1, Vec::new(), Duration::from_secs(1), Cpu::now(None)).is_sustained());
    }
}
