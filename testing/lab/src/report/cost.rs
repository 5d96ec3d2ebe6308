//! What the run cost: CPU, memory, metadata and Raft entries.

use std::ops::Range;

use super::figures::Figure;
use super::{Report, Run, percentile, ratio, worst};
use crate::cluster::{ServerTimings, Status};
use crate::machine::DISK_FULL_METHOD;
use crate::timings::HostSample;
use crate::workload::Harm;
use crate::world::{Kind, Node, ROOT};

const BYTES_PER_MB: f64 = (1 << 20) as f64;
/// A flash sale's claims and returns are still being decided for a moment after its last request.
const FLASH_TAIL_S: f64 = 1.0;
/// How many exits are described. All are counted.
const EXITS_SHOWN_MAX: usize = 10;

type Counter = fn(&Status) -> u64;

pub(super) fn add_figures(run: &Run, report: &mut Report) {
    add_cpu(run, report);
    add_metadata(run, report);
    add_exits(run, report);
    report.server_rss_mb = Figure(worst(
        run.servers.iter().map(|server| Some(server.peak_resident_bytes as f64 / BYTES_PER_MB)),
    ));
    let handhelds = run.devices.iter().filter(|timings| run.world.fleet[timings.device].is_handheld());
    let device_mb = handhelds.filter_map(|timings| Some(timings.proportional_bytes? as f64 / BYTES_PER_MB));
    report.device_pss_mb = Figure(percentile(device_mb.clone(), 0.5));
    report.note_figure("device_pss_max_mb", percentile(device_mb, 1.0));
    let flashes = 0..run.world.workload.flashes.len();
    let entries: Option<Vec<_>> = flashes.map(|flash| flash_entries(run, flash)).collect();
    report.flash_seam_entries = Figure(entries.and_then(|entries| entries.into_iter().reduce(f64::max)));
    let written = hosts_total(run, |sample| sample.machine_written_bytes, &(0.0..run.duration_s()));
    report.note_figure("disk_written_mb_per_s", written.map(|bytes| bytes / BYTES_PER_MB / run.duration_s()));
    report.note_figure("setup_s", worst(run.hosts.iter().map(|host| Some(host.setup_s))));
    report.note_figure("closing_s", worst(run.hosts.iter().map(|host| Some(host.closing_s))));
    report.note("final_reads_repeated", run.hosts.iter().map(|host| host.repeated_reads).sum::<u64>());
    report.note_figure(
        "clock_uncertainty_ms",
        worst(run.hosts.iter().map(|host| Some(host.clock_uncertainty_s * 1e3))),
    );
    if run.world.workload.faults.iter().any(|fault| fault.harm == Harm::DiskFull) {
        report.note("disk_full_method", DISK_FULL_METHOD);
    }
}

/// How much a total grew over a span of time, reading between its samples.
pub(super) fn growth(samples: impl Iterator<Item = (f64, f64)>, span: &Range<f64>) -> Option<f64> {
    let samples: Vec<_> = samples.filter(|(at_s, _)| at_s.is_finite()).collect();
    let total_at = |at_s: f64| {
        let after = samples.partition_point(|sample| sample.0 < at_s);
        let (early, late) = (samples.get(after.saturating_sub(1))?, samples.get(after).or(samples.last())?);
        Some(early.1 + (late.1 - early.1) * ratio(at_s - early.0, late.0 - early.0).unwrap_or(0.0))
    };
    Some(total_at(span.end)? - total_at(span.start)?)
}

pub(super) fn server_cpu_s(server: &ServerTimings, span: &Range<f64>) -> Option<f64> {
    growth(server.samples.iter().map(|sample| (sample.at_s, sample.cpu_s)), span)
}

/// The sum over all hosts of how much one of their totals grew.
pub(super) fn hosts_total(run: &Run, total: fn(&HostSample) -> f64, span: &Range<f64>) -> Option<f64> {
    run.hosts
        .iter()
        .map(|host| growth(host.samples.iter().map(|sample| (sample.at_s, total(sample))), span))
        .sum()
}

pub(super) fn confirmed_sales(run: &Run) -> f64 {
    let is_sale = |kind| matches!(kind, Kind::Sale | Kind::Flash(_) | Kind::Backlog);
    run.actions().filter(|(_, action)| is_sale(action.kind) && action.is_confirmed()).count() as f64
}

fn add_cpu(run: &Run, report: &mut Report) {
    let traffic = 0.0..run.duration_s();
    let servers_s: Option<f64> = run.servers.iter().map(|server| server_cpu_s(server, &traffic)).sum();
    report.server_cpu_us_per_sale =
        Figure(servers_s.and_then(|cpu_s| ratio(cpu_s * 1e6, confirmed_sales(run))));

    let mut note_cores =
        |key: &str, cpu_s: Option<f64>| report.note_figure(key, cpu_s.map(|cpu_s| cpu_s / run.duration_s()));
    let devices_s = |are_gates: bool| {
        let chosen =
            run.devices.iter().filter(|timings| run.world.fleet[timings.device].is_gate() == are_gates);
        Some(chosen.map(|timings| timings.cpu_s).sum())
    };
    let machine_s = hosts_total(run, |sample| sample.cores.busy_s(), &traffic);
    let lab_s = hosts_total(run, |sample| sample.lab_cpu_s, &traffic);
    let parts =
        [("servers", servers_s), ("gates", devices_s(true)), ("tills", devices_s(false)), ("lab", lab_s)];
    parts.iter().for_each(|(name, cpu_s)| note_cores(&format!("cores_{name}"), *cpu_s));
    let own_s: Option<f64> = parts.iter().map(|(_, cpu_s)| *cpu_s).sum();
    note_cores("cores_other", machine_s.zip(own_s).map(|(machine_s, own_s)| (machine_s - own_s).max(0.0)));
    note_cores("cores_machine", machine_s);
    for server in &run.servers {
        note_cores(&format!("cores_server_{}", server.server.id()), server_cpu_s(server, &traffic));
    }
    report.note("cores_available", run.hosts.iter().map(|host| host.cores).sum::<usize>());
    let busy_share = run.hosts.iter().map(|host| {
        let cpu_s = growth(host.samples.iter().map(|sample| (sample.at_s, sample.cores.busy_s())), &traffic)?;
        ratio(cpu_s, host.cores as f64 * run.duration_s())
    });
    report.note_figure("busiest_host_cpu_share", worst(busy_share));
}

/// How much a counter grew on all servers while traffic ran. It starts from zero in each of a server's runs.
fn counted(run: &Run, counter: Counter) -> f64 {
    let on_server = |server: &ServerTimings| {
        let answered =
            server.samples.iter().filter_map(|sample| Some((sample, counter(sample.status.as_ref()?))));
        let steps = answered.clone().zip(answered.skip(1));
        let in_traffic = steps.filter(|(_, (late, _))| (0.0..=run.duration_s()).contains(&late.at_s));
        in_traffic
            .map(|((early, before), (late, after))| {
                after.saturating_sub(if early.run == late.run { before } else { 0 })
            })
            .sum::<u64>()
    };
    run.servers.iter().map(on_server).sum::<u64>() as f64
}

fn add_metadata(run: &Run, report: &mut Report) {
    let per = |part: Counter, whole: Counter| ratio(counted(run, part), counted(run, whole));
    let uploads =
        per(|status| status.counters.uploaded_metadata_bytes, |status| status.counters.uploaded_groups);
    // A group's dots are encoded once, when it is sealed. A batch's header is encoded for each link.
    let dots = per(|status| status.counters.sealed_metadata_bytes, |status| status.counters.sealed_groups);
    let headers = per(|status| status.traffic.header_bytes, |status| status.traffic.groups);
    let links = dots.zip(headers).map(|(dots, headers)| dots + headers);
    report.metadata_bytes_per_group = Figure(worst([uploads, links]));
    report.note_figure("metadata_upload_bytes_per_group", uploads);
    report.note_figure("metadata_link_bytes_per_group", links);
    report.note_figure(
        "metadata_bytes_per_cut",
        per(|status| status.counters.cut_metadata_bytes, |status| status.counters.cuts_sent),
    );
    let rates: [(&str, Counter); 7] = [
        ("gossip_bytes_per_s", |status| status.traffic.gossip_bytes),
        ("link_bytes_per_s", |status| status.traffic.total_bytes),
        ("groups_per_s", |status| status.counters.sealed_groups),
        ("batches_per_s", |status| status.counters.sealed_batches),
        ("cuts_per_s", |status| status.counters.cuts_sent),
        ("rows_sent_per_s", |status| status.counters.rows_sent),
        ("claims_per_s", |status| status.counters.claims),
    ];
    for (key, counter) in rates {
        report.note_figure(key, Some(counted(run, counter) / run.duration_s()));
    }
    report.note_figure(
        "server_disk_mb",
        worst(run.servers.iter().map(|server| Some(server.disk_bytes as f64 / BYTES_PER_MB))),
    );
}

/// All the entries of a flash sale's seam while it ran. One entry can hold both its claims and ordinary ones, so taking
/// off the usual rate would make a rush on a busy seam look free. None unless the seam was sampled before and after.
///
/// If the store has stock scopes, they sell the root's sections. Then it is the busiest of those.
fn flash_entries(run: &Run, flash: usize) -> Option<f64> {
    let (owner, span) = (run.world.flash_scope(flash), &run.flash_spans()[flash]);
    let keepers = run.world.fleet.stock_scopes.keys().map(String::as_str).filter(|_| owner == ROOT);
    keepers.chain([owner]).filter_map(|scope| entries_during(run, scope, span)).reduce(f64::max)
}

fn entries_during(run: &Run, scope: &str, span: &Range<f64>) -> Option<f64> {
    let samples = run.servers.iter().flat_map(|server| &server.samples);
    let mut counts: Vec<_> = samples
        .filter_map(|sample| Some((sample.at_s, sample.status.as_ref()?.entries_of(scope)?)))
        .collect();
    counts.sort_by(|one, other| one.0.total_cmp(&other.0));
    // A voter that lags, or is rebuilding, knows of fewer.
    let most_by = |until_s| counts.iter().filter(|(at_s, _)| *at_s <= until_s).map(|(_, count)| *count).max();
    let (after_s, _) = counts.iter().find(|(at_s, _)| *at_s >= span.end + FLASH_TAIL_S)?;
    Some((most_by(*after_s)? - most_by(span.start)?) as f64)
}

fn add_exits(run: &Run, report: &mut Report) {
    let servers = run.servers.iter().map(|timings| (Node::Server(timings.server), &timings.exits));
    let devices = run.devices.iter().map(|timings| (Node::Device(timings.device), &timings.exits));
    let mut exits: Vec<_> =
        servers.chain(devices).flat_map(|(node, exits)| exits.iter().map(move |exit| (node, exit))).collect();
    let under_fault = exits.iter().filter(|(_, exit)| exit.was_under_fault).count();
    report.note("exits_under_fault", under_fault);
    report.note("exits_unprovoked", exits.len() - under_fault);
    exits.sort_by_key(|(_, exit)| exit.was_under_fault);
    let described = exits.iter().take(EXITS_SHOWN_MAX).map(|&(node, exit)| {
        let circumstances = if exit.was_under_fault { "under a fault" } else { "unprovoked" };
        format!(
            "{} ended at {:.1} s, {circumstances}, with {}",
            run.world.fleet.name_of(node),
            exit.at_s,
            exit.how
        )
    });
    report.note("exits", described.collect::<Vec<_>>());
}
