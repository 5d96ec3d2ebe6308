//! A cluster's lives: the one that it was founded in, and one more for each restore from a backup.

use std::time::Duration;

use derive_more::Display;
use serde::{Deserialize, Serialize};

/// Tells a restored cluster from the one that was backed up, and from any other restore of the same backup.
///
/// It is the second at which the restore was made, so it needs no record of earlier restores, which may be lost.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Display, Serialize, Deserialize,
)]
pub struct Incarnation(pub u32);

impl Incarnation {
    /// That of a cluster which has never been restored.
    pub const FIRST: Self = Self(0);

    /// The incarnation for a restore that is made at this time since 1970.
    pub fn next(self, unix_time: Duration) -> Self {
        Self(u32::try_from(unix_time.as_secs()).unwrap_or(0).max(self.0.saturating_add(1)))
    }

    /// Whether the cluster was restored, so that devices may know of things that it does not.
    pub fn is_restored(&self) -> bool {
        *self != Self::FIRST
    }

    /// Where it starts to number counted units. No earlier one got here, at a million an item and second.
    pub fn first_unit(self) -> u64 {
        u64::from(self.0) << 20
    }

    /// The same for an item whose backup had used the numbers below `next_unit`. Those may have run ahead of the clock, by a
    /// forced seam's gap or a huge addition. The lost history then went on from there, so this leaps over it. Restores of one
    /// backup that are made within a minute leap to different places.
    pub fn first_unit_after(self, next_unit: u64) -> u64 {
        if self.is_restored() && next_unit >= self.first_unit() {
            next_unit.saturating_add(Self(1 + self.0 % 64).first_unit())
        } else {
            self.first_unit()
        }
    }
}
