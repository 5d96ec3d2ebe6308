//! Times, counted in buckets. It is this project's own because a hostile device sends one: its type bounds its size.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Each doubling of the time has two to the power of this many buckets.
const PRECISION_BITS: u32 = 3;
const BUCKETS_PER_DOUBLING: u32 = 1 << PRECISION_BITS;

/// How many times fell in each bucket. A bucket is a millisecond wide, or at most an eighth of the times in it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Histogram(BTreeMap<u8, u32>);

impl Histogram {
    /// Counts one time.
    pub fn record(&mut self, time: Duration) {
        let time_ms = u32::try_from(time.as_millis()).unwrap_or(u32::MAX);
        let doublings = time_ms.max(1).ilog2().saturating_sub(PRECISION_BITS);
        self.add((doublings * BUCKETS_PER_DOUBLING + (time_ms >> doublings)) as u8, 1);
    }

    /// Counts all of another's times.
    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(&bucket, &count)| self.add(bucket, count));
    }

    /// How many times it has.
    pub fn count(&self) -> u64 {
        self.0.values().copied().map(u64::from).sum()
    }

    /// The time that so many in a hundred did not exceed, rounded up to the top of its bucket. None if it is empty.
    pub fn percentile_ms(&self, percent: u64) -> Option<u64> {
        let (rank, mut passed) = ((self.count() * percent).div_ceil(100).max(1), 0);
        let (&bucket, _) = self.0.iter().find(|&(_, &count)| {
            passed += u64::from(count);
            passed >= rank
        })?;
        let doublings = (u32::from(bucket) / BUCKETS_PER_DOUBLING).saturating_sub(1);
        let leading_bits = u32::from(bucket) - doublings * BUCKETS_PER_DOUBLING;
        Some((u64::from(leading_bits + 1) << doublings) - 1)
    }

    fn add(&mut self, bucket: u8, count: u32) {
        let sum = self.0.entry(bucket).or_default();
        *sum = sum.saturating_add(count);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_percentile_is_never_low_and_at_most_an_eighth_high() {
        for time_ms in (0..5000).chain([u64::from(u32::MAX)]) {
            let mut histogram = Histogram::default();
            (0..99).for_each(|_| histogram.record(Duration::ZERO));
            histogram.record(Duration::from_millis(time_ms));
            assert_eq!(histogram.percentile_ms(99), Some(0));
            assert!((time_ms..=time_ms + time_ms / 8).contains(&histogram.percentile_ms(100).unwrap()));
        }
    }

    #[test]
    fn no_histogram_that_a_device_can_send_overflows() {
        let mut full = Histogram((0..=u8::MAX).map(|bucket| (bucket, u32::MAX)).collect());
        full.merge(&full.clone());
        assert!(full.percentile_ms(100).is_some());
        assert_eq!(Histogram([(7, 0)].into()).percentile_ms(50), None);
    }
}
