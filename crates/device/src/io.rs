//! All that a part of the replica can do to the world: write to storage, and leave an [`Output`] for the driver.
//!
//! Every write passes through here, so a replica that has stopped writes nothing, whichever part tries.

use std::fmt::Display;
use std::mem;
use std::time::Duration;

use crate::latest::Latest;
use crate::storage::{Storage, WriteBatch};
use crate::{Error, Output, Signal, Witness};

/// How long work that nobody asked for waits after the disk has failed it.
pub(crate) const DISK_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A catch-up needs no sync, but gets one this often, so that a sale's own sync never has much to flush.
const UNSYNCED_BYTES_MAX: usize = 256 << 10;

/// The sync that an answer must wait for. See [`crate::Replica::save_point`].
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct SavePoint(pub(crate) u64);

pub(crate) struct Io<S> {
    storage: Latest<S>,
    /// Whether the open's own writes are only in memory. They reach the disk with the first write that succeeds.
    is_read_only: bool,
    /// Has the storage of such an open keep further writes in memory, or stop that.
    hold: fn(&mut S, bool),
    is_holding: bool,
    /// Has that storage overwrite the witness, and says whether it could.
    overwrite: fn(&mut S, Witness) -> bool,
    unsynced_bytes: usize,
    is_sync_wanted: bool,
    syncs_begun: u64,
    syncs_done: u64,
    last_save: SavePoint,
    outputs: Vec<Output>,
    last_error: Option<String>,
    stopped: Option<String>,
}

impl<S: Storage> Io<S> {
    /// A sync is wanted from the start, since a run begins by moving the witness to itself.
    pub fn new(storage: S) -> Self {
        Self {
            storage: Latest::new(storage),
            is_read_only: false,
            hold: |_, _| (),
            is_holding: false,
            overwrite: |_, _| false,
            unsynced_bytes: 0,
            is_sync_wanted: true,
            syncs_begun: 0,
            syncs_done: 0,
            last_save: SavePoint::default(),
            outputs: Vec::new(),
            last_error: None,
            stopped: None,
        }
    }

    pub fn storage(&self) -> &dyn Storage {
        &self.storage
    }

    /// With just the batches that are synced.
    pub fn saved_storage(&self) -> &dyn Storage {
        &self.storage.synced
    }

    /// Has no sync begin until a write has succeeded. The storage has held the writes so far, as `hold` makes it do.
    pub fn begin_read_only(&mut self, hold: fn(&mut S, bool), overwrite: fn(&mut S, Witness) -> bool) {
        self.is_read_only = true;
        self.hold = hold;
        self.overwrite = overwrite;
        self.hold_writes(false);
    }

    /// While this is set, a run that was opened on a full disk writes only to memory, as its open did.
    pub fn hold_writes(&mut self, is_holding: bool) {
        self.is_holding = is_holding && self.is_read_only;
        (self.hold)(&mut self.storage.synced, self.is_holding);
    }

    /// Writes the witness at once, in a run that can write nothing else. Returns whether it has.
    pub fn overwrite_witness(&mut self, witness: Witness) -> bool {
        self.is_read_only && (self.overwrite)(&mut self.storage.synced, witness)
    }

    pub fn is_read_only(&self) -> bool {
        self.is_read_only
    }

    pub fn write(&mut self, batch: &WriteBatch) -> Result<(), Error> {
        self.take(batch.clone())
    }

    /// Like [`Self::write`], without copying the batch.
    pub fn take(&mut self, batch: WriteBatch) -> Result<(), Error> {
        self.check_running()?;
        let bytes = batch.bytes();
        self.storage.take(batch).inspect_err(|error| self.note_error(error))?;
        self.is_read_only = self.is_holding;
        self.unsynced_bytes += bytes;
        self.is_sync_wanted |= self.is_backlogged();
        Ok(())
    }

    /// Like [`Self::take`], for rows that can wait. They must not take the room in which the device would drop them again.
    pub fn take_unless_cramped(&mut self, batch: WriteBatch) -> Result<(), Error> {
        self.check_running()?;
        if let Err(error) = self.storage.synced.check_room_for(batch.bytes()) {
            // Deletions give room back only once they are saved, and tidying asks for no sync.
            self.is_sync_wanted |= self.storage.has_open_batches();
            self.note_error(&error);
            return Err(error.into());
        }
        self.take(batch)
    }

    /// Writes a batch, and asks for a sync to follow soon. Answers wait for that sync, since they may go by the batch.
    pub fn save(&mut self, batch: &WriteBatch) -> Result<(), Error> {
        self.write(batch)?;
        self.want_sync();
        self.last_save = SavePoint(self.next_sync());
        Ok(())
    }

    /// The sync that covers every batch of [`Self::save`].
    pub fn last_save(&self) -> SavePoint {
        self.last_save
    }

    /// How much has been written since the last sync began.
    pub fn unsynced_bytes(&self) -> usize {
        self.unsynced_bytes
    }

    /// Whether so much waits for the disk that the server should send no more rows.
    pub fn is_backlogged(&self) -> bool {
        self.unsynced_bytes > UNSYNCED_BYTES_MAX
    }

    /// Publishes every batch, synced or not. No answer waits for them then.
    pub fn publish_all(&mut self) {
        self.last_save = SavePoint::default();
        self.storage.begin_sync();
        self.storage.end_sync();
    }

    /// Takes a step of [`Storage::purge`].
    pub fn purge(&mut self) -> Result<bool, Error> {
        if self.is_read_only {
            return Err(crate::storage::StorageError::Full.into());
        }
        self.is_sync_wanted |= self.storage.has_open_batches();
        Ok(self.storage.synced.purge()?)
    }

    pub fn cache_reads(&mut self, bytes_max: usize) {
        self.storage.synced.cache_reads(bytes_max);
    }

    pub fn want_sync(&mut self) {
        self.is_sync_wanted = true;
    }

    pub fn is_sync_wanted(&self) -> bool {
        self.is_sync_wanted
    }

    /// Whether a sync is wanted. If so, the caller must start one.
    pub fn take_sync_request(&mut self) -> bool {
        if self.is_read_only {
            return false;
        }
        if self.is_sync_wanted {
            self.unsynced_bytes = 0;
            self.syncs_begun += 1;
            self.storage.begin_sync();
        }
        mem::take(&mut self.is_sync_wanted)
    }

    /// Takes the end of the one sync that was under way.
    pub fn note_synced(&mut self) {
        self.syncs_done = self.syncs_begun;
        self.storage.end_sync();
    }

    pub fn last_synced(&self) -> SavePoint {
        SavePoint(self.syncs_done)
    }

    /// The number of the sync that will cover all that has been written so far. A run's first is 1.
    pub fn next_sync(&self) -> u64 {
        self.syncs_begun + 1
    }

    pub fn has_synced(&self, sync: u64) -> bool {
        self.syncs_done >= sync
    }

    pub fn outputs(&mut self) -> &mut Vec<Output> {
        &mut self.outputs
    }

    pub fn signal(&mut self, signal: Signal) {
        self.outputs.push(Output::Signal(signal));
    }

    /// Keeps an error for [`crate::Status::last_error`].
    pub fn note_error(&mut self, error: impl Display) {
        self.last_error = Some(error.to_string());
    }

    pub fn last_error(&self) -> Option<String> {
        self.stopped.clone().or_else(|| self.last_error.clone())
    }

    pub fn stop(&mut self, reason: String) {
        self.stopped = Some(reason);
        self.signal(Signal::Stopped);
    }

    pub fn is_stopped(&self) -> bool {
        self.stopped.is_some()
    }

    pub fn check_running(&self) -> Result<(), Error> {
        self.stopped.clone().map_or(Ok(()), |reason| Err(Error::Stopped(reason)))
    }
}
