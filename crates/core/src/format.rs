//! The formats of what servers and devices share: messages, edits, decisions, system rows and backups.
//!
//! A later format only adds to an earlier one: variants at the end of an enum, new types and new keys. So whoever
//! speaks a format can read all those before it, and a format is only ever a reason not to *send* or *write* something.
//!
//! No link and no running cluster is below [`Format::SPOKEN_MIN`]. What the formats before it have stored is still read.

use derive_more::Display;
use serde::{Deserialize, Serialize};

/// What a cluster, or one link, may use. The layout of each kind of local file has a number of its own.
///
/// The merge of a group must never depend on it, since two hosts can merge one group on either side of an upgrade. A new
/// merge rule needs a new [`Op`](crate::Op) or a new key, which the group's author chooses by the format.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Display, Serialize, Deserialize)]
#[serde(into = "u32", try_from = "u32")]
#[repr(u32)]
#[display("{}", *self as u32)]
pub enum Format {
    /// That of release 0.1.0.
    V33 = 33,
    /// That of release 0.2.0.
    V34 = 34,
    /// That of the release after it.
    V35 = 35,
    /// That of release 0.4.0.
    V36 = 36,
    /// This release's.
    V37 = 37,
}

/// The number of a format that this release does not have.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("format {0} is not one of this release's, which are {oldest} to {latest}", oldest = Format::OLDEST, latest = Format::LATEST)]
pub struct UnknownFormat(pub u32);

impl Format {
    /// All whose stored data this release reads, the oldest first.
    pub const ALL: [Self; 5] = [Self::V33, Self::V34, Self::V35, Self::V36, Self::V37];
    /// The first that was released.
    pub const OLDEST: Self = Self::V33;
    /// The oldest that this release speaks, or runs a cluster at.
    pub const SPOKEN_MIN: Self = Self::V35;
    /// The one that a new cluster starts at.
    pub const LATEST: Self = Self::V37;

    /// All that this release speaks, the oldest first.
    pub fn spoken() -> impl Iterator<Item = Self> {
        Self::ALL.into_iter().filter(|&format| format >= Self::SPOKEN_MIN)
    }

    /// Whether a cluster at this format serves a device whose release has no later one than `app`.
    ///
    /// From format 36 the books have currencies, tips and tax, and an app of format 35 would add those up wrongly.
    pub fn serves(self, app: Self) -> bool {
        app >= self.min(Self::V36)
    }
}

impl From<Format> for u32 {
    fn from(format: Format) -> Self {
        format as Self
    }
}

impl TryFrom<u32> for Format {
    type Error = UnknownFormat;

    fn try_from(number: u32) -> Result<Self, UnknownFormat> {
        Self::ALL.into_iter().find(|&format| u32::from(format) == number).ok_or(UnknownFormat(number))
    }
}

/// What a handshake has told the server that took the call.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Negotiated {
    /// The format of the link.
    pub agreed: Format,
    /// The latest that the caller offered, which shows what release it runs.
    pub offered: Format,
}

impl Negotiated {
    /// Whether a device's link has the latest format that both the device and its cluster have.
    pub fn suits(self, cluster: Format) -> bool {
        self.agreed == self.offered.min(cluster)
    }
}

impl Default for Negotiated {
    fn default() -> Self {
        Self { agreed: Format::LATEST, offered: Format::LATEST }
    }
}
