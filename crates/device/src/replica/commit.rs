//! From a transaction to a saved group.
//!
//! A commit writes its group and shows it at once, but does not wait for the disk. One sync at a time runs
//! outside the replica and covers all that was written before it began, so concurrent commits share it. Only
//! when it ends are those groups saved, and only saved groups are uploaded.

use seamline_core::{Dot, Edit, Moment, Op};

use super::outbox::Queued;
use super::{DISK_RETRY_INTERVAL, GroupNumber, Output, Replica, Signal, SyncFailure, Witness};
use crate::storage::{Storage, Table, WriteBatch};
use crate::{Error, Transaction};

/// A catch-up needs no sync, but gets one this often, so that a sale's own sync never has much to flush.
const UNSYNCED_BYTES_MAX: usize = 256 << 10;
const FORGET_STEP_MEMOS: usize = 1024;

/// A transaction that has been written and shown, but perhaps not yet saved.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Committed<T> {
    /// What its closure returned.
    pub value: T,
    /// Its group's name. None if it made no edits.
    pub dot: Option<Dot>,
    /// What to wait for: its group, or with no edits the last group that it could see.
    pub number: GroupNumber,
}

#[derive(Debug)]
pub(super) struct Durability {
    pub saved: GroupNumber,
    /// What this run last wrote to the witness.
    witnessed: Option<Witness>,
    /// What it must have written before the device calls a server, if more than the run's beginning.
    required: Option<Witness>,
    /// What the sync that is under way will make of those two.
    syncing: Option<(GroupNumber, Witness)>,
    unsynced_bytes: usize,
    is_wanted: bool,
    retry_at: Option<Moment>,
}

impl Durability {
    pub fn new(saved: GroupNumber) -> Self {
        Self {
            saved,
            witnessed: None,
            required: None,
            syncing: None,
            unsynced_bytes: 0,
            is_wanted: true,
            retry_at: None,
        }
    }

    /// Whether the witness names this run. Until then, the run must not be heard of.
    pub fn has_begun(&self) -> bool {
        self.witnessed
            .is_some_and(|witnessed| self.required.is_none_or(|required| witnessed.reaches(required)))
    }

    /// Keeps the run from being heard of again until a sync has got as far as this.
    pub fn begin_again(&mut self, required: Witness) {
        (self.required, self.is_wanted) = (Some(required), true);
    }

    pub fn want_sync(&mut self) {
        self.is_wanted = true;
    }

    pub fn note_write(&mut self, batch: &WriteBatch) {
        self.unsynced_bytes += batch.bytes();
        self.is_wanted |= self.unsynced_bytes > UNSYNCED_BYTES_MAX;
    }

    pub fn wake_at(&self) -> Option<Moment> {
        self.retry_at
    }
}

impl<S: Storage> Replica<S> {
    /// Runs a transaction, and commits its edits as one group unless it fails.
    pub fn commit<T, E: From<Error>>(
        &mut self,
        now: Moment,
        transaction: impl FnOnce(&mut Transaction<'_>) -> Result<T, E>,
    ) -> Result<Committed<T>, E> {
        let (value, (edits, batch)) = self.draft(transaction)?;
        Ok(self.append(now, value, edits, batch, false)?)
    }

    /// Runs a transaction and checks its edits as [`Self::commit`] would, then throws them away.
    pub fn rehearse<T, E: From<Error>>(
        &self,
        transaction: impl FnOnce(&mut Transaction<'_>) -> Result<T, E>,
    ) -> Result<T, E> {
        let (value, (edits, _)) = self.draft(transaction)?;
        self.check_group(&edits)?;
        Ok(value)
    }

    /// Drops some of the memos whose names have a prefix, and says whether there were any.
    pub fn forget_memos(&mut self, prefix: &str) -> Result<bool, Error> {
        let first = Table::Memos.key_at(0, prefix);
        // No byte of UTF-8 is this large.
        let end = [&first[..], &[u8::MAX]].concat();
        let memos = self.storage.scan(&first..&end, FORGET_STEP_MEMOS)?;
        let batch = WriteBatch { changes: memos.into_iter().map(|(key, _)| (key, None)).collect() };
        self.write(&batch)?;
        Ok(!batch.changes.is_empty())
    }

    /// Reports the end of an [`Output::Sync`].
    pub fn synced(&mut self, now: Moment, result: Result<(), SyncFailure>) {
        let Some((saved, witness)) = self.durability.syncing.take() else { return };
        match result {
            Ok(()) => {
                (self.durability.saved, self.durability.witnessed) = (saved, Some(witness));
                self.signal(Signal::Saved(saved));
            }
            Err(SyncFailure::Database(error)) => self.stop(now, format!("the disk failed to sync: {error}")),
            Err(SyncFailure::Witness(error)) => {
                self.last_error = Some(format!("the witness could not be written: {error}"));
                self.durability.is_wanted = true;
                self.durability.retry_at = Some(now + DISK_RETRY_INTERVAL);
            }
        }
    }

    /// The last group that is saved. A limited transaction is confirmed once its group is.
    pub fn saved_through(&self) -> GroupNumber {
        self.durability.saved
    }

    /// The last group that is on two servers.
    pub fn received_through(&self) -> GroupNumber {
        self.received
    }

    /// The last group that has come back in a cut.
    pub fn covered_through(&self) -> GroupNumber {
        self.outbox.covered
    }

    /// The last group that has been committed.
    pub fn committed_through(&self) -> GroupNumber {
        self.outbox.last
    }

    pub(super) fn next_dot(&self) -> Dot {
        Dot { writer: self.writer, sequence: self.sequence + 1 }
    }

    pub(super) fn draft<T, E>(
        &self,
        transaction: impl FnOnce(&mut Transaction<'_>) -> Result<T, E>,
    ) -> Result<(T, (Vec<Edit>, WriteBatch)), E> {
        let mut draft = Transaction::new(self.view(), self.next_dot());
        Ok((transaction(&mut draft)?, draft.into_parts()))
    }

    /// Writes a group, in one batch with whatever else goes with it.
    ///
    /// The witness advances if the group uses a right, or if it `is_final`: an answer that a restored copy must
    /// not be able to give differently.
    pub(super) fn append<T>(
        &mut self,
        now: Moment,
        value: T,
        edits: Vec<Edit>,
        mut batch: WriteBatch,
        is_final: bool,
    ) -> Result<Committed<T>, Error> {
        self.check_running()?;
        if edits.is_empty() {
            return Ok(Committed { value, dot: None, number: self.outbox.last });
        }
        let created = self.check_group(&edits)?;
        let mut life = self.life;
        if is_final || edits.iter().any(|edit| matches!(edit.op, Op::Spend(_) | Op::HandBack(_))) {
            life = life.advanced();
            batch.put(Table::Life.key(), &life);
        }
        let group =
            Queued { run: self.run, dot: self.next_dot(), committed_unix_ms: self.unix_ms(now), edits };
        batch.put(Queued::key(self.outbox.next()), &group);
        self.write(&batch)?;

        self.life = life;
        self.sequence += 1;
        self.created.extend(created);
        self.outbox.push(&group);
        self.durability.want_sync();
        group.fold_into(&mut self.overlay, &self.shapes);
        self.detached_reads.note_group(group.dot, &group.edits);
        for edit in &group.edits {
            self.till.holdings.note_edit(edit);
            self.queries.row_changed(edit.scope, &edit.key);
        }
        Ok(Committed { value, dot: Some(group.dot), number: self.outbox.last })
    }

    pub(super) fn ask_for_sync(&mut self, now: Moment) {
        let durability = &mut self.durability;
        durability.retry_at.take_if(|at| *at <= now);
        if durability.is_wanted && durability.syncing.is_none() && durability.retry_at.is_none() {
            let witness = self.life.witness;
            durability.syncing = Some((self.outbox.last, witness));
            (durability.is_wanted, durability.unsynced_bytes) = (false, 0);
            self.outputs.push(Output::Sync((durability.witnessed != Some(witness)).then_some(witness)));
        }
    }

    pub(super) fn unix_ms(&self, now: Moment) -> u64 {
        let (opened_at, unix_time) = self.opened;
        u64::try_from(unix_time.saturating_add(now - opened_at).as_millis()).unwrap_or(u64::MAX)
    }
}
