//! The state's own copy of the batches that it has merged, for as long as they are above the floor.
//!
//! Servers checkpoint at different times, so a crash can leave a batch in one state alone. Its rows are no use to the hosts
//! of other scopes, which need the batch itself, and the logs may have lost that. So each step is written with its batches.
//! A state that includes a batch can then always give it back to its log, unless the floor has passed it. By then two hosts
//! of every scope have merged it.

use std::ops::ControlFlow;

use seamline_core::{Bytes, Position, codec};
use serde::de::DeserializeOwned;

use super::State;
use super::layout::{self, Changes};
use crate::disk::{Result, Snapshot, Volume};
use crate::frontier::Frontier;

/// How much one call deletes. Each copy is read on the way.
const PRUNED_STEPS_MAX: usize = 1024;
const PRUNED_BYTES_MAX: usize = 4 << 20;

/// What a [`State`] remembers of its copies.
#[derive(Default)]
pub(super) struct Shelf {
    /// The batches of the step that is about to be applied.
    coming: Option<Bytes>,
    /// The key and the cut of the oldest copy, as last seen. A scan from further back would step over deleted keys.
    oldest: Option<(Vec<u8>, Position)>,
}

/// Reads the copies that a state had at one moment, oldest first. That is a causal order.
pub struct Copies {
    store: Box<dyn Snapshot + Send + Sync>,
    from: Vec<u8>,
}

impl Copies {
    /// The batches of the next step, if there is one.
    pub fn next_step<Batch: DeserializeOwned>(&mut self) -> Result<Option<Vec<Batch>>> {
        let mut next = None;
        self.store.scan(&self.from, &layout::copies_end(), &mut |key, value| {
            next = Some(([key, &[0]].concat(), codec::decode(value)));
            ControlFlow::Break(())
        })?;
        let Some((after, batches)) = next else { return Ok(None) };
        self.from = after;
        batches.map(Some).map_err(Volume::State.damaged())
    }
}

impl State {
    /// Has the next step written together with its batches, which are an encoded list.
    pub fn copy_with_next_step(&mut self, batches: Bytes) {
        self.shelf.coming = Some(batches);
    }

    pub(super) fn add_copy(&mut self, cut: Position, changes: &mut Changes) {
        if let Some(batches) = self.shelf.coming.take() {
            changes.set(&layout::copy(self.stamp(), cut), Some(&batches));
        }
    }

    pub fn copies(&self) -> Copies {
        Copies { store: self.store.snapshot(), from: layout::COPIES.into() }
    }

    /// Deletes some of the copies below `bound`, which must be at or below the floor.
    pub fn prune_copies(&mut self, bound: &Frontier) -> Result<()> {
        let from = match &self.shelf.oldest {
            Some((_, cut)) if !bound.includes(*cut) => return Ok(()),
            Some((key, _)) => key.clone(),
            None => layout::COPIES.into(),
        };
        let (mut changes, mut bytes, mut last) = (Changes::default(), 0, None);
        self.store.scan(&from, &layout::copies_end(), &mut |key, value| {
            let cut = layout::cut_of_copy(key);
            let is_spent = cut.as_ref().is_ok_and(|&cut| bound.includes(cut));
            last = Some(cut.map(|cut| (key.to_vec(), cut)));
            if is_spent {
                changes.set(key, None);
                bytes += value.len();
            }
            let goes_on = is_spent && changes.count() < PRUNED_STEPS_MAX && bytes < PRUNED_BYTES_MAX;
            if goes_on { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        if let Some(last) = last {
            self.shelf.oldest = Some(last?);
        }
        if changes.count() > 0 { self.store.write(changes) } else { Ok(()) }
    }
}
