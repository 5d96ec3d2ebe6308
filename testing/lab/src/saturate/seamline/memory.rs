//! A client's storage, in memory, so that the fleet's disks are not what gets measured.

use std::collections::BTreeMap;
use std::ops::{Bound, Range};

use seamline_device::{Record, Storage, StorageError, WriteBatch};

#[derive(Default)]
pub struct Memory(BTreeMap<Vec<u8>, Vec<u8>>);

impl Storage for Memory {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StorageError> {
        Ok(self.0.get(key).cloned())
    }

    fn scan(&self, keys: Range<&[u8]>, limit: usize) -> Result<Vec<Record>, StorageError> {
        let records = self.0.range::<[u8], _>((Bound::Included(keys.start), Bound::Unbounded));
        let records = records.take_while(|(key, _)| key.as_slice() < keys.end).take(limit);
        Ok(records.map(|(key, value)| (key.clone(), value.clone())).collect())
    }

    fn write(&mut self, batch: &WriteBatch) -> Result<(), StorageError> {
        for (key, value) in &batch.changes {
            match value {
                Some(value) => self.0.insert(key.clone(), value.clone()),
                None => self.0.remove(key),
            };
        }
        Ok(())
    }
}
