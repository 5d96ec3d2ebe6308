//! Telling a log that cannot be pruned from one that soon will be.
//!
//! The floor does not rise while the root waits to be forced, nor while the steward has a step to take, and a long log
//! is deleted one file at a time. Each of those ends by itself, but they can follow one another. So the wait for the alarm
//! begins again at each sign of headway. But a log can also grow faster than it is pruned, so within a longer wait it must
//! turn over: as much must be deleted as it held. A busy log with a small limit does that, without ever coming within it.

use std::time::Duration;

use seamline_cluster::{TICK_INTERVAL, Tuning};
use seamline_core::fail_point;

/// How long it may take to agree a floor, and to delete the first files below it.
const PRUNING_TIME_MAX: Duration = Duration::from_secs(30);
/// The log must turn over within this many waits.
const WAITS_MAX: u32 = 10;

/// Watches the size of the log.
#[derive(Default)]
pub(super) struct Growth {
    last: Sample,
    /// While the log is longer than its limit: the ticks since the last headway, and since it last turned over.
    stalled_ticks: u32,
    turning_ticks: u32,
    /// How much must still be deleted before it has turned over again.
    unturned_bytes: u64,
    /// The alarm, which stands until the log is within its limit.
    pub is_overlong: bool,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Sample {
    pub log_bytes: u64,
    pub floor_edition: u64,
    pub topology_version: u64,
}

impl Growth {
    pub fn tick(&mut self, sample: Sample, tuning: &Tuning) {
        let last = std::mem::replace(&mut self.last, sample);
        let log_bytes = sample.log_bytes;
        let limit = tuning.log_bytes_max.max(tuning.log_bytes_min).saturating_add(2 * tuning.segment_bytes);
        if log_bytes <= limit {
            *self = Self { last: sample, ..Self::default() };
            return;
        }
        let has_headway = (log_bytes < last.log_bytes
            || sample.floor_edition > last.floor_edition
            || sample.topology_version > last.topology_version)
            && !fail_point!("pruning-alarm-ignores-headway");
        self.unturned_bytes = self.unturned_bytes.saturating_sub(last.log_bytes.saturating_sub(log_bytes));
        if self.unturned_bytes == 0 {
            (self.unturned_bytes, self.turning_ticks) = (log_bytes, 0);
        }
        self.turning_ticks = self.turning_ticks.saturating_add(1);
        self.stalled_ticks = if has_headway { 0 } else { self.stalled_ticks.saturating_add(1) };
        let waited = TICK_INTERVAL * self.stalled_ticks.max(self.turning_ticks / WAITS_MAX);
        if !self.is_overlong && waited > 2 * tuning.checkpoint_interval + PRUNING_TIME_MAX {
            self.is_overlong = true;
            tracing::error!(
                log_bytes,
                "alarm: the log cannot be pruned, and will grow until the disk is full"
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After how many whole minutes the alarm is raised, if the log is too long and there is a sample for each second.
    fn minutes_until_alarm(sample: impl Fn(u64) -> Sample) -> Option<u64> {
        let (mut growth, tuning) = (Growth::default(), Tuning::default());
        let seconds = (1..100_000).map(|tick| (TICK_INTERVAL * tick).as_secs());
        let mut alarmed = seconds.filter(|&second| {
            growth.tick(sample(second), &tuning);
            growth.is_overlong
        });
        alarmed.next().map(|second| second / 60)
    }

    fn growing(second: u64) -> Sample {
        Sample { log_bytes: (1 << 40) + second, ..Sample::default() }
    }

    #[test]
    fn the_alarm_comes_a_minute_after_the_last_headway() {
        assert_eq!(minutes_until_alarm(growing), Some(1));
        let moving = |second: u64| Sample { topology_version: second.min(120) / 40, ..growing(second) };
        assert_eq!(minutes_until_alarm(moving), Some(3));
        let copying = |second: u64| Sample { floor_edition: second.min(120) / 40, ..growing(second) };
        assert_eq!(minutes_until_alarm(copying), Some(3));
    }

    #[test]
    fn a_log_that_stays_as_long_while_it_is_pruned_raises_none() {
        let busy = |second: u64| Sample { log_bytes: (20 + second % 10) << 35, ..Sample::default() };
        assert_eq!(minutes_until_alarm(busy), None);
    }

    #[test]
    fn headway_does_not_put_it_off_for_a_log_that_never_turns_over() {
        assert_eq!(
            minutes_until_alarm(|second| Sample { floor_edition: second, ..growing(second) }),
            Some(10)
        );
    }
}
