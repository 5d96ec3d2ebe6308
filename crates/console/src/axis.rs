//! The time axis that the charts share, by the wall clock of the machine that the console runs on.

use std::time::SystemTime;

use seamline_server::Span;
use serde::Serialize;

/// Steps of equal length, of which the last is still going on.
#[derive(Debug, Clone, Copy, Serialize)]
pub struct Axis {
    /// When the first began, since 1970. It is a whole number of steps, so that points stay put as time passes.
    pub start_ms: u64,
    /// How long each is.
    pub step_ms: u64,
    /// How many there are.
    pub steps: usize,
}

impl Axis {
    pub(crate) fn until(now_ms: u64, span: Span) -> Self {
        let (step_ms, steps) = (span.step().as_millis() as u64, span.steps());
        Self { start_ms: (now_ms / step_ms + 1).saturating_sub(steps as u64) * step_ms, step_ms, steps }
    }

    pub(crate) fn step_at(self, time_ms: u64) -> Option<usize> {
        let step = usize::try_from(time_ms.checked_sub(self.start_ms)? / self.step_ms).ok()?;
        (step < self.steps).then_some(step)
    }

    pub(crate) fn time_of(self, step: usize) -> u64 {
        self.start_ms + step as u64 * self.step_ms
    }
}

pub(crate) fn unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
