//! Bringing a site's devices to one host: the one that leads the site's seam.
//!
//! A sale then reaches the gates, and a grant its till, with one seal and one acknowledgement. And when the servers are
//! split, the whole site ends up on the side that can elect a leader.
//!
//! A server only *tells* a device where the lead is, and goes on serving it. The device moves once it has a connection
//! there. So a device that cannot reach the leader, or whose seam has none, loses nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_cluster::Current;
use seamline_core::protocol::ToDevice;
use seamline_core::{Scope, ServerId, fail_point};
use seamline_log::Health;

use super::{Phase, Sessions};

/// A device that has just come may be fleeing a leader that has failed. By this time, that leader's heartbeats are missed here.
const STAY_MIN: Duration = Duration::from_millis(300);
/// Nothing is wrong where they are, so devices move at a pace at which their greetings delay no sale.
const MOVES_PER_TICK: usize = 40;

impl Sessions {
    /// Tells devices of a better host. `leaders` has each seam's leader, where this server has just heard from one.
    pub fn follow_leaders(
        &mut self,
        leaders: &BTreeMap<Scope, ServerId>,
        health: &Health,
        current: &Current,
    ) {
        let (me, root) = (current.me, current.topology.root);
        // Every server hosts the root, so devices whose home it is stay spread out, and leave only a degraded server.
        let mut neighbours = current.topology.hosts(root);
        neighbours.retain(|&host| current.topology.are_near(me, host));
        let refuge = health.better_host(me, root, &neighbours).filter(|_| health.is_degraded);

        let mut moves_left = if health.is_degraded { usize::MAX } else { MOVES_PER_TICK };
        for (&id, session) in &mut self.sessions {
            let home = session.identity.home;
            let lead = if home == root { refuge } else { leaders.get(&home).copied() };
            let lead = lead.filter(|_| !fail_point!("devices-ignore-the-lead")).unwrap_or(me);
            let is_settled =
                matches!(session.phase, Phase::Open(_)) && current.now - session.connected_at >= STAY_MIN;
            if lead != session.lead && is_settled && (moves_left > 0 || lead == me) {
                moves_left -= usize::from(lead != me);
                session.lead = lead;
                self.outbox.tell_device(id, ToDevice::Lead(lead));
            }
        }
    }
}
