//! The cuts and pieces that are on their way to one device, and whether it is keeping up with them.

use std::collections::VecDeque;
use std::time::Duration;

use seamline_core::Moment;
use seamline_core::limits::CUT_WINDOW;

/// A device is behind if a message has waited this much longer than its quickest round trip.
const LAG_MAX: Duration = Duration::from_millis(100);
/// After this long it is not slow but absent, and nobody waits for it.
const ABSENT_AFTER: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Window {
    /// How many the device has stored, and when each of the rest was sent.
    applied: u64,
    sent_at: VecDeque<Moment>,
    quickest_round_trip: Option<Duration>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Pace {
    KeepingUp,
    Behind,
    Absent,
}

impl Window {
    pub fn has_room(&self) -> bool {
        self.sent_at.len() < CUT_WINDOW as usize
    }

    pub fn on_sent(&mut self, now: Moment) {
        self.sent_at.push_back(now);
    }

    /// Returns whether that made room where there was none.
    pub fn on_applied(&mut self, count: u64, now: Moment) -> bool {
        let had_room = self.has_room();
        let stored = count.saturating_sub(self.applied).min(self.sent_at.len() as u64);
        self.applied += stored;
        if let Some(sent_at) = self.sent_at.drain(..stored as usize).next_back() {
            let round_trip = now - sent_at;
            self.quickest_round_trip =
                Some(self.quickest_round_trip.map_or(round_trip, |it| it.min(round_trip)));
        }
        !had_room && self.has_room()
    }

    /// It goes by the first message that the device must report at once. A far device is no more behind than a near one.
    pub fn pace(&self, now: Moment) -> Pace {
        match self.sent_at.get(CUT_WINDOW as usize / 2 - 1).map(|&sent_at| now - sent_at) {
            Some(wait) if wait > ABSENT_AFTER => Pace::Absent,
            Some(wait) if wait > self.quickest_round_trip.unwrap_or_default() + LAG_MAX => Pace::Behind,
            _ => Pace::KeepingUp,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_round_trip_is_not_lag_and_a_long_silence_is_absence() {
        let (at, mut window) = (|ms| Moment(Duration::from_millis(ms)), Window::default());
        window.on_sent(at(0));
        window.on_applied(1, at(600));
        (0..CUT_WINDOW).for_each(|_| window.on_sent(at(1000)));
        let paces = [1650, 1900, 5000].map(|ms| window.pace(at(ms)));
        assert_eq!(paces, [Pace::KeepingUp, Pace::Behind, Pace::Absent]);
    }
}
