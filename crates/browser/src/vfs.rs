//! SQLite's file system (VFS), on the same files as the rest of the device.
//!
//! Every function here is called only by SQLite, which keeps to <https://sqlite.org/c3ref/io_methods.html>: a file is one that
//! [`open`] has filled in and [`close`] has not dropped, a name ends in a zero, and a buffer is as long as it says.

#![allow(unsafe_code, reason = "a VFS is a table of C functions")]

use std::ffi::{CStr, c_char, c_int, c_void};
use std::io::{self, ErrorKind};
use std::path::Path;
use std::{ptr, slice};

use rusqlite::ffi::{self, sqlite3_file, sqlite3_io_methods, sqlite3_vfs};
use seamline_platform::fs::{self, File, FileExt, MetadataExt};

use crate::locks::Locks;

const PATH_BYTES_MAX: c_int = 1024;
/// A log grows by this much at a time, so that its frames are overwrites, which are joined. SQLite ignores the zeros.
const LOG_STEP_BYTES: u64 = 256 << 10;
const SECTOR_BYTES: c_int = 4096;

#[repr(C)]
struct Opened {
    base: sqlite3_file,
    file: File,
    /// None in the VFS that takes no locks.
    locks: Option<Locks>,
    is_log: bool,
}

static METHODS: sqlite3_io_methods = sqlite3_io_methods {
    iVersion: 2,
    xClose: Some(close),
    xRead: Some(read),
    xWrite: Some(write),
    xTruncate: Some(truncate),
    xSync: Some(sync),
    xFileSize: Some(file_size),
    xLock: Some(lock),
    xUnlock: Some(unlock),
    xCheckReservedLock: Some(check_reserved_lock),
    xFileControl: Some(file_control),
    xSectorSize: Some(sector_size),
    xDeviceCharacteristics: Some(device_characteristics),
    xShmMap: Some(map_index),
    xShmLock: Some(lock_index),
    xShmBarrier: Some(index_barrier),
    xShmUnmap: Some(unmap_index),
    xFetch: None,
    xUnfetch: None,
};

/// The names are SQLite's own for Unix, so that the store can ask for either on any platform.
const LOCKING: &CStr = c"unix";
const NOT_LOCKING: &CStr = c"unix-none";

/// Makes it the default.
pub fn install() {
    for name in [NOT_LOCKING, LOCKING] {
        // SAFETY: SQLite has a default VFS from its start, and the copy is never freed. What is kept of that one, for the time
        // and randomness, uses only the data that is kept with it.
        unsafe {
            let vfs = sqlite3_vfs {
                szOsFile: size_of::<Opened>() as c_int,
                mxPathname: PATH_BYTES_MAX,
                zName: name.as_ptr(),
                xOpen: Some(open),
                xDelete: Some(delete),
                xAccess: Some(access),
                xFullPathname: Some(full_pathname),
                xSleep: Some(sleep),
                ..*ffi::sqlite3_vfs_find(ptr::null())
            };
            ffi::sqlite3_vfs_register(Box::leak(Box::new(vfs)), 1);
        }
    }
}

unsafe fn opened<'a>(raw: *mut sqlite3_file) -> &'a Opened {
    unsafe { &*raw.cast() }
}

unsafe fn path<'a>(name: *const c_char) -> &'a Path {
    Path::new(unsafe { CStr::from_ptr(name) }.to_str().unwrap_or_default())
}

fn code(outcome: io::Result<()>, otherwise: c_int) -> c_int {
    match outcome {
        Ok(()) => ffi::SQLITE_OK,
        Err(error) if error.kind() == ErrorKind::StorageFull => ffi::SQLITE_FULL,
        Err(_) => otherwise,
    }
}

fn busy_unless(is_taken: bool) -> c_int {
    if is_taken { ffi::SQLITE_OK } else { ffi::SQLITE_BUSY }
}

unsafe extern "C" fn open(
    vfs: *mut sqlite3_vfs,
    name: *const c_char,
    raw: *mut sqlite3_file,
    flags: c_int,
    granted_flags: *mut c_int,
) -> c_int {
    unsafe { (*raw).pMethods = ptr::null() };
    // This build keeps temporary files, which have no name, in memory.
    if name.is_null() {
        return ffi::SQLITE_CANTOPEN;
    }
    let file = File::options().create(flags & ffi::SQLITE_OPEN_CREATE != 0).open(unsafe { path(name) });
    let filled = file.and_then(|file| {
        let (takes_locks, inode) =
            (unsafe { CStr::from_ptr((*vfs).zName) } == LOCKING, file.metadata()?.ino());
        let is_log = flags & ffi::SQLITE_OPEN_WAL != 0;
        let locks = takes_locks.then(|| Locks::join(inode));
        unsafe {
            raw.cast::<Opened>().write(Opened {
                base: sqlite3_file { pMethods: &METHODS },
                file,
                locks,
                is_log,
            })
        };
        if let Some(granted_flags) = unsafe { granted_flags.as_mut() } {
            *granted_flags = flags;
        }
        Ok(())
    });
    code(filled, ffi::SQLITE_CANTOPEN)
}

unsafe extern "C" fn delete(_: *mut sqlite3_vfs, name: *const c_char, syncs: c_int) -> c_int {
    let path = unsafe { path(name) };
    match fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => ffi::SQLITE_IOERR_DELETE_NOENT,
        Ok(()) if syncs != 0 => code(
            File::open(path.with_file_name("")).and_then(|it| it.sync_all()),
            ffi::SQLITE_IOERR_DIR_FSYNC,
        ),
        outcome => code(outcome, ffi::SQLITE_IOERR_DELETE),
    }
}

/// As on Unix, an empty file counts as missing.
unsafe extern "C" fn access(_: *mut sqlite3_vfs, name: *const c_char, _: c_int, result: *mut c_int) -> c_int {
    unsafe { *result = fs::metadata(path(name)).is_ok_and(|file| file.is_dir() || file.len() > 0).into() };
    ffi::SQLITE_OK
}

unsafe extern "C" fn full_pathname(
    _: *mut sqlite3_vfs,
    name: *const c_char,
    room: c_int,
    out: *mut c_char,
) -> c_int {
    let whole = format!("{}\0", fs::absolute(unsafe { path(name) }).unwrap_or_default().display());
    if whole.len() > room as usize {
        return ffi::SQLITE_CANTOPEN;
    }
    unsafe { ptr::copy_nonoverlapping(whole.as_ptr().cast(), out, whole.len()) };
    ffi::SQLITE_OK
}

/// Nobody can give up a lock while the only thread sleeps.
unsafe extern "C" fn sleep(_: *mut sqlite3_vfs, microseconds: c_int) -> c_int {
    microseconds
}

unsafe extern "C" fn close(raw: *mut sqlite3_file) -> c_int {
    unsafe { raw.cast::<Opened>().drop_in_place() };
    ffi::SQLITE_OK
}

unsafe extern "C" fn read(raw: *mut sqlite3_file, buffer: *mut c_void, count: c_int, offset: i64) -> c_int {
    // A short read must leave zeros, and a slice may have nothing that is uninitialised.
    unsafe { buffer.cast::<u8>().write_bytes(0, count as usize) };
    let buffer = unsafe { slice::from_raw_parts_mut(buffer.cast(), count as usize) };
    match unsafe { opened(raw) }.file.read_at(buffer, offset as u64) {
        Ok(read) if read < buffer.len() => ffi::SQLITE_IOERR_SHORT_READ,
        outcome => code(outcome.map(drop), ffi::SQLITE_IOERR_READ),
    }
}

unsafe extern "C" fn write(raw: *mut sqlite3_file, bytes: *const c_void, count: c_int, offset: i64) -> c_int {
    let bytes = unsafe { slice::from_raw_parts(bytes.cast(), count as usize) };
    let (Opened { file, is_log, .. }, offset) = (unsafe { opened(raw) }, offset as u64);
    if *is_log {
        // With less room than that, the write may still fit.
        fs::allocate(file, 0, (offset + bytes.len() as u64).next_multiple_of(LOG_STEP_BYTES)).ok();
    }
    code(file.write_all_at(bytes, offset), ffi::SQLITE_IOERR_WRITE)
}

unsafe extern "C" fn truncate(raw: *mut sqlite3_file, bytes: i64) -> c_int {
    code(unsafe { opened(raw) }.file.set_len(bytes as u64), ffi::SQLITE_IOERR_TRUNCATE)
}

/// A new file's sync also saves its name.
unsafe extern "C" fn sync(raw: *mut sqlite3_file, _: c_int) -> c_int {
    code(unsafe { opened(raw) }.file.sync_all(), ffi::SQLITE_IOERR_FSYNC)
}

unsafe extern "C" fn file_size(raw: *mut sqlite3_file, bytes: *mut i64) -> c_int {
    let metadata = unsafe { opened(raw) }.file.metadata();
    code(metadata.map(|file| unsafe { *bytes = file.len() as i64 }), ffi::SQLITE_IOERR_FSTAT)
}

unsafe extern "C" fn lock(raw: *mut sqlite3_file, level: c_int) -> c_int {
    busy_unless(unsafe { opened(raw) }.locks.as_ref().is_none_or(|locks| locks.raise(level)))
}

unsafe extern "C" fn unlock(raw: *mut sqlite3_file, level: c_int) -> c_int {
    unsafe { opened(raw) }.locks.as_ref().inspect(|locks| locks.lower(level));
    ffi::SQLITE_OK
}

unsafe extern "C" fn check_reserved_lock(raw: *mut sqlite3_file, result: *mut c_int) -> c_int {
    unsafe { *result = opened(raw).locks.as_ref().is_some_and(Locks::is_reserved).into() };
    ffi::SQLITE_OK
}

unsafe extern "C" fn file_control(raw: *mut sqlite3_file, operation: c_int, given: *mut c_void) -> c_int {
    if operation != ffi::SQLITE_FCNTL_SIZE_HINT {
        return ffi::SQLITE_NOTFOUND;
    }
    // As for a log.
    unsafe { fs::allocate(&opened(raw).file, 0, *given.cast::<i64>() as u64).ok() };
    ffi::SQLITE_OK
}

unsafe extern "C" fn sector_size(_: *mut sqlite3_file) -> c_int {
    SECTOR_BYTES
}

unsafe extern "C" fn device_characteristics(_: *mut sqlite3_file) -> c_int {
    ffi::SQLITE_IOCAP_POWERSAFE_OVERWRITE
}

unsafe extern "C" fn map_index(
    raw: *mut sqlite3_file,
    region: c_int,
    region_bytes: c_int,
    extends: c_int,
    out: *mut *mut c_void,
) -> c_int {
    let Some(locks) = &unsafe { opened(raw) }.locks else { return ffi::SQLITE_IOERR_SHMMAP };
    unsafe { *out = locks.map(region as usize, region_bytes as usize, extends != 0) };
    ffi::SQLITE_OK
}

unsafe extern "C" fn lock_index(raw: *mut sqlite3_file, first: c_int, count: c_int, flags: c_int) -> c_int {
    let Some(locks) = &unsafe { opened(raw) }.locks else { return ffi::SQLITE_IOERR_SHMLOCK };
    if flags & ffi::SQLITE_SHM_UNLOCK != 0 {
        locks.unlock_slots(first..first + count);
        return ffi::SQLITE_OK;
    }
    busy_unless(locks.lock_slots(first..first + count, flags & ffi::SQLITE_SHM_EXCLUSIVE != 0))
}

unsafe extern "C" fn index_barrier(_: *mut sqlite3_file) {}

unsafe extern "C" fn unmap_index(raw: *mut sqlite3_file, _: c_int) -> c_int {
    unsafe { opened(raw) }.locks.as_ref().inspect(|locks| locks.unmap());
    ffi::SQLITE_OK
}
