//! What stands in for the [marker](super::marker)'s creation time, where files have none, as on Android.
//!
//! A file that a restore makes may get the inode number of the one that it has just deleted. No tool can set a `ctime`, but the
//! marker's own moves at each rename. So a folder, `witness.born-7`, is renamed with the marker, and has one empty file that never
//! changes. That file's `ctime` is part of the marker's fingerprint. A restore that deletes the folder has to make that file
//! afresh. One that leaves the folder leaves it ahead of the witness, where no crash does: it moves only to a durable mark.
//!
//! A `chmod` or `chown` of that file therefore counts as a restore.

use std::ffi::OsString;
use std::io;
use std::path::{Path, PathBuf};

use seamline_core::codec;
use seamline_platform::fs::{self, File, Metadata, MetadataExt};

use super::witness::with_suffix;
use super::{create_private_directory, marker, open_private};

const INFIX: &str = ".born-";
const FILE_NAME: &str = "mark";

#[derive(Debug)]
pub(super) struct Birthmark {
    /// A folder's path, up to its number.
    stem: PathBuf,
    /// The number of the folder that counts, and its part of the fingerprint.
    latest: Option<(u64, u32)>,
    others: Vec<u64>,
}

impl Birthmark {
    pub fn find(witness_path: &Path) -> io::Result<Self> {
        let stem = with_suffix(witness_path, INFIX);
        let mut folders = marker::numbered(&stem)?;
        let file = folders
            .last()
            .and_then(|(number, path)| Some((*number, fs::metadata(path.join(FILE_NAME)).ok()?)));
        let latest = file.map(|(number, file)| (number, digest(&file)));
        folders.truncate(folders.len() - usize::from(latest.is_some()));
        Ok(Self { stem, latest, others: folders.into_iter().map(|(number, _)| number).collect() })
    }

    /// Its part of the fingerprint, which is zero if there is none.
    pub fn digest(&self) -> u32 {
        self.latest.map_or(0, |(_, digest)| digest)
    }

    /// The highest number of any folder, whether that has its file or not.
    pub fn furthest(&self) -> u64 {
        self.others.iter().copied().chain(self.latest.map(|(number, _)| number)).max().unwrap_or(0)
    }

    /// Whether it may have been made for a witness that was then never written.
    pub fn is_unused(&self) -> bool {
        self.latest.is_none_or(|(number, _)| number == 0)
    }

    /// Makes one durably, unless there is one.
    pub fn make(&mut self) -> io::Result<()> {
        if self.latest.is_none() {
            create_private_directory(&self.path(0))?;
            let file = open_private(&self.path(0).join(FILE_NAME))?;
            file.sync_all()?;
            self.latest = Some((0, digest(&file.metadata()?)));
            self.others.retain(|number| *number != 0);
        }
        Ok(())
    }

    /// Follows the marker, whose sync covers this. A folder that cannot be renamed, as in an overlay's image, gives way to a new one.
    pub fn move_to(&mut self, directory: &File, number: u64) {
        let Some((old, digest)) = self.latest.take() else { return };
        for other in std::mem::take(&mut self.others) {
            fs::remove_dir_all(self.path(other)).ok();
        }
        match fs::rename_in(directory, &self.name(old), &self.name(number)) {
            Ok(()) => self.latest = Some((number, digest)),
            Err(_) => self.others.push(old),
        }
    }

    fn path(&self, number: u64) -> PathBuf {
        with_suffix(&self.stem, &number.to_string())
    }

    fn name(&self, number: u64) -> OsString {
        self.path(number).file_name().unwrap_or_default().to_owned()
    }
}

fn digest(file: &Metadata) -> u32 {
    crc32c::crc32c(&codec::encode(&(file.ctime(), file.ctime_nsec())))
}
