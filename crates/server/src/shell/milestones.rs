//! How far a data directory is known to have come, which shows a rollback within one start of its server.
//!
//! | file | has | shows |
//! | --- | --- | --- |
//! | `found` | how far each of the server's own lanes went, when a start first found that lane | nothing alone |
//! | `milestones` | how far the other servers have announced their own lanes | another server's rollback, if its `found` is shorter |
//! | `milestones` | where the seams' log ended at its last sync | that log put back without the rest |
//! | a [note in memory](super::kernel_note) | the same | the whole file system rolled back |
//!
//! A server announces a batch only once its own disk has it, so no crash can make a true disk look old. No file is synced:
//! a power cut puts the directory [in doubt](super::provenance) anyway, and otherwise leaves an earlier milestone or none.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};

use seamline_core::{Position, ServerId, codec};
use seamline_store::Frontier;
use seamline_store::storage::Syncer;

use super::kernel_note;

const FOUND_FILE: &str = "found";
const MILESTONES_FILE: &str = "milestones";

/// The name of a log's last file, and that file's length.
pub(super) type LogEnd = Option<(PathBuf, u64)>;

pub(super) struct Milestones {
    directory: PathBuf,
    found: Frontier,
    announced: Announced,
    /// Why the seams' log may be shorter than it was.
    pub doubt: Option<&'static str>,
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
    pub fn read(directory: &Path) -> Self {
        let bytes = |name| fs::read(directory.join(name)).unwrap_or_default();
        let milestones = bytes(MILESTONES_FILE);
        let ((synced_end, announced), _) =
            codec::decode_front::<(LogEnd, Frontier)>(&milestones).unwrap_or_default();
        Self {
            directory: directory.to_owned(),
            found: codec::decode_front(&bytes(FOUND_FILE)).unwrap_or_default().0,
            announced: Announced(Arc::new(Mutex::new(announced))),
            doubt: doubt_about_seam_log(directory, &synced_end),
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

    /// Notes that the disk lacks nothing of the server's lanes, so that what an earlier start found no longer matters.
    pub fn note_repaired(&mut self) {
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
            let noted = kernel_note::write(&directory, &end);
            let bytes = codec::encode(&(end, &*announced.lock()));
            overwrite(&path, &bytes)?;
            noted
        };
        Box::new(move || sync().inspect(|()| drop(write())))
    }

    fn add_found(&mut self, positions: Vec<Position>) {
        self.found.extend(positions);
        if let Err(error) = overwrite(&self.directory.join(FOUND_FILE), &codec::encode(&self.found)) {
            tracing::info!(%error, "cannot note how far the server's lanes went");
        }
    }
}

/// A file that was truncated first would be left empty by a kill, and some file systems would write it out at once.
fn overwrite(path: &Path, bytes: &[u8]) -> io::Result<()> {
    File::options().write(true).create(true).truncate(false).open(path)?.write_all_at(bytes, 0)
}

fn doubt_about_seam_log(directory: &Path, synced_end: &LogEnd) -> Option<&'static str> {
    let end = seam_log_end(directory).unwrap_or_default();
    match kernel_note::read(directory) {
        _ if end < *synced_end => Some("its folder `seams` is older than the rest"),
        _ if is_blank_at(directory, synced_end) => {
            Some("the end of its seams' log is blank, although that was synced")
        }
        Ok(noted_end) => (end < noted_end).then_some("its file system has been rolled back"),
        Err(_) => Some("its note in /dev/shm is gone, so a rollback of its file system would not show"),
    }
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
