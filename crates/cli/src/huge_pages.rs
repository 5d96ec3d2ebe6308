//! Huge pages for a server's heap.
//!
//! A server's tables are large and read at random, so with ordinary pages it spends about a tenth of its time on page
//! faults and misses of the TLB. The allocator can ask for huge pages itself, but only from before `main`, and then they
//! double a device's memory too.

/// Most of the first region that the allocator reserves. A server that outgrows it just gets ordinary pages.
#[cfg(target_os = "linux")]
const HEAP_BYTES: usize = 896 << 20;

/// Borrows the heap without touching it, and gives it back marked. The allocator never unmaps it, so the mark stays.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "madvise has no safe wrapper, since other advice discards memory")]
pub fn ask_for_them() {
    use nix::libc::{MADV_HUGEPAGE, madvise};

    const HUGE_PAGE_BYTES: usize = 2 << 20;

    let mut heap = Vec::<u8>::new();
    if heap.try_reserve_exact(HEAP_BYTES).is_ok() {
        let start = heap.as_mut_ptr().map_addr(|address| address.next_multiple_of(HUGE_PAGE_BYTES));
        // SAFETY: the range lies within the vector, and this advice changes no byte. A kernel may refuse it.
        unsafe { madvise(start.cast(), HEAP_BYTES - HUGE_PAGE_BYTES, MADV_HUGEPAGE) };
    }
}

#[cfg(not(target_os = "linux"))]
pub fn ask_for_them() {}
