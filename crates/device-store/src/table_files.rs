//! Where a device keeps its SQL tables. They can be computed again, so they are the first thing to go when the disk is full.

use std::io;
use std::path::{Path, PathBuf};

use seamline_platform::fs::{self, File, OpenOptionsExt};

/// Their SQLite database.
pub fn path(directory: &Path) -> PathBuf {
    directory.join("device.tables")
}

/// Its log.
pub fn log_path(directory: &Path) -> PathBuf {
    directory.join("device.tables-wal")
}

/// Makes an empty database, for its owner alone. SQLite gives its other files the same permissions.
pub fn create(directory: &Path) -> io::Result<()> {
    File::options().write(true).create(true).truncate(true).mode(0o600).open(path(directory)).map(drop)
}

/// Frees their room at once, even if connections have them open. Returns whether there was any.
///
/// The database's name goes first, so whoever finds that name after a read has read from whole files.
pub fn delete(directory: &Path) -> bool {
    let delete = |path: PathBuf| {
        let file = File::options().write(true).open(&path);
        fs::remove_file(&path)?;
        file?.set_len(0)
    };
    let outcomes = [path(directory), log_path(directory)].map(delete);
    // Connections have this one mapped, so emptying it would crash them.
    fs::remove_file(directory.join("device.tables-shm")).ok();
    outcomes.iter().any(Result::is_ok)
}
