//! Naming the device that gave one dot to two groups.
//!
//! A dot is a hash, so only a server that took the upload knows whose it is. That server hosts the device's home, and
//! so meets both groups.

use std::collections::{BTreeMap, VecDeque};

use seamline_core::{DeviceId, Dot, Identity, WriterId};
use seamline_store::Applied;

use crate::outbox::Outbox;

/// How many runs are remembered. Each opening of a device is one.
const RUNS_MAX: usize = 1 << 15;
/// How many forgers a status lists. The log has them all.
const CAUGHT_MAX: usize = 100;

#[derive(Default)]
pub(super) struct Forgers {
    /// Whose each recent run is.
    devices: BTreeMap<WriterId, Identity>,
    /// Those runs, oldest first.
    runs: VecDeque<WriterId>,
    caught: BTreeMap<DeviceId, Identity>,
}

impl Forgers {
    pub fn note_run(&mut self, writer: WriterId, identity: &Identity) {
        if self.devices.contains_key(&writer) {
            return;
        }
        self.devices.insert(writer, identity.clone());
        self.runs.push_back(writer);
        if self.runs.len() > RUNS_MAX
            && let Some(oldest) = self.runs.pop_front()
        {
            self.devices.remove(&oldest);
        }
    }

    /// Blames the devices whose forgeries got into the lanes, through two connections at once, and those that did what
    /// only a merge can notice.
    pub fn on_cut(&mut self, applied: &Applied, outbox: &mut Outbox) {
        for (device, scope, key) in &applied.recreated {
            tracing::error!(%device, %scope, ?key, "alarm: a device has written again or removed a key that is written once");
            outbox.counts.second_creations += 1;
        }
        for same_dot in applied.forged.chunk_by(|one, other| one.1 == other.1) {
            self.catch(same_dot[0].1, outbox);
        }
    }

    /// Blames the device whose dot this is, if it has uploaded here.
    pub fn catch(&mut self, dot: Dot, outbox: &mut Outbox) {
        let Some(identity) = self.devices.get(&dot.writer) else { return };
        let Identity { device, name, .. } = identity;
        tracing::error!(%device, name, %dot, "alarm: this device gave one dot to two groups: revoke it");
        self.catch_device(&identity.clone(), outbox);
    }

    pub fn catch_device(&mut self, identity: &Identity, outbox: &mut Outbox) {
        outbox.counts.forged_groups += 1;
        if self.caught.len() < CAUGHT_MAX {
            self.caught.insert(identity.device, identity.clone());
        }
    }

    pub fn caught(&self) -> Vec<Identity> {
        self.caught.values().cloned().collect()
    }
}
