//! How long to wait for a server before leaving it.
//!
//! A paused server should be left within a second, but a slow, lossy link is often silent for longer, and
//! would be left for ever. One timeout cannot tell them apart; a second one can. If the next server seems
//! just as slow, the trouble is probably the link, and the timeout doubles each time until it suffices.
//! A far host that takes the device shows that the hosts were down, so their timeouts say nothing of the link.
//!
//! Servers know when they are all slow, and say so. The timeout then stretches as theirs do, without being tried first.

use std::time::Duration;

use seamline_core::Moment;
use seamline_core::limits::{HEARTBEAT_INTERVAL, TIMEOUT_SCALE_MAX};

/// Two missed heartbeats, and some slack.
const TIMEOUT_MIN: Duration = Duration::from_secs(1);
const DOUBLINGS_MAX: u32 = 5;
/// Each stretch of this length without a timeout undoes one.
const FORGIVE_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Debug, Default)]
pub(super) struct Timeout {
    timeouts: u32,
    /// How many of those were not the far host's.
    at_hosts: u32,
    counted_at: Moment,
    slowness: Option<Slowness>,
}

/// A server's word that all hosts are slow. Silence does not end it. A server that speaks on and does not repeat it does.
#[derive(Debug)]
struct Slowness {
    scale: u32,
    heard_at: Moment,
    /// For how long servers have been speaking since.
    unrepeated_for: Duration,
}

impl Timeout {
    pub fn get(&self) -> Duration {
        TIMEOUT_MIN * self.scale().max(1 << self.timeouts.saturating_sub(1))
    }

    /// How many times as long as usual all hosts take.
    pub fn scale(&self) -> u32 {
        self.slowness.as_ref().map_or(1, |slowness| slowness.scale)
    }

    pub fn note_all_slow(&mut self, now: Moment, scale: u8) {
        let scale = scale.clamp(1, TIMEOUT_SCALE_MAX).into();
        self.slowness = Some(Slowness { scale, heard_at: now, unrepeated_for: Duration::ZERO });
    }

    pub fn ran_out(&mut self, now: Moment, is_at_host: bool) {
        if self.timeouts <= DOUBLINGS_MAX {
            self.timeouts += 1;
            self.at_hosts += u32::from(is_at_host);
        }
        self.counted_at = now;
    }

    /// The far host's own timeouts stay, or a thin link to it would never get the time that it needs.
    pub fn blame_hosts(&mut self) {
        self.timeouts -= std::mem::take(&mut self.at_hosts);
    }

    /// Time that a large message has spent arriving shows no shorter timeout to be enough.
    pub fn discount(&mut self, now: Moment, time: Duration) {
        self.counted_at = now.min(self.counted_at + time);
    }

    /// A server that has welcomed the device has just been heard from.
    pub fn heard(&mut self, now: Moment) {
        self.slowness.take_if(|slowness| {
            slowness.unrepeated_for += HEARTBEAT_INTERVAL.min(now - slowness.heard_at);
            slowness.heard_at = now;
            slowness.unrepeated_for > TIMEOUT_MIN
        });
        if now - self.counted_at >= FORGIVE_INTERVAL + self.get() {
            self.timeouts = self.timeouts.saturating_sub(1);
            self.at_hosts = self.at_hosts.saturating_sub(1);
            self.counted_at = now;
        }
    }
}
