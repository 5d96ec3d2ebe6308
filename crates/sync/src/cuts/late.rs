//! The marks of a device whose outbox has groups from before a restore of the cluster.
//!
//! A device takes a mark to cover all that its outbox holds before it, and deletes that. But [late](seamline_store::State) groups
//! merge in any order, and another copy of the device may have brought later ones while this copy has the only earlier
//! ones. So the device says what it holds, and is given a mark only as far as every one of those groups has been merged.
//! While a group beyond those marks may have been merged, the device gets no cut, or it would show that group's additions twice.
//!
//! A page of a detached read may be of a scope that only some of those groups edit, so no mark can say which it has. It lists them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use seamline_core::protocol::Read;
use seamline_core::{Dot, Scope, WriterId, fail_point};
use seamline_store::State;
use seamline_store::disk::Result;
use serde::{Deserialize, Serialize};

/// How many groups are looked up at a time, since a device may claim to hold any number.
const STEP_GROUPS: usize = 1024;
/// How many are looked up for one page.
const PAGE_GROUPS_MAX: u64 = 8192;

/// A device's late groups that it has not been given a mark for, in the order of its outbox.
pub(super) struct LateGroups {
    runs: Vec<(WriterId, Range<u64>)>,
    /// How many of the runs have none left.
    finished: usize,
    /// Whether none of the rest had been merged at the last look, and none of the device's groups has been since.
    is_in_order: bool,
}

/// One of the runs of a device that reads, with the groups of it that a page may lack.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct OwnRun {
    writer: WriterId,
    /// The device's home has merged those of its groups that come before this one.
    first: u64,
    /// Where the device's groups end. It says so only of a late run.
    end: Option<u64>,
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
        let doubtful = end.map_or(last, |end| last.min(end.saturating_sub(1))).saturating_sub(mark);
        if doubtful <= lookups_left {
            lookups_left -= doubtful;
            state.meter.count(doubtful as usize, 0);
            for dot in (1..=doubtful).map(|beyond| Dot { writer, sequence: mark + beyond }) {
                late.extend(state.is_merged(scope, dot)?.then_some(dot));
            }
            marks.push(Dot { writer, sequence: mark });
        } else if end.is_some() {
            return Ok(None);
        } else {
            // This copy may not have those groups at all, so no upload of its own would let it read again.
            marks.push(Dot { writer, sequence: last });
        }
    }
    Ok(Some((marks, late)))
}

impl LateGroups {
    pub fn new(writers: &[WriterId], sequences: Vec<Range<u64>>) -> Self {
        Self { runs: writers.iter().copied().zip(sequences).collect(), finished: 0, is_in_order: false }
    }

    pub fn has_run(&self, writer: WriterId) -> bool {
        self.runs[self.finished..].iter().any(|(late, _)| *late == writer)
    }

    /// What a host must know of a device's runs, late or not, to answer a read. Its cut must include this one.
    pub fn own_runs(
        &self,
        writers: &[WriterId],
        read: &Read,
        home: Scope,
        state: &State,
    ) -> Result<Vec<OwnRun>> {
        let (late, has_app_rows) = (BTreeMap::from_iter(self.runs.iter().cloned()), read.has_app_rows());
        state.meter.count(writers.len(), 0);
        let own_run = |&writer| {
            Ok(match late.get(&writer) {
                // The device lays nothing over Seamline's own rows.
                _ if !has_app_rows => OwnRun { writer, first: u64::MAX, end: None },
                Some(sequences) => OwnRun { writer, first: sequences.start, end: Some(sequences.end) },
                None => OwnRun { writer, first: state.mark(home, writer)?.saturating_add(1), end: None },
            })
        };
        writers.iter().map(own_run).collect()
    }

    /// Notes that one of the device's groups has been merged.
    pub fn note_merged(&mut self) {
        self.is_in_order = false;
    }

    /// Whether a group may have been merged that [`Self::advance`] could give no mark for. That ends as the device uploads.
    pub fn is_overtaken(&mut self, state: &State, home: Scope) -> Result<bool> {
        if !self.is_in_order {
            for (writer, sequences) in &self.runs[self.finished..] {
                if !sequences.is_empty() && state.last_merged(home, *writer)? >= sequences.start {
                    return Ok(true);
                }
            }
            self.is_in_order = true;
        }
        Ok(false)
    }

    /// Raises `marks` over the groups that have been merged. Returns false if it must be called again to finish.
    pub fn advance(
        &mut self,
        state: &State,
        home: Scope,
        marks: &mut BTreeMap<WriterId, u64>,
    ) -> Result<bool> {
        for _ in 0..STEP_GROUPS {
            let Some((writer, sequences)) = self.runs.get_mut(self.finished) else { return Ok(true) };
            if sequences.is_empty() {
                self.finished += 1;
            } else if fail_point!("late-mark-passes-unmerged")
                || state.is_merged(home, Dot { writer: *writer, sequence: sequences.start })?
            {
                marks.insert(*writer, sequences.start);
                sequences.start += 1;
            } else {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
