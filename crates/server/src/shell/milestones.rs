//! How far a data directory is known to have come, which shows a rollback within one start of its server.
//!
//! | file | has | shows |
//! | --- | --- | --- |
//! | `found` | how far each of the server's own lanes went, when a start first found that lane | nothing alone |
//! | `milestones` | how far the other servers have announced their own lanes | another server's rollback, if its `found` is shorter |
//! | `milestones` | where the seams' log ended at its last sync | that log put back without the rest |
//! | `shortened` | nothing | that a start has found that log put back, and the server has not been repaired since |
//! | `emptied` | the lanes opened here, from an empty start until it has caught up with every member | a [lost disk](crate::emptied) |
//!
//! Each of the others refuses a vouch, so a crash should not make a true disk look old. A server announces a batch only once its own
//! disk has it. `milestones` is not synced, since an earlier one, or none, accuses nobody.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};

use seamline_core::{Position, ServerId, codec};
use seamline_store::Frontier;
use seamline_store::storage::Syncer;

const FOUND_FILE: &str = "found";
const MILESTONES_FILE: &str = "milestones";
const SHORTENED_FILE: &str = "shortened";
const EMPTIED_FILE: &str = "emptied";

/// The name of a log's last file, and that file's length.
type LogEnd = Option<(PathBuf, u64)>;

pub(super) struct Milestones {
    directory: PathBuf,
    found: Frontier,
    announced: Announced,
    /// Whether the seams' log has lost what it had synced.
    pub is_seam_log_shortened: bool,
    /// The nonces in the file `emptied`, if there is one.
    emptied: Option<Vec<u64>>,
}

#[derive(Clone)]
struct Announced(Arc<Mutex<Frontier>>);

impl Announced {
    fn lock(&self) -> MutexGuard<'_, Frontier> {
        self.0.lock().expect("nothing panics while it holds the frontier")
    }
}

impl Milestones {
    /// Call it before anything is written to the directory.
    pub fn read(directory: &Path, was_empty: bool) -> Self {
        let bytes = |name| fs::read(directory.join(name)).unwrap_or_default();
        let milestones = bytes(MILESTONES_FILE);
        let ((synced_end, announced), _) =
            codec::decode_front::<(LogEnd, Frontier)>(&milestones).unwrap_or_default();
        let end = seam_log_end(directory).unwrap_or_default();
        let is_found_short = end < synced_end || is_blank_at(directory, &synced_end);
        if is_found_short {
            tracing::error!("the seams' log has lost records that were synced");
            keep(&directory.join(SHORTENED_FILE), &[]);
        }
        Self {
            directory: directory.to_owned(),
            found: codec::decode_front(&bytes(FOUND_FILE)).unwrap_or_default().0,
            announced: Announced(Arc::new(Mutex::new(announced))),
            is_seam_log_shortened: is_found_short || directory.join(SHORTENED_FILE).exists(),
            emptied: (was_empty || directory.join(EMPTIED_FILE).exists())
                .then(|| codec::decode_front(&bytes(EMPTIED_FILE)).unwrap_or_default().0),
        }
    }

    /// Notes a lane that is about to be opened. Returns all that were, if the directory began empty and has yet to catch up.
    pub fn note_lane(&mut self, nonce: u64) -> Option<Vec<u64>> {
        let nonces = self.emptied.as_mut()?;
        nonces.push(nonce);
        keep(&self.directory.join(EMPTIED_FILE), &codec::encode(nonces));
        Some(nonces.clone())
    }

    /// Notes that the directory has caught up with every member since it was empty.
    pub fn note_caught_up(&mut self) {
        if self.emptied.take().is_some() {
            // If the file outlasts this, the next start only catches up again.
            let removed = fs::remove_file(self.directory.join(EMPTIED_FILE));
            removed.and_then(|()| File::open(&self.directory)?.sync_all()).ok();
        }
    }

    pub fn found(&self) -> Vec<Position> {
        self.found.positions().collect()
    }

    pub fn announced(&self) -> Vec<Position> {
        self.announced.lock().positions().collect()
    }

    /// Notes what a start has found. An earlier start's note stands, since that start may have fetched what the disk had lost.
    pub fn note_found(&mut self, me: ServerId, held: &Frontier) {
        let is_new = |it: &Position| it.lane.server == me && self.found.number(it.lane) == 0;
        self.add_found(held.positions().filter(is_new).collect());
    }

    /// Notes that the disk lacks nothing, so that what an earlier start found no longer matters.
    pub fn note_repaired(&mut self) {
        if std::mem::take(&mut self.is_seam_log_shortened) {
            fs::remove_file(self.directory.join(SHORTENED_FILE)).ok();
        }
        self.add_found(self.found.positions().map(|it| Position { number: u64::MAX, ..it }).collect());
    }

    pub fn note_announced(&self, ends: impl Iterator<Item = Position>) {
        self.announced.lock().extend(ends);
    }

    /// Has each sync of the seams' log write the milestones, on its own thread, before any voter acts on that sync.
    pub fn follow(&self, sync: Syncer) -> Syncer {
        let directory = self.directory.clone();
        let announced = self.announced.clone();
        let path = directory.join(MILESTONES_FILE);
        let write = move || {
            let end = seam_log_end(&directory)?;
            let bytes = codec::encode(&(end, &*announced.lock()));
            overwrite(&path, &bytes)
        };
        Box::new(move || sync().inspect(|()| drop(write())))
    }

    fn add_found(&mut self, positions: Vec<Position>) {
        self.found.extend(positions);
        keep(&self.directory.join(FOUND_FILE), &codec::encode(&self.found));
    }
}

fn keep(path: &Path, bytes: &[u8]) {
    if let Err(error) = overwrite(path, bytes).and_then(|file| file.sync_data()) {
        tracing::info!(%error, ?path, "cannot note how far the data directory has come");
    }
}

/// A file that was truncated first would be left empty by a kill, and some file systems would write it out at once.
fn overwrite(path: &Path, bytes: &[u8]) -> io::Result<File> {
    let file = File::options().write(true).create(true).truncate(false).open(path)?;
    file.write_all_at(bytes, 0).map(|()| file)
}

/// No record ends in so many zeros, and the log itself would take them for a torn tail.
fn is_blank_at(directory: &Path, end: &LogEnd) -> bool {
    let Some((file, length)) = end else { return false };
    let mut last = [0; 16];
    let at = length.saturating_sub(last.len() as u64);
    let read =
        File::open(directory.join("seams").join(file)).and_then(|file| file.read_exact_at(&mut last, at));
    read.is_ok() && last == [0; 16]
}

fn seam_log_end(directory: &Path) -> io::Result<LogEnd> {
    let files = fs::read_dir(directory.join("seams"))?.collect::<io::Result<Vec<_>>>()?;
    let last = files.into_iter().max_by_key(fs::DirEntry::file_name);
    last.map(|file| Ok((file.file_name().into(), file.metadata()?.len()))).transpose()
}
