//! What a device answers when a restored cluster calls the roll.
//!
//! The groups that a device keeps speak for themselves: it uploads them. Its report is of all else that it has done, which
//! others may have seen and which it cannot do again.

use serde::{Deserialize, Serialize};

use crate::protocol::{OwnGroup, RequestId};
use crate::{Identity, Incarnation, Position, Role, Scope, WriterId};

/// How many stock requests a report has. [`Blanks::earlier_requests`] stands for those before.
pub const REPORTED_REQUESTS_MAX: usize = 128;
/// How many times of going back a report has.
pub const REPORTED_UNDOINGS_MAX: usize = 16;

/// A device's account of what it cannot bring back. Since format 35.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// Whether it may have made groups that it no longer knows of.
    pub memory: Memory,
    /// Its latest changes to stock in earlier incarnations, oldest first.
    pub stock_requests: Vec<SentRequest>,
    /// The last [count of enrolments](crate::protocol::ToDevice::Enrolments) that it was told, and in which incarnation.
    pub enrolments: (Incarnation, Enrolments),
    /// Whether it has been replaced by a move, and so will never make another group.
    pub has_moved: bool,
    /// What the rest of the report, and the device's groups, leave out.
    pub blanks: Blanks,
}

/// A device's answer to the roll call after a region is lost. Since format 36.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delivery {
    /// Whether it may have made groups that it no longer knows of.
    pub memory: Memory,
    /// The last count of enrolments that it was told.
    pub enrolments: i64,
    /// No other device can have seen a later group of its outbox than this one, since no host was offered any.
    pub last_offered: Option<OwnGroup>,
}

/// What a cut has of the devices that have enrolled, but for commands' own.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Enrolments {
    /// How many there are.
    pub count: i64,
    /// None of them enrolled after this time. Only servers of an earlier build read it.
    pub latest_unix_s: u64,
    /// Their hash of those that enrolled in that very second.
    pub latest_hash: Option<WriterId>,
}

impl Enrolments {
    /// So many, whenever they enrolled.
    pub fn of_count(count: i64) -> Self {
        Self { count, latest_unix_s: u64::MAX, latest_hash: None }
    }
}

/// The parts of a device's past that it can neither bring back nor list, although its files are sound.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Blanks {
    /// What a library of an earlier release kept no record of: stock requests, and in format 33, being put back.
    pub before_update: Memory,
    /// The stock requests that have left the report.
    pub earlier_requests: Memory,
    /// For each time that it went back with its cluster, the last group that it gave up, and the incarnation that had covered it.
    pub undone: Vec<(Incarnation, OwnGroup)>,
    /// The incarnations that a library of format 34 last started over from and in. It kept no record of going back.
    pub followed_before_update: Vec<Incarnation>,
}

/// Whether a device knows all of some part of its past.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Memory {
    /// It does.
    #[default]
    Whole,
    /// It may have forgotten some.
    Broken,
    /// The same, and this cut has all of that which had a receipt or an answer.
    Healed(Landmark),
}

/// A cut, named so that any later incarnation can tell whether its backup has it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Landmark {
    /// The incarnation that showed the cut.
    pub incarnation: Incarnation,
    /// The cut.
    pub cut: Position,
}

/// A stock request that a device has sent, and that was not refused.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SentRequest {
    /// The request's id.
    pub id: RequestId,
    /// The incarnation that it was sent to.
    pub incarnation: Incarnation,
    /// Its [outcome's key](crate::rights::StockRequest::outcome_key).
    pub outcome_key: String,
    /// If it has an idempotency key, its scope and its changes' fingerprint. Another request may have had that key, at any seam.
    pub keyed: Option<(Scope, [u8; 10])>,
    /// Its first items, for an operator to read.
    pub items: String,
}

/// The root's row under this and a device's id says that the device has moved, and that its home has all its groups.
pub const MOVED_PREFIX: &str = "$moved/";

impl Identity {
    /// Whether a command has enrolled the device for itself, as far as its name and role tell.
    pub fn is_errand(&self) -> bool {
        match self.name.as_str() {
            "archiver" | "eraser" | "importer" => self.role == Role::Operator,
            "exporter" => self.role == Role::Member,
            _ => false,
        }
    }
}
