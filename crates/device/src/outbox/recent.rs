//! The last groups that have left the outbox, kept in case their cut is lost.
//!
//! A cut is on two disks. If both are lost, this device may have the only trace of a sale, and the seam takes its units
//! to be free. So when the device is told to [start over](crate::replica), these groups go back into the outbox. It need
//! not know which were lost: a late group is merged once, so a server skips those that it has, however long ago their
//! units were refunded or their rights retired.
//!
//! They keep their numbers, which follow one another up to the last group that is covered.

use std::ops::Range;

use seamline_core::{codec, fail_point};
use serde::{Deserialize, Serialize};

use super::Queued;
use crate::storage::{self, Storage, StorageError, Table, WriteBatch};

/// Some thousands of sales.
const BYTES_MAX: usize = 4 << 20;
/// The oldest are dropped until this much is free, so that few cuts have to read any.
const STEP_BYTES: usize = 32 << 10;
/// About what a record takes besides its value.
const RECORD_BYTES: usize = 32;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Recent {
    pub numbers: Range<u64>,
    bytes: usize,
}

fn key(number: u64) -> Vec<u8> {
    Table::Recent.key_at(number, "")
}

impl Recent {
    pub fn load(storage: &dyn Storage) -> Result<Self, StorageError> {
        Ok(storage::load(storage, &Table::Recent.key())?.unwrap_or_default())
    }

    /// Adds groups that are leaving the outbox, the first of which has the number `first`.
    pub fn add(
        mut self,
        storage: &dyn Storage,
        (first, groups): (u64, &[Queued]),
        batch: &mut WriteBatch,
    ) -> Result<(), StorageError> {
        if self.numbers.end != first {
            self.forget(batch);
            self = Self { numbers: first..first, bytes: 0 };
        }
        let values = Vec::from_iter(groups.iter().map(codec::encode));
        self.numbers.end += values.len() as u64;
        self.bytes += values.iter().map(|value| value.len() + RECORD_BYTES).sum::<usize>();
        let bytes_max = if self.bytes > BYTES_MAX { BYTES_MAX - STEP_BYTES } else { BYTES_MAX };
        while self.bytes > bytes_max
            && let Some(oldest) = self.numbers.next()
        {
            let bytes = if oldest < first {
                batch.delete(key(oldest));
                storage.get(&key(oldest))?.map_or(0, |value| value.len())
            } else {
                values[(oldest - first) as usize].len()
            };
            self.bytes = self.bytes.saturating_sub(bytes + RECORD_BYTES);
        }
        let kept = (first..).zip(values).filter(|(number, _)| self.numbers.contains(number));
        batch.changes.extend(kept.map(|(number, value)| (key(number), Some(value))));
        batch.put(Table::Recent.key(), &self);
        Ok(())
    }

    /// The groups before the number `end`, oldest first, as far back as each `is_wanted`.
    pub fn before(
        &self,
        storage: &dyn Storage,
        end: u64,
        is_wanted: impl Fn(&Queued) -> bool,
    ) -> Result<Vec<Queued>, StorageError> {
        let mut groups = Vec::new();
        for number in (self.numbers.start..end).rev().filter(|_| !fail_point!("lost-cut-loses-its-sales")) {
            let Some(group) = storage::load(storage, &key(number))?.filter(&is_wanted) else { break };
            groups.push(group);
        }
        groups.reverse();
        Ok(groups)
    }

    pub fn forget(&self, batch: &mut WriteBatch) {
        self.numbers.clone().for_each(|number| batch.delete(key(number)));
        batch.delete(Table::Recent.key());
    }
}
