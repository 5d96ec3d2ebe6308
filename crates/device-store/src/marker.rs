//! The marker: a file beside the witness, which gives away a witness that was overwritten by an older one.
//!
//! A backup tool can put back a file's bytes and times, and leave its inode as it was. That looks just like a `chmod`.
//! So the marker is renamed each time that the witness is written, from `witness.at-7` to `witness.at-8`, and the
//! witness records that number and the marker's [`fingerprint`]. A tool renames a file only to spare copying the same
//! bytes, and the marker [never has the same bytes again](super::bearer). So no tool renames it back:
//!
//! | a restore that | leaves |
//! | --- | --- |
//! | keeps the files that the backup lacks | two markers, or one that is ahead of the witness |
//! | deletes them | a new file with another fingerprint, or no marker |
//!
//! The rename follows the witness's sync, so a crash can leave the marker behind the witness, and never ahead of it. The
//! rename is synced before the journal gets the witness's frame. So once anybody can know of a sale, no power cut brings
//! back a marker that a backup from before that sale would match.
//!
//! Each write takes two numbers. The marker moves to the second when the journal, too, has the witness's frame. That
//! rename needs no sync.
//!
//! A marker that [bears](super::bearer) the witness itself can be one number ahead.

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::{io, mem};

use seamline_core::codec;
use seamline_platform::fs::{self, File, Metadata, MetadataExt};

use super::birthmark::Birthmark;
use super::sector::SectorFile;
use super::witness::with_suffix;
use super::{bearer, open_private};

const INFIX: &str = ".at-";

/// What a witness records of its marker.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Mark {
    pub number: u64,
    pub fingerprint: u32,
}

impl Mark {
    /// Where the marker stands from when a witness with this mark is durable until the journal has its frame.
    pub fn halfway(self) -> Self {
        Self { number: self.number.saturating_sub(1), ..self }
    }

    /// The only name that a marker takes before the witness which follows this one is durable.
    pub fn ahead(self) -> Self {
        Self { number: self.number.saturating_add(1), ..self }
    }
}

#[derive(Debug)]
pub(super) struct Marker {
    /// Held open, so that the marker still moves if the directory is renamed.
    directory: File,
    directory_path: PathBuf,
    /// A marker's name, up to its number.
    stem: OsString,
    /// The marker with the highest number. Any others have come from a backup.
    latest: Option<Mark>,
    others: Vec<u64>,
    /// The fingerprint of the marker's file, if that has no creation time. A mark then has the birthmark's too.
    undated: Option<u32>,
    birthmark: Birthmark,
    saves_names: bool,
    /// No witness has a higher number, as far as the files tell.
    last_number: u64,
}

/// What no copy of a file shares with the original.
pub(super) fn fingerprint(metadata: &Metadata) -> u32 {
    crc32c::crc32c(&codec::encode(&(metadata.ino(), metadata.created().ok())))
}

/// The paths that are a stem and a number, in the order of those.
pub(super) fn numbered(stem: &Path) -> io::Result<Vec<(u64, PathBuf)>> {
    let mut found = Vec::new();
    for entry in fs::read_dir(stem.with_file_name(""))? {
        let path = entry?.path();
        let digits = path.as_os_str().as_encoded_bytes().strip_prefix(stem.as_os_str().as_encoded_bytes());
        let number = digits.and_then(|digits| str::from_utf8(digits).ok()?.parse().ok());
        found.extend(number.map(|number| (number, path)));
    }
    found.sort();
    Ok(found)
}

/// The markers beside a witness, with their numbers, in the order of those.
pub(super) fn beside(witness_path: &Path) -> io::Result<Vec<(u64, PathBuf)>> {
    numbered(&with_suffix(&fs::canonicalize(witness_path)?, INFIX))
}

/// A birthmark that was copied here from another disk goes on counting.
fn if_undated(file: &Metadata, birthmark: &Birthmark) -> Option<u32> {
    (file.created().is_err() || birthmark.digest() != 0).then(|| fingerprint(file))
}

impl Marker {
    /// Looks for the markers of a witness that has `recorded` one. It changes nothing.
    pub fn find(witness_path: &Path, recorded: Option<Mark>) -> io::Result<Self> {
        let witness_path = fs::canonicalize(witness_path)?;
        let directory_path = witness_path.with_file_name("");
        let (stem, birthmark) = (with_suffix(&witness_path, INFIX), Birthmark::find(&witness_path)?);
        let mut markers = numbered(&stem)?;
        let (mut latest, mut undated) = (None, None);
        if let Some((number, path)) = markers.pop() {
            // An overlay gives a file of its image a new identity when that is first changed, or opened to be written.
            let opened = File::options().write(true).open(&path);
            let file = opened.and_then(|file| file.metadata()).or_else(|_| fs::symlink_metadata(&path))?;
            let own = fingerprint(&file);
            let is_from_before = birthmark.is_unused() && recorded.is_some_and(|it| it.fingerprint == own);
            let fingerprint = if is_from_before { own } else { own ^ birthmark.digest() };
            latest = Some(Mark { number, fingerprint });
            undated = if_undated(&file, &birthmark);
        }
        let highest =
            latest.iter().chain(&recorded).map(|mark| mark.number).fold(birthmark.furthest(), u64::max);
        let directory = File::open(&directory_path)?;
        Ok(Self {
            saves_names: bearer::saves_names(&directory),
            directory,
            directory_path,
            stem: stem.file_name().unwrap_or_default().to_owned(),
            latest,
            others: markers.into_iter().map(|(number, _)| number).collect(),
            undated,
            birthmark,
            // The last run may have died between a write and its rename, and a backup may have that write.
            last_number: highest.saturating_add(1),
        })
    }

    /// Where it is, if there is one.
    pub fn path(&self) -> Option<PathBuf> {
        self.latest.map(|latest| self.directory_path.join(self.name(latest.number)))
    }

    /// Whether a mark was given out by this very file.
    pub fn has_given(&self, mark: Mark) -> bool {
        self.latest.is_some_and(|latest| latest.fingerprint == mark.fingerprint)
    }

    /// Takes word of a further mark that a witness has recorded.
    pub fn note_recorded(&mut self, mark: Mark) {
        self.last_number = self.last_number.max(mark.ahead().number);
    }

    /// Whether it may [bear](super::bearer) the witness. Otherwise it stays empty, and no rename of it can hide a restore:
    /// a birthmark shows that, and a browser lets no tool at single files.
    pub fn may_bear(&self) -> bool {
        self.undated.is_none() && !seamline_platform::IS_BROWSER
    }

    /// The highest number that a birthmark's folder has.
    pub fn furthest_birthmark(&self) -> u64 {
        self.birthmark.furthest()
    }

    /// Whether no mark has been given out since this one.
    pub fn is_last(&self, mark: Mark) -> bool {
        self.last_number == mark.number
    }

    /// Whether a witness that has `recorded` this is the last that was written. A witness of format 33 records nothing.
    pub fn confirms(&self, recorded: Option<Mark>) -> bool {
        self.others.is_empty()
            && match (self.latest, recorded) {
                (latest, None) => latest.is_none_or(|latest| latest.number == 0),
                (None, Some(_)) => false,
                (Some(latest), Some(recorded)) => {
                    latest.fingerprint == recorded.fingerprint && latest.number <= recorded.number
                }
            }
    }

    /// Whether it is at just this mark, and no restore has left another.
    pub fn stands_at(&self, mark: Mark) -> bool {
        self.others.is_empty() && self.latest == Some(mark)
    }

    pub fn has_reached(&self, mark: Mark) -> bool {
        self.latest.is_some_and(|latest| latest.number >= mark.number)
    }

    /// Moves on from [halfway](Mark::halfway) to the last mark that was given out.
    pub fn finish(&mut self) -> io::Result<()> {
        self.latest.map_or(Ok(()), |latest| self.rename_to(Mark { number: self.last_number, ..latest }))
    }

    /// What the next witness must record. The marker is durable before any witness records it.
    pub fn next(&mut self) -> io::Result<Mark> {
        let mut latest = match self.latest {
            Some(latest) => latest,
            None => {
                let file = open_private(&self.directory_path.join(self.name(0)))?.metadata()?;
                self.undated = if_undated(&file, &self.birthmark);
                Mark { number: 0, fingerprint: fingerprint(&file) }
            }
        };
        if let Some(own) = self.undated {
            // A full disk must still open, and the next write tries again.
            self.birthmark.make().ok();
            latest.fingerprint = own ^ self.birthmark.digest();
        }
        self.latest = Some(latest);
        // This leaves out the number that is ahead of the last mark.
        self.last_number = self.last_number.saturating_add(3);
        Ok(Mark { number: self.last_number, ..latest })
    }

    /// Like [`Self::next`], for a witness that is saved by [`Self::move_ahead`]. None unless the mark `borne` was the last,
    /// and this file system saves a name with its file.
    pub fn next_ahead(&mut self, borne: Mark) -> Option<Mark> {
        (self.saves_names && self.is_last(borne)).then(|| {
            self.last_number = self.last_number.saturating_add(2);
            Mark { number: self.last_number, ..borne }
        })
    }

    /// Renames the marker to what a witness records that has just been written to its own `file`. One sync saves both.
    pub fn move_ahead(&mut self, mark: Mark, file: &SectorFile) -> io::Result<()> {
        self.rename_to(mark)?;
        #[cfg(test)]
        super::restore_tests::before_sync_of_names(&self.directory_path);
        file.sync_with_name()?;
        #[cfg(test)]
        super::bearer_tests::after_sync_of_name();
        Ok(())
    }

    /// Renames the marker, durably, to what a durable witness has recorded.
    pub fn move_to(&mut self, mark: Mark) -> io::Result<()> {
        if self.undated.is_some_and(|own| own != mark.fingerprint) {
            self.birthmark.move_to(&self.directory, mark.number);
        }
        self.rename_to(mark)?;
        for number in mem::take(&mut self.others) {
            fs::remove_in(&self.directory, &self.name(number)).ok();
        }
        self.sync()
    }

    fn rename_to(&mut self, mark: Mark) -> io::Result<()> {
        let Some(latest) = self.latest.filter(|latest| *latest != mark) else { return Ok(()) };
        match fs::rename_in(&self.directory, &self.name(latest.number), &self.name(mark.number)) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            // If the marker was deleted while the device ran, the next open takes the files for a copy.
            _ => self.latest = Some(mark),
        }
        Ok(())
    }

    pub fn sync(&self) -> io::Result<()> {
        #[cfg(test)]
        super::restore_tests::before_sync_of_names(&self.directory_path);
        #[cfg(test)]
        super::bearer_tests::before_sync(&self.directory);
        self.directory.sync_all()
    }

    fn name(&self, number: u64) -> OsString {
        let mut name = self.stem.clone();
        name.push(number.to_string());
        name
    }
}
