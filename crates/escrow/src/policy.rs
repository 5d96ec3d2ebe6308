//! How much a device gets beyond what it needs now, how much a site is dealt, and when either is taken back.
//!
//! Nothing here can oversell. A generous policy lets the first tills sell offline and leaves the rest with
//! nothing; a mean one sends every sale to the seam.
//! `journal/grant-policy.md` and `journal/dealing-stock.md` compare this one with its rivals.

use seamline_core::rights::{Claim, Item};

use super::dealing::Outlook;

/// Rights are recalled early when what is free is less than this fraction of what is idle.
const LOW_STOCK_DIVISOR: u64 = 16;
/// And then this fraction of what is idle is recalled.
const EARLY_RECALL_DIVISOR: u64 = 8;
/// A smaller slice would cost the root more decisions than it saves.
const SLICE_UNITS_MIN: u64 = 4;

/// How many of the `asked` extra units to grant. `spare` is what is free besides the units wanted outright.
///
/// A lone till may have half. In a crowd, each may have twice an even share, which comes to nothing once there
/// are fewer free units than half the loans: the last units go to waiting customers, exactly as they ask.
/// A recall closes the loans but does not send the crowd away, so it is reckoned at its largest.
pub fn extra_units(item: &Item, spare: u64, asked: u64) -> u64 {
    if item.recalling { 0 } else { asked.min(spare / (item.open_loans_max / 2 + 2)) }
}

/// Whether a claim for a count would get all that it asks for, extra units included.
pub fn can_fill(item: &Item, claim: &Claim) -> bool {
    let spare = item.free.len().checked_sub(claim.want.count());
    spare.is_some_and(|spare| extra_units(item, spare, claim.extra) == claim.extra)
}

/// How many idle units to recall, from the largest loans, although the customer who just asked was served.
///
/// Once a customer has to wait, every idle loan is recalled, and no till can sell offline until it has stocked
/// up again. Taking a little from those who have most, in good time, puts that off until stock really runs out.
pub fn early_recall_units(item: &Item) -> u64 {
    let idle = Outlook::of(item).lent.idle;
    // A slice runs low while the item is still plentiful, so that is for the root to judge.
    let is_low = item.slice.is_none() && item.free.len() < idle / LOW_STOCK_DIVISOR;
    if is_low && !item.recalling { idle / EARLY_RECALL_DIVISOR } else { 0 }
}

/// How many units to deal to one of so many sites: an even share of half of what is free beyond the reserve.
///
/// The other half goes to the sites that turn out to need it. Dealing stops well above the level at which slices
/// are gathered, so an item does not swing between the two.
pub fn slice_units(item: &Item, sites: usize) -> u64 {
    let surplus = item.free.len().saturating_sub(reserve_units(item, sites));
    let share = surplus.checked_div(2 * sites as u64).unwrap_or(0);
    if item.seated || item.recalling || share < SLICE_UNITS_MIN { 0 } else { share }
}

/// Whether it is time to gather an item's slices, although nobody has had to wait yet.
pub fn is_reserve_low(item: &Item, sites: usize) -> bool {
    item.free.len() < reserve_units(item, sites)
}

/// What the root keeps for the claims that sites pass on. With as much free as is idle, [`extra_units`] still
/// gives a till twice the average loan.
fn reserve_units(item: &Item, sites: usize) -> u64 {
    sites as u64 * SLICE_UNITS_MIN + Outlook::of(item).lent.idle
}
