//! Whether "sold out" was true.
//!
//! A till that hears it stops offering the item for good, so no later customer is counted against the store. A store
//! could end the demand for whatever it finds hard at the price of one refusal for each till, which no share of
//! refusals would show. So a single false one is a miss.
//!
//! It is false only beyond doubt: some unit had not even been asked for by the time of the answer.

use foldhash::HashMap;

use super::stock::StockHistory;
use super::{Report, Run};
use crate::timings::{Action, Answer, DeviceTimings};
use crate::workload::Harm;
use crate::world::{ItemIndex, Line};

pub(super) fn add_figures(run: &Run, stock: &StockHistory, report: &mut Report) {
    let told: Vec<_> = run.actions().filter_map(|(_, action)| action.told_sold_out).collect();
    let mut taps_s: HashMap<_, _> = told.iter().map(|&(item, _)| (item, Vec::new())).collect();
    for (item, tap_s) in first_taps(run) {
        taps_s.entry(item).and_modify(|taps_s| taps_s.push(tap_s));
    }
    taps_s.values_mut().for_each(|taps_s| taps_s.sort_unstable_by(f64::total_cmp));
    let is_false = |&&(item, told_s): &&(ItemIndex, f64)| {
        (taps_s[&item].partition_point(|&tap_s| tap_s <= told_s) as u64) < stock.opening[item.0 as usize]
    };
    report.false_sold_out = told.iter().filter(is_false).count();
    report.note("told_sold_out", told.len());
}

/// Why the run is no pass whatever its other figures are, if it is not.
pub(super) fn complaint(report: &Report) -> Option<String> {
    let count = Some(report.false_sold_out).filter(|&count| count > 0)?;
    Some(format!(
        "false_sold_out is {count}: tills stopped offering items that had units left, so the figures of refusals flatter"
    ))
}

/// For each unit that was ever sold, the tap of its first sale. A request whose fate is unknown counts as one more.
fn first_taps(run: &Run) -> Vec<(ItemIndex, f64)> {
    let mut first_s = HashMap::default();
    let mut taps = Vec::new();
    for timings in &run.devices {
        for action in &timings.actions {
            for &unit in &action.taken {
                let tap_s = first_s.entry(unit).or_insert(f64::INFINITY);
                *tap_s = action.scheduled_s.min(*tap_s);
            }
            for line in action.wanted.iter().filter(|_| is_in_doubt(run, timings, action)) {
                if let &Line::Item(item) = line {
                    taps.push((item, action.scheduled_s));
                }
            }
        }
    }
    taps.extend(first_s.into_iter().map(|((item, _), tap_s)| (item, tap_s)));
    taps
}

/// Whether a request may have taken units without the lab hearing of it.
fn is_in_doubt(run: &Run, timings: &DeviceTimings, action: &Action) -> bool {
    let was_stopped = || {
        !timings.exits.is_empty()
            || timings.spells.iter().any(|spell| {
                !matches!(run.harm(spell.cause), Harm::Isolate | Harm::Uplink | Harm::SlowDisk { .. })
            })
    };
    match action.answer {
        Answer::None => true,
        Answer::Pending | Answer::Failed => was_stopped(),
        Answer::Confirmed | Answer::Refused(_) => false,
    }
}
