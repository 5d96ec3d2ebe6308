//! What can be asked of a running cluster.

use std::path::PathBuf;
use std::time::Duration;

use seamline_core::{Scope, ServerId, ServerInfo};

/// Whether to answer in JSON.
pub struct Json(pub bool);
/// Whether it is accepted that devices with old apps are kept out.
pub struct KeepOut(pub bool);
/// Whether it is accepted that units may be sold twice.
pub struct SellTwice(pub bool);
/// Whether it is accepted that edits may be lost.
pub struct LoseEdits(pub bool);
/// Whether it is accepted that gates may refuse true tickets.
pub struct RefuseTickets(pub bool);

/// A change to the cluster, or a look at it.
pub enum Change {
    /// Show the servers, the scopes and whatever is moving.
    Show(Json),
    /// End an upgrade.
    Finalize(KeepOut),
    /// Let a new server join, and write its identity.
    AddServer(ServerId, ServerInfo),
    /// Write a server's identity afresh.
    RenewServer(ServerId),
    /// Agree the addresses that the directory has.
    SetAddresses,
    /// Move everything off a server.
    Drain(ServerId),
    /// Call that off.
    Undrain(ServerId),
    /// Take a drained server out.
    RemoveServer(ServerId),
    /// Stop taking a removed server for a peer.
    ShutOut(ServerId, RefuseTickets),
    /// Drain a server, onto the second if one is named, and remove it.
    Replace(ServerId, Option<ServerId>),
    /// Make a scope on these hosts.
    AddScope(Scope, Vec<ServerId>),
    /// The same for a stock scope.
    AddStockScope(Scope, Vec<ServerId>),
    /// Move a scope to these hosts.
    Move(Scope, Vec<ServerId>),
    /// Set how long a host may be silent before it is replaced, if it ever is.
    ReplaceAfter(Option<Duration>),
    /// Say that these servers' disks were not restored from a copy.
    Vouch(Vec<ServerId>, SellTwice),
    /// Restart a seam that has lost its quorum.
    ForceSeam(Scope, SellTwice),
    /// Go on without a region that is lost.
    GiveUpRegion(String, SellTwice, LoseEdits),
    /// Remove every version of the register with this key.
    RemoveRow(Scope, String, LoseEdits),
    /// List what a recovery lacks, and give that up if the risk is accepted.
    Recovery(LoseEdits, SellTwice, Json),
    /// Set the alarms with these ids apart, with a note.
    Acknowledge(Vec<String>, Option<String>),
    /// Undo that.
    RaiseAgain(Vec<String>),
    /// Make a code that revokes this device at its site, and reach no server.
    RevokeOnSite(String),
    /// Any other that is about devices.
    Devices(DeviceChange),
}

/// A device comes first, as its id, `SITE/NAME`, or a name that no other has.
pub enum DeviceChange {
    /// List those that have enrolled.
    List(Json),
    /// Define the roles in a file.
    SetRoles(PathBuf),
    /// Bar a device, and quarantine what it uploads.
    Revoke(String, RefuseTickets),
    /// Let it in again.
    Reinstate(String, SellTwice),
    /// List the quarantine, or show one device's groups.
    Quarantine(Option<String>, Json),
    /// Merge its quarantine, up to the group named or else the last.
    Accept(String, Option<String>),
    /// Never merge its quarantine.
    Discard(String, LoseEdits),
    /// Put what it holds back on sale. With `true`, also what it has spent with no order.
    Release(String, SellTwice, bool),
    /// Put what its earlier runs hold back on sale, and leave the connected run alone.
    ReleaseEarlierRuns(String, SellTwice),
    /// Set how long a device may stay away.
    CertificateLife(Duration),
}

impl Change {
    pub(super) fn needs_the_root(&self) -> bool {
        use DeviceChange::SetRoles;
        matches!(
            self,
            Self::AddScope(..) | Self::AddStockScope(..) | Self::RenewServer(_) | Self::Devices(SetRoles(_))
        )
    }

    pub(super) fn only_reads(&self) -> bool {
        use DeviceChange::{List, Quarantine};
        matches!(
            self,
            Self::Show(_)
                | Self::Recovery(LoseEdits(false), SellTwice(false), _)
                | Self::Devices(List(_) | Quarantine(..))
        )
    }
}
