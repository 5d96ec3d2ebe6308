//! The latest placement and charters that this server has heard of.
//!
//! Each was in some server's cut before anyone could hear of it, so it is agreed and on two disks. It is therefore
//! safe to take the later of two from anywhere, and to forget some in a crash: an old placement can only make a
//! server keep or offer the wrong scope for a moment, and an old epoch can decide nothing more.

use std::collections::BTreeMap;

use seamline_core::{DeviceId, Scope, ServerId, Topology, codec, fail_point};
use seamline_escrow::Guard;
use seamline_store::State;
use seamline_store::disk::Result;
use serde::{Deserialize, Serialize};

use crate::charter::{CHARTER_KEY, Charter, Epoch};
use crate::keepers::Keepers;
use crate::majority::Mandate;
use crate::placement::{FOUNDING_VERSION, PLACEMENT_KEY, Placement};
use crate::settings::Settings;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ClusterMap {
    pub placement: Placement,
    pub charters: BTreeMap<Scope, Charter>,
    /// The number of each signed revocation in this server's own cut.
    #[serde(skip)]
    pub(crate) revocations: Vec<(DeviceId, u32)>,
}

/// Changes whenever a cluster map does, so that servers can tell cheaply whether theirs differ.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Edition(u64, u32);

impl Edition {
    pub fn of(placement: &Placement, charters: &BTreeMap<Scope, Charter>) -> Self {
        let epochs: Vec<_> = charters.values().map(|charter| charter.epoch).collect();
        Self(placement.topology.version, crc32c::crc32c(&codec::encode(&epochs)))
    }
}

impl ClusterMap {
    /// What the disk remembers. Failing that, the file counts only at the founding, since it may have been edited later.
    /// At any other start it gets version 0, and serves to find the peers that know.
    pub fn open(state: &State, settings: &Settings) -> Result<Self> {
        let is_believed = settings.found || fail_point!("edited-file-is-believed");
        let version = if is_believed { settings.topology.version } else { 0 };
        Ok(state
            .cluster_map()?
            .unwrap_or_else(|| Self::seed(Topology { version, ..settings.topology.clone() })))
    }

    /// What a configuration file amounts to.
    pub fn seed(configured: Topology) -> Self {
        Self::at_birth(Placement::seed(configured))
    }

    /// A placement whose seams have the charters that they were born with.
    pub fn at_birth(placement: Placement) -> Self {
        Self { charters: placement.births.clone(), placement, revocations: Vec::new() }
    }

    pub fn topology(&self) -> &Topology {
        &self.placement.topology
    }

    /// Who votes in a scope's seam. During a move they are not the topology's.
    pub fn voters(&self, scope: Scope) -> &[ServerId] {
        self.charters.get(&scope).map_or(&[], |charter| &charter.voters)
    }

    /// The members, and any removed server that still votes, each with its address.
    ///
    /// A seam may be forced on one side of a partition while the other side removes its new voters. Only they can
    /// hand it over, so they take part until they have.
    pub fn participants(&self) -> impl Iterator<Item = (ServerId, &str)> {
        let members = self.topology().servers.iter().map(|(&id, info)| (id, info.address.as_str()));
        let voters = self.placement.removed.iter().filter(|(id, _)| self.is_voter(**id));
        members.chain(voters.map(|(&id, address)| (id, address.as_str())))
    }

    /// The participants but one.
    pub fn others(&self, me: ServerId) -> impl Iterator<Item = ServerId> {
        self.participants().map(|(server, _)| server).filter(move |&server| server != me)
    }

    /// One that was shut out with its region is none, though its seam has yet to be forced. So it is sent no more batches.
    pub fn is_voter(&self, server: ServerId) -> bool {
        !fail_point!("removed-voter-ignored")
            && !self.placement.shut_out.contains(&server)
            && self.charters.values().any(|charter| charter.voters.contains(&server))
    }

    /// Whether a server votes in every seam that it should. A force leaves out the hosts that are away.
    pub fn has_all_votes(&self, server: ServerId) -> bool {
        let mut duties = self.topology().scopes.iter().filter(|(_, voters)| voters.contains(&server));
        duties.all(|(&scope, _)| self.voters(scope).contains(&server))
    }

    /// Whether a server is or once was a member, and has not been shut out.
    pub fn knows(&self, server: ServerId) -> bool {
        let Placement { removed, shut_out, .. } = &self.placement;
        (self.topology().servers.contains_key(&server) || removed.contains_key(&server))
            && !shut_out.contains(&server)
    }

    pub fn edition(&self) -> Edition {
        Edition::of(&self.placement, &self.charters)
    }

    /// The mandate that a majority must back, for the floor to rise or the members to change.
    pub fn mandate(&self) -> Mandate {
        let forced_at = self.charters.get(&self.topology().root).map(|charter| charter.forced_at);
        Mandate { forced_at: forced_at.unwrap_or_default(), members_version: self.placement.members_version }
    }

    /// Whether the root's last force, if there was one, has been ratified.
    pub fn is_ratified(&self) -> bool {
        self.topology().version >= self.mandate().forced_at.0
    }

    /// Holds in the root's seam for as long as this is its charter.
    pub fn root_guard(&self) -> Guard {
        let charter = self.charters.get(&self.topology().root).filter(|it| it.epoch != Epoch::default());
        (CHARTER_KEY.to_owned(), charter.map(|charter| codec::encode(charter).into()))
    }

    /// Hold for as long as this is the placement, and that its charter.
    pub fn guards(&self) -> Vec<Guard> {
        vec![(PLACEMENT_KEY.to_owned(), self.placement.row_value()), self.root_guard()]
    }

    pub fn keepers(&self, scope: Scope) -> Keepers {
        Keepers::of(scope, &self.placement, &self.charters)
    }

    /// The scopes that a server should have on its disk: the root first, and its far copies last.
    pub fn kept_by(&self, server: ServerId) -> Vec<Scope> {
        let root = self.topology().root;
        let (mut near, mut far) = (vec![root], Vec::new());
        for &scope in self.charters.keys().filter(|&&scope| scope != root) {
            let keepers = self.keepers(scope);
            if keepers.is_near(server) {
                near.push(scope);
            } else if keepers.is_far(server) {
                far.push(scope);
            }
        }
        [near, far].concat()
    }

    /// The version of the placement in the latest cut, which may be behind any cluster map.
    pub fn version_in_cut(state: &State, root: Scope) -> Result<u64> {
        Ok(Placement::load(state, root)?.map_or(FOUNDING_VERSION, |placement| placement.topology.version))
    }

    /// Takes in whatever another server knows better. Returns whether there was anything.
    pub fn merge(&mut self, other: Self) -> bool {
        let before = self.edition();
        if other.topology().version > self.topology().version {
            self.adopt(other.placement);
        }
        other.charters.into_iter().for_each(|(scope, charter)| self.adopt_charter(scope, charter));
        self.edition() != before
    }

    /// Takes in whatever the latest cut knows better. Returns whether there was anything.
    pub fn read_cut(&mut self, state: &State) -> Result<bool> {
        let (before, root) = (self.edition(), self.topology().root);
        if let Some(placement) = Placement::load(state, root)?
            && placement.topology.version > self.topology().version
        {
            self.adopt(placement);
        }
        for scope in state.scopes() {
            Charter::load(state, scope)?.into_iter().for_each(|charter| self.adopt_charter(scope, charter));
        }
        Ok(self.edition() != before)
    }

    fn adopt(&mut self, placement: Placement) {
        tracing::info!(version = placement.topology.version, "the placement has changed");
        self.charters.retain(|scope, _| placement.births.contains_key(scope));
        for (&scope, birth) in &placement.births {
            self.charters.entry(scope).or_insert_with(|| birth.clone());
        }
        self.placement = placement;
    }

    fn adopt_charter(&mut self, scope: Scope, charter: Charter) {
        if let Some(known) = self.charters.get_mut(&scope).filter(|known| known.epoch < charter.epoch) {
            tracing::info!(%scope, voters = ?charter.voters, "a seam has a new epoch");
            *known = charter;
        }
    }
}
