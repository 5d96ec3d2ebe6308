//! The state on disk: RocksDB, without its write-ahead log.
//!
//! A write goes whole into the memtables, and those reach the disk together and in order. So after a crash the database
//! is as it was after some write. The lane log has the rest.
//!
//! From format 34 the copies of batches have a column family of their own. They come and go in the order of their keys, so
//! each is written to one file, which no compaction reads, and goes when that whole file does.

use std::ops::ControlFlow;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};

use nix::sys::statvfs::statvfs;
use rocksdb::{
    BlockBasedOptions, Cache, ColumnFamily, DB, DBCompactionStyle, DBCompressionType,
    DEFAULT_COLUMN_FAMILY_NAME, ErrorKind, FlushOptions, IngestExternalFileOptions, LogLevel, Options,
    PerfContext, PerfMetric, ReadOptions, ReadTier, WriteBatch, WriteOptions, properties,
};
use seamline_core::Format;

use super::filter::Filter;
use super::hash::KeyHash;
use super::layer::Layer;
use super::reclaim::Reclaimer;
use crate::disk::{DiskError, Result, Snapshot, Visit, Volume};
use crate::state::layout::{COPIES, copies_end};

const CACHE_BYTES: usize = 128 << 20;
const BLOCK_BYTES: usize = 8 << 10;
/// One flushes and two compact, so that small runs are merged during a long compaction. Several servers may share a machine.
const BACKGROUND_THREADS: i32 = 3;
/// Twice the default. Each compaction of these rewrites most of the next level, and only scans look in them all.
const UNSORTED_FILES_MAX: i32 = 8;
/// With so many sorted runs, those of a like size are merged. A scan looks in them all, so the limit is not much higher.
const RUNS_BEFORE_MERGING: i32 = 16;
const RUNS_MAX: i32 = 24;
const MERGED_RUNS_MIN: i32 = 6;
const FILTER_BITS_PER_KEY: f64 = 10.0;
const MANIFEST_BYTES_MIN: usize = 16 << 10;
const INFO_LOG_BYTES_MAX: usize = 4 << 20;
/// A file is compacted at once if it has so many deleted keys among twice as many. A scan cannot stop among those.
pub(super) const DELETIONS_MAX: usize = 1 << 16;

/// A deleted range is compacted away at once if it took this much, and this fraction of all files.
const RECLAIMED_BYTES_MIN: u64 = 32 << 20;
const RECLAIMED_DIVISOR: u64 = 16;
const COPIES_FAMILY: &str = "copies";

pub(super) struct Rocks {
    _rewriter: Reclaimer,
    database: Arc<DB>,
    /// For a read of one key. They cost more to make than a filter does to ask.
    read_options: ReadOptions,
    cache: Cache,
    /// Whether any copies may be among the rows, where format 33 has them.
    has_copies_among_rows: bool,
    /// The last thread that was started to free the room of a deleted range.
    reclaimer: Mutex<Option<JoinHandle<()>>>,
}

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
    pub fn open(path: &Path, format: Format) -> Result<Self> {
        let cache = Cache::new_lru_cache(CACHE_BYTES);
        // Otherwise the blocks of deleted files stay until the cache is full, however little data is live.
        let options =
            options(&cache).get_options_from_string("uncache_aggressiveness=300").map_err(failed)?;
        let has_family = format >= Format::V34
            || DB::list_cf(&options, path).is_ok_and(|names| names.iter().any(|name| name == COPIES_FAMILY));
        // Only levels soon free the room of copies that are among the rows.
        let options = if has_family { with_tiers(options)? } else { options };
        let mut families = vec![(DEFAULT_COLUMN_FAMILY_NAME, options.clone())];
        families.extend(has_family.then(|| (COPIES_FAMILY, options_for_copies())));
        let database = Arc::new(DB::open_cf_with_opts(&options, path, families).map_err(failed)?);
        let mut has_copies_among_rows = !has_family;
        scan_family(&database, None, ReadOptions::default(), (COPIES, Some(&copies_end())), &mut |_, _| {
            has_copies_among_rows = true;
            ControlFlow::Break(())
        })?;
        Ok(Self {
            _rewriter: Reclaimer::start(database.clone())
                .map_err(|error| DiskError::Io(error.to_string()))?,
            database,
            read_options: ReadOptions::default(),
            cache,
            has_copies_among_rows,
            reclaimer: Mutex::default(),
        })
    }

    /// Leaves out the deletions of keys that it never had. Most loans, returns and notices come and go within a layer.
    /// It shows each change to the caller too, while that is in the cache.
    pub fn write(
        &self,
        layer: &Layer,
        filter: &mut Filter,
        mut show: impl FnMut(&[u8], Option<&[u8]>),
    ) -> Result<()> {
        let (mut batch, mut added) = (WriteBatch::with_capacity_bytes(layer.bytes()), Vec::new());
        // First, since the layer may have written some of their keys again.
        layer.emptied.iter().for_each(|range| batch.delete_range(&range.start, &range.end));
        let is_emptied =
            |key: &[u8]| layer.emptied.iter().any(|range| *range.start <= *key && *key < *range.end);
        for (key, value) in layer.changes() {
            show(key, value);
            match value {
                Some(value) if let Some(copies) = family_of(&self.database, key) => {
                    batch.put_cf(copies, key, value)
                }
                Some(value) => {
                    added.push(KeyHash::of(key));
                    batch.put(key, value);
                }
                None if !is_emptied(key) && filter.may_have(key, KeyHash::of(key)) => batch.delete(key),
                None => {}
            }
        }
        filter.add(&added);
        self.write_unlogged(batch)
    }

    pub fn clear(&self, from: &[u8], to: &[u8]) -> Result<()> {
        if let Some(copies) = family_of(&self.database, from) {
            // Copies go oldest first. Those that share a file with later ones stay until those go too.
            self.database.delete_file_in_range_cf(copies, COPIES, to).map_err(failed)?;
            if !self.has_copies_among_rows {
                return Ok(());
            }
        }
        let mut batch = WriteBatch::default();
        batch.delete_range(from, to);
        self.write_unlogged(batch)?;
        let bytes = self.database.get_approximate_sizes(&[rocksdb::Range::new(from, to)])[0];
        let all_bytes = self.database.property_int_value(properties::LIVE_SST_FILES_SIZE).map_err(failed)?;
        let is_large = bytes >= RECLAIMED_BYTES_MIN.max(all_bytes.unwrap_or(0) / RECLAIMED_DIVISOR);
        if is_large { self.start_reclaiming(from.into(), to.into()) } else { Ok(()) }
    }

    /// Tiers would keep the room of a scope that has left until the rest had grown threefold.
    fn start_reclaiming(&self, from: Vec<u8>, to: Vec<u8>) -> Result<()> {
        let mut reclaimer = self.reclaimer.lock().expect("nothing panics while it holds the thread");
        let (earlier, database) = (reclaimer.take(), self.database.clone());
        let started = thread::Builder::new().name("reclaim".into()).spawn(move || {
            earlier.map(JoinHandle::join);
            // The earlier compaction may have taken this range too.
            if database.get_approximate_sizes(&[rocksdb::Range::new(&from, &to)])[0] >= RECLAIMED_BYTES_MIN {
                database.compact_range(Some(from), Some(to));
            }
        });
        *reclaimer = Some(started.map_err(|error| DiskError::Io(error.to_string()))?);
        Ok(())
    }

    /// Moves some sorted files in.
    pub fn ingest(&self, files: Vec<impl AsRef<Path>>) -> Result<()> {
        let mut options = IngestExternalFileOptions::default();
        options.set_move_files(true);
        self.database.ingest_external_file_opts(&options, files).map_err(failed)
    }

    /// Deletes the files that have only keys in `from..=to`. Older values of those keys may show again, until the range is cleared.
    pub fn delete_files(&self, from: &[u8], to: &[u8]) -> Result<()> {
        self.database.delete_file_in_range(from, to).map_err(failed)
    }

    /// Makes all that was written durable.
    pub fn flush(&self) -> Result<()> {
        let names = [DEFAULT_COLUMN_FAMILY_NAME, COPIES_FAMILY];
        let families = Vec::from_iter(names.iter().filter_map(|name| self.database.cf_handle(name)));
        self.database.flush_cfs_opt(&families, &FlushOptions::default()).map_err(failed)
    }

    /// Visits the keys in `from..to`, but for copies, and leaves the cache to the hot rows.
    pub fn scan_once(&self, (from, to): (&[u8], &[u8]), visit: Visit<'_>) -> Result<()> {
        let mut options = ReadOptions::default();
        options.fill_cache(false);
        scan_family(&self.database, None, options, (from, Some(to)), visit).map(drop)
    }

    /// A disk that cannot say has no room.
    pub fn free_bytes(&self) -> u64 {
        let Ok(space) = statvfs(self.database.path()) else { return 0 };
        (u128::from(space.blocks_available()) * u128::from(space.fragment_size()))
            .try_into()
            .unwrap_or(u64::MAX)
    }

    /// Whether a key can be read without going to a file.
    pub fn is_cached(&self, key: &[u8]) -> bool {
        let mut options = ReadOptions::default();
        options.set_read_tier(ReadTier::BlockCache);
        !self.database.get_pinned_opt(key, &options).is_err_and(|error| error.kind() == ErrorKind::Incomplete)
    }

    pub fn empty_cache(&self) {
        let mut cache = self.cache.clone();
        cache.set_capacity(0);
        cache.set_capacity(CACHE_BYTES);
    }

    pub fn snapshot(&self) -> Frozen {
        Frozen::new(self.database.clone(), |database| database.snapshot())
    }

    fn write_unlogged(&self, batch: WriteBatch) -> Result<()> {
        let mut unlogged = WriteOptions::default();
        unlogged.disable_wal(true);
        self.database.write_opt(batch, &unlogged).map_err(failed)
    }
}

/// The database may be opened again at once, so no thread must be left that uses it.
impl Drop for Rocks {
    fn drop(&mut self) {
        if let Some(reclaimer) = self.reclaimer.get_mut().ok().and_then(Option::take) {
            self.database.cancel_all_background_work(false);
            reclaimer.join().ok();
        }
    }
}

pub(super) fn options(cache: &Cache) -> Options {
    // A row that is read is in one file, and the filters of the others say so without a search. They and the indexes
    // stay in memory, outside the cache.
    let mut tables = BlockBasedOptions::default();
    tables.set_bloom_filter(FILTER_BITS_PER_KEY, false);
    tables.set_block_cache(cache);
    tables.set_block_size(BLOCK_BYTES);

    let mut options = Options::default();
    options.create_if_missing(true);
    options.create_missing_column_families(true);
    options.set_atomic_flush(true);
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

/// Most rows are written once, at hundreds of places in the order of keys. Levels rewrite nearly all older rows to make room
/// for them, where tiers rewrite a row two or three times.
fn with_tiers(mut options: Options) -> Result<Options> {
    options.set_compaction_style(DBCompactionStyle::Universal);
    options.set_level_zero_file_num_compaction_trigger(RUNS_BEFORE_MERGING);
    options.set_level_zero_slowdown_writes_trigger(2 * RUNS_MAX);
    options.set_level_zero_stop_writes_trigger(3 * RUNS_MAX);
    let tiers = format!(
        "compaction_options_universal={{stop_style=kCompactionStopStyleSimilarSize;size_ratio=200;\
         min_merge_width={MERGED_RUNS_MIN};max_read_amp={RUNS_MAX}}}"
    );
    options.get_options_from_string(tiers).map_err(failed)
}

fn options_for_copies() -> Options {
    let mut options = Options::default();
    // Batches are compressed already.
    options.set_compression_type(DBCompressionType::None);
    // No two files overlap, so this only moves each to a level from which it can be deleted whole.
    options.set_level_zero_file_num_compaction_trigger(1);
    options
}

/// The column family for a key, unless that is the rows'.
fn family_of<'a>(database: &'a DB, key: &[u8]) -> Option<&'a ColumnFamily> {
    key.starts_with(COPIES).then(|| database.cf_handle(COPIES_FAMILY)).flatten()
}

impl Snapshot for Rocks {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        self.database.get_opt(key, &self.read_options).map_err(failed)
    }

    fn scan(&self, from: &[u8], to: &[u8], visit: Visit<'_>) -> Result<()> {
        scan(&self.database, ReadOptions::default, (from, to), visit)
    }
}

impl Snapshot for Frozen {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        self.borrow_dependent().get(key).map_err(failed)
    }

    fn scan(&self, from: &[u8], to: &[u8], visit: Visit<'_>) -> Result<()> {
        let options = || {
            let mut options = ReadOptions::default();
            options.set_snapshot(self.borrow_dependent());
            // Snapshots are read from end to end, once, which would push the hot rows out.
            options.fill_cache(false);
            options
        };
        scan(self.borrow_owner(), options, (from, to), visit)
    }
}

/// Copies are only ever scanned, and by themselves. Any among the rows are older than those in their own family.
fn scan(
    database: &DB,
    options: impl Fn() -> ReadOptions,
    (from, to): (&[u8], &[u8]),
    visit: Visit<'_>,
) -> Result<()> {
    let has_ended = scan_family(database, None, options(), (from, Some(to)), visit)?;
    match family_of(database, from).filter(|_| has_ended) {
        None => Ok(()),
        copies => scan_family(database, copies, options(), (from, Some(to)), visit).map(drop),
    }
}

/// Returns whether it has come to the end.
fn scan_family(
    database: &DB,
    family: Option<&ColumnFamily>,
    mut options: ReadOptions,
    (from, to): (&[u8], Option<&[u8]>),
    visit: Visit<'_>,
) -> Result<bool> {
    to.into_iter().for_each(|to| options.set_iterate_upper_bound(to));
    let mut cursor = match family {
        Some(family) => database.raw_iterator_cf_opt(family, options),
        None => database.raw_iterator_opt(options),
    };
    cursor.seek(from);
    while let Some((key, value)) = cursor.item()
        && visit(key, value).is_continue()
    {
        cursor.next();
    }
    cursor.status().map(|()| !cursor.valid()).map_err(failed)
}

/// How many deleted keys this thread's scans have stepped over in all.
pub(super) fn skipped_keys() -> usize {
    PerfContext::default().metric(PerfMetric::InternalDeleteSkippedCount) as usize
}

/// Only what is certain to last counts as damage: a bad checksum, or a file that is gone. RocksDB also reports
/// as corruption a file that it merely failed to read while opening, and then quotes that error.
pub(super) fn failed(error: rocksdb::Error) -> DiskError {
    let is_corrupt = error.kind() == ErrorKind::Corruption;
    let message = error.into_string();
    if message.contains("No such file or directory") || (is_corrupt && !message.contains("IO error")) {
        DiskError::Damaged(Volume::State, message)
    } else {
        DiskError::Io(message)
    }
}
