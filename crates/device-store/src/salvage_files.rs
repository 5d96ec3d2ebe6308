//! How a [salvage](super::salvage) treats the damaged files, which may be the only ones with some sales.
//!
//! A read that fails says nothing of the bytes, so it ends the salvage unless the caller has given those up. And no original
//! is deleted: each is renamed into a folder that is kept until an erasure. While some are there and the new database has yet to leave that
//! folder, the device does not open, and the next salvage begins by putting them back.

use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};

use seamline_platform::fs::{self, File, FileExt};

use super::journal::{FILE_NAMES, NOTE_NAME};
use super::sector::SECTOR_BYTES;
use super::store::{DATABASE_NAME, LOG_NAME};
use super::{StorageError, create_private_directory, open_private, second_copy, spare, sync_directory_of};

/// The files that a salvage replaces.
const ORIGINALS: [&str; 7] = [
    DATABASE_NAME,
    LOG_NAME,
    NOTE_NAME,
    FILE_NAMES[0],
    FILE_NAMES[1],
    second_copy::FILE_NAMES[0],
    second_copy::FILE_NAMES[1],
];
/// The folder that is kept, until it has all the originals.
const KEEPING_NAME: &str = "damaged.partial";
/// Its name from then on, before its number.
const KEPT_PREFIX: &str = "damaged-";
/// The folder in which a salvage works.
pub(super) const SCRATCH_NAME: &str = "salvaging";
const NEW_DATABASE_NAME: &str = "salvaged.db";
const COPY_BYTES: usize = 64 << 10;

/// What a salvage does about bytes that the disk fails to read.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Unreadable {
    /// It fails and changes nothing, since the disk may read them later.
    Fail,
    /// It takes them for damaged, and goes on without what they held.
    GiveUp,
}

/// Copies a device's data, with zeros for the sectors that are given up. Returns whether it could read all.
pub(super) fn copy(from: &Path, to: &Path, unreadable: Unreadable) -> io::Result<bool> {
    create_private_directory(to)?;
    let mut is_whole = true;
    for name in ORIGINALS.into_iter().chain([spare::FILE_NAME]) {
        if !fs::exists(from.join(name))? {
            continue;
        }
        let (source, mut copy) =
            (File::open(from.join(name))?, BufWriter::new(open_private(&to.join(name))?));
        let bytes = source.metadata()?.len();
        for offset in (0..bytes).step_by(COPY_BYTES) {
            let mut piece = vec![0; (bytes - offset).min(COPY_BYTES as u64) as usize];
            if let Err(error) = source
                .read_exact_at(&mut piece, offset)
                .or_else(|_| read_sectors(&source, &mut piece, offset))
            {
                if unreadable == Unreadable::Fail {
                    return Err(io::Error::other(format!(
                        "{name} cannot be read ({error}), so nothing was salvaged. Try again once the disk works, or give \
                         up what it cannot read: `seamline salvage --give-up-unreadable`"
                    )));
                }
                is_whole = false;
            }
            copy.write_all(&piece)?;
        }
        copy.flush()?;
    }
    Ok(is_whole)
}

/// Reads each sector by itself, with zeros for those that fail. Returns the last failure.
fn read_sectors(file: &File, piece: &mut [u8], offset: u64) -> io::Result<()> {
    let mut outcome = Ok(());
    for (sector, offset) in piece.chunks_mut(SECTOR_BYTES).zip((offset..).step_by(SECTOR_BYTES)) {
        if let Err(error) = file.read_exact_at(sector, offset) {
            sector.fill(0);
            outcome = Err(error);
        }
    }
    outcome
}

/// Puts a new database in place of a directory's files. Returns the folder in which those are kept.
pub(super) fn exchange(directory: &Path, new_database: &Path) -> io::Result<PathBuf> {
    let keeping = directory.join(KEEPING_NAME);
    create_private_directory(&keeping)?;
    move_if_there(new_database, &keeping.join(NEW_DATABASE_NAME))?;
    for name in ORIGINALS {
        move_if_there(&directory.join(name), &keeping.join(name))?;
    }
    move_if_there(&keeping.join(NEW_DATABASE_NAME), &directory.join(DATABASE_NAME))?;
    number_kept_folder(directory)
}

/// Undoes an [`exchange`] that was interrupted, unless its new database is in place.
pub(super) fn recover(directory: &Path) -> io::Result<()> {
    let keeping = directory.join(KEEPING_NAME);
    if fs::exists(keeping.join(NEW_DATABASE_NAME))? {
        for name in ORIGINALS {
            // A backup may have taken the name since.
            if !fs::exists(directory.join(name))? {
                move_if_there(&keeping.join(name), &directory.join(name))?;
            }
        }
        super::remove_durably(&keeping.join(NEW_DATABASE_NAME))?;
    }
    if fs::exists(&keeping)? && fs::remove_dir(&keeping).is_err() {
        number_kept_folder(directory)?;
    }
    Ok(())
}

/// Keeps a device from opening with only some of its files.
pub(super) fn check_none_interrupted(directory: &Path) -> Result<(), StorageError> {
    if fs::exists(directory.join(KEEPING_NAME).join(NEW_DATABASE_NAME))? {
        return Err(StorageError::Damaged("their salvage was interrupted".into()));
    }
    Ok(())
}

/// Deletes the folders that salvages have left. They may have any erased value, and damaged files cannot be blanked.
pub(super) fn delete_kept(directory: &Path) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let is_left = entry.file_name().to_str().is_some_and(|name| {
            [KEEPING_NAME, SCRATCH_NAME].contains(&name)
                || name.strip_prefix(KEPT_PREFIX).is_some_and(|number| number.parse::<u64>().is_ok())
        });
        if is_left && entry.file_type()?.is_dir() {
            fs::remove_dir_all(entry.path())?;
            sync_directory_of(&entry.path())?;
        }
    }
    Ok(())
}

fn number_kept_folder(directory: &Path) -> io::Result<PathBuf> {
    let mut folders = (1..).map(|number| directory.join(format!("{KEPT_PREFIX}{number}")));
    let kept = folders.find(|folder| !fs::is_there(folder)).expect("the numbers never end");
    move_if_there(&directory.join(KEEPING_NAME), &kept).map(|()| kept)
}

fn move_if_there(from: &Path, to: &Path) -> io::Result<()> {
    if fs::exists(from)? {
        fs::rename(from, to)?;
        sync_directory_of(to)?;
        sync_directory_of(from)?;
    }
    Ok(())
}
