//! The token bucket by which every rate is limited.

use std::time::Duration;

use crate::Moment;

/// A token bucket whose tokens are time: some work costs as long as its rate allows for that work.
///
/// The bucket starts full, and holds `DEPTH_MS`. So that much of the rate can be used at once.
#[derive(Debug, Clone, Copy, Default)]
pub struct TokenBucket<const DEPTH_MS: u64> {
    full_at: Moment,
}

impl<const DEPTH_MS: u64> TokenBucket<DEPTH_MS> {
    /// Takes a cost, even if that leaves a debt. What work has cost is often known only afterwards.
    pub fn charge(&mut self, now: Moment, cost: Duration) {
        self.full_at = self.full_at.max(now) + cost;
    }

    /// Takes the cost of so many bytes.
    pub fn charge_bytes(&mut self, now: Moment, bytes: usize, bytes_per_s: u64) {
        self.charge(now, Duration::from_secs_f64(bytes as f64 / bytes_per_s as f64));
    }

    /// Takes a cost unless that would leave a debt, and returns whether it did.
    pub fn try_charge(&mut self, now: Moment, cost: Duration) -> bool {
        let mut charged = *self;
        charged.charge(now, cost);
        let can_pay = charged.due_at() <= now;
        if can_pay {
            *self = charged;
        }
        can_pay
    }

    /// From when there is no debt, so that more work may begin.
    pub fn due_at(self) -> Moment {
        Moment(self.full_at.0.saturating_sub(Duration::from_millis(DEPTH_MS)))
    }

    /// When the bucket is as good as a new one.
    pub fn full_at(self) -> Moment {
        self.full_at
    }

    /// Forgives whatever would keep the bucket from being full at some moment.
    pub fn fill_by(&mut self, moment: Moment) {
        self.full_at = self.full_at.min(moment);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bucket_saves_up_no_more_than_its_depth_and_a_debt_puts_work_off() {
        let (ms, mut bucket) = (Duration::from_millis, TokenBucket::<100>::default());
        for now in [0, 60_000].map(|at| Moment(ms(at))) {
            assert_eq!((0..100).filter(|_| bucket.try_charge(now, ms(10))).count(), 10);
        }
        bucket.charge_bytes(Moment(ms(60_000)), 500, 1000);
        assert_eq!(bucket.due_at(), Moment(ms(60_500)));
        bucket.fill_by(Moment(ms(60_300)));
        assert_eq!(bucket.due_at(), Moment(ms(60_200)));
    }
}
