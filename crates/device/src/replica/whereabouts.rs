//! Where the servers were before the last server to send a topology had its say.
//!
//! A topology is one server's word. A thief with a server's key could name addresses at which nobody answers, and the device
//! would never reach a member again. So the device keeps the addresses that it had from anybody else, and asks the way
//! there when none of its hosts will have it. One key cannot spoil both lists, however many topologies it sends.
//!
//! A server that was truly removed must not be called again, since its key may be the stolen one. So the device believes in
//! removals that leave most of the earlier servers in place.
//!
//! A device that was away while all its servers were replaced knows of no member. A new token names some, and the device asks
//! the way there too. An app may give its first token at every start, so the same rule holds for those.

use std::collections::BTreeMap;

use seamline_core::{Moment, ServerId, Topology};
use serde::{Deserialize, Serialize};

use super::Replica;
use crate::ConnectionId;
use crate::storage::{self, Storage, Table, WriteBatch};

#[derive(Default, Serialize, Deserialize)]
struct Whereabouts {
    /// The server that sent the current topology.
    teller: Option<ServerId>,
    /// Each server's address in the last topology that came from anywhere else.
    earlier: BTreeMap<ServerId, String>,
}

impl Whereabouts {
    /// The earlier addresses that are worth a call, and that a topology lacks.
    fn besides(mut self, topology: &Topology) -> Vec<(ServerId, String)> {
        let staying = self.earlier.keys().filter(|server| topology.servers.contains_key(server)).count();
        let doubts_removals = 2 * staying <= self.earlier.len();
        self.earlier.retain(|server, address| match topology.servers.get(server) {
            Some(info) => info.address != *address,
            None => doubts_removals,
        });
        self.earlier.into_iter().collect()
    }
}

impl<S: Storage> Replica<S> {
    /// Tries one of the members that a server has named in place of a countersignature. They are only hints.
    pub fn follow_directions(
        &mut self,
        now: Moment,
        connection: ConnectionId,
        members: &[(ServerId, String)],
    ) {
        self.uplink.follow_directions(now, &mut self.io, connection, members);
    }

    /// Takes the hosts that a token names. They are only hints.
    pub fn introduce(&mut self, hosts: Vec<(ServerId, String)>) {
        self.introduced = hosts.into_iter().collect();
        self.dial_by(&self.topology.clone());
    }

    /// Adds to the batch that stores a topology from the current server.
    pub(super) fn note_whereabouts(&self, topology: &Topology, batch: &mut WriteBatch) {
        let teller = self.uplink.peer();
        if topology.incarnation != self.topology.incarnation {
            // Only the keys of the new incarnation count from now on.
            batch.delete(Table::Whereabouts.key());
        } else if self.whereabouts().teller != teller {
            let servers = self.topology.servers.iter();
            let earlier = servers.map(|(&server, info)| (server, info.address.clone())).collect();
            batch.put(Table::Whereabouts.key(), &Whereabouts { teller, earlier });
        }
    }

    /// Has the uplink call the servers of a topology, and failing those, the earlier ones.
    pub(super) fn dial_by(&mut self, topology: &Topology) {
        let mut fallbacks = self.whereabouts().besides(topology);
        let by_token = Whereabouts { teller: None, earlier: self.introduced.clone() }.besides(topology);
        // Every call to a member is also made at the address that a token has for it.
        fallbacks.extend(by_token.into_iter().filter(|(server, _)| !topology.servers.contains_key(server)));
        fallbacks.sort();
        fallbacks.dedup();
        self.uplink.set_hosts(&self.identity, topology, fallbacks);
    }

    /// They are only hints, so a record that cannot be read stops nothing.
    fn whereabouts(&self) -> Whereabouts {
        storage::load(self.io.storage(), &Table::Whereabouts.key()).ok().flatten().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use seamline_core::{Incarnation, ServerInfo};

    use super::*;

    fn fallbacks(members: &[(u16, &str)]) -> Vec<u16> {
        let info = |address: &str| ServerInfo { address: address.into(), region: String::new() };
        let topology = Topology {
            incarnation: Incarnation::FIRST,
            version: 2,
            root: "tour".parse().unwrap(),
            servers: members.iter().map(|&(server, address)| (ServerId(server), info(address))).collect(),
            scopes: Default::default(),
            stock_scopes: Default::default(),
            roles: Default::default(),
            revoked: Default::default(),
            distrust: Default::default(),
            sealed_scopes: Default::default(),
        };
        let earlier =
            [(1, "a"), (2, "b"), (3, "c")].map(|(server, address)| (ServerId(server), address.into()));
        let whereabouts = Whereabouts { teller: Some(ServerId(1)), earlier: earlier.into() };
        whereabouts.besides(&topology).into_iter().map(|(server, _)| server.0).collect()
    }

    #[test]
    fn a_moved_server_is_still_called_and_a_removed_one_only_if_most_have_gone() {
        assert_eq!(fallbacks(&[(1, "a"), (2, "moved"), (3, "c")]), [2]);
        assert_eq!(fallbacks(&[(1, "a"), (2, "b"), (4, "d")]), [0; 0]);
        assert_eq!(fallbacks(&[(1, "a"), (4, "d"), (5, "e")]), [2, 3]);
    }
}
