//! What the root says of parked groups: those that have a receipt from a far host, and that their home has yet to merge.
//!
//! A far host *opens* a notice before it parks anything, and *closes* it behind the last group. A host of the home removes a
//! closed notice once it has merged every parked group. So a cut with no notice lacks no parked group from before any notice
//! that it has ever had. And an open notice is in most members' logs before the first receipt, so a census that hears enough of
//! them need not hear the far host. A region that is down therefore holds up no census of the sites that lean on it.
//!
//! The merged groups' rows may outlast the notice, since no customer need wait for their removal. But no erasure blanks them, and
//! a backup would copy them. So the home is *unswept* until they are gone, and an operator's census waits for that too.
//!
//! | key in the root, since format 36 | value |
//! | --- | --- |
//! | `$parking/<home>/<far host>` | a [`Notice`] |
//! | `$unswept/<home>` | the home. Since format 37. |

#[cfg(test)]
mod model;

use seamline_core::{Dot, Edit, Format, Incarnation, Op, Scope, ServerId, Topology, codec, fail_point};
use seamline_store::disk::{Result, Volume};
use serde::{Deserialize, Serialize};

use crate::Current;

const PREFIX: &str = "$parking/";
const UNSWEPT_PREFIX: &str = "$unswept/";

/// A far host's word on one home.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notice {
    pub home: Scope,
    pub far_host: ServerId,
    pub incarnation: Incarnation,
    /// Tells this opening from the others of its lane. None once it is closed.
    pub opening: Option<u64>,
}

impl Notice {
    /// The edit that puts it in place of its server's earlier ones.
    pub fn write(&self, current: &Current) -> Result<Edit> {
        let (scope, key) = (current.topology.root, self.key());
        let replaces = current.state.row(scope, &key)?.dots();
        Ok(Edit { scope, key, op: Op::Write { replaces, value: codec::encode(self).into() } })
    }

    pub fn removal(&self, version: Dot, current: &Current) -> Edit {
        Edit { scope: current.topology.root, key: self.key(), op: Op::Remove { replaces: vec![version] } }
    }

    /// Whether more groups may be parked under it.
    pub fn is_open(&self, current: &Current) -> bool {
        self.opening.is_some()
            && self.incarnation == current.topology.incarnation
            && current.cluster_map.knows(self.far_host)
    }

    /// Whether a far host must wait until most members have its notice. With two regions, most may be those that are down.
    pub fn needs_majority(topology: &Topology) -> bool {
        topology.outlives_any_region()
    }

    /// Whether all but so many members are sure to have every open notice between them, even if one has lost its disk.
    pub fn is_known_without(unheard: usize, topology: &Topology) -> bool {
        Self::needs_majority(topology) && unheard < topology.servers.len() / 2
    }

    /// What the keys of a home's notices begin with.
    pub fn prefix(home: Scope) -> String {
        format!("{PREFIX}{home}/")
    }

    fn key(&self) -> String {
        format!("{}{}", Self::prefix(self.home), self.far_host)
    }
}

impl Current<'_> {
    /// The server that may park a home's groups now.
    pub fn far_host(&self, home: Scope) -> Option<ServerId> {
        self.topology.far_host(home).filter(|_| self.format() >= Format::V36)
    }

    /// Whether this server has a scope, and is [level](crate::Keepers::is_level) with its hosts.
    pub fn answers_for(&self, scope: Scope) -> bool {
        self.state.hosts(scope)
            && (self.topology.is_host(self.me, scope) || self.cluster_map.keepers(scope).is_level(self.me))
    }

    /// Every notice in the latest cut, with its version.
    pub fn parking_notices(&self) -> Result<Vec<(Dot, Notice)>> {
        let mut notices = Vec::new();
        for (_, row) in self.state.rows(self.topology.root, PREFIX, None, usize::MAX)? {
            for version in row.versions {
                notices.push((version.dot, codec::decode(&version.value).map_err(Volume::State.damaged())?));
            }
        }
        Ok(notices)
    }

    /// The homes that may still have rows of parked groups which they have merged.
    pub fn unswept_homes(&self) -> Result<Vec<Scope>> {
        let rows = self.state.rows(self.topology.root, UNSWEPT_PREFIX, None, usize::MAX)?;
        let values = rows.iter().filter_map(|(_, row)| row.value());
        values.map(|value| codec::decode(value).map_err(Volume::State.damaged())).collect()
    }

    pub fn note_of_unswept(&self, home: Scope) -> Edit {
        let op = Op::Write { replaces: Vec::new(), value: codec::encode(&home).into() };
        Edit { scope: self.topology.root, key: unswept_key(home), op }
    }

    pub fn removal_of_unswept(&self, home: Scope) -> Result<Option<Edit>> {
        let (scope, key) = (self.topology.root, unswept_key(home));
        let replaces = self.state.row(scope, &key)?.dots();
        Ok((!replaces.is_empty()).then_some(Edit { scope, key, op: Op::Remove { replaces } }))
    }

    /// The homes that may have parked groups which they have not merged.
    pub fn parked_homes(&self) -> Result<Vec<Scope>> {
        let notices =
            if fail_point!("parked-groups-go-uncounted") { Vec::new() } else { self.parking_notices()? };
        Ok(notices.into_iter().map(|(_, notice)| notice.home).collect())
    }
}

fn unswept_key(home: Scope) -> String {
    format!("{UNSWEPT_PREFIX}{home}")
}
