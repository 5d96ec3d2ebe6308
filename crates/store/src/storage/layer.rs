//! The latest changes to the state, in memory.
//!
//! Most of what a server writes is soon read and written again: marks, rights, items, loans. Here a key is kept
//! once however often it changes, and RocksDB later gets only its last value.
//!
//! A layer is made of [shards](super::shard), which have no key in common, so the hands can write to them side by side.
//! The writer does not wait for that. Whoever next looks at a shard first ends its write, so every reader sees a write whole.

use std::cell::Cell;
use std::hint::black_box;
use std::ops::{ControlFlow, Deref, Range};
use std::sync::{Arc, Mutex, OnceLock};

use super::hash::KeyHash;
use super::shard::Shard;
use crate::crew::{Crew, Task};
use crate::disk::{Changes, Result, Snapshot, Visit};
use crate::state::layout::{self, SHARDS};

/// The size at which a layer is full.
pub(super) const BYTES_MAX: usize = 48 << 20;
/// A hand is woken for each so many changes, which take several times as long as that does.
const SHARED_CHANGES_MIN: usize = 400;

/// Changes to lay over an older map. A key with no value is deleted.
#[derive(Default)]
pub(super) struct Layer {
    shards: [Written; SHARDS],
    /// Its size before the write that may be under way, and all that this can add.
    bytes: usize,
    /// Ranges that have no keys but this layer's. RocksDB is told of each at once, and not of each key that was deleted.
    pub emptied: Vec<Range<Vec<u8>>>,
}

/// A shard, which is only ever seen with its last write done.
#[derive(Default)]
struct Written {
    shard: OnceLock<Shard>,
    write: Mutex<Option<Task<Shard>>>,
}

impl Deref for Written {
    type Target = Shard;

    fn deref(&self) -> &Shard {
        self.shard.get_or_init(|| {
            let write = self.write.lock().expect("nothing panics while it takes a task").take();
            write.map(Task::finish).unwrap_or_default()
        })
    }
}

impl Written {
    fn get_mut(&mut self) -> &mut Shard {
        let _: &Shard = self;
        self.shard.get_mut().expect("it has just been looked at")
    }
}

impl Layer {
    pub fn set(&mut self, key: &[u8], value: Option<&[u8]>) {
        self.set_in(layout::shard_of(key), key, value);
    }

    fn set_in(&mut self, index: usize, key: &[u8], value: Option<&[u8]>) {
        let shard = self.shards[index].get_mut();
        let before = shard.bytes();
        shard.set(key, value);
        self.bytes += shard.bytes() - before;
    }

    pub fn write(&mut self, changes: Changes, crew: &Crew) {
        let hands = changes.count() / SHARED_CHANGES_MIN;
        if hands == 0 || !crew.has_hands() {
            changes.in_shards(|_| true).for_each(|(index, key, value)| self.set_in(index, key, value));
            return self.tidy(crew);
        }
        self.bytes =
            self.shards.iter().map(|shard| shard.bytes()).sum::<usize>() + Shard::bytes_for(&changes);
        let is_due = |&index: &usize| changes.count_in(index) > 0 || self.shards[index].has_many_loose_keys();
        let indexes = Vec::from_iter((0..SHARDS).filter(is_due));
        self.hand_out(indexes, Arc::new(changes), (crew, hands));
    }

    /// Leaves it to a hand where that is much work.
    fn tidy(&mut self, crew: &Crew) {
        let mut untidy = Vec::new();
        for (index, shard) in self.shards.iter_mut().map(Written::get_mut).enumerate() {
            if shard.has_many_loose_keys() && crew.has_hands() { untidy.push(index) } else { shard.tidy() }
        }
        if !untidy.is_empty() {
            self.hand_out(untidy, Arc::default(), (crew, 1));
        }
    }

    /// Has some shards written and tidied before they are next seen.
    fn hand_out(&mut self, indexes: Vec<usize>, changes: Arc<Changes>, (crew, hands): (&Crew, usize)) {
        let tasks = Vec::from_iter(indexes.iter().map(|&index| {
            let changes = changes.clone();
            let mut shard = self.shards[index].shard.take().expect("it has just been looked at");
            Task::new(move || {
                changes.in_shards(|other| other == index).for_each(|(_, key, value)| shard.set(key, value));
                shard.tidy();
                shard
            })
        }));
        crew.share(&tasks, hands);
        for (index, task) in indexes.into_iter().zip(tasks) {
            self.shards[index].write = Mutex::new(Some(task));
        }
    }

    /// Ends the write that may be under way, so that a thread which gives way to others is never waited for in it.
    pub fn finish_writing(&self) {
        self.shards.iter().for_each(|written| _ = written.deref());
    }

    /// An empty layer in this one's memory.
    pub fn recycle(mut self) -> Self {
        self.shards.iter_mut().for_each(|shard| shard.get_mut().recycle());
        Self { shards: self.shards, ..Self::default() }
    }

    /// Notes that a range has no keys now, here or below.
    pub fn note_emptied(&mut self, range: Range<Vec<u8>>) {
        match self.emptied.iter_mut().find(|known| known.start <= range.start && range.start <= known.end) {
            Some(known) => known.end = range.end.max(std::mem::take(&mut known.end)),
            None => self.emptied.push(range),
        }
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn is_full(&self) -> bool {
        self.bytes() > BYTES_MAX
    }

    /// All its changes. Those of each shard are in order.
    pub fn changes(&self) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> {
        self.shards.iter().flat_map(|shard| shard.changes(&[], None))
    }

    /// Brings what is here of some keys, each with its shard, into the cache. Each loop is short, so that its misses overlap.
    pub fn prefetch(&self, keys: &[(usize, KeyHash)]) {
        let found = keys.iter().filter_map(|&(shard, hash)| Some((shard, self.shards[shard].guess(hash)?)));
        let found = Vec::from_iter(found);
        let values =
            Vec::from_iter(found.iter().map(|&(shard, key)| (shard, self.shards[shard].start_of_value(key))));
        let starts = found.iter().map(|&(shard, key)| (shard, key.start)).chain(values);
        black_box(starts.fold(0, |all, (shard, start)| all ^ self.shards[shard].byte_at(start)));
    }
}

/// The latest change to a key, if any of the layers has one. The last layer is the newest.
pub(super) fn latest(layers: &[Arc<Layer>], key: &[u8], hash: KeyHash) -> Option<Option<Vec<u8>>> {
    let shard = layout::shard_of(key);
    layers.iter().rev().find_map(|layer| Some(layer.shards[shard].get(key, hash)?.map(Vec::from)))
}

/// Scans a map through some layers, and counts the layers' deletions that it meets.
pub(super) fn scan(
    (base, layers): (&dyn Snapshot, &[Arc<Layer>]),
    (from, to): (&[u8], &[u8]),
    skipped_keys: &Cell<usize>,
    visit: Visit<'_>,
) -> Result<()> {
    let chosen = layout::shards_between(from, to);
    let shards = layers.iter().flat_map(|layer| &layer.shards[chosen.clone()]);
    let shards = Vec::from_iter(shards.map(Written::deref).filter(|shard| shard.bytes() > 0));
    scan_through((base, &shards), (from, to), skipped_keys, visit)
}

fn scan_through(
    (base, shards): (&dyn Snapshot, &[&Shard]),
    (from, to): (&[u8], &[u8]),
    skipped_keys: &Cell<usize>,
    visit: Visit<'_>,
) -> Result<()> {
    let Some((top, shards)) = shards.split_last() else { return base.scan(from, to, visit) };
    let mut changes = top.changes(from, Some(to)).peekable();
    if changes.peek().is_none() {
        return scan_through((base, shards), (from, to), skipped_keys, visit);
    }
    let mut offer = |(key, value): (&[u8], Option<&[u8]>)| {
        skipped_keys.update(|count| count + usize::from(value.is_none()));
        value.map_or(ControlFlow::Continue(()), |value| visit(key, value))
    };
    let mut visit_through = |key: &[u8], value: &[u8]| {
        while let Some(change) = changes.next_if(|(changed, _)| *changed < key) {
            offer(change)?;
        }
        offer(changes.next_if(|(changed, _)| *changed == key).unwrap_or((key, Some(value))))
    };
    let mut flow = ControlFlow::Continue(());
    scan_through((base, shards), (from, to), skipped_keys, &mut |key, value| {
        flow = visit_through(key, value);
        flow
    })?;
    if flow.is_continue() {
        let _ = changes.try_for_each(offer);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    struct Empty;

    impl Snapshot for Empty {
        fn get(&self, _: &[u8]) -> Result<Option<Vec<u8>>> {
            Ok(None)
        }

        fn scan(&self, _: &[u8], _: &[u8], _: Visit<'_>) -> Result<()> {
            Ok(())
        }
    }

    /// Keys that end before, within and after each part of a section.
    fn any_key() -> impl Strategy<Value = Vec<u8>> {
        let start = prop::sample::select(vec!["", "/", "/a/", "/a/r", "/a/r", "/a/ra", "/a/ra/", "/a/m"]);
        let rest = vec(prop::sample::select(b"//ar\xff".to_vec()), 0..4);
        (start, rest).prop_map(|(start, rest)| [start.as_bytes(), &rest].concat())
    }

    proptest! {
        #[test]
        fn a_scan_finds_every_key_in_order_whichever_sections_it_crosses(
            writes in vec(vec((any_key(), any::<Option<u8>>()), 0..600), 1..3),
            ranges in vec((any_key(), any_key()), 40),
        ) {
            // No hand comes, so the reader does the shards' tasks.
            let ((crew, _shift), mut layers, mut model) = (Crew::hire(), Vec::new(), BTreeMap::new());
            for changes in writes {
                let changes = changes.into_iter().map(|(key, value)| (key, value.map(|value| vec![value])));
                model.extend(changes.clone());
                let mut layer = Layer::default();
                layer.write(changes.collect(), &crew);
                layers.push(Arc::new(layer));
            }
            for (one, other) in ranges {
                for (from, to) in [(&one, &other), (&one, &[&one[..], &[0xff]].concat())] {
                    let mut found = Vec::new();
                    scan((&Empty, &layers), (from, to), &Cell::default(), &mut |key, value| {
                        found.push((key.to_vec(), Some(value.to_vec())));
                        ControlFlow::Continue(())
                    })?;
                    let expected = model.iter().filter(|(key, value)| from <= *key && *key < to && value.is_some());
                    prop_assert!(expected.eq(found.iter().map(|(key, value)| (key, value))));
                }
            }
        }
    }
}
