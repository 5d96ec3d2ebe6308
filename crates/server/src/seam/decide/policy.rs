//! How much a device gets beyond what it needs now, how much a site is dealt, and when either is taken back.
//!
//! Nothing here can oversell. A generous policy lets the first tills sell offline and leaves the rest with
//! nothing; a mean one sends every sale to the seam. `examples/grant_policy.rs` measures this one, and
//! `journal/grant-policy.md` and `journal/dealing-stock.md` have its rivals.

use seamline_core::rights::*;
use seamline_core::{Scope, knob};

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
    let loans = item.open_loans_max as f64;
    let mut share = (spare as f64 / (loans / knob!("SH", 2) + 2.0).floor()) as u64;
    if knob!("FAIR", 0) > 0.0 {
        share = share.max(
            (knob!("FAIR", 0) * (spare + item.idle.count) as f64 / (loans + 8.0) + knob!("RD", 0))
                .min(spare as f64 / knob!("FD", 8)) as u64,
        );
    }
    let is_reserve = Outlook::of(item).dealt > 0
        && (item.idle.count as f64 > spare as f64 * knob!("RI", 0.5)
            || (knob!("AR", 0) > 0.0 && rationed(item) as f64 >= knob!("AR", 0)));
    if (item.recalling && knob!("XR", 0) == 0.0) || is_reserve { 0 } else { asked.min(share) }
}

pub fn is_worth_gathering_for(item: &Item, claim: &Claim) -> bool {
    let (want, all) = (claim.want.count(), item.free.len() + Outlook::gatherable(item));
    let is_large =
        || want.saturating_add(claim.extra).saturating_mul(2 * item.deal.sites().len() as u64) > all;
    want > item.free.len() || (!can_fill(item, claim) && is_large() && item.open_loans_max < 16)
}

fn active(item: &Item) -> usize {
    match &item.deal {
        Deal::Even { .. } => 1,
        Deal::Listed(slices) => {
            slices.values().filter(|slice| slice.reply.sequence > 0 && !slice.is_gathered()).count().max(1)
        }
    }
}

fn rationed(item: &Item) -> usize {
    match &item.deal {
        Deal::Listed(s) => s.values().filter(|s| s.call.is_rationed).count(),
        _ => 0,
    }
}

fn ration(item: &Item) -> u64 {
    (knob!("K", 4) * item.free.len() as f64 / active(item) as f64) as u64
}

pub fn deal(item: &Item, sites: usize, reply: &Reply, sequence: u64) -> Option<(u64, Call)> {
    let most = (knob!("D", 1) * item.free.len() as f64 / sites as f64) as u64;
    if item.seated
        || (item.recalling && (knob!("DR", 0) == 0.0 || Outlook::of(item).dealt == 0))
        || most < knob!("MIN", 2) as u64
    {
        return None;
    }
    let (held, ration) = (reply.free + reply.totals.idle, ration(item));
    let count = most.min(ration.saturating_sub(held));
    if count == most {
        return Some((count, Call::to_lend(sequence, count)));
    }
    let low_units = ((held + count) as f64 * knob!("LOW", 0.75)) as u64;
    Some((count, Call { sequence, low_units: Some(low_units), is_rationed: true, recall_units: 0 }))
}

pub fn surpluses(item: &Item, sites: usize) -> Vec<(Scope, u64)> {
    let Deal::Listed(slices) = &item.deal else { return Vec::new() };
    let floor = knob!("GM", 4);
    let (ration, even) = (ration(item) as f64, item.free.len() as f64 / sites as f64);
    let surplus = |(&site, slice): (&Scope, &Slice)| {
        let low = slice.call.low_units.filter(|_| !slice.has_reply())? as f64;
        match slice.call.is_rationed {
            true => {
                (low > knob!("GR", 3) * ration + floor).then_some((site, (low * knob!("GF", 0.5)) as u64))
            }
            false => (low > knob!("G", 4) * even + floor).then_some((site, 0)),
        }
    };
    slices.iter().filter_map(surplus).collect()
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
    let outlook = Outlook::of(item);
    if item.recalling || item.slice.as_ref().is_some_and(|slice| !slice.call.is_rationed) {
        return 0;
    }
    if outlook.dealt > 0 {
        return if item.idle.count as f64 > item.free.len() as f64 * knob!("RR", 2)
            || (knob!("AR", 0) > 0.0 && rationed(item) as f64 >= knob!("AR", 0))
        {
            item.idle.count
        } else {
            0
        };
    }
    let idle = outlook.lent.idle as f64;
    let low = if item.slice.is_some() { knob!("SL", 8) } else { knob!("L", 16) };
    if (item.free.len() as f64) < idle / low { (idle / knob!("ER", 8)).ceil() as u64 } else { 0 }
}

/// How many units to deal to one of so many sites: an even share of half of what is free beyond the reserve.
///
/// The other half goes to the sites that turn out to need it. Dealing stops well above the level at which slices
/// are gathered, so an item does not swing between the two.
pub fn slice_units(item: &Item, sites: usize) -> u64 {
    let surplus = item.free.len();
    let share = surplus.checked_div(2 * sites as u64).unwrap_or(0);
    if item.seated || item.recalling || share < SLICE_UNITS_MIN { 0 } else { share }
}
