//! When to sync cuts that no answer waits for.
//!
//! A group of the device's own is synced at once, and so is whatever an answer has read. Cuts ride on those syncs, and
//! otherwise get one according to their [`Urgency`].
//!
//! A disk that answers as quickly as it ever has is not contended, however slow that is, so a watched cut is synced as it
//! comes. Time beyond that is spent in a queue. The disk then *rests* after each sync, in proportion, which shortens the queue
//! for sales.
//!
//! A watch with an interval says that nobody waits for its changes. So its cut waits for up to that long again, and on a till
//! that is selling it mostly rides on a sale's sync. The server spaces such cuts by that same interval. So the wait is a little
//! longer, and the next cut ends it: two cuts then share a sync, and no timer wakes the device in between.

use std::time::Duration;

use seamline_core::Moment;

/// A plain read cannot wait for a sync, so this is how stale it can be.
const UNWATCHED_TIME: Duration = Duration::from_secs(1);
/// After a crash, a device with an old resume token may have to fetch all its rows again.
const ECHO_TIME: Duration = Duration::from_secs(30);
/// A cut comes within this fraction of its interval of when it is expected.
const JITTER_DIVISOR: u32 = 8;
/// An app confirms a sale within this time of its grant.
const CONFIRM_TIME: Duration = Duration::from_millis(2);
/// The disk rests for this many times as long as its syncs have queued.
const REST_RATIO: u32 = 16;
/// A longer rest would cost a gate more than it spares the disk.
const REST_MAX: Duration = Duration::from_millis(80);

/// Why a cut should be synced, the most pressing first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Urgency {
    /// A read or a live query looks at a row that it changed. That row's shape has this interval.
    Watched(Duration),
    /// It changed rows, and nobody has looked at them.
    Unwatched,
    /// It changed nothing that the device shows.
    Echo,
}

#[derive(Default)]
pub(crate) struct Pace {
    due_at: Option<Moment>,
    /// When the sync that is under way began, and how many of the disk's own syncs it takes.
    begun: (Moment, u32),
    ended_at: Moment,
    /// How long one of the disk's syncs took in the last few, and at best.
    recent: [Duration; 3],
    best: Option<Duration>,
}

impl Pace {
    pub fn ask(&mut self, now: Moment, urgency: Urgency) {
        let at = match urgency {
            Urgency::Watched(interval) => {
                let interval = interval.min(UNWATCHED_TIME);
                let jitter = interval / JITTER_DIVISOR;
                let ends_a_wait = self.due_at.is_some_and(|due| due <= now + 2 * jitter);
                let wait = if ends_a_wait { Duration::ZERO } else { UNWATCHED_TIME.min(interval + jitter) };
                (self.ended_at + self.rest()).max(now + wait)
            }
            Urgency::Unwatched => now + UNWATCHED_TIME,
            Urgency::Echo => now + ECHO_TIME,
        };
        self.due_at = Some(self.due_at.map_or(at, |due| due.min(at)));
    }

    /// A basket has been decided, so its sale is about to need the disk, and its sync will cover the cuts.
    pub fn yield_to_sale(&mut self, now: Moment) {
        self.due_at = self.due_at.map(|at| at.max(now + CONFIRM_TIME));
    }

    pub fn due_at(&self) -> Option<Moment> {
        self.due_at
    }

    pub fn begin_sync(&mut self, now: Moment, disk_syncs: u32) {
        self.due_at = None;
        self.begun = (now, disk_syncs);
    }

    pub fn end_sync(&mut self, now: Moment) {
        self.ended_at = now;
        let (begun_at, disk_syncs) = self.begun;
        let Some(taken) = (now - begun_at).checked_div(disk_syncs) else { return };
        self.recent = [self.recent[1], self.recent[2], taken];
        self.best = Some(self.best.map_or(taken, |best| best.min(taken)));
    }

    /// One slow sync is chance, and so is one that takes up to twice the best.
    fn rest(&self) -> Duration {
        let mut recent = self.recent;
        recent.sort_unstable();
        let queued = recent[1].saturating_sub(self.best.unwrap_or_default() * 2);
        (queued * REST_RATIO).min(REST_MAX)
    }
}
