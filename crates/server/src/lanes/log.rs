//! The batches of every lane, on this server's disk.
//!
//! A batch is appended only after all its causes. That one rule does a lot of work: whatever prefix of the log
//! survives a crash is causally whole, a synced batch has its causes synced too, and log order is a correct
//! order in which to apply batches or to hand them to a peer.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::sync::Arc;

use seamline_core::{LaneId, Position, codec};
use serde::{Deserialize, Serialize};

use super::Batch;
use crate::Action;
use crate::disk::{DiskError, Files, Result, Volume};
use crate::frontier::Frontier;
use crate::records::{Place, Records};

#[derive(Serialize, Deserialize)]
pub(super) enum Entry {
    /// All that came before. Every file opens with one, so that older files can be deleted. One that is ahead of
    /// the batches before it stands for history below the floor, which this log never had.
    Base(Frontier),
    Batch(Arc<Batch>),
}

pub(crate) struct LaneLog {
    records: Records,
    index: Index,
    /// What is held and synced, and what will be once the sync under way ends.
    durable: Frontier,
    syncing: Frontier,
    segment_bytes: u64,
}

#[derive(Default)]
struct Index {
    /// Every batch that was appended, or that a base stands for.
    held: Frontier,
    /// For each lane, the places of its latest batches, up to the last one held.
    places: BTreeMap<LaneId, VecDeque<Place>>,
    /// Each file's number, and what came before it.
    files: VecDeque<(u64, Frontier)>,
}

impl LaneLog {
    /// Calls `replay` with every entry that survived, in order.
    pub fn open(files: Box<dyn Files>, segment_bytes: u64, mut replay: impl FnMut(&Entry)) -> Result<Self> {
        let mut index = Index::default();
        let records = Records::open(Volume::Lanes, files, |place, bytes| {
            let entry = codec::decode(bytes).map_err(Volume::Lanes.damaged())?;
            match &entry {
                Entry::Base(base) => index.rebase(base, place),
                Entry::Batch(batch) if index.held.includes(batch.position) => {
                    return Err(DiskError::Damaged(Volume::Lanes, format!("it repeats {}", batch.position)));
                }
                Entry::Batch(batch) => index.add(batch.position, place),
            }
            replay(&entry);
            Ok(())
        })?;
        let (durable, syncing) = Default::default();
        let mut log = Self { records, index, durable, syncing, segment_bytes };
        log.rebase(&Frontier::default())?;
        Ok(log)
    }

    pub fn held(&self) -> &Frontier {
        &self.index.held
    }

    pub fn durable(&self) -> &Frontier {
        &self.durable
    }

    /// Whether [`Self::durable`] has come to include what was recovered.
    pub fn has_synced(&self) -> bool {
        self.records.durable() > 0
    }

    pub fn records(&self) -> &Records {
        &self.records
    }

    pub fn bytes(&self) -> u64 {
        self.records.bytes_from(0)
    }

    pub fn append(&mut self, batch: &Arc<Batch>) -> Result<()> {
        assert!(batch.follows(self.held()), "a batch is appended only after its causes");
        if self.records.current_file().1 >= self.segment_bytes {
            self.records.start_file()?;
            self.rebase(&Frontier::default())?;
        }
        let buffer = Vec::with_capacity(batch.contents.body.len() + 512);
        let place = self.records.append(&codec::encode_onto(buffer, &Entry::Batch(batch.clone())))?;
        self.index.add(batch.position, place);
        Ok(())
    }

    /// Goes on as if it held `base` too, which must be at or below the floor.
    pub fn rebase(&mut self, base: &Frontier) -> Result<()> {
        let base: Frontier = self.held().positions().chain(base.positions()).collect();
        let place = self.records.append(&codec::encode(&Entry::Base(base.clone())))?;
        self.index.rebase(&base, place);
        Ok(())
    }

    /// What the log stands for but no longer has, or never had.
    pub fn base(&self) -> Frontier {
        let kept = |lane| self.index.places.get(&lane).map_or(0, |places| places.len() as u64);
        let bases = self
            .held()
            .positions()
            .map(|Position { lane, number }| Position { lane, number: number - kept(lane) });
        bases.filter(|position| position.number > 0).collect()
    }

    /// Deletes the oldest file if `bound` covers all of it and at least `bytes_min` would be left.
    pub fn prune(&mut self, bound: &Frontier, bytes_min: u64) -> Result<()> {
        let Some((next, before)) = self.index.files.get(1) else { return Ok(()) };
        if !bound.covers(before) || self.records.bytes_from(*next) < bytes_min {
            return Ok(());
        }
        self.records.remove_before(*next)?;
        self.index.places.retain(|_, places| {
            places.drain(..places.partition_point(|place| place.file < *next));
            !places.is_empty()
        });
        self.index.files.pop_front();
        Ok(())
    }

    /// A batch that is known to be in the log.
    pub fn read(&self, position: Position) -> Result<Arc<Batch>> {
        let place = self.index.place(position).expect("the batch is in the log");
        match codec::decode(&self.records.read(place)?).map_err(Volume::Lanes.damaged())? {
            Entry::Batch(batch) if batch.position == position => Ok(batch),
            _ => Err(DiskError::Damaged(Volume::Lanes, format!("batch {position} is not in its place"))),
        }
    }

    /// The batches that `have` lacks, in log order. `None` if the log no longer reaches back that far.
    pub fn after(&self, have: &Frontier) -> Option<impl Iterator<Item = Position> + use<'_>> {
        let entry =
            |lane, number| Some(Reverse((self.index.place(Position { lane, number })?, lane, number)));
        let firsts = self.held().beyond(have).map(|last| entry(last.lane, have.number(last.lane) + 1));
        let mut heads: BinaryHeap<_> = firsts.collect::<Option<_>>()?;
        Some(std::iter::from_fn(move || {
            let Reverse((_, lane, number)) = heads.pop()?;
            heads.extend(entry(lane, number + 1));
            Some(Position { lane, number })
        }))
    }

    pub fn start_sync(&mut self) -> Option<Action> {
        self.records.start_sync().inspect(|_| self.syncing.clone_from(&self.index.held))
    }

    pub fn on_synced(&mut self) {
        self.records.on_synced();
        std::mem::swap(&mut self.durable, &mut self.syncing);
    }
}

impl Index {
    fn add(&mut self, position: Position, place: Place) {
        self.held.advance(position);
        self.places.entry(position.lane).or_default().push_back(place);
    }

    fn rebase(&mut self, base: &Frontier, place: Place) {
        if self.files.back().is_none_or(|(file, _)| *file < place.file) {
            self.files.push_back((place.file, base.clone()));
        }
        for position in base.positions() {
            if !self.held.includes(position) {
                self.places.remove(&position.lane);
                self.held.advance(position);
            }
        }
    }

    fn place(&self, position: Position) -> Option<Place> {
        let places = self.places.get(&position.lane)?;
        let from_the_end = self.held.number(position.lane).checked_sub(position.number)?;
        places.iter().nth_back(usize::try_from(from_the_end).ok()?).copied()
    }
}

#[cfg(test)]
#[cfg(feature = "shell")]
mod tests {
    use seamline_core::ServerId;

    use super::*;
    use crate::storage::Folder;

    #[test]
    fn a_log_that_repeats_a_batch_is_damaged() -> Result<()> {
        let directory = tempfile::tempdir().unwrap();
        let open = || LaneLog::open(Box::new(Folder::open(directory.path().into())?), 1 << 20, |_| {});
        let position = Position { lane: LaneId { server: ServerId(1), nonce: 1 }, number: 1 };
        let batch = Arc::new(Batch { position, after: Vec::new(), contents: Default::default() });
        let mut log = open()?;
        log.append(&batch)?;
        log.records.append(&codec::encode(&Entry::Batch(batch)))?;
        drop(log);
        assert!(matches!(open(), Err(DiskError::Damaged(Volume::Lanes, _))));
        Ok(())
    }
}
