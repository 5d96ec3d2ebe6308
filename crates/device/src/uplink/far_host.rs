//! When to call the far host: a server in another region, which parks the device's groups while its own is down.
//!
//! It gives receipts and nothing else, so the device counts as offline meanwhile, and keeps its outbox. It takes a device
//! only while it finds no host serving. So a device that was merely out of coverage is sent back, and asks ever less often.
//!
//! Hosts that come back take calls long before they serve. A device that kept trying them would get no receipts meanwhile, and
//! its handshakes would slow them. So it goes back to its far host, which sends it on as soon as one serves.

use std::time::Duration;

use seamline_core::protocol::Goodbye;
use seamline_core::{Moment, Scope, ServerId, Topology, fail_point};

/// Longer than a failover takes, and as long as the far host needs to miss the hosts.
const DELAY: Duration = Duration::from_secs(1);
/// The pause after it has sent the device away. It doubles only after so many calls, since the far host must first miss the hosts,
/// and then tell the other servers.
const PAUSE_MIN: Duration = Duration::from_millis(400);
const BRISK_CALLS: u32 = 6;
const PAUSE_MAX: Duration = Duration::from_secs(20);
/// How long the device leaves its hosts alone after one was still catching up. The far host may be unable to hear them.
const CATCH_UP_PAUSE: Duration = Duration::from_secs(8);

#[derive(Debug)]
pub(super) struct FarHost {
    server: Option<(ServerId, String)>,
    /// Whether the cluster's format has far hosts, and the app takes their receipts.
    pub is_wanted: bool,
    call_at: Moment,
    refusals: u32,
    is_parking: bool,
    /// Whether it took the device at the last call, and has not sent it on.
    is_willing: bool,
    hosts_call_at: Moment,
}

fn far_host_in(topology: &Topology, home: Scope) -> Option<(ServerId, String)> {
    topology.far_host(home).map(|server| (server, topology.servers[&server].address.clone()))
}

impl FarHost {
    pub fn new(now: Moment) -> Self {
        let (server, is_wanted, is_parking, is_willing, hosts_call_at) = Default::default();
        Self { server, is_wanted, call_at: now + DELAY, refusals: 0, is_parking, is_willing, hosts_call_at }
    }

    pub fn follow(&mut self, home: Scope, topology: &Topology) {
        self.server = far_host_in(topology, home);
        self.hosts_call_at = Moment::default();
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

    /// The earliest that a host may be called.
    pub fn hosts_call_at(&self) -> Moment {
        self.hosts_call_at
    }

    /// After a region is lost, any host may park.
    pub fn note_parking(&mut self, server: ServerId) {
        self.is_parking = true;
        self.is_willing = self.is(server);
    }

    pub fn note_goodbye(&mut self, now: Moment, server: ServerId, goodbye: &Goodbye) {
        if self.is(server) {
            self.is_willing = false;
        } else if self.is_willing && *goodbye == Goodbye::CatchingUp {
            self.call_at = now;
            self.hosts_call_at = now + CATCH_UP_PAUSE;
        }
    }

    pub fn note_failure(&mut self, now: Moment, server: ServerId) {
        if self.is(server) {
            self.call_at = now + DELAY;
            self.is_willing = false;
            self.hosts_call_at = self.hosts_call_at.min(now);
        }
    }

    /// A session with any server has ended.
    pub fn note_left(&mut self, now: Moment, server: ServerId, was_served: bool) {
        let was_parking = std::mem::take(&mut self.is_parking);
        self.is_willing &= !was_served;
        if self.is(server) {
            self.hosts_call_at = self.hosts_call_at.min(now);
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
