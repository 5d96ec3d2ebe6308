//! Whether a data directory is the very one that the server last ran on, which is what an operator's vouch claims.
//!
//! Nothing *in* a disk's bytes tells an old copy from the real thing. The file system and the kernel know more. Once a
//! server is repaired, it notes the machine's boot and the identity of its files, and every later start compares them:
//!
//! | the directory came back by | what differs |
//! | --- | --- |
//! | a copy into a new directory | the inodes |
//! | a copy over the old files | the change time of a marker file |
//! | a copy that keeps times, or a rename | a change time is later than its modification time |
//! | a snapshot of a machine | the boot, just as after a power cut |
//!
//! A start that finds a difference removes the note, so the doubt outlasts restarts until the server is repaired again.
//! The note is never synced: losing it only raises doubt. A file system that is rolled back beneath a running kernel
//! changes none of those, and shows only in the [starts](super::starts) and the [milestones](super::milestones).

use std::fs::{self, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use super::milestones::Milestones;
use super::starts::Starts;
use crate::{DeviceAhead, Testimony};

const NOTE_FILE: &str = "provenance";
const MARKER_FILE: &str = "provenance.marker";
const BOOT_PATH: &str = "/proc/sys/kernel/random/boot_id";

pub(super) struct Provenance {
    directory: PathBuf,
    doubt: Option<&'static str>,
    pub starts: Starts,
    pub milestones: Milestones,
}

impl Provenance {
    /// Call it before anything is written to the directory.
    pub fn examine(directory: &Path) -> Self {
        super::kernel_note::sweep();
        let milestones = Milestones::read(directory);
        let doubt = find_doubt(directory)
            .unwrap_or(Some("its data directory has not been whole since it was made or changed"))
            .or(milestones.doubt);
        if doubt.is_some() {
            fs::remove_file(directory.join(NOTE_FILE)).ok();
        }
        Self { directory: directory.to_owned(), doubt, starts: Starts::read(directory), milestones }
    }

    pub fn testimony(&self, device_ahead: Option<DeviceAhead>) -> Testimony {
        Testimony {
            doubt: self.doubt.map(str::to_owned),
            starts: self.starts.latest(),
            found: self.milestones.found(),
            announced: self.milestones.announced(),
            device_ahead,
        }
    }

    /// Says that the directory has all that the server ever promised.
    pub fn settle(&mut self) {
        self.doubt = None;
        // The note names the marker's change time, so from the first of these writes until the second it is void.
        if let Ok(None) = find_doubt(&self.directory) {
            return;
        }
        let note = || {
            fs::write(self.directory.join(MARKER_FILE), "\n")?;
            fs::write(self.directory.join(NOTE_FILE), boot()? + &identity(&self.directory)?)
        };
        if let Err(error) = note() {
            tracing::info!(%error, "cannot note the data directory's identity, so a later vouch will need its flag");
        }
    }
}

fn find_doubt(directory: &Path) -> io::Result<Option<&'static str>> {
    let note = fs::read_to_string(directory.join(NOTE_FILE))?;
    let Some(noted_identity) = note.strip_prefix(&boot()?) else {
        return Ok(Some("its machine has booted since, as it would after a power cut or from a snapshot"));
    };
    // What an earlier copy left behind stays on a file that the server has not written since. The repair has covered that.
    let settled_at = change_time(&fs::metadata(directory.join(MARKER_FILE))?);
    let is_touched = |file: &Metadata| change_time(file) >= settled_at && was_changed_by_another(file);
    let mut is_changed = noted_identity != identity(directory)? || is_touched(&fs::metadata(directory)?);
    for entry in fs::read_dir(directory.join("seams"))? {
        is_changed |= is_touched(&entry?.metadata()?);
    }
    Ok(is_changed.then_some("its data directory has been copied, moved or changed by another program"))
}

/// One line.
fn boot() -> io::Result<String> {
    fs::read_to_string(BOOT_PATH)
}

fn identity(directory: &Path) -> io::Result<String> {
    let (marker, seams) =
        (fs::metadata(directory.join(MARKER_FILE))?, fs::metadata(directory.join("seams"))?);
    let marker = (marker.dev(), marker.ino(), marker.ctime(), marker.ctime_nsec());
    Ok(format!("{marker:?}\n{:?}\n", (seams.dev(), seams.ino(), seams.created().ok())))
}

/// A server's own writes set both times at once.
fn was_changed_by_another(metadata: &Metadata) -> bool {
    change_time(metadata) != (metadata.mtime(), metadata.mtime_nsec())
}

fn change_time(metadata: &Metadata) -> (i64, i64) {
    (metadata.ctime(), metadata.ctime_nsec())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_repair_leaves_no_moment_at_which_a_kill_would_void_the_note() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path();
        fs::create_dir(path.join("seams")).unwrap();
        let mut provenance = Provenance::examine(path);
        provenance.settle();
        let noted = identity(path).unwrap();
        let time_of = |name| change_time(&fs::metadata(path.join(name)).unwrap());
        while fs::write(path.join("clock"), "tick").is_ok() && time_of("clock") == time_of(MARKER_FILE) {}
        provenance.settle();
        assert_eq!(identity(path).unwrap(), noted);
    }
}
