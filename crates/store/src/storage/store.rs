//! [`Store`] as [layers](super::layer) in memory over [RocksDB](super::rocks).
//!
//! Writes go to the top layer. Now and then another thread *files* the layers: it writes each to RocksDB whole,
//! oldest first, and only then takes them away. So a crash leaves the state as it was after some write, and a
//! reader may meet a change twice, but never misses one.
//!
//! A layer that a snapshot or the filing thread holds is never changed. The next write starts a new one. Devices
//! can ask for snapshots, and every read goes through all the layers, so small ones are copied into one.

use std::cell::Cell;
use std::hint::black_box;
use std::ops::ControlFlow;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, RwLock, RwLockWriteGuard};
use std::thread::{self, JoinHandle};

use seamline_core::Format;

use super::filter::Filter;
use super::hash::KeyHash;
use super::layer::{self, Layer};
use super::recent::Recent;
use super::rocks::{self, Frozen, Rocks};
use super::{Syncer, create_private_directory, failed_at};
use crate::crew::Crew;
use crate::disk::{Changes, DiskError, Result, Snapshot, Store, Visit, Warming};
use crate::state::layout::{is_seldom_read, shard_of};

/// The least that a filter has room for, in 4 MiB.
const FILTER_KEYS_MIN: usize = 1 << 22;
/// How much the filter counts at the start, which is all that a small store has.
const COUNTED_BYTES_AT_START: usize = 4 << 20;
/// It counts a page more each time that so many reads were in vain for want of that. The two take about as long.
const COUNTED_PAGE_BYTES: usize = 1 << 20;
const VAIN_READS_PER_PAGE: usize = 256;
/// Room for some 200,000 rights, loans and items.
const RECENT_BYTES: usize = 48 << 20;
/// With so many layers, the newest are copied into one, up to this size.
const LAYERS_MAX: usize = 8;
const FOLDED_BYTES_MAX: usize = 2 << 20;
/// A smaller layer counts as so large.
const FOLDED_BYTES_MIN: usize = 16 << 10;

pub struct Database {
    shared: Arc<Shared>,
    /// The last filing that a write started.
    filer: Option<JoinHandle<Result<()>>>,
    /// The same for counting a page of keys.
    counter: Option<JoinHandle<Result<()>>>,
    crew: Crew,
    /// Those in the layers. RocksDB counts its own.
    skipped_keys: Cell<usize>,
}

struct Shared {
    rocks: Rocks,
    memory: Mutex<Memory>,
    /// Held throughout a filing, so that layers are written once and in order.
    filing: Mutex<Filter>,
    /// It has each change of a layer before that is taken away.
    recent: RwLock<Recent>,
    /// How many reads have been in vain since a page of keys was last counted, with the last one's key.
    vain_reads: Mutex<(usize, Vec<u8>)>,
}

struct Memory {
    /// Oldest first.
    layers: Vec<Arc<Layer>>,
    /// How many of the oldest are a filing's, which takes them away one by one.
    filing_count: usize,
    /// The last layer that was filed, emptied, if it was full. Fresh memory would cost a busy writer a page fault for each page.
    spare: Option<Layer>,
    /// A copy of the filing's, which shares its bits. It is replaced only under that lock.
    filter: Filter,
    /// The ranges of keys that the next sync deletes.
    discarded: Vec<(Vec<u8>, Vec<u8>)>,
}

struct DatabaseSnapshot {
    layers: Vec<Arc<Layer>>,
    base: Frozen,
}

/// It reads what has been filed as that is now. A filing meanwhile changes only keys that these layers have too.
struct View {
    shared: Arc<Shared>,
    layers: Vec<Arc<Layer>>,
    filter: Filter,
}

impl Database {
    /// Leaves the database readable by every release that could read it before.
    pub fn open(path: &Path) -> Result<Self> {
        Self::open_at(path, Format::OLDEST)
    }

    /// The same for a data directory that has reached `format`, whose layout it takes on.
    pub fn open_at(path: &Path, format: Format) -> Result<Self> {
        Self::open_with(path, format, COUNTED_BYTES_AT_START)
    }

    /// The same at the latest format, for work that is too short to repay counting any keys in advance.
    pub fn open_briefly(path: &Path) -> Result<Self> {
        Self::open_with(path, Format::LATEST, 0)
    }

    fn open_with(path: &Path, format: Format, counted_bytes: usize) -> Result<Self> {
        create_private_directory(path).map_err(failed_at(path))?;
        let (rocks, mut filter) = (Rocks::open(path, format)?, Filter::with_room_for(FILTER_KEYS_MIN));
        if counted_bytes > 0 {
            filter.count(&rocks, &[], counted_bytes)?;
        }
        let (layers, filing_count, spare, discarded) = Default::default();
        let memory = Mutex::new(Memory { layers, filing_count, spare, filter: filter.clone(), discarded });
        let recent = RwLock::new(Recent::with_room_for(RECENT_BYTES));
        let shared = Arc::new(Shared {
            rocks,
            memory,
            filing: Mutex::new(filter),
            recent,
            vain_reads: Mutex::default(),
        });
        let (filer, counter, crew, skipped_keys) = Default::default();
        Ok(Self { shared, filer, counter, crew, skipped_keys })
    }

    pub fn syncer(&self) -> Syncer {
        let shared = self.shared.clone();
        Box::new(move || shared.sync())
    }

    /// If a whole layer has filled since the last filing began, the writer waits for that.
    fn start_filing(&mut self) -> Result<()> {
        self.finish_filing()?;
        let shared = self.shared.clone();
        shared.memory().hand_to_filing();
        shared.memory().layers.push(Arc::default());
        let filer = thread::Builder::new().name("file state".into()).spawn(move || shared.sync());
        self.filer = Some(filer.map_err(|error| DiskError::Io(error.to_string()))?);
        Ok(())
    }

    fn finish_filing(&mut self) -> Result<()> {
        self.filer.take().map_or(Ok(()), |filer| filer.join().expect("filing does not panic"))
    }

    /// Has another thread count the keys where reads have been in vain, unless one is at it.
    fn count_if_due(&mut self) -> Result<()> {
        let is_counting = || self.counter.as_ref().is_some_and(|counter| !counter.is_finished());
        if self.shared.vain_reads().0 < VAIN_READS_PER_PAGE || is_counting() {
            return Ok(());
        }
        self.finish_counting()?;
        let (shared, (_, from)) = (self.shared.clone(), std::mem::take(&mut *self.shared.vain_reads()));
        let counter = thread::Builder::new().name("count keys".into()).spawn(move || {
            shared.change_filter(|filter| filter.count(&shared.rocks, &from, COUNTED_PAGE_BYTES))
        });
        self.counter = Some(counter.map_err(|error| DiskError::Io(error.to_string()))?);
        Ok(())
    }

    fn finish_counting(&mut self) -> Result<()> {
        self.counter.take().map_or(Ok(()), |counter| counter.join().expect("counting does not panic"))
    }
}

/// The database may be opened again at once, so nothing must be left that uses it.
impl Drop for Database {
    fn drop(&mut self) {
        self.finish_filing().ok();
        self.finish_counting().ok();
    }
}

impl Shared {
    fn memory(&self) -> MutexGuard<'_, Memory> {
        self.memory.lock().expect("nothing panics while it holds the layers")
    }

    fn recent(&self) -> RwLockWriteGuard<'_, Recent> {
        self.recent.write().expect("filing does not panic")
    }

    fn vain_reads(&self) -> MutexGuard<'_, (usize, Vec<u8>)> {
        self.vain_reads.lock().expect("nothing panics while it holds the count")
    }

    /// A value that no layer has. The reader does not wait for the filing thread, which may have lost its processor.
    fn filed(&self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        let recent = self.recent.try_read().ok().and_then(|recent| recent.get(key).map(Vec::from));
        let value = if recent.is_some() { recent } else { self.rocks.get(key)? };
        if value.is_none() && !self.memory().filter.has_counted(key) {
            let (count, last_key) = &mut *self.vain_reads();
            *count += 1;
            key.clone_into(last_key);
        }
        Ok(value)
    }

    fn file(&self) -> Result<()> {
        let mut filter = self.filing.lock().expect("filing does not panic");
        let layers = self.memory().hand_to_filing();
        let mut spare = None;
        for layer in layers {
            self.rocks.write(&layer, &mut filter, |key, value| {
                if !is_seldom_read(key) {
                    self.recent().set(key, value);
                }
            })?;
            let mut memory = self.memory();
            memory.layers.remove(0);
            memory.filing_count -= 1;
            drop(memory);
            spare = Arc::into_inner(layer).filter(Layer::is_full).map(Layer::recycle).or(spare);
        }
        // The last one is freed after the lock is.
        let _last = std::mem::replace(&mut self.memory().spare, spare);
        Ok(())
    }

    fn sync(&self) -> Result<()> {
        // Taken first, so that every write which came before them is filed.
        let discarded = std::mem::take(&mut self.memory().discarded);
        self.file()?;
        discarded.iter().try_for_each(|(from, to)| self.rocks.clear(from, to))?;
        self.rocks.flush()?;
        self.change_filter(|filter| {
            filter.renew();
            Ok(())
        })
    }

    /// Nothing is filed meanwhile, so readers have the changed filter before any key is added to it alone.
    fn change_filter(&self, change: impl FnOnce(&mut Filter) -> Result<()>) -> Result<()> {
        let mut filter = self.filing.lock().expect("filing does not panic");
        change(&mut filter)?;
        // The last one is freed after the lock on the layers is.
        let _last = std::mem::replace(&mut self.memory().filter, filter.clone());
        Ok(())
    }
}

impl Memory {
    /// Returns all the layers, which from now on are neither copied into one nor counted as waiting.
    fn hand_to_filing(&mut self) -> Vec<Arc<Layer>> {
        self.filing_count = self.layers.len();
        self.layers.clone()
    }

    /// The layers that no filing has yet.
    fn waiting(&self) -> &[Arc<Layer>] {
        &self.layers[self.filing_count..]
    }

    /// Starts a layer that can be written. It may take the place of some small ones.
    fn start_layer(&mut self) {
        // A layer above one that waits is mostly small and short-lived.
        let spare = if self.waiting().is_empty() { self.spare.take() } else { None };
        let (mut top, mut bytes) = (spare.unwrap_or_default(), 0);
        if self.waiting().len() >= LAYERS_MAX {
            // A layer waits until those above it are about as large, so that it is not copied again and again.
            let small = self.waiting().iter().rev().map(|layer| layer.bytes().max(FOLDED_BYTES_MIN));
            let small = small.take_while(|&more| {
                let is_alike = bytes == 0 || more <= 2 * bytes;
                bytes += more;
                is_alike && bytes <= FOLDED_BYTES_MAX
            });
            let count = Some(small.count()).filter(|&count| count > 1).unwrap_or(0);
            for layer in self.layers.split_off(self.layers.len() - count) {
                layer.changes().for_each(|(key, value)| top.set(key, value));
            }
        }
        self.layers.push(Arc::new(top));
    }

    /// Copies a small top layer back into the one below, once the snapshot that parted them is gone.
    fn rejoin_layers(&mut self) {
        if let [.., below, top] = &mut self.layers[self.filing_count..]
            && top.bytes() <= FOLDED_BYTES_MAX
            && let Some(below) = Arc::get_mut(below)
        {
            top.changes().for_each(|(key, value)| below.set(key, value));
            self.layers.pop();
        }
    }

    /// A key's value, if that can be told without RocksDB.
    fn get(&self, key: &[u8]) -> Option<Option<Vec<u8>>> {
        unfiled((&self.layers, &self.filter), key)
    }
}

fn unfiled((layers, filter): (&[Arc<Layer>], &Filter), key: &[u8]) -> Option<Option<Vec<u8>>> {
    let hash = KeyHash::of(key);
    layer::latest(layers, key, hash).or_else(|| (!filter.may_have(key, hash)).then_some(None))
}

impl Store for Database {
    fn write(&mut self, changes: Changes) -> Result<()> {
        let mut memory = self.shared.memory();
        memory.rejoin_layers();
        if memory.layers.last_mut().and_then(Arc::get_mut).is_none() {
            memory.start_layer();
        }
        let layers = &mut memory.layers;
        let top = layers.last_mut().and_then(Arc::get_mut).expect("nobody else holds the top layer");
        top.write(changes, &self.crew);
        let is_full = top.is_full()
            || memory.waiting().iter().map(|layer| layer.bytes()).sum::<usize>() > layer::BYTES_MAX;
        drop(memory);
        self.count_if_due()?;
        if is_full { self.start_filing() } else { Ok(()) }
    }

    /// It waits for the layers to be filed. That is rare: every scope that arrives is cleared, but few have keys.
    fn clear(&mut self, from: &[u8], to: &[u8]) -> Result<()> {
        let mut is_empty = true;
        self.scan(from, to, &mut |_, _| {
            is_empty = false;
            ControlFlow::Break(())
        })?;
        if is_empty {
            return Ok(());
        }
        self.shared.file()?;
        self.shared.recent().clear();
        self.shared.rocks.clear(from, to)
    }

    fn discard(&mut self, from: &[u8], to: &[u8]) -> Result<()> {
        self.shared.memory().discarded.push((from.into(), to.into()));
        Ok(())
    }

    fn note_emptied(&mut self, from: &[u8], to: &[u8]) {
        if let Some(top) = self.shared.memory().layers.last_mut().and_then(Arc::get_mut) {
            top.note_emptied(from.into()..to.into());
        }
    }

    fn snapshot(&self) -> Box<dyn Snapshot + Send + Sync> {
        let layers = self.shared.memory().layers.clone();
        layers.iter().for_each(|layer| layer.finish_writing());
        Box::new(DatabaseSnapshot { layers, base: self.shared.rocks.snapshot() })
    }

    fn view(&self) -> Option<Arc<dyn Snapshot + Send + Sync>> {
        let memory = self.shared.memory();
        Some(Arc::new(View {
            shared: self.shared.clone(),
            layers: memory.layers.clone(),
            filter: memory.filter.clone(),
        }))
    }

    fn employ(&mut self, crew: Crew) {
        self.crew = crew;
    }

    fn warming(&self, mut keys: Vec<Vec<u8>>) -> Option<Warming> {
        let shared = self.shared.clone();
        let is_recent = |key: &[u8]| shared.recent.try_read().is_ok_and(|recent| recent.get(key).is_some());
        keys.retain(|key| shared.memory().get(key).is_none() && !is_recent(key));
        keys.retain(|key| !shared.rocks.is_cached(key));
        if keys.is_empty() {
            return None;
        }
        Some(Box::new(move || keys.iter().for_each(|key| drop(shared.rocks.get(key)))))
    }

    fn empty_cache(&self) {
        self.shared.rocks.empty_cache();
    }

    fn free_bytes(&self) -> u64 {
        self.shared.rocks.free_bytes()
    }

    fn skipped_keys(&self) -> usize {
        self.skipped_keys.get() + rocks::skipped_keys()
    }
}

impl Snapshot for Database {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        let latest = self.shared.memory().get(key);
        latest.map_or_else(|| self.shared.filed(key), Ok)
    }

    fn scan(&self, from: &[u8], to: &[u8], visit: Visit<'_>) -> Result<()> {
        let layers = self.shared.memory().layers.clone();
        layer::scan((&self.shared.rocks, &layers), (from, to), &self.skipped_keys, visit)
    }
}

impl Snapshot for View {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        unfiled((&self.layers, &self.filter), key).map_or_else(|| self.shared.filed(key), Ok)
    }

    fn scan(&self, from: &[u8], to: &[u8], visit: Visit<'_>) -> Result<()> {
        layer::scan((&self.shared.rocks, &self.layers), (from, to), &Cell::default(), visit)
    }

    fn prefetch(&self, keys: &mut dyn FnMut(&mut Vec<u8>) -> Option<()>) {
        let mut key = Vec::new();
        let hashes: Vec<_> =
            std::iter::from_fn(|| keys(&mut key).map(|()| (shard_of(&key), KeyHash::of(&key)))).collect();
        self.layers.iter().for_each(|layer| layer.prefetch(&hashes));
        black_box(hashes.iter().filter(|&&(_, key)| self.filter.has_bits_of(key)).count());
    }
}

impl Snapshot for DatabaseSnapshot {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        layer::latest(&self.layers, key, KeyHash::of(key)).map_or_else(|| self.base.get(key), Ok)
    }

    fn scan(&self, from: &[u8], to: &[u8], visit: Visit<'_>) -> Result<()> {
        layer::scan((&self.base, &self.layers), (from, to), &Cell::default(), visit)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    fn set(keys: &str) -> Changes {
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
    fn a_snapshot_between_every_two_writes_does_not_pile_up_layers() -> Result<()> {
        let directory = tempfile::tempdir().unwrap();
        let mut database = Database::open_at(directory.path(), Format::LATEST)?;
        database.write(set("bcdefghijklmnopqrstuvwx"))?;
        database.syncer()()?;
        let mut expected = std::collections::BTreeSet::from_iter('b'..='x');
        for (turn, key) in ('b'..='x').cycle().take(200).enumerate() {
            let (held, before) = (database.snapshot(), String::from_iter(&expected));
            let value = (turn % 3 == 0).then(|| vec![key as u8]);
            _ = if value.is_some() { expected.insert(key) } else { expected.remove(&key) };
            database.write([(vec![key as u8], value)].into_iter().collect())?;
            assert_eq!((keys(&*held)?, keys(&database)?), (before, String::from_iter(&expected)));
            assert!(database.shared.memory().layers.len() <= LAYERS_MAX, "each read goes through them all");
        }
        database.syncer()()?;
        assert_eq!(keys(&database)?, String::from_iter(&expected));
        Ok(())
    }

    /// As when the disk is slow. The writer must come to wait for it, as it does with no snapshots.
    #[test]
    fn layers_do_not_pile_up_during_a_filing_either() -> Result<()> {
        let directory = tempfile::tempdir().unwrap();
        let mut database = Database::open_at(directory.path(), Format::LATEST)?;
        let shared = database.shared.clone();
        let _under_way = shared.filing.lock().unwrap();
        let write = |database: &mut Database, key: u8, bytes| {
            let _held = database.snapshot();
            database.write([(vec![key], Some(vec![0; bytes]))].into_iter().collect())
        };
        (0..200).try_for_each(|key| write(&mut database, key, 1))?;
        assert!(shared.memory().layers.len() <= LAYERS_MAX, "each read goes through them all");
        (0..4).try_for_each(|key| write(&mut database, key, layer::BYTES_MAX / 4))?;
        assert!(database.filer.is_some(), "nothing will make the writer wait");
        // That filing has not begun, and what it will take counts no more.
        write(&mut database, 0, 1)
    }

    /// Syncs on another thread take layers away while the writer copies others into one, and starts filings of its own.
    #[test]
    fn no_write_is_lost_while_layers_are_filed_and_copied_at_once() -> Result<()> {
        let directory = tempfile::tempdir().unwrap();
        let mut database = Database::open_at(directory.path(), Format::LATEST)?;
        let value = |number: usize| vec![number as u8; [1, 100, 20_000, layer::BYTES_MAX / 200][number % 4]];
        let key = |number: usize| vec![(number % 97) as u8];
        let (shared, writes) = (database.shared.clone(), 4000);
        thread::scope(|threads| {
            let writer = threads.spawn(|| {
                (0..writes).try_for_each(|number| {
                    let before = database.snapshot();
                    database.write([(key(number), Some(value(number)))].into_iter().collect())?;
                    assert_eq!(database.get(&key(number + 1))?, number.checked_sub(96).map(value));
                    assert_eq!(before.get(&key(number))?, number.checked_sub(97).map(value));
                    Ok(())
                })
            });
            while !writer.is_finished() {
                shared.file()?;
                shared.change_filter(|filter| {
                    *filter = Filter::with_room_for(64);
                    filter.count(&shared.rocks, &[40], layer::BYTES_MAX / 50)
                })?;
            }
            writer.join().unwrap()
        })?;
        shared.sync()?;
        drop((database, shared));
        let database = Database::open_at(directory.path(), Format::LATEST)?;
        for number in writes - 97..writes {
            assert_eq!(database.get(&key(number))?, Some(value(number)));
        }
        Ok(())
    }

    #[test]
    fn a_layer_that_is_used_again_has_none_of_its_old_keys() -> Result<()> {
        let directory = tempfile::tempdir().unwrap();
        let mut database = Database::open_at(directory.path(), Format::LATEST)?;
        database.write([(b"b".to_vec(), Some(vec![0; layer::BYTES_MAX]))].into_iter().collect())?;
        database.finish_filing()?;
        assert!(database.shared.memory().spare.is_some());
        database.shared.rocks.clear(b"b", b"c")?;
        database.write(set("c"))?;
        assert!(database.shared.memory().spare.is_none());
        assert_eq!((keys(&database)?, database.get(b"b")?), ("c".into(), None));
        Ok(())
    }

    #[test]
    fn layers_that_are_full_between_them_are_filed() -> Result<()> {
        let directory = tempfile::tempdir().unwrap();
        let mut database = Database::open_at(directory.path(), Format::LATEST)?;
        for key in 0..5 {
            let _held = database.snapshot();
            database.write([(vec![key], Some(vec![0; layer::BYTES_MAX / 4]))].into_iter().collect())?;
        }
        assert!(database.filer.is_some(), "they stay in memory");
        Ok(())
    }

    #[test]
    #[allow(clippy::disallowed_methods, reason = "it waits for a thread of RocksDB's")]
    fn a_scan_counts_the_deleted_keys_that_it_steps_over_until_many_are_compacted_away() -> Result<()> {
        let directory = tempfile::tempdir().unwrap();
        let mut database = Database::open_at(directory.path(), Format::LATEST)?;
        let numbered = |count| (0..count).map(|number| Vec::from(format!("c{number}")));
        let deletions = |count| numbered(count).map(|key| (key, None)).collect();
        let file_and_delete = |database: &mut Database, count| {
            database.write(numbered(count).map(|key| (key, Some(Vec::new()))).collect())?;
            database.syncer()()?;
            database.write(deletions(count))
        };
        let skipped_by_a_scan = |database: &Database| {
            let before = database.skipped_keys();
            keys(database).map(|_| database.skipped_keys() - before)
        };
        database.write(set("az"))?;
        database.syncer()()?;
        database.write(deletions(1000))?;
        assert_eq!(skipped_by_a_scan(&database)?, 1000);
        database.syncer()()?;
        assert_eq!(skipped_by_a_scan(&database)?, 0, "keys that were never filed leave no trace");

        file_and_delete(&mut database, 1000)?;
        assert_eq!(skipped_by_a_scan(&database)?, 1000);
        database.syncer()()?;
        assert_eq!(skipped_by_a_scan(&database)?, 1000);

        file_and_delete(&mut database, 2 * rocks::DELETIONS_MAX)?;
        database.syncer()()?;
        for _ in 0..600 {
            if skipped_by_a_scan(&database)? == 0 {
                return Ok(());
            }
            thread::sleep(std::time::Duration::from_millis(100));
        }
        panic!("the deleted keys are still there");
    }

    #[test]
    #[allow(clippy::disallowed_methods, reason = "it waits for a thread of RocksDB's")]
    fn the_room_of_a_large_range_that_is_cleared_is_freed() -> Result<()> {
        let directory = tempfile::tempdir().unwrap();
        let mut database = Database::open_at(directory.path(), Format::LATEST)?;
        let noise = (0..1u64 << 17).flat_map(|it| KeyHash::of(&it.to_le_bytes()).0.to_le_bytes());
        let mebibyte = Some(Vec::from_iter(noise));
        database.write((0..40).map(|key| (vec![b'c', key], mebibyte.clone())).collect())?;
        database.write(set("bx"))?;
        database.syncer()()?;
        database.clear(b"c", b"d")?;
        for _ in 0..1200 {
            let files = std::fs::read_dir(directory.path()).unwrap();
            if files.filter_map(|file| Some(file.ok()?.metadata().ok()?.len())).sum::<u64>() < 1 << 20 {
                assert_eq!(keys(&database)?, "bx");
                return Ok(());
            }
            thread::sleep(std::time::Duration::from_millis(100));
        }
        panic!("the range still takes its room");
    }

    #[derive(Debug, Clone)]
    enum Step {
        Write(Vec<(u8, Option<u8>)>),
        Clear(u8, u8),
        Empty(u8, u8),
        Snapshot,
        StartFiling,
        Sync,
        /// The filter forgets all that it has counted, as when it is full.
        Forget,
        Count(u8, usize),
    }

    fn any_step() -> impl Strategy<Value = Step> {
        prop_oneof![
            6 => prop::collection::vec((0..16u8, any::<Option<u8>>()), 0..6).prop_map(Step::Write),
            1 => (0..16u8, 1..4u8).prop_map(|(from, count)| Step::Clear(from, from + count)),
            2 => (0..16u8, 1..4u8).prop_map(|(from, count)| Step::Empty(from, from + count)),
            3 => Just(Step::Snapshot),
            1 => Just(Step::StartFiling),
            1 => Just(Step::Sync),
            1 => Just(Step::Forget),
            3 => (0..16u8, 1..8usize).prop_map(|(from, bytes)| Step::Count(from, bytes)),
        ]
    }

    fn assert_reads_as(snapshot: &dyn Snapshot, model: &BTreeMap<u8, u8>) {
        for key in 0..16 {
            assert_eq!(snapshot.get(&[key]).unwrap(), model.get(&key).map(|&value| vec![value]));
            let mut seen = Vec::new();
            let mut take_four = |key: &[u8], value: &[u8]| {
                seen.push((key[0], value[0]));
                if seen.len() < 4 { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
            };
            snapshot.scan(&[key], &[key + 7], &mut take_four).unwrap();
            assert!(model.range(key..key + 7).take(4).map(|(&key, &value)| (key, value)).eq(seen));
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(24))]

        #[test]
        fn it_reads_like_one_map_wherever_its_changes_are(steps in prop::collection::vec(any_step(), 0..60)) {
            let directory = tempfile::tempdir().unwrap();
            let mut database = Database::open_at(directory.path(), Format::LATEST)?;
            let (mut model, mut snapshots) = (BTreeMap::new(), Vec::new());
            for step in steps {
                match step {
                    Step::Write(changes) => {
                        for &(key, value) in &changes {
                            model.remove(&key);
                            model.extend(value.map(|value| (key, value)));
                        }
                        let bytes = |(key, value): (u8, Option<u8>)| (vec![key], value.map(|value| vec![value]));
                        database.write(changes.into_iter().map(bytes).collect())?;
                    }
                    Step::Clear(from, to) => {
                        model.retain(|key, _| !(from..to).contains(key));
                        database.clear(&[from], &[to])?;
                    }
                    Step::Empty(from, to) => {
                        model.retain(|key, _| !(from..to).contains(key));
                        database.write((from..to).map(|key| (vec![key], None)).collect())?;
                        database.note_emptied(&[from], &[to]);
                    }
                    Step::Snapshot => snapshots.push((database.snapshot(), model.clone())),
                    Step::StartFiling => database.start_filing()?,
                    Step::Sync => database.syncer()()?,
                    Step::Forget => database.shared.change_filter(|filter| {
                        *filter = Filter::with_room_for(64);
                        Ok(())
                    })?,
                    Step::Count(from, bytes) => {
                        database.shared.change_filter(|it| it.count(&database.shared.rocks, &[from], bytes))?
                    }
                }
                assert_reads_as(&database, &model);
            }
            snapshots.iter().for_each(|(snapshot, model)| assert_reads_as(&**snapshot, model));
        }
    }

    /// As a scrub does. A snapshot adds nothing to the cache, but it takes what is there.
    #[test]
    fn rot_under_a_cached_block_is_found_once_the_cache_is_emptied() -> Result<()> {
        let directory = tempfile::tempdir().unwrap();
        let mut database = Database::open_at(directory.path(), Format::LATEST)?;
        database.write(set("bcd"))?;
        database.syncer()()?;
        assert_eq!(keys(&database)?, "bcd");
        let mut paths = std::fs::read_dir(directory.path()).unwrap().map(|file| file.unwrap().path());
        let path = paths.find(|path| path.extension().is_some_and(|it| it == "sst")).unwrap();
        let file = std::fs::File::options().write(true).open(path).unwrap();
        std::os::unix::fs::FileExt::write_all_at(&file, b"rot", 4).unwrap();

        database.empty_cache();
        assert!(matches!(keys(&*database.snapshot()), Err(DiskError::Damaged(..))));
        Ok(())
    }

    #[test]
    fn only_a_key_that_is_in_a_file_and_in_no_cache_needs_warming_and_only_once() -> Result<()> {
        let directory = tempfile::tempdir().unwrap();
        let mut database = Database::open_at(directory.path(), Format::LATEST)?;
        database.write(set("bcd"))?;
        database.syncer()()?;
        drop(database);
        let mut database = Database::open_at(directory.path(), Format::LATEST)?;
        database.write(set("e"))?;
        database.empty_cache();
        let warming = |key: &str| database.warming(vec![key.into()]);
        assert!(warming("e").is_none() && warming("z").is_none());
        warming("c").expect("it is cold")();
        assert!(warming("c").is_none());
        Ok(())
    }

    #[test]
    fn new_keys_are_soon_told_without_rocksdb_and_the_past_is_not_read_for_that() -> Result<()> {
        let directory = tempfile::tempdir().unwrap();
        let key = |day: &str, number: usize| Vec::from(format!("{day}/{number:04}"));
        let mut database = Database::open_at(directory.path(), Format::LATEST)?;
        let past = (0..3 * COUNTED_BYTES_AT_START / 4096).map(|it| (key("past", it), Some(vec![0; 4096])));
        database.write(past.chain([(key("today", 5000), Some(vec![1]))]).collect())?;
        database.syncer()()?;
        drop(database);

        let mut database = Database::open_at(directory.path(), Format::LATEST)?;
        assert_eq!(database.shared.memory().get(&key("today", 1000)), None);
        for number in 0..VAIN_READS_PER_PAGE {
            assert_eq!(database.get(&key("today", number))?, None);
        }
        database.write(set("a"))?;
        database.finish_counting()?;
        assert_eq!(database.shared.memory().get(&key("today", 1000)), Some(None));
        assert_eq!(database.get(&key("today", 5000))?, Some(vec![1]));
        assert!(!database.shared.memory().filter.has_counted(&key("past", 3000)));
        Ok(())
    }

    #[test]
    fn a_snapshot_is_unaffected_by_later_changes() -> Result<()> {
        let directory = tempfile::tempdir().unwrap();
        let mut database = Database::open_at(directory.path(), Format::LATEST)?;
        database.write(set("abcdy"))?;
        let before = database.snapshot();
        database.clear(b"b", b"d")?;
        database.write(set("ef").to_vec().into_iter().chain([(b"e".to_vec(), None)]).collect())?;

        assert_eq!((keys(&*before)?, keys(&database)?), ("bcd".into(), "df".into()));
        assert_eq!((before.get(b"b")?, database.get(b"b")?), (Some(b"b".to_vec()), None));
        Ok(())
    }

    /// Copying the files of an open database gives what a crash would leave.
    #[test]
    fn a_crash_keeps_what_was_synced() -> Result<()> {
        let (directory, crashed) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let mut database = Database::open_at(directory.path(), Format::LATEST)?;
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
