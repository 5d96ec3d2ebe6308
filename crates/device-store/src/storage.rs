//! What a replica needs from a disk.
//!
//! The interface is a bare ordered map, so that all the logic is above it and runs in the simulator too.
//! Syncing is not part of it, so that a replica can go on serving reads and commits while [`crate::Disk`] syncs.

use std::ops::Range;

use seamline_core::codec::{self, Malformed};
use serde::Serialize;

/// An ordered map of bytes that survives a restart.
///
/// A crash may undo writes that were not yet synced, but only whole ones, and only from the newest back.
///
/// A batch is first *appended*, and later *published*. Reads see only published batches. A replica publishes a batch when
/// a sync has covered it, so what it reads here is what no crash can undo.
pub trait Storage {
    /// The value under a key.
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StorageError>;

    /// The first `limit` records in a range, in key order.
    fn scan(&self, keys: Range<&[u8]>, limit: usize) -> Result<Vec<Record>, StorageError>;

    /// Takes all of a batch's changes for the next sync, or fails and takes none. It need not wait for the disk.
    fn append(&mut self, batch: &WriteBatch) -> Result<(), StorageError>;

    /// Lets reads see the oldest `count` unpublished batches, or all if there are fewer.
    fn publish(&mut self, count: usize);

    /// Appends a batch, and publishes at once all that has been appended.
    fn write(&mut self, batch: &WriteBatch) -> Result<(), StorageError> {
        self.append(batch)?;
        self.publish(usize::MAX);
        Ok(())
    }

    /// Takes a step towards overwriting all that its files have left of deleted and replaced values. It does not wait for
    /// the disk. Repeat it, and sync in between, until it returns true: all from before the first call is then gone.
    fn purge(&mut self) -> Result<bool, StorageError> {
        Ok(true)
    }

    /// Fails if a batch of this size would leave too little room to delete it again. Ask before one that can wait.
    fn check_room_for(&mut self, _bytes: usize) -> Result<(), StorageError> {
        Ok(())
    }

    /// Lets it keep up to so much of what it reads in memory. That makes a lookup several times as quick:
    /// see `journal/decisions/a-rush-through-a-gateway.md`.
    fn cache_reads(&mut self, _bytes_max: usize) {}

    /// How much more its disk can take and still leave it room to work, if that is known.
    fn room_bytes(&self) -> Option<u64> {
        None
    }
}

/// A key and its value.
pub type Record = (Vec<u8>, Vec<u8>);

/// Changes to make together.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct WriteBatch {
    /// In order, each key with its new value, or with none to delete it.
    pub changes: Vec<(Vec<u8>, Option<Vec<u8>>)>,
}

/// Why the disk did not do as asked.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message is its variant's documentation")]
pub enum StorageError {
    #[error("the disk is full: make room, then try again")]
    Full,
    #[error("the disk failed, or is full: {0}")]
    Failed(String),
    #[error(
        "the device's files are damaged ({0}). Do not delete them: `seamline salvage`, or the library's `salvage`, \
         uploads what can still be read"
    )]
    Damaged(String),
}

impl From<Malformed> for StorageError {
    fn from(error: Malformed) -> Self {
        Self::Damaged(error.to_string())
    }
}

impl WriteBatch {
    /// The size of its keys and values.
    pub fn bytes(&self) -> usize {
        self.changes.iter().map(|(key, value)| key.len() + value.as_ref().map_or(0, Vec::len)).sum()
    }

    /// Adds a write of a value, in the encoding of [`codec`].
    pub fn put(&mut self, key: Vec<u8>, value: &impl Serialize) {
        self.changes.push((key, Some(codec::encode(value))));
    }

    /// Adds the deletion of a key.
    pub fn delete(&mut self, key: Vec<u8>) {
        self.changes.push((key, None));
    }
}
