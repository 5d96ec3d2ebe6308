//! Which keys RocksDB may have, in one read of memory.
//!
//! Merging reads each row before it changes it, and most rows are new. RocksDB needs about a microsecond to say so,
//! since it asks a filter for each of its files. This is one Bloom filter for them all. It knows nothing of who wrote a
//! key, so no device can make it wrong: at worst a read goes to RocksDB for nothing.
//!
//! A key is added before the layer that has it is taken away, so a reader that misses it in the layers finds it here.
//! Keys are never removed. A filter that has filled up is replaced by a larger one, which a [`Census`] fills a page at
//! each filing. That is also how a server that has just started comes by its first.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use super::hash::KeyHash;
use super::rocks::Rocks;
use crate::disk::Result;

/// A filter is full at a byte for each key, when it wrongly passes about 3% of the others.
const KEYS_PER_WORD_MAX: usize = 8;
/// A new filter has room for this many times the keys that there are, so each key is counted a third of a time over.
const GROWTH: usize = 4;
const BITS_PER_KEY: u32 = 4;

pub(super) struct Filter {
    /// Only the thread that is filing writes them. The lock on the layers orders that before any read that needs it.
    words: Box<[AtomicU64]>,
    /// About how many different keys were added.
    keys: AtomicUsize,
}

impl Filter {
    fn with_room_for(keys: usize) -> Self {
        let words = (0..keys.div_ceil(KEYS_PER_WORD_MAX)).map(|_| AtomicU64::default()).collect();
        Self { words, keys: AtomicUsize::default() }
    }

    pub fn may_have(&self, key: KeyHash) -> bool {
        let (word, bits) = self.place_of(key);
        word.load(Relaxed) & bits == bits
    }

    fn add(&self, key: KeyHash) {
        let (word, bits) = self.place_of(key);
        let before = word.load(Relaxed);
        word.store(before | bits, Relaxed);
        self.keys.store(self.keys.load(Relaxed) + usize::from(before & bits != bits), Relaxed);
    }

    fn is_full(&self) -> bool {
        self.keys.load(Relaxed) > self.words.len() * KEYS_PER_WORD_MAX
    }

    /// The hash's high bits choose the word, and its low bits choose bits of that word.
    fn place_of(&self, KeyHash(hash): KeyHash) -> (&AtomicU64, u64) {
        let index = (u128::from(hash) * self.words.len() as u128) >> u64::BITS;
        let bits = (0..BITS_PER_KEY).fold(0, |bits, place| bits | 1 << ((hash >> (6 * place)) % 64));
        (&self.words[index as usize], bits)
    }
}

/// The filters, as the thread that is filing has them.
pub(super) struct Filters {
    /// It has every key that RocksDB has. None until the first census has ended.
    pub whole: Option<Arc<Filter>>,
    census: Option<Census>,
    /// None if no filter is wanted.
    keys_min: Option<usize>,
}

/// A filter that has RocksDB's keys before `next`, and every key that was filed since it was made.
struct Census {
    filter: Filter,
    next: Vec<u8>,
}

impl Filters {
    /// No filter will have room for fewer than `keys_min`.
    pub fn new(keys_min: usize) -> Self {
        Self { whole: None, census: None, keys_min: Some(keys_min) }
    }

    /// Leaves every read to RocksDB.
    pub fn none() -> Self {
        Self { whole: None, census: None, keys_min: None }
    }

    /// Whether RocksDB may have a key.
    pub fn may_have(&self, key: KeyHash) -> bool {
        self.whole.as_ref().is_none_or(|filter| filter.may_have(key))
    }

    /// Must be given every key that is written to RocksDB. With many at once, their cache misses overlap.
    pub fn add(&mut self, keys: &[KeyHash]) {
        for filter in self.whole.as_deref().into_iter().chain(self.census.as_ref().map(|it| &it.filter)) {
            keys.iter().for_each(|&key| filter.add(key));
        }
    }

    /// Reads about `page_bytes` further towards a new filter, if one is needed.
    pub fn renew(&mut self, rocks: &Rocks, mut page_bytes: usize) -> Result<()> {
        let Some(keys_min) = self.keys_min else { return Ok(()) };
        if self.whole.as_ref().is_some_and(|filter| !filter.is_full()) {
            return Ok(());
        }
        let room = keys_min.max(GROWTH * rocks.estimated_keys()?);
        let begin = || Census { filter: Filter::with_room_for(room), next: Vec::new() };
        let (census, mut next) = (self.census.get_or_insert_with(begin), None);
        rocks.scan_once(&census.next, &mut |key, value| {
            if page_bytes == 0 {
                next = Some(key.to_vec());
                return ControlFlow::Break(());
            }
            census.filter.add(KeyHash::of(key));
            page_bytes = page_bytes.saturating_sub(key.len() + value.len());
            ControlFlow::Continue(())
        })?;
        match next {
            Some(next) => census.next = next,
            None => self.whole = self.census.take().map(|census| Arc::new(census.filter)),
        }
        Ok(())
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

        /// Each step files some keys, counts a page, and may be followed by a restart.
        #[test]
        fn no_filed_key_is_missed_however_a_census_and_filings_interleave(
            steps in vec((vec(any::<u16>(), 0..100), 0..600usize, prop::bool::weighted(0.1)), 1..30),
        ) {
            let directory = tempfile::tempdir().unwrap();
            let (rocks, mut filters) = (Rocks::open(directory.path(), seamline_core::Format::LATEST)?, Filters::new(64));
            let mut filed = BTreeSet::new();
            for (keys, page_bytes, restarts) in steps {
                let mut layer = Layer::default();
                keys.iter().for_each(|key| layer.set(&key.to_be_bytes(), Some(b"")));
                rocks.write(&layer, &mut filters, |_, _| {})?;
                filed.extend(keys);
                filters.renew(&rocks, page_bytes)?;
                prop_assert!(filed.iter().all(|key| filters.may_have(KeyHash::of(&key.to_be_bytes()))));
                if restarts {
                    filters = Filters::new(64);
                }
            }
            for _ in 0..2 {
                filters.renew(&rocks, usize::MAX)?;
            }
            let passed = (0..10_000u32).filter(|key| filters.may_have(KeyHash::of(&key.to_be_bytes()))).count();
            prop_assert!(passed < 1500, "it still tells most new keys: {passed} passed");
        }
    }
}
