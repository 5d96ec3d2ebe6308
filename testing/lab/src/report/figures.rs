//! The report: one flat JSON object.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;
use serde_json::{Map, Value};

use super::{
    Arrivals, Run, catch_up, cost, dark, effort, gateways, legs, outage, refusals, sold_out, strain, tills,
    timeline,
};
use crate::workload::Bound;

/// A run in which fewer actions than this were issued on time says more about the lab than about the store.
const ISSUED_ON_TIME_MIN: f64 = 0.99;

/// The figures of one run. One that was not measured is `None`, never 0.
#[derive(Debug, Default, Serialize)]
#[allow(missing_docs, reason = "testing/lab/README.md defines each key")]
pub struct Report {
    pub violations: Option<u64>,
    pub converged: Option<bool>,
    pub rules_never_exercised: Option<usize>,
    pub issued_on_time: Figure,
    pub reduced: bool,
    pub disks: String,
    pub edits_per_s: Figure,
    pub tap_to_answer_p99_ms: Figure,
    pub live_answer_p99_ms: Figure,
    pub tap_to_gate_p50_ms: Figure,
    pub tap_to_gate_p99_ms: Figure,
    pub served_p99_ms: Figure,
    pub scan_to_gate_p99_ms: Figure,
    pub fault_window_p99_ms: Figure,
    pub hosted_fault_window_p99_ms: Figure,
    pub outage_receipt_p99_ms: Figure,
    pub other_regions_p99_ms: Figure,
    pub outage_visible_s: Figure,
    pub catch_up_p99_ms: Figure,
    pub offline_fill: Figure,
    pub due_fill: Figure,
    pub false_refusals: Figure,
    pub idle_refusals: Figure,
    pub due_refused: Figure,
    pub passed_over_p99_ms: Figure,
    pub false_sold_out: usize,
    pub stranded_units: Option<u64>,
    pub leaked_units: Option<u64>,
    pub flash_sold: Figure,
    pub flash_winner_p99_ms: Figure,
    pub flash_loser_p99_ms: Figure,
    pub flash_pause_ms: Figure,
    pub flash_seam_entries: Figure,
    pub bystander_p99_rise_ms: Figure,
    pub backlog_received_s: Figure,
    pub backlog_visible_s: Figure,
    pub dark_entries_wrongly_admitted: Figure,
    pub dark_entries_wrongly_refused: Option<usize>,
    pub device_moves: u64,
    pub servers_level_s: Figure,
    pub metadata_bytes_per_group: Figure,
    pub server_cpu_us_per_sale: Figure,
    pub server_written_bytes_per_sale: Figure,
    pub link_bytes_per_sale: Figure,
    pub device_syncs_per_action: Figure,
    pub device_cpu_us_per_row: Figure,
    pub server_rss_mb: Figure,
    pub device_pss_mb: Figure,
    pub server_starved_share: Figure,
    /// What else helps: the run's particulars, and where its time went.
    #[serde(flatten)]
    pub details: BTreeMap<String, Value>,
    /// The `[expect]` lines that were missed.
    pub missed: Vec<String>,
}

/// A number that may be unmeasured, or infinite.
///
/// JSON has no infinity, and `null` already means unmeasured. Infinity is written as the largest number there
/// is, which still fails every upper bound in whatever reads the report.
#[derive(Debug, Clone, Copy, Default, PartialEq)]
pub struct Figure(pub Option<f64>);

impl Serialize for Figure {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        // Six decimals cannot round a share of some thousands of seats up to all of them.
        let tidy = |number: f64| ((number * 1e6).round() / 1e6).clamp(f64::MIN, f64::MAX);
        self.0.filter(|number| !number.is_nan()).map(tidy).serialize(serializer)
    }
}

impl Report {
    /// All the figures that come from the timings. The checker's are added afterwards.
    pub(super) fn of(run: &Run, arrivals: &Arrivals) -> Self {
        let mut report = Self::default();
        let workload = &run.world.workload;
        report.note("name", workload.name.as_str());
        report.note("seed", workload.seed);
        report.note("hosts", run.hosts.len());
        let struck = workload.faults.iter().zip(run.targets());
        let faults = struck
            .map(|(fault, nodes)| format!("{} s: {} {}", fault.at_s, fault.harm, run.world.describe(nodes)));
        report.note("faults", faults.collect::<Vec<_>>());
        tills::add_figures(run, arrivals, &mut report);
        gateways::add_figures(run, &mut report);
        arrivals.add_figures(run, &mut report);
        legs::add_figures(run, arrivals, &mut report);
        refusals::add_figures(run, arrivals, &mut report);
        outage::add_figures(run, arrivals, &mut report);
        catch_up::add_figures(run, &mut report);
        dark::add_figures(run, &mut report);
        cost::add_figures(run, &mut report);
        effort::add_figures(run, &mut report);
        strain::add_figures(run, &mut report);
        timeline::add_figures(run, arrivals, &mut report);
        report
    }

    pub(super) fn note(&mut self, key: &str, value: impl Serialize) {
        self.details.insert(key.to_owned(), serde_json::to_value(value).expect("a detail is plain data"));
    }

    pub(super) fn note_figure(&mut self, key: &str, value: Option<f64>) {
        self.note(key, Figure(value));
    }

    pub(super) fn compare_with(&mut self, expect: &BTreeMap<String, Bound>) {
        let figures = self.figures();
        let missed = expect.iter().filter(|(key, bound)| !bound.admits(key, &figures[*key]));
        self.missed = missed
            .map(|(key, bound)| format!("{key} is {}, expected {bound}", show(&figures[key])))
            .collect();
        self.missed.extend(sold_out::complaint(self));
        self.missed.extend(strain::complaint(self));
        // The checker passes a record with such a repeat, so nothing else would tell of it.
        if let Some(count @ 1..) = figures.get("final_reads_repeated").and_then(Value::as_u64) {
            self.missed.push(format!(
                "final_reads_repeated is {count}: no server answered, after traffic had stopped"
            ));
        }
    }

    /// Every key with its value.
    pub fn figures(&self) -> Map<String, Value> {
        match serde_json::to_value(self) {
            Ok(Value::Object(figures)) => figures,
            _ => unreachable!("a report is an object"),
        }
    }

    /// The figures that every report has, as opposed to its details.
    pub(super) fn headlines(&self) -> impl Iterator<Item = (String, Value)> {
        self.figures().into_iter().filter(|(key, _)| !self.details.contains_key(key) && key != "missed")
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (key, value) in self.headlines().filter(|(_, value)| !value.is_null()) {
            writeln!(formatter, "  {key:<30} {}", show(&value))?;
        }
        if self.issued_on_time.0.is_some_and(|share| share < ISSUED_ON_TIME_MIN) {
            writeln!(formatter, "THE FIGURES DO NOT COUNT: under 99% of actions were issued on time")?;
        }
        if let Some(complaint) = strain::complaint(self) {
            writeln!(formatter, "THE FIGURES DO NOT COUNT: {complaint}")?;
        }
        for (key, heading) in [("slow_sales", "SLOW"), ("reductions", "REDUCED"), ("exits", "RESTARTED")] {
            for line in self.details.get(key).and_then(Value::as_array).into_iter().flatten() {
                writeln!(formatter, "{heading}: {}", show(line))?;
            }
        }
        Ok(())
    }
}

/// A value of the report, for people.
pub(super) fn show(value: &Value) -> String {
    match (value, value.as_f64().filter(|_| value.is_f64())) {
        (_, Some(f64::MAX)) => "infinite".into(),
        (_, Some(number)) if number.abs() >= 100.0 || number.fract() == 0.0 => format!("{number:.0}"),
        (_, Some(number)) if number.abs() > 1.0 => format!("{number:.1}"),
        (_, Some(number)) => format!("{number:.4}"),
        (Value::Null, _) => "not measured".into(),
        (Value::String(text), _) => text.clone(),
        (other, _) => other.to_string(),
    }
}
