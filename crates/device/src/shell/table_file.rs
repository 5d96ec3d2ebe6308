//! The tables' file: bringing it up to date, getting old bytes out of it, and deleting it when in doubt.
//!
//! All of this blocks, and none of it holds the replica for longer than one step's reading.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use seamline_core::codec;
use seamline_device_store::table_files;
use seamline_platform::fs::{self, File};
use seamline_platform::task::give_way;
use seamline_platform::time::Instant;
use seamline_tables::{self as tables, QUERY_TIME_MAX, Reader, Rows, Sql, Writer};

use super::shared::Shared;
use crate::replica::Label;
use crate::{Error, StorageError};

/// The tables leave this much of the disk to the device, which is enough for a turn of its journal.
const ROOM_BYTES_MIN: u64 = 16 << 20;
const LOG_BYTES_MAX: u64 = 16 << 20;
/// Emptying the log takes syncs, so what is deleted within this time shares them.
const SCRUB_INTERVAL: Duration = Duration::from_secs(3);
/// Enough for the queries that are quick.
const READERS_TIME: Duration = Duration::from_millis(50);

pub(super) struct TableFile {
    writer: Writer,
    pub readers: Arc<Readers>,
    directory: File,
    log_emptied_at: Instant,
    /// Since when queries have kept the log from being emptied.
    log_held_since: Option<Instant>,
}

/// The connections that no query is using.
pub(super) struct Readers {
    directory: PathBuf,
    idle: Mutex<Vec<Reader>>,
    is_closed: AtomicBool,
}

/// Why the file could not be brought up to date, and must be deleted.
pub(super) enum Failure {
    Device(Error),
    File(tables::Error),
}

impl TableFile {
    /// Opens the file if the replica can go on from it, and otherwise makes a new one.
    pub fn open(directory: &Path, shared: &Shared) -> Result<Self, Failure> {
        let path = table_files::path(directory);
        let was_closed = fs::is_there(&path) && log_bytes(directory) == 0;
        let found = was_closed.then(|| Writer::open(&path).ok()).flatten();
        let label = found.as_ref().and_then(|writer| codec::decode(&writer.label().ok()??).ok());
        let is_of_use = shared.lock().open_replica()?.resume_tables(label.unwrap_or_default());
        let handle = File::open(directory)?;
        let writer = match found.filter(|_| is_of_use) {
            Some(writer) => writer,
            None => {
                table_files::delete(directory);
                check_room(&handle, 0)?;
                table_files::create(directory)?;
                Writer::open(&path)?
            }
        };
        let readers = Readers {
            directory: directory.into(),
            idle: Mutex::default(),
            is_closed: AtomicBool::new(false),
        };
        let (readers, log_emptied_at) = (Arc::new(readers), Instant::now());
        Ok(Self { writer, readers, directory: handle, log_emptied_at, log_held_since: None })
    }

    /// Makes the tables exactly the view of some instant since this call, in one commit. Returns the replica's count of
    /// changes at that instant.
    pub fn catch_up(&mut self, shared: &Shared, must_stop: impl Fn() -> bool) -> Result<u64, Failure> {
        loop {
            // Where a browser cannot, the tables must still be finished.
            give_way();
            self.readers.check_in_place()?;
            check_room(&self.directory, self.log_bytes())?;
            let ((work, label), changes) = {
                let mut state = shared.lock();
                let replica = state.open_replica()?;
                (replica.step_tables()?, replica.table_changes())
            };
            work.map(|work| work.take(&mut self.writer)).transpose()?;
            if let Some(label @ Label { built, .. }) = &label {
                self.writer.commit(&codec::encode(label), built)?;
                shared.lock().open_replica()?.note_tables_filed(Some(label.clone()));
                return Ok(changes);
            }
            if must_stop() {
                return Err(tables::Error::Stopped.into());
            }
        }
    }

    /// Empties the log if that is due. Returns whether nothing is left to do until the next change.
    pub fn tidy(&mut self) -> Result<bool, Failure> {
        if self.writer.is_mostly_free()? {
            return Err(tables::Error::Broken("their file is far larger than they are".into()).into());
        }
        let is_scrub_due = self.writer.has_deleted() && self.log_emptied_at.elapsed() >= SCRUB_INTERVAL;
        if is_scrub_due || self.log_bytes() > LOG_BYTES_MAX {
            // Queries that overlap could hold the log for ever, so in the end new ones wait.
            let is_overdue = self.log_held_since.get_or_insert_with(Instant::now).elapsed() > QUERY_TIME_MAX;
            if self.writer.empty_log(if is_overdue { QUERY_TIME_MAX } else { READERS_TIME })? {
                self.log_emptied_at = Instant::now();
                self.log_held_since = None;
            }
        }
        Ok(!self.writer.has_deleted() && self.log_held_since.is_none())
    }

    /// Lets the next run go on from the file. It must be up to date, and then be dropped.
    pub fn seal(&mut self, shared: &Shared) -> Result<(), Failure> {
        if !self.writer.empty_log(READERS_TIME)? {
            return Err(tables::Error::Stopped.into());
        }
        let label = shared.lock().open_replica()?.close_tables()?.unwrap_or_default();
        Ok(self.writer.commit(&codec::encode(&label), &label.built)?)
    }

    fn log_bytes(&self) -> u64 {
        log_bytes(&self.readers.directory)
    }
}

/// The readers go first, so that the writer is the last to close, and empties the log.
impl Drop for TableFile {
    fn drop(&mut self) {
        let mut idle = self.readers.idle.lock().unwrap_or_else(PoisonError::into_inner);
        self.readers.is_closed.store(true, Ordering::Relaxed);
        idle.clear();
    }
}

impl Readers {
    pub fn ask(
        &self,
        query: &Sql,
        must_stop: impl FnMut() -> bool + Send + 'static,
    ) -> Result<Rows, tables::Error> {
        let idle = || self.idle.lock().unwrap_or_else(PoisonError::into_inner);
        let reader = idle().pop();
        let mut reader = reader.map_or_else(|| Reader::open(&table_files::path(&self.directory)), Ok)?;
        let rows = reader.ask(query, must_stop);
        let mut idle = idle();
        self.check_in_place()?;
        idle.push(reader);
        rows
    }

    /// A full disk has the file deleted and emptied under its connections, so nothing that they then say counts.
    pub fn check_in_place(&self) -> Result<(), tables::Error> {
        let is_in_place =
            fs::is_there(table_files::path(&self.directory)) && !self.is_closed.load(Ordering::Relaxed);
        if is_in_place { Ok(()) } else { Err(tables::Error::Broken("their file has been deleted".into())) }
    }
}

fn log_bytes(directory: &Path) -> u64 {
    fs::metadata(table_files::log_path(directory)).map_or(0, |log| log.len())
}

/// What is in the log needs as much room again in the file.
fn check_room(directory: &File, log_bytes: u64) -> Result<(), tables::Error> {
    let room_bytes = fs::room_bytes(directory);
    if room_bytes.is_ok_and(|room| room < ROOM_BYTES_MIN + log_bytes) {
        Err(tables::Error::Full)
    } else {
        Ok(())
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Device(error)
    }
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        Self::Device(StorageError::from(error).into())
    }
}

impl From<tables::Error> for Failure {
    fn from(error: tables::Error) -> Self {
        Self::File(error)
    }
}
