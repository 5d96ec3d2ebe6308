//! Where the seams' log ended at its last sync, kept in shared memory. A file system that is rolled back beneath a running kernel
//! takes all its own notes back with it, but not this one. A boot loses it, and puts the directory [in doubt](super::provenance) anyway.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::OFlags;
use seamline_core::codec;
use sha2::{Digest, Sha256};

use super::milestones::LogEnd;

const FOLDER: &str = "/dev/shm";
const PREFIX: &str = "seamline-log-end-";

/// The file outside a data directory in which its server notes how far that directory has come.
pub fn kernel_note_path(directory: &Path) -> io::Result<PathBuf> {
    let hash = Sha256::digest(directory.canonicalize()?.as_os_str().as_encoded_bytes());
    let name = u128::from_be_bytes(*hash.first_chunk().expect("the hash has 32 bytes"));
    Ok(Path::new(FOLDER).join(format!("{PREFIX}{name:032x}")))
}

pub(super) fn write(directory: &Path, end: &LogEnd) -> io::Result<()> {
    let note = codec::encode(&(directory.canonicalize()?.as_os_str(), end, mount_namespace()));
    open_own(&kernel_note_path(directory)?, true)?.write_all_at(&note, 0)
}

pub(super) fn read(directory: &Path) -> io::Result<LogEnd> {
    read_note(&kernel_note_path(directory)?).map(|(_, end, _)| end)
}

/// Removes this user's notes on directories that are gone, which would otherwise take up memory until the next boot.
/// A server in another mount namespace may have a directory that cannot be seen from here.
pub(super) fn sweep() {
    let files = fs::read_dir(FOLDER).into_iter().flatten().flatten();
    for file in files.filter(|file| file.file_name().as_encoded_bytes().starts_with(PREFIX.as_bytes())) {
        if read_note(&file.path()).is_ok_and(|(directory, _, namespace)| {
            namespace == mount_namespace() && matches!(fs::exists(directory), Ok(false))
        }) {
            fs::remove_file(file.path()).ok();
        }
    }
}

fn mount_namespace() -> Option<u64> {
    fs::metadata("/proc/self/ns/mnt").ok().map(|namespace| namespace.ino())
}

fn read_note(path: &Path) -> io::Result<(OsString, LogEnd, Option<u64>)> {
    let mut bytes = Vec::new();
    open_own(path, false)?.read_to_end(&mut bytes)?;
    Ok(codec::decode_front(&bytes).map_err(io::Error::other)?.0)
}

/// Any user can make a file in that folder.
fn open_own(path: &Path, may_create: bool) -> io::Result<File> {
    let flags = (OFlags::NOFOLLOW | OFlags::NONBLOCK).bits() as i32;
    let file = (File::options().read(true).write(true).create(may_create).truncate(false))
        .mode(0o600)
        .custom_flags(flags)
        .open(path)?;
    let is_own = file.metadata()?.uid() == rustix::process::geteuid().as_raw();
    if is_own { Ok(file) } else { Err(io::ErrorKind::PermissionDenied.into()) }
}
