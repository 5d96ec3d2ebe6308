//! Each operation's time and the trade meanwhile, against the targets.

use std::fmt;

use clap::ValueEnum;
use serde::Serialize;
use tokio::time::Instant;

use super::operations::Done;
use super::{Operation, Options};

const TAP_TO_GATE_P99_MS_MAX: f64 = 250.0;
/// Of live data, for a backup and for a restore.
const BYTES_PER_S_MIN: f64 = 150e6;
const SITE_STOCK_MB_MAX: f64 = 300.0;

/// What `seamline-lab season` found.
#[derive(Serialize)]
pub struct Report {
    options: Options,
    #[serde(flatten)]
    set_up: SetUp,
    /// The most that any server had.
    server_resident_bytes: u64,
    operations: Vec<Row>,
}

/// What each server began with, and how long it took to make that.
#[derive(Serialize)]
pub(super) struct SetUp {
    pub live_bytes: u64,
    pub disk_bytes: u64,
    pub load_s: f64,
}

#[derive(Serialize)]
struct Row {
    operation: Operation,
    /// None if it failed, and then the remark says why.
    took_s: Option<f64>,
    limit_s: Option<f64>,
    resident_mb: Option<f64>,
    sales_per_s: f64,
    /// A sale that was refused took for ever, which is written as the greatest number.
    tap_to_gate_p99_ms: f64,
    server_cores: f64,
    remark: String,
}

impl Report {
    /// `sales` has when each was due, and how many milliseconds later it showed at its gate.
    pub(super) fn new(
        options: Options,
        set_up: SetUp,
        server_resident_bytes: u64,
        done: Vec<Done>,
        sales: &[(Instant, f64)],
    ) -> Self {
        let operations = done.into_iter().map(|done| Row::new(done, set_up.live_bytes, sales)).collect();
        Self { options, set_up, server_resident_bytes, operations }
    }

    /// Whether every operation came to its end with a right answer, however slowly.
    pub fn is_complete(&self) -> bool {
        self.operations.iter().all(|row| row.took_s.is_some())
    }
}

impl Row {
    fn new(
        Done { operation, during, server_cores, outcome }: Done,
        live_bytes: u64,
        sales: &[(Instant, f64)],
    ) -> Self {
        let mut waits_ms =
            Vec::from_iter(sales.iter().filter(|(due, _)| during.contains(due)).map(|&(_, ms)| ms));
        waits_ms.sort_unstable_by(f64::total_cmp);
        let limit_s = match operation {
            Operation::Calm => None,
            Operation::ItemStock => Some(0.1),
            Operation::Takings => Some(1.0),
            Operation::Restart => Some(5.0),
            Operation::SiteStock | Operation::FirstSync => Some(10.0),
            Operation::Backup | Operation::Restore => Some(live_bytes as f64 / BYTES_PER_S_MIN),
            Operation::Rebuild => Some(300.0),
        };
        let measured = outcome.as_ref().ok();
        Self {
            operation,
            took_s: measured.map(|it| it.took.as_secs_f64()),
            limit_s,
            resident_mb: measured.and_then(|it| it.resident_bytes).map(|bytes| bytes as f64 / 1e6),
            sales_per_s: waits_ms.len() as f64 / (during.end - during.start).as_secs_f64(),
            tap_to_gate_p99_ms: waits_ms
                .get(waits_ms.len() * 99 / 100)
                .map_or(f64::MAX, |ms| ms.min(f64::MAX)),
            server_cores,
            remark: outcome.map_or_else(|error| format!("FAILED: {error:#}"), |it| it.remark),
        }
    }
}

/// A figure, with a star if it is over its limit.
fn cell(figure: Option<f64>, decimals: usize, limit: Option<f64>) -> String {
    let star = if figure.zip(limit).is_some_and(|(figure, limit)| figure > limit) { '*' } else { ' ' };
    match figure {
        None => String::new(),
        Some(f64::MAX) => format!("never{star}"),
        Some(figure) => format!("{figure:.decimals$}{star}"),
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [live_gb, disk_gb, resident_gb] =
            [self.set_up.live_bytes, self.set_up.disk_bytes, self.server_resident_bytes]
                .map(|bytes| bytes as f64 / 1e9);
        writeln!(
            f,
            "Each server has {live_gb:.1} GB of live data in {disk_gb:.1} GB of files, loaded in {:.0} s.",
            self.set_up.load_s
        )?;
        writeln!(f, "operation     took (s)  limit (s)   memory (MB)   sales/s   p99 (ms)  servers' cores")?;
        for row in &self.operations {
            let name = row.operation.to_possible_value().expect("no operation is hidden");
            let memory_max = (row.operation == Operation::SiteStock).then_some(SITE_STOCK_MB_MAX);
            writeln!(
                f,
                "{:<12}{:>11}{:>11}{:>14}{:>9.0}{:>12}{:>15.1}  {}",
                name.get_name(),
                cell(row.took_s, 3, row.limit_s),
                cell(row.limit_s, 1, None),
                cell(row.resident_mb, 0, memory_max),
                row.sales_per_s,
                cell(Some(row.tap_to_gate_p99_ms), 0, Some(TAP_TO_GATE_P99_MS_MAX)),
                row.server_cores,
                row.remark,
            )?;
        }
        let resident = cell(Some(resident_gb), 2, Some(self.options.memory));
        write!(
            f,
            "The most memory that a server had, in GB: {resident} (A * marks a figure that is over its limit.)"
        )
    }
}
