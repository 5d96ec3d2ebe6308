//! [`Storage`] on SQLite, arranged so that whoever holds the replica seldom waits for the disk.
//!
//! In WAL mode with `synchronous = NORMAL`, a commit appends checksummed pages to the log and returns. It is
//! durable once that file is synced, which is all that `synchronous = FULL` would add. [`SqliteLog`] does
//! that from another thread, while reads and further commits go on. Copying the log into the database is
//! likewise left to a short-lived thread. What remains inline is one small sync each time the log starts over,
//! and the last pages of a copy if writes never pause.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::thread::{self, JoinHandle};

use rusqlite::{Connection, ErrorCode, OptionalExtension};

use crate::{Batch, Error, Record, Storage, StorageError};

/// Covers the schema and the encoding of every record.
const FORMAT_VERSION: u32 = 1;
/// A log this long is copied into the database in the background.
const CHECKPOINT_PAGES: i64 = 500;
/// How many changes go by between looks at the log's length.
const CHECKPOINT_CHECK_CHANGES: usize = 64;

/// A background copy never quite catches up with a steady writer, so at 2,000 pages SQLite finishes it inline.
/// The log is not cut shorter than that, because syncing a file that grows takes twice as long.
/// The cache is small because the operating system has the same pages.
const SETTINGS: &str = "
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = NORMAL;
    PRAGMA wal_autocheckpoint = 2000;
    PRAGMA journal_size_limit = 16777216;
    PRAGMA cache_size = -512;
";

/// A device's database.
#[derive(Debug)]
pub struct Sqlite {
    connection: Connection,
    path: PathBuf,
    unchecked_changes: usize,
    checkpoint: Option<JoinHandle<()>>,
}

/// Makes a [`Sqlite`]'s writes durable, from any thread.
#[derive(Debug)]
pub struct SqliteLog(File);

impl Sqlite {
    /// Opens a database, or creates it. Nothing else may have it open.
    pub fn open(path: &Path) -> Result<(Self, SqliteLog), Error> {
        let connection = Connection::open(path).map_err(StorageError::from)?;
        let found = connection
            .pragma_query_value(None, "user_version", |row| row.get(0))
            .map_err(StorageError::from)?;
        if found != 0 && found != FORMAT_VERSION {
            return Err(Error::UnknownFormat { found, supported: FORMAT_VERSION });
        }
        let schema = format!(
            "BEGIN;
             CREATE TABLE IF NOT EXISTS records (key BLOB PRIMARY KEY, value BLOB NOT NULL) WITHOUT ROWID;
             PRAGMA user_version = {FORMAT_VERSION};
             COMMIT;"
        );
        connection.execute_batch(&[SETTINGS, &schema].concat()).map_err(StorageError::from)?;

        // SQLite keeps its locks on the other two files, so a second descriptor on this one disturbs nothing.
        let mut log_path = path.as_os_str().to_owned();
        log_path.push("-wal");
        let log = File::options().write(true).open(log_path).map_err(StorageError::from)?;
        sync_directory_of(path).map_err(StorageError::from)?;
        Ok((
            Self { connection, path: path.to_owned(), unchecked_changes: 0, checkpoint: None },
            SqliteLog(log),
        ))
    }

    fn checkpoint_if_due(&mut self) -> rusqlite::Result<()> {
        if self.unchecked_changes < CHECKPOINT_CHECK_CHANGES
            || self.checkpoint.as_ref().is_some_and(|thread| !thread.is_finished())
        {
            return Ok(());
        }
        self.unchecked_changes = 0;
        let (pages, copied): (i64, i64) =
            self.connection
                .query_row("PRAGMA wal_checkpoint(NOOP)", [], |row| Ok((row.get(1)?, row.get(2)?)))?;
        if pages - copied >= CHECKPOINT_PAGES {
            let path = self.path.clone();
            self.checkpoint =
                thread::Builder::new().name("checkpoint".into()).spawn(move || checkpoint(&path)).ok();
        }
        Ok(())
    }
}

/// Repeats, each pass shorter than the last, because the log starts over only if all of it has been copied.
fn checkpoint(path: &Path) {
    let passes = "PRAGMA wal_checkpoint(PASSIVE);".repeat(3);
    if let Err(error) = Connection::open(path).and_then(|connection| connection.execute_batch(&passes)) {
        tracing::warn!(%error, "could not checkpoint the database; its log still has everything");
    }
}

impl Storage for Sqlite {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StorageError> {
        let mut select = self.connection.prepare_cached("SELECT value FROM records WHERE key = ?")?;
        Ok(select.query_row([key], |row| row.get(0)).optional()?)
    }

    fn scan(&self, keys: Range<&[u8]>, limit: usize) -> Result<Vec<Record>, StorageError> {
        let mut select = self
            .connection
            .prepare_cached("SELECT key, value FROM records WHERE key >= ? AND key < ? ORDER BY key")?;
        let records = select.query_map([keys.start, keys.end], |row| Ok((row.get(0)?, row.get(1)?)))?;
        Ok(records.take(limit).collect::<Result<_, _>>()?)
    }

    fn write(&mut self, batch: &Batch) -> Result<(), StorageError> {
        let transaction = self.connection.transaction()?;
        {
            let mut put = transaction
                .prepare_cached("INSERT INTO records VALUES (?1, ?2) ON CONFLICT DO UPDATE SET value = ?2")?;
            let mut delete = transaction.prepare_cached("DELETE FROM records WHERE key = ?")?;
            for (key, value) in &batch.changes {
                match value {
                    Some(value) => put.execute([key, value])?,
                    None => delete.execute([key])?,
                };
            }
        }
        transaction.commit()?;
        self.unchecked_changes += batch.changes.len();
        // The batch is written whatever comes of this, and SQLite's own checkpoint is the fallback.
        self.checkpoint_if_due().ok();
        Ok(())
    }
}

impl Drop for Sqlite {
    fn drop(&mut self) {
        self.checkpoint.take().map(JoinHandle::join);
    }
}

impl SqliteLog {
    /// Waits until every write that has returned is on the disk.
    pub fn sync(&self) -> io::Result<()> {
        self.0.sync_data()
    }
}

/// A new file survives a power cut only once its directory has been synced.
pub(super) fn sync_directory_of(path: &Path) -> io::Result<()> {
    File::open(std::path::absolute(path)?.parent().unwrap_or(path))?.sync_all()
}

impl From<rusqlite::Error> for StorageError {
    fn from(error: rusqlite::Error) -> Self {
        match error.sqlite_error_code() {
            Some(ErrorCode::DiskFull) => Self::Full,
            Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase) => Self::Damaged(error.to_string()),
            _ => Self::Failed(error.to_string()),
        }
    }
}

impl From<io::Error> for StorageError {
    fn from(error: io::Error) -> Self {
        if error.kind() == io::ErrorKind::StorageFull { Self::Full } else { Self::Failed(error.to_string()) }
    }
}
