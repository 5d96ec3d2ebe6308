//! Times each sale from its tap to its receipt, for the console's tap-to-gate figure.
//!
//! Both ends are read from this device's monotonic clock, so it does not matter what any wall clock says. A sale is timed
//! only if the device is online throughout, which a change of server does not interrupt. Nothing depends on these times.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use seamline_core::{Histogram, Moment};

use crate::GroupNumber;

/// A report also waits to share a packet with another message, so that it wakes no server.
const REPORT_INTERVAL: Duration = Duration::from_secs(5);
const RUNNING_MAX: usize = 1024;

#[derive(Default)]
pub(super) struct Stopwatch {
    /// When each sale that has no receipt yet was tapped.
    running: BTreeMap<GroupNumber, Moment>,
    unreported: Histogram,
    report_at: Moment,
}

impl Stopwatch {
    pub fn start(&mut self, sale: GroupNumber, tapped_at: Moment) {
        if self.running.len() < RUNNING_MAX {
            self.running.insert(sale, tapped_at);
        }
    }

    /// Stops the timing of the sales that have been `received`, and gives up on the rest if the device is offline.
    pub fn update(&mut self, now: Moment, received: GroupNumber, is_offline: bool) {
        while let Some(sale) = self.running.first_entry().filter(|sale| *sale.key() <= received) {
            self.unreported.record(now - sale.remove());
        }
        if is_offline {
            self.running.clear();
        }
    }

    pub fn is_report_due(&self, now: Moment) -> bool {
        self.report_at <= now && self.unreported.count() > 0
    }

    pub fn take_report(&mut self, now: Moment) -> Histogram {
        self.report_at = now + REPORT_INTERVAL;
        mem::take(&mut self.unreported)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sale_is_timed_unless_its_device_goes_offline_first() {
        let (at, mut stopwatch) = (|ms| Moment(Duration::from_millis(ms)), Stopwatch::default());
        stopwatch.start(GroupNumber(1), at(100));
        stopwatch.start(GroupNumber(2), at(105));
        stopwatch.update(at(112), GroupNumber(1), false);
        stopwatch.update(at(3000), GroupNumber(1), true);
        stopwatch.update(at(9000), GroupNumber(2), false);
        let report = stopwatch.take_report(at(9000));
        assert_eq!((report.count(), report.percentile_ms(100)), (1, Some(12)));
        assert!(!stopwatch.is_report_due(at(99_000)));
    }
}
