//! A [`Storage`] in memory, for simulators and for a salvage's working copy.

use std::collections::{BTreeMap, VecDeque};
use std::ops::{Bound, Range};

use crate::{Record, Storage, StorageError, WriteBatch};

/// Records in memory. Each batch also goes to a [`Backing`], which stands for the disk.
#[derive(Debug, Default)]
pub struct MemoryStorage<B = ()> {
    records: BTreeMap<Vec<u8>, Vec<u8>>,
    unpublished: VecDeque<WriteBatch>,
    backing: B,
}

/// What outlives a [`MemoryStorage`]. With `()`, nothing does.
pub trait Backing {
    /// See [`Storage::append`].
    fn append(&mut self, batch: &WriteBatch) -> Result<(), StorageError>;

    /// See [`Storage::room_bytes`].
    fn room_bytes(&self) -> Option<u64> {
        None
    }
}

impl Backing for () {
    fn append(&mut self, _: &WriteBatch) -> Result<(), StorageError> {
        Ok(())
    }
}

impl<B> MemoryStorage<B> {
    /// Starts with the records that the backing has.
    pub fn new(records: BTreeMap<Vec<u8>, Vec<u8>>, backing: B) -> Self {
        Self { records, unpublished: VecDeque::new(), backing }
    }

    /// The published records.
    pub fn into_records(self) -> BTreeMap<Vec<u8>, Vec<u8>> {
        self.records
    }
}

impl<B: Backing> Storage for MemoryStorage<B> {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StorageError> {
        Ok(self.records.get(key).cloned())
    }

    fn scan(&self, keys: Range<&[u8]>, limit: usize) -> Result<Vec<Record>, StorageError> {
        let bounds = (Bound::Included(keys.start), Bound::Excluded(keys.end.max(keys.start)));
        let records = self.records.range::<[u8], _>(bounds).take(limit);
        Ok(records.map(|(key, value)| (key.clone(), value.clone())).collect())
    }

    fn append(&mut self, batch: &WriteBatch) -> Result<(), StorageError> {
        self.backing.append(batch)?;
        self.unpublished.push_back(batch.clone());
        Ok(())
    }

    fn publish(&mut self, count: usize) {
        let batches = self.unpublished.drain(..count.min(self.unpublished.len()));
        for (key, value) in batches.flat_map(|batch| batch.changes) {
            match value {
                Some(value) => self.records.insert(key, value),
                None => self.records.remove(&key),
            };
        }
    }

    fn room_bytes(&self) -> Option<u64> {
        self.backing.room_bytes()
    }
}
