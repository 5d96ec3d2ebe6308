//! Which host to connect to, and when.
//!
//! A host that swallows packets looks like a slow link, so waiting for it and giving up on it are both wrong.
//! Attempts are hedged instead: the next host is tried soon, the earlier attempt goes on, and the first to
//! connect wins.
//!
//! All of a site's devices first try the host that usually leads its seam, so they gather there. A host
//! that does not lead says which one does. The device then dials that one, and keeps its session until it gets through.
//!
//! A device's home may have moved while it was away. So when none of its hosts will have it, it now and then calls
//! one of the other servers that it knows of. Any of them answers with the latest topology.

use std::collections::VecDeque;
use std::time::Duration;

use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use seamline_core::{Identity, Moment, ServerId, Topology};

use crate::Output;

const HEDGE_DELAY: Duration = Duration::from_millis(300);
const ATTEMPTS_MAX: usize = 3;
/// Short, so that a network which has just come back is noticed without waiting for TCP to retry.
const ATTEMPT_TIME: Duration = Duration::from_secs(3);
/// Every third attempt on a host gets this long instead, so that even a very slow link connects.
const LONG_ATTEMPT_TIME: Duration = Duration::from_secs(12);
const BACKOFF_MIN: Duration = Duration::from_millis(100);
const BACKOFF_MAX: Duration = Duration::from_secs(3);
/// How long a device without a server may still be failing over. After that it counts as offline.
const FAILOVER_TIME: Duration = Duration::from_secs(2);
/// A session that lasted this long wipes out all earlier failures.
const HEALTHY_TIME: Duration = Duration::from_secs(5);
/// How often every host must have failed before the device asks another server for the way.
const FAILURES_BEFORE_ASKING: u32 = 2;
/// How long after one has answered it asks again. Asking ends the attempts on hosts, so this outlasts the longest.
const ASK_INTERVAL: Duration = Duration::from_secs(20);

/// The pause after a move to the lead host, doubled for each that has come soon after the last. The way from this device
/// to the lead may be bad, and each move interrupts its service for a moment.
const MOVE_PAUSE_MIN: Duration = Duration::from_secs(1);
const MOVE_DOUBLINGS_MAX: u32 = 6;
/// A move that comes this long after its pause has ended counts as a first one.
const MOVES_FORGOTTEN_AFTER: Duration = Duration::from_secs(10);

/// Names one connection, or one attempt at it. Whatever comes from any but the current one is ignored.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

#[derive(Debug)]
pub(super) struct Dialer {
    /// In this device's order of preference.
    hosts: Vec<Host>,
    /// The other servers, the next to ask first.
    guides: VecDeque<(ServerId, String)>,
    ask_at: Moment,
    attempts: Vec<Attempt>,
    connections_made: u64,
    hedge_at: Moment,
    /// The host that the current server has told the device to move to.
    lead: Option<ServerId>,
    move_at: Moment,
    moves: u32,
    offline_at: Moment,
    random: ChaCha8Rng,
}

#[derive(Debug)]
struct Host {
    server: ServerId,
    address: String,
    failures: u32,
    /// How many of those were timeouts of a session. Each costs more than the last, so it outweighs any refusals.
    timeouts: u32,
    retry_at: Moment,
    /// Whether an attempt on it has failed since the device was last served.
    is_unreachable: bool,
}

#[derive(Debug)]
struct Attempt {
    connection: ConnectionId,
    server: ServerId,
    deadline: Moment,
}

impl Dialer {
    pub fn new(now: Moment, seed: u64, identity: &Identity, topology: &Topology) -> Self {
        let mut dialer = Self {
            hosts: Vec::new(),
            guides: VecDeque::new(),
            ask_at: now,
            attempts: Vec::new(),
            connections_made: 0,
            hedge_at: now,
            lead: None,
            move_at: now,
            moves: 0,
            offline_at: now + FAILOVER_TIME,
            random: ChaCha8Rng::seed_from_u64(seed),
        };
        dialer.set_hosts(identity, topology);
        dialer
    }

    /// After the usual leader, each device has a lasting order of its own. So when that one fails, the other hosts share
    /// the handshakes, which are most of a failover. Devices whose home is the root have no usual leader.
    pub fn set_hosts(&mut self, identity: &Identity, topology: &Topology) {
        let host = |server| {
            let address = topology.servers.get(&server)?.address.clone();
            let (failures, timeouts, retry_at, is_unreachable) = Default::default();
            Some(Host { server, address, failures, timeouts, retry_at, is_unreachable })
        };
        let mut order = topology.succession(identity.home, &topology.hosts(identity.home));
        let leaders = order.len().min(usize::from(identity.home != topology.root));
        order[leaders..].shuffle(&mut ChaCha8Rng::seed_from_u64(identity.device.0));
        self.hosts = order.into_iter().filter_map(host).collect();
        let guides = topology.servers.iter().filter(|(server, _)| !topology.is_host(**server, identity.home));
        self.guides = guides.map(|(&server, info)| (server, info.address.clone())).collect();
        self.guides.rotate_left(identity.device.0 as usize % self.guides.len().max(1));
    }

    /// Ends the attempts that are overdue and starts one if it is time. Returns a server that never answered.
    pub fn dial(&mut self, now: Moment, outputs: &mut Vec<Output>) -> Option<ServerId> {
        let mut silent = None;
        while let Some(overdue) = self.attempts.iter().find(|attempt| attempt.deadline <= now) {
            outputs.push(Output::Close(overdue.connection));
            silent = self.attempt_failed(now, overdue.connection);
        }
        let ready = self.idle_hosts().filter(|host| host.retry_at <= now && self.hedge_at <= now);
        if let Some(host) = ready.min_by_key(|host| (host.timeouts, host.failures)) {
            let (connection, server) = (ConnectionId(self.connections_made), host.server);
            outputs.push(Output::Connect { connection, server, address: host.address.clone() });
            let deadline = now + if host.failures % 3 == 2 { LONG_ATTEMPT_TIME } else { ATTEMPT_TIME };
            self.attempts.push(Attempt { connection, server, deadline });
            self.connections_made += 1;
            self.hedge_at = now + HEDGE_DELAY;
        }
        if self.next_ask_at().is_some_and(|at| at <= now) {
            self.ask_the_way(now, outputs);
        }
        silent
    }

    /// Notes where the current server says that the device should be, if that is somewhere else.
    pub fn set_lead(&mut self, lead: Option<ServerId>, outputs: &mut Vec<Output>) {
        self.lead = lead;
        outputs.extend(self.attempts.drain(..).map(|attempt| Output::Close(attempt.connection)));
    }

    /// Dials the lead host if it is time. For a device that has a session, in place of [`Self::dial`].
    pub fn dial_lead(&mut self, now: Moment, outputs: &mut Vec<Output>) {
        if self.dial_lead_at().is_none_or(|at| now < at) {
            return;
        }
        if let Some(overdue) = self.attempts.pop() {
            return outputs.push(Output::Close(overdue.connection));
        }
        let Some(host) = self.lead_host() else { return };
        let (connection, server) = (ConnectionId(self.connections_made), host.server);
        outputs.push(Output::Connect { connection, server, address: host.address.clone() });
        self.attempts.push(Attempt { connection, server, deadline: now + ATTEMPT_TIME });
        self.connections_made += 1;
        if now - self.move_at >= MOVES_FORGOTTEN_AFTER {
            self.moves = 0;
        }
        self.move_at = now + MOVE_PAUSE_MIN * (1 << self.moves);
        self.moves = MOVE_DOUBLINGS_MAX.min(self.moves + 1);
    }

    /// When [`Self::dial_lead`] next has something to do.
    pub fn dial_lead_at(&self) -> Option<Moment> {
        self.attempts.first().map(|attempt| attempt.deadline).or(self.lead_host().map(|_| self.move_at))
    }

    /// Forgets the attempt, if it was one at moving. Its failure says nothing of whether the device is offline.
    pub fn move_failed(&mut self, connection: ConnectionId) {
        self.take_attempt(connection);
    }

    /// A session has ended only because the device has got through to the lead host.
    pub fn moved(&mut self, now: Moment) {
        self.lead = None;
        self.offline_at = now + FAILOVER_TIME;
        self.hosts.iter_mut().for_each(|host| host.is_unreachable = false);
    }

    fn lead_host(&self) -> Option<&Host> {
        self.hosts.iter().find(|host| Some(host.server) == self.lead)
    }

    fn next_ask_at(&self) -> Option<Moment> {
        let is_lost = self.hosts.iter().all(|host| host.failures >= FAILURES_BEFORE_ASKING);
        (is_lost && !self.guides.is_empty()).then_some(self.ask_at)
    }

    fn ask_the_way(&mut self, now: Moment, outputs: &mut Vec<Output>) {
        let (connection, (server, address)) = (ConnectionId(self.connections_made), self.guides[0].clone());
        outputs.push(Output::Connect { connection, server, address });
        self.attempts.push(Attempt { connection, server, deadline: now + ATTEMPT_TIME });
        self.connections_made += 1;
        self.guides.rotate_left(1);
        self.ask_at = now + ATTEMPT_TIME;
    }

    /// When [`Self::dial`] next has something to do.
    pub fn dial_at(&self) -> Option<Moment> {
        let starts = self.idle_hosts().map(|host| host.retry_at.max(self.hedge_at));
        starts.chain(self.attempts.iter().map(|attempt| attempt.deadline)).chain(self.next_ask_at()).min()
    }

    /// Picks the winner and ends the other attempts. None if this attempt was already given up.
    pub fn connected(&mut self, connection: ConnectionId, outputs: &mut Vec<Output>) -> Option<ServerId> {
        let server = self.take_attempt(connection)?;
        outputs.extend(self.attempts.drain(..).map(|loser| Output::Close(loser.connection)));
        Some(server)
    }

    pub fn attempt_failed(&mut self, now: Moment, connection: ConnectionId) -> Option<ServerId> {
        let server = self.take_attempt(connection)?;
        self.back_off(now, server);
        // Only if no host can even be reached is there no point in waiting out a failover. One that was late, or
        // has said "not now", is often back within a moment.
        for host in self.hosts.iter_mut().filter(|host| host.server == server) {
            host.is_unreachable = true;
        }
        if self.hosts.iter().all(|host| host.is_unreachable) {
            self.offline_at = self.offline_at.min(now);
        }
        Some(server)
    }

    /// A session has ended. `served` is how long it had been welcome, if it was.
    pub fn left(&mut self, now: Moment, server: ServerId, served: Option<Duration>) {
        self.lead = None;
        if let Some(served) = served {
            self.offline_at = now + FAILOVER_TIME;
            for host in &mut self.hosts {
                host.is_unreachable = false;
                if served >= HEALTHY_TIME {
                    (host.failures, host.timeouts) = (0, 0);
                }
            }
        }
        if self.is_guide(server) {
            self.ask_at = now + ASK_INTERVAL;
        }
        self.back_off(now, server);
    }

    /// The server that was just left had taken the connection, and then kept the device waiting too long.
    pub fn timed_out(&mut self, server: ServerId) {
        if let Some(host) = self.hosts.iter_mut().find(|host| host.server == server) {
            host.timeouts = host.timeouts.saturating_add(1);
        }
    }

    /// From when a device that has no welcome counts as offline, and stops keeping customers waiting.
    pub fn offline_at(&self) -> Moment {
        self.offline_at
    }

    fn back_off(&mut self, now: Moment, server: ServerId) {
        if let Some(host) = self.hosts.iter_mut().find(|host| host.server == server) {
            let ceiling = BACKOFF_MAX.min(BACKOFF_MIN * (1 << host.failures.min(10)));
            host.retry_at = now + self.random.random_range(ceiling / 2..=ceiling);
            host.failures = host.failures.saturating_add(1);
        }
        self.hedge_at = now;
    }

    fn take_attempt(&mut self, connection: ConnectionId) -> Option<ServerId> {
        let index = self.attempts.iter().position(|attempt| attempt.connection == connection)?;
        Some(self.attempts.remove(index).server)
    }

    fn is_guide(&self, server: ServerId) -> bool {
        self.hosts.iter().all(|host| host.server != server)
    }

    fn idle_hosts(&self) -> impl Iterator<Item = &Host> {
        let on_hosts = self.attempts.iter().filter(|attempt| !self.is_guide(attempt.server)).count();
        self.hosts.iter().filter(move |host| {
            on_hosts < ATTEMPTS_MAX && self.attempts.iter().all(|attempt| attempt.server != host.server)
        })
    }
}
