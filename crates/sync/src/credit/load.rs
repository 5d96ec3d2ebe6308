//! Whether the store has time to spare for work that only saves a customer a few milliseconds.
//!
//! Each early batch, cut and decision costs turns, syncs and wakes. Once the store is in a turn for half of the time, the queue
//! that those make is longer than the wait that they save.

use std::time::Duration;

use seamline_core::{Moment, fail_point};

const BUSY_SHARE: f64 = 0.5;
/// About how long it remembers.
const MEMORY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Load {
    /// The share of the time that turns have lately taken, waits for a core included.
    share: f64,
    turns: Duration,
    since: Moment,
}

impl Load {
    pub fn note_turn(&mut self, took: Duration) {
        self.turns += took;
    }

    pub fn tick(&mut self, now: Moment) {
        let elapsed = now - std::mem::replace(&mut self.since, now);
        let span = elapsed.max(MEMORY);
        let turns = std::mem::take(&mut self.turns).min(elapsed);
        self.share = self.share * (span - elapsed).div_duration_f64(span) + turns.div_duration_f64(span);
    }

    pub fn percent(&self) -> u8 {
        (self.share * 100.0) as u8
    }

    pub fn is_busy(&self) -> bool {
        self.share >= BUSY_SHARE && !fail_point!("busy-store-hurries")
    }
}
