//! What one process runs on: a clock, a scheduler that may pause it, and disks that may be slow or full.

mod clock;
mod folder;
mod map;

use std::time::Duration;

pub(crate) use clock::Clock;
pub(crate) use folder::{Folder, OpenFolder};
pub(crate) use map::{DeviceStorage, Map, OpenMap};

use crate::dice::Dice;

/// The most that a process takes to notice an event. Whatever else comes meanwhile shares its turn.
const SCHEDULING_DELAY_MAX: Duration = Duration::from_micros(200);
/// The least, so that time moves on even if a process always asks for another turn at once.
const SCHEDULING_DELAY_MIN: Duration = Duration::from_micros(10);

/// The longest that a starved process runs before it is held up again.
const SLICE_MAX: Duration = Duration::from_millis(200);

/// TCP waits this much longer than a round trip before it sends a packet again.
const RETRANSMISSION_WAIT: Duration = Duration::from_millis(200);

/// A machine that has far too much to do: the longest that it holds a process up, and that a sync takes.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Starvation {
    pub pause_max: Duration,
    pub sync_max: Duration,
}

/// What is wrong with all of a machine's connections, until a time.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct SlowLink {
    pub until: Duration,
    pub round_trip: Duration,
    pub lost_percent: u32,
}

pub(crate) struct Machine {
    pub clock: Clock,
    /// Counts the processes that have ended here. Whatever was meant for one of those is dropped.
    pub incarnation: u64,
    pub paused_until: Duration,
    pub slow_until: Duration,
    pub full_until: Duration,
    pub slow_link: SlowLink,
    /// Added to each sync of a server's seam log, so that a scene can lose that log's last writes alone.
    pub seam_sync_delay: Duration,
    /// The same for its state, so that a scene can hold up its checkpoints alone.
    pub state_sync_delay: Duration,
    /// And for its lanes' log, so that a scene can have a batch come in the middle of a sync.
    pub lane_sync_delay: Duration,
    /// For how long deleting a file holds up a server's log.
    pub deletion_time: Duration,
    pub starvation: Option<Starvation>,
    /// How many times as long as a fast machine it takes over its work.
    pub slowness: u32,
    /// Until then, a server finds that others keep it from its cores as long as it runs.
    pub crowded_until: Duration,
    slice_ends_at: Duration,
    /// The process's next turn.
    turn_at: Option<Duration>,
}

impl Machine {
    pub fn new(now: Duration, dice: &mut Dice) -> Self {
        let (incarnation, paused_until, slow_until, full_until, starvation, slice_ends_at, turn_at) =
            Default::default();
        Self {
            clock: Clock::new(now, dice),
            incarnation,
            paused_until,
            slow_until,
            full_until,
            slow_link: SlowLink::default(),
            seam_sync_delay: Duration::ZERO,
            state_sync_delay: Duration::ZERO,
            lane_sync_delay: Duration::ZERO,
            deletion_time: Duration::ZERO,
            starvation,
            slowness: 1,
            crowded_until: Duration::ZERO,
            slice_ends_at,
            turn_at,
        }
    }

    /// Asks for a turn at `at`. Returns when it will be, unless one is coming by then anyway.
    pub fn request_turn(&mut self, at: Duration, dice: &mut Dice) -> Option<Duration> {
        let at = at.max(self.paused_until) + SCHEDULING_DELAY_MIN;
        if self.turn_at.is_some_and(|turn_at| turn_at <= at + SCHEDULING_DELAY_MAX) {
            return None;
        }
        self.turn_at = Some(at + dice.up_to(SCHEDULING_DELAY_MAX));
        self.turn_at
    }

    /// Whether a turn that was scheduled for `now` has not been replaced by an earlier one.
    pub fn take_turn(&mut self, now: Duration) -> bool {
        self.turn_at.take_if(|at| *at == now).is_some()
    }

    /// Whether the process must wait. A starved one must whenever it has used up its slice.
    pub fn is_paused(&mut self, now: Duration, dice: &mut Dice) -> bool {
        if let Some(starvation) = self.starvation.filter(|_| self.slice_ends_at <= now) {
            self.paused_until = now + dice.up_to(starvation.pause_max);
            self.slice_ends_at = self.paused_until + SLICE_MAX / 2 + dice.up_to(SLICE_MAX / 2);
        }
        now < self.paused_until
    }

    /// Keeps the process busy, so that whatever comes meanwhile waits for its next turn.
    pub fn work(&mut self, now: Duration, time: Duration) {
        self.paused_until = self.paused_until.max(now + time * self.slowness);
    }

    pub fn sync_time(&self, now: Duration, usual: Duration, dice: &mut Dice) -> Duration {
        if let Some(starvation) = self.starvation {
            return dice.up_to(starvation.sync_max);
        }
        if now < self.slow_until { dice.millis(20..=3000) } else { usual / 2 + dice.up_to(usual) }
    }

    /// How much longer than usual a message takes to or from here. One that is lost comes late, and holds up those behind it.
    pub fn link_delay(&self, now: Duration, dice: &mut Dice) -> Duration {
        let SlowLink { until, round_trip, lost_percent } = self.slow_link;
        if until <= now {
            return Duration::ZERO;
        }
        round_trip / 2 + (round_trip + RETRANSMISSION_WAIT) * u32::from(dice.percent(lost_percent))
    }

    pub fn end_process(&mut self) {
        (self.incarnation, self.paused_until) = (self.incarnation + 1, Duration::ZERO);
    }

    /// Ends every fault. A clock that has leapt stays ahead.
    pub fn recover(&mut self, now: Duration) {
        (self.paused_until, self.slow_until, self.full_until, self.starvation) = Default::default();
        (self.seam_sync_delay, self.state_sync_delay, self.lane_sync_delay, self.deletion_time) =
            Default::default();
        self.slow_link = SlowLink::default();
        self.crowded_until = Duration::ZERO;
        self.clock.keep_true_pace(now);
    }
}
