//! Which keys RocksDB may have, in one read of memory.
//!
//! Merging reads each row before it changes it, and most rows are new. RocksDB needs a few microseconds to say so,
//! since it asks a filter for each of its files. This is one Bloom filter for them all. It knows nothing of who wrote a
//! key, so no device can make it wrong: at worst a read goes to RocksDB for nothing.
//!
//! It speaks only for the ranges of keys that have been *counted*, and in those it has every key that RocksDB has. A key is
//! added before the layer that has it is taken away, so a reader that misses it in the layers finds it here. A range is
//! counted once reads have gone to RocksDB for nothing there. New rows are mostly today's, so a server that starts with a
//! season's data has a filter within seconds, and never reads the past for it.
//!
//! Keys are never removed. A filter that has filled up is replaced by a larger one, with nothing counted.

use std::ops::{ControlFlow, Range};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use super::hash::KeyHash;
use super::rocks::Rocks;
use crate::disk::Result;

/// A filter is full at a byte for each key, when it wrongly passes about 3% of the others.
const KEYS_PER_WORD_MAX: usize = 8;
/// The next has room for this many times the keys.
const GROWTH: usize = 4;
const BITS_PER_KEY: u32 = 4;
/// No key sorts after this.
const END: &[u8] = &[0xff];

/// A copy shares its bits with the original. Only the thread that has the lock on filing may change one.
#[derive(Clone)]
pub(super) struct Filter {
    bits: Arc<Bits>,
    /// In order, and apart.
    counted: Arc<Vec<Range<Vec<u8>>>>,
}

struct Bits {
    /// The lock on the layers orders each write before any read that needs it.
    words: Box<[AtomicU64]>,
    /// About how many different keys were added.
    keys: AtomicUsize,
}

impl Filter {
    pub fn with_room_for(keys: usize) -> Self {
        let words = (0..keys.div_ceil(KEYS_PER_WORD_MAX)).map(|_| AtomicU64::default()).collect();
        Self { bits: Arc::new(Bits { words, keys: AtomicUsize::default() }), counted: Arc::default() }
    }

    /// Whether RocksDB may have a key.
    pub fn may_have(&self, key: &[u8], hash: KeyHash) -> bool {
        self.has_bits_of(hash) || !self.has_counted(key)
    }

    pub fn has_bits_of(&self, key: KeyHash) -> bool {
        let (word, bits) = self.place_of(key);
        word.load(Relaxed) & bits == bits
    }

    pub fn has_counted(&self, key: &[u8]) -> bool {
        self.counted.get(self.first_range_past(key)).is_some_and(|range| *range.start <= *key)
    }

    /// Must be given every key that is written to RocksDB. With many at once, their cache misses overlap.
    pub fn add(&mut self, keys: &[KeyHash]) {
        let mut new_keys = 0;
        for &key in keys {
            let (word, bits) = self.place_of(key);
            let before = word.load(Relaxed);
            word.store(before | bits, Relaxed);
            new_keys += usize::from(before & bits != bits);
        }
        self.bits.keys.fetch_add(new_keys, Relaxed);
    }

    /// Counts about `page_bytes` of RocksDB from a key on, unless that key is counted.
    pub fn count(&mut self, rocks: &Rocks, from: &[u8], mut page_bytes: usize) -> Result<()> {
        if self.has_counted(from) || from >= END {
            return Ok(());
        }
        let index = self.first_range_past(from);
        let mut end = self.counted.get(index).map_or(END, |next| &next.start).to_vec();
        let mut keys = Vec::new();
        rocks.scan_once((from, &end.clone()), &mut |key, value| {
            if page_bytes == 0 {
                end = key.to_vec();
                return ControlFlow::Break(());
            }
            keys.push(KeyHash::of(key));
            page_bytes = page_bytes.saturating_sub(key.len() + value.len());
            ControlFlow::Continue(())
        })?;
        self.add(&keys);
        let counted = Arc::make_mut(&mut self.counted);
        counted.insert(index, from.to_vec()..end);
        counted.dedup_by(|later, earlier| {
            let do_meet = earlier.end == later.start;
            if do_meet {
                earlier.end = std::mem::take(&mut later.end);
            }
            do_meet
        });
        Ok(())
    }

    /// Starts again with more room, if it is full.
    pub fn renew(&mut self) {
        let keys = self.bits.keys.load(Relaxed);
        if keys > self.bits.words.len() * KEYS_PER_WORD_MAX {
            *self = Self::with_room_for(GROWTH * keys);
        }
    }

    fn first_range_past(&self, key: &[u8]) -> usize {
        self.counted.partition_point(|range| *range.end <= *key)
    }

    /// The hash's high bits choose the word, and its low bits choose bits of that word.
    fn place_of(&self, KeyHash(hash): KeyHash) -> (&AtomicU64, u64) {
        let index = (u128::from(hash) * self.bits.words.len() as u128) >> u64::BITS;
        let bits = (0..BITS_PER_KEY).fold(0, |bits, place| bits | 1 << ((hash >> (6 * place)) % 64));
        (&self.bits.words[index as usize], bits)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::super::layer::Layer;
    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(16))]

        /// Each step files some keys, counts a page from some key on, and may be followed by a restart.
        #[test]
        fn no_filed_key_is_missed_however_counts_and_filings_interleave(
            steps in vec((vec(any::<u16>(), 0..100), (any::<u16>(), 0..600usize), prop::bool::weighted(0.1)), 1..30),
        ) {
            let directory = tempfile::tempdir().unwrap();
            let (rocks, mut filter) = (Rocks::open(directory.path(), seamline_core::Format::LATEST)?, Filter::with_room_for(64));
            let may_have = |filter: &Filter, key: &[u8]| filter.may_have(key, KeyHash::of(key));
            let mut filed = BTreeSet::new();
            for (keys, (from, page_bytes), restarts) in steps {
                let mut layer = Layer::default();
                keys.iter().for_each(|key| layer.set(&key.to_be_bytes(), Some(b"")));
                rocks.write(&layer, &mut filter, |_, _| {})?;
                filed.extend(keys);
                filter.renew();
                filter.count(&rocks, &from.to_be_bytes(), page_bytes)?;
                prop_assert!(filed.iter().all(|key| may_have(&filter, &key.to_be_bytes())));
                if restarts {
                    filter = Filter::with_room_for(64);
                }
            }
            let new_keys = || (0..10_000u32).map(|key| (key * 400_000 + 1).to_be_bytes());
            for key in new_keys() {
                filter.renew();
                filter.count(&rocks, &key, 600)?;
            }
            new_keys().try_for_each(|key| filter.count(&rocks, &key, 600))?;
            let passed = new_keys().filter(|key| may_have(&filter, key)).count();
            prop_assert!(passed < 1500, "it still tells most new keys: {passed} passed");
        }
    }
}
