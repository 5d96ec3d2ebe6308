//! Reading a state on other threads.

use std::sync::Arc;

use super::State;
use crate::disk::{Changes, Result, Snapshot, Store, Visit};

/// The rows and marks of all of a state's scopes at one moment. Unlike the state, it can be shared between threads.
pub struct Twin(Unchanging);

/// A snapshot in the place of a store. The only writes that it meets are those of an open, which it drops.
#[derive(Clone)]
struct Unchanging(Arc<dyn Snapshot + Send + Sync>);

impl State {
    pub fn twin(&self) -> Twin {
        Twin(Unchanging(self.store.snapshot().into()))
    }
}

impl Twin {
    pub fn read<T>(&self, read: impl FnOnce(&State) -> Result<T>) -> Result<T> {
        read(&State::open(Box::new(self.0.clone()), 0)?)
    }
}

impl Snapshot for Unchanging {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        self.0.get(key)
    }

    fn scan(&self, from: &[u8], to: &[u8], visit: Visit<'_>) -> Result<()> {
        self.0.scan(from, to, visit)
    }
}

impl Store for Unchanging {
    fn write(&mut self, _: Changes) -> Result<()> {
        Ok(())
    }

    fn clear(&mut self, _: &[u8], _: &[u8]) -> Result<()> {
        Ok(())
    }

    fn snapshot(&self) -> Box<dyn Snapshot + Send + Sync> {
        Box::new(self.clone())
    }
}
