//! The state's own copy of the batches that it has merged, for as long as they are above the floor.
//!
//! Servers checkpoint at different times, so a crash can leave a batch in one state alone. Its rows are no use to the hosts
//! of other scopes, which need the batch itself, and the logs may have lost that. So each step is written with its batches.
//! A state that includes a batch can then always give it back to its log, unless the floor has passed it. By then two hosts
//! of every scope have merged it.

use std::ops::ControlFlow;

use seamline_core::{Bytes, Position, codec};
use serde::de::DeserializeOwned;

use super::layout::{self, Changes};
use super::{Stamp, State};
use crate::disk::{Result, Snapshot, Volume};
use crate::frontier::Frontier;

/// What a [`State`] remembers of its copies.
#[derive(Default)]
pub(super) struct Shelf {
    /// The batches of the step that is about to be applied.
    coming: Option<Bytes>,
    /// The cut up to which this run has let go of them.
    pruned: Stamp,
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

    /// Lets go of the copies below `bound`, which must be at or below the floor. It reads none of them, however many they are.
    pub fn prune_copies(&mut self, bound: &Frontier) -> Result<()> {
        let last = bound.positions().filter_map(|position| self.history.stamp_of(position)).max();
        let Some(last) = last.filter(|&last| last > self.shelf.pruned) else { return Ok(()) };
        let pruned = std::mem::replace(&mut self.shelf.pruned, last);
        self.store.discard(&layout::copies_from(Stamp(pruned.0 + 1)), &layout::copies_from(Stamp(last.0 + 1)))
    }
}

#[cfg(test)]
#[cfg(feature = "rocksdb")]
mod tests {
    use seamline_core::{Format, LaneId, ServerId};
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;
    use crate::Step;
    use crate::storage::Database;

    fn at(nonce: u64, number: u64) -> Position {
        Position { lane: LaneId { server: ServerId(1), nonce }, number }
    }

    fn step(state: &mut State, position: Position, batches: Bytes) -> Result<()> {
        state.copy_with_next_step(batches);
        state.apply(Step { position, causes: Vec::new(), groups: Vec::new() }).map(drop)
    }

    /// Each step has three batches, and its copy is their last number. The server starts twice.
    #[test]
    fn a_copy_stays_until_the_floor_has_passed_all_of_its_step() -> Result<()> {
        let directory = tempfile::tempdir().unwrap();
        for nonce in [9, 8] {
            let database = Database::open(directory.path())?;
            let sync = database.syncer();
            let mut state = State::open(Box::new(database), 0)?;
            for number in [3, 6, 9] {
                step(&mut state, at(nonce, number), codec::encode(&vec![number]).into())?;
            }
            let mut left_above = |floor: &[Position]| {
                state.prune_copies(&floor.iter().copied().collect()).and_then(|()| sync())?;
                let mut copies = state.copies();
                let steps = std::iter::from_fn(|| copies.next_step::<u64>().transpose());
                steps.collect::<Result<Vec<_>>>().map(|steps| steps.concat())
            };
            if nonce == 9 {
                assert_eq!(left_above(&[at(9, 2), at(7, 100)])?, [3, 6, 9]);
                assert_eq!(left_above(&[at(9, 5)])?, [6, 9]);
            } else {
                // A crash took the end of the first lane from this state.
                assert_eq!(left_above(&[at(9, 20)])?, [3, 6, 9]);
                assert_eq!(left_above(&[at(9, 20), at(8, 6)])?, [9]);
            }
        }
        Ok(())
    }

    /// Each step is synced alone. The first three are of format 33.
    #[test]
    #[allow(clippy::disallowed_methods, reason = "it waits for a thread of RocksDB's")]
    fn copies_of_both_formats_are_read_in_order_and_go_once_the_floor_has_passed_them() -> Result<()> {
        let directory = tempfile::tempdir().unwrap();
        for (nonce, format) in [(0, Format::OLDEST), (1, Format::V34)] {
            let database = Database::open_at(directory.path(), format)?;
            let sync = database.syncer();
            let mut state = State::open(Box::new(database), 0)?;
            for number in 1..=3 {
                step(&mut state, at(nonce, number), codec::encode(&vec![10 * nonce + number]).into())?;
                sync()?;
            }
        }
        let database = Database::open(directory.path())?;
        let sync = database.syncer();
        let mut state = State::open(Box::new(database), 0)?;
        let left = |state: &State| {
            let mut copies = state.copies();
            let steps = std::iter::from_fn(|| copies.next_step::<u64>().transpose());
            steps.collect::<Result<Vec<_>>>().map(|steps| steps.concat())
        };
        assert_eq!(left(&state)?, [1, 2, 3, 11, 12, 13]);
        for _ in 0..600 {
            // A file that RocksDB has yet to move goes with a later rise of the floor.
            state.shelf.pruned = Stamp::default();
            state.prune_copies(&[at(1, 2)].into_iter().collect()).and_then(|()| sync())?;
            if left(&state)? == [13] {
                return Ok(());
            }
            std::thread::sleep(std::time::Duration::from_millis(100));
        }
        panic!("{:?} are left", left(&state));
    }

    #[test]
    #[allow(clippy::disallowed_methods, reason = "it waits for a thread of RocksDB's")]
    fn the_room_that_copies_took_while_the_floor_was_held_back_is_freed() -> Result<()> {
        const STEPS: u64 = 640;
        let directory = tempfile::tempdir().unwrap();
        let database = Database::open(directory.path())?;
        let sync = database.syncer();
        let mut state = State::open(Box::new(database), 0)?;
        let mebibyte: Bytes =
            (0..1u64 << 17).flat_map(|it| xxh3_64(&it.to_le_bytes()).to_le_bytes()).collect();
        (1..=STEPS).try_for_each(|number| step(&mut state, at(1, number), mebibyte.clone()))?;
        sync()?;
        // As in life, most keys that change are not copies. And each tick prunes.
        state
            .store
            .write((0..4 * STEPS).map(|row| (format!("/{row}").into(), Some(Vec::new()))).collect())?;
        (0..STEPS).try_for_each(|_| state.prune_copies(&[at(1, STEPS)].into_iter().collect()))?;
        sync()?;
        let used_mebibytes = || {
            let files = std::fs::read_dir(directory.path()).unwrap();
            files.filter_map(|file| Some(file.ok()?.metadata().ok()?.len())).sum::<u64>() >> 20
        };
        for _ in 0..1200 {
            if used_mebibytes() < STEPS / 2 {
                return Ok(());
            }
            std::thread::sleep(std::time::Duration::from_millis(100));
        }
        panic!("the state still takes {} MiB", used_mebibytes());
    }
}
