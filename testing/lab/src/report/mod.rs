//! From the hosts' timings and the checker's verdict to one flat report and one page.
//!
//! `testing/lab/README.md` defines every figure. Nothing here talks to the store, so a report can be made again from a
//! record's folder alone.

mod arrivals;
mod catch_up;
mod chart;
mod cost;
mod dark;
mod due;
mod effort;
mod figures;
mod gateways;
mod legs;
mod outage;
mod page;
mod reach;
mod refusals;
mod resales;
mod run;
mod sold_out;
mod stock;
mod strain;
mod table;
mod tills;
mod timeline;
mod times;

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use seamline_check::Verdict;

use arrivals::Arrivals;
pub use figures::Report;
use run::Run;

/// Judges the record in a folder, and writes the report to a file and the page beside it.
///
/// The figures need only the timings, so they are written and given to `show_early` while the record is being checked.
/// Until then `violations` is null.
pub fn judge(record: &Path, output: &Path, show_early: impl FnOnce(&Report)) -> Result<(Report, Verdict)> {
    let write =
        |path: &Path, text| fs::write(path, text).with_context(|| format!("cannot write {}", path.display()));
    let run = Run::read(record)?;
    // The checker begins with the work of one core, which leaves the others to the figures.
    let folder = record.to_owned();
    let checking = std::thread::spawn(move || seamline_check::check(&folder));
    let arrivals = Arrivals::new(&run);
    let mut report = Report::of(&run, &arrivals);
    write(output, serde_json::to_string_pretty(&report)? + "\n")?;
    show_early(&report);

    let verdict = checking.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
    report.violations = Some(verdict.violation_count());
    (report.converged, report.stranded_units) = (verdict.converged, verdict.stranded_units);
    report.leaked_units = verdict.leaked_units;
    report.rules_never_exercised = Some(verdict.unexercised().len());
    report.note("never_exercised", verdict.unexercised());
    report.note("at_rest", verdict.unrest.is_empty());
    report.note("evidence_gaps", verdict.gaps.len());
    report.note("edits_lost_with_devices", verdict.edits_lost_with_devices);
    report.compare_with(&run.world.workload.bounds());

    write(output, serde_json::to_string_pretty(&report)? + "\n")?;
    write(&output.with_extension("html"), page::render(&run, &arrivals, &report, &verdict.to_string())?)?;
    Ok((report, verdict))
}

/// Writes every action of the record in a folder as a row of CSV.
pub fn tabulate(record: &Path, output: impl std::io::Write) -> Result<()> {
    table::write(&Run::read(record)?, output)
}

/// Says where the time of the run in a folder went, in Markdown.
pub fn explain(record: &Path) -> Result<String> {
    Ok(times::render(&Run::read(record)?))
}

/// The value that so large a share of the values are at or below.
fn percentile(values: impl IntoIterator<Item = f64>, share: f64) -> Option<f64> {
    let mut values: Vec<_> = values.into_iter().collect();
    let rank = ((values.len() as f64 * share).ceil() as usize).checked_sub(1)?;
    Some(*values.select_nth_unstable_by(rank, f64::total_cmp).1)
}

/// The same for waits in seconds, in milliseconds.
fn percentile_ms(waits_s: impl IntoIterator<Item = f64>, share: f64) -> Option<f64> {
    percentile(waits_s, share).map(|wait_s| wait_s * 1e3)
}

/// The largest of those that were measured.
fn worst(values: impl IntoIterator<Item = Option<f64>>) -> Option<f64> {
    values.into_iter().flatten().reduce(f64::max)
}

/// The share of cases that are true, if there are any cases.
fn share_of(cases: impl IntoIterator<Item = bool>) -> Option<f64> {
    let (hits, all) = cases.into_iter().fold((0, 0), |(hits, all), hit| (hits + u64::from(hit), all + 1));
    ratio(hits as f64, f64::from(all))
}

fn ratio(part: f64, whole: f64) -> Option<f64> {
    (whole > 0.0).then(|| part / whole)
}

#[cfg(test)]
mod tests;
