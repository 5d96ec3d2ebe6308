//! The blocks that have lately been read, unpacked, so that looking for a record which is not there costs a search in memory.
//!
//! A flush changes blocks meanwhile. But all that it changes is laid over them until it has ended, and the cache is emptied then.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::iter;
use std::ops::{Bound, Range};
use std::sync::Arc;

use super::block::{self, Block};
use super::database::Database;
use crate::{Record, StorageError};

#[derive(Debug)]
pub(super) struct ReadCache {
    bytes_max: usize,
    kept: RefCell<Kept>,
}

#[derive(Debug, Default)]
struct Kept {
    by_last_key: BTreeMap<Vec<u8>, Arc<Unpacked>>,
    bytes: usize,
}

/// All the records from one key up to another.
#[derive(Debug)]
struct Unpacked {
    keys: Range<Vec<u8>>,
    /// Keys and values, one after another.
    bytes: Vec<u8>,
    /// Where each record's key is, and where its value ends.
    places: Vec<(Range<usize>, usize)>,
}

impl ReadCache {
    pub fn new(bytes_max: usize) -> Self {
        Self { bytes_max, kept: RefCell::default() }
    }

    pub fn clear(&mut self) {
        self.kept.take();
    }

    /// The database's records in a range, in order.
    pub fn records<'a>(
        &'a self,
        database: &'a Database,
        keys: Range<&'a [u8]>,
    ) -> impl Iterator<Item = Result<Record, StorageError>> + 'a {
        let mut reading: Option<(Arc<Unpacked>, usize)> = None;
        let mut next = move || loop {
            let wanted = match &mut reading {
                None => keys.start,
                Some((block, index)) if *index < block.places.len() => {
                    let (key, value) = block.record(*index);
                    *index += 1;
                    return Ok((key < keys.end).then(|| (key.to_vec(), value.to_vec())));
                }
                Some((block, _)) => &block.keys.end,
            };
            if wanted >= keys.end {
                return Ok(None);
            }
            let block = self.block_for(database, wanted)?;
            let index = block.places.partition_point(|(key, _)| block.bytes[key.clone()] < *wanted);
            reading = Some((block, index));
        };
        iter::from_fn(move || next().transpose()).fuse()
    }

    fn block_for(&self, database: &Database, key: &[u8]) -> Result<Arc<Unpacked>, StorageError> {
        let mut kept = self.kept.borrow_mut();
        let found = kept.by_last_key.range::<[u8], _>((Bound::Included(key), Bound::Unbounded)).next();
        if let Some((_, block)) = found.filter(|(_, block)| *block.keys.start <= *key) {
            return Ok(Arc::clone(block));
        }
        let (from, last, block) = database.block_of(key)?;
        let block = Arc::new(Unpacked::new(from..block::after(&last), &block)?);
        let bytes = block.bytes.len() + size_of_val(&block.places[..]);
        if kept.bytes + bytes > self.bytes_max {
            *kept = Kept::default();
        }
        kept.bytes += bytes;
        kept.by_last_key.insert(last, Arc::clone(&block));
        Ok(block)
    }
}

impl Unpacked {
    fn new(keys: Range<Vec<u8>>, block: &Block) -> Result<Self, StorageError> {
        let pairs = block.pairs()?;
        let mut bytes = Vec::with_capacity(pairs.iter().map(|(key, value)| key.len() + value.len()).sum());
        let mut places = Vec::with_capacity(pairs.len());
        for (key, value) in pairs {
            let start = bytes.len();
            bytes.extend_from_slice(key);
            bytes.extend_from_slice(value);
            places.push((start..start + key.len(), bytes.len()));
        }
        Ok(Self { keys, bytes, places })
    }

    fn record(&self, index: usize) -> (&[u8], &[u8]) {
        let (key, end) = &self.places[index];
        (&self.bytes[key.clone()], &self.bytes[key.end..*end])
    }
}
