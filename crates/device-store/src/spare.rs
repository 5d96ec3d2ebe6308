//! A spare copy of the one record without which no other is of use: the device's key.
//!
//! A small database is one block under one checksum, and a new device has its key in one record of the journal. So
//! only a file of its own is sure to outlast any one harm. Nothing but a salvage goes by it.

use std::io;
use std::path::Path;

use seamline_platform::fs::{self, FileExt};

use super::open_private;

pub(super) const FILE_NAME: &str = "device.key";

/// What [`keep_spare`] was last given, unless that is lost or damaged.
pub fn read_spare(directory: &Path) -> Option<Vec<u8>> {
    let bytes = fs::read(directory.join(FILE_NAME)).ok()?;
    let (value, checksum) = bytes.split_last_chunk()?;
    (!value.is_empty() && *checksum == crc32c::crc32c(value).to_le_bytes()).then(|| value.to_vec())
}

/// Makes a value the spare, durably, unless it is already. The directory must be open, and have the original.
pub fn keep_spare(directory: &Path, value: &[u8]) -> io::Result<()> {
    // First, since one from a backup may be right, and yet open to others.
    let file = open_private(&directory.join(FILE_NAME))?;
    if read_spare(directory).is_some_and(|kept| kept == value) {
        return Ok(());
    }
    let bytes = [value, &crc32c::crc32c(value).to_le_bytes()].concat();
    file.write_all_at(&bytes, 0)?;
    file.set_len(bytes.len() as u64)?;
    file.sync_all()
}
