//! Disks in memory. A clone is another handle on the same contents.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use atomic_refcell::AtomicRefCell;
use seamline_device::{Backing, StorageError, WriteBatch};
use seamline_store::disk::{Changes, Disk, Files, Result, Snapshot, Store, Visit};

pub type Rows = BTreeMap<Vec<u8>, Vec<u8>>;
pub type Log = BTreeMap<u64, Vec<u8>>;

#[derive(Clone, Default)]
pub struct Memory<T>(Arc<AtomicRefCell<T>>);

#[derive(Clone, Default)]
pub struct Volumes {
    pub lanes: Memory<Log>,
    pub seams: Memory<Log>,
    pub state: Memory<Rows>,
}

impl<T: Clone> Memory<T> {
    pub fn new(contents: T) -> Self {
        Self(Arc::new(AtomicRefCell::new(contents)))
    }

    pub fn contents(&self) -> T {
        self.0.borrow().clone()
    }
}

impl Volumes {
    pub fn open(&self) -> Disk {
        let Self { lanes, seams, state } = self.clone();
        Disk { lanes: Box::new(lanes), seams: Box::new(seams), state: Box::new(state) }
    }
}

impl Files for Memory<Log> {
    fn list(&self) -> Result<Vec<u64>> {
        Ok(self.0.borrow().keys().copied().collect())
    }

    fn create(&mut self, file: u64) -> Result<()> {
        self.0.borrow_mut().insert(file, Vec::new());
        Ok(())
    }

    fn append(&mut self, file: u64, bytes: &[u8]) -> Result<()> {
        self.0.borrow_mut().entry(file).or_default().extend(bytes);
        Ok(())
    }

    fn read(&self, file: u64, offset: u64, length: usize) -> Result<Vec<u8>> {
        let files = self.0.borrow();
        let rest = files.get(&file).and_then(|bytes| bytes.get(offset as usize..)).unwrap_or_default();
        Ok(rest[..length.min(rest.len())].to_vec())
    }

    fn truncate(&mut self, file: u64, length: u64) -> Result<()> {
        self.0.borrow_mut().entry(file).or_default().truncate(length as usize);
        Ok(())
    }

    fn remove(&mut self, file: u64) -> Result<()> {
        self.0.borrow_mut().remove(&file);
        Ok(())
    }
}

impl Snapshot for Memory<Rows> {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        Ok(self.0.borrow().get(key).cloned())
    }

    fn scan(&self, from: &[u8], to: &[u8], visit: Visit<'_>) -> Result<()> {
        let _ = between(&self.0.borrow(), from..to).try_for_each(|(key, value)| visit(key, value));
        Ok(())
    }
}

impl Store for Memory<Rows> {
    fn write(&mut self, changes: Changes) -> Result<()> {
        apply(&mut self.0.borrow_mut(), changes.to_vec());
        Ok(())
    }

    fn clear(&mut self, from: &[u8], to: &[u8]) -> Result<()> {
        self.0.borrow_mut().retain(|key, _| !(from..to).contains(&key.as_slice()));
        Ok(())
    }

    fn snapshot(&self) -> Box<dyn Snapshot + Send + Sync> {
        Box::new(Self::new(self.contents()))
    }
}

impl Backing for Memory<Rows> {
    fn append(&mut self, batch: &WriteBatch) -> StorageResult<()> {
        apply(&mut self.0.borrow_mut(), batch.changes.clone());
        Ok(())
    }
}

type StorageResult<T> = std::result::Result<T, StorageError>;

fn between<'a>(rows: &'a Rows, keys: Range<&'a [u8]>) -> impl Iterator<Item = (&'a Vec<u8>, &'a Vec<u8>)> {
    rows.range(keys.start.to_vec()..).take_while(move |(key, _)| key.as_slice() < keys.end)
}

fn apply(rows: &mut Rows, changes: Vec<(Vec<u8>, Option<Vec<u8>>)>) {
    for (key, value) in changes {
        match value {
            Some(value) => rows.insert(key, value),
            None => rows.remove(&key),
        };
    }
}
