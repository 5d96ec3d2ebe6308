//! One host's share of a run: `setup`, then traffic and faults under the `director`, then `closing`.
//!
//! A run on one machine is the same thing with a list of one host.

mod backlog;
mod board;
mod bulk;
mod closing;
mod director;
mod disks;
mod levelling;
mod loader;
mod progress;
mod setup;
mod stocktaking;
mod stranded;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use tokio::sync::watch;

use crate::clock::Clock;
use crate::cluster::{Cluster, ServerHandle};
use crate::device::{CONNECTIONS_PER_GATEWAY, DeviceHandle, Noticeable, Queues};
use crate::machine::{self, Cores, Exposure, Nursery, Process};
use crate::network::{Network, Proxy};
use crate::plan::Plan;
use crate::recorder::{Recorder, Recording};
use crate::timings::HostTimings;
use crate::workload::Harm;
use crate::world::{Device, DeviceIndex, Node, Tally, World};
use board::Board;
use disks::Disks;
pub(crate) use progress::Count;
use progress::Progress;

/// How fast two hosts' clocks may drift apart. The checker is told to allow for it.
const CLOCK_DRIFT_MAX: f64 = 50e-6;
/// How much longer than its traffic a run is taken to last, for that allowance.
const SETUP_AND_CLOSING_S: f64 = 600.0;

/// Which share to run, and where.
pub struct Share {
    /// What `Plan::prepare` made.
    pub prepared: PathBuf,
    /// This host's place in the plan's list.
    pub host: usize,
    /// The Unix time, on the first host's clock, before which traffic does not start.
    pub start_unix_s: f64,
    /// The `seamline` binary.
    pub seamline: PathBuf,
    /// The cores to deal out to this host's servers, if they have any of their own.
    pub server_cores: Option<Cores>,
    /// An empty directory for the processes' disks.
    pub scratch: PathBuf,
    /// An empty directory in memory, for the disks that are modelled.
    pub memory: PathBuf,
    /// An empty folder for this host's part of the record.
    pub record: PathBuf,
}

/// What everything that runs on a host shares.
pub(crate) struct Venue {
    pub world: Arc<World>,
    pub cluster: Cluster,
    pub clock: Clock,
    pub proxy: Proxy,
    pub recorder: Recorder,
    /// Whether tills and gates are told to talk to each other.
    pub has_neighbours: bool,
    pub noticeable: Noticeable,
    pub queues: Queues,
    pub tally: Tally,
    pub progress: Progress,
    network: Network,
    nursery: Arc<Nursery>,
    disks: Disks,
    exposures: BTreeMap<Node, Exposure>,
}

/// The processes of one host, and its way to the other hosts.
struct Host {
    index: usize,
    plan: Plan,
    venue: Arc<Venue>,
    board: Board,
    server_cores: Option<Cores>,
    servers: Vec<ServerHandle>,
    devices: BTreeMap<DeviceIndex, DeviceHandle>,
    /// The processes that a fault has put out of reach for good, so far.
    away: watch::Sender<BTreeSet<Node>>,
    /// How often a final read has been asked for again, so far.
    repeated_reads: AtomicU64,
    timings: HostTimings,
}

impl Share {
    /// Runs this host's share, and writes its part of the record. Its processes go in the nursery.
    pub async fn run(&self, nursery: Arc<Nursery>) -> Result<()> {
        let plan = Plan::read(&self.prepared)?;
        ensure!(self.host < plan.hosts.len(), "the plan has only {} hosts, counted from 0", plan.hosts.len());
        let world = World::new(plan.workload.clone(), plan.host_counts())?;
        let exposures = exposures(&world)?;
        let own = world.fleet.devices_where(|device| device.host == self.host).len();
        let servers = world.fleet.servers.len();
        let own_servers = world.fleet.servers.iter().filter(|server| server.host == self.host).count();
        let cluster = Plan::cluster(&self.prepared, &self.seamline);
        let has_neighbours =
            plan.workload.fleet.nearby && !plan.is_without_hints && cluster.knows_nearby()?;
        // A link between two devices takes half the files of a pair of links between servers, and each has at most eight.
        let neighbour_links = if has_neighbours { 2 * own } else { 0 };
        machine::make_room_for(own, own_servers * servers + neighbour_links + self.shop_links(&world))?;

        let local_clock = Clock::local();
        let board = Board::open(&plan, self.host, local_clock.clone()).await?;
        let plan_text = toml::to_string(&plan)?;
        let plans = board.exchange("plan", &plan_text).await?;
        ensure!(plans.iter().all(|other| *other == plan_text), "the hosts were given different plans");
        let offset = board.measure_offset(&local_clock).await?;
        let clock = local_clock.shifted(offset.offset_s);
        let drift_s = if self.host == 0 {
            0.0
        } else {
            CLOCK_DRIFT_MAX * (plan.workload.duration_s + SETUP_AND_CLOSING_S)
        };
        let recording =
            Recording::start(&self.record, self.host, clock.clone(), offset.uncertainty_s + drift_s)?;

        let network = Network::new(Arc::clone(&world.fleet), plan.round_trips());
        let venue = Arc::new(Venue {
            proxy: Proxy::start(network.clone(), plan.server_addresses(&world.fleet))?,
            cluster,
            has_neighbours,
            recorder: recording.recorder(),
            noticeable: Noticeable::default(),
            queues: Queues::new(world.workload.fleet.nearby),
            tally: Tally::default(),
            progress: Progress::new(),
            nursery,
            disks: Disks::new(&self.scratch, &self.memory)?,
            world: Arc::new(world),
            clock,
            network,
            exposures,
        });
        let server_cores = self.server_cores.clone();
        let cores =
            std::thread::available_parallelism()?.get() + server_cores.as_ref().map_or(0, Cores::count);
        let timings = HostTimings { plan: plan_text, host: self.host, cores, ..HostTimings::default() };
        let (servers, devices) = Default::default();
        let host = Host {
            index: self.host,
            plan,
            venue: Arc::clone(&venue),
            board,
            server_cores,
            servers,
            devices,
            away: watch::Sender::default(),
            repeated_reads: AtomicU64::default(),
            timings,
        };

        let mut samples = Vec::new();
        let outcome = tokio::select! {
            outcome = host.run(self.start_unix_s) => outcome,
            never = venue.observe(&mut samples) => never,
        };
        self.keep_logs(&venue)?;
        recording.finish()?;
        HostTimings { samples, ..outcome? }.write(&self.record)
    }

    /// The connections to this host's gateways, as links between servers, each of which takes four files.
    fn shop_links(&self, world: &World) -> usize {
        let gateways = world.fleet.devices_where(|device| device.host == self.host && device.is_gateway());
        gateways.len() * CONNECTIONS_PER_GATEWAY / 4
    }

    /// Copies the logs that have anything in them, before the processes' directories go.
    fn keep_logs(&self, venue: &Venue) -> Result<()> {
        let folder = self.record.join("logs");
        fs::create_dir_all(&folder)?;
        for node in venue.world.fleet.nodes() {
            let name = venue.world.fleet.name_of(node);
            let log = venue.disks.directory(&venue.world, node).join("log");
            if log.metadata().is_ok_and(|log| log.len() > 0) {
                fs::copy(log, folder.join(format!("{name}.log")))?;
            }
        }
        Ok(())
    }
}

impl Host {
    async fn run(mut self, earliest_start_unix_s: f64) -> Result<HostTimings> {
        self.set_up().await?;
        self.timings.setup_s = self.venue.progress.elapsed_s();
        self.direct(earliest_start_unix_s).await?;
        self.close().await?;
        self.timings.closing_s = self.venue.clock.now_s() - self.venue.world.workload.duration_s;
        self.timings.repeated_reads = self.repeated_reads.load(Ordering::Relaxed);

        let left_over = self.board.measure_offset(&self.venue.clock).await?;
        self.timings.clock_uncertainty_s = left_over.offset_s.abs() + left_over.uncertainty_s;
        if self.venue.disks.has_free_syncs(&self.venue.world) {
            self.timings.reductions.push("the disks were in memory, where a sync costs nothing".into());
        }
        if self.venue.proxy.failed_accepts() > 0 {
            self.timings
                .reductions
                .push("the lab ran out of open files, and kept connections waiting".into());
        }
        self.board.close().await?;
        self.timings.devices = try_join_all(self.devices.into_values().map(DeviceHandle::finish)).await?;
        self.timings.servers = try_join_all(self.servers.into_iter().map(ServerHandle::finish)).await?;
        Ok(self.timings)
    }

    /// This host's running devices that pass a test.
    fn devices_where(&self, test: impl Fn(&Device) -> bool) -> impl Iterator<Item = &DeviceHandle> {
        self.devices.values().filter(move |handle| test(&self.venue.world.fleet[handle.index]))
    }
}

impl Venue {
    /// Whether a device may come under a fault, or begins offline.
    pub fn may_be_struck(&self, device: DeviceIndex) -> bool {
        let fleet = &self.world.fleet;
        self.exposures.contains_key(&Node::Device(device)) || fleet[fleet[device].site].has_backlog
    }

    /// Makes a process's directory, ready for whichever faults may strike it.
    pub fn process(&self, node: Node) -> Result<Process> {
        let directory = self.disks.directory(&self.world, node);
        let mut exposure = self.exposures.get(&node).cloned().unwrap_or_default();
        exposure.disk = Some(self.disks.disk(&self.world, node)?);
        Process::new(Arc::clone(&self.nursery), &self.cluster.seamline, directory, exposure)
    }
}

/// What each process must be started with. Fails if this machine cannot do one of the workload's faults.
fn exposures(world: &World) -> Result<BTreeMap<Node, Exposure>> {
    let mut exposures = BTreeMap::<Node, Exposure>::new();
    let possible: Vec<BTreeSet<Node>> = world.may_strike();
    for (fault, nodes) in world.workload.faults.iter().zip(possible) {
        let libfaketime =
            matches!(fault.harm, Harm::Clock { .. }).then(machine::find_libfaketime).transpose()?;
        for node in nodes {
            let exposure = exposures.entry(node).or_default();
            exposure.libfaketime = exposure.libfaketime.take().or(libfaketime.clone());
            exposure.to_full_disk |= fault.harm == Harm::DiskFull;
        }
    }
    Ok(exposures)
}

/// Makes an empty folder for a record, in place of any record that was there.
pub fn make_record_folder(folder: &Path) -> Result<()> {
    if let Ok(entries) = fs::read_dir(folder) {
        let is_ours = |name: &str| name == "logs" || name.starts_with("host");
        let is_record = entries.flatten().all(|entry| is_ours(&entry.file_name().to_string_lossy()));
        ensure!(is_record, "{} holds something other than a record: choose another folder", folder.display());
        fs::remove_dir_all(folder)?;
    }
    fs::create_dir_all(folder).with_context(|| format!("cannot create {}", folder.display()))
}
