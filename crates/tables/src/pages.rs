//! What SQLite's safe wrapper lacks: a hand in how pages reach the files.
//!
//! SQLite has no checksums, so a flipped bit would be a wrong answer. Each page therefore ends with one, in bytes that
//! SQLite leaves alone. So does each page in the log, whose own checksums SQLite reads only in a recovery. They are wrong
//! for such a page, so a log that a kill has left is of no use. The log's index has none, and so is kept off the disk.

#![allow(unsafe_code, reason = "a file's methods can be replaced only through SQLite's C interface")]

use std::ffi::{c_int, c_void};
use std::path::Path;
use std::ptr::{self, NonNull};
use std::slice;
use std::sync::{Mutex, PoisonError};

use rusqlite::ffi::{self, sqlite3_file, sqlite3_io_methods};
use rusqlite::{Connection, OpenFlags};

use crate::Error;

const PAGE_BYTES: usize = 4096;
const CHECKED_BYTES: usize = PAGE_BYTES - size_of::<u32>();
/// SQLite also reads this alone, before it reads the first page.
const FILE_HEADER_BYTES: usize = 100;

/// A file's new methods, by which they find its old ones.
#[repr(C)]
struct Methods {
    outer: sqlite3_io_methods,
    inner: &'static sqlite3_io_methods,
}

/// One for each kind of file that the system's VFS has, as a main file and as a log.
static METHODS: Mutex<Vec<(Role, &'static Methods)>> = Mutex::new(Vec::new());

#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    Main,
    Log,
}

/// Opens a connection that has a log, and has read no page unchecked.
pub(crate) fn open(path: &Path, flags: OpenFlags) -> Result<Connection, Error> {
    let mut connection = if cfg!(unix) {
        // This keeps the log's index in memory, for all of the process's connections.
        Connection::open_with_flags_and_vfs(path, flags, c"unix-excl")?
    } else {
        Connection::open_with_flags(path, flags)?
    };
    let mut reserved_bytes = (PAGE_BYTES - CHECKED_BYTES) as c_int;
    // SAFETY: The operation takes a pointer to just this type.
    unsafe { control(&mut connection, ffi::SQLITE_FCNTL_RESERVE_BYTES, (&raw mut reserved_bytes).cast()) };
    guard(&mut connection, Role::Main)?;
    connection.execute_batch(&format!("PRAGMA page_size = {PAGE_BYTES}"))?;
    if flags.contains(OpenFlags::SQLITE_OPEN_READ_WRITE) {
        connection.execute_batch("PRAGMA journal_mode = WAL")?;
    }
    // Only a read opens the log. This one takes just the first page, which is then forgotten.
    connection.execute_batch("PRAGMA schema_version")?;
    guard(&mut connection, Role::Log)?;
    connection.execute_batch("PRAGMA shrink_memory")?;
    Ok(connection)
}

/// Takes over one of a connection's files.
fn guard(connection: &mut Connection, role: Role) -> Result<(), Error> {
    let mut file: *mut sqlite3_file = ptr::null_mut();
    let operation =
        if role == Role::Main { ffi::SQLITE_FCNTL_FILE_POINTER } else { ffi::SQLITE_FCNTL_JOURNAL_POINTER };
    // SAFETY: Both operations take a pointer to just this type. The file lives as long as the connection, which nobody else is
    // using, and a VFS's methods are static.
    unsafe {
        control(connection, operation, (&raw mut file).cast());
        let not_open = || Error::Broken("their file is not open".into());
        let file = NonNull::new(file).ok_or_else(not_open)?.as_ptr();
        let inner = (*file).pMethods.as_ref().ok_or_else(not_open)?;
        (*file).pMethods = ptr::from_ref(around(inner, role)).cast();
    }
    Ok(())
}

/// # Safety
/// The argument must be what the operation takes.
unsafe fn control(connection: &mut Connection, operation: c_int, argument: *mut c_void) {
    // SAFETY: The connection is open, and nobody else is using it.
    unsafe { ffi::sqlite3_file_control(connection.handle(), c"main".as_ptr(), operation, argument) };
}

fn around(inner: &'static sqlite3_io_methods, role: Role) -> &'static Methods {
    let mut all = METHODS.lock().unwrap_or_else(PoisonError::into_inner);
    let found = all.iter().find(|(its_role, methods)| *its_role == role && ptr::eq(methods.inner, inner));
    found.map(|(_, methods)| *methods).unwrap_or_else(|| {
        let outer = match role {
            Role::Main => sqlite3_io_methods {
                xRead: Some(read),
                xWrite: Some(write),
                xDeviceCharacteristics: Some(characteristics),
                ..*inner
            },
            Role::Log => sqlite3_io_methods { xRead: Some(read_log), xWrite: Some(write_log), ..*inner },
        };
        let methods: &Methods = Box::leak(Box::new(Methods { outer, inner }));
        all.push((role, methods));
        methods
    })
}

/// # Safety
/// The file must have been [guarded](guard).
unsafe fn inner(file: *mut sqlite3_file) -> &'static sqlite3_io_methods {
    // SAFETY: Its methods are then the first field of a `Methods`.
    unsafe { (*(*file).pMethods.cast::<Methods>()).inner }
}

unsafe extern "C" fn read(file: *mut sqlite3_file, buffer: *mut c_void, bytes: c_int, offset: i64) -> c_int {
    // SAFETY: SQLite gives a guarded file, and a buffer of that length, which a read that succeeds has filled.
    unsafe {
        let outcome =
            inner(file).xRead.map_or(ffi::SQLITE_IOERR_READ, |read| read(file, buffer, bytes, offset));
        let is_sound = || {
            let page = slice::from_raw_parts(buffer.cast::<u8>(), bytes as usize);
            page.len() == PAGE_BYTES && page[CHECKED_BYTES..] == checksum(page, offset)
        };
        let is_in_header = offset + i64::from(bytes) <= FILE_HEADER_BYTES as i64;
        if is_in_header || (outcome == ffi::SQLITE_OK && is_sound()) {
            outcome
        } else {
            ffi::SQLITE_IOERR_DATA
        }
    }
}

unsafe extern "C" fn write(
    file: *mut sqlite3_file,
    buffer: *const c_void,
    bytes: c_int,
    offset: i64,
) -> c_int {
    // SAFETY: SQLite gives a guarded file, and a buffer of that length. The copy has that length too.
    unsafe {
        let page = slice::from_raw_parts(buffer.cast::<u8>(), bytes as usize).try_into();
        let (Ok(page), Some(write)) = (page, inner(file).xWrite) else { return ffi::SQLITE_IOERR_WRITE };
        write(file, finished(page, offset).as_ptr().cast(), bytes, offset)
    }
}

/// SQLite reads and writes each of the log's pages by itself. All else is headers, or a frame whose sum it is working out.
unsafe extern "C" fn read_log(
    file: *mut sqlite3_file,
    buffer: *mut c_void,
    bytes: c_int,
    offset: i64,
) -> c_int {
    // SAFETY: The arguments are passed on as they came.
    unsafe {
        let method = if bytes as usize == PAGE_BYTES { Some(read as _) } else { inner(file).xRead };
        method.map_or(ffi::SQLITE_IOERR_READ, |read| read(file, buffer, bytes, offset))
    }
}

unsafe extern "C" fn write_log(
    file: *mut sqlite3_file,
    buffer: *const c_void,
    bytes: c_int,
    offset: i64,
) -> c_int {
    // SAFETY: The arguments are passed on as they came.
    unsafe {
        let method = if bytes as usize == PAGE_BYTES { Some(write as _) } else { inner(file).xWrite };
        method.map_or(ffi::SQLITE_IOERR_WRITE, |write| write(file, buffer, bytes, offset))
    }
}

/// Keeps SQLite from reading part of a page, which could not be checked.
unsafe extern "C" fn characteristics(file: *mut sqlite3_file) -> c_int {
    // SAFETY: SQLite gives a guarded file.
    unsafe { inner(file).xDeviceCharacteristics.map_or(0, |ask| ask(file)) & !ffi::SQLITE_IOCAP_SUBPAGE_READ }
}

fn finished(mut page: [u8; PAGE_BYTES], offset: i64) -> [u8; PAGE_BYTES] {
    let checksum = checksum(&page, offset);
    page[CHECKED_BYTES..].copy_from_slice(&checksum);
    page
}

/// It covers the page's place too, so that one which was written to another is noticed.
fn checksum(page: &[u8], offset: i64) -> [u8; size_of::<u32>()] {
    crc32c::crc32c_append(crc32c::crc32c(&offset.to_le_bytes()), &page[..CHECKED_BYTES]).to_le_bytes()
}
