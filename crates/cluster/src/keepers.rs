//! Who keeps a scope. A server copies a scope, drops it, leaves the cluster or says that it is repaired only by this list.
//!
//! A copy goes only once its replacement exists. So the list names a successor before it ceases to name the server that is
//! leaving. Where the list changes at once, as when a new member becomes a far host, the former keeper stays until the
//! keepers have the scope.

use std::collections::BTreeMap;

use seamline_core::{Scope, ServerId, fail_point};

use crate::charter::Charter;
use crate::placement::Placement;

/// The servers that should have a scope. For the root they are only its voters, although every server has it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Keepers {
    /// The servers that the topology names.
    pub hosts: Vec<ServerId>,
    /// Those that are to be hosts, and those that still vote, since they may have to lead the seam until it is handed over.
    pub in_transit: Vec<ServerId>,
    /// Both far hosts. A parked group is of no use without its scope, so the scope too must be on two disks outside its region.
    pub far_hosts: Vec<ServerId>,
    /// The far hosts as they will be once every draining server has left. While none is draining, they are the same.
    pub far_heirs: Vec<ServerId>,
    /// The members in the hosts' region, if they share one. A copy there is no far copy, and the hosts' alone replace it.
    pub neighbours: Vec<ServerId>,
}

impl Keepers {
    pub fn of(scope: Scope, placement: &Placement, charters: &BTreeMap<Scope, Charter>) -> Self {
        let hosts = placement.topology.voters(scope).to_vec();
        let voters = charters.get(&scope).into_iter().flat_map(|charter| &charter.voters);
        let in_transit = placement.destination(scope).iter().chain(voters).copied();
        let in_transit = in_transit.filter(|server| !hosts.contains(server)).collect();
        let is_leaving = |server| placement.draining.contains_key(&server);
        let mut far_hosts = placement.topology.far_pair(scope);
        let mut far_heirs = placement.topology.far_pair_without(scope, is_leaving);
        if fail_point!("second-far-host-keeps-nothing") {
            far_hosts.truncate(1);
            far_heirs.truncate(1);
        }
        let region = placement.topology.region_of(scope);
        let neighbours = region.map_or(Vec::new(), |region| placement.topology.servers_in(region));
        Self { hosts, in_transit, far_hosts, far_heirs, neighbours }
    }

    /// Whether a server hosts the scope, is to host it, or votes in its seam.
    pub fn is_near(&self, server: ServerId) -> bool {
        self.hosts.contains(&server) || self.in_transit.contains(&server)
    }

    pub fn is_far(&self, server: ServerId) -> bool {
        self.far_hosts.contains(&server) || self.far_heirs.contains(&server)
    }

    /// Whether a server that has the scope is level with its hosts. Any other copy lags, and for long if their region is cut off.
    pub fn is_level(&self, server: ServerId) -> bool {
        self.is_near(server) && !self.far_hosts.contains(&server)
    }

    /// Whether two hosts pass a test, or the only one.
    pub fn have_two_hosts(&self, passes: impl Fn(ServerId) -> bool) -> bool {
        self.hosts.iter().filter(|&&host| passes(host)).count() >= self.hosts.len().clamp(1, 2)
    }

    /// Whether a former keeper may drop the scope, given who has it.
    pub fn have_replaced(&self, former: ServerId, has_it: impl Fn(ServerId) -> bool) -> bool {
        let are_far_copies_made =
            self.neighbours.contains(&former) || self.far_heirs.iter().all(|&heir| has_it(heir));
        self.have_two_hosts(has_it) && (are_far_copies_made || fail_point!("former-far-host-drops-at-once"))
    }
}
