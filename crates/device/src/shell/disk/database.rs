//! The SQLite database: every record under its key, as of some point in the journal.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;

use rusqlite::{Connection, ErrorCode, OptionalExtension};
use seamline_core::Bytes;

use crate::{Error, Record, StorageError};

/// Covers the schema, the journal, and the encoding of every record.
const FORMAT_VERSION: u32 = 2;

/// The log is copied into the database after each filing, and then reused. The cache is small because the operating
/// system has the same pages.
const SETTINGS: &str = "
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    PRAGMA wal_autocheckpoint = 1;
    PRAGMA journal_size_limit = 16777216;
    PRAGMA cache_size = -512;
";
const SCHEMA: &str = "
    CREATE TABLE records (key BLOB PRIMARY KEY, value BLOB NOT NULL) WITHOUT ROWID;
    CREATE TABLE journal (next INTEGER NOT NULL);
    INSERT INTO journal VALUES (random());
";

/// What some batches come to: each key's new value, or none if it is deleted.
pub(super) type Changes = BTreeMap<Bytes, Option<Bytes>>;

/// One connection to it.
#[derive(Debug)]
pub(super) struct Database(Connection);

impl Database {
    /// Opens a database, or creates it.
    pub fn open(path: &Path) -> Result<Self, Error> {
        let database = Self::connect(path)?;
        let version = database.0.pragma_query_value(None, "user_version", |row| row.get(0));
        match version.map_err(StorageError::from)? {
            0 => {
                let create = format!("BEGIN; {SCHEMA} PRAGMA user_version = {FORMAT_VERSION}; COMMIT;");
                database.0.execute_batch(&create).map_err(StorageError::from)?;
            }
            FORMAT_VERSION => {}
            found => return Err(Error::UnknownFormat { found, supported: FORMAT_VERSION }),
        }
        Ok(database)
    }

    /// Another connection to a database that is open.
    pub fn connect(path: &Path) -> Result<Self, StorageError> {
        let connection = Connection::open(path)?;
        connection.execute_batch(SETTINGS)?;
        Ok(Self(connection))
    }

    /// The number of the first journal record that it lacks.
    pub fn next(&self) -> Result<u64, StorageError> {
        Ok(self.0.query_row("SELECT next FROM journal", [], |row| row.get(0)).map(i64::cast_unsigned)?)
    }

    /// Makes the changes of the records before `next`, all or none, and syncs.
    pub fn file(&mut self, changes: &Changes, next: u64) -> Result<(), StorageError> {
        let transaction = self.0.transaction()?;
        {
            let mut put = transaction
                .prepare("INSERT INTO records VALUES (?1, ?2) ON CONFLICT DO UPDATE SET value = ?2")?;
            let mut delete = transaction.prepare("DELETE FROM records WHERE key = ?")?;
            for (key, value) in changes {
                match value {
                    Some(value) => put.execute([&key[..], value])?,
                    None => delete.execute([&key[..]])?,
                };
            }
        }
        transaction.execute("UPDATE journal SET next = ?", [next.cast_signed()])?;
        Ok(transaction.commit()?)
    }

    /// Keeps one snapshot open, or lets it go. With one, a read takes no file locks, but nothing may be filed.
    pub fn hold_snapshot(&self, is_held: bool) -> Result<(), StorageError> {
        if is_held == self.0.is_autocommit() {
            self.0.execute_batch(if is_held { "BEGIN" } else { "ROLLBACK" })?;
        }
        Ok(())
    }

    pub fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StorageError> {
        let mut select = self.0.prepare_cached("SELECT value FROM records WHERE key = ?")?;
        Ok(select.query_row([key], |row| row.get(0)).optional()?)
    }

    /// Lends `read` the records in a range, in order. They are fetched only as it asks for them.
    pub fn scan<T>(
        &self,
        keys: Range<&[u8]>,
        read: impl FnOnce(&mut dyn Iterator<Item = rusqlite::Result<Record>>) -> rusqlite::Result<T>,
    ) -> Result<T, StorageError> {
        let mut select = self
            .0
            .prepare_cached("SELECT key, value FROM records WHERE key >= ? AND key < ? ORDER BY key")?;
        let mut records = select.query_map([keys.start, keys.end], |row| Ok((row.get(0)?, row.get(1)?)))?;
        Ok(read(&mut records)?)
    }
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
