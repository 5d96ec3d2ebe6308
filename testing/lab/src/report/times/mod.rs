//! Where a run's time went, as tables in Markdown: each leg of a sale against its floor, what the machines and the
//! servers' threads were doing, and who came last.
//!
//! These explain the report's figures, and replace none.

mod machines;
mod sales;

use std::fmt::Write;

use itertools::Itertools;

use super::{Arrivals, Run, percentile};

/// Half, nine in ten, and the last.
const SPREAD: [f64; 3] = [0.5, 0.9, 1.0];

pub(super) fn render(run: &Run) -> String {
    let arrivals = Arrivals::new(run);
    let tables = [
        sales::legs(run, &arrivals),
        phases(run, &arrivals),
        machines::hosts(run),
        machines::servers(run),
        sales::last_sites(run, &arrivals),
    ];
    tables.join("\n")
}

fn phases(run: &Run, arrivals: &Arrivals) -> String {
    let row = |name: &str, values: Vec<f64>| [vec![name.to_owned()], spread(&values, 0)].concat();
    let of_sites = |share| sales::by_site_ms(arrivals, share).into_iter().flatten().collect();
    let rows = [
        row("a host's set-up, s", run.hosts.iter().map(|host| host.setup_s).collect()),
        row("a site's tap to gate, p50, ms", of_sites(0.5)),
        row("a site's tap to gate, p99, ms", of_sites(0.99)),
        row("a host's final reads, s", run.hosts.iter().map(|host| host.closing_s).collect()),
    ];
    table(&["phase", "half", "90%", "the last"], rows)
}

fn spread(values: &[f64], decimals: usize) -> Vec<String> {
    SPREAD.iter().map(|&share| cell(percentile(values.iter().copied(), share), decimals)).collect()
}

fn cell(value: Option<f64>, decimals: usize) -> String {
    match value {
        Some(value) if value.is_finite() => format!("{value:.decimals$}"),
        Some(_) => "never".to_owned(),
        None => String::new(),
    }
}

fn table(heads: &[&str], rows: impl IntoIterator<Item = Vec<String>>) -> String {
    let mut text = format!("| {} |\n| --- |{}\n", heads.join(" | "), " ---: |".repeat(heads.len() - 1));
    for row in rows {
        writeln!(text, "| {} |", row.iter().join(" | ")).expect("a string takes any text");
    }
    text
}
