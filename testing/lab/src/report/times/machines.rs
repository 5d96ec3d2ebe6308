//! What the machines and the servers' threads did while traffic ran.

use std::collections::BTreeSet;

use itertools::Itertools;

use super::{spread, table};
use crate::cluster::ServerTimings;
use crate::machine::Starvation;
use crate::machine::usage::CoreTimes;
use crate::report::cost::growth;
use crate::report::{Run, ratio, strain};
use crate::timings::HostTimings;

const STORE_THREAD: &str = "phase_cpu_seconds_total";
/// A series of which no server has this much is left out.
const SHOWN_MIN: f64 = 0.5;

type Use = fn(&CoreTimes) -> f64;

pub(super) fn hosts(run: &Run) -> String {
    let uses: [(&str, Use); 6] = [
        ("computing", |times| times.user_s),
        ("in the kernel, for calls", |times| times.system_s),
        ("in interrupts, mostly the network's", |times| times.interrupts_s),
        ("idle, waiting for the disk", |times| times.disk_s),
        ("idle", |times| times.idle_s),
        ("taken by the hypervisor", |times| times.stolen_s),
    ];
    let has_server = |host: &&HostTimings| run.world.fleet.servers.iter().any(|it| it.host == host.host);
    let (with, without): (Vec<_>, Vec<_>) = run.hosts.iter().partition(has_server);
    let kinds = [("with servers", with), ("with only devices", without)];
    let rows = kinds.iter().filter(|(_, hosts)| !hosts.is_empty()).cartesian_product(uses);
    let rows = rows.map(|((kind, hosts), (name, of))| {
        let percents = hosts.iter().filter_map(|host| percent_of_cores(run, host, of)).collect_vec();
        [vec![format!("{kind}: {name}")], spread(&percents, 0)].concat()
    });
    table(&["machines, % of their cores' time", "median", "90%", "most"], rows)
}

pub(super) fn servers(run: &Run) -> String {
    let meters = run.servers.iter().flat_map(|server| &server.meters);
    let all: BTreeSet<_> = meters.flat_map(|meters| meters.totals.keys()).collect();
    let row = |series: &String| {
        let (name, label) = series.split_once('{').unwrap_or((series, ""));
        let label = label.split('"').nth(1).unwrap_or_default();
        let title = match name {
            STORE_THREAD => format!("the store's thread computes, %: {label}"),
            "thread_cpu_seconds_total" => format!("threads compute, % of a core: {label}"),
            "thread_runnable_seconds_total" => format!("threads wait for a core, %: {label}"),
            _ => format!("a mean {}, ms: {label}", name.strip_suffix("_seconds_sum")?),
        };
        let value = |server| match name.ends_with("_sum") {
            true => {
                ratio(rate(run, server, series)? * 1e3, rate(run, server, &series.replace("_sum", "_count"))?)
            }
            false => Some(rate(run, server, series)? * 100.0),
        };
        let values = run.servers.iter().filter_map(value).collect_vec();
        let is_shown =
            values.iter().any(|&value| value >= SHOWN_MIN) || name.ends_with("_sum") && !values.is_empty();
        is_shown.then(|| [vec![title.trim_end_matches([':', ' ']).to_owned()], spread(&values, 1)].concat())
    };
    table(&["servers", "median", "90%", "most"], all.into_iter().filter_map(row))
}

pub(super) fn stolen_percent(run: &Run, host: usize) -> Option<f64> {
    percent_of_cores(run, run.hosts.get(host)?, |times| times.stolen_s)
}

pub(super) fn starved_percent(run: &Run, server: &ServerTimings) -> Option<f64> {
    Some(strain::share(server, Starvation::total_s, &(0.0..run.duration_s()))? * 100.0)
}

pub(super) fn store_percent(run: &Run, server: &ServerTimings) -> Option<f64> {
    let phases = server.meters.last()?.totals.keys().filter(|series| series.starts_with(STORE_THREAD));
    Some(phases.filter_map(|series| rate(run, server, series)).sum::<f64>() * 100.0)
}

fn percent_of_cores(run: &Run, host: &HostTimings, of: Use) -> Option<f64> {
    let grown = |of: Use| {
        growth(host.samples.iter().map(|sample| (sample.at_s, of(&sample.cores))), &(0.0..run.duration_s()))
    };
    ratio(grown(of)? * 100.0, grown(CoreTimes::total_s)?)
}

/// How fast a total grew while traffic ran. A step over which it fell is left out, since the server restarted in it.
fn rate(run: &Run, server: &ServerTimings, series: &str) -> Option<f64> {
    let during = server.meters.iter().filter(|meters| (0.0..run.duration_s()).contains(&meters.at_s));
    let readings = during.filter_map(|meters| Some((meters.at_s, *meters.totals.get(series)?)));
    let steps = readings.tuple_windows().map(|(early, late)| (late.0 - early.0, late.1 - early.1));
    let (time_s, grown) =
        steps.filter(|step| step.1 >= 0.0).fold((0.0, 0.0), |sum, step| (sum.0 + step.0, sum.1 + step.1));
    ratio(grown, time_s)
}
