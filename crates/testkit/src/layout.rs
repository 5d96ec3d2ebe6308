//! What a test's cluster consists of.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use seamline_core::{Incarnation, Permissions, Role, Roles, ServerId, ServerInfo, Topology};
use seamline_server::FOUNDING_VERSION;
use serde::Deserialize;

use crate::scope;

const HOSTS_PER_SCOPE: usize = 3;

/// What a cluster consists of. The first three servers host every scope.
#[derive(Debug, Clone)]
pub struct Layout {
    /// Three by default, which go on selling while one is stopped.
    pub servers: u16,
    /// Allows a single server, although a receipt then means one disk.
    pub accept_one_disk: bool,
    /// The root scope's name: by default `tour`.
    pub root: &'static str,
    /// The other scopes' names: by default `north` and `south`.
    pub sites: &'static [&'static str],
    /// The text of a file of roles: by default `docs/roles.toml`.
    pub roles: &'static str,
}

#[derive(Deserialize)]
struct RolesFile {
    #[serde(default)]
    role: BTreeMap<Role, Permissions>,
}

impl Default for Layout {
    fn default() -> Self {
        Self {
            servers: 3,
            accept_one_disk: false,
            root: "tour",
            sites: &["north", "south"],
            roles: include_str!("../../../docs/roles.toml"),
        }
    }
}

impl Layout {
    pub(crate) fn topology(&self, addresses: impl Iterator<Item = SocketAddr>) -> Topology {
        assert!(
            self.servers != 1 || self.accept_one_disk,
            "with one server a receipt would mean one disk: ask for more, or set `accept_one_disk`"
        );
        let info = |address: SocketAddr| ServerInfo { address: address.to_string(), region: String::new() };
        let servers: BTreeMap<_, _> = (1..=self.servers).map(ServerId).zip(addresses.map(info)).collect();
        let hosts: Vec<_> = servers.keys().copied().take(HOSTS_PER_SCOPE).collect();
        let file: RolesFile = toml::from_str(self.roles).expect("the roles can be read");
        let mut roles = Roles::default();
        for (role, permissions) in file.role {
            roles.define(role, permissions).expect("each role can be defined");
        }
        let topology = Topology {
            incarnation: Incarnation::default(),
            version: FOUNDING_VERSION,
            root: scope(self.root),
            servers,
            scopes: self.sites.iter().chain([&self.root]).map(|name| (scope(name), hosts.clone())).collect(),
            stock_scopes: BTreeSet::new(),
            roles,
            revoked: BTreeSet::new(),
            distrust: Default::default(),
            sealed_scopes: Default::default(),
        };
        topology.check().unwrap_or_else(|error| panic!("no cluster can have that layout: {error}"));
        topology
    }
}
