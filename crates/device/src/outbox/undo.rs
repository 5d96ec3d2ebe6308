//! Taking the unconfirmed sales out of a copy, for a [`Storage`] that does not do so itself.
//!
//! A backup can have a sale that a power cut, or the return of an earlier backup, then undid. Its unit may have been sold
//! again. So each sale is written with a record that undoes it, and so is any group that follows while one is left. Those
//! records are deleted once the witness has the sale. A copy undoes all that it still has.
//!
//! A group counts as saved only when that deletion is durable too, which takes a second sync. Otherwise a power cut could
//! bring the record back, and a copy would drop a sale that was confirmed.

use std::ops::Range;

use super::{GroupNumber, NUMBERS_END};
use crate::storage::{self, Storage, StorageError, Table, WriteBatch};

/// Each key that a group's batch changed, with the value that it had.
type Earlier = Vec<(Vec<u8>, Option<Vec<u8>>)>;

/// Adds to a group's batch the record that undoes it.
pub(super) fn record(
    storage: &dyn Storage,
    number: GroupNumber,
    batch: &mut WriteBatch,
) -> Result<(), StorageError> {
    let earlier = batch.changes.iter().map(|(key, _)| Ok((key.clone(), storage.get(key)?)));
    let earlier = earlier.collect::<Result<Earlier, StorageError>>()?;
    batch.put(key(number.0), &earlier);
    Ok(())
}

/// The first group that can still be undone. So can all after it.
pub(super) fn first(storage: &dyn Storage) -> Result<Option<GroupNumber>, StorageError> {
    let record = storage.scan(&key(0)..&key(NUMBERS_END), 1)?.pop();
    record.map(|(key, _)| Ok(GroupNumber(Table::split(&key)?.0))).transpose()
}

/// The batch after which these groups cannot be undone.
pub(super) fn forget(numbers: Range<u64>) -> WriteBatch {
    WriteBatch { changes: numbers.map(|number| (key(number), None)).collect() }
}

/// Undoes all that can be, in one write. The next open would do it again, so it needs no sync.
pub(crate) fn undo_all(storage: &mut dyn Storage) -> Result<(), StorageError> {
    let mut changes = Vec::new();
    storage::for_each(storage, Table::Undo, 0..NUMBERS_END, |number, earlier: Earlier| {
        changes.extend(earlier.into_iter().chain([(key(number), None)]));
    })?;
    changes.reverse();
    if changes.is_empty() { Ok(()) } else { storage.write(&WriteBatch { changes }) }
}

fn key(number: u64) -> Vec<u8> {
    Table::Undo.key_at(number, "")
}
