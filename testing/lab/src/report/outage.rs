//! The figures of an *outage*: a fault that stops every host of some site.

use std::ops::Range;

use super::arrivals::{first_sightings, timed_gates};
use super::figures::Figure;
use super::{Arrivals, Report, Run, percentile_ms, worst};
use crate::timings::Action;
use crate::workload::{Fault, Harm};
use crate::world::{ActionId, Kind, Node};

/// Receipts are judged in spans of this length, so that a long outage does not hide its first seconds.
const SPAN_S: f64 = 5.0;
/// The other sites may take this long to elect leaders. `fault_window_p99_ms` covers that.
const ELECTION_S: f64 = 5.0;

pub(super) fn add_figures(run: &Run, arrivals: &Arrivals, report: &mut Report) {
    let (mut receipts_ms, mut others_ms, mut visible_s) = (Vec::new(), Vec::new(), Vec::new());
    for (fault, struck) in run.world.workload.faults.iter().zip(run.targets()) {
        let (dark, others) = dark_and_other_sites(run, fault, struck);
        if dark.is_empty() {
            continue;
        }
        let outage = fault.at_s..fault.until_s(run.duration_s());
        for site in dark {
            let sales = sales_in(run, arrivals, site, &outage);
            receipts_ms.push(worst_receipt_p99_ms(&sales, &outage));
            visible_s.push(
                last_seen_s(run, site, &sales)
                    .filter(|_| outage.end.is_finite())
                    .map(|at_s| at_s - outage.end),
            );
        }
        let settled = outage.start + ELECTION_S..outage.end.min(run.duration_s());
        others_ms.extend(others.into_iter().map(|site| arrivals.worst_span_at(site, &settled)));
    }
    report.outage_receipt_p99_ms = Figure(worst(receipts_ms));
    report.other_regions_p99_ms = Figure(worst(others_ms));
    report.outage_visible_s = Figure(worst(visible_s).map(|wait_s| wait_s.max(0.0)));
    report.hosted_fault_window_p99_ms = Figure(hosted_fault_window_p99_ms(run, arrivals));
}

/// The sites all of whose hosts a fault stops, and the rest.
fn dark_and_other_sites(run: &Run, fault: &Fault, struck: &[Node]) -> (Vec<usize>, Vec<usize>) {
    let stops = fault.harm.kills() || matches!(fault.harm, Harm::Pause | Harm::Isolate);
    let sites = &run.world.fleet.sites;
    let is_struck = |site: usize| sites[site].hosts.iter().all(|&it| struck.contains(&Node::Server(it)));
    (0..sites.len()).partition(|&site| stops && is_struck(site))
}

/// The fault windows without the sites of each one's outage, whose sales can reach no gate until it ends.
fn hosted_fault_window_p99_ms(run: &Run, arrivals: &Arrivals) -> Option<f64> {
    let faults = run.world.workload.faults.iter().zip(run.targets());
    let on_servers = faults.filter(|(fault, _)| fault.target.is_server());
    worst(on_servers.zip(run.fault_windows()).flat_map(|((fault, struck), window)| {
        let window = window.start..window.end.min(run.duration_s());
        let (_, hosted) = dark_and_other_sites(run, fault, struck);
        hosted.into_iter().map(move |site| arrivals.worst_span_at(site, &window))
    }))
}

/// The sales and scans that a site's devices confirmed in an outage, or that it caught without a receipt.
fn sales_in<'a>(
    run: &'a Run,
    arrivals: &Arrivals,
    site: usize,
    outage: &Range<f64>,
) -> Vec<(ActionId, &'a Action)> {
    let counts = |(id, action): &(ActionId, &Action)| {
        matches!(action.kind, Kind::Sale | Kind::Scan)
            && run.world.fleet[id.device].site.0 == site
            && action.confirmed_s < outage.end
            && action.confirmation_received_s > outage.start
            && !arrivals.is_excused(id.device, &(action.confirmed_s..action.confirmed_s + SPAN_S))
    };
    run.actions().filter(counts).collect()
}

fn worst_receipt_p99_ms(sales: &[(ActionId, &Action)], outage: &Range<f64>) -> Option<f64> {
    let span_of = |action: &Action| ((action.confirmed_s - outage.start).max(0.0) / SPAN_S) as usize;
    let in_span = |span| {
        let sales = sales.iter().filter(|(_, action)| span_of(action) == span);
        percentile_ms(sales.map(|(_, action)| action.confirmation_received_s - action.confirmed_s), 0.99)
    };
    worst((0..=sales.iter().map(|(_, action)| span_of(action)).max()?).map(in_span))
}

/// When the last of these showed at the last timed gate of their site.
fn last_seen_s(run: &Run, site: usize, sales: &[(ActionId, &Action)]) -> Option<f64> {
    worst(timed_gates(run, site).into_iter().map(|gate| {
        let seen = first_sightings(run, gate);
        let owed = sales.iter().filter(|(id, action)| id.device != gate && action.other_site.is_none());
        worst(owed.map(|(id, _)| Some(seen.get(id).map_or(f64::INFINITY, |&at_s| at_s.into()))))
    }))
}
