//! The batches of every lane, on this server's disk.
//!
//! A batch is appended only after all its causes. That one rule does a lot of work: whatever prefix of the log
//! survives a crash is causally whole, a synced batch has its causes synced too, and log order is a correct
//! order in which to apply batches or to hand them to a peer. Damage in the middle does not break the rule: what
//! depends on a lost batch is [stranded](super::stranded) until that has been fetched.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::sync::Arc;

use seamline_core::{LaneId, Position, codec, fail_point, invariant};
use seamline_store::disk::{DiskError, Files, Result, Volume};
use seamline_store::{Frontier, Place, Records, Spot};
use serde::{Deserialize, Serialize};

use super::Batch;
use super::stranded::Stranded;

#[derive(Serialize, Deserialize)]
pub(super) enum Entry {
    /// All that came before. Every file opens with one, so that older files can be deleted.
    Base(Frontier),
    Batch(Arc<Batch>),
    /// Stands for history that this log does without, because it is below the floor or lost.
    Skip(Frontier),
    /// The gaps that have been reported.
    Noted(Vec<Spot>),
}

pub(crate) struct LaneLog {
    records: Records,
    index: Index,
    stranded: Stranded,
    /// A gap that no earlier start had found.
    new_gap: Option<Spot>,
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
    /// The files at which the log could begin, each with what came before it.
    files: VecDeque<(u64, Frontier)>,
}

impl LaneLog {
    /// Calls `replay` with every entry that counts, in order.
    pub fn open(files: Box<dyn Files>, segment_bytes: u64, mut replay: impl FnMut(&Entry)) -> Result<Self> {
        let (mut index, mut stranded, mut noted) = (Index::default(), Stranded::default(), Vec::new());
        let mut has_loss = false;
        let records = Records::open(Volume::Lanes, files, |record| {
            let entry = codec::decode(record.body).map_err(Volume::Lanes.damaged())?;
            has_loss |= record.is_after_loss && !fail_point!("base-hides-lost-batches");
            match &entry {
                // It would pass over what was lost, which a peer may well have.
                Entry::Base(base) if has_loss && !index.held.covers(base) => return Ok(()),
                Entry::Base(base) => index.rebase(base, record.place),
                Entry::Skip(base) => index.skip_to(base),
                Entry::Batch(batch) if batch.follows(&index.held) => index.add(batch.position, record.place),
                Entry::Batch(batch) => {
                    stranded.add(batch.position, record.place);
                    return Ok(());
                }
                Entry::Noted(gaps) => noted.clone_from(gaps),
            }
            replay(&entry);
            Ok(())
        })?;
        let new_gap = records.gaps().find(|gap| !noted.contains(gap));
        let (durable, syncing) = Default::default();
        let mut log = Self { records, index, stranded, new_gap, durable, syncing, segment_bytes };
        log.append_base()?;
        if new_gap.is_some() {
            log.records.append(&codec::encode(&Entry::Noted(log.records.gaps().collect())))?;
        }
        Ok(log)
    }

    pub fn new_damage(&self) -> Option<DiskError> {
        self.new_gap.map(|gap| self.records.damage_at(gap))
    }

    pub fn has_stranded(&self) -> bool {
        !self.stranded.is_empty()
    }

    /// A stranded batch that can now be appended.
    pub fn next_stranded(&mut self) -> Result<Option<Arc<Batch>>> {
        self.stranded.next_ready(&self.index.held, |position, place| read(&self.records, position, place))
    }

    /// For each lane, the last batch within `frontier` that is neither held nor stranded.
    pub fn last_missing(&self, frontier: &Frontier) -> Frontier {
        frontier.positions().filter_map(|last| self.stranded.last_missing(last, self.held())).collect()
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
            self.append_base()?;
        }
        let buffer = Vec::with_capacity(batch.contents.body.len() + 512);
        let place = self.records.append(&codec::encode_onto(buffer, &Entry::Batch(batch.clone())))?;
        self.index.add(batch.position, place);
        Ok(())
    }

    fn append_base(&mut self) -> Result<()> {
        let base = self.held().clone();
        let place = self.records.append(&codec::encode(&Entry::Base(base.clone())))?;
        self.index.rebase(&base, place);
        Ok(())
    }

    /// Goes on as if it held `base` too.
    pub fn skip_to(&mut self, base: &Frontier) -> Result<()> {
        self.records.append(&codec::encode(&Entry::Skip(base.clone())))?;
        self.index.skip_to(base);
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
        if self.records.is_removing()? {
            return Ok(());
        }
        let oldest = self.records.oldest_file();
        let Some((next, before)) = self.index.files.iter().find(|(file, _)| *file > oldest) else {
            return Ok(());
        };
        // A durable batch beyond the next file's base shows that no crash can take that file away.
        let is_next_durable = !before.covers(&self.durable);
        if !is_next_durable || !bound.covers(before) || self.records.bytes_from(*next) < bytes_min {
            return Ok(());
        }
        self.records.remove_before(*next)?;
        self.index.places.retain(|_, places| {
            places.drain(..places.partition_point(|place| place.file < *next));
            !places.is_empty()
        });
        self.stranded.forget_before(*next);
        let next = *next;
        self.index.files.retain(|(file, _)| *file >= next);
        Ok(())
    }

    /// A batch that is known to be in the log.
    pub fn read(&self, position: Position) -> Result<Arc<Batch>> {
        read(&self.records, position, self.index.place(position).expect("the batch is in the log"))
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

    pub fn start_sync(&mut self) -> Option<Volume> {
        self.records.start_sync().inspect(|_| self.syncing.clone_from(&self.index.held))
    }

    pub fn on_synced(&mut self) {
        self.records.on_synced();
        invariant!(self.syncing.covers(&self.durable), "what is durable only grows");
        std::mem::swap(&mut self.durable, &mut self.syncing);
    }
}

fn read(records: &Records, position: Position, place: Place) -> Result<Arc<Batch>> {
    match codec::decode(&records.read(place)?).map_err(Volume::Lanes.damaged())? {
        Entry::Batch(batch) if batch.position == position => Ok(batch),
        _ => Err(DiskError::Damaged(Volume::Lanes, format!("batch {position} is not in its place"))),
    }
}

impl Index {
    fn add(&mut self, position: Position, place: Place) {
        self.held.advance(position);
        self.places.entry(position.lane).or_default().push_back(place);
    }

    fn rebase(&mut self, base: &Frontier, place: Place) {
        self.skip_to(base);
        if place.opens_file() {
            self.files.push_back((place.file, self.held.clone()));
        }
    }

    fn skip_to(&mut self, base: &Frontier) {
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
mod tests {
    use seamline_core::ServerId;

    use super::*;
    use seamline_store::storage::Folder;

    #[test]
    fn a_batch_that_was_appended_again_counts_once() -> Result<()> {
        let directory = tempfile::tempdir().unwrap();
        let open = || LaneLog::open(Box::new(Folder::open(directory.path().into())?), 1 << 20, |_| {});
        let position = Position { lane: LaneId { server: ServerId(1), nonce: 1 }, number: 1 };
        let batch = Arc::new(Batch { position, after: Vec::new(), contents: Default::default() });
        let mut log = open()?;
        log.append(&batch)?;
        log.records.append(&codec::encode(&Entry::Batch(batch)))?;
        drop(log);
        let mut log = open()?;
        assert_eq!(Vec::from_iter(log.after(&Frontier::default()).unwrap()), [position]);
        assert!(log.next_stranded()?.is_none() && !log.has_stranded());
        Ok(())
    }
}
