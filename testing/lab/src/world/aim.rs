//! Turns a fault's target into processes.
//!
//! This is a pure function of the world, the earlier faults' targets, and what the servers said about
//! themselves at that moment. Hosts that are given the same three therefore agree.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};

use seamline_core::Scope;
use seamline_core::rights::Item;

use super::{Device, Line, Node, ROOT, ServerIndex, World};
use crate::random::{Stream, seeded};
use crate::workload::Target;

/// How busy a server was when a fault was aimed.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct ServerLoad {
    /// How many devices were connected to it.
    pub sessions: u64,
    /// The scopes whose seams it led, each with the Raft entries of the last few seconds.
    pub leads: BTreeMap<String, u64>,
}

impl World {
    /// The processes that a fault strikes, given those of the faults aimed before it, by their indices.
    ///
    /// One that another fault is striking at the same moment is chosen only if there is no other.
    pub fn aim(
        &self,
        index: usize,
        earlier: &BTreeMap<usize, Vec<Node>>,
        loads: &BTreeMap<ServerIndex, ServerLoad>,
    ) -> Vec<Node> {
        let (fleet, faults) = (&self.fleet, &self.workload.faults);
        let fault = &faults[index];
        let mut random = seeded(self.workload.seed, Stream::Targets, index);
        let servers = || fleet.server_indices().map(|server| vec![Node::Server(server)]).collect::<Vec<_>>();
        let mut devices = fleet.devices_where(Device::is_handheld);
        let mut candidates: Vec<Vec<Node>> = match fault.target {
            Target::Server => servers(),
            Target::Region | Target::LargestRegion => {
                let of = |region| {
                    fleet
                        .server_indices()
                        .map(Node::Server)
                        .filter(move |&node| fleet.region_of(node) == region)
                };
                (0..self.workload.fleet.regions()).map(|region| of(region).collect()).collect()
            }
            Target::SameServer | Target::SameDevices => Vec::from_iter(
                self.workload.fault_followed_by(index).map(|followed| earlier[&followed].clone()),
            ),
            Target::BusiestServer | Target::SeamLeader => {
                self.rank_servers(index, loads).into_iter().map(|server| vec![Node::Server(server)]).collect()
            }
            Target::Device | Target::BusiestDevice => {
                devices
                    .sort_by(|&one, &other| fleet[other].actions_per_s.total_cmp(&fleet[one].actions_per_s));
                devices.into_iter().map(|device| vec![Node::Device(device)]).collect()
            }
            Target::Site | Target::LargestSite => {
                let staff = |site| devices.iter().filter(move |&&device| fleet[device].site == site);
                let sites = fleet.site_indices().filter(|&site| !fleet[site].has_backlog);
                sites.map(|site| staff(site).copied().map(Node::Device).collect()).collect()
            }
        };
        match fault.target {
            Target::Server | Target::Region | Target::Device | Target::Site => {
                candidates.shuffle(&mut random)
            }
            Target::LargestSite => candidates.sort_by_key(|staff| Reverse(staff.len())),
            Target::LargestRegion => candidates.sort_by_cached_key(|servers| {
                let region = fleet.region_of(servers[0]);
                Reverse(fleet.devices_where(|device| fleet[device.site].region == region).len())
            }),
            _ => {}
        }
        let struck = self.struck_at(fault.at_s, earlier);
        candidates.sort_by_key(|nodes| nodes.iter().all(|node| struck.contains(node)));
        candidates.into_iter().take(fault.count).flatten().collect()
    }

    /// The servers, best target first. One that did not answer comes last.
    fn rank_servers(&self, index: usize, loads: &BTreeMap<ServerIndex, ServerLoad>) -> Vec<ServerIndex> {
        let fault = &self.workload.faults[index];
        let mut flashes = self.workload.flashes.iter();
        let running = flashes.position(|flash| (flash.at_s..flash.at_s + flash.for_s).contains(&fault.at_s));
        let is_led = |scope: &Scope| loads.values().any(|load| load.leads.contains_key(scope.as_str()));
        let keeper = running.and_then(|flash| self.flash_keeper(flash)).filter(is_led);
        let flash_scope = keeper.as_ref().map(Scope::as_str).or(running.map(|flash| self.flash_scope(flash)));
        let rank = |load: &ServerLoad| match fault.target {
            Target::SeamLeader => {
                let leads_flash = flash_scope.is_some_and(|scope| load.leads.contains_key(scope));
                (leads_flash, load.leads.values().max().copied(), load.sessions)
            }
            _ => (false, None, load.sessions),
        };
        let mut servers: Vec<_> = self.fleet.server_indices().collect();
        servers.sort_by_key(|server| Reverse(loads.get(server).map(rank)));
        servers
    }

    /// The scope whose seam sells a flash sale's seats.
    pub fn flash_scope(&self, flash: usize) -> &str {
        self.scope_of(self.catalog.sections[self.catalog.flash_sections[flash][0] as usize].owner)
    }

    /// The stock scope that sells the first section of a flash sale in the root's place, if the store has stock scopes.
    fn flash_keeper(&self, flash: usize) -> Option<Scope> {
        let section = Line::AnySeat(self.catalog.flash_sections[flash][0]);
        let stock_scopes: Vec<_> =
            self.fleet.stock_scopes.keys().filter_map(|name| name.parse().ok()).collect();
        Item::choose_keeper(&self.catalog.listing(section).item, &stock_scopes)
            .filter(|_| self.flash_scope(flash) == ROOT)
    }

    /// The processes that are under a fault at some time, or offline with the backlog.
    fn struck_at(&self, at_s: f64, earlier: &BTreeMap<usize, Vec<Node>>) -> BTreeSet<Node> {
        let is_running = |index: usize| {
            let fault = &self.workload.faults[index];
            (fault.at_s..fault.until_s(self.workload.duration_s)).contains(&at_s)
        };
        let running = earlier.iter().filter(|(index, _)| is_running(**index));
        let mut struck: BTreeSet<_> = running.flat_map(|(_, nodes)| nodes).copied().collect();
        if self.workload.backlog.as_ref().is_some_and(|backlog| at_s < backlog.returns_at_s) {
            struck.extend(self.backlog_nodes());
        }
        struck
    }

    /// The tills and gates that begin offline.
    pub fn backlog_nodes(&self) -> Vec<Node> {
        let is_offline = |device: &Device| device.is_handheld() && self.fleet[device.site].has_backlog;
        self.fleet.devices_where(is_offline).into_iter().map(Node::Device).collect()
    }

    /// For each fault, the processes that it could strike, as far as can be told before the run.
    pub fn may_strike(&self) -> Vec<BTreeSet<Node>> {
        let mut known = BTreeMap::new();
        let mut possible = vec![BTreeSet::new(); self.workload.faults.len()];
        let mut is_foreseeable = true;
        for index in self.aiming_order() {
            let fault = &self.workload.faults[index];
            let nodes = self.aim(index, &known, &BTreeMap::new());
            // Once one server has been chosen by its load, later draws depend on which it was.
            is_foreseeable &= !matches!(fault.target, Target::BusiestServer | Target::SeamLeader);
            possible[index] = match fault.target.is_server() && !is_foreseeable {
                true => self.fleet.server_indices().map(Node::Server).collect(),
                false => nodes.iter().copied().collect(),
            };
            known.insert(index, nodes);
        }
        possible
    }

    /// The faults' indices, in the order in which they are aimed.
    pub fn aiming_order(&self) -> Vec<usize> {
        let faults = &self.workload.faults;
        let mut order: Vec<_> = (0..faults.len()).collect();
        order.sort_by(|&one, &other| faults[one].aimed_at_s().total_cmp(&faults[other].aimed_at_s()));
        order
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::{Fault, Harm, example};

    fn world_with(name: &str, seed: u64, targets: &[(f64, Target)]) -> World {
        let mut workload = example(name);
        (workload.seed, workload.catalog.items) = (seed, 100);
        let fault = |&(at_s, target)| Fault { at_s, for_s: Some(5.0), harm: Harm::Kill, target, count: 1 };
        workload.faults = targets.iter().map(fault).collect();
        World::new(workload, 1).unwrap()
    }

    fn loads() -> BTreeMap<ServerIndex, ServerLoad> {
        let load =
            |sessions, scope: &str, entries| ServerLoad { sessions, leads: [(scope.into(), entries)].into() };
        (1..)
            .map(ServerIndex)
            .zip([load(9, "site1", 20), load(5, "site0", 90), load(7, "tour", 10)])
            .collect()
    }

    #[test]
    fn the_seam_leader_is_the_running_flash_sales_or_else_the_busiest_seams() {
        let targets = [(35.0, Target::SeamLeader), (50.0, Target::SeamLeader), (50.0, Target::BusiestServer)];
        let world = world_with("flash", 1, &targets);
        let aimed: Vec<_> = (0..3).flat_map(|index| world.aim(index, &BTreeMap::new(), &loads())).collect();
        assert_eq!(aimed, [3, 2, 1].map(|index| Node::Server(ServerIndex(index))));
    }

    #[test]
    fn a_fault_passes_over_what_another_is_striking() {
        let world = world_with("flash", 1, &[(1.0, Target::BusiestServer), (2.0, Target::BusiestServer)]);
        let earlier = [(0, world.aim(0, &BTreeMap::new(), &loads()))].into();
        assert_eq!(world.aim(1, &earlier, &loads()), [Node::Server(ServerIndex(3))]);
    }

    #[test]
    fn a_fault_can_strike_what_the_last_one_of_its_sort_did() {
        let targets = [Target::BusiestServer, Target::Site, Target::SameServer, Target::SameDevices];
        let world = world_with("flash", 1, &targets.map(|target| (1.0, target)));
        let mut aimed = BTreeMap::new();
        for index in 0..targets.len() {
            aimed.insert(index, world.aim(index, &aimed, &loads()));
        }
        assert_eq!((&aimed[&2], &aimed[&3]), (&aimed[&0], &aimed[&1]));
    }

    #[test]
    fn a_region_is_all_its_servers_and_is_drawn_from_the_seed() {
        let aim = |seed| {
            world_with("peak", seed, &[(1.0, Target::Region)]).aim(0, &BTreeMap::new(), &BTreeMap::new())
        };
        let regions = [[0, 1, 2], [3, 4, 5]]
            .map(|region| region.map(|index| Node::Server(ServerIndex(index))).to_vec());
        assert_eq!((0..20).map(aim).collect::<BTreeSet<_>>(), regions.into());
    }

    #[test]
    fn the_largest_region_and_site_do_not_depend_on_the_seed() {
        for seed in 0..10 {
            let world = world_with(
                "limits-return",
                seed,
                &[(1.0, Target::LargestRegion), (1.0, Target::LargestSite)],
            );
            let aim = |index| world.aim(index, &BTreeMap::new(), &BTreeMap::new());
            assert_eq!(aim(0), [6, 7, 8].map(|index| Node::Server(ServerIndex(index))));
            assert!(aim(1).len() > world.workload.fleet.devices / 2);
        }
    }

    #[test]
    fn a_site_is_never_one_of_the_backlogs() {
        for seed in 0..20 {
            let world = world_with("offline", seed, &[(60.0, Target::Site)]);
            let nodes = world.aim(0, &BTreeMap::new(), &BTreeMap::new());
            assert_eq!(nodes.len(), 502);
            assert!(!world.backlog_nodes().contains(&nodes[0]));
        }
    }
}
