//! The answer to "why am I not synced?".

use std::time::Duration;

use derive_more::Display;
use seamline_core::ServerId;
use seamline_core::protocol::Bar;

use crate::outbox::Outbox;
use crate::uplink::Uplink;

/// How a device's syncing stands.
#[derive(Debug, Clone, PartialEq, Eq)]
#[non_exhaustive]
pub struct Status {
    /// The server that it syncs through.
    pub server: Option<ServerId>,
    /// The first thing that stands between it and being synced. None if it is.
    pub waiting_for: Option<WaitingFor>,
    /// How many of its groups have not come back in a cut yet.
    pub outbox_groups: u64,
    /// Their size.
    pub outbox_bytes: usize,
    /// The age of the oldest.
    pub outbox_age: Option<Duration>,
    /// How many of them no server has given a receipt for. These would be lost with the device.
    pub unreceived_groups: u64,
    /// How many limited transactions are pending.
    pub pending: usize,
    /// The last thing that went wrong. It may be long past.
    pub last_error: Option<String>,
    /// Whether this run found the database to be a restored copy, and so gave up the rights in it.
    pub restored: bool,
    /// Set once the device has saved that it is revoked, and then it confirms no sale. Or if a server has said in this run that
    /// its certificate has expired, and none has welcomed it since.
    pub barred: Option<Bar>,
    /// How many of its site's devices it is talking to directly. It is 0 without [`crate::Options::nearby`], and at most 8.
    pub neighbours: usize,
}

/// What a device is waiting for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Display)]
pub enum WaitingFor {
    /// To be opened again, since it has stopped.
    #[display("the device to be opened again")]
    Reopening,
    /// An operator, since it is revoked or its certificate has expired.
    #[display("an operator to reinstate this device")]
    Reinstatement,
    /// Any host of its home.
    #[display("a connection to a server")]
    Connection,
    /// Its server, to catch up with what the device has already seen.
    #[display("the server to catch up with this device")]
    Welcome,
    /// Its own disk.
    #[display("this device's disk")]
    Disk,
    /// A second server, to take a copy of its groups.
    #[display("a receipt")]
    Receipt,
    /// The rows of its shapes.
    #[display("the rows of its shapes")]
    CatchUp,
    /// A cut that includes its received groups.
    #[display("a cut with its own groups")]
    Cut,
    /// The end of its cluster's recovery from a restore or from lost history: the other devices, or an operator.
    #[display("the cluster's recovery from a restore")]
    Recovery,
    /// A host of the home that it has moved from, to take the edits that it made there.
    #[display("a server of the site that it has moved from")]
    FormerHome,
    /// A seam that may have one of its claims, to say that no more rights are on their way.
    #[display("a seam to answer the end of its shift")]
    ShiftEnd,
}

impl Status {
    /// Whether the device has nothing to send, and as far as it knows nothing to fetch.
    pub fn is_synced(&self) -> bool {
        self.waiting_for.is_none()
    }
}

pub(super) fn waiting_for(
    is_stopped: bool,
    is_caught_up: bool,
    shown_bar: Option<Bar>,
    outbox: &Outbox,
    uplink: &Uplink,
) -> Option<WaitingFor> {
    let reasons = [
        (is_stopped, WaitingFor::Reopening),
        (!outbox.has_begun(), WaitingFor::Disk),
        (uplink.bar().is_some() && shown_bar.is_none(), WaitingFor::Disk),
        (uplink.bar().is_some(), WaitingFor::Reinstatement),
        (!uplink.is_connected() || uplink.is_parking(), WaitingFor::Connection),
        (!uplink.is_welcome(), WaitingFor::Welcome),
        (outbox.received() < outbox.saved(), WaitingFor::Receipt),
        (outbox.saved() < outbox.committed() || outbox.sync_failure().is_some(), WaitingFor::Disk),
        (uplink.is_recovering(), WaitingFor::Recovery),
        (!is_caught_up, WaitingFor::CatchUp),
        (!outbox.is_empty(), WaitingFor::Cut),
    ];
    reasons.into_iter().find_map(|(applies, reason)| applies.then_some(reason))
}
