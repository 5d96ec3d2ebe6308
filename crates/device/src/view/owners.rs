//! Who needs each shape, so that one part of an app cannot drop or slow what another relies on.
//!
//! A library *keeps* a shape that it cannot do without, as a till does its catalog. That is stored, so the shape is safe also
//! before the library has started. A shape that has yet to arrive is read from a wider one, so the wider one stays until then.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use seamline_core::Shape;
use serde::{Deserialize, Serialize};

use super::Shapes;
use crate::Error;
use crate::io::Io;
use crate::storage::{self, Storage, StorageError, Table, WriteBatch};

/// It is a memo, which earlier releases leave alone.
const MEMO: &str = "$shape-owners";

pub(crate) struct Owners {
    stored: Stored,
    /// The shortest interval that each shape was watched with in this run.
    intervals: BTreeMap<Shape, Duration>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Stored {
    kept: BTreeSet<Shape>,
    /// The shapes that the app has unwatched, and that are still on the device.
    released: BTreeSet<Shape>,
}

impl Owners {
    pub fn load(storage: &dyn Storage) -> Result<Self, StorageError> {
        let stored = storage::load(storage, &Table::Memos.key_at(0, MEMO))?.unwrap_or_default();
        Ok(Self { stored, intervals: BTreeMap::new() })
    }

    /// The interval that satisfies a new watch of a shape, and the earlier ones.
    pub fn interval_with(&self, shape: &Shape, interval: Duration) -> Duration {
        if self.stored.kept.contains(shape) {
            return Duration::ZERO;
        }
        self.intervals.get(shape).map_or(interval, |&earlier| earlier.min(interval))
    }

    pub fn note_watched(
        &mut self,
        io: &mut Io<impl Storage>,
        shape: Shape,
        interval: Duration,
    ) -> Result<(), Error> {
        self.change(io, |stored| stored.released.remove(&shape))?;
        self.intervals.insert(shape, interval);
        Ok(())
    }

    pub fn keep(&mut self, io: &mut Io<impl Storage>, shape: Shape) -> Result<(), Error> {
        self.change(io, |stored| stored.kept.insert(shape))
    }

    /// Ends the app's need of a shape, and says whether it can be dropped at once.
    pub fn release(
        &mut self,
        io: &mut Io<impl Storage>,
        shape: &Shape,
        shapes: &Shapes,
    ) -> Result<bool, Error> {
        self.intervals.remove(shape);
        if self.stored.kept.contains(shape) {
            Ok(false)
        } else if stands_in(shape, shapes) {
            self.change(io, |stored| stored.released.insert(shape.clone())).map(|()| false)
        } else {
            Ok(true)
        }
    }

    /// A released shape that can now be dropped.
    pub fn needless(&self, shapes: &Shapes) -> Option<Shape> {
        self.stored.released.iter().find(|shape| !stands_in(shape, shapes)).cloned()
    }

    pub fn note_dropped(&mut self, io: &mut Io<impl Storage>, shape: &Shape) -> Result<(), Error> {
        self.change(io, |stored| stored.released.remove(shape))
    }

    /// `change` says whether it changed anything.
    fn change(
        &mut self,
        io: &mut Io<impl Storage>,
        change: impl FnOnce(&mut Stored) -> bool,
    ) -> Result<(), Error> {
        let mut stored = self.stored.clone();
        if change(&mut stored) {
            let mut batch = WriteBatch::default();
            batch.put(Table::Memos.key_at(0, MEMO), &stored);
            io.save(&batch)?;
            self.stored = stored;
        }
        Ok(())
    }
}

/// Whether a shape has the rows of a narrower one that has yet to arrive.
fn stands_in(wider: &Shape, shapes: &Shapes) -> bool {
    let stacks = || shapes.iter().map(|(_, stack)| stack);
    stacks().any(|stack| stack.shape == *wider && stack.is_held())
        && stacks().any(|stack| !stack.is_held() && wider.covers(stack.shape.scope, &stack.shape.prefix))
}
