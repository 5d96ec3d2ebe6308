//! Decisions that are intact, although damage has taken a batch of the cut that they were made at.
//!
//! Such a decision cannot follow its cut, and to drop it would put its units on sale again. But of that cut it has used only the
//! decisions before it, and the returns that it took, each of which it names as it removes it. So it is emitted once the cut has
//! those. Without that wait, a seat could go on sale while the
//! order that was refunded still stood. A return that only closed a loan has freed nothing, and is not waited for.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use seamline_core::rights::{CLOSED_PREFIX, Loan, Return};
use seamline_core::{Edit, Group, Op, Position, Scope, Units, WriterId, codec, fail_point};
use seamline_log::Batch;
use seamline_store::disk::{Result, Volume};
use seamline_store::{Frontier, State};

use super::Post;
use super::raft::Entry;

/// The batches that this start found in the seams' log, and that the lanes' log has not been able to take.
#[derive(Default)]
pub(super) struct OrphanedBatches(pub Vec<Arc<Batch>>);

impl OrphanedBatches {
    pub fn forget(&mut self, held: &Frontier) {
        self.0.retain(|batch| !held.includes(batch.position));
    }
}

/// One seam's, by sequence number.
pub(super) struct Orphans(BTreeMap<u64, Group>);

impl Orphans {
    /// Only committed decisions are ever in a batch.
    pub fn find<'a>(
        (scope, writer): (Scope, WriterId),
        committed: impl Iterator<Item = &'a Entry>,
        batches: &OrphanedBatches,
    ) -> Result<Self> {
        let mut groups: Vec<_> = batches.0.iter().flat_map(|batch| batch.open_alone(scope)).collect();
        groups.retain(|group| group.dot.writer == writer);
        for (_, decision) in committed.filter_map(Entry::decision) {
            groups.push(codec::decode::<(Position, Group)>(decision).map_err(Volume::Seams.damaged())?.1);
        }
        Ok(Self(groups.into_iter().map(|group| (group.dot.sequence, group)).collect()))
    }

    /// Hands the lane those that follow `emitted` and may go now. Returns the last one.
    pub fn emit(&self, mut emitted: u64, post: &mut Post, state: &State) -> Result<u64> {
        while let Some(group) = self.0.get(&(emitted + 1))
            && !fail_point!("orphaned-decision-is-dropped")
            && has_all_that_it_replaces(state, group)?
        {
            tracing::warn!(scope = %group.home, dot = %group.dot, "keeping a decision whose cut is lost");
            post.groups.push_back((group.clone(), codec::encoded_len(group)));
            emitted += 1;
        }
        Ok(emitted)
    }
}

fn has_all_that_it_replaces(state: &State, group: &Group) -> Result<bool> {
    let closings: BTreeSet<_> = group.edits.iter().filter_map(key_of_closing).collect();
    for edit in group.edits.iter().filter(|edit| !closings.contains(&edit.key)) {
        for dot in edit.replaces().iter().filter(|dot| dot.writer != group.dot.writer) {
            if !state.is_merged(edit.scope, *dot)? {
                return Ok(false);
            }
        }
    }
    Ok(true)
}

/// If an edit closes a loan that has sold in full, the key of the return that asked for that. A return's key is a hash of it.
fn key_of_closing(edit: &Edit) -> Option<String> {
    let loan: Loan = match &edit.op {
        Op::Write { value, .. } if edit.key.starts_with(CLOSED_PREFIX) => codec::decode(value).ok()?,
        _ => return None,
    };
    Some(Return::new(loan.grant, Units::default(), true).key())
}
