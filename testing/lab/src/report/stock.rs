//! What happened to each unit, as the answers to clients tell it: when it was sold, refunded and stranded.
//!
//! A unit is beyond reach from the moment a till confirms it until its refund counts, and for as long as it is
//! granted to a device that is cut off. Nothing here is the store's own word on what it has free.

use std::collections::BTreeMap;
use std::ops::Range;

use foldhash::{HashMap, HashMapExt};

use super::Run;
use super::run::touches;
use crate::timings::{DeviceTimings, ItemUnits, Stranded};
use crate::workload::{Cause, Harm};
use crate::world::{DeviceIndex, ItemIndex, past_sales_by_item};

/// The time that a connected till has to get a refund received. After that the refund counts all the same, or a store
/// could excuse its refusals by holding back receipts.
const REFUND_RECEIPT_S_MAX: f64 = 1.0;

pub(super) struct StockHistory<'a> {
    /// How many units of each item the past days' sales had left.
    pub opening: Vec<u64>,
    /// Each unit that was sold, and when.
    pub sales: Vec<(ItemIndex, u64, f64)>,
    /// In order of `counted_s`. A unit that two tills refunded is here once.
    pub refunds: Vec<Refund>,
    /// Units that were stranded, and for how long.
    pub strandings: Vec<(&'a ItemUnits, Range<f64>)>,
    /// How many stranded units their tills had not said that they held, just before they were cut off.
    pub unknown_to_tills: usize,
}

/// One unit that was given back.
pub(super) struct Refund {
    pub item: ItemIndex,
    pub unit: u64,
    pub received_s: f64,
    /// At its receipt, or when that was overdue.
    pub counted_s: f64,
}

impl<'a> StockHistory<'a> {
    pub fn new(run: &'a Run) -> Self {
        let mut opening: Vec<_> = run.world.catalog.items.iter().map(|item| item.stock).collect();
        for (item, count) in past_sales_by_item(&run.world) {
            opening[item.0 as usize] -= count;
        }
        let sales = run.actions().flat_map(|(_, action)| {
            let sold_s = if action.is_confirmed() { action.confirmed_s } else { action.scheduled_s };
            action.taken.iter().map(move |&(item, unit)| (item, unit, sold_s))
        });
        let stranded = run.hosts.iter().flat_map(|host| &host.stranded);
        let stranded = stranded.map(|found| ((found.device, found.cause), found)).collect();
        let (mut strandings, mut unknown_to_tills) = (Vec::new(), 0);
        for absence in run.devices.iter().flat_map(|timings| absences(run, timings, &stranded)) {
            unknown_to_tills += absence.unknown_to_till;
            strandings.extend(absence.units.iter().map(|units| (units, absence.from_s..absence.released_s)));
        }
        Self { opening, sales: sales.collect(), refunds: refunds(run), strandings, unknown_to_tills }
    }
}

fn refunds(run: &Run) -> Vec<Refund> {
    let mut refunds = HashMap::new();
    for timings in &run.devices {
        let away = run.excuses_for(timings.device, Harm::cuts_off);
        for action in timings.actions.iter().filter(|action| !action.returned.is_empty()) {
            let received_s = action.confirmation_received_s;
            let allowed = action.confirmed_s..action.confirmed_s + REFUND_RECEIPT_S_MAX;
            let is_away = touches(&away, &allowed);
            let counted_s = if is_away { received_s } else { received_s.min(allowed.end) };
            for &(sale, item, unit) in &action.returned {
                let first =
                    refunds.entry((sale, item, unit)).or_insert(Refund { item, unit, received_s, counted_s });
                first.received_s = first.received_s.min(received_s);
                first.counted_s = first.counted_s.min(counted_s);
            }
        }
    }
    let mut refunds: Vec<_> = refunds.into_values().collect();
    refunds.sort_unstable_by(|one, other| one.counted_s.total_cmp(&other.counted_s));
    refunds
}

/// One stretch for which a device's rights were stranded.
struct Absence<'a> {
    units: &'a [ItemUnits],
    /// How many of those the device had not said that it held.
    unknown_to_till: usize,
    from_s: f64,
    back_s: f64,
    /// When they could be had again: never, if the device lost its disk.
    released_s: f64,
}

fn has(all: &[ItemUnits], item: ItemIndex, unit: u64) -> bool {
    all.iter().any(|(other, units)| *other == item && units.contains(&unit))
}

/// A device's spells of being cut off. Where they overlap, the first one's holdings stand for all.
///
/// The servers' word on what it held counts. Its own, from just before, does where they could not be asked in time.
fn absences<'a>(
    run: &Run,
    timings: &'a DeviceTimings,
    stranded: &BTreeMap<(DeviceIndex, Cause), &'a Stranded>,
) -> Vec<Absence<'a>> {
    let mut absences = Vec::<Absence>::new();
    for spell in timings.spells.iter().filter(|spell| run.harm(spell.cause).cuts_off()) {
        let released_s = if run.harm(spell.cause).loses_data() { f64::INFINITY } else { spell.until_s };
        match (absences.last_mut(), &spell.holdings) {
            (Some(last), _) if spell.from_s <= last.back_s => {
                (last.back_s, last.released_s) =
                    (last.back_s.max(spell.until_s), last.released_s.max(released_s));
            }
            (_, Some(held)) => {
                let (units, from_s) = match stranded.get(&(timings.device, spell.cause)) {
                    Some(found) => {
                        (found.holders.get(&held.holder).map_or(&[][..], Vec::as_slice), spell.from_s)
                    }
                    None => (&held.units[..], held.at_s),
                };
                let each = units.iter().flat_map(|(item, units)| units.clone().map(|unit| (*item, unit)));
                let unknown_to_till = each.filter(|&(item, unit)| !has(&held.units, item, unit)).count();
                absences.push(Absence { units, unknown_to_till, from_s, back_s: spell.until_s, released_s });
            }
            (_, None) => {}
        }
    }
    absences
}
