//! The cuts and pieces that are on their way to one device, and whether it is keeping up with them.

use std::collections::VecDeque;
use std::time::Duration;

use seamline_core::Moment;
use seamline_core::limits::CUT_WINDOW;

/// After this long it is not slow but absent, and nobody waits for it.
const ABSENT_AFTER: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Window {
    /// How many the device has stored, and when each of the rest was sent.
    applied: u64,
    sent_at: VecDeque<Moment>,
    quickest_round_trip: Option<Duration>,
    /// Of the last message that the device had to report at once.
    last_round_trip: Duration,
}

impl Window {
    pub fn has_room(&self) -> bool {
        self.places() > 0
    }

    /// How many more messages may be sent.
    pub fn places(&self) -> usize {
        (CUT_WINDOW as usize).saturating_sub(self.sent_at.len())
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
            self.last_round_trip = if stored >= CUT_WINDOW / 2 { round_trip } else { Duration::ZERO };
            self.quickest_round_trip =
                Some(self.quickest_round_trip.map_or(round_trip, |it| it.min(round_trip)));
        }
        !had_room && self.has_room()
    }

    /// How much later than it can the device is storing what it is sent, unless it is absent.
    ///
    /// It goes by the messages that the device must report at once. A far device lags no more than a near one.
    pub fn lag(&self, now: Moment) -> Option<Duration> {
        let wait = self.sent_at.get(CUT_WINDOW as usize / 2 - 1).map_or(Duration::ZERO, |&at| now - at);
        let quickest = self.quickest_round_trip?;
        (wait <= ABSENT_AFTER).then(|| wait.max(self.last_round_trip).saturating_sub(quickest))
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
        let lags = [1500, 1900, 5000].map(|ms| window.lag(at(ms)).map(|lag| lag.as_millis()));
        assert_eq!(lags, [Some(0), Some(300), None]);
    }
}
