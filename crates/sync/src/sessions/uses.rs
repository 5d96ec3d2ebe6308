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
//! more. So a row that passes the library's limit only raises an alarm. One that would take too long to merge is
//! [written off](Rewrite). Quarantine merges nothing, so it takes any group, and spreads the reading of its rights over turns.

use std::collections::{BTreeMap, BTreeSet};

use seamline_cluster::Current;
use seamline_core::limits::MERGE_USED_RUNS_MAX;
use seamline_core::rights::{Grant, GrantedRuns, REFUND_PREFIX, RETURN_PREFIX, Return, Right, Scatter};
use seamline_core::{
    Edit, Identity, InvalidGroup, Op, Permit, Row, SealedEdition, Units, Usage, codec, fail_point,
};
use seamline_store::disk::{Result as DiskResult, Volume};
use seamline_store::may_be_lost;

use super::Trouble;
use crate::access::{ABSENT_RUNS_MAX, Rewrite, was_released};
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
    /// A group for quarantine whose check has yet to end, and how far that has come.
    paused: Option<(Vec<Edit>, Check)>,
}

/// The check of one group. It counts the runs of units in its rights, for each limit.
#[derive(Default)]
struct Check {
    /// How many edits have passed, and the rights that they use.
    edits: usize,
    used: BTreeSet<String>,
    granted: GrantedRuns,
    /// Those that the group itself names. Its library has counted at least these.
    named: Scatter,
    /// All of them, as a library that knew of every use would count them.
    known: Scatter,
    /// All of them, against the most that a merge may rewrite.
    rewritten: Rewrite,
    /// Those that this turn has read for quarantine.
    read: usize,
}

impl Uses {
    /// Notes that the session's next group has passed its check, or needs none.
    pub fn note_uploaded(&mut self) {
        self.uploaded += 1;
    }

    /// Notes that so many more of them are in the latest cut.
    pub fn note_received(&mut self, groups: usize) {
        self.received += groups as u64;
        self.coming.retain(|_, (_, last)| *last > self.received);
    }

    /// Checks a group that has passed [`seamline_core::check_edits`], and that its home has not merged. The device comes with
    /// the lost editions of its role that it has shown. Returns false if it must be called again, in another turn.
    pub fn check(
        &mut self,
        edits: &[Edit],
        is_late: bool,
        holder @ (Identity { device, name, .. }, _): (&Identity, &[SealedEdition]),
        current: &Current,
        outbox: &mut Outbox,
    ) -> Result<bool, Trouble> {
        let was_overscattered = self.is_overscattered;
        let verdict = self.check_each(edits, is_late, holder, current);
        if self.is_overscattered && !was_overscattered {
            tracing::error!(%device, name, "alarm: this device's rights are too scattered for one copy");
            outbox.counts.overscattered_sessions += 1;
        }
        verdict
    }

    /// Counts what merging a group from quarantine will rewrite. The rest of its check was made there.
    pub fn note_kept(&mut self, edits: &[Edit], current: &Current) -> Result<(), Trouble> {
        let mut rewritten = Rewrite::default();
        for edit @ Edit { scope, key, op } in edits {
            let (Op::Spend(units, _) | Op::HandBack(units)) = op else { continue };
            let row = self.with_coming(key, current.state.row(*scope, key)?);
            self.note_coming((edit, units), row, &mut rewritten, current)?;
        }
        Ok(())
    }

    /// A right's row, as it will be once this session's uses so far are merged.
    fn with_coming(&self, key: &str, mut row: Row) -> Row {
        if let Some((coming, _)) = self.coming.get(key) {
            let usage = row.usage.get_or_insert_default();
            usage.spent = &usage.spent | &coming.spent;
            usage.handed_back = &usage.handed_back | &coming.handed_back;
        }
        row
    }

    /// Charges for the merge of a use, which will go through all of its right's, several times.
    fn note_coming(
        &mut self,
        using @ (Edit { key, op, .. }, units): (&Edit, &Units),
        row: Row,
        rewritten: &mut Rewrite,
        current: &Current,
    ) -> Result<(), Trouble> {
        if row.value().is_none() && row.usage.is_none() {
            current.state.meter.count(0, UNKNOWN_RIGHT_BYTES);
        }
        let earlier_runs = rewritten.runs;
        let verdict = rewritten.add(using, &row, current.state)?;
        current.state.meter.count(0, (rewritten.runs - earlier_runs) * RUN_BYTES);
        self.is_overscattered |= verdict.is_err();
        verdict?;
        let mut usage = *row.usage.unwrap_or_default();
        let used = if matches!(op, Op::Spend(..)) { &mut usage.spent } else { &mut usage.handed_back };
        *used = &*used | units;
        self.coming.insert(key.clone(), (usage, self.uploaded + 1));
        Ok(())
    }

    fn check_each(
        &mut self,
        edits: &[Edit],
        is_late: bool,
        holder: (&Identity, &[SealedEdition]),
        current: &Current,
    ) -> Result<bool, Trouble> {
        let paused = self.paused.take().filter(|(paused, _)| self.is_in_custody && paused == edits);
        let mut check = paused.map(|(_, check)| Check { read: 0, ..check }).unwrap_or_default();
        while let Some(edit @ Edit { key, op, .. }) = edits.get(check.edits) {
            if check.read > MERGE_USED_RUNS_MAX {
                self.paused = Some((edits.to_vec(), check));
                return Ok(false);
            }
            check.edits += 1;
            match op {
                Op::Spend(..) | Op::HandBack(_) if !check.used.insert(key.clone()) => {
                    return Err(format!("one group uses {key} twice").into());
                }
                Op::Spend(units, _) | Op::HandBack(units) if units.is_empty() => {
                    return Err(format!("a use of {key} names no units").into());
                }
                Op::Spend(units, _) | Op::HandBack(units) => {
                    let granted_runs = self.check_use((edit, units), is_late, &mut check, holder, current)?;
                    check.granted = check.granted.with(granted_runs);
                    if !check.granted.fit_a_group() {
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
        Ok(true)
    }

    /// Returns how many runs of units the right was granted in.
    fn check_use(
        &mut self,
        using @ (Edit { key, .. }, units): (&Edit, &Units),
        is_late: bool,
        check: &mut Check,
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
        let has_hand_back = row.usage.as_ref().is_some_and(|usage| !usage.handed_back.is_empty());
        // The row is not what the device knows if some of its uses are lost or kept apart, or an operator has made one.
        let is_in_doubt = self.is_in_custody
            || is_late
            || (self.is_salvaged && right.is_none())
            || may_be_lost(key, current.topology.incarnation)
            || ((right.is_none() || has_hand_back) && was_released(identity, current.state)?);
        current.state.meter.count(0, granted_runs * RUN_BYTES);
        let allowed_runs = (!is_in_doubt).then_some(allowed_runs);
        // A right that another copy has had retired may have been granted in any number of runs.
        let is_absent = right.is_none();
        let named = check.named.add(key, right.and(allowed_runs), &Usage::default(), units);
        named.map_err(|error| error.to_string())?;
        let (row, unused) = (self.with_coming(key, row), Usage::default());
        let usage = row.usage.as_deref().unwrap_or(&unused);
        if self.is_in_custody {
            current.state.meter.count(0, usage.runs() * RUN_BYTES);
            check.read += usage.runs();
        } else {
            self.is_overscattered |= check.known.add(key, allowed_runs, usage, units).is_err();
            if is_absent && !is_in_doubt && is_surely_made_up(usage, identity, current)? {
                return Err(InvalidGroup::UsesTooScattered(key.clone()).to_string().into());
            }
            self.note_coming(using, row, &mut check.rewritten, current)?;
        }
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

/// Whether a row that is due to be written off has more runs than any of its device's retired rights had units. A write-off is
/// for what honest copies can do, and no number of them can do that.
fn is_surely_made_up(usage: &Usage, identity: &Identity, current: &Current) -> DiskResult<bool> {
    let runs = [&usage.spent, &usage.handed_back, &usage.twice].map(|units| units.ranges().len());
    let runs = runs.into_iter().max().unwrap_or(0);
    Ok(runs > ABSENT_RUNS_MAX
        && current.state.row(identity.home, &Right::retired_key(identity.device))?.count < runs as i64)
}

/// Every return is work for a seam, so it must come with a use.
fn check_return(Return { units, closes, .. }: &Return) -> Result<(), Trouble> {
    if *closes || !units.is_empty() { Ok(()) } else { Err("a return says nothing".into()) }
}
