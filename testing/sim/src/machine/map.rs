//! An ordered map that a crash takes back to any write since its last sync.
//!
//! That is the contract of both a server's [`Store`] and a device's [`Backing`], so one map stands for both.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;
use std::rc::Rc;

use seamline_device::{Backing, MemoryStorage, StorageError, WriteBatch};
use seamline_store::disk::{self, DiskError, Snapshot, Store, Visit};

use crate::dice::Dice;

type Changes = Vec<(Vec<u8>, Option<Vec<u8>>)>;

#[derive(Debug, Clone, Default)]
pub(crate) struct Map {
    records: BTreeMap<Vec<u8>, Vec<u8>>,
    /// For each write that is not yet durable, oldest first, the changes that would take it back.
    undo: VecDeque<Changes>,
    /// How many writes led to the present contents, and how many the sync under way covers.
    writes: u64,
    syncing: u64,
    pub is_full: bool,
}

impl Map {
    pub fn writes(&self) -> u64 {
        self.writes
    }

    pub fn records(&self) -> &BTreeMap<Vec<u8>, Vec<u8>> {
        &self.records
    }

    /// Deletes the keys with a prefix, for good.
    pub fn erase(&mut self, prefix: &[u8]) {
        self.sync();
        self.records.retain(|key, _| !key.starts_with(prefix));
    }

    /// Changes the values of the keys with a prefix, for good.
    pub fn rewrite(&mut self, prefix: &[u8], change: impl Fn(&[u8]) -> Vec<u8>) {
        self.sync();
        for (_, value) in self.records.iter_mut().filter(|(key, _)| key.starts_with(prefix)) {
            *value = change(value);
        }
    }

    /// A sync covers only what was written before it began.
    pub fn begin_sync(&mut self) {
        self.syncing = self.writes;
    }

    pub fn end_sync(&mut self) {
        let unsynced = (self.writes - self.syncing) as usize;
        self.undo.drain(..self.undo.len().saturating_sub(unsynced));
    }

    pub fn sync(&mut self) {
        self.begin_sync();
        self.end_sync();
    }

    /// Takes back the newest unsynced writes: none, some or all. Returns whether it took back any.
    pub fn fall_back(&mut self, dice: &mut Dice) -> bool {
        let some = dice.within(0..=self.undo.len());
        let kept = dice.one_of([0, some, some, self.undo.len()]);
        self.keep_unsynced(kept)
    }

    pub fn lose_unsynced(&mut self) {
        self.keep_unsynced(0);
    }

    fn keep_unsynced(&mut self, kept: usize) -> bool {
        let lost = self.undo.split_off(kept);
        let writes = self.writes - lost.len() as u64;
        for (key, value) in lost.into_iter().flatten().rev() {
            self.set(key, value);
        }
        self.undo.clear();
        std::mem::replace(&mut self.writes, writes) > writes
    }

    fn write(&mut self, changes: Changes) {
        let undo = changes.into_iter().map(|(key, value)| (key.clone(), self.set(key, value))).collect();
        self.undo.push_back(undo);
        self.writes += 1;
    }

    fn set(&mut self, key: Vec<u8>, value: Option<Vec<u8>>) -> Option<Vec<u8>> {
        match value {
            Some(value) => self.records.insert(key, value),
            None => self.records.remove(&key),
        }
    }

    fn range<'a>(&'a self, from: &'a [u8], to: &'a [u8]) -> impl Iterator<Item = (&'a Vec<u8>, &'a Vec<u8>)> {
        self.records.range::<[u8], _>((Bound::Included(from), Bound::Excluded(to.max(from))))
    }
}

/// A process's handle on a map, which outlives the process.
pub(crate) struct OpenMap(pub Rc<RefCell<Map>>);

pub(crate) type DeviceStorage = MemoryStorage<OpenMap>;

impl Snapshot for Map {
    fn get(&self, key: &[u8]) -> disk::Result<Option<Vec<u8>>> {
        Ok(self.records.get(key).cloned())
    }

    fn scan(&self, from: &[u8], to: &[u8], visit: Visit<'_>) -> disk::Result<()> {
        let _ = self.range(from, to).try_for_each(|(key, value)| visit(key, value));
        Ok(())
    }
}

impl Snapshot for OpenMap {
    fn get(&self, key: &[u8]) -> disk::Result<Option<Vec<u8>>> {
        self.0.borrow().get(key)
    }

    fn scan(&self, from: &[u8], to: &[u8], visit: Visit<'_>) -> disk::Result<()> {
        self.0.borrow().scan(from, to, visit)
    }
}

impl Store for OpenMap {
    fn write(&mut self, changes: disk::Changes) -> disk::Result<()> {
        let mut map = self.0.borrow_mut();
        if map.is_full {
            return Err(DiskError::Io("no space left".into()));
        }
        map.write(changes.to_vec());
        Ok(())
    }

    fn clear(&mut self, from: &[u8], to: &[u8]) -> disk::Result<()> {
        let changes = self.0.borrow().range(from, to).map(|(key, _)| (key.clone(), None)).collect();
        Store::write(self, changes)
    }

    fn snapshot(&self) -> Box<dyn Snapshot + Send + Sync> {
        let records = self.0.borrow().records.clone();
        Box::new(Map { records, ..Map::default() })
    }
}

impl OpenMap {
    /// Reads a device's disk, for a new run.
    pub fn into_storage(self) -> DeviceStorage {
        let records = self.0.borrow().records.clone();
        MemoryStorage::new(records, self)
    }
}

impl Backing for OpenMap {
    fn append(&mut self, batch: &WriteBatch) -> Result<(), StorageError> {
        let mut map = self.0.borrow_mut();
        if map.is_full {
            return Err(StorageError::Full);
        }
        map.write(batch.changes.clone());
        Ok(())
    }
}
