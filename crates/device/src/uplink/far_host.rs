//! When to call the far host: a server in another region, which parks the device's groups while its own is down.
//!
//! It gives receipts and nothing else, so the device counts as offline meanwhile, and keeps its outbox. It takes a device
//! only while it finds no host serving. So a device that was merely out of coverage is sent back, and asks ever less often.

use std::time::Duration;

use seamline_core::{Moment, Scope, ServerId, Topology, fail_point};

use crate::GroupNumber;

/// Longer than a failover takes, and as long as the far host needs to miss the hosts.
const DELAY: Duration = Duration::from_secs(1);
/// The pause after it has sent the device away. It doubles only after so many calls, since the far host must first miss the hosts,
/// and then tell the other servers.
const PAUSE_MIN: Duration = Duration::from_millis(400);
const BRISK_CALLS: u32 = 6;
const PAUSE_MAX: Duration = Duration::from_secs(20);

#[derive(Debug)]
pub(super) struct FarHost {
    server: Option<(ServerId, String)>,
    /// Whether the cluster's format has far hosts, and the app takes their receipts.
    pub is_wanted: bool,
    call_at: Moment,
    refusals: u32,
    is_parking: bool,
    /// The last group that it has given a receipt for, since the device last heard from a host.
    parked: GroupNumber,
    /// The server that gave it. After a region is lost, any host may park.
    parked_at: Option<ServerId>,
}

fn far_host_in(topology: &Topology, home: Scope) -> Option<(ServerId, String)> {
    topology.far_host(home).map(|server| (server, topology.servers[&server].address.clone()))
}

impl FarHost {
    pub fn new(now: Moment) -> Self {
        let (server, is_wanted, is_parking, parked) = Default::default();
        Self { server, is_wanted, call_at: now + DELAY, refusals: 0, is_parking, parked, parked_at: None }
    }

    pub fn follow(&mut self, home: Scope, topology: &Topology) {
        self.server = far_host_in(topology, home);
        self.forget_parked();
    }

    /// Changes nothing unless the far host is another. That one has refused nothing yet, and is called at once.
    pub fn follow_news(&mut self, now: Moment, home: Scope, topology: &Topology) {
        if self.server != far_host_in(topology, home) {
            self.follow(home, topology);
            self.refusals = 0;
            self.call_at = now;
        }
    }

    pub fn is(&self, server: ServerId) -> bool {
        self.is_wanted && self.server.as_ref().is_some_and(|(far_host, _)| *far_host == server)
    }

    /// Whether the device's session is with the far host, and that has taken it.
    pub fn is_parking(&self) -> bool {
        self.is_parking
    }

    /// Whom to call and when, given when an attempt on another server last got further.
    pub fn next_call(&self, moved_at: Option<Moment>) -> Option<(&(ServerId, String), Moment)> {
        let server =
            self.server.as_ref().filter(|_| self.is_wanted && !fail_point!("far-host-is-never-called"))?;
        Some((server, moved_at.map_or(self.call_at, |at| self.call_at.max(at + DELAY))))
    }

    /// Returns the group after which the session uploads. That repeats the last one parked there, which the next then follows.
    pub fn note_parking(&mut self, server: ServerId) -> GroupNumber {
        self.is_parking = true;
        if self.parked_at.replace(server) != Some(server) {
            self.forget_parked();
        }
        GroupNumber(self.parked.0.saturating_sub(1))
    }

    pub fn note_receipt(&mut self, through: GroupNumber) {
        self.parked = if self.is_parking { through } else { GroupNumber::default() };
    }

    /// Has the next session with it begin at the start of the outbox.
    pub fn forget_parked(&mut self) {
        self.parked = GroupNumber::default();
    }

    pub fn note_failure(&mut self, now: Moment, server: ServerId) {
        if self.is(server) {
            self.call_at = now + DELAY;
        }
    }

    /// A session with any server has ended.
    pub fn note_left(&mut self, now: Moment, server: ServerId, was_served: bool) {
        let was_parking = std::mem::take(&mut self.is_parking);
        if was_served {
            self.forget_parked();
        }
        if was_served || was_parking {
            self.refusals = 0;
            self.call_at = now + if was_served { DELAY } else { PAUSE_MIN };
        } else if self.is(server) {
            self.refusals = self.refusals.saturating_add(1);
            let doublings = self.refusals.saturating_sub(BRISK_CALLS).min(u16::BITS);
            self.call_at = now + PAUSE_MAX.min(PAUSE_MIN * (1 << doublings));
        }
    }
}
