//! What SQLite's safe wrapper lacks: a hand in how pages reach the file, and the size of SQLite's heap.
//!
//! SQLite has no checksums, so a flipped bit would be a wrong answer. Each page therefore ends with one, in bytes that
//! SQLite leaves alone. The log has checksums of its own.

#![allow(unsafe_code, reason = "a file's methods can be replaced only through SQLite's C interface")]

use std::ffi::{c_int, c_void};
use std::ptr::{self, NonNull};
use std::slice;
use std::sync::{Mutex, PoisonError};

use rusqlite::Connection;
use rusqlite::ffi::{self, sqlite3_file, sqlite3_io_methods};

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

/// One for each kind of file that the system's VFS has.
static METHODS: Mutex<Vec<&'static Methods>> = Mutex::new(Vec::new());

/// Takes over the main file of a connection that has only just been opened.
pub(crate) fn guard(connection: &mut Connection) -> Result<(), Error> {
    let mut file: *mut sqlite3_file = ptr::null_mut();
    let mut reserved_bytes = (PAGE_BYTES - CHECKED_BYTES) as c_int;
    // SAFETY: Both operations take a pointer to just these types. The file lives as long as the connection, which nobody
    // else is using, and a VFS's methods are static.
    unsafe {
        let control = |operation, argument| {
            ffi::sqlite3_file_control(connection.handle(), c"main".as_ptr(), operation, argument)
        };
        control(ffi::SQLITE_FCNTL_RESERVE_BYTES, (&raw mut reserved_bytes).cast());
        control(ffi::SQLITE_FCNTL_FILE_POINTER, (&raw mut file).cast());
        let not_open = || Error::Broken("their file is not open".into());
        let file = NonNull::new(file).ok_or_else(not_open)?.as_ptr();
        (*file).pMethods = ptr::from_ref(around((*file).pMethods.as_ref().ok_or_else(not_open)?)).cast();
    }
    Ok(connection.execute_batch(&format!("PRAGMA page_size = {PAGE_BYTES}"))?)
}

/// How much all of SQLite's connections in this process have allocated.
pub(crate) fn heap_bytes() -> i64 {
    // SAFETY: It takes nothing, and may be called on any thread.
    unsafe { ffi::sqlite3_memory_used() }
}

fn around(inner: &'static sqlite3_io_methods) -> &'static Methods {
    let mut all = METHODS.lock().unwrap_or_else(PoisonError::into_inner);
    all.iter().copied().find(|methods| ptr::eq(methods.inner, inner)).unwrap_or_else(|| {
        let outer = sqlite3_io_methods {
            xRead: Some(read),
            xWrite: Some(write),
            xDeviceCharacteristics: Some(characteristics),
            ..*inner
        };
        let methods: &Methods = Box::leak(Box::new(Methods { outer, inner }));
        all.push(methods);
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
