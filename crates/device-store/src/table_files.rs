//! Where a device keeps its SQL tables. They can be computed again, so they are the first thing to go when the disk is full.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};

use seamline_platform::fs::{self, File, OpenOptionsExt};

/// Of tables that may have lost their names, and have yet to give their room back.
static BYTES_GOING: AtomicU64 = AtomicU64::new(0);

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

/// The room that the disk would have without them, given a way to ask what it has. Whatever is dropped for lack of room goes by
/// this, so they cost the device nothing that cannot be computed again.
pub(super) fn room_without(directory: &Path, room_bytes: impl FnOnce() -> Option<u64>) -> Option<u64> {
    // In this order, so that neither a deletion nor growth meanwhile makes it too small.
    let before = bytes(directory) + BYTES_GOING.load(Ordering::SeqCst);
    let room_bytes = room_bytes()?;
    Some(room_bytes.saturating_add(before.max(bytes(directory) + BYTES_GOING.load(Ordering::SeqCst))))
}

fn bytes(directory: &Path) -> u64 {
    [path(directory), log_path(directory)].iter().flat_map(fs::metadata).map(|file| file.len()).sum()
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
    let bytes = bytes(directory);
    BYTES_GOING.fetch_add(bytes, Ordering::SeqCst);
    let outcomes = [path(directory), log_path(directory)].map(delete);
    BYTES_GOING.fetch_sub(bytes, Ordering::SeqCst);
    // Format 36 kept the log's index here.
    fs::remove_file(directory.join("device.tables-shm")).ok();
    outcomes.iter().any(Result::is_ok)
}
