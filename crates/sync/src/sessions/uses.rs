//! What a device may say about rights, checked before its group enters a lane.
//!
//! A device may use only units that were granted to it. Its rights came in a cut that this server's includes. Using
//! them *twice* is not refused: both sales have been made, so both are kept, and an alarm is raised.
//!
//! A right that is gone cannot be told from one that never existed, without a row for every right there ever was. So a
//! device that may have had one can make one up. That only raises the alarm against itself, and the row that holds the
//! alarm is kept as small as any right's.

use std::collections::{BTreeMap, BTreeSet};

use seamline_cluster::Current;
use seamline_core::limits::{GROUP_SCATTER_MAX, SCATTER_MAX};
use seamline_core::rights::{Grant, GrantedRuns, REFUND_PREFIX, RETURN_PREFIX, Return, Right};
use seamline_core::{Edit, Identity, InvalidGroup, Op, Permit, Units, codec, fail_point};
use seamline_store::disk::{Result as DiskResult, Volume};
use seamline_store::may_be_lost;

use super::Trouble;

/// A run of units in a right costs as much to merge as reading this many bytes.
const RUN_BYTES: usize = 12;

/// One session's uses of rights that no cut has yet.
#[derive(Default)]
pub(super) struct Uses {
    /// For each right that they split up, by how many runs of units.
    scatter: BTreeMap<String, usize>,
}

impl Uses {
    /// Checks a group that has passed [`seamline_core::check_edits`], and that its home has not merged.
    pub fn check(&mut self, edits: &[Edit], identity: &Identity, current: &Current) -> Result<(), Trouble> {
        let (mut used, mut scatter, mut granted) = (BTreeSet::new(), 0, GrantedRuns::default());
        for Edit { key, op, .. } in edits {
            match op {
                Op::Spend(_) | Op::HandBack(_) if !used.insert(key) => {
                    return Err(format!("one group uses {key} twice").into());
                }
                Op::Spend(units) | Op::HandBack(units) if units.is_empty() => {
                    return Err(format!("a use of {key} names no units").into());
                }
                Op::Spend(units) | Op::HandBack(units) => {
                    let (granted_runs, more_runs) = self.check_use(key, units, identity, current)?;
                    granted = granted.with(granted_runs);
                    if !granted.fit_a_group() {
                        return Err(InvalidGroup::RightsTooScattered.to_string().into());
                    }
                    scatter += more_runs;
                    if scatter > GROUP_SCATTER_MAX {
                        return Err(
                            "the rights that one group uses are split into too many runs of units".into()
                        );
                    }
                }
                Op::Write { value, .. }
                    if key.starts_with(RETURN_PREFIX) && !key.starts_with(REFUND_PREFIX) =>
                {
                    let returned = codec::decode(value).map_err(|error| error.to_string())?;
                    check_return(&returned)?;
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Returns how many runs of units the right was granted in, and how many more its row has.
    fn check_use(
        &mut self,
        key: &str,
        units: &Units,
        identity: &Identity,
        current: &Current,
    ) -> Result<(usize, usize), Trouble> {
        let row = current.state.row(identity.home, key)?;
        let right = row.value().map(|value| codec::decode::<Right>(value));
        let granted_runs = match right.transpose().map_err(Volume::State.damaged())? {
            Some(right) if right.device == identity.device && units.is_subset(&right.units) => {
                right.units.ranges().len()
            }
            None if may_be_gone(key, identity, current)? => 1,
            _ => return Err(format!("these units of {key} were never granted to this device").into()),
        };
        let stored = row.usage.iter().flat_map(|usage| [&usage.spent, &usage.handed_back, &usage.twice]);
        let stored = stored.map(|units| units.ranges().len().saturating_sub(granted_runs));
        let (mut scatter, stored_scatter) = (stored.clone().max().unwrap_or(0), stored.sum::<usize>());
        // The merge will go through them all, several times.
        current.state.meter.count(0, (granted_runs + stored_scatter) * RUN_BYTES);
        if let more @ 1.. = units.ranges().len().saturating_sub(granted_runs) {
            let unmerged = self.scatter.entry(key.to_owned()).or_default();
            *unmerged += more;
            scatter = scatter.max(*unmerged);
        }
        if scatter > SCATTER_MAX {
            return Err(format!("the uses of {key} are split into too many runs of units").into());
        }
        Ok((granted_runs, stored_scatter + self.scatter.get(key).unwrap_or(&0)))
    }
}

/// Whether a device can have had a right under this key, which has since been retired, or lost by a restore.
///
/// No server can check a sale on a lost right, which takes its units off sale. But it can hold the device to its own
/// name, and to items that it could sell out anyway.
fn may_be_gone(key: &str, identity: &Identity, current: &Current) -> DiskResult<bool> {
    let topology = current.topology;
    let is_known =
        |grant: &Grant| [grant.lender, grant.scope].iter().all(|it| topology.scopes.contains_key(it));
    let grant = Grant::of_right_key(key).filter(is_known);
    let Some(grant) = grant.filter(|_| key.starts_with(&Right::prefix_of_device(identity.device))) else {
        return Ok(false);
    };
    if may_be_lost(key, topology.incarnation) {
        let permit = |permissions| Permit { permissions, ..topology.permit(identity) };
        let mut editions = topology.roles.editions(identity.role).iter();
        return Ok(editions.any(|permissions| permit(permissions).may_sell(grant.scope, &grant.item)));
    }
    Ok(!fail_point!("use-of-retired-right-rejected")
        && current.state.row(identity.home, &Right::retired_key(identity.device))?.count > 0)
}

/// Every return is work for a seam, so it must come with a use.
fn check_return(Return { units, closes, .. }: &Return) -> Result<(), Trouble> {
    if *closes || !units.is_empty() { Ok(()) } else { Err("a return says nothing".into()) }
}
