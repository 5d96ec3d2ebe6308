//! `seamline-sim`: runs many seeds, or replays one.

use std::process::ExitCode;
use std::time::Duration;

use clap::{Parser, Subcommand};
use rayon::prelude::*;
use seamline_sim::{Coverage, Outcome, Rule};
use tracing::Level;

/// How many failing seeds are printed.
const FAILURES_SHOWN_MAX: usize = 50;

/// Runs Seamline's servers and devices under a seeded network, disk and clock, and checks every promise.
#[derive(Parser)]
#[command(version, args_conflicts_with_subcommands = true)]
struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    /// How many seeds to run, on all cores (or on RAYON_NUM_THREADS of them).
    #[arg(long, default_value_t = 1000)]
    seeds: u64,
    /// The first of them.
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// Look only for the first seed that breaks one of these rules.
    #[arg(long, value_delimiter = ',')]
    until: Vec<Rule>,
    /// Replay one seed, and print what happens in it.
    #[arg(long, conflicts_with_all = ["seeds", "from", "until"])]
    seed: Option<u64>,
    /// With --seed: also print the devices' messages; twice, the servers' too.
    #[arg(short, long, action = clap::ArgAction::Count, requires = "seed")]
    verbose: u8,
}

#[derive(Subcommand)]
enum Command {
    /// Measure the bytes of causal metadata on the wire and on the disks, with no faults.
    Metadata {
        /// How many devices share the same traffic.
        #[arg(long, value_parser = clap::value_parser!(u16).range(1..=54_000))]
        writers: u16,
    },
}

#[derive(Default)]
struct Summary {
    runs: u64,
    simulated: Duration,
    coverage: Coverage,
    /// The sum of the runs' trace hashes. A change that only moves code leaves it as it was.
    traces: u64,
    failures: Vec<Outcome>,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    if let Some(Command::Metadata { writers }) = arguments.command {
        let measured = seamline_sim::measure_metadata(writers.into());
        let measured =
            measured.inspect(|metadata| print!("{metadata}")).inspect_err(|error| eprintln!("{error}"));
        return if measured.is_ok() { ExitCode::SUCCESS } else { ExitCode::FAILURE };
    }
    let seeds = (arguments.from..arguments.from.saturating_add(arguments.seeds)).into_par_iter();
    let summary = match arguments.seed {
        Some(seed) => replay(seed, arguments.verbose),
        None if !arguments.until.is_empty() => {
            return first_failure(arguments.from, arguments.seeds, &arguments.until);
        }
        None => {
            seeds.map(|seed| Summary::of(seamline_sim::run(seed))).reduce(Summary::default, Summary::merge)
        }
    };
    println!("{}", summary.coverage);
    println!("sum of trace hashes {:016x}", summary.traces);
    summary.failures.iter().take(FAILURES_SHOWN_MAX).for_each(report);
    let (runs, failed, hours) =
        (summary.runs, summary.failures.len(), summary.simulated.as_secs_f64() / 3600.0);
    println!("{runs} seeds, {hours:.1} simulated hours, {failed} failed");
    if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn replay(seed: u64, verbose: u8) -> Summary {
    let level = [Level::INFO, Level::DEBUG, Level::TRACE][usize::from(verbose.min(2))];
    tracing_subscriber::fmt()
        .with_max_level(level)
        .without_time()
        .with_target(false)
        .with_ansi(false)
        .log_internal_errors(false)
        .init();
    let outcome = seamline_sim::run(seed);
    println!("trace hash {:016x}", outcome.trace_hash);
    Summary::of(outcome)
}

/// Goes through the seeds in lots, so that the failure it finds is the lowest. The first lots are tiny, since a
/// run that never goes quiet is slow.
fn first_failure(from: u64, count: u64, rules: &[Rule]) -> ExitCode {
    let breaks = |outcome: &Outcome| {
        outcome.violation.as_ref().is_some_and(|violation| rules.contains(&violation.rule))
    };
    let (mut done, mut failure) = (0, None);
    while done < count && failure.is_none() {
        let lot = done.clamp(1, 8 * rayon::current_num_threads() as u64).min(count - done);
        failure = (from + done..from + done + lot).into_par_iter().map(seamline_sim::run).find_first(breaks);
        done += lot;
    }
    failure.iter().for_each(report);
    if failure.is_none() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn report(outcome: &Outcome) {
    if let Some(violation) = &outcome.violation {
        println!("seed {} at {:.3?} {violation}", outcome.seed, outcome.ended_at);
    }
}

impl Summary {
    fn of(outcome: Outcome) -> Self {
        let (simulated, coverage) = (outcome.ended_at, outcome.coverage.clone());
        let traces = outcome.trace_hash;
        let failures = Vec::from_iter(outcome.violation.is_some().then_some(outcome));
        Self { runs: 1, simulated, coverage, traces, failures }
    }

    fn merge(mut self, other: Self) -> Self {
        self.runs += other.runs;
        self.simulated += other.simulated;
        self.coverage.merge(&other.coverage);
        self.traces = self.traces.wrapping_add(other.traces);
        self.failures.extend(other.failures);
        self
    }
}
