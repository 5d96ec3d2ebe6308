//! The groups that have left the outbox, kept in case the servers lose them.
//!
//! After a restore, a lost cut or a false server, this device may have the only trace of a sale. So when it
//! [starts over](crate::replica), these groups go back into the outbox. It need not know which were lost: a late group is
//! merged once, so a server skips those that it has, however long ago their units were refunded or their rights retired.
//!
//! A group's record stays where it was committed. One small record says which numbers are kept, and all after those are
//! the outbox. So any number of groups leave it, or go back, in one small write.
//!
//! Nobody can know which backup will be restored. So a group is dropped only for lack of room, and the oldest goes first. The
//! last group to be dropped is noted, so that a server can tell whether anything is missing for good.

use std::ops::Range;

use seamline_core::codec;
use seamline_core::protocol::OwnGroup;
use serde::{Deserialize, Serialize};

use super::{Causes, GroupNumber, Queued};
use crate::storage::{self, Storage, StorageError, Table, WriteBatch};

/// Some thousands of sales. So much is kept even on a full disk.
const BYTES_KEPT: u64 = 4 << 20;
/// So much is kept, unless the disk is nearly full. Then they take up to this many bytes for each that is left.
const BYTES_SPARED: u64 = 128 << 20;
const BYTES_PER_LAST_ROOM: u64 = 4;
/// More is kept only while the disk has this much room for each byte. A salvage needs that.
const ROOM_PER_BYTE: u64 = 2;
/// The oldest are dropped until this much is free, so that few cuts have to read any.
const STEP_BYTES: u64 = 32 << 10;
/// So that dropping many holds no sale up.
const STEP_GROUPS_MAX: usize = 4096;
const STEP_READ_BYTES_MAX: usize = 16 << 20;
const SCAN_GROUPS: usize = 16;
/// About what a record takes besides its value.
const RECORD_BYTES: u64 = 32;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Recent {
    /// The groups from this one to the first that is kept are given up, and have yet to be deleted.
    undeleted: u64,
    /// The first of these has a record. A stand-in's answers for the numbers up to the next.
    pub numbers: Range<u64>,
    bytes: u64,
}

impl Recent {
    /// No groups, in front of an outbox that begins at `first`.
    pub fn none_before(first: u64) -> Self {
        Self { undeleted: first, numbers: first..first, bytes: 0 }
    }

    pub fn load(storage: &dyn Storage) -> Result<Self, StorageError> {
        Ok(storage::load(storage, &Table::Recent.key())?.unwrap_or(Self::none_before(1)))
    }

    pub fn store(&self, batch: &mut WriteBatch) {
        batch.put(Table::Recent.key(), self);
    }

    /// What a record of this length counts for.
    pub fn bytes_of(length: usize) -> u64 {
        length as u64 + RECORD_BYTES
    }

    /// Adds groups that are leaving the outbox. If they do not follow those that it has, it gives those up.
    pub fn add(&mut self, numbers: Range<u64>, bytes: u64) {
        if self.numbers.end != numbers.start {
            self.keep_none_before(numbers.start);
        }
        self.numbers.end = numbers.end;
        self.bytes = self.bytes.saturating_add(bytes);
    }

    /// Has the outbox begin at `first`, and gives up all before it.
    pub fn keep_none_before(&mut self, first: u64) {
        self.numbers = first..first;
        self.bytes = 0;
    }

    /// Whether they and so many other bytes leave no room for any edit that is older than those.
    pub fn fill_the_room(&self, storage: &dyn Storage, other_bytes: u64) -> bool {
        self.bytes.saturating_add(other_bytes) + 2 * STEP_BYTES > spared_bytes(storage)
    }

    /// The last of them, unless that is a stand-in.
    pub fn last(&self, storage: &dyn Storage) -> Result<Option<OwnGroup>, StorageError> {
        let Some(number) = self.numbers.clone().next_back() else { return Ok(None) };
        let group: Option<Queued> = storage::load(storage, &Queued::key(GroupNumber(number)))?;
        Ok(group.filter(|group| !group.is_stand_in()).map(|group| group.name()))
    }

    /// The last group that was dropped, if none is kept between that and the outbox.
    pub fn last_dropped_before_outbox(
        &self,
        storage: &dyn Storage,
    ) -> Result<Option<OwnGroup>, StorageError> {
        if self.numbers.is_empty() { storage::load(storage, &Table::Dropped.key()) } else { Ok(None) }
    }

    /// The batch that drops some of the oldest, if any should go.
    pub fn trim(&mut self, storage: &dyn Storage) -> Result<Option<WriteBatch>, StorageError> {
        let bytes_max = if self.bytes > BYTES_KEPT { spared_bytes(storage) } else { BYTES_SPARED };
        let should_drop = |it: &Self, margin_bytes: u64| {
            it.undeleted < it.numbers.start || (it.bytes > bytes_max - margin_bytes && !it.numbers.is_empty())
        };
        if !should_drop(self, 0) {
            return Ok(None);
        }
        let (mut batch, mut read_bytes) = (WriteBatch::default(), 0);
        while should_drop(self, STEP_BYTES)
            && batch.changes.len() < STEP_GROUPS_MAX
            && read_bytes < STEP_READ_BYTES_MAX
        {
            read_bytes += if self.undeleted < self.numbers.start {
                self.delete_given_up(storage, &mut batch)?
            } else {
                self.delete_oldest(storage, &mut batch)?
            };
        }
        self.store(&mut batch);
        Ok(Some(batch))
    }

    /// Returns how much it has read. Their numbers have gaps, where stand-ins were.
    fn delete_given_up(
        &mut self,
        storage: &dyn Storage,
        batch: &mut WriteBatch,
    ) -> Result<usize, StorageError> {
        let [from, end] = [self.undeleted, self.numbers.start].map(|it| Queued::key(GroupNumber(it)));
        let records = storage.scan(&from..&end, SCAN_GROUPS)?;
        self.undeleted = match records.get(SCAN_GROUPS - 1) {
            Some((last, _)) => Table::split(last)?.0 + 1,
            None => self.numbers.start,
        };
        let read_bytes = records.iter().map(|(_, value)| value.len()).sum();
        for (key, value) in records {
            if let Ok(group) = codec::decode::<Queued>(&value) {
                Causes::delete(storage, group.dot, batch)?;
            }
            batch.delete(key);
        }
        Ok(read_bytes)
    }

    /// Returns how much it has read.
    fn delete_oldest(
        &mut self,
        storage: &dyn Storage,
        batch: &mut WriteBatch,
    ) -> Result<usize, StorageError> {
        let key = Queued::key(GroupNumber(self.numbers.start));
        let value = storage.get(&key)?.unwrap_or_default();
        let mut next = self.numbers.start + 1;
        match codec::decode::<Queued>(&value) {
            Ok(group) if group.is_stand_in() => {
                let [from, end] = [next, self.numbers.end].map(|it| Queued::key(GroupNumber(it)));
                next = match storage.scan(&from..&end, 1)?.pop() {
                    Some((key, _)) => Table::split(&key)?.0,
                    None => self.numbers.end,
                };
            }
            Ok(group) => {
                Causes::delete(storage, group.dot, batch)?;
                batch.put(Table::Dropped.key(), &group.name());
            }
            Err(_) => {}
        }
        self.bytes = self.bytes.saturating_sub(Self::bytes_of(value.len()));
        self.numbers.start = next;
        self.undeleted = next;
        batch.delete(key);
        Ok(value.len())
    }
}

/// How much may be kept, with the room that the disk has left.
fn spared_bytes(storage: &dyn Storage) -> u64 {
    let Some(room_bytes) = storage.room_bytes() else { return BYTES_SPARED };
    let least = room_bytes.saturating_mul(BYTES_PER_LAST_ROOM).clamp(BYTES_KEPT, BYTES_SPARED);
    least.max(room_bytes / ROOM_PER_BYTE)
}
