//! A plan's servers on this machine, with no distance between them and none of its devices.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use tokio::time::timeout;

use super::{Cluster, Endpoints, ServerHandle};
use crate::clock::Clock;
use crate::machine::{Cores, Exposure, Nursery, Process};
use crate::plan::Plan;
use crate::world::ServerIndex;

const START_TIME: Duration = Duration::from_secs(120);

/// A cluster that has been prepared in a directory.
pub struct LocalCluster {
    /// Its configuration and secrets.
    pub cluster: Cluster,
    plan: Plan,
    directory: PathBuf,
}

impl LocalCluster {
    /// Makes the cluster's identities.
    pub fn prepare(plan: Plan, directory: &Path, seamline: &Path) -> Result<Self> {
        plan.prepare(directory, seamline)?;
        Self::open(directory, directory, seamline)
    }

    /// The cluster that was prepared in one directory, with its servers' files in another.
    pub fn open(prepared: &Path, directory: &Path, seamline: &Path) -> Result<Self> {
        Ok(Self {
            cluster: Plan::cluster(prepared, seamline),
            plan: Plan::read(prepared)?,
            directory: directory.to_owned(),
        })
    }

    /// Where each server keeps its data.
    pub fn data_directories(&self) -> BTreeMap<ServerIndex, PathBuf> {
        self.servers().map(|server| (server, self.directory_of(server).join("data"))).collect()
    }

    /// Starts the servers for the first time, on cores that they share, and waits until they serve.
    pub async fn found(&self, nursery: &Arc<Nursery>, cores: &Cores) -> Result<Vec<ServerHandle>> {
        let mut started = Vec::new();
        for server in self.servers() {
            let [listen, admin] = self.plan.listen_addresses(0, server)?;
            let disk = self.directory_of(server);
            let mut process =
                Process::new(nursery.clone(), &self.cluster.seamline, disk, Exposure::default())?;
            process.pin(cores.clone());
            let endpoints = Endpoints { listen, admin, proxy: None };
            started.push(ServerHandle::start(&self.cluster, server, process, endpoints, Clock::local())?);
        }
        let founded = timeout(START_TIME, try_join_all(started.iter().map(ServerHandle::founded))).await;
        founded.context("the servers did not begin to serve")??;
        Ok(started)
    }

    fn servers(&self) -> impl Iterator<Item = ServerIndex> {
        (0..self.plan.workload.fleet.servers).map(ServerIndex)
    }

    fn directory_of(&self, server: ServerIndex) -> PathBuf {
        self.directory.join(format!("server{}", server.id()))
    }
}
