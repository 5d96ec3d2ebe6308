//! [`Storage`] on SQLite, arranged so that whoever holds the replica seldom waits for the disk.
//!
//! In WAL mode with `synchronous = NORMAL`, a commit appends checksummed pages to the log and returns. It is
//! durable once that file is synced, which is all that `synchronous = FULL` would add. [`SqliteLog`] does
//! that from another thread, while reads and further commits go on. Copying the log into the database is
//! likewise left to a short-lived thread. What remains inline is one small sync each time the log starts over,
//! and the last pages of a copy if writes never pause.
//!
//! A small batch, such as a sale or a cut, touches a few rows that are far apart, and would cost a page for each.
//! So it is stored whole, as one row of the table `recent`, and read from a copy in memory. When enough have
//! gathered, one transaction files them under their keys. By then many share a page, and most of an outbox has
//! come and gone.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::{Bound, Range};
use std::path::{Path, PathBuf};
use std::thread::{self, JoinHandle};

use rusqlite::{Connection, ErrorCode, OptionalExtension};

use seamline_core::codec;
use serde_bytes::Bytes as Blob;

use crate::{Batch, Error, Record, Storage, StorageError};

/// Covers the schema and the encoding of every record.
const FORMAT_VERSION: u32 = 1;
/// How much of recent batches is kept unfiled. A gate's rows arrive at one place in the keys for each till of its
/// site, so it takes thousands before they share pages. Each device draws its own limit, or a site's gates, which
/// all get the same rows, would all pause to file them at the same moment.
const RECENT_BYTES_LIMITS: Range<usize> = 1 << 20..4 << 20;
/// A larger batch is a page of a catch-up. Its rows are neighbours already, so it is filed at once.
const SMALL_BATCH_BYTES_MAX: usize = 64 << 10;
/// A log this long is copied into the database in the background.
const CHECKPOINT_PAGES: i64 = 1000;
/// How many changes go by between looks at the log's length.
const CHECKPOINT_CHECK_CHANGES: usize = 256;

/// A background copy never quite catches up with a steady writer, so at 8,000 pages SQLite finishes it inline.
/// The log is not cut shorter than that, because syncing a file that grows takes twice as long.
/// The cache is small because the operating system has the same pages.
const SETTINGS: &str = "
    PRAGMA page_size = 2048;
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = NORMAL;
    PRAGMA wal_autocheckpoint = 8000;
    PRAGMA journal_size_limit = 16777216;
    PRAGMA cache_size = -512;
";

/// A device's database.
#[derive(Debug)]
pub struct Sqlite {
    connection: Connection,
    path: PathBuf,
    /// What the batches in the table `recent` come to, and their size.
    recent: BTreeMap<Vec<u8>, Option<Vec<u8>>>,
    recent_bytes: usize,
    recent_bytes_max: usize,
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
             CREATE TABLE IF NOT EXISTS recent (number INTEGER PRIMARY KEY, batch BLOB NOT NULL);
             PRAGMA user_version = {FORMAT_VERSION};
             COMMIT;"
        );
        connection.execute_batch(&[SETTINGS, &schema].concat()).map_err(StorageError::from)?;

        // SQLite keeps its locks on the other two files, so a second descriptor on this one disturbs nothing.
        let mut log_path = path.as_os_str().to_owned();
        log_path.push("-wal");
        let log = File::options().write(true).open(log_path).map_err(StorageError::from)?;
        sync_directory_of(path).map_err(StorageError::from)?;
        let (recent, recent_bytes) = Default::default();
        let mut database = Self {
            connection,
            path: path.to_owned(),
            recent,
            recent_bytes,
            recent_bytes_max: rand::random_range(RECENT_BYTES_LIMITS),
            unchecked_changes: 0,
            checkpoint: None,
        };
        database.recall()?;
        Ok((database, SqliteLog(log)))
    }

    /// Reads back the batches that an earlier run left unfiled.
    fn recall(&mut self) -> Result<(), StorageError> {
        let mut select = self.connection.prepare("SELECT batch FROM recent ORDER BY number")?;
        for batch in select.query_map([], |row| row.get::<_, Vec<u8>>(0))? {
            let batch = batch?;
            let changes: Vec<(&[u8], Option<&[u8]>)> = codec::decode(&batch)?;
            self.recent
                .extend(changes.into_iter().map(|(key, value)| (key.to_vec(), value.map(<[u8]>::to_vec))));
            self.recent_bytes += batch.len();
        }
        Ok(())
    }

    /// Files the recent batches and then `batch` under their keys, all or none.
    fn file(&mut self, batch: &Batch) -> rusqlite::Result<()> {
        let transaction = self.connection.transaction()?;
        {
            let mut put = transaction
                .prepare_cached("INSERT INTO records VALUES (?1, ?2) ON CONFLICT DO UPDATE SET value = ?2")?;
            let mut delete = transaction.prepare_cached("DELETE FROM records WHERE key = ?")?;
            for (key, value) in
                self.recent.iter().chain(batch.changes.iter().map(|(key, value)| (key, value)))
            {
                match value {
                    Some(value) => put.execute([key, value])?,
                    None => delete.execute([key])?,
                };
            }
            transaction.prepare_cached("DELETE FROM recent")?.execute([])?;
        }
        transaction.commit()?;
        (self.recent, self.recent_bytes) = Default::default();
        Ok(())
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
        if let Some(value) = self.recent.get(key) {
            return Ok(value.clone());
        }
        let mut select = self.connection.prepare_cached("SELECT value FROM records WHERE key = ?")?;
        Ok(select.query_row([key], |row| row.get(0)).optional()?)
    }

    fn scan(&self, keys: Range<&[u8]>, limit: usize) -> Result<Vec<Record>, StorageError> {
        let mut select = self
            .connection
            .prepare_cached("SELECT key, value FROM records WHERE key >= ? AND key < ? ORDER BY key")?;
        let mut filed = select.query_map([keys.start, keys.end], |row| Ok((row.get(0)?, row.get(1)?)))?;
        let bounds = (Bound::Included(keys.start), Bound::Excluded(keys.end.max(keys.start)));
        let mut recent = self.recent.range::<[u8], _>(bounds).peekable();
        let mut next_filed: Option<Record> = filed.next().transpose()?;
        let mut records = Vec::new();
        while records.len() < limit {
            let filed_key = next_filed.as_ref().map(|(key, _)| key);
            match recent.next_if(|(key, _)| filed_key.is_none_or(|filed_key| *key <= filed_key)) {
                Some((key, value)) => {
                    if filed_key == Some(key) {
                        next_filed = filed.next().transpose()?;
                    }
                    records.extend(value.clone().map(|value| (key.clone(), value)));
                }
                None if next_filed.is_none() => break,
                None => records.extend(std::mem::replace(&mut next_filed, filed.next().transpose()?)),
            }
        }
        Ok(records)
    }

    fn write(&mut self, batch: &Batch) -> Result<(), StorageError> {
        if self.recent_bytes > self.recent_bytes_max || batch.bytes() > SMALL_BATCH_BYTES_MAX {
            self.file(batch)?;
        } else {
            let changes =
                batch.changes.iter().map(|(key, value)| (Blob::new(key), value.as_deref().map(Blob::new)));
            let encoded =
                codec::encode_onto(Vec::with_capacity(2 * batch.bytes()), &changes.collect::<Vec<_>>());
            self.connection.prepare_cached("INSERT INTO recent (batch) VALUES (?)")?.execute([&encoded])?;
            self.recent.extend(batch.changes.iter().cloned());
            self.recent_bytes += encoded.len();
        }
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

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn batches() -> impl Strategy<Value = Vec<(Batch, bool)>> {
        let value = (any::<u8>(), prop_oneof![9 => 0..20usize, 1 => 0..80_000usize]);
        let change = (0..40u8, prop::option::of(value))
            .prop_map(|(key, value)| (vec![key], value.map(|(byte, length)| vec![byte; length])));
        let batch = prop::collection::vec(change, 0..6).prop_map(|changes| Batch { changes });
        prop::collection::vec((batch, prop::bool::weighted(0.05)), 0..60)
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(48))]

        #[test]
        fn is_an_ordered_map_however_much_is_filed(batches in batches(), from in 0..40u8, limit in 1..40usize) {
            let directory = tempfile::tempdir().unwrap();
            let open = || Sqlite::open(&directory.path().join("device.db")).unwrap().0;
            let (mut database, mut model) = (open(), BTreeMap::new());
            for (batch, reopens) in batches {
                database.write(&batch).unwrap();
                model.extend(batch.changes);
                if reopens {
                    drop(database);
                    database = open();
                }
                let present = model.range(vec![from]..).filter_map(|(key, value)| Some((key.clone(), value.clone()?)));
                prop_assert_eq!(database.scan(&[from]..&[40], limit).unwrap(), present.take(limit).collect::<Vec<_>>());
                prop_assert_eq!(database.get(&[from]).unwrap(), model.get(&vec![from]).cloned().flatten());
            }
        }
    }
}
