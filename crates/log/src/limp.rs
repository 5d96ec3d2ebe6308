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
//! brisk because it has none. It sheds a share at a time, and stands aside only if that does not help.

use std::time::Duration;

use seamline_core::Moment;

/// A batch that has waited this long is late, even if it took the backbone's round trip to acknowledge.
const LATE_WAIT: Duration = Duration::from_millis(150);
/// A server is brisk if none has waited even this long. The gap keeps two that are both busy from trading devices.
const BRISK_WAIT_MAX: Duration = Duration::from_millis(50);
/// A server limps if it was late at most of its last ten ticks.
const TICKS: usize = 10;
const LATE_TICKS_MIN: usize = 7;
/// A server is busy if its own long turns put off half of those ticks by this much.
const BUSY_DELAY: Duration = Duration::from_millis(10);
/// Among servers that are equally busy, a batch is safe within this many turns. A longer wait has another cause.
const TURNS_PER_BATCH_MAX: u32 = 5;
const UNEXPLAINED_TICKS_MAX: usize = 2;
/// Long enough for a share to have arrived, and for the neighbour to say whether it is still brisk.
const SHARE_INTERVAL: Duration = Duration::from_millis(1500);
const SHARES_MAX: u32 = 3;
/// Long enough for the other voters to elect a leader.
const ASIDE_TIME: Duration = Duration::from_secs(2);
const PAUSE_MIN: Duration = Duration::from_secs(4);

/// Which of its devices a server sends away.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Shedding {
    All,
    /// What evens out two busy hosts and an idle one.
    OneInThree,
}

#[derive(Default)]
pub(super) struct Limp {
    /// The latest first.
    ticks: [Tick; TICKS],
    /// How many shares it has shed since it began to be late, and when it may shed the next.
    shares: u32,
    share_at: Moment,
    /// When it last stood aside, and how long it then meant to pause before doing so again.
    last_aside: Option<(Moment, Duration)>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Tick {
    /// How long the oldest own batch that was not yet safe had waited.
    pub wait: Duration,
    /// How long the tick itself had waited for a turn.
    pub delay: Duration,
}

impl Limp {
    pub fn tick(&mut self, tick: Tick) {
        self.ticks.rotate_right(1);
        self.ticks[0] = tick;
        if self.count(|tick| tick.wait >= LATE_WAIT) == 0 {
            self.shares = 0;
        }
    }

    /// Whether its turns are long, and batches have seldom waited longer than they explain.
    pub fn is_busy(&self) -> bool {
        let turn = self.ticks.iter().map(|tick| tick.delay).max().unwrap_or_default();
        self.count(|tick| tick.delay >= BUSY_DELAY) >= TICKS / 2
            && self.count(|tick| tick.wait > LATE_WAIT + TURNS_PER_BATCH_MAX * turn) <= UNEXPLAINED_TICKS_MAX
    }

    pub fn is_brisk(&self) -> bool {
        self.count(|tick| tick.wait > BRISK_WAIT_MAX) <= 1
    }

    /// Whom to send away, if it is late and has not just done so. Call it only if a neighbour is brisk.
    pub fn shed(&mut self, now: Moment) -> Option<Shedding> {
        if self.count(|tick| tick.wait >= LATE_WAIT) < LATE_TICKS_MIN {
            return None;
        }
        if self.is_busy() && now < self.share_at {
            return None;
        }
        if self.is_busy() && self.shares < SHARES_MAX {
            (self.shares, self.share_at) = (self.shares + 1, now + SHARE_INTERVAL);
            return Some(Shedding::OneInThree);
        }
        let pause = match self.last_aside {
            Some((at, pause)) if now - at < pause => return None,
            Some((at, pause)) if now - at < 2 * pause => 2 * pause,
            _ => PAUSE_MIN,
        };
        self.last_aside = Some((now, pause));
        Some(Shedding::All)
    }

    pub fn is_aside(&self, now: Moment) -> bool {
        self.last_aside.is_some_and(|(at, _)| now - at < ASIDE_TIME)
    }

    fn count(&self, is_so: impl Fn(&Tick) -> bool) -> usize {
        self.ticks.iter().filter(|tick| is_so(tick)).count()
    }
}

#[cfg(test)]
mod tests {
    use super::Shedding::{All, OneInThree};
    use super::*;

    /// The ticks of two minutes at which a server sends devices away.
    fn sheddings(delay_ms: u64, wait_ms: impl Fn(u64) -> u64) -> Vec<(u64, Shedding)> {
        let (mut limp, ms) = (Limp::default(), Duration::from_millis);
        let shed = |tick| {
            limp.tick(Tick { wait: ms(wait_ms(tick)), delay: ms(delay_ms) });
            Some((tick, limp.shed(Moment(ms(100 * tick)))?))
        };
        (0..1200).filter_map(shed).collect()
    }

    #[test]
    fn a_hiccup_is_not_a_limp() {
        assert_eq!(sheddings(0, |tick| if tick % 50 < 6 { 600 } else { 3 }), []);
    }

    #[test]
    fn one_that_always_limps_stands_aside_ever_less_often() {
        assert_eq!(sheddings(0, |_| 200), [6, 46, 126, 286, 606].map(|tick| (tick, All)));
    }

    #[test]
    fn a_busy_one_stands_aside_only_if_shedding_shares_does_not_help() {
        assert_eq!(sheddings(70, |tick| if tick < 15 { 200 } else { 40 }), [(6, OneInThree)]);
        assert_eq!(
            sheddings(70, |_| 200)[..4],
            [(6, OneInThree), (21, OneInThree), (36, OneInThree), (51, All)]
        );
    }

    #[test]
    fn being_busy_does_not_excuse_a_slow_disk() {
        assert_eq!(sheddings(70, |_| 900)[0], (6, All));
    }
}
