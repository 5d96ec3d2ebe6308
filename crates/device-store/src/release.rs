//! Which release has opened a directory. An earlier one may be unable to open it afterwards, so a tool must be able to tell first.

use std::io;
use std::path::{Path, PathBuf};

use seamline_core::Format;
use seamline_platform::fs;

use super::open_private;
use super::store::DATABASE_NAME;

/// An empty file.
fn mark(directory: &Path) -> PathBuf {
    directory.join(format!("format-{}", Format::LATEST))
}

/// Records that this release has opened a directory.
pub fn note_release(directory: &Path) -> io::Result<()> {
    open_private(&mark(directory)).map(drop)
}

/// Whether a directory has a device that only earlier releases have opened.
pub fn is_of_earlier_release(directory: &Path) -> bool {
    fs::is_there(directory.join(DATABASE_NAME)) && !fs::is_there(mark(directory))
}
