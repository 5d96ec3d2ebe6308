//! Whether a connection is still carrying what the device has asked for.
//!
//! Claims and stock requests are repeated by the clock, since servers may lose them. A thin link would fill with those
//! repeats without end, and every answer would come too late. So a device that asks for more than any link carries sends a
//! ping behind that, and repeats nothing while the pong is overdue. Nothing is lost by that: a copy is still on its way.

use std::time::Duration;

use seamline_core::Moment;
use seamline_core::limits::time_on_a_thin_link;

/// So much may be on its way without a ping, in the time that it would take on a thin link.
const UNCHECKED_TIME_MAX: Duration = Duration::from_secs(4);
/// No less than a claim's interval, so that every claim has a copy sent between one overdue pong and the next.
const OVERDUE_TIME: Duration = Duration::from_secs(1);
/// What a pong has shown fades by a second in so many, since the link may clear with no ping to show it.
const ROUND_TRIP_FADING: u32 = 8;

#[derive(Debug, Default)]
pub(super) struct Congestion {
    /// When a thin link would have carried all that has been asked for since the last ping.
    carried_at: Moment,
    pinged_at: Option<Moment>,
    /// How long the last pong took, and when it came.
    round_trip: (Duration, Moment),
}

impl Congestion {
    pub fn note_sent(&mut self, now: Moment, bytes: usize) {
        self.carried_at = self.carried_at.max(now) + time_on_a_thin_link(bytes);
    }

    /// Whether to send a ping now.
    pub fn take_ping(&mut self, now: Moment) -> bool {
        let is_due = self.pinged_at.is_none() && self.carried_at > now + UNCHECKED_TIME_MAX;
        if is_due {
            self.pinged_at = Some(now);
            self.carried_at = now;
        }
        is_due
    }

    pub fn note_pong(&mut self, now: Moment) {
        if let Some(at) = self.pinged_at.take() {
            self.round_trip = (now - at, now);
        }
    }

    pub fn is_congested(&self, now: Moment) -> bool {
        self.pinged_at.is_some_and(|at| now - at >= OVERDUE_TIME)
    }

    /// How long an answer takes, as far as is known.
    pub fn round_trip(&self, now: Moment) -> Duration {
        let (last, noted_at) = self.round_trip;
        let last = last.saturating_sub((now - noted_at) / ROUND_TRIP_FADING);
        self.pinged_at.map_or(Duration::ZERO, |at| now - at).max(last)
    }
}
