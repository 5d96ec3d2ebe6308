//! A storage's records together with the batches that no sync has covered yet.
//!
//! The storage itself publishes a batch only once it is synced, so the storage is the *synced* state and this is the *latest*.

use std::collections::BTreeMap;
use std::mem;
use std::ops::{Bound, Range};

use crate::storage::{Record, Storage, StorageError, WriteBatch};

pub(crate) struct Latest<S> {
    pub synced: S,
    /// What the sync that is under way covers, or the last one would have if it failed.
    syncing: Unpublished,
    /// What has been written since that sync began.
    open: Unpublished,
}

#[derive(Default)]
struct Unpublished {
    batches: usize,
    changes: BTreeMap<Vec<u8>, Option<Vec<u8>>>,
}

impl<S: Storage> Latest<S> {
    pub fn new(synced: S) -> Self {
        Self { synced, syncing: Unpublished::default(), open: Unpublished::default() }
    }

    /// Like [`Storage::append`], without copying the batch.
    pub fn take(&mut self, batch: WriteBatch) -> Result<(), StorageError> {
        self.synced.append(&batch)?;
        self.open.batches += 1;
        self.open.changes.extend(batch.changes);
        Ok(())
    }

    /// Whether anything has been written since the last sync began.
    pub fn has_open_batches(&self) -> bool {
        self.open.batches > 0
    }

    pub fn begin_sync(&mut self) {
        self.syncing.batches += mem::take(&mut self.open.batches);
        self.syncing.changes.append(&mut self.open.changes);
    }

    pub fn end_sync(&mut self) {
        self.synced.publish(mem::take(&mut self.syncing).batches);
    }
}

impl<S: Storage> Storage for Latest<S> {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StorageError> {
        let unpublished = self.open.changes.get(key).or_else(|| self.syncing.changes.get(key));
        unpublished.map_or_else(|| self.synced.get(key), |value| Ok(value.clone()))
    }

    fn scan(&self, keys: Range<&[u8]>, limit: usize) -> Result<Vec<Record>, StorageError> {
        let below = |keys: Range<&[u8]>, limit| {
            self.syncing.scan(keys, limit, |keys, limit| self.synced.scan(keys, limit))
        };
        self.open.scan(keys, limit, below)
    }

    fn append(&mut self, batch: &WriteBatch) -> Result<(), StorageError> {
        self.take(batch.clone())
    }

    /// Its reads see every batch already.
    fn publish(&mut self, _: usize) {}

    fn room_bytes(&self) -> Option<u64> {
        self.synced.room_bytes()
    }
}

impl Unpublished {
    /// The first `limit` records in a range, with these changes laid over the records `below`.
    fn scan(
        &self,
        keys: Range<&[u8]>,
        limit: usize,
        below: impl Fn(Range<&[u8]>, usize) -> Result<Vec<Record>, StorageError>,
    ) -> Result<Vec<Record>, StorageError> {
        let bounds = (Bound::Included(keys.start), Bound::Excluded(keys.end.max(keys.start)));
        // Nothing after the first `limit` keys that are written here can be among the results.
        let (mut changes, mut written) = (Vec::new(), 0);
        for (key, value) in self.changes.range::<[u8], _>(bounds) {
            if written == limit {
                break;
            }
            written += usize::from(value.is_some());
            changes.push((key, value));
        }
        let deleted = changes.len() - written;
        let records = below(keys, limit.saturating_add(deleted))?;
        if changes.is_empty() {
            return Ok(records);
        }
        let mut records = BTreeMap::from_iter(records);
        for (key, value) in changes {
            match value {
                Some(value) => records.insert(key.clone(), value.clone()),
                None => records.remove(key),
            };
        }
        Ok(records.into_iter().take(limit).collect())
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::MemoryStorage;

    #[test]
    fn it_reads_like_a_map_with_every_batch_and_its_storage_like_one_with_the_synced_batches() {
        let random = &mut ChaCha8Rng::seed_from_u64(1);
        let (mut latest, mut model) = (Latest::new(<MemoryStorage>::default()), <MemoryStorage>::default());
        let all = |storage: &dyn Storage| storage.scan(&[0]..&[99], usize::MAX).unwrap();
        let (mut syncing, mut synced) = (Vec::new(), Vec::new());
        for step in 0..5000_u32 {
            match random.random_range(0..12) {
                0 => {
                    latest.begin_sync();
                    syncing = all(&model);
                }
                1 => {
                    latest.end_sync();
                    synced.clone_from(&syncing);
                }
                _ => {
                    let value = random.random::<bool>().then(|| step.to_le_bytes().to_vec());
                    let batch = WriteBatch { changes: vec![(vec![random.random_range(0..12)], value)] };
                    model.write(&batch).unwrap();
                    latest.take(batch).unwrap();
                }
            }
            let (from, to) = ([random.random_range(0..12)], [random.random_range(0..14)]);
            let limit = random.random_range(0..6);
            assert_eq!(latest.scan(&from..&to, limit), model.scan(&from..&to, limit));
            assert_eq!(latest.get(&from), model.get(&from));
            assert_eq!(all(&latest.synced), synced);
        }
    }
}
