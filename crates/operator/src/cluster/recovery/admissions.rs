//! The groups that a backup has only in quarantine, and that an operator let in afterwards.
//!
//! Others may have been shown those, and have built on them. Their device is on the roll, but it may never call. So before a
//! recovery is given up, each lost `accept` is made again. A lost `reinstate` named no group, and the device may have been stolen
//! since, so the operator is only told to choose. So too if an earlier release's `--go-back` may have undone the `accept`.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail};
use seamline_core::{Dot, Scope, WriterId, codec};
use seamline_server::{DeviceRefusal, Missing, OperatorChange, QuarantinedRun, Reason, Recovery};

use crate::cluster::quarantine;
use crate::cluster::roster::roster;
use crate::operator::Operator;

#[derive(Default)]
pub struct LostAdmissions {
    /// All that those devices have in quarantine, in order.
    runs: Vec<QuarantinedRun>,
    /// How far each run had been accepted.
    accepted: BTreeMap<WriterId, u64>,
    /// A home of those runs that no host serves.
    unserved: Option<Scope>,
}

impl LostAdmissions {
    /// The recovery must be open.
    pub async fn find(operator: &mut Operator<'_>) -> Result<Self> {
        let row = operator.read_row(operator.overview().placement.topology.root, Recovery::KEY).await?;
        let recovery: Recovery = codec::decode(row.value().context("the recovery has no record")?)?;
        let (mut found, mut devices) = (Self::default(), BTreeSet::new());
        let changes = operator.directory().changes()?;
        let went_back =
            changes.iter().find(|it| it.change == OperatorChange::WentBack).map(|it| it.incarnation);
        let mut accepted_at = BTreeSet::new();
        for noted in changes.iter().filter(|noted| noted.is_lost(&recovery)) {
            devices.extend(noted.change.admitted());
            if let OperatorChange::Accepted(home, Dot { writer, sequence }) = noted.change
                && Some(noted.incarnation) >= went_back
            {
                let last = found.accepted.entry(writer).or_default();
                *last = sequence.max(*last);
                accepted_at.insert(home);
            }
        }
        if !devices.is_empty() {
            let (_, homes) = roster(operator).await?;
            found.unserved = homes.unserved.iter().copied().find(|home| accepted_at.contains(home));
            found.runs = quarantine::runs(operator, &homes).await?.runs;
            found.runs.retain(|run| devices.contains(&run.identity.device));
        }
        Ok(found)
    }

    pub async fn repeat(&self, operator: &mut Operator<'_>) -> Result<()> {
        if let Some(home) = self.unserved {
            bail!(
                "nothing was given up, since uploads that you accepted at {home} must first be merged again: start a host of it"
            );
        }
        for run in &self.runs {
            let Some(&last) = self.accepted.get(&run.writer).filter(|&&last| last >= run.first) else {
                continue;
            };
            let (device, through) =
                (run.identity.device, Dot { writer: run.writer, sequence: last.min(run.last) });
            match operator.until_accepted(run.identity.home, through).await {
                Ok(()) => {
                    warn!(operator, "Merged what you had accepted of device {device} after the backup.")
                }
                // A later ruling or erasure stands, and must not keep the recovery open.
                Err(error) if error.downcast_ref().is_some_and(is_final) => warn!(operator, "{error}"),
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Says of those devices what they would be listed for if they called.
    pub fn explain(&self, missing: &mut [Missing], operator: &Operator<'_>) {
        let topology = &operator.overview().placement.topology;
        for entry in missing.iter_mut().filter(|entry| entry.reason == Reason::Absent) {
            if let Some(run) = self.runs.iter().find(|run| Some(run.identity.device) == entry.device) {
                let is_revoked = topology.revoked.contains(&run.identity.device);
                entry.reason = if is_revoked { Reason::Barred } else { Reason::Quarantined };
            }
        }
    }
}

fn is_final(refusal: &DeviceRefusal) -> bool {
    matches!(refusal, DeviceRefusal::Discarded(_) | DeviceRefusal::Shredded(_) | DeviceRefusal::OutOfOrder(_))
}
