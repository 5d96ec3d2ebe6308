//! What SQLite's connections to one file share: their locks, and the index of its log.
//!
//! Only this worker has the file, so both are plain memory. The locks are still needed, since a connection that keeps a
//! snapshot, or a query that has given way, is in a transaction while another writes.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ffi::{c_int, c_void};
use std::ops::Range;
use std::ptr;
use std::rc::{Rc, Weak};

use rusqlite::ffi::{SQLITE_LOCK_NONE, SQLITE_LOCK_PENDING, SQLITE_LOCK_RESERVED, SQLITE_LOCK_SHARED};

thread_local!(static BY_INODE: RefCell<BTreeMap<u64, Weak<RefCell<Shared>>>> = RefCell::default());

#[derive(Default)]
struct Shared {
    holders: BTreeMap<u64, Held>,
    index: Vec<Vec<u64>>,
}

#[derive(Default, Clone, Copy)]
struct Held {
    level: c_int,
    has_index: bool,
    /// A bit for each of the index's locks.
    shared_slots: u32,
    exclusive_slots: u32,
}

/// One connection's part in them.
pub struct Locks {
    shared: Rc<RefCell<Shared>>,
    holder: u64,
}

impl Locks {
    pub fn join(inode: u64) -> Self {
        let shared = BY_INODE.with_borrow_mut(|files| {
            files.retain(|_, shared| shared.strong_count() > 0);
            let shared = files.get(&inode).and_then(Weak::upgrade).unwrap_or_default();
            files.insert(inode, Rc::downgrade(&shared));
            shared
        });
        let holder = shared.borrow().holders.keys().last().map_or(0, |last| last + 1);
        shared.borrow_mut().holders.insert(holder, Held::default());
        Self { shared, holder }
    }

    /// Takes the file's lock up to a level, unless another connection is in the way.
    pub fn raise(&self, level: c_int) -> bool {
        let least_in_the_way = match level {
            SQLITE_LOCK_NONE | SQLITE_LOCK_SHARED => SQLITE_LOCK_PENDING,
            SQLITE_LOCK_RESERVED => SQLITE_LOCK_RESERVED,
            _ => SQLITE_LOCK_SHARED,
        };
        self.change_unless(|other| other.level >= least_in_the_way, |own| own.level = own.level.max(level))
    }

    pub fn lower(&self, level: c_int) {
        self.change(|own| own.level = own.level.min(level));
    }

    pub fn is_reserved(&self) -> bool {
        self.shared.borrow().holders.values().any(|held| held.level >= SQLITE_LOCK_RESERVED)
    }

    pub fn lock_slots(&self, slots: Range<c_int>, is_exclusive: bool) -> bool {
        let mask = mask(slots);
        if is_exclusive {
            let is_in_the_way = |other: &Held| (other.shared_slots | other.exclusive_slots) & mask != 0;
            self.change_unless(is_in_the_way, |own| own.exclusive_slots |= mask)
        } else {
            self.change_unless(|other| other.exclusive_slots & mask != 0, |own| own.shared_slots |= mask)
        }
    }

    pub fn unlock_slots(&self, slots: Range<c_int>) {
        let mask = mask(slots);
        self.change(|own| {
            own.shared_slots &= !mask;
            own.exclusive_slots &= !mask;
        });
    }

    /// A region of the index, or null if there is none and none is to be made. It stays where it is until the last unmaps.
    pub fn map(&self, region: usize, region_bytes: usize, extends: bool) -> *mut c_void {
        self.change(|own| own.has_index = true);
        let index = &mut self.shared.borrow_mut().index;
        if extends && index.len() <= region {
            index.resize_with(region + 1, || vec![0; region_bytes.div_ceil(size_of::<u64>())]);
        }
        index.get_mut(region).map_or(ptr::null_mut(), |region| region.as_mut_ptr().cast())
    }

    pub fn unmap(&self) {
        self.change(|own| *own = Held { level: own.level, ..Held::default() });
        let shared = &mut *self.shared.borrow_mut();
        if !shared.holders.values().any(|held| held.has_index) {
            shared.index.clear();
        }
    }

    fn change(&self, change: impl FnOnce(&mut Held)) {
        change(self.shared.borrow_mut().holders.entry(self.holder).or_default());
    }

    fn change_unless(&self, is_in_the_way: impl Fn(&Held) -> bool, change: impl FnOnce(&mut Held)) -> bool {
        let is_free = self
            .shared
            .borrow()
            .holders
            .iter()
            .all(|(holder, held)| *holder == self.holder || !is_in_the_way(held));
        if is_free {
            self.change(change);
        }
        is_free
    }
}

impl Drop for Locks {
    fn drop(&mut self) {
        self.unmap();
        self.shared.borrow_mut().holders.remove(&self.holder);
    }
}

fn mask(slots: Range<c_int>) -> u32 {
    slots.map(|slot| 1 << slot).sum()
}
