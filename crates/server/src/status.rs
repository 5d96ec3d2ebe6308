//! A server's account of itself, for operators.

use std::fmt;

use seamline_core::{Identity, Scope, ServerId};
use serde::{Deserialize, Serialize};

use crate::{SeamStatus, SlowedDevice};

/// How a server is doing.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Status {
    /// Which server it is.
    pub id: ServerId,
    /// Whether it takes devices, and if not, why.
    pub condition: Condition,
    /// Whether it has caught up with *every* peer since it started, has all its scopes on disk and has rejoined
    /// all its seams, and so holds again whatever it may have acknowledged or promised and lost.
    pub repaired: bool,
    /// The name of its latest cut.
    pub cut: Option<String>,
    /// The scopes that it hosts, or is on its way to hosting.
    pub scopes: Vec<ScopeStatus>,
    /// The version of the placement that it knows.
    pub placement: u64,
    /// How many times the floor has been raised, as far as it knows.
    pub floor: u64,
    /// How many lanes its cut lists: one for each start of a server.
    pub lanes: usize,
    /// How many devices are connected.
    pub sessions: usize,
    /// The devices that it has lately slowed for passing their budgets.
    pub slowed: Vec<SlowedDevice>,
    /// The size of its lane log.
    pub log_bytes: u64,
    /// How it sees the other servers.
    pub peers: Vec<PeerStatus>,
    /// The seams that it votes in.
    pub seams: Vec<SeamStatus>,
    /// The devices that it has caught giving one dot to two groups, since it started.
    pub forgers: Vec<Identity>,
    /// Totals since it started.
    pub counters: Counters,
}

impl Status {
    /// All that can be said of a server between a disk error and its next start.
    pub fn without_a_disk(id: ServerId) -> Self {
        Self {
            id,
            condition: Condition::Disk,
            repaired: false,
            cut: None,
            scopes: Vec::new(),
            placement: 0,
            floor: 0,
            lanes: 0,
            sessions: 0,
            slowed: Vec::new(),
            log_bytes: 0,
            peers: Vec::new(),
            seams: Vec::new(),
            forgers: Vec::new(),
            counters: Counters::default(),
        }
    }
}

/// Whether a server takes devices.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Condition {
    /// It has not yet applied what its peers held when it came back.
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

/// One scope on one server.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ScopeStatus {
    /// The scope.
    pub scope: Scope,
    /// Whether the server answers for it.
    pub hosted: bool,
    /// How much of its live data is here, before compression.
    pub bytes: u64,
    /// While it is being copied, also to replace rows that were outvoted, how much there is in all.
    pub copying_bytes: Option<u64>,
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

/// Totals since a server started.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Counters {
    /// Groups that devices uploaded.
    pub uploaded_groups: u64,
    /// The encoded dots and positions in those uploads and in the devices' greetings.
    pub uploaded_metadata_bytes: u64,
    /// Batches sealed.
    pub sealed_batches: u64,
    /// Groups in those batches.
    pub sealed_groups: u64,
    /// The encoded dots in those groups, before compression. Headers are counted by [`crate::Traffic`].
    pub sealed_metadata_bytes: u64,
    /// Groups merged into the state, from all lanes.
    pub applied_groups: u64,
    /// Cuts sent to devices.
    pub cuts_sent: u64,
    /// The encoded dots and positions in those cuts' headers.
    pub cut_metadata_bytes: u64,
    /// Rows sent to devices, in cuts or staged.
    pub rows_sent: u64,
    /// Times that a peer was asked for missing batches.
    pub pulls: u64,
    /// Claims that devices sent.
    pub claims: u64,
    /// Those that were refused for their device's role or rate.
    pub screened_claims: u64,
    /// Messages that had to wait because their device was over its budget.
    pub held_messages: u64,
    /// Groups that only an earlier edition of their device's role allowed.
    pub outdated_groups: u64,
    /// Groups that created a key which existed, under a role that may not change it. Each is an alarm.
    pub second_creations: u64,
    /// Groups of revoked devices that were put into quarantine.
    pub quarantined_groups: u64,
    /// Times that it caught a device giving one dot to two groups. Each is an alarm.
    pub forged_groups: u64,
    /// Requests forwarded to seams, each time that they were sent.
    pub seam_requests: u64,
    /// Decisions proposed as a seam's leader. Each is one Raft entry.
    pub seam_entries: u64,
    /// Edits that used a unit of a right for a second time. Each is an alarm.
    pub double_spends: u64,
    /// Decisions of a forced seam's old voters that turned up afterwards. Each is an alarm.
    pub overruled_decisions: u64,
    /// Times that a scope was compared with another host's after merging the same groups.
    pub digests_compared: u64,
    /// Times that the two differed, or that two groups had one dot. Each is an alarm: a device has forged a group, or there is a bug.
    pub digests_differed: u64,
    /// Batches that its log skipped, since no log had them all any more and its state did.
    pub lost_batches: u64,
    /// Scopes copied from another host.
    pub scopes_copied: u64,
    /// Times that the whole log and state were read through, and found intact.
    pub scrubs: u64,
}
