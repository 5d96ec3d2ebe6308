//! Bringing a site's devices to one host: the one that leads the site's seam.
//!
//! A sale then reaches the gates, and a grant its till, with one seal and one acknowledgement. And when the servers are
//! split, the whole site ends up on the side that can elect a leader.
//!
//! A server only *tells* a device where the lead is, and goes on serving it. The device moves once it has a connection
//! there. So a device that cannot reach the leader, or whose seam has none, loses nothing.
//!
//! A server that is cut off from a site's other hosts is the last resort. Far servers acknowledge its batches, so it shows
//! cuts that those hosts lack, and a device that has seen one can go on only here. So it takes a device only if that insists.

use std::collections::BTreeMap;

use seamline_cluster::Current;
use seamline_core::protocol::ToDevice;
use seamline_core::{Scope, ServerId, fail_point};
use seamline_log::Health;

use super::{Phase, Sessions};

/// Nothing is wrong where they are, so devices move at a pace at which their greetings delay no sale.
const MOVES_PER_TICK: usize = 40;

impl Sessions {
    /// Tells devices of a better host. `leaders` has each seam's leader, where this server knows of one.
    pub fn follow_leaders(
        &mut self,
        leaders: &BTreeMap<Scope, ServerId>,
        health: &Health,
        current: &Current,
    ) {
        let me = current.me;
        let mut better_hosts = BTreeMap::new();
        let mut moves_left = if health.is_degraded { usize::MAX } else { MOVES_PER_TICK };
        self.health.clone_from(health);
        for (&id, session) in &mut self.sessions {
            let home = session.identity.home;
            // Every server hosts the root, so devices whose home it is stay spread out, and leave only a degraded server.
            let leader = leaders.get(&home).copied().filter(|&it| it != me && home != current.topology.root);
            let hosts = better_hosts.entry(home).or_insert_with(|| better(home, leader, health, current));
            let lead =
                hosts.get(session.identity.device.0 as usize % hosts.len().max(1)).copied().unwrap_or(me);
            let is_open = matches!(session.phase, Phase::Open(_));
            if lead != session.lead && is_open && (moves_left > 0 || lead == me) {
                moves_left -= usize::from(lead != me);
                session.lead = lead;
                self.outbox.tell_device(id, ToDevice::Lead(lead));
            }
        }
    }
}

/// Whether a device that says hello should try its other hosts first.
pub(super) fn is_last_resort(home: Scope, health: &Health, current: &Current) -> bool {
    health.is_cut_off(&current.topology.hosts(home)) && !fail_point!("minority-takes-newcomers")
}

/// The hosts that would serve a home's devices better than this server. If there are several, they share the handshakes.
fn better(home: Scope, leader: Option<ServerId>, health: &Health, current: &Current) -> Vec<ServerId> {
    if fail_point!("devices-ignore-the-lead") {
        return Vec::new();
    }
    let mut hosts = current.topology.hosts(home);
    hosts.retain(|&host| home != current.topology.root || current.topology.are_near(current.me, host));
    let refuges = health.refuges(home, &hosts);
    if !refuges.is_empty() {
        return refuges;
    }
    Vec::from_iter(leader.filter(|&leader| health.takes_devices(leader)))
}
