//! The marks of a device whose outbox has groups from before a restore of the cluster.
//!
//! A device takes a mark to cover all that its outbox holds before it, and deletes that. But [late](seamline_store::State) groups
//! merge in any order, and another copy of the device may have brought later ones while this copy has the only earlier
//! ones. So the device says what it holds, and is given a mark only as far as every one of those groups has been merged.
//! The device gets no cut until all are. Nor does it while a group beyond its marks may have been merged, or it would show that
//! group's additions twice.
//!
//! That holds for a copy that has not started over too. Its runs are *timely*: it uploads each in order, which raises the
//! run's mark. But a repeat raises none if a stand-in has taken its place, so an ended run is marked once all of it is merged.
//!
//! A page of a detached read may be of a scope that only some of those groups edit, so no mark can say which it has. It lists them.

use std::collections::{BTreeMap, BTreeSet};
use std::iter;
use std::ops::Range;

use seamline_core::protocol::Read;
use seamline_core::{Dot, Scope, WriterId, fail_point};
use seamline_store::State;
use seamline_store::disk::Result;
use serde::{Deserialize, Serialize};

/// How many groups are looked up at a time, since a device may claim to hold any number.
const STEP_GROUPS: usize = 1024;
/// Enough for all the runs that a greeting can name, each of which takes two lookups if it came on time.
const GREETING_STEPS: usize = 3;
/// How many are looked up for one page.
const PAGE_GROUPS_MAX: u64 = 8192;

/// A device's late groups that it has not been given a mark for, in the order of its outbox.
pub(super) struct LateGroups {
    runs: Vec<(WriterId, Range<u64>)>,
    /// How many of the runs have none left.
    finished: usize,
    /// Whether none of the rest had been merged at the last look, and none of the device's groups has been since.
    is_in_order: bool,
    /// The device's other runs, which come after those.
    timely: Vec<TimelyRun>,
    /// Whether a late group of one of them may have been merged beyond its mark.
    is_timely_in_doubt: bool,
}

struct TimelyRun {
    writer: WriterId,
    /// The groups before this one are known to be merged. It moves only while the run is overtaken.
    next: u64,
    /// Where the device's groups end.
    end: u64,
}

/// One of the runs of a device that reads, with the groups of it that a page may lack.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct OwnRun {
    writer: WriterId,
    /// The device's home has merged those of its groups that come before this one.
    first: u64,
    /// Where the device's groups end.
    end: u64,
}

/// A page's marks, and the late groups that it has beyond them. None if there are too many to look up, which passes as the
/// device uploads its own.
pub(super) fn merged_of(
    runs: &[OwnRun],
    scope: Scope,
    state: &State,
) -> Result<Option<(Vec<Dot>, BTreeSet<Dot>)>> {
    let (mut marks, mut late, mut lookups_left) = (Vec::new(), BTreeSet::new(), PAGE_GROUPS_MAX);
    for &OwnRun { writer, first, end } in runs {
        let last = state.last_merged(scope, writer)?;
        let mark = state.mark(scope, writer)?.max(first.saturating_sub(1)).min(last);
        let doubtful = last.min(end.saturating_sub(1)).saturating_sub(mark);
        let Some(left) = lookups_left.checked_sub(doubtful) else { return Ok(None) };
        lookups_left = left;
        state.meter.count(doubtful as usize, 0);
        for dot in (1..=doubtful).map(|beyond| Dot { writer, sequence: mark + beyond }) {
            late.extend(state.is_merged(scope, dot)?.then_some(dot));
        }
        marks.push(Dot { writer, sequence: mark });
    }
    Ok(Some((marks, late)))
}

/// The marks of the late groups that a greeting names, for a session that gets no cuts. They stop one group short, since
/// such a device goes on only at a receipt.
pub(crate) fn marks_to_skip(
    writers: &[WriterId],
    sequences: &[Range<u64>],
    home: Scope,
    state: &State,
) -> Result<Vec<Dot>> {
    let (mut late, mut marks) = (LateGroups::new(writers, sequences.to_vec(), &[]), BTreeMap::new());
    for _ in 0..GREETING_STEPS {
        if late.advance(state, home, &mut marks)? {
            break;
        }
    }
    Ok(marks.into_iter().map(|(writer, mark)| Dot { writer, sequence: mark.saturating_sub(1) }).collect())
}

impl LateGroups {
    /// Takes what a greeting says of its runs.
    pub fn new(writers: &[WriterId], sequences: Vec<Range<u64>>, ends: &[u64]) -> Self {
        let ends = ends.iter().copied().chain(iter::repeat(u64::MAX));
        let timely = writers.iter().skip(sequences.len()).zip(ends);
        Self {
            timely: timely.map(|(&writer, end)| TimelyRun { writer, next: 1, end }).collect(),
            is_timely_in_doubt: true,
            runs: writers.iter().copied().zip(sequences).collect(),
            finished: 0,
            is_in_order: false,
        }
    }

    /// As of the last [`Self::advance`].
    pub fn are_all_merged(&self) -> bool {
        self.finished == self.runs.len()
    }

    /// Whether the late groups are merged, and the last group of each other run that has ended.
    pub fn has_ended_runs(&self, home: Scope, state: &State) -> Result<bool> {
        for run in self.timely.iter().filter(|run| (2..u64::MAX).contains(&run.end)) {
            if !state.is_merged(home, Dot { writer: run.writer, sequence: run.end - 1 })? {
                return Ok(false);
            }
        }
        Ok(self.are_all_merged())
    }

    pub fn has_run(&self, writer: WriterId) -> bool {
        self.runs[self.finished..].iter().any(|(late, _)| *late == writer)
    }

    /// What a host must know of a device's runs, late or not, to answer a read. Its cut must include this one.
    pub fn own_runs(&self, read: &Read, home: Scope, state: &State) -> Result<Vec<OwnRun>> {
        state.meter.count(self.runs.len() + self.timely.len(), 0);
        let mut runs = Vec::new();
        for (writer, sequences) in &self.runs {
            runs.push(OwnRun { writer: *writer, first: sequences.start, end: sequences.end });
        }
        for &TimelyRun { writer, next, end } in &self.timely {
            runs.push(OwnRun { writer, first: next.max(state.mark(home, writer)?.saturating_add(1)), end });
        }
        // The device lays nothing over Seamline's own rows.
        if !read.has_app_rows() {
            runs.iter_mut().for_each(|run| run.first = u64::MAX);
        }
        Ok(runs)
    }

    /// Notes that one of the device's groups has been merged.
    pub fn note_merged(&mut self, is_late: bool) {
        self.is_in_order = false;
        self.is_timely_in_doubt |= is_late;
    }

    /// Whether a group may have been merged that `marks` can give no mark for. That ends as the device uploads.
    pub fn is_overtaken(
        &mut self,
        state: &State,
        home: Scope,
        marks: &mut BTreeMap<WriterId, u64>,
    ) -> Result<bool> {
        if !self.is_in_order {
            for (writer, sequences) in &self.runs[self.finished..] {
                if !sequences.is_empty() && state.last_merged(home, *writer)? >= sequences.start {
                    return Ok(true);
                }
            }
            self.is_in_order = true;
        }
        self.is_timely_in_doubt = self.is_timely_in_doubt && self.is_timely_overtaken(state, home, marks)?;
        Ok(self.is_timely_in_doubt)
    }

    fn is_timely_overtaken(
        &mut self,
        state: &State,
        home: Scope,
        marks: &mut BTreeMap<WriterId, u64>,
    ) -> Result<bool> {
        // A mark covers the runs before its own too.
        let mut lookups_left = if self.finished == self.runs.len() { STEP_GROUPS } else { 0 };
        for TimelyRun { writer, next, end } in &mut self.timely {
            let unmarked = state.mark(home, *writer)?.saturating_add(1);
            if unmarked.max(*next) >= *end {
                continue;
            }
            if state.last_merged(home, *writer)? < unmarked {
                lookups_left = 0;
                continue;
            }
            *next = unmarked.max(*next);
            while next < end {
                if lookups_left == 0 || !state.is_merged(home, Dot { writer: *writer, sequence: *next })? {
                    return Ok(true);
                }
                lookups_left -= 1;
                *next += 1;
            }
            marks.insert(*writer, *end - 1);
        }
        Ok(false)
    }

    /// Waits for no run before one that has a mark. The device takes that to cover them, and would never upload them.
    ///
    /// They can lack a group only after a salvage, which has stood in for one that the device had given up.
    fn pass_covered(&mut self, marks: &BTreeMap<WriterId, u64>) {
        if self.finished == self.runs.len() && !self.is_timely_in_doubt {
            return;
        }
        let Some(marked) = self.timely.iter().rposition(|run| marks.contains_key(&run.writer)) else {
            return;
        };
        self.timely[..marked].iter_mut().for_each(|run| run.next = run.end);
        self.runs.iter_mut().for_each(|(_, sequences)| sequences.start = sequences.end);
        self.finished = self.runs.len();
    }

    /// Raises `marks` over the groups that have been merged. Returns false if it must be called again to finish.
    pub fn advance(
        &mut self,
        state: &State,
        home: Scope,
        marks: &mut BTreeMap<WriterId, u64>,
    ) -> Result<bool> {
        self.pass_covered(marks);
        for _ in 0..STEP_GROUPS {
            let Some((writer, sequences)) = self.runs.get_mut(self.finished) else { return Ok(true) };
            if sequences.is_empty() {
                self.finished += 1;
            } else if fail_point!("late-mark-passes-unmerged")
                || state.is_merged(home, Dot { writer: *writer, sequence: sequences.start })?
            {
                // A device may offer days of groups that came on time, and their mark passes them all in one step.
                let last = state.mark(home, *writer)?.clamp(sequences.start, sequences.end - 1);
                marks.insert(*writer, last);
                sequences.start = last + 1;
            } else {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
