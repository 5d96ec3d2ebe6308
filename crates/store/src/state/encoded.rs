//! The rows that one step changed, in a form that is cheap to keep.
//!
//! A decoded row is four allocations. Kept for a few seconds, they leave the cache, and then both freeing them and
//! using their memory again wait for it. These are three allocations for a whole step.

use seamline_core::{Row, Scope, codec};

/// Rows of any scopes, in no order.
#[derive(Default)]
pub struct EncodedRows {
    keys: String,
    values: Vec<u8>,
    /// Each row's scope, and where its key and its value start and end.
    places: Vec<(Scope, [usize; 2], [usize; 2])>,
}

impl EncodedRows {
    /// Room for a typical row's key, and for its value.
    const BYTES_EACH: usize = 80;

    pub(super) fn with_capacity(count: usize) -> Self {
        let bytes = count * Self::BYTES_EACH;
        Self {
            keys: String::with_capacity(bytes),
            values: Vec::with_capacity(bytes),
            places: Vec::with_capacity(count),
        }
    }

    pub fn push(&mut self, scope: Scope, key: &str, encoded_row: &[u8]) {
        let (key_start, value_start) = (self.keys.len(), self.values.len());
        self.keys.push_str(key);
        self.values.extend_from_slice(encoded_row);
        self.places.push((scope, [key_start, self.keys.len()], [value_start, self.values.len()]));
    }

    /// Takes a row out. The last one gets its index.
    pub(super) fn swap_remove(&mut self, index: usize) {
        self.places.swap_remove(index);
    }

    pub fn count(&self) -> usize {
        self.places.len()
    }

    pub fn bytes(&self) -> usize {
        self.keys.len() + self.values.len()
    }

    /// The scope and key of one row.
    pub fn place(&self, index: usize) -> (Scope, &str) {
        let (scope, [start, end], _) = self.places[index];
        (scope, &self.keys[start..end])
    }

    pub fn decode(&self, index: usize) -> (String, Row) {
        let (_, _, [start, end]) = self.places[index];
        let row = codec::decode(&self.values[start..end]).expect("this process encoded it");
        (self.place(index).1.to_owned(), row)
    }
}
