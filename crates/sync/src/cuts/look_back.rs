//! One scan of a shape for its last changes, on behalf of all the devices that missed them.
//!
//! When a site's gates all come to a server at once, each needs the same few thousand rows of a list that may have a
//! million. A [pass](super::follower) for each would take the server minutes.
//!
//! The state moves on during the scan. A row that changes after it was passed is among the shape's live changes, so
//! what is found is good only if those still reach back to the cut at which the scan began.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use seamline_core::protocol::KeyedRow;
use seamline_core::{Shape, fail_point};
use seamline_store::disk::Result;
use seamline_store::{Stamp, State};

use super::changes::Changes;
use super::page::{Budget, scan_page};

pub(super) struct LookBack {
    /// It has every row that it passed which was last changed after this cut.
    pub since: Stamp,
    began: Stamp,
    through: Option<String>,
    /// By stamp, with their weights.
    found: BTreeMap<Stamp, (Vec<KeyedRow>, usize)>,
    pub bytes: usize,
}

impl LookBack {
    pub fn new(since: Stamp, now: Stamp) -> Self {
        Self { since, began: now, through: None, found: BTreeMap::new(), bytes: 0 }
    }

    /// Scans one page, spending from `budget`. It breaks at the end of the shape.
    pub fn scan(&mut self, shape: &Shape, state: &State, budget: &mut Budget) -> Result<ControlFlow<()>> {
        let Self { found, bytes, .. } = self;
        self.through =
            scan_page(shape, self.through.as_deref(), Some(self.since), state, budget, |stored| {
                let (rows, rows_bytes) = found.entry(stored.stamp).or_default();
                rows.push(Arc::new((stored.key.to_owned(), stored.decode()?)));
                *rows_bytes += stored.bytes();
                *bytes += stored.bytes();
                Ok(())
            })?;
        Ok(if self.through.is_some() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
    }

    /// Gives up the oldest cuts until the rest fit. Returns whether it had to.
    pub fn shrink_to(&mut self, bytes_max: usize) -> bool {
        let is_too_large = self.bytes > bytes_max;
        while self.bytes > bytes_max
            && let Some((stamp, (_, bytes))) = self.found.pop_first()
        {
            (self.since, self.bytes) = (stamp, self.bytes - bytes);
        }
        is_too_large
    }

    /// Adds what a finished scan has found to the shape's changes. Removals up to `horizon` may have been missed.
    pub fn finish(self, changes: &mut Changes, horizon: Stamp) {
        let older =
            self.found.iter().rev().flat_map(|(&stamp, (rows, _))| rows.iter().map(move |row| (stamp, row)));
        if changes.reaches(self.began) {
            let since =
                if fail_point!("look-back-past-horizon") { self.since } else { self.since.max(horizon) };
            changes.reach_back(since, older);
        }
    }
}

#[cfg(test)]
mod tests {
    use seamline_core::{Dot, Edit, Group, LaneId, Op, Position, ServerId, WriterId};

    use super::*;
    use seamline_store::Frontier;
    use seamline_store::storage::Database;
    use seamline_store::{Readiness, Step};

    /// Adds to a counter, in a cut of its own.
    fn add(state: &mut State, shape: &Shape, key: &str) -> Result<KeyedRow> {
        let number = state.stamp().0 + 1;
        let edits = vec![Edit { scope: shape.scope, key: key.into(), op: Op::Add(1) }];
        let group =
            Group { dot: Dot { writer: WriterId([1; 10]), sequence: number }, home: shape.scope, edits };
        let position = Position { lane: LaneId { server: ServerId(1), nonce: 1 }, number };
        Ok(state.apply(Step { position, causes: Vec::new(), groups: vec![group] })?.rows.remove(0).1.into())
    }

    #[test]
    fn a_row_that_changed_after_it_was_passed_is_never_sent_as_it_was() -> Result<()> {
        for is_change_dropped in [false, true] {
            let directory = tempfile::tempdir().unwrap();
            let mut state = State::open(Box::new(Database::open(directory.path())?), 1)?;
            let shape = Shape::new("site".parse().unwrap(), "");
            state.start_scope(shape.scope, Readiness::Replaying(Frontier::default()))?;
            state.replay(shape.scope, Vec::new(), Frontier::default())?;
            add(&mut state, &shape, "a")?;
            add(&mut state, &shape, "b")?;

            let (mut changes, mut look_back) =
                (Changes::new(state.stamp()), LookBack::new(Stamp(0), state.stamp()));
            assert!(look_back.scan(&shape, &state, &mut Budget::of(1))?.is_continue());
            changes.push(Stamp(3), &add(&mut state, &shape, "a")?);
            if is_change_dropped {
                changes.drop_oldest(Stamp(4));
            }
            assert!(look_back.scan(&shape, &state, &mut Budget::of(1000))?.is_break());
            look_back.finish(&mut changes, Stamp(0));

            assert_eq!(changes.reaches(Stamp(0)), !is_change_dropped);
            if !is_change_dropped {
                let rows = changes.since(Stamp(0), usize::MAX).rows;
                assert!(rows.iter().map(|row| (row.0.as_str(), row.1.count)).eq([("b", 1), ("a", 2)]));
            }
        }
        Ok(())
    }
}
