//! The rows that one step changed, in a form that is cheap to keep.
//!
//! A decoded row is four allocations. Kept for a few seconds, they leave the cache, and then both freeing them and
//! using their memory again wait for it. These are a few allocations for a whole step.

use seamline_core::{Row, Scope, codec};

use super::part::{self, Listed, Order};

/// Rows of any scopes.
#[derive(Default)]
pub struct EncodedRows {
    /// One for each part of the step.
    buffers: Vec<Buffer>,
    places: Listed<Place>,
}

#[derive(Default)]
struct Buffer {
    keys: String,
    values: Vec<u8>,
}

/// A row's buffer, and where its key and its value start and end there.
#[derive(Clone, Copy)]
struct Place {
    scope: Scope,
    buffer: usize,
    key: [usize; 2],
    value: [usize; 2],
}

impl EncodedRows {
    /// Room for a typical row's key, and for its value.
    const BYTES_EACH: usize = 80;

    pub(super) fn with_capacity(count: usize) -> Self {
        let bytes = count * Self::BYTES_EACH;
        let buffer = Buffer { keys: String::with_capacity(bytes), values: Vec::with_capacity(bytes) };
        Self { buffers: vec![buffer], places: Vec::with_capacity(count) }
    }

    /// The rows of a step's parts, in order.
    pub(super) fn join(parts: Vec<Self>) -> Self {
        let (mut buffers, mut places) = (Vec::new(), Vec::new());
        for mut part in parts {
            part.places.iter_mut().for_each(|(_, place)| place.buffer += buffers.len());
            places.push(part.places);
            buffers.extend(part.buffers);
        }
        Self { buffers, places: part::interleave(places) }
    }

    pub fn push(&mut self, scope: Scope, key: &str, encoded_row: &[u8]) {
        self.push_at(Order::default(), (scope, key), encoded_row);
    }

    pub(super) fn push_at(&mut self, order: Order, (scope, key): (Scope, &str), encoded_row: &[u8]) {
        if self.buffers.is_empty() {
            self.buffers.push(Buffer::default());
        }
        let Buffer { keys, values } = &mut self.buffers[0];
        let (key_start, value_start) = (keys.len(), values.len());
        keys.push_str(key);
        values.extend_from_slice(encoded_row);
        let (key, value) = ([key_start, keys.len()], [value_start, values.len()]);
        self.places.push((order, Place { scope, buffer: 0, key, value }));
    }

    /// Takes rows out, by their indexes, which are in order.
    pub(super) fn remove(&mut self, indexes: &[usize]) {
        let mut all = 0..;
        self.places.retain(|_| all.next().is_some_and(|index| indexes.binary_search(&index).is_err()));
    }

    pub fn count(&self) -> usize {
        self.places.len()
    }

    pub fn bytes(&self) -> usize {
        self.buffers.iter().map(|buffer| buffer.keys.len() + buffer.values.len()).sum()
    }

    /// The scope and key of one row.
    pub fn place(&self, index: usize) -> (Scope, &str) {
        let Place { scope, buffer, key: [start, end], .. } = self.places[index].1;
        (scope, &self.buffers[buffer].keys[start..end])
    }

    pub fn decode(&self, index: usize) -> (String, Row) {
        let Place { buffer, value: [start, end], .. } = self.places[index].1;
        let row = codec::decode(&self.buffers[buffer].values[start..end]).expect("this process encoded it");
        (self.place(index).1.to_owned(), row)
    }
}
