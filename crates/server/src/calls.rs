//! What passes over an operator's connection, or an observer's.

use std::collections::BTreeMap;

use seamline_control::Start;
use seamline_control::{BackupAnswer, BackupRequest, Order, Overview, Verdict};
use seamline_core::{Position, Scope, ServerId};
use seamline_sync::{DeviceAnswer, DeviceCall};
use serde::{Deserialize, Serialize};

use crate::{Finding, Inquiry, Status, UpgradeStep};

/// What an operator says to a server.
#[derive(Debug, Serialize, Deserialize)]
pub enum OperatorCall {
    /// See [`crate::Server::order`].
    Order(Order),
    /// See [`crate::Server::back_up`].
    Backup(BackupRequest),
    /// See [`crate::Server::devices`].
    Devices(Scope, DeviceCall),
    /// See [`crate::Server::inquire`].
    Inquiry(Inquiry),
    /// How are the server and its disk? This alone is answered while the disk is failing.
    Health,
    /// What does it know of its own data directory's past, and of other servers'? Since format 34.
    Provenance,
    /// Since format 34.
    Upgrade(UpgradeStep),
    /// Since format 34. Later answers on this connection are to come as [`OperatorAnswer::Json`] if they are reports, which
    /// have more in JSON than format 33 could send. This call has no answer.
    PreferJson,
}

impl OperatorCall {
    /// Whether an observer may make it.
    pub fn only_looks(&self) -> bool {
        matches!(
            self,
            Self::Inquiry(_)
                | Self::Health
                | Self::PreferJson
                | Self::Devices(
                    _,
                    DeviceCall::Quarantine | DeviceCall::QuarantinePage(_) | DeviceCall::Groups(_)
                )
        )
    }
}

/// What a server can say for its data directory, and of other servers'.
#[derive(Debug, Serialize, Deserialize)]
pub struct Testimony {
    /// Why its own may be an old one. It always names a reason, or the commands of earlier releases would vouch with no flag.
    pub doubt: Option<String>,
    /// The latest starts that it has heard of each server, oldest first. The last of its own that was repaired is named once
    /// more, at the front.
    pub starts: BTreeMap<ServerId, Vec<Start>>,
    /// How far its own earlier lanes went on its disk, before it had fetched any of them from another server.
    pub found: Vec<Position>,
    /// How far other servers have said that their own lanes are on their disks.
    pub announced: Vec<Position>,
    /// A device that has seen more than any server in reach has.
    pub device_ahead: Option<DeviceAhead>,
}

/// A device that waits for a cut which it has been shown.
#[derive(Debug, Serialize, Deserialize)]
pub struct DeviceAhead {
    /// The device's name.
    pub name: String,
    /// The cut.
    pub cut: Position,
}

/// The answer to the [`OperatorCall`] of the same name.
#[derive(Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each is documented with its call")]
#[allow(clippy::large_enum_variant, reason = "one is made for each call, and sent at once")]
pub enum OperatorAnswer {
    Order(Verdict, Overview),
    Backup(BackupAnswer),
    Devices(DeviceAnswer),
    Inquiry(Finding),
    Health(Box<Status>, DiskReport),
    Provenance(Testimony),
    Upgrade,
    /// Another answer. See [`OperatorCall::PreferJson`].
    Json(String),
    /// To any call that an operator's certificate does not allow, with the reason. Since format 36.
    Denied(String),
}

/// A server's disk errors since its process began. After each, the server starts afresh, and so do its counters.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct DiskReport {
    /// What keeps the server from running now, if anything.
    pub trouble: Option<String>,
    /// How many errors there have been, with the damage that a start has found in a log.
    pub failures: u64,
    /// The last of them.
    pub last_failure: Option<String>,
    /// Whether a damaged state is being kept until the server has rebuilt it.
    pub has_state_set_aside: bool,
}
