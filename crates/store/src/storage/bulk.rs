//! Filling a state in bulk: a scope's entries go straight into RocksDB's sorted files, on any number of threads.
//!
//! Each entry is written once. Ingesting a file only moves it, and files that do not overlap need no compaction.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::thread;

use rocksdb::{Cache, Options, SstFileWriter};
use seamline_core::{Format, Scope};

use super::rocks::{self, Rocks, failed};
use super::{create_private_directory, failed_at};
use crate::Digest;
use crate::disk::{DiskError, Result, Volume};
use crate::state::bulk::{Intake, keys_of_scope};

const FILE_BYTES_MAX: u64 = 256 << 20;
/// Each waits for a sync after every file. Together they are about three times as fast as one.
const COPIERS: usize = 6;

/// The state's own, so that the files have its filters and its compression.
static OPTIONS: LazyLock<Options> = LazyLock::new(|| rocks::options(&Cache::new_lru_cache(0)));

/// Writes some of one scope's entries, in ascending order of their keys, into as many files as they need.
pub struct RunWriter {
    intake: Intake,
    /// Each file's path is this with a number after it.
    stem: PathBuf,
    files: Vec<PathBuf>,
    /// The writer of the last file, unless that is full.
    file: Option<SstFileWriter<'static>>,
    last_key: Vec<u8>,
}

/// What a [`RunWriter`] has written and synced.
pub struct SortedRun {
    pub scope: Scope,
    digest: Digest,
    files: Vec<PathBuf>,
}

impl RunWriter {
    pub fn new(scope: Scope, stem: PathBuf) -> Self {
        Self { intake: Intake::new(scope), stem, files: Vec::new(), file: None, last_key: Vec::new() }
    }

    /// Adds one of a scope's [`Entries`](crate::Entries). A key that is out of order, or of another scope, is damage.
    pub fn add(&mut self, key: &[u8], value: &[u8]) -> Result<()> {
        if *key <= *self.last_key {
            return Err(DiskError::Damaged(Volume::State, "its entries are out of order".into()));
        }
        key.clone_into(&mut self.last_key);
        let file = match &mut self.file {
            Some(file) => file,
            None => {
                let mut path = self.stem.clone().into_os_string();
                path.push(format!("-{}.sst", self.files.len()));
                let file = SstFileWriter::create(&OPTIONS);
                file.open(&path).map_err(failed)?;
                self.files.push(path.into());
                self.file.insert(file)
            }
        };
        file.put(key, self.intake.take(key, value)?).map_err(failed)?;
        if file.file_size() >= FILE_BYTES_MAX { self.end_file() } else { Ok(()) }
    }

    /// The same for an entry as another state's [store](crate::disk::Store) has it.
    pub fn add_stored(&mut self, key: &[u8], value: &[u8]) -> Result<()> {
        self.intake.without_stamp(key, value)?.map_or(Ok(()), |value| self.add(key, value))
    }

    pub fn finish(mut self) -> Result<SortedRun> {
        self.end_file()?;
        Ok(SortedRun { scope: self.intake.scope, digest: self.intake.digest, files: self.files })
    }

    fn end_file(&mut self) -> Result<()> {
        self.file.take().map_or(Ok(()), |mut file| file.finish().map_err(failed))
    }
}

/// Adds some runs to a state of the latest format, which must not be open. No two of them may have the same key. Returns
/// what each scope's runs add up to, for [`State::adopt_scope`](crate::State::adopt_scope).
///
/// It links the files, or copies them if they are on another file system. So several states can take the same runs.
pub fn ingest<'a>(
    state: &Path,
    runs: impl IntoIterator<Item = &'a SortedRun>,
) -> Result<BTreeMap<Scope, Digest>> {
    create_private_directory(state).map_err(failed_at(state))?;
    let rocks = Rocks::open(state, Format::LATEST)?;
    let mut digests = BTreeMap::<Scope, Digest>::new();
    for run in runs {
        digests.entry(run.scope).or_default().add_part(&run.digest);
        let mut links = Vec::new();
        for file in &run.files {
            let link = state.join(format!("arriving-{}", links.len()));
            let linked = fs::hard_link(file, &link).or_else(|_| fs::copy(file, &link).map(drop));
            linked.map_err(failed_at(&link))?;
            links.push(link);
        }
        if !links.is_empty() {
            rocks.ingest(links)?;
        }
    }
    Ok(digests)
}

/// Makes a second state that shares the sorted files of a first, which must not be open. It leaves out the files that have only
/// `unwanted` scopes, which the caller must then [drop](crate::State::drop_scope).
pub fn link_state(first: &Path, second: &Path, unwanted: impl IntoIterator<Item = Scope>) -> Result<()> {
    let link_files = || {
        create_private_directory(second)?;
        for entry in fs::read_dir(first)? {
            let name = entry?.file_name();
            let (from, to) = (first.join(&name), second.join(&name));
            // RocksDB changes the other files in place. And not every file system has links.
            if from.extension().is_none_or(|it| it != "sst") || fs::hard_link(&from, &to).is_err() {
                copy_durably(&from, &to)?;
            }
        }
        Ok(())
    };
    link_files().map_err(failed_at(second))?;
    let rocks = Rocks::open(second, Format::LATEST)?;
    unwanted.into_iter().map(keys_of_scope).try_for_each(|keys| rocks.delete_files(&keys.start, &keys.end))
}

/// Gives a state that is not open its own copy of each file that it shares. One bad sector must not harm two servers.
pub fn unshare(state: &Path) -> io::Result<()> {
    let entries = fs::read_dir(state)?.collect::<io::Result<Vec<_>>>()?;
    thread::scope(|threads| {
        let share_of = |first| entries.iter().skip(first).step_by(COPIERS);
        let start =
            |first| threads.spawn(move || share_of(first).try_for_each(|it| unshare_file(&it.path())));
        let copiers = Vec::from_iter((0..COPIERS).map(start));
        copiers.into_iter().try_for_each(|copier| copier.join().expect("copying does not panic"))
    })?;
    File::open(state)?.sync_all()
}

fn unshare_file(path: &Path) -> io::Result<()> {
    let metadata = fs::metadata(path)?;
    if !metadata.is_file() || metadata.nlink() == 1 {
        return Ok(());
    }
    let draft = path.with_extension("arriving");
    copy_durably(path, &draft)?;
    fs::rename(draft, path)
}

fn copy_durably(from: &Path, to: &Path) -> io::Result<()> {
    fs::copy(from, to)?;
    File::open(to)?.sync_all()
}

#[cfg(test)]
mod tests {
    use seamline_core::{Dot, Edit, Group, LaneId, Op, Position, ServerId, WriterId};

    use super::*;
    use crate::storage::Database;
    use crate::{Readiness, Recount, State, Step};

    fn open(path: &Path) -> Result<State> {
        State::open(Box::new(Database::open_at(path, Format::LATEST)?), 10)
    }

    fn step(state: &mut State, scope: Scope, number: u64, keys: &[&str]) -> Result<()> {
        let edits = keys.iter().map(|&key| Edit { scope, key: key.into(), op: Op::Add(1) }).collect();
        let group = Group { dot: Dot { writer: WriterId([1; 10]), sequence: number }, home: scope, edits };
        let position = Position { lane: LaneId { server: ServerId(1), nonce: 1 }, number };
        state.apply(Step { position, causes: Vec::new(), groups: vec![group] }).map(drop)
    }

    #[test]
    fn two_states_that_ingest_the_same_runs_go_on_as_their_source_does() -> Result<()> {
        let (directory, scope) = (tempfile::tempdir().unwrap(), "north".parse().unwrap());
        let mut source = open(&directory.path().join("source"))?;
        source.start_scope(scope, Readiness::Hosted)?;
        step(&mut source, scope, 1, &["a", "b", "c"])?;
        let (entries, _) = source.snapshot(scope).unwrap().page(&[], usize::MAX)?;
        let mut writers = ["even", "odd"].map(|name| RunWriter::new(scope, directory.path().join(name)));
        for (index, (key, value)) in entries.iter().enumerate() {
            writers[index % 2].add(key, value)?;
        }
        let runs = writers.into_iter().map(RunWriter::finish).collect::<Result<Vec<_>>>()?;
        step(&mut source, scope, 2, &["b", "d"])?;
        for name in ["first", "second"] {
            let path = directory.path().join(name);
            let digests = ingest(&path, &runs)?;
            let mut state = open(&path)?;
            state.adopt_scope(scope, digests[&scope], Readiness::Hosted)?;
            step(&mut state, scope, 2, &["b", "d"])?;
            assert_eq!(
                (state.row(scope, "b")?.count, state.whole_digest(scope)),
                (2, source.whole_digest(scope))
            );
            assert!(Recount::of(state.snapshot(scope).unwrap()).step(usize::MAX)?);
        }
        Ok(())
    }

    #[test]
    fn a_key_that_is_out_of_order_or_of_another_scope_is_damage() {
        let directory = tempfile::tempdir().unwrap();
        for key in ["/north/ra", "/north/rb", "/south/rc", "x"] {
            let mut writer = RunWriter::new("north".parse().unwrap(), directory.path().join("run"));
            writer.add(b"/north/rb", b"").unwrap();
            assert!(matches!(writer.add(key.as_bytes(), b""), Err(DiskError::Damaged(..))), "{key}");
        }
    }
}
