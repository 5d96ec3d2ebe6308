//! A restored cluster's recovery: it merges every group that devices bring back, and shows none until nothing is missing.
//!
//! No group names its causes, and a device that starts over gives up the cut that stood for them. But each cause is in the
//! backup, or is a group of a device on the roll, or is an operator's change. The restore writes a row for every device and
//! change that it lacks, and a host removes a device's row once it has merged all of that device's late groups. So a cut
//! with none of those rows has all that any lost cut had.
//!
//! Any server that has such a cut ends the recovery, with a group in its own lane. Every cut that has that group includes the
//! one that was judged, so no seam need agree. Only an operator's flag ends it otherwise, and the rows that are left then name the loss.
//!
//! | key in the root, since format 35 | value |
//! | --- | --- |
//! | `$recovery` | the latest [`Recovery`] |
//! | `$recovery-stage` | its [`RecoveryStage`] |
//! | `$roll/<device>` | a [`RollEntry`] for each device that the restore knew of |
//! | `$kept-outcome/<key>` | nothing. The backup has that stock request's outcome. An idempotency key is followed by a hash of its use. |
//! | `$missing/<incarnation>/<device or change>/<reason>` | a [`Missing`] that the recovery of that incarnation waits for, or has given up |
//! | `$hindered/<incarnation>/<device>/<reason>` | a [`Missing`] that says why an absent device's call did not count |
//! | `$moved/<device>` | nothing. That device has been replaced by a move, and the cut has all its groups. |

use std::collections::BTreeSet;

use seamline_core::protocol::Read;
use seamline_core::roll::Landmark;
use seamline_core::{
    DeviceId, Dot, Edit, Group, Incarnation, Op, Permissions, Role, Row, Scope, Topology, WriterId, codec,
};
use seamline_store::disk::{Result, Volume};
use seamline_store::{Frontier, State};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use crate::{Current, Doubt, LostRegion, RollStage};

/// What a restore began from.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recovery {
    /// The incarnation that the restore founded.
    pub incarnation: Incarnation,
    /// What was done before this incarnation is in the backup, or an operator has given it up.
    pub settled_before: Incarnation,
    /// What the backup has of the later ones.
    pub backup: Frontier,
    /// The count of enrolments, if every device on the roll has enrolled and no other.
    pub enrolments_max: i64,
}

/// Of two that were written at once, the later variant counts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RecoveryStage {
    Open,
    /// It has ended, since nothing was missing.
    Whole,
    /// An operator has given up whatever is missing.
    Accepted,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RollEntry {
    pub device: DeviceId,
    pub name: String,
    /// Whether others may have seen edits of it that the backup lacks.
    pub is_due: bool,
}

/// Something that a lost cut may have shown, and that the cluster lacks.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Missing {
    /// That of the recovery.
    pub incarnation: Incarnation,
    pub device: Option<DeviceId>,
    /// The device's name, or what the change was.
    pub subject: String,
    pub reason: Reason,
}

/// Each message is its variant's documentation.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Reason {
    #[error(
        "It has not delivered all its edits since the restore, or its token was never used. Let it sync."
    )]
    Absent,
    #[error("It no longer has some of its edits that the backup lacks.")]
    Gap,
    #[error("Its files were put back or salvaged, so it may have lost edits that the backup lacks.")]
    PutBack,
    #[error("The backup lacks its changes to the stock of {0}. Make them again once the recovery has ended.")]
    LostStock(String),
    #[error(
        "It is, or has heard of, a device that neither the backup nor the cluster's directory knows. No list can name those, so let all sync."
    )]
    Unlisted,
    #[error("The backup lacks this change. Make it again once the recovery has ended.")]
    LostChange,
    #[error("Some of its scopes have only old rows, so it may have half of a group.")]
    Torn,
    #[error("Its app is too old to be served, so it cannot deliver its edits. Update the app.")]
    OldLibrary,
    #[error(
        "It is revoked, expired or unproven, so its word does not count. `accept` its real sales, or `reinstate` it."
    )]
    Barred,
    #[error(
        "Some of its edits are in quarantine. `seamline cluster accept` them if they are real, and let it sync."
    )]
    Quarantined,
    #[error(
        "Its app was updated after the backup, and the earlier one kept no record of its changes to stock, of being put back, or of going back. Check those, and its sales."
    )]
    Unrecorded,
}

impl Recovery {
    pub const KEY: &str = "$recovery";
    pub const KEPT_OUTCOME_PREFIX: &str = "$kept-outcome/";

    pub fn load(state: &State, root: Scope) -> Result<Option<Self>> {
        state
            .row(root, Self::KEY)?
            .value()
            .map(|it| codec::decode(it))
            .transpose()
            .map_err(Volume::State.damaged())
    }

    /// Whether it must make good whatever the backup lacks of an incarnation.
    pub fn is_about(&self, incarnation: Incarnation) -> bool {
        (self.settled_before..self.incarnation).contains(&incarnation)
    }

    /// Whether the backup lacks a cut, and nobody has accepted that.
    pub fn has_lost(&self, Landmark { incarnation, cut }: Landmark) -> bool {
        self.is_about(incarnation) && !self.backup.includes(cut)
    }

    pub fn kept_outcome_key(outcome_key: &str) -> String {
        format!("{}{outcome_key}", Self::KEPT_OUTCOME_PREFIX)
    }

    /// The same for one use of an idempotency key. A request to the root may have been sent on to a stock scope.
    pub fn kept_keyed_outcome_key(
        outcome_key: &str,
        (scope, changes): (Scope, [u8; 10]),
        topology: &Topology,
    ) -> String {
        let scope = if topology.stock_scopes.contains(&scope) { topology.root } else { scope };
        format!("{}/{:x}", Self::kept_outcome_key(outcome_key), xxh3_128(&codec::encode(&(scope, changes))))
    }

    /// The group that makes some edits to the root. Every server makes the same of them, so it is merged once.
    pub fn group(topology: &Topology, edits: Vec<Edit>) -> Group {
        let name = codec::encode(&(topology.incarnation, &edits));
        let writer = WriterId::of_seam(topology.root).derive("recovery", &name);
        Group { dot: Dot { writer, sequence: 1 }, home: topology.root, edits }
    }
}

impl RecoveryStage {
    pub const KEY: &str = "$recovery-stage";

    /// None if no restore has opened a recovery.
    pub fn of_row(row: &Row) -> Option<Self> {
        row.versions.iter().filter_map(|version| codec::decode(&version.value).ok()).max()
    }
}

impl RollEntry {
    pub const PREFIX: &str = "$roll/";

    pub fn key(device: DeviceId) -> String {
        format!("{}{device}", Self::PREFIX)
    }

    /// Whether any edition of a role lets a device do what others can see.
    pub fn may_act(role: Role, topology: &Topology) -> bool {
        let only_reads = |it: &Permissions| {
            it.write.is_empty()
                && it.create.is_empty()
                && it.sell.is_empty()
                && !it.refund
                && !it.change_stock
        };
        let editions = topology.roles.editions(role);
        editions.is_empty() || !editions.iter().all(only_reads)
    }
}

impl Missing {
    pub const PREFIX: &str = "$missing/";
    pub const HINDERED_PREFIX: &str = "$hindered/";

    /// Of all that one recovery waits for.
    pub fn prefix(incarnation: Incarnation) -> String {
        format!("{}{incarnation}/", Self::PREFIX)
    }

    pub fn key(&self) -> String {
        let prefix = if self.reason.is_hindrance() { Self::HINDERED_PREFIX } else { Self::PREFIX };
        let subject = match self.device {
            Some(device) => device.to_string(),
            None => format!("{:x}", xxh3_128(self.subject.as_bytes())),
        };
        format!("{prefix}{}/{subject}/{}", self.incarnation, <&str>::from(&self.reason))
    }

    /// The read whose rows [`Self::list`] takes.
    pub fn read(root: Scope) -> Read {
        let prefixes = vec![Self::HINDERED_PREFIX.into(), Self::PREFIX.into()];
        Read { scope: root, keys: vec![RecoveryStage::KEY.into()], prefixes, after: None }
    }

    /// The latest recovery's stage, and what an operator is shown of every recovery, with the absent devices last.
    pub fn list<'a>(rows: impl Iterator<Item = (&'a str, &'a Row)>) -> (Option<RecoveryStage>, Vec<Self>) {
        let (stages, rows): (Vec<_>, Vec<_>) = rows.partition(|(key, _)| *key == RecoveryStage::KEY);
        let mut all =
            Vec::from_iter(rows.iter().filter_map(|(_, row)| codec::decode::<Self>(row.value()?).ok()));
        let name = |it: &Self| (it.incarnation, it.device);
        let absent = BTreeSet::from_iter(all.iter().filter(|it| it.reason == Reason::Absent).map(name));
        let hindered = BTreeSet::from_iter(all.iter().filter(|it| it.reason.is_hindrance()).map(name));
        all.retain(|it| match it.reason {
            Reason::Absent => !hindered.contains(&name(it)),
            _ => !it.reason.is_hindrance() || absent.contains(&name(it)),
        });
        all.sort_by_key(|it| (it.reason == Reason::Absent, it.subject.clone()));
        (stages.first().and_then(|(_, row)| RecoveryStage::of_row(row)), all)
    }
}

impl Reason {
    /// Whether it only explains an absence, and so ends with that.
    fn is_hindrance(&self) -> bool {
        matches!(self, Self::OldLibrary | Self::Barred | Self::Quarantined)
    }
}

impl Current<'_> {
    /// Whether the latest cut may lack the causes of some of its groups, so that nobody may be shown it.
    pub fn is_recovering(&self) -> Result<bool> {
        Ok(self.recovery_stage()? == Some(RecoveryStage::Open)
            || Doubt::load_count(self)?.is_open()
            || LostRegion::load(self)?.stage() == RollStage::Merging)
    }

    pub fn recovery_stage(&self) -> Result<Option<RecoveryStage>> {
        if !self.topology.incarnation.is_restored() {
            return Ok(None);
        }
        Ok(RecoveryStage::of_row(&self.state.row(self.topology.root, RecoveryStage::KEY)?))
    }

    /// The group that takes the recovery to a later stage.
    pub fn end_of_recovery(&self, stage: RecoveryStage) -> Result<Group> {
        let (scope, key) = (self.topology.root, RecoveryStage::KEY.to_owned());
        let op =
            Op::Write { replaces: self.state.row(scope, &key)?.dots(), value: codec::encode(&stage).into() };
        Ok(Recovery::group(self.topology, vec![Edit { scope, key, op }]))
    }

    /// The key of the first thing that the open recovery waits for, after a key.
    pub fn first_missing(&self, after: Option<&str>) -> Result<Option<String>> {
        let prefix = Missing::prefix(self.topology.incarnation);
        self.state.find(self.topology.root, &prefix, after, |stored| {
            Ok(stored.decode()?.is_written().then(|| stored.key.to_owned()))
        })
    }
}
