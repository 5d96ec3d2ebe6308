//! Telling a log that cannot be pruned from one that soon will be.
//!
//! The floor does not rise while the root waits to be forced, nor while the steward has a step to take, and a long log
//! is deleted one file at a time. Each of those ends by itself, but they can follow one another. So the wait for the alarm
//! begins again at each sign of headway. That cannot put it off for good, since a log can also grow faster than it is pruned.

use std::time::Duration;

use seamline_cluster::{TICK_INTERVAL, Tuning};
use seamline_core::fail_point;

/// How long it may take to agree a floor, and to delete the first files below it.
const PRUNING_TIME_MAX: Duration = Duration::from_secs(30);
/// Headway makes the wait at most this many times as long.
const WAITS_MAX: u32 = 10;

/// Watches the size of the log.
#[derive(Default)]
pub(super) struct Growth {
    last: Sample,
    /// For how many ticks the log has been longer than its limit, and how many of those have passed since the last headway.
    over_ticks: u32,
    stalled_ticks: u32,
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
        self.over_ticks = self.over_ticks.saturating_add(1);
        self.stalled_ticks = if has_headway { 0 } else { self.stalled_ticks.saturating_add(1) };
        let waited = TICK_INTERVAL * self.stalled_ticks.max(self.over_ticks / WAITS_MAX);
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
    fn no_headway_puts_it_off_for_good() {
        assert_eq!(
            minutes_until_alarm(|second| Sample { floor_edition: second, ..growing(second) }),
            Some(10)
        );
    }
}
