//! Bringing a site's devices to one host: the one that leads the site's seam.
//!
//! A sale then reaches the gates, and a grant its till, with one seal and one acknowledgement. And when the servers are
//! split, the whole site ends up on the side that can elect a leader. Only a leader that is [full](super::loads) shares them out.
//!
//! A server only *tells* a device where the lead is, and goes on serving it. The device moves once it has a connection
//! there. So a device that cannot reach the leader, or whose seam has none, loses nothing.
//!
//! A server that is cut off from a site's other hosts is the last resort. Far servers acknowledge its batches, so it shows
//! cuts that those hosts lack, and a device that has seen one can go on only here. So it takes a device only if that insists.

use std::collections::BTreeMap;

use seamline_cluster::Current;
use seamline_core::protocol::ToDevice;
use seamline_core::{Format, Scope, ServerId, fail_point};
use seamline_log::Health;

use super::loads::Loads;
use super::{Phase, Sessions};

/// Where a home's devices should go in one tick.
#[derive(Default)]
struct Move {
    /// If there are several, they share the handshakes.
    hosts: Vec<ServerId>,
    /// None goes once so many devices of any homes have been told to.
    count_max: usize,
}

impl Sessions {
    /// Call it at every tick. Returns how busy the store is, if its neighbours are to be told.
    pub fn note_load(&mut self, is_starved: bool, current: &Current) -> Option<u8> {
        // Before format 36 it cannot know how the others are, and so never counts as full.
        let percent = if current.format() >= Format::V36 { self.credit.load.percent() } else { 0 };
        self.loads.note_own(percent, is_starved, current.now)
    }

    /// Tells devices of a better host. `leaders` has each seam's leader, where this server knows of one.
    pub fn follow_leaders(
        &mut self,
        leaders: &BTreeMap<Scope, ServerId>,
        health: &Health,
        current: &Current,
    ) {
        let (me, devices) = (current.me, self.sessions.len());
        let (mut moves, mut moved) = (BTreeMap::new(), 0);
        self.health.clone_from(health);
        for (&id, session) in self.sessions.iter_mut().filter(|(_, it)| matches!(it.phase, Phase::Open(_))) {
            let home = session.identity.home;
            // Every server hosts the root, so devices whose home it is have no leader to gather at.
            let leader = leaders.get(&home).copied().filter(|&it| it != me && home != current.topology.root);
            let Move { hosts, count_max } = moves
                .entry(home)
                .or_insert_with(|| better((home, leader), health, (&self.loads, devices), current));
            let lead =
                hosts.get(session.identity.device.0 as usize % hosts.len().max(1)).copied().unwrap_or(me);
            // One that is on its way from a full server is not sent elsewhere each time that two hosts change places.
            let is_on_its_way = !health.is_degraded
                && leader != Some(lead)
                && lead != me
                && health.is_healthy(session.lead, home);
            if lead != session.lead && !is_on_its_way && (moved < *count_max || lead == me) {
                moved += usize::from(lead != me);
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

/// The hosts that would serve a home's devices better than this server, which has so many devices in all.
fn better(
    (home, leader): (Scope, Option<ServerId>),
    health: &Health,
    (loads, devices): (&Loads, usize),
    current: &Current,
) -> Move {
    if fail_point!("devices-ignore-the-lead") {
        return Move::default();
    }
    let is_near = |&host: &ServerId| current.topology.are_near(current.me, host);
    let mut hosts = current.topology.hosts(home);
    hosts.retain(|host| home != current.topology.root || is_near(host));
    let refuges = health.refuges(home, &hosts);
    if !refuges.is_empty() {
        return Move { hosts: refuges, count_max: usize::MAX };
    }
    if let Some(leader) = leader.filter(|&leader| health.takes_devices(leader)) {
        let room = if health.is_degraded { usize::MAX } else { loads.room_at(leader) };
        if room > 0 {
            return Move { hosts: vec![leader], count_max: room };
        }
    }
    let others = hosts.into_iter().filter(|host| is_near(host) && health.is_healthy(*host, home));
    let relief = loads.relief(others, devices, current.now);
    relief.map_or_else(Move::default, |(host, count_max)| Move { hosts: vec![host], count_max })
}
