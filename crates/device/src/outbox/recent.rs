//! The last groups that have left the outbox, kept in case their cut is lost.
//!
//! A cut is on two disks. If both are lost, this device may have the only trace of a sale, and the seam takes its units
//! to be free. So when the device is told to [start over](crate::replica), these groups go back into the outbox. It need
//! not know which were lost: a late group is merged once, so a server skips those that it has, however long ago their
//! units were refunded or their rights retired.
//!
//! A group stays until it is known to be on a third disk, and then for as long as it is among the last few megabytes.
//! But a host that stays away must not fill the device's disk, so there is a bound on those that wait for it.
//! They keep their numbers, which follow one another up to the last group that is covered.

use std::ops::Range;

use seamline_core::{codec, fail_point};
use serde::{Deserialize, Serialize};

use super::{GroupNumber, Queued};
use crate::storage::{self, Record, Storage, StorageError, Table, WriteBatch};

/// Some thousands of sales. So much is kept even once it is on three disks.
const BYTES_KEPT: usize = 4 << 20;
/// No more is kept, whatever the servers have. All of it may go back into the outbox in one write.
const BYTES_MAX: usize = 128 << 20;
/// The oldest are dropped until this much is free, so that few cuts have to read any.
const STEP_BYTES: usize = 32 << 10;
/// So that dropping many holds no sale up.
const STEP_GROUPS_MAX: usize = 4096;
/// About what a record takes besides its value.
const RECORD_BYTES: usize = 32;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Recent {
    pub(super) numbers: Range<u64>,
    bytes: usize,
}

fn key(number: u64) -> Vec<u8> {
    Table::Recent.key_at(number, "")
}

impl Recent {
    pub fn load(storage: &dyn Storage) -> Result<Self, StorageError> {
        Ok(storage::load(storage, &Table::Recent.key())?.unwrap_or_default())
    }

    /// The groups among what is left of damaged files, in key order, with their numbers.
    pub fn salvage(records: &[Record]) -> Vec<(u64, Queued)> {
        let (table, numbers) = (Table::Recent.key(), Self::salvage_numbers(records));
        let group = |(key, value): &Record| {
            let (number, group) = (Table::split(key).ok()?.0, codec::decode::<Queued>(value).ok()?);
            let is_kept = numbers.as_ref().is_none_or(|numbers| numbers.contains(&number));
            (is_kept && !group.is_stand_in()).then_some((number, group))
        };
        records.iter().filter(|(key, _)| key.starts_with(&table)).filter_map(group).collect()
    }

    /// Their numbers, if the record of those is left. It may be an old one, but every group in it was once covered.
    pub fn salvage_numbers(records: &[Record]) -> Option<Range<u64>> {
        let table = Table::Recent.key();
        let (_, head) = records.iter().find(|(key, _)| *key == table)?;
        Some(codec::decode::<Self>(head).ok()?.numbers)
    }

    /// Adds groups that are leaving the outbox, the first of which has the number `first`.
    pub fn add(mut self, (first, groups): (u64, &[Queued]), batch: &mut WriteBatch) {
        if self.numbers.end != first {
            self = self.forget(first, batch);
        }
        for value in groups.iter().map(codec::encode) {
            self.bytes = self.bytes.saturating_add(value.len() + RECORD_BYTES);
            batch.changes.push((key(self.numbers.end), Some(value)));
            self.numbers.end += 1;
        }
        batch.put(Table::Recent.key(), &self);
    }

    /// Whether there are more than need be kept once they are on three disks.
    pub fn has_surplus(&self) -> bool {
        self.bytes > BYTES_KEPT
    }

    /// Whether to [trim](Self::trim), if the groups up to `safe` are on three disks.
    pub fn is_too_large(&self, safe: GroupNumber) -> bool {
        self.bytes > self.bytes_max(safe) && !self.numbers.is_empty()
    }

    fn bytes_max(&self, safe: GroupNumber) -> usize {
        if self.numbers.start <= safe.0 { BYTES_KEPT } else { BYTES_MAX }
    }

    /// The batch that drops some of the oldest.
    pub fn trim(mut self, storage: &dyn Storage, safe: GroupNumber) -> Result<WriteBatch, StorageError> {
        let mut batch = WriteBatch::default();
        while self.bytes > self.bytes_max(safe) - STEP_BYTES
            && batch.changes.len() < STEP_GROUPS_MAX
            && let Some(oldest) = self.numbers.next()
        {
            let bytes = storage.get(&key(oldest))?.map_or(0, |value| value.len());
            self.bytes = self.bytes.saturating_sub(bytes + RECORD_BYTES);
            batch.delete(key(oldest));
        }
        batch.put(Table::Recent.key(), &self);
        Ok(batch)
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

    /// Drops them all. Numbers go on from `next`, so that a salvage cannot take a dropped group for a later one.
    pub fn forget(self, next: u64, batch: &mut WriteBatch) -> Self {
        self.numbers.for_each(|number| batch.delete(key(number)));
        let none = Self { numbers: next..next, bytes: 0 };
        batch.put(Table::Recent.key(), &none);
        none
    }
}
