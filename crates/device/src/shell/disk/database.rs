//! The SQLite database: every record under its key, as of some point in the journal.
//!
//! SQLite lays a log over whatever file has the database's name. If a backup has taken that name since a kill, the
//! result is old rows at a current point in the journal, which the witness would vouch for. So each filing draws a
//! *seal* for the file's header and records the one before. A log is kept only if the file has one of the two.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use rusqlite::config::DbConfig;
use rusqlite::{Connection, ErrorCode, OptionalExtension};
use seamline_core::Bytes;

use crate::{Error, Record, StorageError};

/// Covers the schema, the journal, and the encoding of every record.
const FORMAT_VERSION: u32 = 3;
/// Where a file's header has SQLite's `application_id`, which serves as the seal.
const SEAL_OFFSET: u64 = 68;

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
    CREATE TABLE journal (next INTEGER NOT NULL, previous_seal INTEGER NOT NULL);
    INSERT INTO journal VALUES (random(), 0);
";

/// What some batches come to: each key's new value, or none if it is deleted.
pub(super) type Changes = BTreeMap<Bytes, Option<Bytes>>;

/// One connection to it.
#[derive(Debug)]
pub(super) struct Database(Connection);

impl Database {
    /// Opens a database, or creates it.
    pub fn open(path: &Path) -> Result<Self, Error> {
        let seal = seal_of_file(path).map_err(StorageError::from)?;
        let database = Self::connect(path)?;
        let version = database.0.pragma_query_value(None, "user_version", |row| row.get(0));
        match version.map_err(StorageError::from)? {
            0 => {
                let create = format!("BEGIN; {SCHEMA} PRAGMA user_version = {FORMAT_VERSION}; COMMIT;");
                database.0.execute_batch(&create).map_err(StorageError::from)?;
            }
            FORMAT_VERSION if database.follows(seal)? => {}
            FORMAT_VERSION => return Ok(database.without_log(path)?),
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

    /// Whether what SQLite shows is the file with this seal, or the next filing after it.
    fn follows(&self, seal: i32) -> Result<bool, StorageError> {
        let select = "SELECT ? IN (previous_seal, application_id) FROM journal, pragma_application_id";
        Ok(self.0.query_row(select, [seal], |row| row.get(0))?)
    }

    fn without_log(self, path: &Path) -> Result<Self, StorageError> {
        self.0.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
        drop(self);
        let mut log_path = path.as_os_str().to_owned();
        log_path.push("-wal");
        fs::remove_file(log_path)?;
        Self::connect(path)
    }

    /// The number of the first journal record that it lacks.
    pub fn next(&self) -> Result<u64, StorageError> {
        Ok(self.0.query_row("SELECT next FROM journal", [], |row| row.get(0)).map(i64::cast_unsigned)?)
    }

    /// Makes the changes of the records before `next`, all or none, and syncs.
    pub fn file(&mut self, changes: &Changes, next: u64) -> Result<(), StorageError> {
        // The file must never be two filings behind its log.
        if self.0.query_row("PRAGMA wal_checkpoint(FULL)", [], |is_busy| is_busy.get(0))? {
            return Err(StorageError::Failed("another program is reading the database".into()));
        }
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
        let advance = "UPDATE journal SET next = ?, previous_seal = (SELECT * FROM pragma_application_id)";
        transaction.execute(advance, [next.cast_signed()])?;
        transaction.pragma_update(None, "application_id", rand::random_range(1..=i32::MAX))?;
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

/// The seal of the file itself, whatever its log says. Zero before the first filing.
fn seal_of_file(path: &Path) -> io::Result<i32> {
    let mut seal = [0; size_of::<i32>()];
    match File::open(path).and_then(|file| file.read_exact_at(&mut seal, SEAL_OFFSET)) {
        Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof) => Ok(0),
        read => read.map(|()| i32::from_be_bytes(seal)),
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
