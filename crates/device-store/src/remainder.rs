//! Filing a turn in steps, so that making room does not need as much room again.
//!
//! SQLite logs each page that a transaction rewrites or frees. So a small change to a large block, such as a deletion, costs
//! the log the whole block. If the disk lacks the room for that, a flush leaves such changes out of their blocks, and stores
//! them as one list, its *remainder*. Further transactions make those changes a few at a time, and the last deletes the list.
//!
//! The list is committed with the rest of the turn, and whoever opens the database lays it over the blocks. So the database,
//! and any copy of it, still has all of a turn or none. Making a change twice does no harm.
//!
//! An earlier release knows of no remainder. It takes the same changes from the journal, and leaves the list behind. So a
//! list names the database's place in the journal, and counts only there.

use itertools::Itertools;
use rusqlite::Connection;
use seamline_core::{Bytes, codec};
use serde_bytes::Bytes as Blob;

use super::database::{Changes, END_KEY};
use super::store::take_in;
use crate::StorageError;

/// Changes are put off only if their block is so many times as large, since the list takes room too.
const SAVING_MIN: usize = 2;

/// The changes that fall in one block, and that block's size on the disk.
struct Touched {
    changes: Vec<(Bytes, Option<Bytes>)>,
    block_bytes: usize,
}

/// What the first transaction of a flush to the place `next` does, or none if it can do all.
pub(super) fn first_step(
    connection: &Connection,
    changes: &Changes,
    next: u64,
    step_bytes: usize,
) -> Result<Option<Changes>, StorageError> {
    let mut step = Changes::new();
    let mut remainder = Vec::new();
    let mut spent_bytes = 0;
    for Touched { changes, block_bytes } in by_block(connection, changes)? {
        if spent_bytes < step_bytes
            || SAVING_MIN * super::block::compress(&encode(&changes)).len() > block_bytes
        {
            spent_bytes += block_bytes;
            step.extend(changes);
        } else {
            remainder.extend(changes);
        }
    }
    if remainder.is_empty() {
        return Ok(None);
    }
    step.insert(END_KEY.into(), Some([&next.to_le_bytes()[..], &encode(&remainder)].concat().into()));
    Ok(Some(step))
}

/// What each further transaction does.
pub(super) fn later_steps(
    connection: &Connection,
    remainder: &Changes,
    step_bytes: usize,
) -> Result<Vec<Changes>, StorageError> {
    let mut steps = Vec::<Changes>::new();
    let mut spent_bytes = 0;
    for Touched { changes, block_bytes } in by_block(connection, remainder)? {
        spent_bytes += block_bytes;
        match steps.last_mut() {
            Some(step) if spent_bytes <= step_bytes => step.extend(changes),
            _ => {
                steps.push(Changes::from_iter(changes));
                spent_bytes = block_bytes;
            }
        }
    }
    if !steps.is_empty() {
        steps.push(Changes::from([(END_KEY.into(), Some(Bytes::new()))]));
    }
    Ok(steps)
}

/// The remainder of a database that is at the place `next`. The `list` is the value of its [`END_KEY`].
pub(super) fn decode(list: &Bytes, next: u64) -> Result<Changes, StorageError> {
    let mut remainder = Changes::new();
    if let Some(record) = list.strip_prefix(&next.to_le_bytes()) {
        take_in(&mut remainder, &list.slice_ref(record))?;
    }
    Ok(remainder)
}

/// As a record of the journal.
fn encode(changes: &[(Bytes, Option<Bytes>)]) -> Vec<u8> {
    let blobs = changes.iter().map(|(key, value)| (Blob::new(key), value.as_deref().map(Blob::new)));
    codec::encode(&blobs.collect_vec())
}

/// It only plans, so it checks nothing. The merge meets any damage.
fn by_block(connection: &Connection, changes: &Changes) -> Result<Vec<Touched>, StorageError> {
    let mut select = connection
        .prepare("SELECT last, length(records) FROM blocks WHERE last >= ? ORDER BY last LIMIT 1")?;
    let mut changes = changes.iter().map(|(key, value)| (key.clone(), value.clone())).peekable();
    let mut blocks = Vec::new();
    while let Some(first) = changes.next() {
        let (last, block_bytes): (Vec<u8>, u32) = select.query_row([&first.0[..]], |row| row.try_into())?;
        let mut touched = Touched { changes: vec![first], block_bytes: block_bytes as usize };
        touched.changes.extend(changes.peeking_take_while(|(key, _)| **key <= *last));
        blocks.push(touched);
    }
    Ok(blocks)
}
