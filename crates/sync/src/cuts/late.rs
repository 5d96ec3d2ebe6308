//! The marks of a device whose outbox has groups from before a restore of the cluster.
//!
//! A device takes a mark to cover all that its outbox holds before it, and deletes that. But [late](seamline_store::State) groups
//! merge in any order, and another copy of the device may have brought later ones while this copy has the only earlier
//! ones. So the device says what it holds, and is given a mark only as far as every one of those groups has been merged.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use seamline_core::{Dot, Scope, WriterId, fail_point};
use seamline_store::State;
use seamline_store::disk::Result;

/// How many groups are looked up at a time, since a device may claim to hold any number.
const STEP_GROUPS: usize = 1024;

/// A device's late groups that it has not been given a mark for, in the order of its outbox.
pub(super) struct LateGroups(VecDeque<(WriterId, Range<u64>)>);

impl LateGroups {
    pub fn new(writers: &[WriterId], sequences: Vec<Range<u64>>) -> Self {
        Self(writers.iter().copied().zip(sequences).collect())
    }

    pub fn has_run(&self, writer: WriterId) -> bool {
        self.0.iter().any(|(late, _)| *late == writer)
    }

    /// Raises `marks` over the groups that have been merged. Returns false if it must be called again to finish.
    pub fn advance(
        &mut self,
        state: &State,
        home: Scope,
        marks: &mut BTreeMap<WriterId, u64>,
    ) -> Result<bool> {
        for _ in 0..STEP_GROUPS {
            let Some((writer, sequences)) = self.0.front_mut() else { return Ok(true) };
            if sequences.is_empty() {
                self.0.pop_front();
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
