//! How late live work is.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The wait that live work has at some server, as a share of what it may have. Bulk gives way once that is over 100%.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Pressure(u8);

impl Pressure {
    /// Of one wait. Past 255% they are all alike.
    pub fn of(wait: Duration, allowed: Duration) -> Self {
        Self(u8::try_from(100 * wait.as_micros() / allowed.as_micros().max(1)).unwrap_or(u8::MAX))
    }

    /// In percent.
    pub fn percent(self) -> u32 {
        self.0.into()
    }
}
