//! What a replica needs from a disk, and where it keeps each thing.
//!
//! The interface is a bare ordered map, so that all the logic is above it and runs in the simulator too.
//! Syncing is not part of it. A replica asks for that with [`crate::Output::Sync`], and goes on serving
//! reads and commits meanwhile.

use std::ops::Range;

use seamline_core::codec::{self, Malformed};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// An ordered map of bytes that survives a restart.
///
/// A crash may undo writes that were not yet synced, but only whole ones, and only from the newest back.
pub trait Storage {
    /// The value under a key.
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StorageError>;

    /// The first `limit` records in a range, in key order.
    fn scan(&self, keys: Range<&[u8]>, limit: usize) -> Result<Vec<Record>, StorageError>;

    /// Makes all of a batch's changes, or fails and makes none. It need not wait for the disk.
    fn write(&mut self, batch: &WriteBatch) -> Result<(), StorageError>;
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

    pub(crate) fn put(&mut self, key: Vec<u8>, value: &impl Serialize) {
        self.changes.push((key, Some(codec::encode(value))));
    }

    pub(crate) fn delete(&mut self, key: Vec<u8>) {
        self.changes.push((key, None));
    }
}

/// The first byte of every key. Those that one commit or cut writes are neighbours, to share a page.
#[derive(Debug, Clone, Copy)]
#[repr(u8)]
pub(crate) enum Table {
    Credentials = b'a',
    Topology = b'b',
    Shapes = b'c',
    Plan = b'd',
    ShiftEnd = b'e',
    Pending = b'f',
    Rows = b'g',
    ResumeToken = b'h',
    HolderEpoch = b'i',
    Outbox = b'j',
    LateRuns = b'k',
    Memos = b'm',
    /// A copy for a salvage, far enough from the first to be in another block.
    SpareCredentials = b'y',
    Certificate = b'z',
}

impl Table {
    /// The key of a table that has one record.
    pub fn key(self) -> Vec<u8> {
        vec![self as u8]
    }

    /// A key that sorts by `number`, then by `name`.
    pub fn key_at(self, number: u64, name: &str) -> Vec<u8> {
        [&[self as u8][..], &number.to_be_bytes(), name.as_bytes()].concat()
    }

    /// The number and the name in a key made by [`Self::key_at`].
    pub fn split(key: &[u8]) -> Result<(u64, &str), StorageError> {
        let parts = key.get(1..).and_then(<[u8]>::split_first_chunk);
        parts
            .and_then(|(number, name)| Some((u64::from_be_bytes(*number), str::from_utf8(name).ok()?)))
            .ok_or_else(|| StorageError::Damaged("a key is malformed".into()))
    }
}

/// Reads and decodes one record.
pub(crate) fn load<T: DeserializeOwned>(
    storage: &dyn Storage,
    key: &[u8],
) -> Result<Option<T>, StorageError> {
    Ok(storage.get(key)?.map(|bytes| codec::decode(&bytes)).transpose()?)
}

/// Visits a table's records with numbers in a range, holding only a few in memory at once.
pub(crate) fn for_each<T: DeserializeOwned>(
    storage: &dyn Storage,
    table: Table,
    numbers: Range<u64>,
    mut visit: impl FnMut(u64, T),
) -> Result<(), StorageError> {
    const PAGE_RECORDS: usize = 128;
    let (mut from, end) = (table.key_at(numbers.start, ""), table.key_at(numbers.end, ""));
    while from < end {
        let page = storage.scan(&from..&end, PAGE_RECORDS)?;
        for (key, value) in &page {
            visit(Table::split(key)?.0, codec::decode(value)?);
        }
        match page.get(PAGE_RECORDS - 1) {
            Some((last, _)) => from = [last, &[0][..]].concat(),
            None => break,
        }
    }
    Ok(())
}
