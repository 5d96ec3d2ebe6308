//! The one hash by which the layers and the filter know a key. Its seed is secret, so no device can make keys collide.

use std::hash::BuildHasher;
use std::sync::LazyLock;

use foldhash::quality::RandomState;

static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::default);

#[derive(Clone, Copy)]
pub(super) struct KeyHash(pub u64);

impl KeyHash {
    pub fn of(key: &[u8]) -> Self {
        Self(HASHER.hash_one(key))
    }
}
