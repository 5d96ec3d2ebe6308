//! A state's store in memory, from which finished rows can be taken away.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::{Bound, ControlFlow, Range};
use std::rc::Rc;

use seamline_store::disk::{Changes, Result, Snapshot, Store, Visit};
use seamline_store::storage::RunWriter;

#[derive(Clone, Default)]
pub(super) struct Stored(pub BTreeMap<Vec<u8>, Vec<u8>>);

/// Its clones are the same store.
#[derive(Clone, Default)]
pub(super) struct MemoryStore(Rc<RefCell<Stored>>);

impl MemoryStore {
    pub fn new(stored: Stored) -> Self {
        Self(Rc::new(RefCell::new(stored)))
    }

    pub fn copy(&self, ranges: impl IntoIterator<Item = Range<Vec<u8>>>) -> Stored {
        let stored = self.0.borrow();
        let entries = ranges.into_iter().flat_map(|keys| stored.0.range(keys));
        Stored(entries.map(|(key, value)| (key.clone(), value.clone())).collect())
    }

    pub fn write_to(&self, keys: &Range<Vec<u8>>, writer: &mut RunWriter) -> Result<()> {
        self.0
            .borrow()
            .range(&keys.start, &keys.end)
            .try_for_each(|(key, value)| writer.add_stored(key, value))
    }
}

impl Stored {
    fn range(&self, from: &[u8], to: &[u8]) -> impl Iterator<Item = (&Vec<u8>, &Vec<u8>)> {
        self.0.range::<[u8], _>((Bound::Included(from), Bound::Excluded(to.max(from))))
    }
}

impl Snapshot for Stored {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        Ok(self.0.get(key).cloned())
    }

    fn scan(&self, from: &[u8], to: &[u8], visit: Visit<'_>) -> Result<()> {
        let _: ControlFlow<()> = self.range(from, to).try_for_each(|(key, value)| visit(key, value));
        Ok(())
    }
}

impl Snapshot for MemoryStore {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        self.0.borrow().get(key)
    }

    fn scan(&self, from: &[u8], to: &[u8], visit: Visit<'_>) -> Result<()> {
        self.0.borrow().scan(from, to, visit)
    }
}

impl Store for MemoryStore {
    fn write(&mut self, changes: Changes) -> Result<()> {
        let Stored(entries) = &mut *self.0.borrow_mut();
        for (key, value) in changes.iter() {
            match value {
                Some(value) => entries.insert(key.to_vec(), value.to_vec()),
                None => entries.remove(key),
            };
        }
        Ok(())
    }

    fn clear(&mut self, from: &[u8], to: &[u8]) -> Result<()> {
        let mut removals = Changes::default();
        self.0.borrow().range(from, to).for_each(|(key, _)| removals.set(key, None));
        self.write(removals)
    }

    fn snapshot(&self) -> Box<dyn Snapshot + Send + Sync> {
        Box::new(self.0.borrow().clone())
    }
}
