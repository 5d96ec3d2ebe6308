//! Noticing that this server limps, and standing aside for neighbours that don't.
//!
//! A server with a slow link or disk still answers inside every timeout, so its devices would stay, and every sale
//! through it would be late. Only the server can tell that the trouble is its own: its batches are slow to become safe
//! while a neighbour's are not. It then sends its devices away and gives up the lead of its seams.
//!
//! It refuses nobody who comes back, since they may have nowhere else to go. And it stands aside half as often each
//! time, so a server that is merely far from the rest costs them less and less.
//!
//! A server that is *busy* is late too, but sending all its devices away would only crush the neighbour, which may be
//! brisk because it has none. It sheds a share of them, and keeps its seams.

use std::time::Duration;

use seamline_core::Moment;

/// A batch that has waited this long is late, even if it took the backbone's round trip to acknowledge.
const LATE_WAIT: Duration = Duration::from_millis(150);
/// A server is brisk if none has waited even this long. The gap keeps two that are both busy from trading devices.
const BRISK_WAIT_MAX: Duration = Duration::from_millis(50);
/// A server limps if it was late at most of its last ten ticks.
const TICKS: u32 = 10;
const LATE_TICKS_MIN: u32 = 7;
/// A server is busy if its own long turns put off half of those ticks by this much.
const BUSY_DELAY: Duration = Duration::from_millis(10);
/// Long enough for the other voters to elect a leader.
const ASIDE_TIME: Duration = Duration::from_secs(2);
const PAUSE_MIN: Duration = Duration::from_secs(4);

/// Which of its devices a server sends away.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Shedding {
    All,
    /// What evens out two busy hosts and an idle one.
    OneInThree,
}

#[derive(Default)]
pub(super) struct Limp {
    /// One bit for each recent tick, the latest lowest.
    late: u16,
    sluggish: u16,
    delayed: u16,
    /// When it last stood aside, and how long it then meant to pause before doing so again.
    last_aside: Option<(Moment, Duration)>,
    leads_again_at: Moment,
}

impl Limp {
    /// Notes how long the oldest own batch that is not yet safe has waited, and how long the tick itself.
    pub fn tick(&mut self, wait: Duration, delay: Duration) {
        let note = |ticks: u16, is_so: bool| (ticks << 1 | u16::from(is_so)) & ((1 << TICKS) - 1);
        (self.late, self.sluggish) =
            (note(self.late, wait >= LATE_WAIT), note(self.sluggish, wait > BRISK_WAIT_MAX));
        self.delayed = note(self.delayed, delay >= BUSY_DELAY);
    }

    pub fn is_busy(&self) -> bool {
        self.delayed.count_ones() >= TICKS / 2
    }

    pub fn is_brisk(&self) -> bool {
        self.sluggish.count_ones() <= 1
    }

    /// Stands aside, if it limps and has not just done so. Call it only if a neighbour is brisk.
    pub fn stand_aside(&mut self, now: Moment) -> Option<Shedding> {
        let pause = match self.last_aside {
            _ if self.late.count_ones() < LATE_TICKS_MIN => return None,
            Some((at, pause)) if now - at < pause => return None,
            Some((at, pause)) if now - at < 2 * pause => 2 * pause,
            _ => PAUSE_MIN,
        };
        self.last_aside = Some((now, pause));
        if self.is_busy() {
            return Some(Shedding::OneInThree);
        }
        self.leads_again_at = now + ASIDE_TIME;
        Some(Shedding::All)
    }

    pub fn is_aside(&self, now: Moment) -> bool {
        now < self.leads_again_at
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The ticks of two minutes at which a server stands aside.
    fn asides(wait_ms: impl Fn(u64) -> u64) -> Vec<u64> {
        let mut limp = Limp::default();
        let stands_aside = |tick: &u64| {
            limp.tick(Duration::from_millis(wait_ms(*tick)), Duration::ZERO);
            limp.stand_aside(Moment(Duration::from_millis(100 * tick))) == Some(Shedding::All)
        };
        (0..1200).filter(stands_aside).collect()
    }

    #[test]
    fn a_hiccup_is_not_a_limp() {
        assert_eq!(asides(|tick| if tick % 50 < 6 { 600 } else { 3 }), [0; 0]);
    }

    #[test]
    fn one_that_always_limps_stands_aside_ever_less_often() {
        assert_eq!(asides(|_| 200), [6, 46, 126, 286, 606]);
    }

    #[test]
    fn one_that_is_late_for_being_busy_keeps_its_seams_and_most_of_its_devices() {
        let (mut limp, now) = (Limp::default(), Moment::default());
        (0..TICKS).for_each(|_| limp.tick(LATE_WAIT, 3 * BUSY_DELAY));
        assert_eq!(limp.stand_aside(now), Some(Shedding::OneInThree));
        assert!(!limp.is_aside(now));
    }
}
