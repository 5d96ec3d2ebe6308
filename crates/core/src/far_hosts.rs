//! Who stands in for a region: the *far hosts* of a scope whose hosts are all in one.
//!
//! They follow from the topology alone, so nobody has to agree on them, and a device knows its own. Each region leans on the
//! next by name, and its scopes take turns at that region's servers. A far host is no host: it never votes, and sends no cuts.

use crate::{Scope, ServerId, Topology};

impl Topology {
    /// The members that are in a region.
    pub fn servers_in(&self, region: &str) -> Vec<ServerId> {
        self.servers.iter().filter(|(_, info)| info.region == region).map(|(&id, _)| id).collect()
    }

    /// The one region that has all of a scope's hosts. The root has none, since every server hosts it.
    pub fn region_of(&self, scope: Scope) -> Option<&str> {
        let mut regions = self.voters(scope).iter().filter_map(|host| Some(&*self.servers.get(host)?.region));
        regions.next().filter(|first| scope != self.root && regions.all(|other| other == *first))
    }

    /// The servers outside a scope's region, in the order in which they stand in for it.
    pub fn far_hosts(&self, scope: Scope) -> Vec<ServerId> {
        self.far_hosts_without(scope, |_| false)
    }

    fn far_hosts_without(&self, scope: Scope, is_gone: impl Fn(ServerId) -> bool) -> Vec<ServerId> {
        let Some(home) = self.region_of(scope) else { return Vec::new() };
        // A scope that is added comes after the founding ones, so none of those is copied elsewhere for it.
        let rank = |scope: Scope| (self.sealed_scopes.contains_key(&scope), scope);
        let is_earlier = |&&other: &&Scope| rank(other) < rank(scope) && self.region_of(other) == Some(home);
        let turn = self.scopes.keys().filter(is_earlier).count();
        let mut others = Vec::from_iter(self.servers.iter().map(|(&id, info)| (&*info.region, id)));
        others.retain(|&(region, id)| region != home && !is_gone(id));
        others.sort_by_key(|&(region, id)| (region < home, region, id));
        for region in others.chunk_by_mut(|one, other| one.0 == other.0) {
            region.rotate_left(turn % region.len());
        }
        others.into_iter().map(|(_, id)| id).collect()
    }

    /// The first of those. From format 36 it parks its devices' groups while no host serves.
    pub fn far_host(&self, scope: Scope) -> Option<ServerId> {
        self.far_hosts(scope).first().copied()
    }

    /// The two that keep a scope. Both must have it before logs are pruned past all its hosts.
    pub fn far_pair(&self, scope: Scope) -> Vec<ServerId> {
        self.far_pair_without(scope, |_| false)
    }

    /// The two that it would be, if some servers had left the cluster.
    pub fn far_pair_without(&self, scope: Scope, is_gone: impl Fn(ServerId) -> bool) -> Vec<ServerId> {
        self.far_hosts_without(scope, is_gone).into_iter().take(2).collect()
    }

    /// Whether more than half of the members are left, whichever region is lost.
    pub fn outlives_any_region(&self) -> bool {
        let size = |region| self.servers.values().filter(|info| info.region == region).count();
        self.servers.values().all(|info| 2 * size(&*info.region) < self.servers.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Incarnation, SealedScope, ServerInfo};

    /// Servers 1 to 3 are in the first region, 4 to 6 in the second, and so on.
    fn topology(regions: &[&str], scopes: &[(&str, [u16; 3])]) -> Topology {
        let info = |id: u16| {
            let region = regions[usize::from(id - 1) / 3].to_owned();
            (ServerId(id), ServerInfo { address: id.to_string(), region })
        };
        let scope = |&(name, hosts): &(&str, [u16; 3])| (name.parse().unwrap(), hosts.map(ServerId).into());
        Topology {
            incarnation: Incarnation::FIRST,
            version: 1,
            root: "tour".parse().unwrap(),
            servers: (1..=3 * regions.len() as u16).map(info).collect(),
            scopes: scopes.iter().chain([&("tour", [1, 2, 3])]).map(scope).collect(),
            stock_scopes: Default::default(),
            roles: Default::default(),
            revoked: Default::default(),
            distrust: Default::default(),
            sealed_scopes: Default::default(),
        }
    }

    fn far_hosts(topology: &Topology, scope: &str) -> Vec<u16> {
        topology.far_hosts(scope.parse().unwrap()).into_iter().map(|server| server.0).collect()
    }

    #[test]
    fn a_regions_scopes_take_turns_at_the_servers_of_the_next() {
        let scopes = [("a", [1, 2, 3]), ("b", [3, 2, 1]), ("c", [7, 8, 9]), ("spread", [1, 2, 4])];
        let topology = topology(&["east", "north", "west"], &scopes);
        assert_eq!(far_hosts(&topology, "a"), [4, 5, 6, 7, 8, 9]);
        assert_eq!(far_hosts(&topology, "b"), [5, 6, 4, 8, 9, 7]);
        assert_eq!(far_hosts(&topology, "c"), [1, 2, 3, 4, 5, 6]);
        for scope in ["spread", "tour", "unknown"] {
            assert_eq!(far_hosts(&topology, scope), [0; 0]);
        }
        assert!(topology.outlives_any_region());
    }

    #[test]
    fn an_added_scope_moves_no_founding_one() {
        let mut topology = topology(&["east", "west"], &[("added", [1, 2, 3]), ("founded", [1, 2, 3])]);
        let scope = "added".parse().unwrap();
        topology.add_seal(SealedScope { scope, is_for_stock: false, seal: Default::default() });
        assert_eq!([far_hosts(&topology, "founded")[0], far_hosts(&topology, "added")[0]], [4, 5]);
        assert!(!topology.outlives_any_region());
    }

    #[test]
    fn one_region_has_no_far_hosts() {
        assert_eq!(far_hosts(&topology(&["", ""], &[("a", [1, 2, 3])]), "a"), [0; 0]);
    }
}
