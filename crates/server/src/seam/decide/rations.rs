//! How much of one of the root's items each site is dealt, so that all sites run out of it together.
//!
//! A sale that the root must decide is a slow one, so sites keep their slices to the end. The root cannot see how
//! fast each sells, and need not: it keeps part of what is left, and deals from that to whoever asks. No site may
//! hold more than a *ration*, which shrinks with the root's part. One that sells fast asks often. One that sells too
//! slowly to keep up with its shrinking ration is gathered. Nothing here can oversell.

use seamline_core::Scope;
use seamline_core::rights::{Call, Deal, Item, Reply, Slice};

/// A smaller first deal would cost the root more decisions than it saves.
const FIRST_UNITS_MIN: u64 = 4;
/// With less than this for each site, the root sells the rest itself.
const DEAL_UNITS_MIN: u64 = 2;
/// A deal is an even share of what the root has, as if there were so many more sites. With few, it would be most of it.
const SPARE_SHARES: u64 = 3;
/// The sites that sell an item, with their tills, may hold so many times what the root has free.
const RATION_FACTOR: u64 = 4;
/// A rationed site is gathered when it holds so many rations.
const SURPLUS_RATIONS: u64 = 3;
/// Any other is when it has so many even shares of what the root has.
const SURPLUS_SHARES: u64 = 2;
/// A surplus this small is not worth a gathering.
const SURPLUS_UNITS_MIN: u64 = 4;

/// How many units of a new item to deal to each of so many sites: an even share of half.
pub fn first_units(item: &Item, sites: usize) -> u64 {
    let share = item.free.len().checked_div(2 * sites as u64).unwrap_or(0);
    if item.seated || share < FIRST_UNITS_MIN { 0 } else { share }
}

/// How many more units to deal to a site that has asked, and the call to go with them. None if it is to get no answer.
pub fn next_deal(item: &Item, sites: usize, asked: &Reply, sequence: u64) -> Option<(u64, Call)> {
    let share = item.free.len() / (sites as u64 + SPARE_SHARES);
    // What has been gathered for a waiting customer must not be dealt again.
    let is_awaited = item.recalling && !item.deal.sites().into_iter().any(|site| item.deal.lets_lend(site));
    if item.seated || item.last_units.is_some() || is_awaited || share < DEAL_UNITS_MIN {
        return None;
    }
    let held = asked.free.saturating_add(asked.totals.idle);
    Some(match ration(item).saturating_sub(held) {
        room if room >= share => (share, Call::to_lend(sequence, share)),
        room => (room, Call::to_ration(sequence, held + room)),
    })
}

/// The sites to gather because they hold too much, each with how many units to recall from its tills.
///
/// A site that has not asked for more still has the units at which it was told to.
pub fn surpluses(item: &Item, sites: usize) -> Vec<(Scope, u64)> {
    let Deal::Listed(slices) = &item.deal else { return Vec::new() };
    let (share, ration) = (item.free.len() / sites.max(1) as u64, ration(item));
    let surplus = |(&site, slice): (&Scope, &Slice)| {
        let held = slice.call.low_units.filter(|_| !slice.has_reply())?;
        let (allowed, recall_units) = if slice.call.is_rationed {
            (ration.saturating_mul(SURPLUS_RATIONS), held / 2)
        } else {
            (share * SURPLUS_SHARES, 0)
        };
        (held.saturating_sub(allowed) > SURPLUS_UNITS_MIN).then_some((site, recall_units))
    };
    slices.iter().filter_map(surplus).collect()
}

/// Only the sites that have asked for more count, so one that sells an item alone may have most of it.
fn ration(item: &Item) -> u64 {
    let is_selling = |slice: &&Slice| slice.reply.sequence > 0 && !slice.is_gathered();
    let sellers =
        if let Deal::Listed(slices) = &item.deal { slices.values().filter(is_selling).count() } else { 0 };
    RATION_FACTOR * item.free.len() / sellers.max(1) as u64
}
