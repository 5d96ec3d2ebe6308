//! The placement: all that the cluster has agreed about its own shape. It is one row of the root.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use seamline_core::{Bytes, Dot, Scope, ServerId, Topology, codec, fail_point};
use seamline_escrow::decided_value;
use seamline_store::State;
use seamline_store::disk::{Result, Volume};
use serde::{Deserialize, Serialize};

use crate::charter::Charter;
use crate::rulings::Rulings;

/// The root's row that holds the placement. It is absent until the first change.
pub const PLACEMENT_KEY: &str = "$placement";

/// The version that a cluster is founded with.
pub const FOUNDING_VERSION: u64 = 1;

/// Longer than a reboot or an upgrade, and short beside the time until a second host fails.
const REPLACE_AFTER_DEFAULT: Duration = Duration::from_secs(10 * 60);

/// Where scopes are, and where they are going. Every change raises the topology's version.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// The part that devices are told.
    pub topology: Topology,
    /// The version at which a server last joined or left, or a forced root was ratified. Zero until then.
    pub members_version: u64,
    /// The charter that each scope was born with.
    pub births: BTreeMap<Scope, Charter>,
    /// The scopes that are moving, each with the hosts that it will end up on.
    pub moves: BTreeMap<Scope, Vec<ServerId>>,
    /// The servers that are to host nothing, each with the one that should take over from it, if any was named.
    pub draining: BTreeMap<ServerId, Option<ServerId>>,
    /// Where each removed server was. Its id is never used again, and if it comes back it is told so.
    pub removed: BTreeMap<ServerId, String>,
    /// The removed servers that are no longer heard at all. The others may still have sales that no member has.
    pub shut_out: BTreeSet<ServerId>,
    /// How long a host may be silent before its scopes are moved off it. None leaves that to a person.
    pub replace_after: Option<Duration>,
    /// Which devices are revoked, and when certificates expire.
    pub rulings: Rulings,
}

/// How far an operator's order has come.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Progress {
    /// It has been passed on, and may get lost.
    Submitted,
    /// The cluster will carry it through by itself.
    Agreed,
}

impl Placement {
    /// What a configuration file amounts to.
    ///
    /// The founding one is the whole truth about its version. A later one does not say who voted first in each
    /// seam, so it only serves to find peers: it gets version 0, which makes nobody a voter and yields to any other.
    pub fn seed(mut topology: Topology) -> Self {
        let birth = |(&scope, voters): (&Scope, &Vec<ServerId>)| {
            (scope, Charter::first(scope, voters.clone(), FOUNDING_VERSION))
        };
        let mut births: BTreeMap<_, _> = topology.scopes.iter().map(birth).collect();
        if topology.version != FOUNDING_VERSION {
            topology.version = 0;
            births.clear();
        }
        let (moves, draining, removed, rulings) = Default::default();
        Self {
            topology,
            members_version: 0,
            births,
            moves,
            draining,
            removed,
            shut_out: BTreeSet::new(),
            rulings,
            replace_after: Some(REPLACE_AFTER_DEFAULT),
        }
    }

    /// The placement in the latest cut, if the root is hosted and the cluster has ever changed.
    pub(crate) fn load(state: &State, root: Scope) -> Result<Option<Self>> {
        if !state.hosts(root) {
            return Ok(None);
        }
        let row = state.row(root, PLACEMENT_KEY)?;
        decided_value(&row).map(|value| codec::decode(value).map_err(Volume::State.damaged())).transpose()
    }

    /// Takes in the revocations and changes of role that a forced root's old voters have made. Doing so twice changes nothing.
    ///
    /// Returns the versions of the row that it has read, which a decree may then replace.
    pub fn take_in_overruled(&mut self, state: &State) -> Result<Vec<Dot>> {
        let row = state.row(self.topology.root, PLACEMENT_KEY)?;
        let is_contested = row.versions.len() > 1 && !fail_point!("overruled-revocation-is-lost");
        for version in row.versions.iter().filter(|_| is_contested) {
            let theirs: Self = codec::decode(&version.value).map_err(Volume::State.damaged())?;
            self.rulings.insist_on_all(&theirs.rulings);
            self.topology.revoked = self.rulings.revoked();
            self.topology.distrust_mut().take_in(&theirs.topology.distrust);
            self.topology.roles.take_in(&theirs.topology.roles);
        }
        Ok(row.dots())
    }

    /// The value that [`PLACEMENT_KEY`] has while this placement holds.
    pub fn row_value(&self) -> Option<Bytes> {
        (self.topology.version != FOUNDING_VERSION).then(|| codec::encode(self).into())
    }

    /// Stands for the members and the scopes' hosts while those rest on each server's own file, and are not agreed.
    pub fn founding_fingerprint(&self) -> Option<u32> {
        let Topology { version, servers, scopes, .. } = &self.topology;
        let fingerprint = || crc32c::crc32c(&codec::encode(&(Vec::from_iter(servers.keys()), scopes)));
        (*version == FOUNDING_VERSION).then(fingerprint)
    }

    /// Whether a server has been removed, or may have been left out by a restore.
    pub fn is_former(&self, server: ServerId) -> bool {
        self.removed.contains_key(&server)
            || (self.topology.incarnation.is_restored() && !self.topology.servers.contains_key(&server))
    }

    /// The removed servers whose keys still open the cluster.
    pub fn still_heard(&self) -> impl Iterator<Item = ServerId> {
        self.removed.keys().copied().filter(|server| !self.shut_out.contains(server))
    }

    /// Whether so many of a seam's voters are shut out that the rest have no quorum.
    pub fn has_shut_out_most(&self, voters: &[ServerId]) -> bool {
        let lost = voters.iter().filter(|voter| self.shut_out.contains(voter)).count();
        lost > 0 && 2 * lost >= voters.len()
    }

    /// The hosts that a scope will have once it has stopped moving. For the root, its voters.
    pub fn destination(&self, scope: Scope) -> &[ServerId] {
        self.moves.get(&scope).map_or(self.topology.voters(scope), Vec::as_slice)
    }

    /// Sends a scope to other hosts, or with its present ones, calls off its move.
    pub fn set_destination(&mut self, scope: Scope, hosts: Vec<ServerId>) {
        if are_same(&hosts, self.topology.voters(scope)) {
            self.moves.remove(&scope);
        } else if !are_same(&hosts, self.destination(scope)) {
            self.moves.insert(scope, hosts);
        }
    }
}

/// Whether two lists name the same servers.
pub fn are_same(these: &[ServerId], those: &[ServerId]) -> bool {
    these.iter().collect::<BTreeSet<_>>() == those.iter().collect()
}
