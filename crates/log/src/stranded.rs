//! Batches that are intact in the log, but come after one that is not.
//!
//! They do not count as held, since the log must have a batch's causes before it. Once the missing batch has been
//! fetched, they are appended again behind it. So servers whose logs are damaged in different places mend each other.

use std::collections::BTreeMap;
use std::sync::Arc;

use seamline_core::{LaneId, Position};
use seamline_store::disk::Result;
use seamline_store::{Frontier, Place};

use super::Batch;

#[derive(Default)]
pub(super) struct Stranded(BTreeMap<LaneId, Lane>);

#[derive(Default)]
struct Lane {
    /// By number.
    places: BTreeMap<u64, Place>,
    /// The cause that its next batch was last found to lack, which saves reading that batch again.
    missing: Option<Position>,
}

impl Stranded {
    pub fn add(&mut self, position: Position, place: Place) {
        self.0.entry(position.lane).or_default().places.insert(position.number, place);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The last batch of a lane, up to `last`, that is neither held nor here.
    pub fn last_missing(&self, last: Position, held: &Frontier) -> Option<Position> {
        let is_here =
            |number: &u64| self.0.get(&last.lane).is_some_and(|lane| lane.places.contains_key(number));
        let number = (held.number(last.lane) + 1..=last.number).rev().find(|number| !is_here(number))?;
        Some(Position { number, ..last })
    }

    /// A batch whose causes have all come. Forgets that one, and those that are held by now.
    pub fn next_ready(
        &mut self,
        held: &Frontier,
        read: impl Fn(Position, Place) -> Result<Arc<Batch>>,
    ) -> Result<Option<Arc<Batch>>> {
        self.0.retain(|&id, lane| {
            while lane.places.first_key_value().is_some_and(|(&number, _)| number <= held.number(id)) {
                lane.places.pop_first();
            }
            !lane.places.is_empty()
        });
        for (&id, lane) in &mut self.0 {
            let next = Position { lane: id, number: held.number(id) + 1 };
            let may_follow = lane.missing.is_none_or(|cause| held.includes(cause));
            if let Some(&place) = lane.places.get(&next.number).filter(|_| may_follow) {
                let batch = read(next, place)?;
                lane.missing = batch.missing_cause(held);
                if lane.missing.is_none() {
                    lane.places.remove(&next.number);
                    return Ok(Some(batch));
                }
            }
        }
        Ok(None)
    }

    /// Forgets those in the files before this one.
    pub fn forget_before(&mut self, file: u64) {
        self.0.values_mut().for_each(|lane| lane.places.retain(|_, place| place.file >= file));
    }
}
