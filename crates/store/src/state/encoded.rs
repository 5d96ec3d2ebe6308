//! The rows that one step changed, in a form that is cheap to keep.
//!
//! A decoded row is four allocations. Kept for a few seconds, they leave the cache, and then both freeing them and
//! using their memory again wait for it. These are two allocations for a whole step.

use seamline_core::{Row, Scope, codec};

/// Rows of any scopes, in no order.
#[derive(Default)]
pub struct EncodedRows {
    bytes: Vec<u8>,
    /// Each row's scope, and where its key starts, its value starts, and its value ends.
    places: Vec<(Scope, [usize; 3])>,
}

impl EncodedRows {
    /// Room for a typical row's key and value.
    const BYTES_EACH: usize = 128;

    pub(super) fn with_capacity(count: usize) -> Self {
        Self { bytes: Vec::with_capacity(count * Self::BYTES_EACH), places: Vec::with_capacity(count) }
    }

    pub fn push(&mut self, scope: Scope, key: &str, encoded_row: &[u8]) {
        let start = self.bytes.len();
        self.bytes.extend_from_slice(key.as_bytes());
        self.bytes.extend_from_slice(encoded_row);
        self.places.push((scope, [start, start + key.len(), self.bytes.len()]));
    }

    pub fn count(&self) -> usize {
        self.places.len()
    }

    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }

    /// The scope and key of one row.
    pub fn place(&self, index: usize) -> (Scope, &[u8]) {
        let (scope, [start, key_end, _]) = self.places[index];
        (scope, &self.bytes[start..key_end])
    }

    pub fn decode(&self, index: usize) -> (String, Row) {
        let (_, [start, key_end, end]) = self.places[index];
        let key = String::from_utf8_lossy(&self.bytes[start..key_end]).into_owned();
        (key, codec::decode(&self.bytes[key_end..end]).expect("this process encoded it"))
    }
}
