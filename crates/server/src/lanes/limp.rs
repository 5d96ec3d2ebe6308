//! Noticing that this server limps, and standing aside for neighbours that don't.
//!
//! A server with a slow link or disk still answers inside every timeout, so its devices would stay, and every sale
//! through it would be late. Only the server can tell that the trouble is its own: its batches are slow to become safe
//! while a neighbour's are not. It then sends its devices away and gives up the lead of its seams.
//!
//! It refuses nobody who comes back, since they may have nowhere else to go. And it stands aside half as often each
//! time, so a server that is merely far from the rest costs them less and less.

use std::time::Duration;

use seamline_core::Moment;

/// A batch that has waited this long is late, even if it took the backbone's round trip to acknowledge.
const LATE_WAIT: Duration = Duration::from_millis(150);
/// A server is brisk if none has waited even this long. The gap keeps two that are both busy from trading devices.
const BRISK_WAIT_MAX: Duration = Duration::from_millis(50);
/// A server limps if it was late at most of its last ten ticks.
const TICKS: u32 = 10;
const LATE_TICKS_MIN: u32 = 7;
/// Long enough for the other voters to elect a leader.
const ASIDE_TIME: Duration = Duration::from_secs(2);
const PAUSE_MIN: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(super) struct Limp {
    /// One bit for each recent tick, the latest lowest.
    late: u16,
    sluggish: u16,
    /// When it last stood aside, and how long it then meant to pause before doing so again.
    last_aside: Option<(Moment, Duration)>,
}

impl Limp {
    /// Notes how long the oldest own batch that is not yet safe has waited.
    pub fn tick(&mut self, wait: Duration) {
        let note = |ticks: u16, is_so: bool| (ticks << 1 | u16::from(is_so)) & ((1 << TICKS) - 1);
        (self.late, self.sluggish) =
            (note(self.late, wait >= LATE_WAIT), note(self.sluggish, wait > BRISK_WAIT_MAX));
    }

    pub fn is_brisk(&self) -> bool {
        self.sluggish.count_ones() <= 1
    }

    /// Stands aside, if it limps and has not just done so. Call it only if a neighbour is brisk.
    pub fn stand_aside(&mut self, now: Moment) -> bool {
        let pause = match self.last_aside {
            _ if self.late.count_ones() < LATE_TICKS_MIN => return false,
            Some((at, pause)) if now - at < pause => return false,
            Some((at, pause)) if now - at < 2 * pause => 2 * pause,
            _ => PAUSE_MIN,
        };
        self.last_aside = Some((now, pause));
        true
    }

    pub fn is_aside(&self, now: Moment) -> bool {
        self.last_aside.is_some_and(|(at, _)| now - at < ASIDE_TIME)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The ticks of two minutes at which a server stands aside.
    fn asides(wait_ms: impl Fn(u64) -> u64) -> Vec<u64> {
        let mut limp = Limp::default();
        let stands_aside = |tick: &u64| {
            limp.tick(Duration::from_millis(wait_ms(*tick)));
            limp.stand_aside(Moment(Duration::from_millis(100 * tick)))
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
}
