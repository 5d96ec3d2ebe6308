//! What the store did for each sale, as counted from outside: syncs, bytes on disks and links, and gates' CPU.

use super::cost::{confirmed_sales, growth, hosts_total};
use super::figures::Figure;
use super::{Report, Run, ratio, worst};
use crate::timings::DeviceTimings;
use crate::world::Kind;

pub(super) fn add_figures(run: &Run, report: &mut Report) {
    let traffic = 0.0..run.duration_s();
    let per_sale = |total: Option<f64>| Figure(total.and_then(|total| ratio(total, confirmed_sales(run))));
    let written = run.servers.iter().map(|server| {
        growth(server.samples.iter().map(|sample| (sample.at_s, sample.written_bytes as f64)), &traffic)
    });
    report.disks = run.world.workload.disks.to_string();
    report.server_written_bytes_per_sale = per_sale(written.sum());
    let syncs = run.servers.iter().map(|server| {
        growth(server.samples.iter().map(|sample| (sample.at_s, sample.syncs as f64)), &traffic)
    });
    report.note("server_syncs_per_sale", per_sale(syncs.sum()));
    report.link_bytes_per_sale = per_sale(hosts_total(run, |sample| sample.link_bytes, &traffic));

    let total = |are_gates: bool, figure: fn(&DeviceTimings) -> f64| -> f64 {
        let handhelds = run.devices.iter().filter(|timings| run.world.fleet[timings.device].is_handheld());
        handhelds.filter(|timings| run.world.fleet[timings.device].is_gate() == are_gates).map(figure).sum()
    };
    let actions = run.actions().filter(|(_, action)| traffic.contains(&action.issued_s)).count() as f64;
    let [tills_syncs, gates_syncs] = [false, true].map(|are_gates| total(are_gates, |timings| timings.syncs));
    report.device_syncs_per_action = Figure(ratio(tills_syncs + gates_syncs, actions));
    report.note_figure("gate_syncs_per_action", ratio(gates_syncs, actions));

    let rows = rows_for_gates(run);
    report.device_cpu_us_per_row = Figure(ratio(total(true, |timings| timings.cpu_s) * 1e6, rows));
    report
        .note_figure("gate_written_bytes_per_row", ratio(total(true, |timings| timings.written_bytes), rows));
    report.servers_level_s =
        Figure(worst(run.hosts.iter().flat_map(|host| &host.levelling_s).copied().map(Some)));
}

/// The rows of gate lists that had receipts while traffic ran, each once for every gate that watches its list.
fn rows_for_gates(run: &Run) -> f64 {
    let fleet = &run.world.fleet;
    let gates: Vec<_> = fleet
        .site_indices()
        .map(|site| fleet.devices_where(|device| device.is_gate() && device.site == site).len())
        .collect();
    let of_device = |timings: &DeviceTimings| -> usize {
        let received = timings.actions.iter().filter(|action| {
            action.is_confirmed() && (0.0..run.duration_s()).contains(&action.confirmation_received_s)
        });
        received
            .map(|action| {
                let rows = match action.kind {
                    Kind::Sale | Kind::Flash(_) | Kind::Backlog | Kind::Refund | Kind::Scan => 1,
                    Kind::Upgrade => 2,
                    Kind::Note | Kind::Count => 0,
                };
                rows * gates[action.other_site.unwrap_or(fleet[timings.device].site).0]
            })
            .sum()
    };
    run.devices.iter().map(of_device).sum::<usize>() as f64
}
