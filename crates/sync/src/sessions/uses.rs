//! What a device may say about rights, checked before its group enters a lane.
//!
//! A device may use only units that were granted to it. Its rights came in a cut that this server's includes. Using
//! them *twice* is not refused: both sales have been made, so both are kept, and an alarm is raised.
//!
//! A right that is not here is judged in [`super::absent_rights`]. Whether it is here or not, its row must stay small.
//!
//! A library [counts](Scatter) how small, but only on the uses that it knows of. Another copy of the device may have made
//! more. So a row that passes the library's limit only raises an alarm. One that would take too long to merge is
//! [written off](Rewrite). Quarantine merges nothing, so it takes any group, and spreads the reading of its rights over turns.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;
use seamline_cluster::Current;
use seamline_core::limits::MERGE_USED_RUNS_MAX;
use seamline_core::rights::{GrantedRuns, REFUND_PREFIX, RETURN_PREFIX, Return, Right, Scatter};
use seamline_core::{Edit, Identity, InvalidGroup, Op, Row, Units, Usage, codec};
use seamline_store::disk::Volume;
use seamline_store::{Absence, may_be_lost};

use super::Trouble;
use super::absent_rights::{Claimant, has_other_prints, never_granted};
use crate::access::{Rewrite, was_released};
use crate::outbox::Outbox;

/// A run of units in a right costs as much to merge as reading this many bytes.
const RUN_BYTES: usize = 12;
/// What the first use of a right that is not here counts as. It makes a loan for good, and no rate of claims has held it back.
/// One whose seal shows that it was [lost](Absence::Lost) was claimed at that rate, and is not charged this.
const UNKNOWN_RIGHT_BYTES: usize = 128 << 10;

/// One session's uses of rights that no cut has yet.
#[derive(Default)]
pub(super) struct Uses {
    /// What each right will show once they are merged, and how many groups the session had uploaded with the last.
    coming: HashMap<String, (Usage, u64)>,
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

/// How the check of a group has ended, short of its rejection.
pub(super) enum Checked {
    /// With why each of its rights that is not here is absent, by key.
    Passed(BTreeMap<String, Absence>),
    /// Its rights are all here, and no seam needs word of its uses. So they need not be read again.
    Plain,
    /// It must be called again, in another turn.
    Paused,
    /// The group must go into quarantine, and be checked for that.
    Doubted,
}

/// The check of one group. It counts the runs of units in its rights, for each limit.
#[derive(Default)]
struct Check {
    /// How many edits have passed, and the rights that they use.
    edits: usize,
    used: BTreeSet<String>,
    may_need_word: bool,
    absent: BTreeMap<String, Absence>,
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

    /// Checks a group that has passed [`seamline_core::check_edits`], and that its home has not merged.
    pub fn check(
        &mut self,
        edits: &[Edit],
        is_late: bool,
        claimant: &mut Claimant,
        current: &Current,
        outbox: &mut Outbox,
    ) -> Result<Checked, Trouble> {
        let (was_overscattered, Identity { device, name, .. }) = (self.is_overscattered, claimant.identity);
        let verdict = self.check_each(edits, is_late, claimant, current);
        if self.is_overscattered && !was_overscattered {
            tracing::error!(%device, name, "alarm: this device's rights are too scattered for one copy");
            outbox.counts.overscattered_sessions += 1;
        }
        verdict
    }

    /// Judges the absent rights of a group from quarantine, and counts what merging it will rewrite. The rest of its check
    /// was made there.
    pub fn check_kept(
        &mut self,
        edits: &[Edit],
        claimant: &mut Claimant,
        current: &Current,
    ) -> Result<Checked, Trouble> {
        let (mut rewritten, mut absent) = (Rewrite::default(), BTreeMap::new());
        for edit @ Edit { scope, key, op } in edits {
            let (Op::Spend(units, _) | Op::HandBack(units)) = op else { continue };
            let row = self.with_coming(key, current.state.row(*scope, key)?);
            if let Some(right) = row.value() {
                let right = codec::decode(right).map_err(Volume::State.damaged())?;
                if !is_granted((edit, units), &right, claimant.identity, current) {
                    return Ok(Checked::Doubted);
                }
            } else {
                // The group has had its receipt, so one that would be rejected now stays where it is.
                match claimant.judge(edit, units, current) {
                    Ok(Some(absence)) => absent.insert(key.clone(), absence),
                    Ok(None) | Err(Trouble::Rejected(_)) => return Ok(Checked::Doubted),
                    Err(trouble) => return Err(trouble),
                };
            }
            self.note_coming((edit, units), (row, absent.get(key)), &mut rewritten, current)?;
        }
        Ok(Checked::Passed(absent))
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
        (row, absence): (Row, Option<&Absence>),
        rewritten: &mut Rewrite,
        current: &Current,
    ) -> Result<(), Trouble> {
        if row.value().is_none() && row.usage.is_none() && absence != Some(&Absence::Lost) {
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
        claimant: &mut Claimant,
        current: &Current,
    ) -> Result<Checked, Trouble> {
        let paused = self.paused.take().filter(|(paused, _)| self.is_in_custody && paused == edits);
        let mut check = paused.map(|(_, check)| Check { read: 0, ..check }).unwrap_or_default();
        while let Some(edit @ Edit { key, op, .. }) = edits.get(check.edits) {
            if check.read > MERGE_USED_RUNS_MAX {
                self.paused = Some((edits.to_vec(), check));
                return Ok(Checked::Paused);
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
                    let granted_runs =
                        self.check_use((edit, units), is_late, &mut check, claimant, current)?;
                    let Some(granted_runs) = granted_runs else { return Ok(Checked::Doubted) };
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
        Ok(if check.may_need_word { Checked::Passed(check.absent) } else { Checked::Plain })
    }

    /// Returns how many runs of units the right was granted in, unless the use is doubted.
    fn check_use(
        &mut self,
        using @ (edit @ Edit { key, .. }, units): (&Edit, &Units),
        is_late: bool,
        check: &mut Check,
        claimant: &mut Claimant,
        current: &Current,
    ) -> Result<Option<usize>, Trouble> {
        let (identity, is_from_before) = (claimant.identity, may_be_lost(key, current.topology.incarnation));
        let row = current.state.row(identity.home, key)?;
        check.may_need_word |= current.state.may_need_word(&row, units);
        let right = row.value().map(|value| codec::decode::<Right>(value));
        let right = right.transpose().map_err(Volume::State.damaged())?;
        let sizes = match &right {
            Some(right) if is_granted(using, right, identity, current) => {
                Some((right.units.ranges().len(), right.allowed_runs()))
            }
            Some(_) => never_granted(key, identity, current)?,
            None => claimant.judge(edit, units, current)?.map(|absence| {
                check.absent.insert(key.clone(), absence);
                (1, 1)
            }),
        };
        let Some((granted_runs, allowed_runs)) = sizes.or(self.is_in_custody.then_some((1, 1))) else {
            return Ok(None);
        };
        let has_hand_back = row.usage.as_ref().is_some_and(|usage| !usage.handed_back.is_empty());
        // The row is not what the device knows if some of its uses are lost or kept apart, or an operator has made one.
        let is_in_doubt = self.is_in_custody
            || is_late
            || (self.is_salvaged && right.is_none())
            || is_from_before
            || ((right.is_none() || has_hand_back) && was_released(identity, current.state)?);
        current.state.meter.count(0, granted_runs * RUN_BYTES);
        let allowed_runs = (!is_in_doubt).then_some(allowed_runs);
        // A right that another copy has had retired may have been granted in any number of runs.
        let named = check.named.add(key, right.and(allowed_runs), &Usage::default(), units);
        named.map_err(|error| error.to_string())?;
        let (row, unused) = (self.with_coming(key, row), Usage::default());
        let usage = row.usage.as_deref().unwrap_or(&unused);
        if self.is_in_custody {
            current.state.meter.count(0, usage.runs() * RUN_BYTES);
            check.read += usage.runs();
        } else {
            self.is_overscattered |= check.known.add(key, allowed_runs, usage, units).is_err();
            self.note_coming(using, (row, check.absent.get(key)), &mut check.rewritten, current)?;
        }
        Ok(Some(granted_runs))
    }
}

/// Whether a right that is here covers a use.
fn is_granted((edit, units): (&Edit, &Units), right: &Right, identity: &Identity, current: &Current) -> bool {
    // The lender is told of each sale on a right from before a restore.
    let is_told = may_be_lost(&edit.key, current.topology.incarnation);
    right.device == identity.device
        && units.is_subset(&right.units)
        && !(is_told && has_other_prints(edit, || right.prints(units)))
}

/// Every return is work for a seam, so it must come with a use.
fn check_return(Return { units, closes, .. }: &Return) -> Result<(), Trouble> {
    if *closes || !units.is_empty() { Ok(()) } else { Err("a return says nothing".into()) }
}
