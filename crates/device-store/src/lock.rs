//! Keeping other opens out of a device's directory, and away from its witness.

use std::io;
use std::path::Path;
use std::sync::Arc;

use seamline_platform::fs::{self, File};
use seamline_platform::process;

use super::database::Database;
use super::store::DATABASE_NAME;
use super::{Error, failed};

#[derive(Debug)]
pub(super) struct Lock {
    file: File,
    process: u32,
}

impl Lock {
    /// Takes a directory, unless it is in use or has another release's files.
    pub fn take(directory: &Path) -> Result<Arc<Self>, Error> {
        let lock = Self::take_any(directory)?;
        // Only now, since closing any handle on a database drops the locks that SQLite has on it in this process.
        Database::check_format(&directory.join(DATABASE_NAME))?;
        Ok(lock)
    }

    /// The same, whatever files it has.
    pub fn take_any(directory: &Path) -> Result<Arc<Self>, Error> {
        let path = directory.join("lock");
        Self::of(File::create(&path), &path, directory).map(Arc::new)
    }

    pub fn of(file: io::Result<File>, path: &Path, guarded: &Path) -> Result<Self, Error> {
        let file = file.map_err(|error| failed(path, error))?;
        match fs::try_lock(&file) {
            Ok(true) => Ok(Self { file, process: process::id() }),
            Ok(false) => Err(Error::InUse(guarded.to_owned())),
            Err(error) => Err(failed(path, error).into()),
        }
    }

    /// Whether this process took the lock, and has not merely inherited it by a fork.
    pub fn is_own(&self) -> bool {
        self.process == process::id()
    }
}

/// Closing the file is not enough: a child that the app is spawning just then shares the lock until it execs.
/// A forked child shares it too, and must leave it to the parent.
impl Drop for Lock {
    fn drop(&mut self) {
        if self.is_own() {
            fs::unlock(&self.file).ok();
        }
    }
}
