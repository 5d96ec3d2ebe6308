//! Some of a [layer](super::layer)'s keys, with their latest values.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use hashbrown::HashTable;
use hashbrown::hash_table::Entry;

use super::hash::KeyHash;
use super::layer::BYTES_MAX;
use super::order::{Order, Span};
use crate::disk::Changes;

/// What a key costs in the table and the order, which are each about half full.
const KEY_OVERHEAD_BYTES: usize = 40;
/// A heap that is larger holds up the writer if it is moved. So it then gets room for a whole layer, and for the write that
/// fills that. It takes memory only as it is filled.
const MOVED_BYTES_MAX: usize = 2 << 20;
const HEAP_BYTES: usize = BYTES_MAX + BYTES_MAX / 4;
/// So many loose keys are worth waking a hand for, and cost a scan about as much as a few bins do.
const LOOSE_KEYS_MAX: usize = 512;
/// A value that has outgrown its place is likely to grow again, so its new place has this much to spare.
const SPARE_BYTES: usize = 16;

/// Reads and overwrites go by hash. Only a key that is new to the layer pays for a place in the order.
#[derive(Default)]
pub(super) struct Shard {
    /// Each key is followed by its [`Slot`], and that by its first value. So a scan needs no lookup.
    heap: Vec<u8>,
    /// With the low half of each key's hash, so that the table can grow without reading the heap.
    keys: HashTable<(u32, Span)>,
    order: Order,
    /// Whether it has been scanned since it was last tidied.
    is_scanned: AtomicBool,
    /// The most that the heap had in an earlier use.
    touched_bytes: usize,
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

impl Shard {
    pub fn set(&mut self, key: &[u8], value: Option<&[u8]>) {
        let (hash, heap) = (KeyHash::of(key).0 as u32, &mut self.heap);
        if (MOVED_BYTES_MAX..HEAP_BYTES).contains(&heap.len()) {
            heap.reserve_exact(HEAP_BYTES - heap.len());
        }
        let is_it = |&(other, span): &(u32, Span)| other == hash && span.of(heap) == key;
        let (span, mut slot) = match self.keys.entry(widen(hash), is_it, |&(hash, _)| widen(hash)) {
            Entry::Occupied(entry) => (entry.get().1, Slot::read(entry.get().1, heap)),
            Entry::Vacant(entry) => {
                let span = Span { start: narrow(heap.len()), bytes: narrow(key.len()) };
                heap.extend_from_slice(key);
                heap.extend_from_slice(&[0; Slot::BYTES]);
                entry.insert((hash, span));
                self.order.loose.push(span);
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

    pub fn has_many_loose_keys(&self) -> bool {
        self.order.loose.len() >= LOOSE_KEYS_MAX
    }

    /// Ends a write. A shard that is being scanned keeps no loose keys, and no other keeps many.
    pub fn tidy(&mut self) {
        if std::mem::take(self.is_scanned.get_mut()) || self.has_many_loose_keys() {
            self.order.tidy(&self.heap);
        }
    }

    /// Empties it. It keeps its memory, unless most of that was not needed this time.
    pub fn recycle(&mut self) {
        if self.heap.len() < self.touched_bytes / 2 {
            *self = Self::default();
        }
        self.touched_bytes = self.touched_bytes.max(self.heap.len());
        self.heap.clear();
        self.keys.clear();
        self.order = Order::default();
    }

    /// About the most that some changes can add to [`Self::bytes`].
    pub fn bytes_for(changes: &Changes) -> usize {
        changes.bytes() + changes.count() * (Slot::BYTES + KEY_OVERHEAD_BYTES)
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        self.heap.len() + self.keys.len() * KEY_OVERHEAD_BYTES
    }

    /// The changes in `from..to`, in order. With no `to`, they go on to the last.
    pub fn changes<'a>(
        &'a self,
        from: &'a [u8],
        to: Option<&'a [u8]>,
    ) -> impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)> {
        self.is_scanned.store(true, Relaxed);
        self.order.range(from, to, &self.heap).map(|key| (key.of(&self.heap), self.value_of(key)))
    }

    /// The key that most likely has this hash.
    pub fn guess(&self, KeyHash(hash): KeyHash) -> Option<Span> {
        self.keys.find(widen(hash as u32), |&(other, _)| other == hash as u32).map(|&(_, key)| key)
    }

    pub fn start_of_value(&self, key: Span) -> u32 {
        Slot::read(key, &self.heap).start
    }

    pub fn byte_at(&self, start: u32) -> u8 {
        self.heap[start as usize]
    }

    pub fn get(&self, key: &[u8], hash: KeyHash) -> Option<Option<&[u8]>> {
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
