//! How much of the state has been read. The difference across a piece of work says what that cost, with no clock.

use std::cell::Cell;

/// A row costs about as much as this many bytes more than it has, to find and to decode.
const ROW_BYTES: usize = 64;

#[derive(Default)]
pub struct Meter(Cell<usize>);

impl Meter {
    /// Counts some rows, of so many bytes in all.
    pub fn count(&self, rows: usize, bytes: usize) {
        self.0.update(|total| total.wrapping_add(rows * ROW_BYTES + bytes));
    }

    /// All that has been counted. It wraps.
    pub fn total(&self) -> usize {
        self.0.get()
    }

    /// Starts to measure. The closure says how many bytes have been read since.
    pub fn start(&self) -> impl Fn() -> usize {
        let before = self.0.get();
        move || self.0.get().wrapping_sub(before)
    }
}
