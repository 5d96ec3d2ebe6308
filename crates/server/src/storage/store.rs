//! [`Store`] on RocksDB, without its write-ahead log.
//!
//! Everything is in one column family. A write goes whole into one memtable, and memtables reach the disk
//! whole and in order, so after a crash the database is as it was after some write. The lane log has the rest.

use std::path::Path;
use std::sync::Arc;

use rocksdb::{
    BlockBasedOptions, Cache, DB, DBCompressionType, ErrorKind, Options, ReadOptions, WriteBatch,
    WriteOptions,
};

use super::{Syncer, create_directory, failed_at};
use crate::disk::{DiskError, Result, Snapshot, Store, Visit, Volume};

/// The memtables and the cache, which holds the indexes and filters too, bound its memory at 384 MiB.
const MEMTABLE_BYTES: usize = 32 << 20;
const MEMTABLES_MAX: i32 = 4;
const CACHE_BYTES: usize = 256 << 20;
/// One flushes and two compact. Several servers may share a machine.
const BACKGROUND_THREADS: i32 = 3;
const OPEN_FILES_MAX: i32 = 512;
const FILTER_BITS_PER_KEY: f64 = 10.0;
const MEMTABLE_FILTER_SHARE: f64 = 0.05;
const INFO_LOG_BYTES_MAX: usize = 4 << 20;

pub(crate) struct Database {
    database: Arc<DB>,
    unlogged: WriteOptions,
}

type RocksSnapshot<'a> = rocksdb::Snapshot<'a>;

self_cell::self_cell! {
    /// A snapshot, with the database that it borrows.
    struct Frozen {
        owner: Arc<DB>,
        #[covariant]
        dependent: RocksSnapshot,
    }
}

impl Database {
    pub fn open(path: &Path) -> Result<Self> {
        create_directory(path).map_err(failed_at(path))?;
        let mut unlogged = WriteOptions::default();
        unlogged.disable_wal(true);
        Ok(Self { database: Arc::new(DB::open(&options(), path).map_err(failed)?), unlogged })
    }

    pub fn syncer(&self) -> Syncer {
        let database = self.database.clone();
        Box::new(move || database.flush().map_err(failed))
    }
}

fn options() -> Options {
    // Merging reads each row first, and most rows are new. The filters answer that without a search.
    let mut tables = BlockBasedOptions::default();
    tables.set_bloom_filter(FILTER_BITS_PER_KEY, false);
    tables.set_block_cache(&Cache::new_lru_cache(CACHE_BYTES));
    tables.set_cache_index_and_filter_blocks(true);
    tables.set_pin_l0_filter_and_index_blocks_in_cache(true);

    let mut options = Options::default();
    options.create_if_missing(true);
    options.set_block_based_table_factory(&tables);
    options.set_memtable_prefix_bloom_ratio(MEMTABLE_FILTER_SHARE);
    options.set_memtable_whole_key_filtering(true);
    options.set_write_buffer_size(MEMTABLE_BYTES);
    options.set_max_write_buffer_number(MEMTABLES_MAX);
    options.set_max_background_jobs(BACKGROUND_THREADS);
    options.set_max_open_files(OPEN_FILES_MAX);
    options.set_compression_type(DBCompressionType::Lz4);
    // A large file written all at once would hold up the lane log's syncs behind it.
    options.set_bytes_per_sync(1 << 20);
    options.set_max_log_file_size(INFO_LOG_BYTES_MAX);
    options.set_keep_log_file_num(2);
    options
}

impl Store for Database {
    fn write(&mut self, changes: Vec<(Vec<u8>, Option<Vec<u8>>)>) -> Result<()> {
        let mut batch = WriteBatch::default();
        for (key, value) in changes {
            match value {
                Some(value) => batch.put(key, value),
                None => batch.delete(key),
            }
        }
        self.database.write_opt(batch, &self.unlogged).map_err(failed)
    }

    fn clear(&mut self, from: &[u8], to: &[u8]) -> Result<()> {
        let mut batch = WriteBatch::default();
        batch.delete_range(from, to);
        self.database.write_opt(batch, &self.unlogged).map_err(failed)
    }

    fn snapshot(&self) -> Box<dyn Snapshot> {
        Box::new(Frozen::new(self.database.clone(), |database| database.snapshot()))
    }
}

impl Snapshot for Database {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        self.database.get(key).map_err(failed)
    }

    fn scan(&self, from: &[u8], to: &[u8], visit: Visit<'_>) -> Result<()> {
        scan(&self.database, ReadOptions::default(), from, to, visit)
    }
}

impl Snapshot for Frozen {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        self.borrow_dependent().get(key).map_err(failed)
    }

    fn scan(&self, from: &[u8], to: &[u8], visit: Visit<'_>) -> Result<()> {
        let mut options = ReadOptions::default();
        options.set_snapshot(self.borrow_dependent());
        // Snapshots are read from end to end, once, which would push the hot rows out.
        options.fill_cache(false);
        scan(self.borrow_owner(), options, from, to, visit)
    }
}

fn scan(database: &DB, mut options: ReadOptions, from: &[u8], to: &[u8], visit: Visit<'_>) -> Result<()> {
    options.set_iterate_upper_bound(to);
    let mut cursor = database.raw_iterator_opt(options);
    cursor.seek(from);
    while let Some((key, value)) = cursor.item()
        && visit(key, value).is_continue()
    {
        cursor.next();
    }
    cursor.status().map_err(failed)
}

/// Only what is certain to last counts as damage: a bad checksum, or a file that is gone. RocksDB also reports
/// as corruption a file that it merely failed to read while opening, and then quotes that error.
fn failed(error: rocksdb::Error) -> DiskError {
    let is_corrupt = error.kind() == ErrorKind::Corruption;
    let message = error.into_string();
    if message.contains("No such file or directory") || (is_corrupt && !message.contains("IO error")) {
        DiskError::Damaged(Volume::State, message)
    } else {
        DiskError::Io(message)
    }
}

#[cfg(test)]
mod tests {
    use std::ops::ControlFlow;

    use super::*;

    fn set(keys: &str) -> Vec<(Vec<u8>, Option<Vec<u8>>)> {
        keys.bytes().map(|key| (vec![key], Some(vec![key]))).collect()
    }

    fn keys(snapshot: &dyn Snapshot) -> Result<String> {
        let mut keys = String::new();
        snapshot.scan(b"b", b"y", &mut |key, _| {
            keys.push(key[0].into());
            ControlFlow::Continue(())
        })?;
        Ok(keys)
    }

    #[test]
    fn a_snapshot_is_unaffected_by_later_changes() -> Result<()> {
        let directory = tempfile::tempdir().unwrap();
        let mut database = Database::open(directory.path())?;
        database.write(set("abcdy"))?;
        let before = database.snapshot();
        database.clear(b"b", b"d")?;
        database.write([set("ef"), vec![(b"e".to_vec(), None)]].concat())?;

        assert_eq!((keys(&*before)?, keys(&database)?), ("bcd".into(), "df".into()));
        assert_eq!((before.get(b"b")?, database.get(b"b")?), (Some(b"b".to_vec()), None));
        Ok(())
    }

    /// Copying the files of an open database gives what a crash would leave.
    #[test]
    fn a_crash_keeps_what_was_synced() -> Result<()> {
        let (directory, crashed) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let mut database = Database::open(directory.path())?;
        database.write(set("bc"))?;
        database.syncer()()?;
        database.write(set("de"))?;
        for entry in std::fs::read_dir(&directory).unwrap().map(|entry| entry.unwrap()) {
            std::fs::copy(entry.path(), crashed.path().join(entry.file_name())).unwrap();
        }
        assert_eq!(keys(&Database::open(crashed.path())?)?, "bc");
        Ok(())
    }
}
