//! The sites, servers and devices, and which host runs each.

use std::collections::BTreeMap;
use std::ops::Index;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use serde::{Deserialize, Serialize};

use super::zipf_weight;
use crate::random::{Stream, seeded};
use crate::workload::Workload;

/// The scope that every server hosts.
pub const ROOT: &str = "tour";

const HOSTS_PER_SCOPE: usize = 3;
/// How many tills share their orders.
pub const TILLS_PER_STALL: usize = 8;
/// How many of a site's gates are timed. With fewer, all of them might be on the same two servers.
const TIMED_GATES_PER_SITE: usize = 8;
const RECORDED_GATES_PER_SITE: usize = 3;
const RECORDED_TILLS_PER_SITE: usize = 24;
/// One loader's disk bounds its rate, so a long history is shared among several at each site.
const PAST_SALES_PER_LOADER: u64 = 16_000;
const LOADERS_PER_SITE_MAX: u64 = 16;

/// A site's place in the fleet. Site 0 is the largest.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SiteIndex(pub usize);

/// A server's place in the fleet. Its id in the cluster is one more.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ServerIndex(pub usize);

/// A device's place in the fleet.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DeviceIndex(pub u32);

/// One process of the store.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant is named for what it holds")]
pub enum Node {
    Server(ServerIndex),
    Device(DeviceIndex),
}

/// How many lab hosts a run has.
#[derive(Debug, Clone, Copy)]
pub struct HostCounts {
    /// The first hosts, which run the devices.
    pub for_devices: usize,
    /// The hosts after those, which run only servers. With none, servers share the devices' hosts.
    pub for_servers: usize,
}

/// Everything that runs.
#[allow(missing_docs, reason = "each field is named for what it holds")]
pub struct Fleet {
    pub sites: Vec<Site>,
    pub servers: Vec<Server>,
    pub devices: Vec<Device>,
    /// The voters of the root's seam, in as many different regions as there are.
    pub root_voters: Vec<ServerIndex>,
    /// One for each region, with its hosts there. A store that has none keeps the tour's items in the root.
    pub stock_scopes: BTreeMap<String, Vec<ServerIndex>>,
}

pub struct Site {
    /// Also the name of its scope.
    pub name: String,
    pub region: usize,
    pub hosts: Vec<ServerIndex>,
    pub has_backlog: bool,
    pub stalls: usize,
}

pub struct Server {
    pub region: usize,
    /// The lab host that runs it.
    pub host: usize,
}

/// One device process.
pub struct Device {
    /// Unique in the fleet.
    pub name: String,
    /// Its home.
    pub site: SiteIndex,
    /// What it does.
    pub job: Job,
    /// Whether it is its site's extra till or gate, which also watches all four parts of some sales.
    pub is_auditor: bool,
    /// Whether its watch is in the record. All gates' together would be most of it, and say the same.
    pub is_watch_recorded: bool,
    /// Its mean rate of ordinary actions.
    pub actions_per_s: f64,
    /// The lab host that runs it.
    pub host: usize,
}

/// What a device does.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Job {
    /// Sells, and watches its stall's orders.
    Till {
        /// Counted within its site.
        stall: usize,
    },
    /// Scans, and watches today's gate list.
    Gate {
        /// Whether it is in the sample of gates at which arrivals are timed.
        is_timed: bool,
    },
    /// The operator's: creates the site's items, and takes the final reads. Never harmed.
    Office {
        /// The only server that it can reach. A site has one for each host, so every replica gets read.
        server: ServerIndex,
    },
    /// Makes a share of the past days' sales, and is gone before the clock starts.
    Loader,
    /// Serves a web shop's share of one flash sale, over HTTP. Never harmed.
    Gateway {
        /// The flash sale's index.
        flash: usize,
        /// Counted within its site. No till shares it.
        stall: usize,
    },
}

impl From<usize> for HostCounts {
    fn from(shared: usize) -> Self {
        Self { for_devices: shared, for_servers: 0 }
    }
}

impl HostCounts {
    fn host_of_server(self, index: usize) -> usize {
        match self.for_servers {
            0 => index % self.for_devices,
            count => self.for_devices + index % count,
        }
    }
}

impl Fleet {
    /// Lays out a workload's fleet over so many lab hosts.
    pub fn new(workload: &Workload, hosts: impl Into<HostCounts>) -> Self {
        let hosts = hosts.into();
        let size = &workload.fleet;
        let mut random = seeded(workload.seed, Stream::Fleet, 0);
        let servers: Vec<_> = (0..size.servers)
            .map(|index| Server {
                region: index * size.regions() / size.servers,
                host: hosts.host_of_server(index),
            })
            .collect();
        let mut fleet = Self {
            sites: Vec::new(),
            devices: Vec::new(),
            root_voters: spread(&servers),
            stock_scopes: BTreeMap::new(),
            servers,
        };
        let everywhere: Vec<_> = (0..size.sites).collect();
        let backlog_sites = workload.backlog.as_ref().map_or(0, |backlog| backlog.sites);
        let offline: Vec<_> = everywhere.choose_multiple(&mut random, backlog_sites).copied().collect();
        for (index, devices) in devices_per_site(workload).into_iter().enumerate() {
            let region = index % size.regions();
            let hosts = fleet.hosts_near(region, index / size.regions());
            let has_backlog = offline.contains(&index);
            fleet.sites.push(Site { name: format!("site{index}"), region, hosts, has_backlog, stalls: 0 });
            fleet.staff(SiteIndex(index), devices, workload, &mut random);
        }
        for region in 0..size.regions() {
            let turn = fleet.sites.iter().filter(|site| site.region == region).count();
            fleet.stock_scopes.insert(format!("stock{region}"), fleet.hosts_near(region, turn));
        }
        fleet.deal_rates(workload, &mut random);
        fleet.add_gateways(workload);
        // Dealt out in turn, so that a host has some of every site's orders to refund at another site.
        for (index, device) in fleet.devices.iter_mut().enumerate() {
            device.host = index % hosts.for_devices;
        }
        fleet
    }

    /// The hosts for a region's `turn`th site. A region with too few servers borrows from the next.
    fn hosts_near(&self, region: usize, turn: usize) -> Vec<ServerIndex> {
        let count = self.servers.len();
        let first = self.servers.partition_point(|server| server.region < region);
        let near = self.servers.iter().filter(|server| server.region == region).count();
        let offset = |step| if step < near { (turn * HOSTS_PER_SCOPE + step) % near } else { step };
        (0..HOSTS_PER_SCOPE.min(count)).map(|step| ServerIndex((first + offset(step)) % count)).collect()
    }

    fn staff(&mut self, site: SiteIndex, devices: usize, workload: &Workload, random: &mut impl Rng) {
        let gates = (devices as f64 * workload.fleet.gate_share).round() as usize;
        let tills = devices - gates;
        // The gate and the till after the last are the site's two extra devices.
        let timed =
            rand::seq::index::sample(random, gates + 1, TIMED_GATES_PER_SITE.min(gates + 1)).into_vec();
        let past_sales = workload.catalog.preload_sales.div_ceil(workload.fleet.sites as u64);
        let loaders = past_sales.div_ceil(PAST_SALES_PER_LOADER).min(LOADERS_PER_SITE_MAX) as usize;
        let stalls = tills.div_ceil(TILLS_PER_STALL).max(1);
        self.sites[site.0].stalls = stalls;
        let mut add = |number: usize, job, is_auditor: bool| {
            let (word, recorded) = match job {
                Job::Till { .. } => ("till", RECORDED_TILLS_PER_SITE),
                Job::Gate { .. } => ("gate", RECORDED_GATES_PER_SITE),
                Job::Office { .. } => ("office", 0),
                Job::Loader => ("loader", 0),
                Job::Gateway { .. } => unreachable!("gateways come after all the sites' staff"),
            };
            let name = format!("{}-{word}{number}", self.sites[site.0].name);
            let is_watch_recorded = is_auditor || number < recorded;
            self.devices.push(Device {
                name,
                site,
                job,
                is_auditor,
                is_watch_recorded,
                actions_per_s: 0.0,
                host: 0,
            });
        };
        self.sites[site.0].hosts.iter().for_each(|&server| add(server.id(), Job::Office { server }, false));
        (0..loaders).for_each(|number| add(number, Job::Loader, false));
        for number in 0..=gates {
            add(number, Job::Gate { is_timed: timed.contains(&number) }, number == gates);
        }
        for number in 0..=tills {
            add(number, Job::Till { stall: (number / TILLS_PER_STALL).min(stalls - 1) }, number == tills);
        }
    }

    /// Deals each flash sale's gateways out to its sites, which are the first ones, and so lie in the regions in turn.
    fn add_gateways(&mut self, workload: &Workload) {
        for (index, flash) in workload.flashes.iter().enumerate() {
            for site in (0..flash.sites).cycle().take(flash.gateways) {
                let stall = self.sites[site].stalls;
                self.sites[site].stalls += 1;
                self.devices.push(Device {
                    name: format!("{}-web{stall}", self.sites[site].name),
                    site: SiteIndex(site),
                    job: Job::Gateway { flash: index, stall },
                    is_auditor: false,
                    is_watch_recorded: false,
                    actions_per_s: 0.0,
                    host: 0,
                });
            }
        }
    }

    /// Shares the scans among the gates, and all other actions among the tills, each by a shuffled rank.
    fn deal_rates(&mut self, workload: &Workload, random: &mut impl Rng) {
        let traffic = &workload.traffic;
        let scan_share = traffic.mix.scan / traffic.mix.total();
        for (are_gates, share) in [(true, scan_share), (false, 1.0 - scan_share)] {
            let handhelds = self.devices.iter_mut().filter(|device| device.is_handheld());
            let mut members: Vec<_> = handhelds.filter(|device| device.is_gate() == are_gates).collect();
            members.shuffle(random);
            let total: f64 = (0..members.len()).map(|rank| zipf_weight(rank, traffic.device_skew)).sum();
            for (rank, device) in members.into_iter().enumerate() {
                device.actions_per_s =
                    traffic.actions_per_s * share * zipf_weight(rank, traffic.device_skew) / total;
            }
        }
    }

    /// Every site.
    pub fn site_indices(&self) -> impl Iterator<Item = SiteIndex> + use<> {
        (0..self.sites.len()).map(SiteIndex)
    }

    /// Every server.
    pub fn server_indices(&self) -> impl Iterator<Item = ServerIndex> + use<> {
        (0..self.servers.len()).map(ServerIndex)
    }

    /// The devices that pass a test.
    pub fn devices_where(&self, test: impl Fn(&Device) -> bool) -> Vec<DeviceIndex> {
        (0..)
            .zip(&self.devices)
            .filter(|(_, device)| test(device))
            .map(|(index, _)| DeviceIndex(index))
            .collect()
    }

    /// Every process.
    pub fn nodes(&self) -> impl Iterator<Item = Node> + use<> {
        self.server_indices()
            .map(Node::Server)
            .chain(self.devices_where(|_| true).into_iter().map(Node::Device))
    }

    /// A process's name, which is also that of its directory.
    pub fn name_of(&self, node: Node) -> String {
        match node {
            Node::Server(server) => format!("server-{}", server.id()),
            Node::Device(device) => self[device].name.clone(),
        }
    }

    /// The region that a process is in.
    pub fn region_of(&self, node: Node) -> usize {
        match node {
            Node::Server(server) => self.servers[server.0].region,
            Node::Device(device) => self[self[device].site].region,
        }
    }

    /// The lab host that runs a process.
    pub fn host_of(&self, node: Node) -> usize {
        match node {
            Node::Server(server) => self.servers[server.0].host,
            Node::Device(device) => self[device].host,
        }
    }
}

/// Gives each site one device, and shares out the rest by Zipf's law with none lost to rounding.
fn devices_per_site(workload: &Workload) -> Vec<usize> {
    let size = &workload.fleet;
    let weight = |site| zipf_weight(site, size.site_skew) * size.site_weights.get(site).unwrap_or(&1.0);
    let weight_before = |site| (0..site).map(weight).sum::<f64>();
    let spare = (size.devices - size.sites) as f64;
    let before = |site| (spare * weight_before(site) / weight_before(size.sites)).round() as usize;
    (0..size.sites).map(|site| 1 + before(site + 1) - before(site)).collect()
}

/// Three servers, evenly spaced, and so in different regions if there are three.
fn spread(servers: &[Server]) -> Vec<ServerIndex> {
    let voters = HOSTS_PER_SCOPE.min(servers.len());
    (0..voters).map(|step| ServerIndex((step * servers.len()).div_ceil(voters))).collect()
}

impl Device {
    /// Whether it sells.
    pub fn is_till(&self) -> bool {
        matches!(self.job, Job::Till { .. })
    }

    /// Whether it scans.
    pub fn is_gate(&self) -> bool {
        matches!(self.job, Job::Gate { .. })
    }

    /// Whether it serves a web shop.
    pub fn is_gateway(&self) -> bool {
        matches!(self.job, Job::Gateway { .. })
    }

    /// Whether it is a handheld or a gateway: one of the devices that have customers.
    pub fn is_trading(&self) -> bool {
        self.is_handheld() || self.is_gateway()
    }

    /// Whether it is a till or a gate: one of the devices that trade, and that faults may strike.
    pub fn is_handheld(&self) -> bool {
        self.is_till() || self.is_gate()
    }
}

impl ServerIndex {
    /// Its id in the cluster's configuration.
    pub fn id(self) -> usize {
        self.0 + 1
    }
}

impl Node {
    /// Whether it is a server.
    pub fn is_server(self) -> bool {
        matches!(self, Self::Server(_))
    }
}

impl Index<SiteIndex> for Fleet {
    type Output = Site;

    fn index(&self, site: SiteIndex) -> &Site {
        &self.sites[site.0]
    }
}

impl Index<DeviceIndex> for Fleet {
    type Output = Device;

    fn index(&self, device: DeviceIndex) -> &Device {
        &self.devices[device.0 as usize]
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::workload::example;

    #[test]
    fn the_fleet_has_every_device_and_two_more_at_each_site() {
        let fleet = Fleet::new(&example("brightwater"), 7);
        assert_eq!(fleet.devices_where(Device::is_handheld).len(), 18_000 + 2 * 40);
        assert_eq!(fleet.devices_where(|device| device.is_auditor).len(), 2 * 40);
        let at = |site| fleet.devices_where(|device| device.site == SiteIndex(site)).len();
        assert!(at(0) > 4 * at(39));
        let rate: f64 = fleet.devices.iter().map(|device| device.actions_per_s).sum();
        assert!((rate - 19_500.0).abs() < 1e-3);
    }

    #[test]
    fn servers_with_hosts_of_their_own_share_them_with_no_device() {
        let fleet = Fleet::new(&example("smoke"), HostCounts { for_devices: 2, for_servers: 3 });
        assert_eq!(Vec::from_iter(fleet.servers.iter().map(|server| server.host)), [2, 3, 4, 2]);
        assert_eq!(BTreeSet::from_iter(fleet.devices.iter().map(|device| device.host)), [0, 1].into());
    }

    #[test]
    fn a_site_is_hosted_in_its_region_and_the_root_across_regions() {
        let fleet = Fleet::new(&example("brightwater"), 1);
        let regions = |hosts: &[ServerIndex]| -> BTreeSet<_> {
            hosts.iter().map(|&host| fleet.region_of(Node::Server(host))).collect()
        };
        assert!(fleet.sites.iter().all(|site| regions(&site.hosts) == [site.region].into()));
        assert_eq!(regions(&fleet.root_voters).len(), 3);
    }

    #[test]
    fn every_scope_has_different_hosts_however_few_servers_a_region_has() {
        let mut workload = example("smoke");
        workload.fleet.sites = 9;
        for (servers, regions) in
            (1..9).flat_map(|servers| (1..=servers).map(move |regions| (servers, regions)))
        {
            (workload.fleet.servers, workload.fleet.regions) = (servers, Some(regions));
            let fleet = Fleet::new(&workload, 1);
            for hosts in fleet.sites.iter().map(|site| &site.hosts).chain([&fleet.root_voters]) {
                assert_eq!(
                    hosts.iter().filter(|host| host.0 < servers).collect::<BTreeSet<_>>().len(),
                    servers.min(3)
                );
            }
        }
    }
}
