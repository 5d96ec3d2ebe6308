//! How long to wait for a server before leaving it.
//!
//! A paused server should be left within a second, but a slow, lossy link is often silent for longer, and
//! would be left for ever. One timeout cannot tell them apart; a second one can. If the next server seems
//! just as slow, the trouble is probably the link, and the timeout doubles each time until it suffices.

use std::time::Duration;

use seamline_core::Moment;

/// Two missed heartbeats, and some slack.
const TIMEOUT_MIN: Duration = Duration::from_secs(1);
const DOUBLINGS_MAX: u32 = 5;
/// Each stretch of this length without a timeout undoes one.
const FORGIVE_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Debug, Default)]
pub(super) struct Timeout {
    timeouts: u32,
    counted_at: Moment,
}

impl Timeout {
    pub fn get(&self) -> Duration {
        TIMEOUT_MIN * (1 << self.timeouts.saturating_sub(1))
    }

    pub fn ran_out(&mut self, now: Moment) {
        self.timeouts = (self.timeouts + 1).min(DOUBLINGS_MAX + 1);
        self.counted_at = now;
    }

    /// Time that a large message has spent arriving shows no shorter timeout to be enough.
    pub fn discount(&mut self, now: Moment, time: Duration) {
        self.counted_at = now.min(self.counted_at + time);
    }

    /// A server that has welcomed the device has just been heard from.
    pub fn heard(&mut self, now: Moment) {
        if now - self.counted_at >= FORGIVE_INTERVAL + self.get() {
            self.timeouts = self.timeouts.saturating_sub(1);
            self.counted_at = now;
        }
    }
}
