//! All that a server asks of its disk.
//!
//! Reads and writes are plain calls, since they only touch the page cache. Making them durable is slow, so
//! the server asks for it with `Action::Sync` and carries on.

use std::ops::ControlFlow;
use std::sync::Arc;

use derive_more::Display;
use seamline_core::Scope;
use seamline_core::codec::Malformed;

pub use crate::changes::Changes;
use crate::crew::Crew;

/// A reason to drop the server. Its memory may no longer match its disk, so it must be started afresh.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message is its variant's documentation")]
pub enum DiskError {
    #[error("the disk is full or failing: {0}")]
    Io(String),
    #[error("damage found in the {0}: {1}")]
    Damaged(Volume, String),
    #[error("the {0} has format version {1}, which this release cannot read: run the release that wrote it")]
    UnknownVersion(Volume, u32),
    #[error(
        "the seam's row {0}:{1:?} makes no sense, although its checksum holds: keep the data, and report it"
    )]
    Unsound(Scope, String),
}

/// The result of anything that touches the disk.
pub type Result<T> = std::result::Result<T, DiskError>;

/// A part of the disk that is synced on its own.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Display)]
pub enum Volume {
    /// [`Disk::lanes`].
    #[display("lane log")]
    Lanes,
    /// [`Disk::seams`].
    #[display("seam log")]
    Seams,
    /// [`Disk::state`].
    #[display("state")]
    State,
}

impl Volume {
    pub fn damaged(self) -> impl FnOnce(Malformed) -> DiskError {
        move |error| DiskError::Damaged(self, error.to_string())
    }
}

/// A server's disk.
pub struct Disk {
    /// Every lane's batches.
    pub lanes: Box<dyn Files>,
    /// The Raft logs of the seams that it votes in.
    pub seams: Box<dyn Files>,
    /// The rows of the scopes that it hosts.
    pub state: Box<dyn Store>,
}

/// A folder of numbered, append-only files.
///
/// A crash may drop or garble any bytes appended since the last sync, and drop any file that was made since then. A sync
/// covers every file, and the first one also covers what an earlier process left unsynced.
pub trait Files: Send {
    /// The files' numbers, in ascending order.
    fn list(&self) -> Result<Vec<u64>>;
    /// Makes an empty file.
    fn create(&mut self, file: u64) -> Result<()>;
    /// Adds to the end of a file.
    fn append(&mut self, file: u64, bytes: &[u8]) -> Result<()>;
    /// Reads `length` bytes, or fewer at the end of the file. `usize::MAX` reads to the end.
    fn read(&self, file: u64, offset: u64, length: usize) -> Result<Vec<u8>>;
    /// Shortens a file, durably. That waits for the disk, so it is only for a start.
    fn truncate(&mut self, file: u64, length: u64) -> Result<()>;
    /// Deletes a file, durably. That too is only for a start.
    fn remove(&mut self, file: u64) -> Result<()>;
    /// Begins to delete files that will never be used again. A crash may bring back any number of the last in the list.
    ///
    /// It waits for the disk only while an earlier list [is being discarded](Self::is_discarding).
    fn discard(&mut self, files: Vec<u64>) -> Result<()> {
        files.into_iter().try_for_each(|file| self.remove(file))
    }
    /// Whether a crash could still bring back a discarded file. Fails if one could not be deleted.
    fn is_discarding(&mut self) -> Result<bool> {
        Ok(false)
    }
}

/// Called with each key and value of a scan.
pub type Visit<'a> = &'a mut dyn FnMut(&[u8], &[u8]) -> ControlFlow<()>;

/// Reads some keys, and drops what it finds. A failure is left for the next reader to meet.
pub type Warming = Box<dyn FnOnce() + Send>;

/// An ordered map, read-only.
pub trait Snapshot {
    /// The value of a key.
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>>;
    /// Visits the keys in `from..to`, in order.
    fn scan(&self, from: &[u8], to: &[u8], visit: Visit<'_>) -> Result<()>;
    /// A hint that some keys are about to be read. `keys` puts the next one in the buffer, while there are any.
    fn prefetch(&self, _keys: &mut dyn FnMut(&mut Vec<u8>) -> Option<()>) {}
}

/// An ordered map that needs no log of its own: the lane log is its redo log.
///
/// After a crash it holds the changes up to some call, each call whole, and at least those before the last sync.
pub trait Store: Snapshot {
    /// Sets or deletes keys, all at once.
    fn write(&mut self, changes: Changes) -> Result<()>;
    /// Deletes the keys in `from..to`, all at once.
    fn clear(&mut self, from: &[u8], to: &[u8]) -> Result<()>;
    /// The same for the oldest copies of batches, which are never written again. The last of them may stay until a later call.
    fn discard(&mut self, from: &[u8], to: &[u8]) -> Result<()> {
        self.clear(from, to)
    }
    /// A hint that the last write has deleted all the keys in `from..to`, which were many. It must be true.
    fn note_emptied(&mut self, _from: &[u8], _to: &[u8]) {}
    /// The map as it is now, unaffected by later changes.
    fn snapshot(&self) -> Box<dyn Snapshot + Send + Sync>;
    /// The map for other threads to read, if they can. It is cheaper than a snapshot, and true only until the next change.
    fn view(&self) -> Option<Arc<dyn Snapshot + Send + Sync>> {
        None
    }
    /// Lets other threads help with large writes.
    fn employ(&mut self, _crew: Crew) {}
    /// If reading any of these keys would go to the files, the work that brings those into the cache, for another thread.
    fn warming(&self, _keys: Vec<Vec<u8>>) -> Option<Warming> {
        None
    }
    /// Makes later reads go to the files again, whatever it has cached of them.
    fn empty_cache(&self) {}
    /// How much room is left on its disk.
    fn free_bytes(&self) -> u64 {
        u64::MAX
    }
    /// How many deleted keys its scans have stepped over in all. No visitor sees that work.
    fn skipped_keys(&self) -> usize {
        0
    }
}
