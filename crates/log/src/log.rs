//! The batches of every lane, on this server's disk.
//!
//! A batch is appended only after all its causes. That one rule does a lot of work: whatever prefix of the log
//! survives a crash is causally whole, a synced batch has its causes synced too, and log order is a correct
//! order in which to apply batches or to hand them to a peer. Damage in the middle does not break the rule: what
//! depends on a lost batch is [stranded](super::stranded) until that has been fetched.
//!
//! A link of a [chain](super::chain) is appended only after all of that chain, so every batch in the log can be read.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;

use seamline_core::{LaneId, Position, codec, fail_point, invariant};
use seamline_store::disk::{DiskError, Files, Result, Volume};
use seamline_store::{Frontier, Place, Records, Spot};
use serde::{Deserialize, Serialize};

use super::Batch;
use super::chain::{Piece, continued_by};
use super::stranded::Stranded;

/// How many more files than its size calls for a log may have because of erasures.
const SHORT_FILES_MAX: u64 = 64;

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
    /// The lanes of which a link has come, while the log has had no chain that it could continue.
    headless: BTreeSet<LaneId>,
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
    /// The numbers that each of its chains spans, oldest first.
    chains: BTreeMap<LaneId, VecDeque<RangeInclusive<u64>>>,
    /// The files at which the log could begin, each with what came before it.
    files: VecDeque<(u64, Frontier)>,
}

impl LaneLog {
    /// Calls `replay` with every entry that counts, in order.
    pub fn open(files: Box<dyn Files>, segment_bytes: u64, mut replay: impl FnMut(&Entry)) -> Result<Self> {
        let (mut index, mut stranded, mut noted) = (Index::default(), Stranded::default(), Vec::new());
        let mut has_loss = false;
        let records = Records::open(Volume::Lanes, files, |record| {
            let entry = match codec::decode(record.body).map_err(Volume::Lanes.damaged())? {
                // Its head has been pruned, and so it counts as pruned itself.
                Entry::Batch(batch) if batch.follows(&index.held) && !index.has_lead_in(&batch) => {
                    Entry::Skip(Frontier::from_iter([batch.position]))
                }
                entry => entry,
            };
            has_loss |= record.is_after_loss && !fail_point!("base-hides-lost-batches");
            match &entry {
                // It would pass over what was lost, which a peer may well have.
                Entry::Base(base) if has_loss && !index.held.covers(base) => return Ok(()),
                Entry::Base(base) => index.rebase(base, record.place),
                Entry::Skip(base) => index.skip_to(base),
                Entry::Batch(batch) if batch.follows(&index.held) => index.add(batch, record.place),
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
        let (headless, durable, syncing) = Default::default();
        let mut log = Self { records, index, stranded, headless, new_gap, durable, syncing, segment_bytes };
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

    /// Whether a batch can be appended now. If its lane lacks a head, later pulls ask for one.
    pub fn admits(&mut self, batch: &Batch) -> bool {
        if continued_by(batch).is_some() && !self.index.chains.contains_key(&batch.position.lane) {
            self.headless.insert(batch.position.lane);
        }
        batch.follows(self.held()) && self.index.has_lead_in(batch)
    }

    /// The lanes whose next link must come as a head.
    pub fn headless(&self) -> &BTreeSet<LaneId> {
        &self.headless
    }

    /// The batches between a link in the log and the head of its chain, with that head, but for those up to `known`.
    pub fn lead_in(&self, link: Position, known: u64) -> Result<Vec<Arc<Batch>>> {
        let head = *self.index.chain_at(link).expect("a link in the log has its chain there").start();
        (head.max(known + 1)..link.number).map(|number| self.read(Position { number, ..link })).collect()
    }

    /// As much of `bound` as the log held just before the head of any chain that goes on beyond `bound`.
    pub fn short_of_heads(&self, bound: &Frontier) -> Frontier {
        let head_of = |last: Position| {
            let chain = self.index.chain_at(last).filter(|chain| *chain.end() > last.number)?;
            self.index.place(Position { number: *chain.start(), ..last })
        };
        let Some(first_head) = bound.positions().filter_map(head_of).min() else {
            return bound.meet(self.held());
        };
        let before = |Position { lane, number }| {
            let places = self.index.places.get(&lane);
            let later =
                places.map_or(0, |places| places.len() - places.partition_point(|&it| it < first_head));
            Position { lane, number: number - later as u64 }
        };
        bound.meet(&self.held().positions().map(before).collect())
    }

    /// A stranded batch whose causes have all come.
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
        assert!(self.index.has_lead_in(batch), "a link is appended only after its chain");
        if Piece::of(batch).is_some() {
            self.headless.remove(&batch.position.lane);
        }
        if self.records.current_file().1 >= self.segment_bytes {
            self.records.start_file()?;
            self.append_base()?;
        }
        let buffer = Vec::with_capacity(batch.contents.body.len() + 512);
        let place = self.records.append(&codec::encode_onto(buffer, &Entry::Batch(batch.clone())))?;
        self.index.add(batch, place);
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

    /// Whether the log holds a batch, and still has a file that was begun before it.
    pub fn has_file_from_before(&self, batch: Position) -> bool {
        self.held().includes(batch)
            && self.index.files.front().is_some_and(|(_, before)| !before.includes(batch))
    }

    /// Begins a new file, unless one has been begun since a batch that the log holds.
    pub fn end_file_after(&mut self, batch: Position) -> Result<()> {
        let files = &self.index.files;
        let is_ended = files.back().is_some_and(|(_, before)| before.includes(batch));
        if is_ended || files.len() as u64 > self.bytes() / self.segment_bytes + SHORT_FILES_MAX {
            return Ok(());
        }
        self.records.start_file()?;
        self.append_base()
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
        let is_spent = bound.covers(before)
            && (self.short_of_heads(bound).covers(before) || fail_point!("head-is-pruned-before-its-links"));
        if !is_next_durable || !is_spent || self.records.bytes_from(*next) < bytes_min {
            return Ok(());
        }
        let next = *next;
        self.records.remove_before(next)?;
        self.index.forget_before(next);
        self.stranded.forget_before(next);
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
    fn add(&mut self, batch: &Batch, place: Place) {
        let Position { lane, number } = batch.position;
        self.held.advance(batch.position);
        self.places.entry(lane).or_default().push_back(place);
        if let Some(piece) = Piece::of(batch) {
            let chains = self.chains.entry(lane).or_default();
            let continued = piece.gap.and_then(|_| chains.pop_back());
            chains.push_back(continued.map_or(number, |chain| *chain.start())..=number);
        }
    }

    /// Whether a batch is no link, or continues the last chain of its lane.
    fn has_lead_in(&self, batch: &Batch) -> bool {
        let last = || Some(*self.chains.get(&batch.position.lane)?.back()?.end());
        continued_by(batch).is_none_or(|previous| Some(previous) == last())
    }

    fn chain_at(&self, Position { lane, number }: Position) -> Option<&RangeInclusive<u64>> {
        let chains = self.chains.get(&lane)?;
        chains.get(chains.partition_point(|chain| *chain.end() < number)).filter(|it| it.contains(&number))
    }

    /// Forgets the batches in the files before this one, and the rest of any chain that begins there.
    fn forget_before(&mut self, file: u64) {
        self.files.retain(|(other, _)| *other >= file);
        self.places.retain(|lane, places| {
            let base = self.held.number(*lane) - places.len() as u64;
            let mut last_gone = base + places.partition_point(|place| place.file < file) as u64;
            if let Some(chains) = self.chains.get_mut(lane) {
                let mut headless =
                    chains.drain(..chains.partition_point(|chain| *chain.start() <= last_gone));
                last_gone = headless.next_back().map_or(last_gone, |chain| last_gone.max(*chain.end()));
            }
            places.drain(..(last_gone - base) as usize);
            !places.is_empty()
        });
        self.chains.retain(|_, chains| !chains.is_empty());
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
                self.chains.remove(&position.lane);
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
