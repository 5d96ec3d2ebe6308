//! A running summary of a scope, by which its hosts would notice if they diverged.

use seamline_core::Scope;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::layout;

/// Sums of hashes, so that a change costs one subtraction and one addition, in any order.
///
/// A scope's marks say exactly which groups it has merged. So two hosts with equal `marks` must have equal `rows`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    pub marks: Sum,
    pub rows: Sum,
}

/// The sum over some keys and their values.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sum {
    hash: u64,
    pub bytes: u64,
}

impl Sum {
    fn of(key: &[u8], value: &[u8]) -> Self {
        Self { hash: xxh3_64_with_seed(value, xxh3_64(key)), bytes: (key.len() + value.len()) as u64 }
    }

    pub fn add(&mut self, key: &[u8], value: &[u8]) {
        self.add_sum(Self::of(key, value));
    }

    pub fn subtract(&mut self, key: &[u8], value: &[u8]) {
        self.subtract_sum(Self::of(key, value));
    }

    pub fn add_sum(&mut self, other: Self) {
        self.hash = self.hash.wrapping_add(other.hash);
        self.bytes = self.bytes.wrapping_add(other.bytes);
    }

    pub fn subtract_sum(&mut self, other: Self) {
        self.hash = self.hash.wrapping_sub(other.hash);
        self.bytes = self.bytes.wrapping_sub(other.bytes);
    }
}

impl Digest {
    /// The sum that a key of the store counts in.
    pub(super) fn sum_for(&mut self, scope: Scope, stored: &[u8]) -> &mut Sum {
        if layout::is_mark(scope, stored) { &mut self.marks } else { &mut self.rows }
    }

    /// The size of the scope's live data, before compression.
    pub fn bytes(&self) -> u64 {
        self.marks.bytes.wrapping_add(self.rows.bytes)
    }
}
