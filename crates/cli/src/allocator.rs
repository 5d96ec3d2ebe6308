//! The allocator: mimalloc, with a stack of freed blocks in front of it for a device's main thread.
//!
//! mimalloc goes through all of a page's free blocks before it reuses one, and reads each to find the next. A device wakes
//! with cold caches, so each allocation then waits for memory. A stack hands back the block that was just freed, and reads none.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;

use mimalloc::MiMalloc;

const ALIGNMENT: usize = 16;
/// Sizes that mimalloc rounds to anyway.
const CLASS_BYTES: [usize; 20] =
    [16, 32, 48, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320, 384, 448, 512, 640, 768, 896, 1024];
const BLOCKS_MAX: usize = 128;

/// The class of each size, in units of the alignment.
const CLASSES: [u8; 65] = {
    let (mut classes, mut units, mut class) = ([0; 65], 0, 0);
    while units < classes.len() {
        class += (units * ALIGNMENT > CLASS_BYTES[class]) as usize;
        classes[units] = class as u8;
        units += 1;
    }
    classes
};

pub struct Allocator;

struct Stacks {
    heights: [Cell<u8>; CLASS_BYTES.len()],
    blocks: [[Cell<*mut u8>; BLOCKS_MAX]; CLASS_BYTES.len()],
}

thread_local! {
    static STACKS: Cell<Option<&'static Stacks>> = const { Cell::new(None) };
}

/// Gives this thread its stacks. They are never freed, so it should last as long as the process.
pub fn reuse_freed_blocks() {
    let blocks = [const { [const { Cell::new(ptr::null_mut()) }; BLOCKS_MAX] }; CLASS_BYTES.len()];
    STACKS.set(Some(Box::leak(Box::new(Stacks { heights: Default::default(), blocks }))));
}

fn class_of(layout: Layout) -> Option<usize> {
    let class = CLASSES.get(layout.size().div_ceil(ALIGNMENT)).filter(|_| layout.align() <= ALIGNMENT)?;
    Some(usize::from(*class))
}

/// What mimalloc is asked for, on any thread, so that a block serves all of its class.
fn rounded(layout: Layout) -> Layout {
    let whole = |class: usize| Layout::from_size_align(CLASS_BYTES[class], ALIGNMENT).ok();
    class_of(layout).and_then(whole).unwrap_or(layout)
}

fn pop(layout: Layout) -> Option<*mut u8> {
    let (stacks, class) = (STACKS.get()?, class_of(layout)?);
    let height = stacks.heights[class].get().checked_sub(1)?;
    stacks.heights[class].set(height);
    Some(stacks.blocks[class][usize::from(height)].get())
}

fn push(block: *mut u8, layout: Layout) -> Option<()> {
    let (stacks, class) = (STACKS.get()?, class_of(layout)?);
    let height = stacks.heights[class].get();
    stacks.blocks[class].get(usize::from(height))?.set(block);
    stacks.heights[class].set(height + 1);
    Some(())
}

// SAFETY: every block comes from mimalloc with its rounded layout, and goes back with it. One on a stack has no other owner.
#[allow(unsafe_code, reason = "an allocator cannot be written without it")]
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        pop(layout).unwrap_or_else(|| unsafe { MiMalloc.alloc(rounded(layout)) })
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { MiMalloc.alloc_zeroed(rounded(layout)) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        push(block, layout).unwrap_or_else(|| unsafe { MiMalloc.dealloc(block, rounded(layout)) });
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        unsafe {
            let wanted = Layout::from_size_align_unchecked(bytes, layout.align());
            match (class_of(layout), class_of(wanted)) {
                (None, None) => MiMalloc.realloc(block, layout, bytes),
                (had, class) if had == class => block,
                _ => {
                    let moved = self.alloc(wanted);
                    if !moved.is_null() {
                        ptr::copy_nonoverlapping(block, moved, bytes.min(layout.size()));
                        self.dealloc(block, layout);
                    }
                    moved
                }
            }
        }
    }
}
