//! The scans that a device gets on top of its budget, so that a first sync goes as fast as the device can store it.
//!
//! A budget is a rate, and is meant for a device that never stops. A first sync is large, and comes once. It holds nobody
//! up for long either, since a poll scans only a few pages. So one connection of a device has a *head start*. The next has
//! one only when that has been paid off, slowly. Over time a device gains a sixteenth of its budget, and calling again nothing.

use std::time::Duration;

use foldhash::HashMap;
use seamline_cluster::SessionId;
use seamline_core::{DeviceId, Moment};

/// What the budget would allow in this time: 240 MiB by default.
const HEAD_START: Duration = Duration::from_secs(30);
/// It takes this many times as long to pay off.
const REPAYMENT_RATIO: u32 = 16;

#[derive(Default)]
pub(crate) struct HeadStarts(HashMap<DeviceId, HeadStart>);

struct HeadStart {
    session: SessionId,
    used: Duration,
    paid_at: Moment,
}

impl HeadStarts {
    /// Whether a scan is free, which would take the device's budget so long to pay for.
    pub fn cover(&mut self, (session, device): (SessionId, DeviceId), price: Duration, now: Moment) -> bool {
        let fresh = || HeadStart { session, used: Duration::ZERO, paid_at: now };
        let start = self.0.entry(device).or_insert_with(fresh);
        if start.paid_at <= now {
            *start = fresh();
        }
        let is_covered = start.session == session && start.used + price <= HEAD_START;
        if is_covered {
            start.used += price;
            start.paid_at = start.paid_at + price * REPAYMENT_RATIO;
        }
        is_covered
    }

    pub fn tick(&mut self, now: Moment) {
        self.0.retain(|_, start| start.paid_at > now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_connection_has_a_head_start_until_that_is_paid_off() {
        let (mut starts, second) = (HeadStarts::default(), Duration::from_secs(1));
        let mut covered = |session, device, at_s, scans| {
            let (asker, now) = ((SessionId(session), DeviceId(device)), Moment(second * at_s));
            starts.tick(now);
            (0..scans).filter(|_| starts.cover(asker, second, now)).count()
        };
        assert_eq!([covered(1, 1, 0, 10), covered(2, 1, 1, 99), covered(1, 1, 2, 99)], [10, 0, 20]);
        assert_eq!([covered(3, 2, 3, 99), covered(4, 1, 479, 99), covered(4, 1, 480, 99)], [30, 0, 30]);
    }
}
