//! A running summary of a scope, by which its hosts would notice if they diverged.

use seamline_core::Scope;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::layout;

/// Sums of hashes, so that a change costs one subtraction and one addition, in any order.
///
/// A scope's marks say exactly which groups it has merged. So two hosts with equal `marks` must be equal in all.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    pub marks: Sum,
    pub rows: Sum,
    /// The sum of its groups' [fingerprints](super::fingerprints). A device can make other sums collide, since their hash
    /// is quick and public. These are SHA-256, at twice the width.
    groups: [u8; 16],
    group_bytes: u64,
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
    /// Counts an entry of the store, of any kind.
    pub(super) fn add(&mut self, scope: Scope, stored: &[u8], value: &[u8]) {
        if layout::is_fingerprint(scope, stored) {
            let fingerprint = value.try_into().map_or(0, u128::from_le_bytes);
            // The key is counted too, so that a copy or a scrub notices one that is damaged.
            let sum = u128::from_le_bytes(self.groups).wrapping_add(xxh3_64(stored).into());
            self.groups = sum.wrapping_add(fingerprint).to_le_bytes();
            self.group_bytes += (stored.len() + value.len()) as u64;
        } else if layout::is_mark(scope, stored) {
            self.marks.add(stored, value);
        } else {
            self.rows.add(stored, value);
        }
    }

    /// The size of the scope's live data, before compression.
    pub fn bytes(&self) -> u64 {
        self.marks.bytes.wrapping_add(self.rows.bytes).wrapping_add(self.group_bytes)
    }
}
