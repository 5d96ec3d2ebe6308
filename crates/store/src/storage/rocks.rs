//! The state on disk: RocksDB, without its write-ahead log.
//!
//! Everything is in one column family. A write goes whole into one memtable, and memtables reach the disk
//! whole and in order, so after a crash the database is as it was after some write. The lane log has the rest.

use std::path::Path;
use std::sync::Arc;

use rocksdb::{
    BlockBasedOptions, Cache, DB, DBCompressionType, ErrorKind, LogLevel, Options, PerfContext, PerfMetric,
    ReadOptions, WriteBatch, WriteOptions, properties,
};

use super::filter::Filters;
use super::hash::KeyHash;
use super::layer::Layer;
use crate::disk::{DiskError, Result, Snapshot, Visit, Volume};

const CACHE_BYTES: usize = 128 << 20;
const BLOCK_BYTES: usize = 8 << 10;
/// One flushes and two compact. Several servers may share a machine.
const BACKGROUND_THREADS: i32 = 3;
/// Twice the default. Each compaction of these rewrites most of the next level, and only scans look in them all.
const UNSORTED_FILES_MAX: i32 = 8;
const FILTER_BITS_PER_KEY: f64 = 10.0;
const MANIFEST_BYTES_MIN: usize = 16 << 10;
const INFO_LOG_BYTES_MAX: usize = 4 << 20;
/// A file is compacted at once if it has so many deleted keys among twice as many. A scan cannot stop among those.
pub(super) const DELETIONS_MAX: usize = 1 << 16;

/// With the options for a read of one key, which cost more to make than a filter does to ask, and its cache.
pub(super) struct Rocks(Arc<DB>, ReadOptions, Cache);

type RocksSnapshot<'a> = rocksdb::Snapshot<'a>;

self_cell::self_cell! {
    /// A snapshot, with the database that it borrows.
    pub(super) struct Frozen {
        owner: Arc<DB>,
        #[covariant]
        dependent: RocksSnapshot,
    }
}

impl Rocks {
    pub fn open(path: &Path) -> Result<Self> {
        let cache = Cache::new_lru_cache(CACHE_BYTES);
        // Otherwise the blocks of deleted files stay until the cache is full, however little data is live.
        let options =
            options(&cache).get_options_from_string("uncache_aggressiveness=300").map_err(failed)?;
        Ok(Self(Arc::new(DB::open(&options, path).map_err(failed)?), ReadOptions::default(), cache))
    }

    /// Leaves out the deletions of keys that it never had. Most loans, returns and notices come and go within a layer.
    pub fn write(&self, layer: &Layer, filters: &mut Filters) -> Result<()> {
        let (mut batch, mut added) = (WriteBatch::with_capacity_bytes(layer.bytes()), Vec::new());
        for (key, value) in layer.changes(&[], None) {
            match value {
                Some(value) => {
                    added.push(KeyHash::of(key));
                    batch.put(key, value);
                }
                None if filters.may_have(KeyHash::of(key)) => batch.delete(key),
                None => {}
            }
        }
        filters.add(&added);
        self.write_unlogged(batch)
    }

    pub fn clear(&self, from: &[u8], to: &[u8]) -> Result<()> {
        let mut batch = WriteBatch::default();
        batch.delete_range(from, to);
        self.write_unlogged(batch)
    }

    /// Makes all that was written durable.
    pub fn flush(&self) -> Result<()> {
        self.0.flush().map_err(failed)
    }

    pub fn estimated_keys(&self) -> Result<usize> {
        let keys = self.0.property_int_value(properties::ESTIMATE_NUM_KEYS).map_err(failed)?;
        Ok(keys.unwrap_or(0) as usize)
    }

    /// Visits the keys from one to the last, and leaves the cache to the hot rows.
    pub fn scan_once(&self, from: &[u8], visit: Visit<'_>) -> Result<()> {
        let mut options = ReadOptions::default();
        options.fill_cache(false);
        scan(&self.0, options, from, None, visit)
    }

    pub fn empty_cache(&self) {
        let mut cache = self.2.clone();
        cache.set_capacity(0);
        cache.set_capacity(CACHE_BYTES);
    }

    pub fn snapshot(&self) -> Frozen {
        Frozen::new(self.0.clone(), |database| database.snapshot())
    }

    fn write_unlogged(&self, batch: WriteBatch) -> Result<()> {
        let mut unlogged = WriteOptions::default();
        unlogged.disable_wal(true);
        self.0.write_opt(batch, &unlogged).map_err(failed)
    }
}

fn options(cache: &Cache) -> Options {
    // A row that is read is in one file, and the filters of the others say so without a search. They and the indexes
    // stay in memory, outside the cache.
    let mut tables = BlockBasedOptions::default();
    tables.set_bloom_filter(FILTER_BITS_PER_KEY, false);
    tables.set_block_cache(cache);
    tables.set_block_size(BLOCK_BYTES);

    let mut options = Options::default();
    options.create_if_missing(true);
    options.set_block_based_table_factory(&tables);
    options.set_max_open_files(-1);
    // With a single writer, each insert starts from the one before, which makes keys that come in order cheap.
    options.set_allow_concurrent_memtable_write(false);
    options.set_max_background_jobs(BACKGROUND_THREADS);
    options.set_level_zero_file_num_compaction_trigger(UNSORTED_FILES_MAX);
    options.add_compact_on_deletion_collector_factory(2 * DELETIONS_MAX, DELETIONS_MAX, 0.0);
    options.set_compression_type(DBCompressionType::Lz4);
    // A large file written all at once would hold up the lane log's syncs behind it.
    options.set_bytes_per_sync(1 << 20);
    // Every flush adds to these two files. RocksDB raises the manifest's limit as the live files need.
    options.set_max_manifest_file_size(MANIFEST_BYTES_MIN);
    options.set_log_level(LogLevel::Warn);
    options.set_max_log_file_size(INFO_LOG_BYTES_MAX);
    options.set_keep_log_file_num(2);
    options
}

impl Snapshot for Rocks {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        self.0.get_opt(key, &self.1).map_err(failed)
    }

    fn scan(&self, from: &[u8], to: &[u8], visit: Visit<'_>) -> Result<()> {
        scan(&self.0, ReadOptions::default(), from, Some(to), visit)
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
        scan(self.borrow_owner(), options, from, Some(to), visit)
    }
}

fn scan(
    database: &DB,
    mut options: ReadOptions,
    from: &[u8],
    to: Option<&[u8]>,
    visit: Visit<'_>,
) -> Result<()> {
    to.into_iter().for_each(|to| options.set_iterate_upper_bound(to));
    let mut cursor = database.raw_iterator_opt(options);
    cursor.seek(from);
    while let Some((key, value)) = cursor.item()
        && visit(key, value).is_continue()
    {
        cursor.next();
    }
    cursor.status().map_err(failed)
}

/// How many deleted keys this thread's scans have stepped over in all.
pub(super) fn skipped_keys() -> usize {
    PerfContext::default().metric(PerfMetric::InternalDeleteSkippedCount) as usize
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
