//! Keeping other opens out of a device's directory, and away from its witness.
//!
//! The lock is `flock`, called directly: before Rust 1.98 the standard library's file locks always fail on Android.

use std::fs::File;
use std::path::Path;
use std::sync::Arc;
use std::{io, process};

use rustix::fs::{FlockOperation, flock};
use rustix::io::Errno;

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
        match flock(&file, FlockOperation::NonBlockingLockExclusive) {
            Ok(()) => Ok(Self { file, process: process::id() }),
            Err(Errno::WOULDBLOCK) => Err(Error::InUse(guarded.to_owned())),
            Err(error) => Err(failed(path, error.into()).into()),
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
            flock(&self.file, FlockOperation::Unlock).ok();
        }
    }
}
