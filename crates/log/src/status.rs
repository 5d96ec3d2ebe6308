//! How the log is doing, for operators.

use std::fmt;

use seamline_core::ServerId;
use serde::{Deserialize, Serialize};

/// Whether a server takes devices.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Default, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Condition {
    /// It has not yet applied what its peers held when it came back.
    #[default]
    CatchingUp,
    /// It does.
    Serving,
    /// No peer acknowledges its batches.
    Isolated,
    /// Its disk is full, failing or damaged. It starts afresh once that is mended.
    Disk,
}

impl fmt::Display for Condition {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::CatchingUp => "catching up",
            Self::Serving => "serving",
            Self::Isolated => "isolated",
            Self::Disk => "disk trouble",
        })
    }
}

/// How a server sees one other.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct PeerStatus {
    /// The other server.
    pub id: ServerId,
    /// How long ago it last gossiped, if ever.
    pub silent_ms: Option<u64>,
    /// How many of the batches that it then held are still missing here.
    pub batches_missing: u64,
}
