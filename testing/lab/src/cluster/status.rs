//! The part of a server's `GET /status` that the lab reads.
//!
//! These are not the server's own types, on purpose. The lab knows a server only from outside, so one build of it can
//! measure an old binary and a new one in turn.

use serde::{Deserialize, Serialize};

/// What a server says about itself. Totals start from zero in each of its runs.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// Whether it has caught up, and takes devices.
    pub serving: bool,
    /// How many devices are connected to it.
    pub sessions: u64,
    /// The seams that it votes in.
    pub seams: Vec<Seam>,
    /// Its work for devices.
    pub counters: Counters,
    /// What it has sent to other servers.
    pub traffic: Traffic,
}

/// One voter's view of a seam.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Seam {
    pub scope: String,
    condition: String,
    /// How many Raft entries the seam has had in all its history.
    pub entries: u64,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Counters {
    pub uploaded_groups: u64,
    pub uploaded_metadata_bytes: u64,
    pub sealed_batches: u64,
    pub sealed_groups: u64,
    pub sealed_metadata_bytes: u64,
    pub cuts_sent: u64,
    pub cut_metadata_bytes: u64,
    pub rows_sent: u64,
    pub claims: u64,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Traffic {
    pub groups: u64,
    pub header_bytes: u64,
    pub gossip_bytes: u64,
    pub total_bytes: u64,
}

impl Status {
    /// How many Raft entries a scope's seam has had, if this server votes in it.
    pub fn entries_of(&self, scope: &str) -> Option<u64> {
        self.seams.iter().find(|seam| seam.scope == scope).map(|seam| seam.entries)
    }
}

impl Seam {
    pub fn is_led_here(&self) -> bool {
        ["leading", "taking_over"].contains(&self.condition.as_str())
    }
}
