//! Opening a restored cluster's [recovery](seamline_cluster::Recovery): who is on the roll, and what is known to be lost.
//!
//! A device is *due* unless the backup shows that nobody can have seen anything later of it: its role only reads, it had
//! been revoked on every server and held no unit, or it had moved. Nothing tells an unused token from an absent till, so a token is due too.
//!
//! A backup from when servers still took old commands excuses no revoked device, and its recovery never ends by itself. Such a
//! command may have let that device's groups in, or changed anything, and noted nothing.
//!
//! A backup that was taken during a recovery is no better than the one before it. So it passes on its whole roll.

use std::collections::{BTreeMap, BTreeSet};

use seamline_cluster::{
    ENROLMENT_COUNT_KEY, MOVED_PREFIX, Missing, Reason, Recovery, RecoveryStage, RollEntry,
};
use seamline_core::rights::{Enrolment, StockOutcome};
use seamline_core::roll::Landmark;
use seamline_core::{
    Bytes, DeviceId, Dot, Edit, Identity, Incarnation, LaneId, Op, Position, Scope, Topology, codec,
    fail_point,
};
use seamline_store::disk::{Result, Volume};
use seamline_store::{Frontier, State};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{Backup, Label};

const OUTCOME_PREFIX: &str = "$stocked/";
const KEYED_OUTCOME_PREFIX: &str = "$stocked/key/";
const UNNOTED_COMMAND: &str = "any command of release 0.1.0 or 0.2.0, which servers still took at the backup";
const EDITS_PER_GROUP: usize = 1024;

/// What the cluster's directory knows, and a backup may not.
#[derive(Debug, Clone, Default)]
pub struct Records {
    /// Each device that a token was made for, with its name.
    pub tokens: BTreeMap<DeviceId, String>,
    /// The home and name of each other token. Release 0.1.0 noted no more.
    pub names_without_ids: Vec<(Scope, String)>,
    pub changes: Vec<NotedChange>,
    /// Whether the backup [bars old commands](seamline_cluster::bars_old_commands). If not, any change may be unnoted.
    pub are_all_changes_noted: bool,
}

impl Records {
    /// The tokens that no roll can call, since neither the directory nor the backup has their ids.
    fn unlisted(&self, enrolled: &BTreeMap<DeviceId, Identity>) -> Vec<String> {
        let mut counts = BTreeMap::<(Scope, &str), i64>::new();
        for (home, name) in &self.names_without_ids {
            *counts.entry((*home, name.as_str())).or_default() += 1;
        }
        for identity in enrolled.values().filter(|it| !self.tokens.contains_key(&it.device)) {
            *counts.entry((identity.home, identity.name.as_str())).or_default() -= 1;
        }
        counts
            .into_iter()
            .filter(|&(_, count)| count > 0)
            .map(|((home, name), _)| format!("{home}/{name}"))
            .collect()
    }
}

/// Something that a command did to the cluster, and that no device would bring back.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NotedChange {
    pub change: OperatorChange,
    pub incarnation: Incarnation,
    /// A cut that has all of it. None if the command never said.
    pub cut: Option<Position>,
}

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OperatorChange {
    /// Rows or stock were changed, by this command.
    Made(String),
    /// A device's groups were let in, although it may be revoked before and after.
    Admitted(DeviceId),
    /// The groups that a run had in this home's quarantine were merged, up to this one.
    Accepted(Scope, Dot),
    /// The incarnation began with an earlier release's `restore --go-back`, and so may have undone earlier changes on purpose.
    WentBack,
    /// Nothing reads it. An earlier release began the incarnation with a restore, when this was the last tag that the directory had drawn.
    BeganAfterTag(String),
    /// A reinstatement answers the device's signed revocation of this number.
    Lifted(DeviceId, u32),
    /// An earlier release took a backup at this cut although servers were away, which its file does not say.
    BackedUpInPart(LaneId, u64),
}

impl NotedChange {
    /// Whether the backup that a recovery began from may lack it.
    pub fn is_lost(&self, recovery: &Recovery) -> bool {
        match self.cut {
            Some(cut) => recovery.has_lost(Landmark { incarnation: self.incarnation, cut }),
            None => self.incarnation >= recovery.settled_before,
        }
    }
}

impl OperatorChange {
    /// The device whose groups it let in.
    pub fn admitted(&self) -> Option<DeviceId> {
        if let Self::Admitted(device) = self { Some(*device) } else { None }
    }
}

/// The root's rows to write, or with no value, to remove.
type Writes = BTreeMap<String, Option<Vec<u8>>>;

impl Backup {
    /// `topology` must have every edition of the roles.
    pub(super) fn open_recovery(&mut self, topology: &Topology) -> Result<()> {
        let (scope, mut edits) = (topology.root, Vec::new());
        for (key, value) in self.rows_of_recovery(topology)? {
            let replaces = self.state.row(scope, &key)?.dots();
            let op = match value {
                Some(value) => Op::Write { replaces, value: value.into() },
                None => Op::Remove { replaces },
            };
            edits.push(Edit { scope, key, op });
        }
        edits.chunks(EDITS_PER_GROUP).try_for_each(|edits| {
            self.state.replay(scope, vec![Recovery::group(topology, edits.to_vec())], Frontier::default())
        })
    }

    fn unfinished_recovery(&self) -> Result<Option<Recovery>> {
        let root = self.label().topology.root;
        let stage = RecoveryStage::of_row(&self.state.row(root, RecoveryStage::KEY)?);
        Ok(Recovery::load(&self.state, root)?.filter(|_| stage == Some(RecoveryStage::Open)))
    }

    fn rows_of_recovery(&self, topology: &Topology) -> Result<Writes> {
        let (root, incarnation, unfinished) =
            (topology.root, topology.incarnation, self.unfinished_recovery()?);
        let settled_before =
            unfinished.as_ref().map_or(self.label().topology.incarnation, |it| it.settled_before);
        let earlier = unfinished.iter().flat_map(|it| it.backup.positions());
        let mut recovery = Recovery {
            incarnation,
            settled_before,
            backup: self.frontier.positions().chain(earlier).collect(),
            enrolments_max: self.state.row(root, ENROLMENT_COUNT_KEY)?.count,
        };
        let lost = self.records.changes.iter().filter(|noted| noted.is_lost(&recovery));
        let lost = BTreeSet::from_iter(lost.map(|noted| &noted.change));
        let enrolled = self.enrolled()?;
        let roll = self.roll(topology, &enrolled, &lost, unfinished.is_some())?;
        recovery.enrolments_max +=
            roll.values().filter(|it| it.is_due && !enrolled.contains_key(&it.device)).count() as i64;
        // Devices that were enrolled again during that recovery are not in the backup's count.
        recovery.enrolments_max =
            unfinished.iter().map(|it| it.enrolments_max).fold(recovery.enrolments_max, i64::max);

        let mut writes = Writes::new();
        for prefix in [RollEntry::PREFIX, Missing::HINDERED_PREFIX] {
            writes.extend(values(&self.state, root, prefix)?.into_iter().map(|(key, _)| (key, None)));
        }
        let mut missing = Vec::new();
        for earlier in decoded::<Missing>(&self.state, root, Missing::PREFIX)? {
            let is_awaited = unfinished.as_ref().is_some_and(|it| it.incarnation == earlier.incarnation);
            let is_called_again = earlier.reason == Reason::Absent
                && earlier.device.and_then(|device| roll.get(&device)).is_some_and(|entry| entry.is_due);
            if is_awaited || is_called_again {
                writes.insert(earlier.key(), None);
                missing.push((earlier.device, earlier.subject, earlier.reason));
            }
        }
        let due =
            roll.values().filter(|entry| entry.is_due).skip(usize::from(fail_point!("roll-lacks-a-device")));
        missing.extend(due.map(|entry| (Some(entry.device), entry.name.clone(), Reason::Absent)));
        for change in lost {
            if let OperatorChange::Made(command) = change {
                missing.push((None, command.clone(), Reason::LostChange));
            }
        }
        if !self.records.are_all_changes_noted {
            missing.push((None, UNNOTED_COMMAND.into(), Reason::LostChange));
        }
        let unlisted = self.records.unlisted(&enrolled).into_iter();
        missing.extend(unlisted.map(|name| (None, name, Reason::Unlisted)));
        missing.extend(self.label().extent.has_old_rows.then(|| (None, "the backup".into(), Reason::Torn)));

        for (device, subject, reason) in missing {
            let missing = Missing { incarnation, device, subject, reason };
            writes.insert(missing.key(), Some(codec::encode(&missing)));
        }
        writes.extend(roll.values().map(|entry| (RollEntry::key(entry.device), Some(codec::encode(entry)))));
        for scope in self.state.scopes() {
            for (key, value) in values(&self.state, scope, OUTCOME_PREFIX)? {
                let key = match codec::decode::<StockOutcome>(&value) {
                    Ok(outcome) if key.starts_with(KEYED_OUTCOME_PREFIX) => {
                        Recovery::kept_keyed_outcome_key(&key, (scope, outcome.changes), topology)
                    }
                    _ => Recovery::kept_outcome_key(&key),
                };
                writes.insert(key, Some(Vec::new()));
            }
        }
        writes.insert(Recovery::KEY.into(), Some(codec::encode(&recovery)));
        writes.insert(RecoveryStage::KEY.into(), Some(codec::encode(&RecoveryStage::Open)));
        Ok(writes)
    }

    /// Those of every home.
    pub fn enrolments(&self) -> Result<Vec<Enrolment>> {
        let mut enrolments = Vec::new();
        for scope in self.state.scopes() {
            let rows = self.state.rows(scope, Enrolment::PREFIX, None, usize::MAX)?;
            enrolments.extend(rows.iter().filter_map(|(_, row)| Enrolment::of_row(row)));
        }
        Ok(enrolments)
    }

    fn enrolled(&self) -> Result<BTreeMap<DeviceId, Identity>> {
        let mut enrolled = BTreeMap::new();
        for scope in self.state.scopes() {
            let enrolments = decoded::<Enrolment>(&self.state, scope, Enrolment::PREFIX)?;
            enrolled.extend(enrolments.into_iter().map(|it| (it.identity.device, it.identity)));
        }
        Ok(enrolled)
    }

    /// Every device that the backup or the directory knows of.
    fn roll(
        &self,
        topology: &Topology,
        enrolled: &BTreeMap<DeviceId, Identity>,
        lost: &BTreeSet<&OperatorChange>,
        is_unfinished: bool,
    ) -> Result<BTreeMap<DeviceId, RollEntry>> {
        let tokens = &self.records.tokens;
        let mut known =
            BTreeMap::from_iter(tokens.iter().map(|(&device, name)| (device, (name.clone(), true))));
        let earlier = decoded::<RollEntry>(&self.state, topology.root, RollEntry::PREFIX)?;
        for RollEntry { device, name, is_due } in &earlier {
            known.entry(*device).or_insert((name.clone(), *is_due));
        }
        for (&device, identity) in enrolled {
            let is_errand = identity.is_errand() && !tokens.contains_key(&device);
            known.insert(
                device,
                (identity.name.clone(), !is_errand && RollEntry::may_act(identity.role, topology)),
            );
        }
        let was_due =
            BTreeSet::from_iter(earlier.iter().filter(|it| is_unfinished && it.is_due).map(|it| it.device));
        let mut admitted = BTreeSet::from_iter(lost.iter().filter_map(|change| change.admitted()));
        // An earlier release's reinstatement shows only in the configuration.
        admitted.extend(&self.later_reinstated);
        let in_part = OperatorChange::BackedUpInPart(self.label().cut.lane, self.label().cut.number);
        let has_all_receipts = self.records.changes.iter().all(|noted| noted.change != in_part);
        let entry = |(device, (name, may_act)): (DeviceId, (String, bool))| {
            let is_revoked = self.label().topology.revoked.contains(&device)
                && self.records.are_all_changes_noted
                && has_all_receipts
                && self.silenced.contains(&device)
                && !admitted.contains(&device);
            let has_moved = self.state.row(topology.root, &format!("{MOVED_PREFIX}{device}"))?.is_written();
            let is_due = !has_moved && (was_due.contains(&device) || (may_act && !is_revoked));
            Ok((device, RollEntry { device, name, is_due }))
        };
        known.into_iter().map(entry).collect()
    }
}

/// The devices whose revocation each server had heard of, by some backup that has all of that server's receipts.
pub(super) fn silenced(labels: &[Label]) -> BTreeSet<DeviceId> {
    let has_everyone_heard = |device: &DeviceId| {
        let knowing = labels.iter().filter(|label| label.topology.revoked.contains(device));
        let away =
            knowing.map(|label| BTreeSet::from_iter(label.extent.partial.iter().flat_map(|it| &it.away)));
        away.reduce(|one, other| &one & &other).is_some_and(|unaware| unaware.is_empty())
    };
    labels
        .iter()
        .flat_map(|label| label.topology.revoked.iter().copied())
        .filter(has_everyone_heard)
        .collect()
}

fn values(state: &State, scope: Scope, prefix: &str) -> Result<Vec<(String, Bytes)>> {
    let rows = state.rows(scope, prefix, None, usize::MAX)?;
    Ok(rows.into_iter().filter_map(|(key, row)| Some((key, row.value()?.clone()))).collect())
}

fn decoded<T: DeserializeOwned>(state: &State, scope: Scope, prefix: &str) -> Result<Vec<T>> {
    let decode = |(_, value): (String, Bytes)| codec::decode(&value).map_err(Volume::State.damaged());
    values(state, scope, prefix)?.into_iter().map(decode).collect()
}
