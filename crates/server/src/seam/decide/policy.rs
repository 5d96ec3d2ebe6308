//! How much a device gets beyond what it needs now, and when that is taken back.
//!
//! Nothing here can oversell. A generous policy lets devices sell offline, and strands units on those that
//! fall silent. A mean one sends every sale to the seam.

use seamline_core::rights::Item;

/// How many of the `asked` extra units to grant. `spare` is what is free besides the units wanted outright.
pub fn extra_units(item: &Item, spare: u64, asked: u64) -> u64 {
    if item.recalling {
        return 0;
    }
    asked.min(spare / (item.open_loans + 16))
}

/// Whether to recall an item's idle rights now, although the customer who just asked could be served.
pub fn should_recall_early(item: &Item) -> bool {
    item.idle.count > 0 && item.free.len() < item.idle.count / 16
}
