//! Storage as it would be without the groups that are not saved yet.
//!
//! A group's batch also writes records that an app can read: memos, and pending sales. Until the group is saved, what
//! those records were before it is kept here, and is read in their place.

use std::collections::{BTreeMap, VecDeque};
use std::ops::{Bound, Range};

use crate::GroupNumber;
use crate::storage::{Record, Storage, StorageError, Table, WriteBatch};

type Value = Option<Vec<u8>>;

pub(crate) struct AsSaved<S> {
    storage: S,
    /// For each such record, its value before each unsaved group that wrote it, oldest first.
    earlier: BTreeMap<Vec<u8>, VecDeque<(GroupNumber, Value)>>,
}

impl<S: Storage> AsSaved<S> {
    pub fn new(storage: S) -> Self {
        Self { storage, earlier: BTreeMap::new() }
    }

    /// With every write, saved or not.
    pub fn latest(&self) -> &S {
        &self.storage
    }

    pub fn latest_mut(&mut self) -> &mut S {
        &mut self.storage
    }

    /// Writes a group's batch, and keeps it out of sight until [`Self::note_saved`].
    pub fn write_group(&mut self, number: GroupNumber, batch: &WriteBatch) -> Result<(), StorageError> {
        let mut earlier = Vec::new();
        for (key, _) in batch.changes.iter().filter(|(key, _)| is_read_by_apps(key)) {
            earlier.push((key.clone(), self.storage.get(key)?));
        }
        self.storage.write(batch)?;
        for (key, value) in earlier {
            self.earlier.entry(key).or_default().push_back((number, value));
        }
        Ok(())
    }

    pub fn note_saved(&mut self, through: GroupNumber) {
        self.earlier.retain(|_, values| {
            values.retain(|(number, _)| *number > through);
            !values.is_empty()
        });
    }
}

impl<S: Storage> Storage for AsSaved<S> {
    fn get(&self, key: &[u8]) -> Result<Value, StorageError> {
        self.earlier.get(key).map_or_else(|| self.storage.get(key), |values| Ok(values[0].1.clone()))
    }

    fn scan(&self, keys: Range<&[u8]>, limit: usize) -> Result<Vec<Record>, StorageError> {
        let bounds = (Bound::Included(keys.start), Bound::Excluded(keys.end.max(keys.start)));
        let hidden = self.earlier.range::<[u8], _>(bounds);
        // Each may take away a record, so that many more are read.
        let spare = hidden.clone().count();
        let records = self.storage.scan(keys, limit.saturating_add(spare))?;
        if spare == 0 {
            return Ok(records);
        }
        let mut records = BTreeMap::from_iter(records);
        for (key, values) in hidden {
            match &values[0].1 {
                Some(value) => records.insert(key.clone(), value.clone()),
                None => records.remove(key),
            };
        }
        Ok(records.into_iter().take(limit).collect())
    }

    /// What is no group's shows at once, such as the forgetting of a memo.
    fn append(&mut self, batch: &WriteBatch) -> Result<(), StorageError> {
        self.storage.write(batch)?;
        for (key, _) in &batch.changes {
            self.earlier.remove(key);
        }
        Ok(())
    }

    fn publish(&mut self, _: usize) {}
}

fn is_read_by_apps(key: &[u8]) -> bool {
    [Table::Memos, Table::Pending].into_iter().any(|table| key.first() == Some(&(table as u8)))
}
