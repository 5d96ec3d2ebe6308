//! What a device may say about rights, checked before its group enters a lane.
//!
//! A device may use only units that were granted to it. Its rights came in a cut that this server's includes. Using
//! them *twice* is not refused: both sales have been made, so both are kept, and an alarm is raised.
//!
//! A right that is gone cannot be told from one that never existed, without a row for every right there ever was. So a
//! device that may have had one can make one up. That only raises the alarm against itself, and the row that holds the
//! alarm is kept as small as any right's.
//!
//! A library [counts](Scatter) how small, but only on the uses that it knows of. Another copy of the device may have made
//! more. So a row that passes the library's limit only raises an alarm. Just one that would take too long to merge is
//! refused. Quarantine, which merges nothing, takes even that, but not a group that has many such rows to be read.

use std::collections::{BTreeMap, BTreeSet};

use seamline_cluster::Current;
use seamline_core::limits::MERGE_USED_RUNS_MAX;
use seamline_core::rights::{Grant, GrantedRuns, REFUND_PREFIX, RETURN_PREFIX, Return, Right, Scatter};
use seamline_core::{
    Edit, Identity, InvalidGroup, Op, Permit, SealedEdition, Units, Usage, codec, fail_point,
};
use seamline_store::disk::{Result as DiskResult, Volume};
use seamline_store::may_be_lost;

use super::Trouble;
use crate::access::was_released;
use crate::outbox::Outbox;

/// A run of units in a right costs as much to merge as reading this many bytes.
const RUN_BYTES: usize = 12;
/// What the first use of a right that is not here counts as. It makes a loan for good, and no rate of claims has held it back.
const UNKNOWN_RIGHT_BYTES: usize = 128 << 10;

/// One session's uses of rights that no cut has yet.
#[derive(Default)]
pub(super) struct Uses {
    /// What each right will show once they are merged, and how many groups the session had uploaded with the last.
    coming: BTreeMap<String, (Usage, u64)>,
    uploaded: u64,
    received: u64,
    /// Whether they go into quarantine, so that no right shows them.
    pub is_in_custody: bool,
    /// Whether its device may no longer know its last cut. If that was lost, nobody has told it that its runs are late.
    pub is_salvaged: bool,
    /// Whether one has found its rights more scattered than any one copy of a device would leave them.
    is_overscattered: bool,
}

/// The runs of units in the rights that one group uses, counted for each limit.
#[derive(Default)]
struct Scatters {
    /// Those that the group itself names. Its library has counted at least these.
    named: Scatter,
    /// All of them, as a library that knew of every use would count them.
    known: Scatter,
    /// All of them, against the most that a merge may rewrite.
    rewritten: Scatter,
    /// Those in their rows, which is all that quarantine counts.
    read: usize,
    /// Those in the largest row. It is left out, so that quarantine takes a use of any one right.
    most_read: usize,
}

impl Uses {
    /// Notes the session's next group, before it is checked.
    pub fn note_uploaded(&mut self) {
        self.uploaded += 1;
    }

    /// Notes that so many more of them are in the latest cut.
    pub fn note_received(&mut self, groups: usize) {
        self.received += groups as u64;
        self.coming.retain(|_, (_, last)| *last > self.received);
    }

    /// Checks a group that has passed [`seamline_core::check_edits`], and that its home has not merged. The device comes with
    /// the lost editions of its role that it has shown.
    pub fn check(
        &mut self,
        edits: &[Edit],
        is_late: bool,
        holder @ (Identity { device, name, .. }, _): (&Identity, &[SealedEdition]),
        current: &Current,
        outbox: &mut Outbox,
    ) -> Result<(), Trouble> {
        let was_overscattered = self.is_overscattered;
        let verdict = self.check_each(edits, is_late, holder, current);
        if self.is_overscattered && !was_overscattered {
            tracing::error!(%device, name, "alarm: this device's rights are too scattered for one copy");
            outbox.counts.overscattered_sessions += 1;
        }
        verdict
    }

    /// Counts what merging a group from quarantine will rewrite. It had its receipt there, so it is not refused.
    pub fn note_kept(&mut self, edits: &[Edit], current: &Current) -> DiskResult<()> {
        let mut rewritten = 0;
        for Edit { scope, key, op } in edits {
            let (Op::Spend(units, _) | Op::HandBack(units)) = op else { continue };
            let merged = current.state.row(*scope, key)?.usage.map_or(0, |usage| usage.runs());
            let (coming, last) = self.coming.entry(key.clone()).or_default();
            rewritten += merged.max(coming.runs());
            let used = if matches!(op, Op::Spend(..)) { &mut coming.spent } else { &mut coming.handed_back };
            (*used, *last) = (&*used | units, self.uploaded);
            // No other group is charged for more, and to read on would hold up this turn.
            if rewritten > MERGE_USED_RUNS_MAX {
                break;
            }
        }
        current.state.meter.count(0, rewritten * RUN_BYTES);
        Ok(())
    }

    fn check_each(
        &mut self,
        edits: &[Edit],
        is_late: bool,
        holder: (&Identity, &[SealedEdition]),
        current: &Current,
    ) -> Result<(), Trouble> {
        let (mut used, mut scatters, mut granted) =
            (BTreeSet::new(), Scatters::default(), GrantedRuns::default());
        for edit @ Edit { key, op, .. } in edits {
            match op {
                Op::Spend(..) | Op::HandBack(_) if !used.insert(key) => {
                    return Err(format!("one group uses {key} twice").into());
                }
                Op::Spend(units, _) | Op::HandBack(units) if units.is_empty() => {
                    return Err(format!("a use of {key} names no units").into());
                }
                Op::Spend(units, _) | Op::HandBack(units) => {
                    granted = granted.with(self.check_use(
                        (edit, units),
                        is_late,
                        &mut scatters,
                        holder,
                        current,
                    )?);
                    if !granted.fit_a_group() {
                        return Err(InvalidGroup::RightsTooScattered.to_string().into());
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

    /// Returns how many runs of units the right was granted in.
    fn check_use(
        &mut self,
        (Edit { key, op, .. }, units): (&Edit, &Units),
        is_late: bool,
        scatters: &mut Scatters,
        holder @ (identity, _): (&Identity, &[SealedEdition]),
        current: &Current,
    ) -> Result<usize, Trouble> {
        let row = current.state.row(identity.home, key)?;
        let right = row.value().map(|value| codec::decode::<Right>(value));
        let right = right.transpose().map_err(Volume::State.damaged())?;
        let (granted_runs, allowed_runs) = match &right {
            Some(right) if right.device == identity.device && units.is_subset(&right.units) => {
                (right.units.ranges().len(), right.allowed_runs())
            }
            None if may_be_gone(key, is_late || self.is_salvaged, holder, current)? => (1, 1),
            _ => return Err(format!("these units of {key} were never granted to this device").into()),
        };
        if right.is_none() && row.usage.is_none() && !self.is_in_custody && !self.coming.contains_key(key) {
            current.state.meter.count(0, UNKNOWN_RIGHT_BYTES);
        }
        let mut usage = *row.usage.unwrap_or_default();
        // The row is not what the device knows if some of its uses are lost or kept apart, or an operator has made one.
        let is_in_doubt = self.is_in_custody
            || is_late
            || (self.is_salvaged && right.is_none())
            || may_be_lost(key, current.topology.incarnation)
            || ((right.is_none() || !usage.handed_back.is_empty()) && was_released(identity, current.state)?);
        if let Some((coming, _)) = self.coming.get(key) {
            usage.spent = &usage.spent | &coming.spent;
            usage.handed_back = &usage.handed_back | &coming.handed_back;
        }
        // The merge will go through them all, several times.
        let used_runs = usage.runs();
        current.state.meter.count(0, (granted_runs + used_runs) * RUN_BYTES);
        let allowed_runs = (!is_in_doubt).then_some(allowed_runs);
        // A right that another copy has had retired may have been granted in any number of runs.
        let named = scatters.named.add(key, right.and(allowed_runs), &Usage::default(), units);
        named.map_err(|error| error.to_string())?;
        if self.is_in_custody {
            scatters.read += used_runs;
            scatters.most_read = scatters.most_read.max(used_runs);
            if scatters.read - scatters.most_read > MERGE_USED_RUNS_MAX {
                return Err(InvalidGroup::GroupTooScattered.to_string().into());
            }
            return Ok(granted_runs);
        }
        self.is_overscattered |= scatters.known.add(key, allowed_runs, &usage, units).is_err();
        scatters.rewritten.add(key, None, &usage, units).map_err(|error| {
            format!("{error}. If an operator revokes this device, quarantine may take its outbox")
        })?;

        let used = if matches!(op, Op::Spend(..)) { &mut usage.spent } else { &mut usage.handed_back };
        *used = &*used | units;
        self.coming.insert(key.clone(), (usage, self.uploaded));
        Ok(granted_runs)
    }
}

/// Whether a device can have had a right under this key, which has since been retired, or lost by a restore or with a cut.
///
/// No server can check a sale on a lost right, which takes its units off sale. But it can hold the device to its own
/// name, and to items that it could sell out anyway.
fn may_be_gone(
    key: &str,
    is_late: bool,
    (identity, lost): (&Identity, &[SealedEdition]),
    current: &Current,
) -> DiskResult<bool> {
    let topology = current.topology;
    let is_known =
        |grant: &Grant| [grant.lender, grant.scope].iter().all(|it| topology.scopes.contains_key(it));
    let grant = Grant::of_right_key(key).filter(is_known);
    let Some(grant) = grant.filter(|_| key.starts_with(&Right::prefix_of_device(identity.device))) else {
        return Ok(false);
    };
    if is_late || may_be_lost(key, topology.incarnation) {
        let permit = |permissions| Permit { permissions, ..topology.permit(identity) };
        let mut editions =
            topology.roles.editions(identity.role).iter().chain(lost.iter().map(|it| &it.permissions));
        return Ok(editions.any(|permissions| permit(permissions).may_sell(grant.scope, &grant.item)));
    }
    Ok(!fail_point!("use-of-retired-right-rejected")
        && current.state.row(identity.home, &Right::retired_key(identity.device))?.count > 0)
}

/// Every return is work for a seam, so it must come with a use.
fn check_return(Return { units, closes, .. }: &Return) -> Result<(), Trouble> {
    if *closes || !units.is_empty() { Ok(()) } else { Err("a return says nothing".into()) }
}
