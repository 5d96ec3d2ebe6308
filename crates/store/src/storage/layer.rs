//! The latest changes to the state, in memory.
//!
//! Most of what a server writes is soon read and written again: marks, rights, items, loans. Here a key is kept
//! once however often it changes, and RocksDB later gets only its last value, in key order.

use std::cell::Cell;
use std::hint::black_box;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use hashbrown::HashTable;
use hashbrown::hash_table::Entry;

use super::hash::KeyHash;
use super::order::{Order, Span};
use crate::disk::{Result, Snapshot, Visit};

/// What a key costs in the table and the order, which are each about half full.
const KEY_OVERHEAD_BYTES: usize = 40;
/// The size at which a layer is full.
pub(super) const BYTES_MAX: usize = 48 << 20;
/// Reserved at once, with room for the write that fills the layer, since moving it holds up the writer for a tenth of
/// a second. It takes memory only as it is filled.
const HEAP_BYTES: usize = BYTES_MAX + BYTES_MAX / 4;
/// A value that has outgrown its place is likely to grow again, so its new place has this much to spare.
const SPARE_BYTES: usize = 16;

/// Changes to lay over an older map. A key with no value is deleted.
///
/// Reads and overwrites go by hash. Only a key that is new to the layer pays for a place in the order.
pub(super) struct Layer {
    /// Each key is followed by its [`Slot`], and that by its first value. So a scan needs no lookup.
    heap: Vec<u8>,
    /// With the low half of each key's hash, so that the table can grow without reading the heap.
    keys: HashTable<(u32, Span)>,
    order: Order,
    /// Ranges that have no keys but this layer's. RocksDB is told of each at once, and not of each key that was deleted.
    pub emptied: Vec<Range<Vec<u8>>>,
}

/// Where a key's latest value is in the heap. Another that fits takes its place, so a hot row does not fill the layer.
#[derive(Default)]
struct Slot {
    start: u32,
    room_bytes: u32,
    /// None if the key is deleted.
    bytes: Option<u32>,
}

impl Slot {
    const BYTES: usize = 3 * size_of::<u32>();

    fn read(key: Span, heap: &[u8]) -> Self {
        let (words, _) = heap[key.end()..][..Self::BYTES].as_chunks();
        let [start, room_bytes, bytes] = std::array::from_fn(|index| u32::from_ne_bytes(words[index]));
        Self { start, room_bytes, bytes: (bytes != u32::MAX).then_some(bytes) }
    }

    fn write(self, key: Span, heap: &mut [u8]) {
        let words = [self.start, self.room_bytes, self.bytes.unwrap_or(u32::MAX)].map(u32::to_ne_bytes);
        heap[key.end()..][..Self::BYTES].copy_from_slice(words.as_flattened());
    }
}

impl Default for Layer {
    fn default() -> Self {
        Self {
            heap: Vec::with_capacity(HEAP_BYTES),
            keys: HashTable::new(),
            order: Order::default(),
            emptied: Vec::new(),
        }
    }
}

impl Layer {
    pub fn set(&mut self, key: &[u8], value: Option<&[u8]>) {
        let (hash, heap) = (KeyHash::of(key).0 as u32, &mut self.heap);
        let is_it = |&(other, span): &(u32, Span)| other == hash && span.of(heap) == key;
        let (span, mut slot) = match self.keys.entry(widen(hash), is_it, |&(hash, _)| widen(hash)) {
            Entry::Occupied(entry) => (entry.get().1, Slot::read(entry.get().1, heap)),
            Entry::Vacant(entry) => {
                let span = Span { start: narrow(heap.len()), bytes: narrow(key.len()) };
                heap.extend_from_slice(key);
                heap.extend_from_slice(&[0; Slot::BYTES]);
                entry.insert((hash, span));
                self.order.insert(span, heap);
                (span, Slot::default())
            }
        };
        let bytes = value.unwrap_or_default();
        if bytes.len() <= slot.room_bytes as usize {
            heap[slot.start as usize..][..bytes.len()].copy_from_slice(bytes);
        } else {
            let spare = if slot.room_bytes == 0 { &[][..] } else { &[0; SPARE_BYTES] };
            slot.start = narrow(heap.len());
            slot.room_bytes = narrow(bytes.len() + spare.len());
            heap.extend_from_slice(bytes);
            heap.extend_from_slice(spare);
        }
        slot.bytes = value.map(|value| narrow(value.len()));
        slot.write(span, heap);
    }

    /// An empty layer in this one's memory.
    pub fn recycle(mut self) -> Self {
        self.heap.clear();
        self.keys.clear();
        Self { order: Order::default(), emptied: Vec::new(), ..self }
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
        self.heap.len() + self.keys.len() * KEY_OVERHEAD_BYTES
    }

    pub fn is_full(&self) -> bool {
        self.bytes() > BYTES_MAX
    }

    /// The changes in `from..to`, in order. With no `to`, they go on to the last.
    pub fn changes<'a>(
        &'a self,
        from: &'a [u8],
        to: Option<&'a [u8]>,
    ) -> impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)> {
        self.order.range(from, to, &self.heap).map(|key| (key.of(&self.heap), self.value_of(key)))
    }

    /// Brings what is here of some keys into the cache. Each loop is short, so that its misses overlap.
    pub fn prefetch(&self, keys: &[KeyHash]) {
        let find = |hash: u32| self.keys.find(widen(hash), |&(other, _)| other == hash);
        let found: Vec<Span> = keys.iter().filter_map(|key| Some(find(key.0 as u32)?.1)).collect();
        let values: Vec<u32> = found.iter().map(|&key| Slot::read(key, &self.heap).start).collect();
        let starts = found.iter().map(|key| key.start).chain(values);
        black_box(starts.fold(0, |all, start| all ^ self.heap[start as usize]));
    }

    fn get(&self, key: &[u8], hash: KeyHash) -> Option<Option<&[u8]>> {
        let hash = hash.0 as u32;
        let is_it = |&(other, span): &(u32, Span)| other == hash && span.of(&self.heap) == key;
        self.keys.find(widen(hash), is_it).map(|&(_, span)| self.value_of(span))
    }

    fn value_of(&self, key: Span) -> Option<&[u8]> {
        let Slot { start, bytes, .. } = Slot::read(key, &self.heap);
        Some(Span { start, bytes: bytes? }.of(&self.heap))
    }
}

fn narrow(bytes: usize) -> u32 {
    u32::try_from(bytes).expect("a layer is filed long before it has 4 GiB")
}

/// The table uses both ends of a hash.
fn widen(hash: u32) -> u64 {
    u64::from(hash) << u32::BITS | u64::from(hash)
}

/// A map, seen through some layers, of which the last is the newest.
pub(super) struct Layered<'a> {
    pub base: &'a dyn Snapshot,
    pub layers: &'a [Arc<Layer>],
    /// Counts the layers' deletions that scans meet.
    pub skipped_keys: &'a Cell<usize>,
}

/// The latest change to a key, if any of the layers has one.
pub(super) fn latest(layers: &[Arc<Layer>], key: &[u8], hash: KeyHash) -> Option<Option<Vec<u8>>> {
    layers.iter().rev().find_map(|layer| Some(layer.get(key, hash)?.map(Vec::from)))
}

impl Snapshot for Layered<'_> {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        latest(self.layers, key, KeyHash::of(key)).map_or_else(|| self.base.get(key), Ok)
    }

    fn scan(&self, from: &[u8], to: &[u8], visit: Visit<'_>) -> Result<()> {
        let Some((top, layers)) = self.layers.split_last() else { return self.base.scan(from, to, visit) };
        let mut changes = top.changes(from, Some(to)).peekable();
        let mut offer = |(key, value): (&[u8], Option<&[u8]>)| {
            self.skipped_keys.update(|count| count + usize::from(value.is_none()));
            value.map_or(ControlFlow::Continue(()), |value| visit(key, value))
        };
        let mut visit_through = |key: &[u8], value: &[u8]| {
            while let Some(change) = changes.next_if(|(changed, _)| *changed < key) {
                offer(change)?;
            }
            offer(changes.next_if(|(changed, _)| *changed == key).unwrap_or((key, Some(value))))
        };
        let mut flow = ControlFlow::Continue(());
        Layered { layers, ..*self }.scan(from, to, &mut |key, value| {
            flow = visit_through(key, value);
            flow
        })?;
        if flow.is_continue() {
            let _ = changes.try_for_each(offer);
        }
        Ok(())
    }
}
