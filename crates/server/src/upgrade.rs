//! Moving a cluster to a later [`Format`], while it sells.
//!
//! Servers get the new release one at a time, and go on in the old format, so each can still be rolled back. Then
//! `seamline cluster finalize` takes two steps on every member:
//!
//! 1. [`UpgradeStep::Require`]: the data directory keeps the old release out. The cluster's format has not changed yet.
//! 2. [`UpgradeStep::Reach`]: the server notes the new format durably, and only then uses it.
//!
//! The second step begins only once every member has taken the first, so the command may be killed anywhere. One server that
//! has reached a format is enough: it dials its peers in no earlier one, and each reaches it before reading a message.
//! That also brings along a disk that is old or empty. No seam decides anything here, so no force can take a format back.

use seamline_core::Format;
use serde::{Deserialize, Serialize};

/// What an operator asks of one server. Repeating a step is harmless.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub enum UpgradeStep {
    /// Let no release open the data directory that lacks this format.
    Require(Format),
    /// Use this format from now on.
    Reach(Format),
}

/// Who runs what, as one server sees it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Formats {
    /// The one that the server uses.
    pub current: Format,
    /// The latest that its release has.
    pub latest: Format,
    /// How many of its devices run a release that lacks the latest.
    pub outdated_sessions: usize,
}

/// Those of the first release, whose reports have none.
impl Default for Formats {
    fn default() -> Self {
        Self { current: Format::OLDEST, latest: Format::OLDEST, outdated_sessions: 0 }
    }
}
