//! `seamline-lab`: the command line. `testing/lab/README.md` is its manual.

use std::fmt::Display;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Parser, ValueEnum};
use seamline_lab::host::{Share, make_record_folder};
use seamline_lab::machine::{Cores, Nursery, find_seamline};
use seamline_lab::plan::{DEFAULT_FIRST_PORT, Plan};
use seamline_lab::report;
use seamline_lab::saturate::{self, Bench};
use seamline_lab::season;
use seamline_lab::workload::{OwnDisks, Workload, draw_faults};
use serde::Serialize;
use tempfile::TempDir;
use tokio::signal::unix::{SignalKind, signal};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Where own disks are kept.
const MEMORY: &str = "/dev/shm";

/// Unless told otherwise, more past sales than this are loaded in bulk.
const PAST_SALES_AT_TILLS_MAX: u64 = 1_000_000;

/// Runs workloads on real Seamline processes, under faults, and judges them
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Run a workload on this machine, check its record, and report
    Run {
        #[command(flatten)]
        workload: WorkloadChoice,
        #[command(flatten)]
        output: Output,
        #[command(flatten)]
        machine: Machine,
        #[command(flatten)]
        reserved: Reserved,
        /// Leave the devices' option --nearby off, even if the workload lets them talk to each other
        #[arg(long)]
        without_hints: bool,
    },
    /// Judge a record against the promises
    Check {
        /// The record's folder
        record: PathBuf,
    },
    /// Find the most sales a second that servers on some cores can take, and their CPU per sale
    Saturate {
        #[command(flatten)]
        options: saturate::Options,
        /// Where to write the figures as JSON too
        #[arg(long, value_name = "OUT.json")]
        report: Option<PathBuf>,
        #[command(flatten)]
        machine: Machine,
    },
    /// Time backups, restarts and reports on three servers that have a season's data, while they sell
    Season {
        #[command(flatten)]
        options: season::Options,
        /// Where to write the figures as JSON too
        #[arg(long, value_name = "OUT.json")]
        report: Option<PathBuf>,
        #[command(flatten)]
        machine: Machine,
    },
    /// For a run on many hosts: make the directory that each of them needs a copy of
    Prepare {
        #[command(flatten)]
        workload: WorkloadChoice,
        /// The names or addresses at which the hosts reach each other
        #[arg(long, value_delimiter = ',', required = true, value_name = "HOST,...")]
        hosts: Vec<String>,
        /// Further hosts, which run the servers and no devices. Their places follow those of --hosts
        #[arg(long, value_delimiter = ',', value_name = "HOST,...")]
        server_hosts: Vec<String>,
        /// The directory to make
        #[arg(long, value_name = "DIR")]
        into: PathBuf,
        /// The first of the ports to use: one, and two more for each server
        #[arg(long, default_value_t = DEFAULT_FIRST_PORT, value_name = "PORT")]
        first_port: u16,
        /// Add none of the workload's round trips, because the hosts' own network has them
        #[arg(long)]
        real_network: bool,
        /// The seamline binary [default: the one beside this program]
        #[arg(long, value_name = "PATH")]
        seamline: Option<PathBuf>,
    },
    /// Run one host's share of a prepared run
    Host {
        /// What `prepare` made
        #[arg(value_name = "DIR")]
        prepared: PathBuf,
        /// This host's place in the list of hosts, from 0
        #[arg(long)]
        index: usize,
        /// When to start the traffic, if all hosts are set up by then [default: as soon as they are]
        #[arg(long, value_name = "UNIX_SECONDS")]
        start_at: Option<f64>,
        /// The folder to make for this host's part of the record
        #[arg(long, value_name = "DIR")]
        record: PathBuf,
        #[command(flatten)]
        machine: Machine,
        #[command(flatten)]
        reserved: Reserved,
    },
    /// Put the hosts' parts of a record together, check it, and report
    Merge {
        /// Each host's folder
        #[arg(required = true)]
        records: Vec<PathBuf>,
        #[command(flatten)]
        output: Output,
    },
    /// Print every action of a record as a row of CSV, with its answer and its waits
    Table {
        /// The record's folder, as `run` or `merge` left it
        record: PathBuf,
    },
    /// Print where a run's time went: each leg against its floor, what the machines did, and who came last
    Times {
        /// The record's folder, as `run` or `merge` left it
        record: PathBuf,
    },
}

#[derive(Args)]
struct WorkloadChoice {
    /// The workload
    file: PathBuf,
    /// Use this seed in place of the workload's
    #[arg(long)]
    seed: Option<u64>,
    /// Replace the workload's faults with a schedule drawn from the seed
    #[arg(long)]
    random_faults: bool,
    /// Give tills and gates the roles in docs/roles.toml, whatever the workload says
    #[arg(long)]
    shipped_roles: bool,
    /// Give every process its own disk, whose syncs take 10 ms on a device and 0.5 ms on a server, whatever the workload says
    #[arg(long)]
    own_disks: bool,
    /// How to make the catalog and the past sales [default: in bulk if the sales are over a million, the workload has no
    /// preload_in_flight, and the seamline binary is the one beside this program]
    #[arg(long, value_name = "HOW")]
    preload: Option<Preload>,
}

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum Preload {
    /// Through devices, which works with any build
    Tills,
    /// Straight onto the servers' disks, in the layout of this program's own build
    Bulk,
}

#[derive(Args)]
struct Output {
    /// Where to write the report. OUT.html and the folder OUT.record go beside it
    #[arg(long, value_name = "OUT.json")]
    report: PathBuf,
}

#[derive(Args)]
struct Machine {
    /// The seamline binary [default: the one beside this program]
    #[arg(long, value_name = "PATH")]
    seamline: Option<PathBuf>,
    /// Where to keep the processes' disks while they run. Choose a real disk, not memory
    #[arg(long, value_name = "DIR", default_value_os_t = std::env::temp_dir())]
    scratch: PathBuf,
}

#[derive(Args)]
struct Reserved {
    /// Deal these cores out to the servers, and keep all else off them. With fewer than two each, they share
    #[arg(long, value_name = "0-3,8")]
    server_cores: Option<Cores>,
}

fn main() -> ExitCode {
    match execute(Command::parse()) {
        Ok(true) => ExitCode::SUCCESS,
        Ok(false) => ExitCode::FAILURE,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}

/// Returns whether the promises were kept, as far as the command looks at them.
fn execute(command: Command) -> Result<bool> {
    match command {
        Command::Run { workload, output, machine, reserved, without_hints } => {
            let seamline = find_seamline(machine.seamline.as_deref())?;
            let plan = Plan { is_without_hints: without_hints, ..workload.plan(&seamline)? };
            let prepared = tempfile::tempdir()?;
            plan.prepare(prepared.path(), &seamline)?;
            machine.run(prepared.path(), 0, None, &output.record(), reserved)?;
            prepared.close()?;
            output.judge()
        }
        Command::Check { record } => {
            let verdict = seamline_check::check(&record)?;
            println!("{verdict}");
            Ok(verdict.passed())
        }
        Command::Saturate { options, report, machine } => {
            publish(&machine.saturate(options)?, report).map(|()| true)
        }
        Command::Season { options, report, machine } => {
            let findings = machine.season(options)?;
            publish(&findings, report).map(|()| findings.is_complete())
        }
        Command::Prepare { workload, hosts, server_hosts, into, first_port, real_network, seamline } => {
            let seamline = find_seamline(seamline.as_deref())?;
            let plan = Plan {
                // A site's devices are dealt out over the hosts, and the proxy joins only those of one.
                is_without_hints: hosts.len() > 1,
                server_hosts: server_hosts.len(),
                hosts: [hosts, server_hosts].concat(),
                first_port,
                is_network_real: real_network,
                ..workload.plan(&seamline)?
            };
            plan.prepare(&into, &seamline)?;
            println!("Copy {} to each host, and run `seamline-lab host` on it there.", into.display());
            Ok(true)
        }
        Command::Host { prepared, index, start_at, record, machine, reserved } => {
            machine.run(&prepared, index, start_at, &record, reserved).map(|()| true)
        }
        Command::Merge { records, output } => {
            gather(&records, &output.record())?;
            output.judge()
        }
        Command::Times { record } => report::explain(&record).map(|tables| print!("{tables}")).map(|()| true),
        Command::Table { record } => report::tabulate(&record, std::io::stdout().lock()).map(|()| true),
    }
}

/// Prints some findings, and writes them as JSON if there is a path for that.
fn publish(findings: &(impl Display + Serialize), path: Option<PathBuf>) -> Result<()> {
    println!("{findings}");
    let Some(path) = path else { return Ok(()) };
    fs::write(&path, serde_json::to_string_pretty(findings)? + "\n")
        .with_context(|| format!("cannot write {}", path.display()))
}

impl WorkloadChoice {
    /// A plan for this machine alone.
    fn plan(&self, seamline: &Path) -> Result<Plan> {
        let workload = self.read()?;
        let (sales, is_overload) =
            (workload.catalog.preload_sales, workload.catalog.preload_in_flight.is_some());
        let is_own_build = find_seamline(None).is_ok_and(|own| own == seamline);
        let is_bulk = match self.preload {
            Some(choice) => choice == Preload::Bulk,
            None => sales > PAST_SALES_AT_TILLS_MAX && !is_overload && is_own_build,
        };
        ensure!(
            !(is_bulk && is_overload),
            "preload_in_flight tests overload through tills: leave out --preload bulk"
        );
        if sales > PAST_SALES_AT_TILLS_MAX && !is_bulk {
            eprintln!("Tills will make the {sales} past sales. `--preload bulk` is far quicker.");
        }
        let now_unix_s = SystemTime::UNIX_EPOCH.elapsed()?.as_secs();
        Ok(Plan { bulk_unix_s: is_bulk.then_some(now_unix_s), ..Plan::on_loopback(workload) })
    }

    fn read(&self) -> Result<Workload> {
        let mut workload = Workload::read(&self.file)?;
        workload.seed = self.seed.unwrap_or(workload.seed);
        workload.fleet.shipped_roles |= self.shipped_roles;
        if self.own_disks {
            workload.disks = OwnDisks::USUAL;
        }
        if self.random_faults {
            workload.faults = draw_faults(&workload, workload.seed);
        }
        Ok(workload)
    }
}

impl Machine {
    /// Runs one host's share. However that ends, its processes and their disks are gone afterwards.
    fn run(
        &self,
        prepared: &Path,
        host: usize,
        start_unix_s: Option<f64>,
        record: &Path,
        reserved: Reserved,
    ) -> Result<()> {
        let scratch = make_scratch(&self.scratch)?;
        let memory = make_scratch(MEMORY.as_ref())?;
        let share = Share {
            prepared: prepared.to_owned(),
            host,
            start_unix_s: start_unix_s.unwrap_or(0.0),
            seamline: find_seamline(self.seamline.as_deref())?,
            server_cores: reserved.server_cores,
            scratch: scratch.path().to_owned(),
            memory: memory.path().to_owned(),
            record: record.to_owned(),
        };
        make_record_folder(record)?;
        let all_cores = Cores::allowed()?;
        share.server_cores.iter().try_for_each(Cores::reserve)?;
        supervise(async |nursery| share.run(nursery).await)?;
        all_cores.pin_thread()
    }

    fn season(&self, options: season::Options) -> Result<season::Report> {
        let (seamline, scratch) = (find_seamline(self.seamline.as_deref())?, make_scratch(&self.scratch)?);
        let cores = saturate::reserve(options.cores.clone(), usize::MAX)?;
        supervise(async |nursery| {
            options.run(cores, &seamline, &scratch.path().canonicalize()?, nursery).await
        })
    }

    fn saturate(&self, options: saturate::Options) -> Result<saturate::Report> {
        let (seamline, scratch) = (find_seamline(self.seamline.as_deref())?, make_scratch(&self.scratch)?);
        let cores = saturate::reserve_cores(&options)?;
        supervise(async |nursery| {
            Bench::new(options, cores, seamline, scratch.path().canonicalize()?, nursery)?.run().await
        })
    }
}

fn make_scratch(parent: &Path) -> Result<TempDir> {
    let scratch = tempfile::Builder::new().prefix("seamline-lab-").tempdir_in(parent);
    scratch.with_context(|| format!("cannot use {}", parent.display()))
}

/// Does some work until it ends or is interrupted. All the processes that it started are gone on return, so their
/// disks can then be removed.
fn supervise<T>(work: impl AsyncFnOnce(Arc<Nursery>) -> Result<T>) -> Result<T> {
    let runtime = tokio::runtime::Runtime::new()?;
    let nursery = Arc::new(Nursery::new()?);
    let outcome = runtime.block_on(async {
        let (mut interrupt, mut terminate) =
            (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        tokio::select! {
            outcome = work(Arc::clone(&nursery)) => outcome,
            _ = interrupt.recv() => bail!("interrupted"),
            _ = terminate.recv() => bail!("terminated"),
        }
    });
    nursery.kill_all();
    outcome
}

impl Output {
    fn record(&self) -> PathBuf {
        self.report.with_extension("record")
    }

    fn judge(&self) -> Result<bool> {
        let show_early = |figures: &report::Report| {
            println!("{figures}");
            eprintln!("checking {}", self.record().display());
        };
        let (report, verdict) = report::judge(&self.record(), &self.report, show_early)?;
        println!("{verdict}");
        report.missed.iter().for_each(|line| println!("MISSED: {line}"));
        println!("Wrote {} and {}.", self.report.display(), self.report.with_extension("html").display());
        Ok(verdict.passed())
    }
}

/// Links or copies the hosts' files into one folder. Their logs stay where they are.
fn gather(records: &[PathBuf], into: &Path) -> Result<()> {
    let is_target = |record: &PathBuf| {
        into.canonicalize()
            .is_ok_and(|into| record.canonicalize().is_ok_and(|record| record.starts_with(into)))
    };
    match records {
        // A record that is already in place is only judged again.
        [only] if is_target(only) => return Ok(()),
        _ if records.iter().any(is_target) => {
            bail!("{} would be overwritten: choose another --report", into.display())
        }
        _ => make_record_folder(into)?,
    }
    for record in records {
        for entry in fs::read_dir(record).with_context(|| format!("cannot read {}", record.display()))? {
            let entry = entry?;
            if entry.file_type()?.is_file() {
                let (file, copy) = (entry.path(), into.join(entry.file_name()));
                fs::hard_link(&file, &copy).or_else(|_| fs::copy(&file, &copy).map(drop))?;
            }
        }
    }
    Ok(())
}
