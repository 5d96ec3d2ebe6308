//! The scopes, and the editions of its role, that the device has known and that a restore or a forced root has lost.
//!
//! The device may have saved groups that need them. It keeps their seals, and shows them to every server that it calls.

use seamline_core::Topology;
use seamline_core::limits::{LOST_EDITIONS_MAX, LOST_SCOPES_MAX};
use seamline_core::protocol::Lost;

use super::Replica;
use crate::Error;
use crate::storage::{Storage, Table, WriteBatch};

impl<S: Storage> Replica<S> {
    /// Whether the device has ever started over, since its cluster was restored or had lost history.
    pub fn has_started_over(&self) -> Result<bool, Error> {
        Ok(self.io.storage().get(&Table::LateRuns.key())?.is_some())
    }

    /// Adds a new topology to a batch, with all that it lacks. Returns that.
    pub(super) fn store_topology(&self, topology: &Topology, batch: &mut WriteBatch) -> Lost {
        let mut lost = self.lost.clone();
        lost.editions.extend(self.topology.roles.sealed(self.identity.role));
        lost.editions.retain(|edition| !topology.roles.has(edition));
        lost.editions.drain(..lost.editions.len().saturating_sub(LOST_EDITIONS_MAX));
        lost.scopes.extend(self.topology.sealed_scopes.values().cloned());
        lost.scopes.retain(|sealed| !topology.scopes.contains_key(&sealed.scope));
        lost.scopes.truncate(LOST_SCOPES_MAX);
        batch.put(Table::Topology.key(), topology);
        self.note_whereabouts(topology, batch);
        if lost != self.lost {
            batch.put(Table::Lost.key(), &lost);
        }
        lost
    }
}
