//! Which servers there are, and which of them host each scope.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    Bytes, DeviceId, Distrust, Edit, EditionId, Forbidden, Identity, Incarnation, Permit, Roles, Scope,
    SealedEdition, ServerId,
};

/// How many servers host a scope and vote in its seam, unless the whole cluster is smaller.
const HOSTS_PER_SCOPE: usize = 3;

/// The cluster's servers and the placement of its scopes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Topology {
    /// Rises with every restore from a backup.
    pub incarnation: Incarnation,
    /// Rises with every change within an incarnation.
    pub version: u64,
    /// The one scope that every server hosts.
    pub root: Scope,
    /// The servers.
    pub servers: BTreeMap<ServerId, ServerInfo>,
    /// Every scope, the root included, with its seam's voters. Except for the root, they are also its hosts.
    pub scopes: BTreeMap<Scope, Vec<ServerId>>,
    /// Those of the scopes that keep the books of the root's items. They are no device's home.
    pub stock_scopes: BTreeSet<Scope>,
    /// What devices may do. It is here so that a device is welcomed only by a server that knows all that it does.
    pub roles: Roles,
    /// The devices that are revoked. It is here so that offline devices can distrust what those have signed.
    pub revoked: BTreeSet<DeviceId>,
    /// The servers whose keys make no devices any more. It is here for the same reason.
    pub distrust: Arc<Distrust>,
    /// The scopes that were added after the founding, so that a backup may lack them.
    pub sealed_scopes: Arc<BTreeMap<Scope, SealedScope>>,
}

/// A scope with the authority's signature, which is how a device proves one that a restore has lost.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedScope {
    /// The scope.
    pub scope: Scope,
    /// Whether it is a stock scope.
    pub is_for_stock: bool,
    /// The signature of those two.
    pub seal: Bytes,
}

/// Where a server is.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerInfo {
    /// The `host:port` at which devices and other servers reach it.
    pub address: String,
    /// Servers that name the same region are taken to be near each other.
    pub region: String,
}

/// Why a topology cannot run.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message is its variant's documentation")]
pub enum InvalidTopology {
    #[error("a cluster needs at least one server")]
    NoServers,
    #[error("two servers have the address {0}")]
    SharedAddress(String),
    #[error("the root scope {0} is not among the scopes")]
    NoRoot(Scope),
    #[error("scope {0} needs exactly {1} different servers")]
    WrongHostCount(Scope, usize),
    #[error("scope {0} names server {1}, which is not among the servers")]
    UnknownServer(Scope, ServerId),
    #[error("{0} cannot be a stock scope: it must be one of the scopes, and not the root")]
    BadStockScope(Scope),
}

impl Topology {
    /// Checks that a cluster could run this way.
    pub fn check(&self) -> Result<(), InvalidTopology> {
        if self.servers.is_empty() {
            return Err(InvalidTopology::NoServers);
        }
        let mut addresses = BTreeSet::new();
        if let Some(server) = self.servers.values().find(|server| !addresses.insert(&server.address)) {
            return Err(InvalidTopology::SharedAddress(server.address.clone()));
        }
        if !self.scopes.contains_key(&self.root) {
            return Err(InvalidTopology::NoRoot(self.root));
        }
        let is_bad = |scope: &&Scope| **scope == self.root || !self.scopes.contains_key(scope);
        if let Some(&scope) = self.stock_scopes.iter().find(is_bad) {
            return Err(InvalidTopology::BadStockScope(scope));
        }
        let wanted = HOSTS_PER_SCOPE.min(self.servers.len());
        for (&scope, voters) in &self.scopes {
            if let Some(&unknown) = voters.iter().find(|voter| !self.servers.contains_key(voter)) {
                return Err(InvalidTopology::UnknownServer(scope, unknown));
            }
            if voters.len() != wanted || voters.iter().collect::<BTreeSet<_>>().len() != wanted {
                return Err(InvalidTopology::WrongHostCount(scope, wanted));
            }
        }
        Ok(())
    }

    /// Whether this is the later of two.
    pub fn supersedes(&self, other: &Self) -> bool {
        (self.incarnation, self.version) > (other.incarnation, other.version)
    }

    /// For adding to [`Self::distrust`], which the copies of a topology share.
    pub fn distrust_mut(&mut self) -> &mut Distrust {
        Arc::make_mut(&mut self.distrust)
    }

    /// Keeps a scope's seal, unless it has one.
    pub fn add_seal(&mut self, sealed: SealedScope) {
        Arc::make_mut(&mut self.sealed_scopes).entry(sealed.scope).or_insert(sealed);
    }

    /// The name of an edition that is added to this topology.
    pub fn next_edition(&self) -> EditionId {
        EditionId { incarnation: self.incarnation, version: self.version }
    }

    /// The scopes that are neither the root nor stock scopes.
    pub fn sites(&self) -> impl Iterator<Item = Scope> {
        self.scopes.keys().copied().filter(|scope| *scope != self.root && !self.stock_scopes.contains(scope))
    }

    /// The voters of a scope's seam; none if there is no such scope.
    pub fn voters(&self, scope: Scope) -> &[ServerId] {
        self.scopes.get(&scope).map_or(&[], Vec::as_slice)
    }

    /// A seam's voters, in the order in which they should lead it. Its devices try the first one first.
    ///
    /// Scopes that share their voters take turns at who is first, and then at who is second. So the leads are spread
    /// evenly over those servers, and a failed server's over the rest.
    pub fn succession(&self, scope: Scope, voters: &[ServerId]) -> Vec<ServerId> {
        let is_shared = |others: &Vec<ServerId>| voters.iter().all(|voter| others.contains(voter));
        let turn = self.scopes.range(..scope).filter(|(_, others)| is_shared(others)).count();
        let mut order = voters.to_vec();
        order.sort();
        if !order.is_empty() {
            order.rotate_right(turn % voters.len());
            if (turn / voters.len()) % 2 == 1 {
                order[1..].reverse();
            }
        }
        order
    }

    /// The servers that keep a scope's rows.
    pub fn hosts(&self, scope: Scope) -> Vec<ServerId> {
        if scope == self.root { self.servers.keys().copied().collect() } else { self.voters(scope).to_vec() }
    }

    /// Whether a server keeps a scope's rows.
    pub fn is_host(&self, server: ServerId, scope: Scope) -> bool {
        if scope == self.root {
            self.servers.contains_key(&server)
        } else {
            self.voters(scope).contains(&server)
        }
    }

    /// Whether a device of `home` can watch `scope`. Only its home and the root are sure to be on
    /// whichever server it fails over to, wherever scopes are moved.
    pub fn can_watch(&self, home: Scope, scope: Scope) -> bool {
        scope == home || scope == self.root
    }

    /// What a device may do now.
    pub fn permit<'a>(&'a self, identity: &'a Identity) -> Permit<'a> {
        Permit { identity, root: self.root, permissions: self.roles.current(identity.role) }
    }

    /// Checks a group as [`Permit::check_group`] does, but takes each edit that any edition of the role allows, from
    /// `first` on, or that a `lost` one does. What any of them lets the device rewrite is no creation.
    pub fn check_group_since<'e>(
        &self,
        identity: &Identity,
        (first, lost): (EditionId, &[SealedEdition]),
        edits: &'e [Edit],
    ) -> Result<Vec<&'e Edit>, Forbidden> {
        let (permit, mut creations) = (self.permit(identity), Vec::new());
        let earlier = self.roles.editions_since(identity.role, first).iter().rev().skip(1);
        let earlier = earlier.chain(lost.iter().map(|it| &it.permissions));
        for edit in edits.chunks(1) {
            let mut verdict = permit.check_group(edit);
            for permissions in earlier.clone() {
                if verdict.as_ref().is_ok_and(Vec::is_empty) {
                    break;
                }
                verdict = Permit { permissions, ..permit }.check_group(edit).or(verdict);
            }
            creations.extend(verdict?);
        }
        Ok(creations)
    }

    /// Whether two servers are in one region.
    pub fn are_near(&self, one: ServerId, other: ServerId) -> bool {
        let region = |server| self.servers.get(&server).map(|info| &info.region);
        region(one) == region(other)
    }
}
