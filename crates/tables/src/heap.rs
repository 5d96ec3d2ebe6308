//! A bound on the memory that SQLite gives one query.
//!
//! SQLite's own count and limit are of the whole process, so they would fail a query, or a sale, for another query's sake. Its
//! allocator is therefore wrapped in one that counts by thread, and fails only on a thread that has a budget.

#![allow(unsafe_code, reason = "the allocator can be replaced only through SQLite's C interface")]

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::sync::OnceLock;
use std::{mem, ptr};

use rusqlite::ffi::{self, sqlite3_mem_methods};

/// SQLite's own allocator.
#[derive(Clone, Copy)]
struct Inner {
    allocate: unsafe extern "C" fn(c_int) -> *mut c_void,
    reallocate: unsafe extern "C" fn(*mut c_void, c_int) -> *mut c_void,
    free: unsafe extern "C" fn(*mut c_void),
    size_of: unsafe extern "C" fn(*mut c_void) -> c_int,
}

static INNER: OnceLock<Inner> = OnceLock::new();
static IS_METERED: OnceLock<bool> = OnceLock::new();

thread_local! {
    static BYTES_LEFT: Cell<Option<i64>> = const { Cell::new(None) };
}

/// Lets each query's memory be counted by itself. It works only before the process first uses SQLite.
pub fn meter_heap() {
    IS_METERED.get_or_init(|| wrap_allocator().is_some());
}

/// Runs work whose allocations in SQLite fail beyond a budget, or with none never do.
pub(crate) fn within<T>(bytes_max: Option<i64>, work: impl FnOnce() -> T) -> T {
    struct Restore(Option<i64>);

    impl Drop for Restore {
        fn drop(&mut self) {
            BYTES_LEFT.set(self.0);
        }
    }

    let _restore = Restore(BYTES_LEFT.replace(bytes_max));
    work()
}

/// What the whole process has allocated in SQLite, if an app had used that too early for any budget to hold.
pub(crate) fn unmetered_bytes() -> i64 {
    // SAFETY: It takes nothing, and may be called on any thread.
    if IS_METERED.get() == Some(&true) { 0 } else { unsafe { ffi::sqlite3_memory_used() } }
}

fn wrap_allocator() -> Option<()> {
    // SAFETY: Zeros are valid methods. Both options take a pointer to them, copy them, and fail once SQLite is in use. Each
    // block is still the inner allocator's, so it does not matter which methods a thread that starts SQLite meanwhile sees.
    unsafe {
        let mut methods: sqlite3_mem_methods = mem::zeroed();
        (ffi::sqlite3_config(ffi::SQLITE_CONFIG_GETMALLOC, &raw mut methods) == ffi::SQLITE_OK)
            .then_some(())?;
        let (allocate, reallocate) = (methods.xMalloc?, methods.xRealloc?);
        INNER.set(Inner { allocate, reallocate, free: methods.xFree?, size_of: methods.xSize? }).ok()?;
        methods.xMalloc = Some(metered_allocate);
        methods.xRealloc = Some(metered_reallocate);
        methods.xFree = Some(metered_free);
        (ffi::sqlite3_config(ffi::SQLITE_CONFIG_MALLOC, &raw const methods) == ffi::SQLITE_OK).then_some(())
    }
}

/// Gives a block in place of an `old` one, which may be null, unless the thread's budget forbids so many bytes.
///
/// # Safety
/// `old` must be null or a live block of the inner allocator, and so must what `replace` returns.
unsafe fn metered(
    old: *mut c_void,
    bytes: c_int,
    replace: impl FnOnce(&Inner) -> *mut c_void,
) -> *mut c_void {
    let Some(inner) = INNER.get() else { return ptr::null_mut() };
    let Some(bytes_left) = BYTES_LEFT.get() else { return replace(inner) };
    // SAFETY: It is asked only of those two blocks, each while it is live.
    let size_of = |block: *mut c_void| if block.is_null() { 0 } else { unsafe { (inner.size_of)(block) } };
    let bytes_left = bytes_left + i64::from(size_of(old));
    if bytes > 0 && i64::from(bytes) > bytes_left {
        return ptr::null_mut();
    }
    let block = replace(inner);
    BYTES_LEFT.set(Some(bytes_left - i64::from(size_of(block))));
    block
}

unsafe extern "C" fn metered_allocate(bytes: c_int) -> *mut c_void {
    // SAFETY: The argument is passed on as it came.
    unsafe { metered(ptr::null_mut(), bytes, |inner| (inner.allocate)(bytes)) }
}

unsafe extern "C" fn metered_reallocate(block: *mut c_void, bytes: c_int) -> *mut c_void {
    // SAFETY: SQLite gives a live block of the inner allocator.
    unsafe { metered(block, bytes, |inner| (inner.reallocate)(block, bytes)) }
}

unsafe extern "C" fn metered_free(block: *mut c_void) {
    // SAFETY: SQLite gives a live block of the inner allocator.
    unsafe {
        metered(block, 0, |inner| {
            (inner.free)(block);
            ptr::null_mut()
        });
    }
}
