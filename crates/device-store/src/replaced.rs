//! Noticing that a backup has been copied over the files of an open device.
//!
//! Whatever the device wrote from then on would go to a file that has lost its name, or follow a gap that no open reads past.
//! So each sync looks at the files before it says that anything is saved. It also looks before it writes, so as to spoil nothing of
//! the backup's. That look leaves out the names unless the witness is to move, since a file that has lost its name is no backup's.
//!
//! | a tool that | is given away by |
//! | --- | --- |
//! | makes new files | the inode under each name |
//! | overwrites the database | its tag, which each flush draws afresh |
//! | overwrites a ring | the tag of the last sector that was saved |

use std::io;
use std::path::Path;
use std::sync::OnceLock;

use seamline_platform::fs::{self, File, MetadataExt};

use super::SyncFailure;

/// The device and the inode of one open file, once they have been asked for. No other file gets those while it is open.
#[derive(Debug, Default)]
pub(super) struct Inode(OnceLock<(u64, u64)>);

impl Inode {
    /// Whether no other file has taken that file's name. Its directory may have been renamed, but not deleted.
    pub fn keeps_name(&self, file: &File, path: &Path) -> io::Result<bool> {
        let named = match fs::metadata(path) {
            Ok(named) => (named.dev(), named.ino()),
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(file.metadata()?.nlink() > 0),
            Err(error) => return Err(error),
        };
        if self.0.get() == Some(&named) {
            return Ok(true);
        }
        let open = file.metadata().map(|open| (open.dev(), open.ino()))?;
        self.0.get_or_init(|| open);
        Ok(named == open)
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
