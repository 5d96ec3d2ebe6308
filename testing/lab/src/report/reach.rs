//! When each unit was within a customer's reach. This is what makes a refusal true or false.

use std::ops::Range;

use foldhash::{HashMap, HashSet};
use rayon::prelude::*;

use super::stock::StockHistory;
use crate::world::{Catalog, ItemIndex, Line};

const ALWAYS: Range<f64> = f64::NEG_INFINITY..f64::INFINITY;

/// What puts a unit beyond reach. The figures differ in that.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Counting {
    /// Being sold, until a refund has its receipt.
    Sold,
    /// That, or being stranded.
    SoldOrStranded,
    /// The same, but a refund counts once its receipt is overdue.
    WithOverdueRefunds,
}

/// The spans of time in which there were units for some lines.
pub(super) struct Reach {
    lines: HashMap<Line, Spans>,
    /// Each refunded unit's item, and the time from the refund until the unit was next sold or stranded.
    pub after_refunds: Vec<(ItemIndex, Range<f64>)>,
}

#[derive(Default)]
struct Spans {
    /// The start of each span for which one unit was there, in order, with the latest end of any span so far.
    of_one_unit: Vec<(f64, f64)>,
    /// The spans in which there was some unit, in order.
    of_any_unit: Vec<Range<f64>>,
}

/// Steps of the same moment are taken in this order, so that a unit is never within reach for no time at all.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    Taken,
    Released,
    Refunded,
}

struct Event {
    item: ItemIndex,
    unit: u64,
    at_s: f64,
    step: Step,
}

impl Reach {
    /// Works out only the lines that are named, which are the only ones that may be asked about.
    pub fn new(catalog: &Catalog, stock: &StockHistory, lines: &HashSet<Line>, counting: Counting) -> Self {
        let items_of = |line: Line| match line {
            Line::Item(item) => vec![item],
            Line::AnySeat(section) => catalog.sections[section as usize].seats.clone(),
        };
        let mut spans: HashMap<_, _> =
            lines.iter().flat_map(|&line| items_of(line)).map(|item| (item, Vec::new())).collect();
        let mut untouched = stock.opening.clone();
        let mut after_refunds = Vec::new();
        let events = events(stock, counting, |item| spans.contains_key(&item));
        for of_unit in events.chunk_by(|one, other| (one.item, one.unit) == (other.item, other.unit)) {
            let item = of_unit[0].item;
            untouched[item.0 as usize] = untouched[item.0 as usize].saturating_sub(1);
            follow_unit(of_unit, spans.entry(item).or_default(), &mut after_refunds);
        }
        let of_line = |&line: &Line| {
            let each = items_of(line).into_iter().flat_map(|item| {
                spans[&item].iter().cloned().chain((untouched[item.0 as usize] > 0).then_some(ALWAYS))
            });
            (line, Spans::new(each.collect()))
        };
        Self { lines: lines.iter().map(of_line).collect(), after_refunds }
    }

    /// Whether at each moment of a span there was some unit for each line.
    pub fn had_some(&self, lines: &[Line], span: &Range<f64>) -> bool {
        lines.iter().all(|line| {
            let spans = &self.lines[line].of_any_unit;
            let begun = spans.partition_point(|there| there.start <= span.start);
            spans[..begun].last().is_some_and(|there| span.end < there.end)
        })
    }

    /// Whether for each line one and the same unit was there throughout a span.
    pub fn had_one(&self, lines: &[Line], span: &Range<f64>) -> bool {
        lines.iter().all(|line| {
            let spans = &self.lines[line].of_one_unit;
            let begun = spans.partition_point(|&(start_s, _)| start_s <= span.start);
            spans[..begun].last().is_some_and(|&(_, end_s)| span.end < end_s)
        })
    }
}

/// All that happened to the units of some items, by unit and then by time.
fn events(stock: &StockHistory, counting: Counting, is_wanted: impl Fn(ItemIndex) -> bool) -> Vec<Event> {
    let sales = stock.sales.iter().map(|&(item, unit, at_s)| Event { item, unit, at_s, step: Step::Taken });
    let refunds = stock.refunds.iter().map(|refund| {
        let at_s =
            if counting == Counting::WithOverdueRefunds { refund.counted_s } else { refund.received_s };
        Event { item: refund.item, unit: refund.unit, at_s, step: Step::Refunded }
    });
    let mut events: Vec<_> = sales.chain(refunds).filter(|event| is_wanted(event.item)).collect();
    for &(&(item, ref units), ref span) in &stock.strandings {
        if counting != Counting::Sold && is_wanted(item) {
            for (at_s, step) in [(span.start, Step::Taken), (span.end, Step::Released)] {
                events.extend(units.clone().map(|unit| Event { item, unit, at_s, step }));
            }
        }
    }
    events.retain(|event| event.at_s < f64::INFINITY);
    events.par_sort_unstable_by(|one, other| {
        let by_unit = (one.item, one.unit).cmp(&(other.item, other.unit));
        by_unit.then(one.at_s.total_cmp(&other.at_s)).then(one.step.cmp(&other.step))
    });
    events
}

/// Adds the spans in which one unit was within reach. It may be both sold and stranded, or be sold again before the
/// lab hears of its refund's receipt, so the reasons for which it is beyond reach are counted.
fn follow_unit(
    events: &[Event],
    spans: &mut Vec<Range<f64>>,
    after_refunds: &mut Vec<(ItemIndex, Range<f64>)>,
) {
    if events[0].at_s > ALWAYS.start {
        spans.push(ALWAYS.start..events[0].at_s);
    }
    let mut reasons = 0;
    for (index, event) in events.iter().enumerate() {
        reasons += if event.step == Step::Taken { 1 } else { -1 };
        let next_s = events.get(index + 1).map_or(ALWAYS.end, |next| next.at_s);
        let within_reach = event.at_s..if reasons > 0 { event.at_s } else { next_s };
        if event.step == Step::Refunded {
            after_refunds.push((event.item, within_reach.clone()));
        }
        if !within_reach.is_empty() {
            spans.push(within_reach);
        }
    }
}

impl Spans {
    fn new(mut each: Vec<Range<f64>>) -> Self {
        each.sort_unstable_by(|one, other| one.start.total_cmp(&other.start));
        let mut spans = Self::default();
        let mut latest_end_s = f64::NEG_INFINITY;
        for span in each {
            latest_end_s = latest_end_s.max(span.end);
            spans.of_one_unit.push((span.start, latest_end_s));
            match spans.of_any_unit.last_mut() {
                Some(last) if span.start <= last.end => last.end = latest_end_s,
                _ => spans.of_any_unit.push(span),
            }
        }
        spans
    }
}
