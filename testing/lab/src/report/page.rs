//! The run as one HTML page that needs no other file, no script and no network.

use std::fmt::{self, Write};

use serde_json::Value;

use super::arrivals::{Arrival, What};
use super::chart::{Band, Chart, Series, Timeline};
use super::figures::show;
use super::legs::{self, Leg};
use super::{Arrivals, Report, Run, cost, percentile_ms, strain, worst};
use crate::timings::{Action, Answer};
use crate::world::Kind;

pub(super) fn render(
    run: &Run,
    arrivals: &Arrivals,
    report: &Report,
    verdict: &str,
) -> Result<String, fmt::Error> {
    let mut page = String::new();
    let (workload, name) = (&run.world.workload, escape(&run.world.workload.name));
    writeln!(
        page,
        "<!doctype html>\n<html lang=\"en\">\n<meta charset=\"utf-8\">\n<title>{name} · Seamline lab</title>"
    )?;
    writeln!(page, "<style>\n{}</style>\n<h1>{name}</h1>", include_str!("page.css"))?;
    let fleet = &workload.fleet;
    writeln!(
        page,
        "<p>{} devices at {} sites, {} servers, {} actions a second for {} s. Seed {}. Machines: {}.</p>",
        fleet.devices,
        fleet.sites,
        fleet.servers,
        workload.traffic.actions_per_s,
        workload.duration_s,
        workload.seed,
        run.hosts.len(),
    )?;
    tiles(run, report, &mut page)?;

    let timeline = Timeline { duration_s: run.duration_s(), bands: bands(run) };
    writeln!(page, "<h2>Over time</h2>")?;
    timeline.draw_key(&mut page)?;
    for chart in [throughput(run), latency(run, arrivals), slow_sales(run, arrivals), cores(run), strain(run)]
    {
        timeline.draw(&chart, &mut page)?;
    }

    writeln!(page, "<h2>Promises</h2>\n<pre>{}</pre>\n<h2>Details</h2>\n<dl>", escape(verdict))?;
    let (lists, numbers): (Vec<_>, Vec<_>) = report.details.iter().partition(|(_, value)| value.is_array());
    for (key, value) in numbers.into_iter().filter(|(_, value)| !value.is_null()) {
        writeln!(page, "<div><dt>{key}</dt><dd>{}</dd></div>", escape(&show(value)))?;
    }
    writeln!(page, "</dl>")?;
    for (key, list) in lists {
        let lines: Vec<_> = list.as_array().into_iter().flatten().map(show).collect();
        if !lines.is_empty() {
            writeln!(page, "<h3>{key}</h3>\n<pre>{}</pre>", escape(&lines.join("\n")))?;
        }
    }
    Ok(page + "</html>\n")
}

/// The main figures, each marked if the workload expects something of it.
fn tiles(run: &Run, report: &Report, page: &mut String) -> fmt::Result {
    let expect = run.world.workload.bounds();
    let mut figures: Vec<_> =
        report.headlines().filter(|(key, value)| !value.is_null() || expect.contains_key(key)).collect();
    let is_promise = |key: &str| ["violations", "converged"].contains(&key);
    figures.sort_by_key(|(key, _)| (!is_promise(key), !expect.contains_key(key)));
    writeln!(page, r#"<div class="tiles">"#)?;
    for (key, value) in figures {
        let (class, remark) = match expect.get(&key) {
            Some(bound) if bound.admits(&key, &value) => ("met", format!("✓ {bound}")),
            Some(bound) => ("missed", format!("✗ expected {bound}")),
            None if !is_promise(&key) => ("", String::new()),
            None if value == 0 || value == Value::Bool(true) => ("met", "✓ promised".into()),
            None => ("missed", "✗ a broken promise".into()),
        };
        writeln!(
            page,
            r#"<div class="{class}"><span>{key}</span><b>{}</b><small>{remark}</small></div>"#,
            show(&value)
        )?;
    }
    writeln!(page, "</div>")
}

fn bands(run: &Run) -> Vec<Band> {
    let workload = &run.world.workload;
    let faults = workload.faults.iter().zip(run.targets()).map(|(fault, nodes)| {
        let (class, targets) = match nodes.len() {
            _ if fault.target.is_server() => ("server-fault", run.world.describe(nodes)),
            1 => ("device-fault", "1 device".into()),
            count => ("device-fault", format!("{count} devices")),
        };
        Band {
            span: fault.at_s..fault.until_s(workload.duration_s),
            label: format!("{} {targets}", fault.harm),
            class,
        }
    });
    let flashes =
        run.flash_spans().into_iter().map(|span| Band { span, label: "flash sale".into(), class: "flash" });
    let backlog = workload.backlog.iter().map(|backlog| Band {
        span: 0.0..backlog.returns_at_s,
        label: "backlog offline".into(),
        class: "device-fault",
    });
    let mut bands: Vec<_> = faults.chain(flashes).chain(backlog).collect();
    bands.sort_by(|one, other| one.span.start.total_cmp(&other.span.start));
    bands
}

/// Sorts values into the seconds of the run by their times.
fn by_second(run: &Run, values: impl Iterator<Item = (f64, f64)>) -> Vec<Vec<f64>> {
    let mut seconds = vec![Vec::new(); run.duration_s().ceil() as usize];
    for (at_s, value) in values.filter(|(at_s, _)| (0.0..run.duration_s()).contains(at_s)) {
        seconds[at_s as usize].push(value);
    }
    seconds
}

fn throughput(run: &Run) -> Chart<'static> {
    let series = |name, time_of: fn(&Action) -> Option<f64>| {
        let seconds = by_second(run, run.actions().filter_map(|(_, action)| Some((time_of(action)?, 1.0))));
        Series { name, values: seconds.iter().map(|second| Some(second.len() as f64)).collect() }
    };
    let series = vec![
        series("issued", |action| Some(action.issued_s)),
        series("received", |action| Some(action.confirmation_received_s)),
        series("refused", |action| matches!(action.answer, Answer::Refused(_)).then_some(action.answered_s)),
        series("left pending", |action| (action.answer == Answer::Pending).then_some(action.answered_s)),
    ];
    Chart { title: "Actions a second", series, is_logarithmic: false }
}

fn latency(run: &Run, arrivals: &Arrivals) -> Chart<'static> {
    let at_gates = |name, share, test: fn(&Arrival) -> bool| {
        let mut values = vec![None; run.duration_s().ceil() as usize];
        for site in &arrivals.by_site {
            let waits = site
                .iter()
                .filter(|arrival| test(arrival))
                .map(|arrival| (arrival.tapped_s.into(), arrival.wait_s.into()));
            for (value, second) in values.iter_mut().zip(by_second(run, waits)) {
                *value = worst([*value, percentile_ms(second, share)]);
            }
        }
        Series { name, values }
    };
    let at_tills = |name, test: fn(Kind) -> bool| {
        let answered = run
            .actions()
            .map(|(_, action)| action)
            .filter(|action| test(action.kind) && action.answer != Answer::None);
        let seconds = by_second(
            run,
            answered.map(|action| (action.scheduled_s, action.answered_s - action.scheduled_s)),
        );
        Series { name, values: seconds.into_iter().map(|second| percentile_ms(second, 0.99)).collect() }
    };
    let series = vec![
        at_gates("tap to gate p99", 0.99, Arrival::is_sale),
        at_gates("tap to gate p50", 0.5, Arrival::is_sale),
        at_gates("scan to gate p99", 0.99, |arrival| arrival.what == What::Scan),
        at_tills("tap to answer p99", |kind| kind == Kind::Sale),
        at_tills("flash answer p99", |kind| matches!(kind, Kind::Flash(_))),
    ];
    Chart {
        title: "Milliseconds, by the time of the tap; gates at the worst site",
        series,
        is_logarithmic: true,
    }
}

fn slow_sales(run: &Run, arrivals: &Arrivals) -> Chart<'static> {
    let slow_s = legs::slow_ms(run) / 1e3;
    let series = |leg: Leg| {
        let sales = arrivals.by_site.iter().flatten().filter(|arrival| arrival.is_sale());
        let slow = sales.filter(|sale| sale.longest_leg == leg && f64::from(sale.wait_s) > slow_s);
        let seconds = by_second(run, slow.map(|sale| (sale.tapped_s.into(), 1.0)));
        Series { name: leg.name(), values: seconds.iter().map(|second| Some(second.len() as f64)).collect() }
    };
    Chart {
        title: "Slow arrivals at the timed gates a second, by their longest leg",
        series: Leg::ALL.map(series).into(),
        is_logarithmic: false,
    }
}

fn strain(run: &Run) -> Chart<'static> {
    let spans = || (0..run.duration_s().ceil() as u32).map(f64::from).map(|second| second..second + 1.0);
    let starved = spans().map(|span| Some(strain::starved_share(run, &span)? * 1e3));
    let late = spans().map(|span| strain::proxy_lateness_ms(run, 0.99, &span));
    let series = vec![
        Series { name: "worst server with no core, in each second", values: starved.collect() },
        Series { name: "proxy late, p99", values: late.collect() },
    ];
    Chart { title: "Milliseconds that are the machine's", series, is_logarithmic: false }
}

fn cores(run: &Run) -> Chart<'static> {
    let series = |name, cpu_s: &dyn Fn(&std::ops::Range<f64>) -> Option<f64>| {
        let seconds = (0..run.duration_s().ceil() as u32).map(f64::from);
        Series { name, values: seconds.map(|second| cpu_s(&(second..second + 1.0))).collect() }
    };
    let series = vec![
        series("whole machines", &|span| cost::hosts_total(run, |sample| sample.cores.busy_s(), span)),
        series("servers", &|span| run.servers.iter().map(|server| cost::server_cpu_s(server, span)).sum()),
        series("the lab", &|span| cost::hosts_total(run, |sample| sample.lab_cpu_s, span)),
    ];
    Chart { title: "Cores in use", series, is_logarithmic: false }
}

fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;")
}
