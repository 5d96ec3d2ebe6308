//! The cluster under load: one that the lab starts on some cores, or one that is already running.

use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use seamline_core::Scope;
use serde::Deserialize;

use crate::cluster::{Cluster, LocalCluster, ServerHandle};
use crate::machine::usage;
use crate::plan::Plan;
use crate::saturate::Bench;
use crate::workload::Workload;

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
        let local = LocalCluster::prepare(plan, &bench.scratch.join("seamline"), &bench.seamline)?;
        let started = local.found(&bench.nursery, &bench.cores).await?;
        Ok(Self { cluster: local.cluster, started, adopted: Vec::new() })
    }

    pub fn unmeasured(cluster: Cluster) -> Self {
        Self { cluster, started: Vec::new(), adopted: Vec::new() }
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
