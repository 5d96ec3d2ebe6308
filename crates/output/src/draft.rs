//! A file's draft, which is also the lock on that file's name.
//!
//! A draft may have customers' details, so it has a fixed name, by which the next run finds one that a kill has left. Only
//! the holder of a draft's lock renames or removes it. A process can be paused between opening and locking, so it counts as
//! the holder only if the name still leads to the file that it has locked. A draft that was left is unlinked, and never
//! emptied, since it may be a second name of the finished file.

use std::ffi::OsString;
use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use tempfile::NamedTempFile;

use crate::{Inode, Readers, metadata, unless_missing};

const SUFFIX: &str = ".seamline-draft";
/// An attempt fails only if a draft was left, or another process has just got ahead.
const ATTEMPTS_MAX: usize = 1000;

/// What to do while another process has the draft.
#[derive(Clone, Copy)]
pub(crate) enum IfTaken {
    Fail,
    Wait,
}

/// A new, empty and locked draft of the file at an absolute path.
pub(crate) fn take(path: &Path, readers: Readers, if_taken: IfTaken) -> io::Result<NamedTempFile> {
    let name = path.file_name().filter(|name| !name.as_encoded_bytes().ends_with(SUFFIX.as_bytes()));
    let name =
        name.ok_or_else(|| io::Error::other(format!("name a file that does not end with {SUFFIX}")))?;
    let hidden = OsString::from_iter([".".as_ref(), name]);
    let mut builder = tempfile::Builder::new();
    builder.prefix(&hidden).rand_bytes(0).suffix(SUFFIX);
    builder.make_in(path.with_file_name(""), |draft| make(draft, readers, if_taken))
}

fn make(draft: &Path, readers: Readers, if_taken: IfTaken) -> io::Result<File> {
    for _ in 0..ATTEMPTS_MAX {
        match File::options().write(true).create_new(true).mode(readers as u32).open(draft) {
            Ok(file) if hold(&file, draft, if_taken)? => return Ok(file),
            Ok(_) => {}
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {
                if let Some(left) = unless_missing(File::options().write(true).open(draft))?
                    && hold(&left, draft, if_taken)?
                {
                    fs::remove_file(draft)?;
                }
            }
            Err(error) => return Err(error),
        }
    }
    Err(taken())
}

/// Locks a file, and returns whether it is still the draft.
pub(crate) fn hold(file: &File, draft: &Path, if_taken: IfTaken) -> io::Result<bool> {
    match (file.try_lock(), if_taken) {
        (Err(TryLockError::WouldBlock), IfTaken::Fail) => return Err(taken()),
        (Err(TryLockError::WouldBlock), IfTaken::Wait) => file.lock()?,
        // Some network file systems have no locks, and must still take a backup.
        (Ok(()) | Err(TryLockError::Error(_)), _) => {}
    }
    Ok(metadata(draft)?.as_ref().map(Inode::from) == Some(Inode::from(&file.metadata()?)))
}

fn taken() -> io::Error {
    io::Error::other("another run is writing that file")
}
