//! Noticing that a backup has been copied over the files of an open device.
//!
//! Whatever the device wrote from then on would go to a file that has lost its name, or follow a gap that no open reads past.
//! So each sync looks at the files before it writes, and again before it says that anything is saved.
//!
//! | a tool that | is given away by |
//! | --- | --- |
//! | makes new files | the inode under each name |
//! | overwrites the database | its tag, which each flush draws afresh |
//! | overwrites a ring | the tag of the last sector that was saved |

use std::io;
use std::path::Path;

use seamline_platform::fs::{self, File, MetadataExt};

use super::SyncFailure;

/// Whether no other file has taken an open file's name. Its directory may have been renamed, but not deleted.
pub(super) fn keeps_name(file: &File, path: &Path) -> io::Result<bool> {
    let open = file.metadata()?;
    match fs::metadata(path) {
        Ok(named) => Ok((named.dev(), named.ino()) == (open.dev(), open.ino())),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(open.nlink() > 0),
        Err(error) => Err(error),
    }
}

/// Stops the device unless the files are its own. If they could not be read, the sync is tried again.
pub(super) fn require_own(are_own: io::Result<bool>) -> Result<(), SyncFailure> {
    match are_own {
        Ok(true) => Ok(()),
        Ok(false) => Err(SyncFailure::Database("the device's files were replaced while it was open".into())),
        Err(error) => Err(SyncFailure::Witness(error.to_string())),
    }
}
