//! How many units of each item were beyond reach at each moment, as the clients' own answers tell it.
//!
//! This is what makes a refusal false or true. A unit is beyond reach from the moment a till confirms it until
//! a refund of it has a receipt, and for as long as it is with a device that is cut off.

use std::ops::Range;

use foldhash::{HashMap, HashMapExt};

use super::Run;
use crate::timings::DeviceTimings;
use crate::world::{Catalog, ItemIndex, Line};

pub(super) struct StockHistory<'a> {
    catalog: &'a Catalog,
    /// For each line that could be asked for, the spans of time in which nothing was left for it, in order.
    exhausted: HashMap<Line, Vec<Range<f64>>>,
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
        let mut returns = HashMap::new();
        for timings in &run.devices {
            let absences = if counts_stranded { absences(run, timings) } else { Vec::new() };
            for absence in &absences {
                for &(item, count) in absence.units {
                    change(item, absence.asked_s, count as i64);
                    change(item, absence.released_s, -(count as i64));
                }
            }
            for action in &timings.actions {
                // What a device sells while it is cut off is already counted, among what it held.
                let absence = absences.iter().find(|absence| absence.covers(action.confirmed_s));
                let sold_s = absence.map_or(action.confirmed_s, |absence| absence.released_s);
                action.taken.iter().for_each(|&item| change(item, sold_s, 1));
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
        Self { catalog, exhausted: exhausted.collect() }
    }

    /// Whether there was a unit for a line throughout a span of time.
    pub fn was_available(&self, line: Line, span: Range<f64>) -> bool {
        let mut exhausted = self.exhausted.get(&line).into_iter().flatten();
        self.catalog.stock_of(line) > 0 && !exhausted.any(|gone| super::run::overlap(gone, &span))
    }
}

/// One stretch for which a device's rights were stranded.
struct Absence<'a> {
    units: &'a [(ItemIndex, u64)],
    asked_s: f64,
    back_s: f64,
    /// When they could be had again: never, if the device lost its disk.
    released_s: f64,
}

impl Absence<'_> {
    fn covers(&self, at_s: f64) -> bool {
        self.asked_s < at_s && at_s < self.back_s
    }
}

/// A device's spells of being cut off. Where they overlap, the first one's holdings stand for all.
fn absences<'a>(run: &Run, timings: &'a DeviceTimings) -> Vec<Absence<'a>> {
    let mut absences = Vec::<Absence>::new();
    for spell in timings.spells.iter().filter(|spell| run.harm(spell.cause).cuts_off()) {
        let released_s = if run.harm(spell.cause).loses_data() { f64::INFINITY } else { spell.until_s };
        match (absences.last_mut(), &spell.holdings) {
            (Some(last), _) if spell.from_s <= last.back_s => {
                (last.back_s, last.released_s) =
                    (last.back_s.max(spell.until_s), last.released_s.max(released_s));
            }
            (_, Some(held)) => absences.push(Absence {
                units: &held.units,
                asked_s: held.at_s,
                back_s: spell.until_s,
                released_s,
            }),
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
