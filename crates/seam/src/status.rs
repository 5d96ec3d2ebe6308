//! A voter's account of itself, for operators.

use seamline_core::{Scope, ServerId};
use serde::{Deserialize, Serialize};

/// How a server is doing in one of the seams that it votes in.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct SeamStatus {
    /// The seam's scope.
    pub scope: Scope,
    /// What the voter is doing.
    pub condition: SeamCondition,
    /// The voters that must answer before this one can take part.
    pub waiting_for: Vec<ServerId>,
    /// Its Raft term.
    pub term: u64,
    /// How many Raft entries the seam has had, as far as this voter knows.
    pub entries: u64,
    /// For how long it has led or been taking over with decisions under way, and none has reached its cut.
    pub stalled_ms: u64,
}

/// What a voter is doing.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SeamCondition {
    /// Learning from the other voters what it may have promised before it started, or syncing that.
    Starting,
    /// All have answered, but too many of their disks are empty or damaged, and none was told to found the seam.
    Unfounded,
    /// It has promised a server that is forcing the seam to take no more part in this epoch.
    BeingForced,
    /// It knows of no leader.
    Electing,
    /// Another voter leads.
    Following,
    /// Elected, and waiting for its cut to include every earlier decision.
    TakingOver,
    /// It makes the seam's decisions.
    Leading,
}

/// Why nobody can vouch for a server's disk.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each message is its variant's documentation")]
pub enum Unsound {
    #[error("it was emptied, or is new to the cluster: start the missing voter, or see `force-seam`")]
    Empty,
    #[error("it was found damaged: start the missing voter, even with an empty disk, or see `force-seam`")]
    Damaged,
    #[error("the server is still catching up or copying a scope: try again when it has finished")]
    Recovering,
    #[error(
        "the seam is being forced, which cannot be taken back: if that has stopped, run `force-seam` again"
    )]
    Promised,
}
