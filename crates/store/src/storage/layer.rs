//! The latest changes to the state, in memory.
//!
//! Most of what a server writes is soon read and written again: marks, rights, items, loans. Here a key is kept
//! once however often it changes, and RocksDB later gets only its last value, in key order.

use std::cell::Cell;
use std::hash::BuildHasher;
use std::ops::ControlFlow;
use std::sync::Arc;

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;

use super::order::{Order, Span};
use crate::disk::{Result, Snapshot, Visit};

/// What a key costs in the table and the order, which are each about half full.
const KEY_OVERHEAD_BYTES: usize = 64;
/// The size at which a layer is full.
const BYTES_MAX: usize = 48 << 20;
/// Reserved at once, with room for the write that fills the layer, since moving it holds up the writer for a tenth of
/// a second. It takes memory only as it is filled.
const HEAP_BYTES: usize = BYTES_MAX + BYTES_MAX / 4;

/// Changes to lay over an older map. A key with no value is deleted.
///
/// Reads and overwrites go by hash. Only a key that is new to the layer pays for a place in the order.
pub(super) struct Layer {
    /// Every key and value that was set, one after another.
    heap: Vec<u8>,
    latest: HashTable<Change>,
    order: Order,
    hasher: RandomState,
}

/// Where a key is in the heap. Its value follows it.
struct Change {
    hash: u64,
    key: Span,
    value_bytes: Option<u32>,
}

impl Change {
    fn key<'a>(&self, heap: &'a [u8]) -> &'a [u8] {
        self.key.of(heap)
    }

    fn value<'a>(&self, heap: &'a [u8]) -> Option<&'a [u8]> {
        Some(Span { start: self.key.start + self.key.bytes, bytes: self.value_bytes? }.of(heap))
    }
}

impl Default for Layer {
    fn default() -> Self {
        let (latest, order, hasher) = Default::default();
        Self { heap: Vec::with_capacity(HEAP_BYTES), latest, order, hasher }
    }
}

impl Layer {
    pub fn set(&mut self, key: &[u8], value: Option<&[u8]>) {
        let narrow = |bytes| u32::try_from(bytes).expect("a layer is filed long before it has 4 GiB");
        let hash = self.hasher.hash_one(key);
        let change = Change {
            hash,
            key: Span { start: narrow(self.heap.len()), bytes: narrow(key.len()) },
            value_bytes: value.map(|value| narrow(value.len())),
        };
        self.heap.extend_from_slice(key);
        self.heap.extend_from_slice(value.unwrap_or_default());
        let entry = self.latest.entry(hash, |old| old.key(&self.heap) == key, |old| old.hash);
        if let Entry::Vacant(_) = entry {
            self.order.insert(change.key, &self.heap);
        }
        entry.insert(change);
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        self.heap.len() + self.latest.len() * KEY_OVERHEAD_BYTES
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
        let keys = self.order.range(from, to, &self.heap);
        keys.map(|key| (key, self.get(key).expect("the order has only keys that were set")))
    }

    fn get(&self, key: &[u8]) -> Option<Option<&[u8]>> {
        let change = self.latest.find(self.hasher.hash_one(key), |change| change.key(&self.heap) == key)?;
        Some(change.value(&self.heap))
    }
}

/// A map, seen through some layers, of which the last is the newest.
pub(super) struct Layered<'a> {
    pub base: &'a dyn Snapshot,
    pub layers: &'a [Arc<Layer>],
    /// Counts the layers' deletions that scans meet.
    pub skipped_keys: &'a Cell<usize>,
}

/// The latest change to a key, if any of the layers has one.
pub(super) fn latest(layers: &[Arc<Layer>], key: &[u8]) -> Option<Option<Vec<u8>>> {
    layers.iter().rev().find_map(|layer| Some(layer.get(key)?.map(Vec::from)))
}

impl Snapshot for Layered<'_> {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        latest(self.layers, key).map_or_else(|| self.base.get(key), Ok)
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
