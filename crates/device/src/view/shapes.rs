//! The shapes that a device watches, and their rows on disk.
//!
//! A shape's rows are a stack of layers, usually just one. A long catch-up fills a layer out of sight, and
//! the cut that ends it only changes which layers are in the stack, however many rows they have. Upper
//! layers are merged down, and discarded ones deleted, a few rows at a time afterwards.
//!
//! Every change here adds its writes to a batch. Callers change a copy, and keep it if the batch is written.

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_core::protocol::{Progress, ShapeId, Stage, Watched};
use seamline_core::{Row, Scope, Shape, codec, fail_point};
use serde::{Deserialize, Serialize};

use super::Memory;
use crate::storage::{self, Record, Storage, StorageError, Table, WriteBatch};

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Shapes {
    stacks: BTreeMap<ShapeId, Stack>,
    discarded: Vec<Layer>,
    shapes_made: u32,
    layers_made: u64,
    /// The last key that tidying took out of a layer. Starting after it saves passing over all that it has deleted.
    #[serde(skip)]
    tidied: Option<(Layer, String)>,
    /// It has records of its own.
    #[serde(skip)]
    memory: Memory,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Stack {
    pub shape: Shape,
    /// See [`Watched::interval`].
    pub interval: Duration,
    /// The bottom one first; none until the shape is held. An empty row in one hides the rows below it.
    layers: Vec<Layer>,
    staged: Option<Staged>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
struct Staged {
    layer: Layer,
    from_scratch: bool,
    progress: Progress,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Layer(u64);

impl Shapes {
    pub fn load(storage: &dyn Storage) -> Result<Self, StorageError> {
        let shapes = storage::load(storage, &Table::Shapes.key())?.unwrap_or_default();
        Ok(Self { memory: Memory::load(storage)?, ..shapes })
    }

    pub fn memory(&self) -> &Memory {
        &self.memory
    }

    pub(super) fn memory_mut(&mut self) -> &mut Memory {
        &mut self.memory
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = (ShapeId, &Stack)> {
        self.stacks.iter().map(|(id, stack)| (*id, stack))
    }

    pub fn get(&self, id: ShapeId) -> Option<&Stack> {
        self.stacks.get(&id)
    }

    pub fn find(&self, shape: &Shape) -> Option<ShapeId> {
        self.iter().find(|(_, stack)| stack.shape == *shape).map(|(id, _)| id)
    }

    /// Whether any shape covers a key or prefix, held yet or not.
    pub fn watches(&self, scope: Scope, key: &str) -> bool {
        self.stacks.values().any(|stack| stack.shape.covers(scope, key))
    }

    /// A held shape that covers a key or prefix. Any will do, since all are at the same cut.
    pub fn holding(&self, scope: Scope, key: &str) -> Option<&Stack> {
        self.stacks.values().find(|stack| stack.is_held() && stack.shape.covers(scope, key))
    }

    /// Visits every stored row of every shape, staged ones too.
    pub fn for_each_record(
        &self,
        storage: &dyn Storage,
        mut visit: impl FnMut(Scope, Record) -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        for stack in self.stacks.values() {
            for layer in stack.layers.iter().chain(stack.staged.iter().map(|staged| &staged.layer)) {
                let keys = layer.key("")..Layer(layer.0 + 1).key("");
                storage::for_each_record(storage, keys, |record| visit(stack.shape.scope, record))?;
            }
        }
        Ok(())
    }

    pub fn for_hello(&self) -> Vec<Watched> {
        let watched = |(id, stack): (ShapeId, &Stack)| Watched {
            id,
            shape: stack.shape.clone(),
            interval: stack.interval,
            held: stack.is_held(),
            staged: stack.staged.as_ref().map(|staged| staged.progress.clone()),
        };
        self.iter().map(watched).collect()
    }

    /// Adds a shape, or changes its interval.
    pub fn add(&mut self, shape: Shape, interval: Duration, batch: &mut WriteBatch) {
        let id = self.find(&shape).unwrap_or_else(|| {
            self.shapes_made += 1;
            ShapeId(self.shapes_made)
        });
        self.stacks
            .entry(id)
            .or_insert(Stack { shape, interval, layers: Vec::new(), staged: None })
            .interval = interval;
        self.save(batch);
    }

    pub fn remove(&mut self, id: ShapeId, batch: &mut WriteBatch) {
        let Some(stack) = self.stacks.remove(&id) else { return };
        if stack.is_held() {
            Memory::note_dropped(&stack.shape, batch);
        }
        self.discarded.extend(stack.layers.into_iter().chain(stack.staged.map(|staged| staged.layer)));
        self.save(batch);
    }

    /// Adds a shape whose changes may not wait, and removes another if it is watched.
    pub fn replace(&mut self, old: Option<&Shape>, new: &Shape, batch: &mut WriteBatch) {
        if let Some(id) = old.and_then(|old| self.find(old)) {
            self.remove(id, batch);
        }
        self.add(new.clone(), Duration::ZERO, batch);
    }

    /// Sets rows aside, with the progress that lets the catch-up resume after a kill.
    pub fn stage(&mut self, stage: &Stage, batch: &mut WriteBatch) {
        let Some(stack) = self.stacks.get_mut(&stage.shape) else { return };
        self.discarded.extend(stack.staged.take_if(|_| stage.from_scratch).map(|staged| staged.layer));
        let staged = stack.staged.get_or_insert_with(|| {
            self.layers_made += 1;
            let layer = Layer(self.layers_made);
            Staged { layer, from_scratch: stage.from_scratch, progress: stage.progress.clone() }
        });
        staged.progress = stage.progress.clone();
        let is_bottom = staged.from_scratch || stack.layers.is_empty();
        for (key, row) in stage.rows.iter().map(|keyed| &**keyed) {
            self.memory.forget_if_removed(stack.shape.scope, key, row, batch);
            if is_bottom && row.is_empty() {
                batch.delete(staged.layer.key(key));
            } else {
                batch.put(staged.layer.key(key), row);
            }
        }
        self.save(batch);
    }

    pub fn discard_staged(&mut self, batch: &mut WriteBatch) {
        self.discarded.extend(self.stacks.values_mut().filter_map(|stack| Some(stack.staged.take()?.layer)));
        self.save(batch);
    }

    /// Shows what is staged of a shape, and makes the shape held.
    pub fn switch(&mut self, id: ShapeId, batch: &mut WriteBatch) {
        let Some(stack) = self.stacks.get_mut(&id) else { return };
        if let Some(staged) = stack.staged.take() {
            if staged.from_scratch {
                self.discarded.append(&mut stack.layers);
            }
            stack.layers.push(staged.layer);
        }
        if stack.layers.is_empty() {
            self.layers_made += 1;
            stack.layers.push(Layer(self.layers_made));
        }
        self.save(batch);
    }

    /// Ends the first cut after starting over. The layers of `before` that it has replaced go to the [`Memory`].
    pub fn begin_era(&mut self, before: &Self, batch: &mut WriteBatch) {
        let layers =
            before.stacks.values().flat_map(|it| it.layers.iter().map(|&layer| (it.shape.scope, layer)));
        let former = Vec::from_iter(layers.filter(|(_, layer)| self.discarded.contains(layer)));
        self.discarded.retain(|layer| former.iter().all(|(_, kept)| kept != layer));
        self.memory.begin_era(former, batch);
        self.save(batch);
    }

    pub fn undo_era(&mut self, batch: &mut WriteBatch) {
        self.discarded.extend(self.memory.undo_era(batch));
        self.save(batch);
    }

    pub fn is_tidy(&self) -> bool {
        self.discarded.is_empty()
            && self.memory.next_to_file().is_none()
            && self.stacks.values().all(|stack| stack.layers.len() <= 1)
    }

    /// One small step towards a single layer for each shape. It changes nothing that a reader can see.
    pub fn tidy(
        &mut self,
        storage: &dyn Storage,
        rows_max: usize,
        batch: &mut WriteBatch,
    ) -> Result<(), StorageError> {
        let mut next_records = |layer: Layer| {
            let after = self.tidied.take().filter(|(tidied, _)| *tidied == layer).map(|(_, key)| key);
            let records = layer.records(storage, "", after.as_deref(), rows_max)?;
            if let Some((last, _)) = records.last() {
                self.tidied = Some((layer, Table::split(last)?.1.to_owned()));
            }
            Ok::<_, StorageError>(records)
        };
        if let Some(stack) = self.stacks.values_mut().find(|stack| stack.layers.len() > 1) {
            let records = next_records(stack.layers[1])?;
            let (bottom, empty) = (stack.layers[0], codec::encode(&Row::default()));
            if records.len() < rows_max || fail_point!("layer-dropped-half-filed") {
                stack.layers.remove(1);
            }
            for (key, value) in records {
                batch.changes.push((bottom.key(Table::split(&key)?.1), (value != empty).then_some(value)));
                batch.delete(key);
            }
        } else if let Some(layer) = self.discarded.last() {
            let records = next_records(*layer)?;
            if records.len() < rows_max {
                self.discarded.pop();
            }
            records.into_iter().for_each(|(key, _)| batch.delete(key));
        } else if let Some((scope, layer)) = self.memory.next_to_file() {
            let records = next_records(layer)?;
            if records.len() < rows_max {
                self.memory.note_filed(batch);
            }
            for (record, value) in records {
                let key = Table::split(&record)?.1;
                let shown = self.holding(scope, key).map(|stack| stack.row(storage, key)).transpose()?;
                if shown.is_none_or(|row| row.is_empty()) {
                    self.memory.keep(scope, key, codec::decode(&value)?, batch);
                }
                batch.delete(record);
            }
        }
        self.save(batch);
        Ok(())
    }

    fn save(&self, batch: &mut WriteBatch) {
        batch.put(Table::Shapes.key(), self);
    }
}

impl Stack {
    pub fn is_held(&self) -> bool {
        !self.layers.is_empty()
    }

    pub fn is_staging(&self) -> bool {
        self.staged.is_some()
    }

    pub fn layers(&self) -> &[Layer] {
        &self.layers
    }

    /// A row as of the cut.
    pub fn row(&self, storage: &dyn Storage, key: &str) -> Result<Row, StorageError> {
        for layer in self.layers.iter().rev() {
            if let Some(row) = storage::load(storage, &layer.key(key))? {
                return Ok(row);
            }
        }
        Ok(Row::default())
    }

    /// Stores a row of a cut. It goes to the bottom, so that upper layers only ever shrink.
    pub fn put(&self, key: &str, row: &Row, batch: &mut WriteBatch) {
        let (bottom, upper) = self.layers.split_first().expect("a cut makes a shape held before it has rows");
        if !fail_point!("unfiled-row-outranks-cut") {
            upper.iter().for_each(|layer| batch.delete(layer.key(key)));
        }
        if row.is_empty() { batch.delete(bottom.key(key)) } else { batch.put(bottom.key(key), row) }
    }
}

impl Layer {
    pub(super) fn key(self, key: &str) -> Vec<u8> {
        Table::Rows.key_at(self.0, key)
    }

    /// Its first records that have a prefix and come after a key.
    pub fn records(
        self,
        storage: &dyn Storage,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<Record>, StorageError> {
        let start = match after {
            Some(after) if after >= prefix => [self.key(after), vec![0]].concat(),
            _ => self.key(prefix),
        };
        // No UTF-8 has the byte 0xFF.
        let end = [self.key(prefix), vec![0xFF]].concat();
        if start < end { storage.scan(&start..&end, limit) } else { Ok(Vec::new()) }
    }
}
