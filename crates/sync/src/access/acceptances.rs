//! The root's record of what operators accept from quarantine, in a cluster that can lose a region. Since format 37.
//!
//! A host merges accepted groups in its own lane, which may be lost after others have built on them. Their device need not be on
//! the roll, and cannot bring them again. So the root's seam first agrees a row, by which the roll call knows what is missing.
//!
//! | key in the root | value |
//! | --- | --- |
//! | `$accepting/<incarnation>/<home>/<run's writer>` | an [`Acceptance`] |

use seamline_cluster::{Current, Hosting, Ruling};
use seamline_core::{Bytes, Dot, Identity, Scope, codec, fail_point};
use seamline_escrow::{Decree, decided_value};
use seamline_store::disk::{Result, Volume};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub(super) struct Acceptance {
    pub identity: Identity,
    pub through: Dot,
}

impl Acceptance {
    /// The decree that must be in the cut before those groups are merged, unless it is.
    pub fn missing_decree(&self, home: Scope, current: &Current) -> Result<Option<Decree>> {
        if !Hosting::is_recorded(current) || fail_point!("acceptance-goes-unrecorded") {
            return Ok(None);
        }
        let key = format!("{}{}", prefix(home, current), self.through.writer);
        let row = current.state.row(current.topology.root, &key)?;
        let earlier = decided_value(&row);
        if earlier.map(decode).transpose()?.is_some_and(|it| it.through.sequence >= self.through.sequence) {
            return Ok(None);
        }
        let guards = vec![(key.clone(), earlier.cloned())];
        Ok(Some(Decree { guards, writes: vec![(key, Some(codec::encode(self).into()))], taken_in: None }))
    }
}

/// The devices of a home that have groups which were to be accepted, and are not merged.
pub(crate) fn unfinished(home: Scope, current: &Current) -> Result<Vec<Identity>> {
    let mut devices = Vec::new();
    for (_, row) in current.state.rows(current.topology.root, &prefix(home, current), None, usize::MAX)? {
        let Some(Acceptance { identity, through }) = decided_value(&row).map(decode).transpose()? else {
            continue;
        };
        if !current.state.is_merged(home, through)?
            && current.cluster_map.ruling_on(identity.device) != Some(Ruling::Discarded)
        {
            devices.push(identity);
        }
    }
    Ok(devices)
}

fn prefix(home: Scope, current: &Current) -> String {
    format!("$accepting/{}/{home}/", current.topology.incarnation)
}

fn decode(value: &Bytes) -> Result<Acceptance> {
    codec::decode(value).map_err(Volume::State.damaged())
}
