//! How late the proxy delivers. A sale crosses it four or five times, so its lateness is in every figure.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Each bucket ends 19% later than the one before, from a tenth of a millisecond up to six seconds.
const BUCKETS: usize = 64;
const BUCKETS_PER_DOUBLING: f64 = 4.0;
const FIRST_BUCKET_MS: f64 = 0.1;

/// Counts deliveries by their lateness, from any thread.
pub(super) struct LatenessMeter([AtomicU64; BUCKETS]);

/// A histogram of deliveries by their lateness.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Lateness(Vec<u64>);

impl LatenessMeter {
    pub fn new() -> Self {
        Self(std::array::from_fn(|_| AtomicU64::new(0)))
    }

    pub fn count(&self, late: Duration) {
        let doublings = (late.as_secs_f64() * 1e3 / FIRST_BUCKET_MS).max(1.0).log2();
        let bucket = (doublings * BUCKETS_PER_DOUBLING).ceil() as usize;
        self.0[bucket.min(BUCKETS - 1)].fetch_add(1, Ordering::Relaxed);
    }

    /// The deliveries since the last call.
    pub fn take(&self) -> Lateness {
        Lateness(self.0.iter().map(|count| count.swap(0, Ordering::Relaxed)).collect())
    }
}

impl Lateness {
    /// The deliveries of several histograms together.
    pub fn sum<'a>(parts: impl IntoIterator<Item = &'a Self>) -> Self {
        let mut sum = vec![0; BUCKETS];
        for part in parts {
            sum.iter_mut().zip(&part.0).for_each(|(sum, count)| *sum += count);
        }
        Self(sum)
    }

    /// The lateness that so large a share of deliveries stayed within, rounded up to the end of its bucket.
    pub fn percentile_ms(&self, share: f64) -> Option<f64> {
        let rank = (self.0.iter().sum::<u64>() as f64 * share).ceil().max(1.0) as u64;
        let mut counted = 0;
        let bucket = self.0.iter().position(|count| {
            counted += count;
            counted >= rank
        })?;
        Some(FIRST_BUCKET_MS * (bucket as f64 / BUCKETS_PER_DOUBLING).exp2())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_percentile_is_never_flattered_and_is_unmeasured_without_deliveries() {
        let meter = LatenessMeter::new();
        (0..98).for_each(|_| meter.count(Duration::ZERO));
        (0..2).for_each(|_| meter.count(Duration::from_millis(30)));
        let lateness = Lateness::sum([&meter.take(), &Lateness::default()]);
        assert_eq!(lateness.percentile_ms(0.5), Some(FIRST_BUCKET_MS));
        assert!((30.0..36.0).contains(&lateness.percentile_ms(0.99).unwrap()));
        assert_eq!(meter.take().percentile_ms(0.5), None);
    }
}
