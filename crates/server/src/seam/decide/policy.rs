//! How much a device gets beyond what it needs now, and when that is taken back.
//!
//! Nothing here can oversell. A generous policy lets the first tills sell offline and leaves the rest with
//! nothing; a mean one sends every sale to the seam. `examples/grant_policy.rs` measures this one on one item, the
//! lab's `stock_model` on a whole workload, and `journal/grant-policy.md` and `journal/rations.md` have its rivals.

use seamline_core::rights::{Claim, Item};

use super::dealing::Outlook;

/// Rights are recalled early when what is free is less than this fraction of what is idle.
const LOW_STOCK_DIVISOR: u64 = 16;
/// The same for a slice, whose customers go to the root if it runs dry.
const LOW_SLICE_DIVISOR: u64 = 8;
/// And then this fraction of what is idle is recalled.
const EARLY_RECALL_DIVISOR: u64 = 8;
/// With fewer loans than this, there is no crowd to share an item with.
const CROWD_LOANS: u64 = 16;

/// How many of the `asked` extra units to grant. `spare` is what is free besides the units wanted outright.
///
/// A lone till may have half. In a crowd, each may have twice an even share, which comes to nothing once there
/// are fewer free units than half the loans: the last units go to waiting customers, exactly as they ask.
/// A recall closes the loans but does not send the crowd away, so it is reckoned at its largest.
pub fn extra_units(item: &Item, spare: u64, asked: u64) -> u64 {
    // Nobody waits for a slice's recall. While the root deals, it keeps most of its part for the sites.
    let is_awaited = item.recalling && item.slice.is_none();
    let is_for_sites = item.idle.count > spare / 2 && Outlook::of(item).dealt > 0;
    if is_awaited || is_for_sites { 0 } else { asked.min(spare / (item.open_loans_max / 2 + 2)) }
}

/// Whether a claim for a count would get all that it asks for, extra units included.
pub fn can_fill(item: &Item, claim: &Claim) -> bool {
    let spare = item.free.len().checked_sub(claim.want.count());
    spare.is_some_and(|spare| extra_units(item, spare, claim.extra) == claim.extra)
}

/// Whether to gather every slice for a claim that nobody is waiting for. That stops all sites from lending for
/// a while, so it is only for units that the claim must have, or for a lone device that wants much of an item.
pub fn is_worth_gathering_for(item: &Item, claim: &Claim) -> bool {
    let is_large = || {
        let share =
            (item.free.len() + Outlook::gatherable(item)) / (2 * item.deal.sites().len().max(1) as u64);
        item.open_loans_max < CROWD_LOANS && claim.want.count().saturating_add(claim.extra) > share
    };
    claim.want.count() > item.free.len() || (!can_fill(item, claim) && is_large())
}

/// How many idle units to recall, from the largest loans, although no customer has had to wait.
///
/// Once one has to, every idle loan is recalled, and no till can sell offline until it has stocked up again. Taking
/// a little from those who have most, in good time, puts that off until stock really runs out.
pub fn early_recall_units(item: &Item) -> u64 {
    let (free, Outlook { lent, dealt, .. }) = (item.free.len(), Outlook::of(item));
    let some_below = |divisor| if free < lent.idle / divisor { lent.idle / EARLY_RECALL_DIVISOR } else { 0 };
    match &item.slice {
        _ if item.recalling => 0,
        Some(slice) if slice.call.is_rationed => some_below(LOW_SLICE_DIVISOR),
        // It runs low while the item is still plentiful, and is dealt more.
        Some(_) => 0,
        // No site can recall what the root lent its tills, so that goes back to be dealt.
        None if dealt > 0 && item.idle.count > free => item.idle.count,
        None if dealt > 0 => 0,
        None => some_below(LOW_STOCK_DIVISOR),
    }
}
