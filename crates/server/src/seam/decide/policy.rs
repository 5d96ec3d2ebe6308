//! How much a device gets beyond what it needs now, and when that is taken back.
//!
//! Nothing here can oversell. A generous policy lets the first tills sell offline and leaves the rest with
//! nothing; a mean one sends every sale to the seam. `examples/grant_policy.rs` measures this one, and
//! `journal/grant-policy.md` has its rivals.

use seamline_core::rights::Item;

/// Rights are recalled early when what is free is less than this fraction of what is idle.
const LOW_STOCK_DIVISOR: u64 = 16;
/// And then this fraction of what is idle is recalled.
const EARLY_RECALL_DIVISOR: u64 = 8;

/// How many of the `asked` extra units to grant. `spare` is what is free besides the units wanted outright.
///
/// A lone till may have half. In a crowd, each may have twice an even share, which comes to nothing once there
/// are fewer free units than half the loans: the last units go to waiting customers, exactly as they ask.
pub fn extra_units(item: &Item, spare: u64, asked: u64) -> u64 {
    if item.recalling { 0 } else { asked.min(spare / (item.open_loans / 2 + 2)) }
}

/// How many idle units to recall, from the largest loans, although the customer who just asked was served.
///
/// Once a customer has to wait, every idle loan is recalled, and no till can sell offline until it has stocked
/// up again. Taking a little from those who have most, in good time, puts that off until stock really runs out.
pub fn early_recall_units(item: &Item) -> u64 {
    let is_low = item.free.len() < item.idle.count / LOW_STOCK_DIVISOR;
    if is_low && !item.recalling { item.idle.count / EARLY_RECALL_DIVISOR } else { 0 }
}
