//! Whether the times are the store's or the machine's: servers that waited for a core, and a proxy that was late.

use std::ops::Range;

use super::cost::growth;
use super::figures::Figure;
use super::{Report, Run, worst};
use crate::cluster::ServerTimings;
use crate::machine::Starvation;
use crate::network::Lateness;

/// A run in which some server was starved for more of its time than this is never a pass.
const STARVED_SHARE_MAX: f64 = 0.05;

pub(super) fn add_figures(run: &Run, report: &mut Report) {
    let traffic = 0.0..run.duration_s();
    report.server_starved_share = Figure(starved_share(run, &traffic));
    for server in &run.servers {
        let id = server.server.id();
        report
            .note_figure(&format!("server_{id}_queued_share"), share(server, |lost| lost.queued_s, &traffic));
        report
            .note_figure(&format!("server_{id}_stolen_share"), share(server, |lost| lost.stolen_s, &traffic));
    }
    report.note_figure("proxy_late_p50_ms", proxy_lateness_ms(run, 0.5, &traffic));
    report.note_figure("proxy_late_p99_ms", proxy_lateness_ms(run, 0.99, &traffic));
    let seconds = (0..run.duration_s().ceil() as u32).map(f64::from);
    let by_second = seconds.map(|second| proxy_lateness_ms(run, 0.99, &(second..second + 1.0)));
    report.note_figure("proxy_late_worst_second_p99_ms", worst(by_second));
}

/// Why the run is no pass whatever its other figures are, if it is not.
pub(super) fn complaint(report: &Report) -> Option<String> {
    let share = report.server_starved_share.0.filter(|&share| share > STARVED_SHARE_MAX)?;
    Some(format!(
        "server_starved_share is {share:.4}, over {STARVED_SHARE_MAX}, so the times are the machine's: \
         give the servers more with --server-cores or --server-hosts"
    ))
}

/// The worst server's share of a span in which it was ready but had no core.
pub(super) fn starved_share(run: &Run, span: &Range<f64>) -> Option<f64> {
    worst(run.servers.iter().map(|server| share(server, Starvation::total_s, span)))
}

/// A percentile of the lateness of the worst host's proxy, over the samples that end within a span.
pub(super) fn proxy_lateness_ms(run: &Run, share: f64, span: &Range<f64>) -> Option<f64> {
    worst(run.hosts.iter().map(|host| {
        let samples = host.samples.iter().filter(|sample| span.contains(&sample.at_s));
        Lateness::sum(samples.map(|sample| &sample.proxy_lateness)).percentile_ms(share)
    }))
}

pub(super) fn share(server: &ServerTimings, lost_s: fn(Starvation) -> f64, span: &Range<f64>) -> Option<f64> {
    let totals = server.samples.iter().filter_map(|sample| Some((sample.at_s, lost_s(sample.starvation?))));
    Some((growth(totals, span)? / (span.end - span.start)).min(1.0))
}
