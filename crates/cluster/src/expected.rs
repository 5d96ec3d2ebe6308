//! How long a server waits for another's answer, before it asks again.
//!
//! A limit on the time for a whole answer is a limit on the link's speed. Below that speed every repeat queues the same
//! bytes behind the first, and none gets through in time. So the limit is on silence: the wait goes on while bulk arrives
//! that may be the answer, or be ahead of it. Pulls, copies and reads of another server all go by this.

use std::time::Duration;

use seamline_core::{Moment, fail_point};

/// An answer that a server has asked another for.
#[derive(Debug, Clone, Copy, Default)]
pub struct Expected {
    /// When the server asked.
    pub asked_at: Moment,
    /// When it should ask again.
    pub due_at: Moment,
    postponable_until: Moment,
}

impl Expected {
    /// How long arriving bulk can put a repeat off, since none of it may be the answer. A page takes this long at 7 kbit/s.
    pub const POSTPONEMENT_MAX: Duration = Duration::from_secs(300);

    pub fn new(now: Moment, due_at: Moment) -> Self {
        Self { asked_at: now, due_at, postponable_until: now + Self::POSTPONEMENT_MAX }
    }

    /// The same, on a link where earlier answers have taken so many times as long as was allowed for.
    pub fn stretched(now: Moment, wait: Duration, factor: u32) -> Self {
        let postponable_until = now + Self::POSTPONEMENT_MAX * factor;
        Self { asked_at: now, due_at: now + wait * factor, postponable_until }
    }

    pub fn is_overdue(&self, now: Moment) -> bool {
        self.due_at <= now
    }

    /// Goes on waiting, until nothing has arrived for `silence_max`. Returns whether it does.
    pub fn on_arriving(&mut self, silence_max: Duration, now: Moment) -> bool {
        let is_postponed = now < self.postponable_until || fail_point!("lost-ask-waits-for-all-bulk");
        if is_postponed {
            self.due_at = self.due_at.max(now + silence_max);
        }
        is_postponed
    }
}
