//! What happened in each second: how long sales took, which seams changed their leader, and how many devices moved.
//!
//! This shows how a failover went, and whether leads stay put when nothing fails. It replaces no figure.

use std::collections::BTreeMap;

use super::arrivals::Arrival;
use super::{Arrivals, Report, Run};
use crate::world::Kind;

pub(super) fn add_figures(run: &Run, arrivals: &Arrivals, report: &mut Report) {
    let seconds = run.duration_s().ceil() as usize;
    let count = |times_s: Vec<f64>| {
        let mut counts = vec![0; seconds];
        let in_run = times_s.into_iter().filter(|at_s| (0.0..run.duration_s()).contains(at_s));
        in_run.for_each(|at_s| counts[at_s as usize] += 1);
        counts
    };
    let (leads, moves) = (count(lead_changes_s(run)), count(device_moves_s(run)));
    report.note("lead_changes", leads.iter().sum::<u64>());
    report.device_moves = moves.iter().sum();

    let describe = |second: usize| {
        let by_site = arrivals.by_site.iter().filter_map(|site| p99_in(site, second));
        let wait = by_site.max_by(|one, other| one.wait_s.total_cmp(&other.wait_s)).map_or_else(
            || "no sales".to_owned(),
            |sale| format!("{:.0} ms ({})", sale.wait_s * 1e3, sale.longest_leg.name()),
        );
        format!("{second} s: {wait}, {} leads, {} moves", leads[second], moves[second])
    };
    report.note("by_second", (0..seconds).map(describe).collect::<Vec<_>>());

    let sales = || run.actions().map(|(_, action)| action).filter(|action| action.kind == Kind::Sale);
    let confirmed = sales().filter(|sale| sale.confirmed_s.is_finite());
    report.note("sales_offered_by_second", count(sales().map(|sale| sale.scheduled_s).collect()));
    report.note(
        "sales_received_by_second",
        count(confirmed.map(|sale| sale.confirmation_received_s).collect()),
    );
}

/// The sale at the 99th percentile of those that were tapped in one second.
fn p99_in(site: &[Arrival], second: usize) -> Option<&Arrival> {
    let [from, to] = [second, second + 1].map(|at_s| site.partition_point(|it| it.tapped_s < at_s as f32));
    let mut sales: Vec<_> = site[from..to].iter().filter(|arrival| arrival.is_sale()).collect();
    let rank = (99 * sales.len()).div_ceil(100).checked_sub(1)?;
    Some(sales.select_nth_unstable_by(rank, |one, other| one.wait_s.total_cmp(&other.wait_s)).1)
}

/// Each time that a server was seen to lead a seam, and had not in its last answer. A very short spell may be missed.
fn lead_changes_s(run: &Run) -> Vec<f64> {
    let mut times_s = Vec::new();
    for server in &run.servers {
        let mut was_leading = BTreeMap::new();
        for sample in &server.samples {
            for seam in sample.status.iter().flat_map(|status| &status.seams) {
                if was_leading.insert(&seam.scope, seam.is_led_here()) == Some(false) && seam.is_led_here() {
                    times_s.push(sample.at_s);
                }
            }
        }
    }
    times_s
}

fn device_moves_s(run: &Run) -> Vec<f64> {
    let pairs = run.devices.iter().flat_map(|device| device.welcomes.windows(2));
    pairs.filter(|pair| pair[0].1 != pair[1].1).map(|pair| pair[1].0).collect()
}
