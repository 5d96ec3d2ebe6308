//! The cluster under load: one that the lab starts on some cores, or one that is already running.

use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use seamline_core::Scope;
use serde::Deserialize;
use tokio::time::timeout;

use crate::clock::Clock;
use crate::cluster::{Cluster, Endpoints, ServerHandle};
use crate::machine::{Exposure, Process, usage};
use crate::plan::Plan;
use crate::saturate::Bench;
use crate::workload::Workload;
use crate::world::ServerIndex;

const START_TIME: Duration = Duration::from_secs(120);

/// Dropping this kills the servers that it started.
pub struct Servers {
    pub cluster: Cluster,
    started: Vec<ServerHandle>,
    /// The process ids of those that someone else started on this machine.
    adopted: Vec<u32>,
}

/// The part of `cluster.toml` that names the scopes.
#[derive(Deserialize)]
struct Layout {
    root: String,
    scope: Vec<Named>,
}

#[derive(Deserialize)]
struct Named {
    name: String,
    #[serde(default)]
    stock: bool,
}

impl Servers {
    /// Founds a cluster that is laid out as a workload's would be, with no distance between its servers.
    pub async fn start(bench: &Bench) -> Result<Self> {
        let (sites, servers) = (bench.options.sites, bench.options.servers);
        let plan = Plan::on_loopback(Workload::parse(&format!(
            "name = 'saturate'\nseed = 0\nduration_s = 1\n\
             fleet = {{ sites = {sites}, servers = {servers}, devices = {sites}, site_skew = 0, gate_share = 0 }}\n\
             catalog = {{ items = {sites}, seated_share = 0, stock = [1, 1], item_skew = 0, shared_share = 0 }}\n\
             traffic = {{ actions_per_s = 1, device_skew = 0, basket = [1, 1], mix = {{ sale = 1 }} }}"
        ))?);
        let directory = bench.scratch.join("seamline");
        plan.prepare(&directory, &bench.seamline)?;
        let (cluster, mut started) = (Plan::cluster(&directory, &bench.seamline), Vec::new());
        for server in (0..servers).map(ServerIndex) {
            let [listen, admin] = plan.listen_addresses(0, server)?;
            let disk = directory.join(format!("server{}", server.id()));
            let mut process =
                Process::new(bench.nursery.clone(), &bench.seamline, disk, Exposure::default())?;
            process.pin(bench.cores.clone());
            let endpoints = Endpoints { listen, admin, proxy: None };
            started.push(ServerHandle::start(&cluster, server, process, endpoints, Clock::local()));
        }
        let founded = timeout(START_TIME, try_join_all(started.iter().map(ServerHandle::founded))).await;
        founded.context("the servers did not begin to serve")??;
        Ok(Self { cluster, started, adopted: Vec::new() })
    }

    pub fn adopt(bench: &Bench, directory: &Path) -> Self {
        let cluster = Cluster { seamline: bench.seamline.clone(), directory: directory.to_owned() };
        Self { cluster, started: Vec::new(), adopted: bench.options.server_pids.clone() }
    }

    /// The root, and the sites.
    pub fn scopes(&self) -> Result<(Scope, Vec<Scope>)> {
        let path = self.cluster.directory.join("cluster.toml");
        let text = fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))?;
        let Layout { root, scope } = toml::from_str(&text)?;
        let sites =
            scope.iter().filter(|scope| scope.name != root && !scope.stock).map(|scope| scope.name.parse());
        Ok((root.parse()?, sites.collect::<Result<_, _>>()?))
    }

    /// The CPU time so far of the servers on this machine, if any are known. Fails if one has exited.
    pub async fn cpu_time(&self) -> Result<Option<Duration>> {
        let mut times = try_join_all(self.started.iter().map(ServerHandle::unbroken_cpu_time)).await?;
        for &id in &self.adopted {
            times.push(usage::cpu_time(id).with_context(|| format!("no process has the id {id}"))?);
        }
        Ok(times.into_iter().reduce(|sum, time| sum + time))
    }

    /// Kills those that it started, and waits until they have left their cores.
    pub async fn stop(self) -> Result<()> {
        try_join_all(self.started.into_iter().map(ServerHandle::finish)).await.map(drop)
    }
}
