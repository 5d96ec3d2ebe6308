//! The answer to "why am I not synced?".

use std::fmt;
use std::time::Duration;

use seamline_core::protocol::Bar;
use seamline_core::{Moment, ServerId};

use super::{GroupNumber, Replica, outbox::Queued};
use crate::storage::{self, Storage};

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
    /// Set if a server has said in this run that the device is revoked or expired, and none has welcomed it since.
    pub barred: Option<Bar>,
}

/// What a device is waiting for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum WaitingFor {
    /// To be opened again, since it has stopped.
    Reopening,
    /// An operator, since it is revoked or its certificate has expired.
    Reinstatement,
    /// Any host of its home.
    Connection,
    /// Its server, to catch up with what the device has already seen.
    Welcome,
    /// Its own disk.
    Disk,
    /// A second server, to take a copy of its groups.
    Receipt,
    /// The rows of its shapes.
    CatchUp,
    /// A cut that includes its received groups.
    Cut,
}

impl Status {
    /// Whether the device has nothing to send, and as far as it knows nothing to fetch.
    pub fn is_synced(&self) -> bool {
        self.waiting_for.is_none()
    }
}

impl fmt::Display for WaitingFor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Reopening => "the device to be opened again",
            Self::Reinstatement => "an operator to reinstate this device",
            Self::Connection => "a connection to a server",
            Self::Welcome => "the server to catch up with this device",
            Self::Disk => "this device's disk",
            Self::Receipt => "a receipt",
            Self::CatchUp => "the rows of its shapes",
            Self::Cut => "a cut with its own groups",
        })
    }
}

impl<S: Storage> Replica<S> {
    /// How its syncing stands.
    pub fn status(&self, now: Moment) -> Status {
        let oldest =
            storage::load::<Queued>(&self.storage, &Queued::key(GroupNumber(self.outbox.covered.0 + 1)));
        let age =
            |group: Queued| Duration::from_millis(self.unix_ms(now).saturating_sub(group.committed_unix_ms));
        Status {
            server: self.session.as_ref().filter(|session| session.is_served()).map(|session| session.server),
            waiting_for: self.waiting_for(),
            outbox_groups: self.outbox.last.0 - self.outbox.covered.0,
            outbox_bytes: self.outbox.bytes,
            outbox_age: oldest.ok().flatten().map(age),
            unreceived_groups: self.outbox.last.0 - self.received.0,
            pending: self.pendings.len(),
            last_error: self.stopped.clone().or_else(|| self.last_error.clone()),
            restored: self.restored,
            barred: self.bar,
        }
    }

    /// Whether it has a server, and all its shapes as of that server's last cut. See [`crate::Signal::Shapes`].
    pub fn is_caught_up(&self) -> bool {
        self.is_up_to_date() && self.shapes.iter().all(|(_, stack)| stack.is_held() && !stack.is_staging())
    }

    fn waiting_for(&self) -> Option<WaitingFor> {
        let reasons = [
            (self.stopped.is_some(), WaitingFor::Reopening),
            (!self.durability.has_begun(), WaitingFor::Disk),
            (self.bar.is_some(), WaitingFor::Reinstatement),
            (self.session.is_none(), WaitingFor::Connection),
            (!self.is_welcome(), WaitingFor::Welcome),
            (self.received < self.durability.saved, WaitingFor::Receipt),
            (self.durability.saved < self.outbox.last, WaitingFor::Disk),
            (!self.is_caught_up(), WaitingFor::CatchUp),
            (!self.outbox.is_empty(), WaitingFor::Cut),
        ];
        reasons.into_iter().find_map(|(applies, reason)| applies.then_some(reason))
    }
}
