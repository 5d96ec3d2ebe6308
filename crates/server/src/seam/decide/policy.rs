//! How much a device gets beyond what it needs now, and when that is taken back.
//!
//! Four rivals, to be compared by `examples/grant_policy.rs`. Set [`POLICY`] and run it.

use seamline_core::rights::Item;

#[allow(dead_code, reason = "one is compiled in at a time")]
enum Policy {
    Greedy,
    SmallSharesRecallAll,
    SharesNoEarlyRecall,
    SharesRecallLargest,
}

const POLICY: Policy = Policy::SharesRecallLargest;

/// How many of the `asked` extra units to grant. `spare` is what is free besides the units wanted outright.
pub fn extra_units(item: &Item, spare: u64, asked: u64) -> u64 {
    asked.min(match POLICY {
        _ if item.recalling => 0,
        Policy::Greedy => spare,
        Policy::SmallSharesRecallAll => spare / (item.open_loans + 16),
        Policy::SharesNoEarlyRecall | Policy::SharesRecallLargest => spare / (item.open_loans / 2 + 2),
    })
}

/// How many idle units to recall, from the largest loans, although the customer who just asked was served.
pub fn early_recall_units(item: &Item) -> u64 {
    match POLICY {
        _ if item.recalling || item.free.len() >= item.idle.count / 16 => 0,
        Policy::Greedy | Policy::SharesNoEarlyRecall => 0,
        Policy::SmallSharesRecallAll => item.idle.count,
        Policy::SharesRecallLargest => item.idle.count / 8,
    }
}
