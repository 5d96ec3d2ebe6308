//! What all the hosts of a run are given beforehand: one directory with the plan and the cluster's identities.

use std::fs;
use std::net::{IpAddr, TcpListener};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::cluster::Cluster;
use crate::workload::{RoundTrips, Workload};
use crate::world::{Fleet, HostCounts, ServerIndex};

/// Below the range from which the kernel hands out ports, so that none is taken while its server is down.
pub const DEFAULT_FIRST_PORT: u16 = 17400;

/// A workload, and where it is to run.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    /// The name or IPv4 address at which each host is reached by the others.
    pub hosts: Vec<String>,
    /// How many of those, counted from the end, run the servers and nothing else.
    pub server_hosts: usize,
    /// Each host's noticeboard is on this port. Each server takes two of those that follow.
    pub first_port: u16,
    /// Whether distance is left to the network between the hosts. Faults are done by the lab all the same.
    pub is_network_real: bool,
    /// Whether devices leave their option `nearby` off, even in a world that allows it.
    #[serde(default)]
    pub is_without_hints: bool,
    /// If the catalog and the past sales are loaded in bulk, when the last past day ended.
    pub bulk_unix_s: Option<u64>,
    /// What to run.
    pub workload: Workload,
}

impl Plan {
    /// A plan for this machine alone, on a loopback address of its own so that runs can share the machine.
    pub fn on_loopback(workload: Workload) -> Self {
        Self {
            hosts: vec![private_loopback()],
            server_hosts: 0,
            first_port: DEFAULT_FIRST_PORT,
            is_network_real: false,
            is_without_hints: false,
            bulk_unix_s: None,
            workload,
        }
    }

    /// Writes the plan into a directory, with a new cluster's identities.
    pub fn prepare(&self, directory: &Path, seamline: &Path) -> Result<()> {
        ensure!(self.hosts.len() > self.server_hosts, "a run needs a host for its devices");
        let last_port = usize::from(self.first_port) + 2 * self.workload.fleet.servers;
        ensure!(last_port <= u16::MAX.into(), "the servers need ports up to {last_port}: lower --first-port");
        fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
        let fleet = Fleet::new(&self.workload, self.host_counts());
        Self::cluster(directory, seamline).init(
            &fleet,
            &self.server_addresses(&fleet),
            self.workload.fleet.shipped_roles,
        )?;
        Ok(fs::write(directory.join("plan.toml"), toml::to_string(self)?)?)
    }

    /// Reads the plan from a directory that was prepared.
    pub fn read(directory: &Path) -> Result<Self> {
        let text = fs::read_to_string(directory.join("plan.toml"))
            .with_context(|| format!("{} was not made by `seamline-lab prepare`", directory.display()))?;
        let plan: Self = toml::from_str(&text)?;
        plan.workload.validate()?;
        Ok(plan)
    }

    pub(crate) fn cluster(directory: &Path, seamline: &Path) -> Cluster {
        Cluster { seamline: seamline.to_owned(), directory: directory.join("cluster") }
    }

    pub(crate) fn host_counts(&self) -> HostCounts {
        HostCounts { for_devices: self.hosts.len() - self.server_hosts, for_servers: self.server_hosts }
    }

    /// The distances that the proxy adds.
    pub(crate) fn round_trips(&self) -> RoundTrips {
        let none = RoundTrips { device_ms: 0.0, region_ms: 0.0, backbone_ms: 0.0 };
        if self.is_network_real { none } else { self.workload.network }
    }

    pub(crate) fn server_addresses(&self, fleet: &Fleet) -> Vec<String> {
        let address = |server: ServerIndex| {
            format!("{}:{}", self.hosts[fleet.servers[server.0].host], self.port_of(server))
        };
        fleet.server_indices().map(address).collect()
    }

    /// Where a server on a host listens: for the store's traffic, and for its status.
    pub(crate) fn listen_addresses(&self, host: usize, server: ServerIndex) -> Result<[String; 2]> {
        let interface = self.interface(host);
        let private = if interface.is_loopback() { interface } else { [127, 0, 0, 1].into() };
        let port = self.port_of(server);
        let addresses = [format!("{interface}:{port}"), format!("{private}:{}", port + 1)];
        for address in &addresses {
            TcpListener::bind(address)
                .with_context(|| format!("cannot listen on {address}: try another --first-port"))?;
        }
        Ok(addresses)
    }

    /// The address that a host listens on: its own if the plan gives it in numbers, or else all.
    pub(crate) fn interface(&self, host: usize) -> IpAddr {
        self.hosts[host].parse().unwrap_or([0, 0, 0, 0].into())
    }

    fn port_of(&self, server: ServerIndex) -> usize {
        usize::from(self.first_port) + 1 + 2 * server.0
    }
}

/// A loopback address that nothing else is likely to be listening on.
pub(crate) fn private_loopback() -> String {
    format!("127.{}.{}.1", rand::random_range(1..255), rand::random_range(0..255))
}
