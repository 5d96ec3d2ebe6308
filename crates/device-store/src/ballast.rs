//! Room that a large device holds back, for when another program fills its disk.
//!
//! Such a device may keep months of old groups, and deleting those needs room too. So a write that finds the disk full deletes
//! this file and is tried again, and the device then drops old groups in the room that is left.

use std::io;
use std::path::Path;

use seamline_platform::fs;

use super::database::Database;
use super::open_private;

const FILE_NAME: &str = "device.ballast";
/// Two turns may have to be filed before any deletion is, and the second may be twice as long. Each takes room in its ring, in the
/// database's log and in the database.
const BYTES: u64 = 32 << 20;
/// A smaller database has little to drop.
const DATABASE_BYTES_MIN: u64 = 16 << 20;
const ROOM_BYTES_MIN: u64 = 2 * BYTES;

/// Takes the room, if the database is large and the disk can spare it.
pub(super) fn take(database: &Database, database_path: &Path) -> io::Result<()> {
    let path = database_path.with_file_name(FILE_NAME);
    let is_taken = fs::metadata(&path).is_ok_and(|file| file.len() == BYTES);
    if !is_taken
        && database.bytes() > Some(DATABASE_BYTES_MIN)
        && database.room_bytes() > Some(ROOM_BYTES_MIN)
    {
        fs::allocate(&open_private(&path)?, 0, BYTES)?;
    }
    Ok(())
}

/// Gives the room back, and that of the SQL tables. Returns whether there was any.
pub(super) fn release(database_path: &Path) -> bool {
    fs::remove_file(database_path.with_file_name(FILE_NAME)).is_ok() | release_tables(database_path)
}

pub(super) fn release_tables(database_path: &Path) -> bool {
    super::table_files::delete(&database_path.with_file_name(""))
}
