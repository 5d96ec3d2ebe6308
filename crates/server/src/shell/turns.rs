//! How much processor time the store's turns take. Unlike their length, that does not depend on what else the
//! machine is doing.

use std::time::Duration;

use seamline_core::Moment;

use super::meters::thread_cpu;

/// About as often as a monitor asks.
const WINDOW: Duration = Duration::from_secs(1);

pub(super) struct Turns {
    /// The thread's total, at the end of the last turn.
    cpu: Duration,
    /// The dearest turn of this window, and of the one before.
    longest_cpu: [Duration; 2],
    window_began_at: Moment,
}

impl Turns {
    /// All calls must come from the store's thread.
    pub fn start() -> Self {
        Self { cpu: thread_cpu(), longest_cpu: Default::default(), window_began_at: Moment::default() }
    }

    /// Returns what the turn took.
    pub fn end(&mut self, began_at: Moment) -> Duration {
        if began_at - self.window_began_at >= WINDOW {
            self.window_began_at = began_at;
            self.longest_cpu = [Duration::ZERO, self.longest_cpu[0]];
        }
        let before = std::mem::replace(&mut self.cpu, thread_cpu());
        let took = self.cpu.saturating_sub(before);
        self.longest_cpu[0] = self.longest_cpu[0].max(took);
        took
    }

    pub fn longest_cpu(&self) -> Duration {
        self.longest_cpu[0].max(self.longest_cpu[1])
    }
}
