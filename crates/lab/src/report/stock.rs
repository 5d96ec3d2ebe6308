//! How many units of each item were beyond reach at each moment, as the answers to clients tell it.
//!
//! This is what makes a refusal false or true. A unit is beyond reach from the moment a till confirms it until
//! a refund of it has a receipt, and for as long as it is granted to a device that is cut off.

use std::collections::BTreeMap;
use std::ops::Range;

use foldhash::{HashMap, HashMapExt};

use super::Run;
use crate::timings::{Action, DeviceTimings, ItemUnits, Stranded};
use crate::workload::Cause;
use crate::world::{Catalog, DeviceIndex, ItemIndex, Line};

pub(super) struct StockHistory<'a> {
    catalog: &'a Catalog,
    /// For each line that could be asked for, the spans of time in which nothing was left for it, in order.
    exhausted: HashMap<Line, Vec<Range<f64>>>,
    /// How many stranded units their tills had not said that they held, just before they were cut off.
    pub unknown_to_tills: usize,
}

/// Changes to the number of units beyond reach, each with its time.
type Changes = HashMap<Line, Vec<(f64, i64)>>;

impl<'a> StockHistory<'a> {
    /// Counts sold units, and stranded ones too if asked.
    pub fn new(run: &'a Run, counts_stranded: bool) -> Self {
        let catalog = &run.world.catalog;
        let mut changes = Changes::new();
        let mut change = |item: ItemIndex, at_s: f64, units: i64| {
            let section = catalog[item].seat.map(|(section, _)| Line::AnySeat(section));
            for line in section.into_iter().chain([Line::Item(item)]) {
                changes.entry(line).or_default().push((at_s, units));
            }
        };
        for loader in run.world.fleet.devices_where(|device| device.job == crate::world::Job::Loader) {
            for (item, count) in crate::world::past_sales(&run.world, loader) {
                change(item, f64::NEG_INFINITY, count as i64);
            }
        }
        let stranded = run.hosts.iter().flat_map(|host| &host.stranded);
        let stranded = stranded.map(|found| ((found.device, found.cause), found)).collect();
        let (mut returns, mut unknown_to_tills) = (HashMap::new(), 0);
        for timings in &run.devices {
            let absences = if counts_stranded { absences(run, timings, &stranded) } else { Vec::new() };
            for absence in &absences {
                unknown_to_tills += absence.unknown_to_till;
                for (item, units) in absence.units {
                    change(*item, absence.from_s, (units.end - units.start) as i64);
                    change(*item, absence.released_s, -((units.end - units.start) as i64));
                }
            }
            for action in &timings.actions {
                for &(item, unit) in &action.taken {
                    change(item, action.confirmed_s, 1);
                    // A unit that is both sold and stranded is beyond reach only once.
                    if let Some(absence) = absences.iter().find(|absence| absence.strands(action, item, unit))
                    {
                        change(item, action.confirmed_s.max(absence.from_s), -1);
                        change(item, absence.released_s, 1);
                    }
                }
                for &unit in &action.returned {
                    let returned_s = returns.entry(unit).or_insert(f64::INFINITY);
                    *returned_s = action.confirmation_received_s.min(*returned_s);
                }
            }
        }
        returns.into_iter().for_each(|((_, item, _), at_s)| change(item, at_s, -1));
        let exhausted = changes
            .into_iter()
            .map(|(line, changes)| (line, exhausted_spans(changes, catalog.stock_of(line))));
        Self { catalog, exhausted: exhausted.collect(), unknown_to_tills }
    }

    /// Whether there was a unit for a line throughout a span of time.
    pub fn was_available(&self, line: Line, span: Range<f64>) -> bool {
        let mut exhausted = self.exhausted.get(&line).into_iter().flatten();
        self.catalog.stock_of(line) > 0 && !exhausted.any(|gone| super::run::overlap(gone, &span))
    }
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

impl Absence<'_> {
    /// Whether a unit that the device sold is among the stranded ones, since its sale had not arrived.
    fn strands(&self, sale: &Action, item: ItemIndex, unit: u64) -> bool {
        sale.confirmed_s < self.back_s
            && self.from_s < sale.confirmation_received_s
            && has(self.units, item, unit)
    }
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

fn exhausted_spans(mut changes: Vec<(f64, i64)>, stock: u64) -> Vec<Range<f64>> {
    changes.sort_by(|one, other| one.0.total_cmp(&other.0));
    let mut spans = Vec::<Range<f64>>::new();
    let mut left = stock as i64;
    for moment in changes.chunk_by(|one, other| one.0 == other.0) {
        let (at_s, had_some) = (moment[0].0, left > 0);
        left -= moment.iter().map(|(_, units)| units).sum::<i64>();
        match spans.last_mut() {
            _ if had_some && left <= 0 => spans.push(at_s..f64::INFINITY),
            Some(span) if !had_some && left > 0 => span.end = at_s,
            _ => {}
        }
    }
    spans
}
