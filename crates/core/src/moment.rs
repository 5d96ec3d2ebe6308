//! Time, as the state machines see it.

use std::ops::{Add, Sub};
use std::time::Duration;

/// A reading of one process's monotonic clock.
///
/// Moments pace work and time it out. They never cross the network and never decide what is true, so a
/// wrong clock can cost time but not a right answer.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Moment(pub Duration);

impl Add<Duration> for Moment {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(duration))
    }
}

impl Sub for Moment {
    type Output = Duration;

    /// Zero if `earlier` is in fact later.
    fn sub(self, earlier: Self) -> Duration {
        self.0.saturating_sub(earlier.0)
    }
}
