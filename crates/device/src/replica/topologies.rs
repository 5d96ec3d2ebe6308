//! How much a device takes of a topology that a server sends.
//!
//! It takes the revocations and the far host from any server that is not behind it. But hosts let in no device that has stored
//! a later version than theirs, and they may be cut off from whoever sent it. So the device stores a version only if a host
//! that has it lets the device in, or if it names other hosts.

use std::mem;

use seamline_core::protocol::{Goodbye, ToDevice};
use seamline_core::{DeviceId, Moment, Topology, fail_point};

use super::Replica;
use crate::Error;
use crate::storage::{Storage, Table, WriteBatch};

impl<S: Storage> Replica<S> {
    pub(super) fn take_topology(&mut self, now: Moment, topology: Topology) -> Result<(), Error> {
        self.follow_revocation(now);
        if !self.can_use(&topology) || self.topology.supersedes(&topology) {
            return Ok(());
        }
        if topology.incarnation > self.topology.incarnation {
            return self.follow_restore(now, topology);
        }
        let home = self.identity.home;
        let is_from_host = self.uplink.peer().is_none_or(|server| topology.is_host(server, home));
        let has_moved = topology.hosts(home) != self.topology.hosts(home);
        let is_later = topology.supersedes(&self.topology);
        if is_later && (has_moved || (is_from_host && self.uplink.is_let_in())) {
            return self.adopt_topology(now, topology);
        }
        self.uplink.follow_far_host(now, home, &topology);
        if is_later && is_from_host {
            self.offered_topology = self.uplink.connection().map(|connection| (connection, topology.clone()));
        }
        // A revocation also holds before it is agreed, and so before the version rises.
        self.add_revoked(topology.revoked)
    }

    /// Adopts the topology that a host has sent, if its next message lets the device in, or asks it to call again under that.
    pub(super) fn take_offered_topology(&mut self, now: Moment, message: &ToDevice) -> Result<(), Error> {
        let is_answer = matches!(
            message,
            ToDevice::Welcome
                | ToDevice::Barred(_)
                | ToDevice::Parking
                | ToDevice::Goodbye(Goodbye::TermsChanged)
        );
        match self.offered_topology.take_if(|_| is_answer) {
            Some((connection, topology))
                if self.uplink.connection() == Some(connection) && topology.supersedes(&self.topology) =>
            {
                self.adopt_topology(now, topology)
            }
            _ => Ok(()),
        }
    }

    fn adopt_topology(&mut self, now: Moment, topology: Topology) -> Result<(), Error> {
        if self.outbox.only_delivers() {
            // Its disk has no room, and neither the way nor a revocation needs any.
            self.dial_by(&topology);
            self.add_revoked(topology.revoked).ok();
            return Ok(());
        }
        let mut batch = WriteBatch::default();
        let lost = self.store_topology(&topology, &mut batch);
        self.store_doubt(&mut batch);
        self.io.save(&batch)?;
        self.dial_by(&topology);
        let has_shut_out = topology.distrust.servers != self.topology.distrust.servers;
        self.set_topology(topology);
        if has_shut_out && self.uplink.is_up_to_date() {
            self.ask_for_seals(now, "")?;
        }
        if mem::replace(&mut self.lost, lost).editions != self.lost.editions {
            self.leave(now, "the cluster has lost or regained an edition of this device's role");
        }
        if !fail_point!("forbidden-shape-announced") {
            self.drop_forbidden_shapes()?;
        }
        Ok(())
    }

    pub(super) fn add_revoked(&mut self, devices: impl IntoIterator<Item = DeviceId>) -> Result<(), Error> {
        let mut topology = self.topology.clone();
        topology.revoked.extend(devices);
        if topology.revoked == self.topology.revoked {
            return Ok(());
        }
        let mut batch = WriteBatch::default();
        batch.put(Table::Topology.key(), &topology);
        // The device goes by a revocation even if it cannot be written.
        self.set_topology(topology);
        self.io.save(&batch)
    }

    /// A layout with nowhere to connect to could never be replaced by a better one.
    pub(super) fn can_use(&self, topology: &Topology) -> bool {
        topology.check().is_ok() && topology.scopes.contains_key(&self.identity.home)
    }
}
