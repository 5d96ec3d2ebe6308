//! `seamline-sim`: runs many seeds, or replays one.

use std::fmt::Display;
use std::ops::Range;
use std::process::ExitCode;
use std::time::Duration;

use clap::{Parser, Subcommand};
use rayon::prelude::*;
use seamline_core::fail_points;
use seamline_sim::{Coverage, Guard, Outcome};
use tracing::Level;

/// How many failing seeds are printed.
const FAILURES_SHOWN_MAX: usize = 50;
const NOT_BUILT: &str = "this build has no fail points; use scripts/fail-points";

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
    /// Replay one seed, and print what happens in it.
    #[arg(long, conflicts_with_all = ["seeds", "from"])]
    seed: Option<u64>,
    /// With --seed: also print the devices' messages; twice, the servers' too.
    #[arg(short, long, action = clap::ArgAction::Count, requires = "seed")]
    verbose: u8,
    /// Commit this bug in every run. Only the build of `scripts/fail-points` can.
    #[arg(long, value_parser = guard)]
    fail_point: Option<&'static Guard>,
}

#[derive(Subcommand)]
enum Command {
    /// Measure the bytes of causal metadata on the wire and on the disks, with no faults.
    Metadata {
        /// How many devices share the same traffic.
        #[arg(long, value_parser = clap::value_parser!(u16).range(1..=54_000))]
        writers: u16,
    },
    /// Run sites with no uplink, whose devices pass hints to each other under faults.
    Nearby {
        /// How many seeds to run.
        #[arg(long, default_value_t = 1000)]
        seeds: u64,
        /// The first of them.
        #[arg(long, default_value_t = 0)]
        from: u64,
        /// Instead, measure how fast hints spread among 450 devices, on the first seed.
        #[arg(long)]
        measure: bool,
    },
    /// Check that each fail point is caught. `scripts/fail-points` builds and runs this.
    FailPoints {
        /// Which to check. By default, all.
        #[arg(value_parser = guard)]
        names: Vec<&'static Guard>,
        /// How many seeds to try before giving up on one.
        #[arg(long, default_value_t = 5000)]
        seeds: u64,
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
    match arguments.command {
        Some(Command::Metadata { writers }) => show(seamline_sim::measure_metadata(writers.into())),
        Some(Command::FailPoints { names, seeds }) if names.is_empty() => {
            check_fail_points(Guard::ALL.iter().collect(), seeds)
        }
        Some(Command::FailPoints { names, seeds }) => check_fail_points(names, seeds),
        Some(Command::Nearby { from, measure: true, .. }) => show(seamline_sim::measure_dark_site(from)),
        Some(Command::Nearby { seeds, from, .. }) => run_dark_sites(from..from.saturating_add(seeds)),
        None => run_seeds(&arguments),
    }
}

fn run_seeds(arguments: &Arguments) -> ExitCode {
    let run = |seed| match arguments.fail_point {
        Some(guard) => fail_points::with(guard.name, || seamline_sim::run(seed)),
        None => seamline_sim::run(seed),
    };
    let seeds = (arguments.from..arguments.from.saturating_add(arguments.seeds)).into_par_iter();
    let summary = match arguments.seed {
        Some(seed) => replay(|| run(seed), arguments.verbose),
        None => seeds.map(run).map(Summary::of).reduce(Summary::default, Summary::merge),
    };
    println!("{}", summary.coverage);
    println!("sum of trace hashes {:016x}", summary.traces);
    summary.failures.iter().take(FAILURES_SHOWN_MAX).for_each(report);
    let (runs, failed, hours) =
        (summary.runs, summary.failures.len(), summary.simulated.as_secs_f64() / 3600.0);
    println!("{runs} seeds, {hours:.1} simulated hours, {failed} failed");
    if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn replay(run: impl FnOnce() -> Outcome, verbose: u8) -> Summary {
    let level = [Level::INFO, Level::DEBUG, Level::TRACE][usize::from(verbose.min(2))];
    tracing_subscriber::fmt()
        .with_max_level(level)
        .without_time()
        .with_target(false)
        .with_ansi(false)
        .log_internal_errors(false)
        .init();
    let outcome = run();
    println!("trace hash {:016x}", outcome.trace_hash);
    Summary::of(outcome)
}

fn run_dark_sites(seeds: Range<u64>) -> ExitCode {
    let failure = |seed| seamline_sim::run_dark_site(seed).err().map(|violation| (seed, violation));
    let failures: Vec<_> = seeds.clone().into_par_iter().filter_map(failure).collect();
    failures
        .iter()
        .take(FAILURES_SHOWN_MAX)
        .for_each(|(seed, violation)| println!("seed {seed} {violation}"));
    println!("{} seeds, {} failed", seeds.count(), failures.len());
    if failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn show(measured: Result<impl Display, impl Display>) -> ExitCode {
    let measured = measured.inspect(|figures| print!("{figures}")).inspect_err(|error| eprintln!("{error}"));
    if measured.is_ok() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn guard(name: &str) -> Result<&'static Guard, &'static str> {
    let guard = Guard::ALL.iter().find(|guard| guard.name == name);
    let guard = guard.ok_or("no fail point has that name; see the simulator's src/fail_points/table.rs")?;
    if fail_points::ARE_BUILT { Ok(guard) } else { Err(NOT_BUILT) }
}

fn check_fail_points(guards: Vec<&Guard>, seeds_max: u64) -> ExitCode {
    if !fail_points::ARE_BUILT {
        eprintln!("{NOT_BUILT}");
        return ExitCode::FAILURE;
    }
    // A panic is one way of being caught, and its message is then in the violation.
    std::panic::set_hook(Box::new(|_| {}));
    let is_missed = |guard: &Guard| {
        let result = guard.check(seeds_max);
        match &result {
            Ok(catch) => println!("{}: {:.240}", guard.name, catch.to_string()),
            Err(miss) => println!("{}: {miss}", guard.name),
        }
        result.is_err()
    };
    // Not on rayon's threads, where a search that is waiting for a lot would take up another whole search meanwhile.
    let missed = std::thread::scope(|scope| {
        let checks: Vec<_> = guards.iter().map(|guard| scope.spawn(|| is_missed(guard))).collect();
        checks.into_iter().map(|check| check.join().unwrap_or(true)).filter(|&is_missed| is_missed).count()
    });
    println!("{} fail points, {missed} not caught", guards.len());
    if missed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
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
