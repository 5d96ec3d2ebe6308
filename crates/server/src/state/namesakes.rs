//! Noticing two different groups under one dot, which only a dishonest device makes.
//!
//! Every host meets both in the log, and merges only the first. So one host can tell, even under load, and even if
//! the host that merged the other is gone before their digests can be compared.

use seamline_core::{Group, codec};
use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64;

/// About how many groups are remembered. They take 16 bytes each.
const SLOTS: usize = 1 << 18;

/// The hashes of recent groups' dots and edits. A later group may take an earlier one's slot.
pub(super) struct Namesakes {
    slots: Vec<[u64; 2]>,
    buffer: Vec<u8>,
}

impl Namesakes {
    pub fn new() -> Self {
        Self { slots: vec![[0; 2]; SLOTS], buffer: Vec::new() }
    }

    /// Notes a group. Returns whether a different one is known to have come by under its dot.
    pub fn meet(&mut self, group: &Group) -> bool {
        let (name, edits) = (self.hash(&group.dot), self.hash(&group.edits));
        let slot = &mut self.slots[name as usize % SLOTS];
        if slot[0] != name {
            *slot = [name, edits];
        }
        slot[1] != edits
    }

    fn hash<T: Serialize>(&mut self, value: &T) -> u64 {
        self.buffer.clear();
        self.buffer = codec::encode_onto(std::mem::take(&mut self.buffer), value);
        xxh3_64(&self.buffer)
    }
}
