//! Which host to connect to, and when.
//!
//! A host that swallows packets looks like a slow link, so waiting for it and giving up on it are both wrong.
//! Attempts are hedged instead: the next host is tried soon, the earlier attempt goes on, and the first to
//! connect wins.
//!
//! All of a site's devices first try the host that usually leads its seam, so they gather there. A host
//! that does not lead says which one does. The device then dials that one, and keeps its session until it gets through.
//!
//! A host that is cut off from the other hosts may show cuts that they lack, and the device could then go on nowhere
//! else. So such a host turns it away, and the device *insists* only after it has tried all the others again.
//!
//! A device that has got nowhere for a second also calls its [far host](super::far_host). While its groups are parked there, it
//! goes on dialling its hosts.
//!
//! A device's home may have moved while it was away. So when none of its hosts will have it, it now and then calls
//! one of the other servers that it knows of. Any of them answers with the latest topology. It likewise calls
//! its *fallbacks*: addresses that it knew before a topology which may be false.

use std::collections::VecDeque;
use std::time::Duration;

use rand::seq::{IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use seamline_core::{Identity, Moment, ServerId, Topology};

use super::far_host::FarHost;
use crate::Output;

/// A few times as long as a handshake takes, so that a device seldom costs two servers one.
const HEDGE_DELAY: Duration = Duration::from_millis(300);
const ATTEMPTS_MAX: usize = 3;
/// Short, so that a network which has just come back is noticed without waiting for TCP to retry.
const ATTEMPT_TIME: Duration = Duration::from_secs(3);
/// Every third attempt on a host gets this long instead, so that even a very slow link connects.
const LONG_ATTEMPT_TIME: Duration = Duration::from_secs(12);
/// An attempt that has reached its host shows that there is a network. If it then runs out of time, the link may be too
/// thin for that, so the next may be silent for twice as long.
const STALL_DOUBLINGS_MAX: u32 = 4;
/// The pause after a host has failed once. It doubles with each failure, up to the time of an attempt.
const BACKOFF_MIN: Duration = Duration::from_millis(100);
/// How long a device without a server may still be failing over. After that it counts as offline.
const FAILOVER_TIME: Duration = Duration::from_secs(2);
/// A host is dialled, whatever its record, once the others have had this many turns each.
const PASSED_OVER_ROUNDS_MAX: usize = 2;
/// A session that lasted this long wipes out all earlier failures.
const HEALTHY_TIME: Duration = Duration::from_secs(5);
/// How often every host must have failed before the device asks another server for the way.
const FAILURES_BEFORE_ASKING: u32 = 2;
/// The pause after an answer is this many times as long as the answer took, so that asking leaves a thin link to the hosts.
const ASK_PAUSE_FACTOR: u32 = 20;
/// By then the longest attempt on a host has had the link to itself.
const ASK_PAUSE_MAX: Duration = Duration::from_secs(20);
const RETURN_DOUBLINGS_MAX: u32 = 8;

/// Names one connection, or one attempt at it. Whatever comes from any but the current one is ignored.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

#[derive(Debug)]
pub(super) struct Dialer {
    /// In this device's order of preference.
    hosts: Vec<Host>,
    /// The other servers, the next to ask first.
    guides: VecDeque<(ServerId, String)>,
    /// In the same order. A host may be among them, at another address.
    fallbacks: VecDeque<(ServerId, String)>,
    pub far_host: FarHost,
    /// When the attempt began that last got through.
    called_at: Moment,
    ask_at: Moment,
    attempts: Vec<Attempt>,
    connections_made: u64,
    hedge_at: Moment,
    /// The server with which the device has a session.
    current: Option<ServerId>,
    /// The host that the current server has told the device to move to.
    lead: Option<ServerId>,
    /// Whether that must wait.
    is_staying: bool,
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
    /// How many were attempts that reached it, and then ran out of time.
    stalls: u32,
    /// How many attempts on other hosts have begun since its last turn, or the device's last session.
    passed_over: usize,
    retry_at: Moment,
    /// Whether an attempt on it has failed since the device was last served.
    is_unreachable: bool,
    /// When a device that is served elsewhere may move back here. Others may not yet know why it left. And the way here
    /// may be bad, so the pause doubles with each move here that has not been followed by a healthy session.
    return_at: Moment,
    moves: u32,
    /// If it has said that it is cut off: when the other hosts will all have had their chance.
    insist_at: Option<Moment>,
    /// Whether it has failed in any way since the device was last served.
    has_had_chance: bool,
}

impl Host {
    fn new(server: ServerId, address: String) -> Self {
        Self {
            server,
            address,
            failures: 0,
            timeouts: 0,
            stalls: 0,
            passed_over: 0,
            retry_at: Moment::default(),
            is_unreachable: false,
            return_at: Moment::default(),
            moves: 0,
            insist_at: None,
            has_had_chance: false,
        }
    }
}

#[derive(Debug)]
struct Attempt {
    connection: ConnectionId,
    server: ServerId,
    began_at: Moment,
    deadline: Moment,
    has_reached: bool,
    /// When it began, or last got further.
    moved_at: Moment,
}

/// Sends the first of a queue to its back, and returns that one.
fn take_turn(queue: &mut VecDeque<(ServerId, String)>) -> Option<(ServerId, String)> {
    queue.pop_front().inspect(|first| queue.push_back(first.clone()))
}

impl Dialer {
    pub fn new(now: Moment, seed: u64) -> Self {
        Self {
            hosts: Vec::new(),
            guides: VecDeque::new(),
            fallbacks: VecDeque::new(),
            far_host: FarHost::new(now),
            called_at: now,
            ask_at: now,
            attempts: Vec::new(),
            connections_made: 0,
            hedge_at: now,
            current: None,
            lead: None,
            is_staying: false,
            offline_at: now + FAILOVER_TIME,
            random: ChaCha8Rng::seed_from_u64(seed),
        }
    }

    /// After the usual leader, each device has a lasting order of its own. So when that one fails, the other hosts share
    /// the handshakes, which are most of a failover. Devices whose home is the root have no usual leader.
    pub fn set_hosts(
        &mut self,
        identity: &Identity,
        topology: &Topology,
        fallbacks: Vec<(ServerId, String)>,
    ) {
        self.fallbacks = fallbacks.into();
        self.far_host.follow(identity.home, topology);
        let host = |server| Some(Host::new(server, topology.servers.get(&server)?.address.clone()));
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
            let Attempt { connection, server, has_reached, .. } = *overdue;
            if let Some(host) = self.host(server).filter(|_| has_reached) {
                host.stalls = STALL_DOUBLINGS_MAX.min(host.stalls + 1);
            }
            outputs.push(Output::Close(connection));
            silent = self.attempt_failed(now, connection);
        }
        let ready = self.candidates().filter(|&(_, ready_at)| ready_at <= now).map(|(host, _)| host);
        // Among many unreachable hosts one is always ready, so a host that has timed out would never come first.
        let can_wait = |host: &Host| host.passed_over < PASSED_OVER_ROUNDS_MAX * self.hosts.len();
        if let Some(host) = ready.min_by_key(|host| (can_wait(host), host.timeouts, host.failures)) {
            let time = if host.failures % 3 == 2 { LONG_ATTEMPT_TIME } else { ATTEMPT_TIME };
            let (server, address) = (host.server, host.address.clone());
            for host in &mut self.hosts {
                host.passed_over = if host.server == server { 0 } else { host.passed_over + 1 };
            }
            self.attempt((server, address), now, time, outputs);
            self.hedge_at = now + HEDGE_DELAY;
        }
        if let Some((host, _)) = self.next_probe().filter(|&(_, at)| at <= now) {
            self.attempt((host.server, host.address.clone()), now, ATTEMPT_TIME, outputs);
        }
        if let Some((far_host, _)) = self.next_far_call().filter(|&(_, at)| at <= now) {
            self.attempt(far_host.clone(), now, ATTEMPT_TIME, outputs);
        }
        if self.next_ask_at().is_some_and(|at| at <= now) {
            for next in [&mut self.guides, &mut self.fallbacks].map(take_turn).into_iter().flatten() {
                self.attempt(next, now, ATTEMPT_TIME, outputs);
            }
            self.ask_at = now + ATTEMPT_TIME;
        }
        silent
    }

    /// Calls one of the members that an attempt was told of, and that the device does not know. Only a server that it does know
    /// can send it on, so there is no chain of calls.
    pub fn follow_directions(
        &mut self,
        now: Moment,
        connection: ConnectionId,
        members: &[(ServerId, String)],
        outputs: &mut Vec<Output>,
    ) {
        let others = self.guides.iter().chain(&self.fallbacks).map(|(server, _)| *server);
        let known = Vec::from_iter(self.hosts.iter().map(|host| host.server).chain(others));
        if self
            .attempts
            .iter()
            .any(|attempt| attempt.connection == connection && known.contains(&attempt.server))
            && self.current.is_none()
            && let Some(member) =
                members.iter().filter(|(server, _)| !known.contains(server)).choose(&mut self.random)
        {
            self.attempt(member.clone(), now, ATTEMPT_TIME, outputs);
        }
    }

    /// Gives an attempt that is getting somewhere more time.
    pub fn note_progress(&mut self, now: Moment, connection: ConnectionId) {
        let Some(attempt) = self.attempts.iter_mut().find(|attempt| attempt.connection == connection) else {
            return;
        };
        let host = self.hosts.iter().find(|host| host.server == attempt.server);
        let silence_max = ATTEMPT_TIME * (1 << host.map_or(0, |host| host.stalls));
        attempt.deadline = attempt.deadline.max(now + silence_max);
        attempt.has_reached = true;
        attempt.moved_at = now;
    }

    /// Notes where the current server says that the device should be.
    pub fn set_lead(&mut self, lead: ServerId, outputs: &mut Vec<Output>) {
        self.lead = Some(lead).filter(|&lead| Some(lead) != self.current);
        let elsewhere = self.attempts.extract_if(.., |attempt| attempt.server != lead);
        outputs.extend(elsewhere.map(|attempt| Output::Close(attempt.connection)));
    }

    /// Puts off the move to the lead, which would have a large group start again, and take some of its link meanwhile.
    pub fn set_staying(&mut self, is_staying: bool, outputs: &mut Vec<Output>) {
        self.is_staying = is_staying;
        if is_staying {
            outputs.extend(self.attempts.drain(..).map(|attempt| Output::Close(attempt.connection)));
        }
    }

    /// The hosts that may be dialled next, each with its time. A device that has a session dials only the lead.
    fn candidates(&self) -> impl Iterator<Item = (&Host, Moment)> {
        let has_choice = self.hosts.iter().any(|host| !host.has_had_chance && host.insist_at.is_none());
        self.idle_hosts().filter_map(move |host| {
            let not_before = match self.current.filter(|_| self.has_host()) {
                Some(_) if self.is_staying || self.lead != Some(host.server) => return None,
                Some(_) => host.return_at,
                None => host.insist_at.filter(|_| has_choice).unwrap_or_default().max(self.hedge_at),
            };
            Some((host, host.retry_at.max(not_before).max(self.far_host.hosts_call_at())))
        })
    }

    fn attempt(
        &mut self,
        (server, address): (ServerId, String),
        now: Moment,
        time: Duration,
        outputs: &mut Vec<Output>,
    ) {
        let connection = ConnectionId(self.connections_made);
        self.connections_made += 1;
        outputs.push(Output::Connect { connection, server, address });
        self.attempts.push(Attempt {
            connection,
            server,
            began_at: now,
            deadline: now + time,
            has_reached: false,
            moved_at: now,
        });
    }

    /// A captive portal takes calls and never answers them, even after somebody has signed in. Those look like attempts on a
    /// thin link, which must not be ended. So when all have long been silent, another is made beside them.
    fn next_probe(&self) -> Option<(&Host, Moment)> {
        let on_hosts = || self.attempts.iter().filter(|attempt| !self.is_guide(attempt.server));
        let oldest = on_hosts().next()?.server;
        let moved_at = on_hosts().map(|attempt| attempt.moved_at).max()?;
        Some((self.hosts.iter().find(|host| host.server == oldest)?, moved_at + LONG_ATTEMPT_TIME))
    }

    /// A handshake with a host that is moving, however slowly, needs the link more.
    fn next_far_call(&self) -> Option<(&(ServerId, String), Moment)> {
        let moved_at = self.attempts.iter().filter(|it| it.has_reached).map(|it| it.moved_at).max();
        let is_idle = |server| self.current.is_none() && self.attempts.iter().all(|it| it.server != server);
        self.far_host.next_call(moved_at).filter(|((server, _), _)| is_idle(*server))
    }

    fn next_ask_at(&self) -> Option<Moment> {
        let is_lost = self.hosts.iter().all(|host| host.failures >= FAILURES_BEFORE_ASKING);
        let knows_others = !self.guides.is_empty() || !self.fallbacks.is_empty();
        (is_lost && self.current.is_none() && knows_others).then_some(self.ask_at)
    }

    /// When [`Self::dial`] next has something to do.
    pub fn dial_at(&self) -> Option<Moment> {
        let starts = self.candidates().chain(self.next_probe()).map(|(_, ready_at)| ready_at);
        let starts = starts.chain(self.next_far_call().map(|(_, at)| at));
        starts.chain(self.attempts.iter().map(|attempt| attempt.deadline)).chain(self.next_ask_at()).min()
    }

    /// Picks the winner and ends the other attempts. None if this attempt was already given up.
    ///
    /// A server that is only asked for the way ends none that has reached a host, unless it welcomes the device. Otherwise a
    /// slow host would never get through. The rest may date from when there was no network, and had better begin again.
    /// The far host ends no attempt on a host. It is called so often that none would run out, and the device would never insist.
    pub fn connected(&mut self, connection: ConnectionId, outputs: &mut Vec<Output>) -> Option<ServerId> {
        let Attempt { server, began_at, .. } = self.take_attempt(connection)?;
        self.called_at = began_at;
        let is_host = |server| self.hosts.iter().any(|host| host.server == server);
        let spares_all = self.far_host.is(server);
        let losers = self.attempts.extract_if(.., |other| {
            is_host(server) || !((other.has_reached || spares_all) && is_host(other.server))
        });
        outputs.extend(losers.map(|loser| Output::Close(loser.connection)));
        let is_moving = self.has_host();
        if let Some(host) = self.host(server).filter(|_| is_moving) {
            host.moves = RETURN_DOUBLINGS_MAX.min(host.moves + 1);
        }
        Some(server)
    }

    /// A session has begun. Returns whether the device should insist on being served there.
    pub fn arrived(&mut self, server: ServerId) -> bool {
        self.current = Some(server);
        self.far_host.is(server) || self.host(server).is_some_and(|host| host.insist_at.is_some())
    }

    fn has_host(&self) -> bool {
        self.current.is_some_and(|server| !(self.far_host.is_parking() && self.far_host.is(server)))
    }

    /// Returns the server, unless the device has a session. A failure to move says nothing of whether it is offline.
    pub fn attempt_failed(&mut self, now: Moment, connection: ConnectionId) -> Option<ServerId> {
        let server = self.take_attempt(connection)?.server;
        self.back_off(now, server);
        self.far_host.note_failure(now, server);
        if self.has_host() {
            return None;
        }
        // Only if no host can even be reached is there no point in waiting out a failover. One that was late, or
        // has said "not now", is often back within a moment.
        if let Some(host) = self.host(server) {
            host.is_unreachable = true;
            host.insist_at = None;
        }
        if self.are_all_unreachable() {
            self.offline_at = self.offline_at.min(now);
        }
        Some(server)
    }

    /// A session has ended, for whatever reason. `served` is how long it had been welcome, if it was.
    pub fn left(&mut self, now: Moment, server: ServerId, served: Option<Duration>) {
        self.current = None;
        self.lead = None;
        // A host is probably back, and calls from before that would take seconds to run out.
        if self.far_host.is_parking() {
            self.attempts.iter_mut().filter(|it| !it.has_reached).for_each(|it| it.deadline = now);
            self.hosts.iter_mut().for_each(|host| (host.failures, host.retry_at) = (0, now));
        }
        self.far_host.note_left(now, server, served.is_some());
        let was_healthy = served >= Some(HEALTHY_TIME);
        if served.is_some() {
            self.offline_at = now + FAILOVER_TIME;
            for host in &mut self.hosts {
                host.is_unreachable = false;
                host.has_had_chance = false;
                host.passed_over = 0;
                if was_healthy {
                    host.failures = 0;
                    host.timeouts = 0;
                    host.stalls = 0;
                }
            }
        }
        match self.host(server) {
            Some(host) => {
                host.moves = if was_healthy { 0 } else { host.moves };
                host.return_at = now + HEDGE_DELAY * (1 << host.moves.saturating_sub(1));
            }
            None => {
                self.ask_at =
                    now + (ASK_PAUSE_FACTOR * (now - self.called_at)).clamp(ATTEMPT_TIME, ASK_PAUSE_MAX)
            }
        }
    }

    /// The server that was just left had taken the connection, and then kept the device waiting too long.
    pub fn timed_out(&mut self, server: ServerId) {
        if let Some(host) = self.host(server) {
            host.timeouts = host.timeouts.saturating_add(1);
        }
    }

    /// The current server says that it is cut off. A host that could not be reached gets another chance, since the
    /// device may have been offline then.
    pub fn note_cut_off(&mut self, now: Moment) {
        let Some(host) = self.current.and_then(|server| self.host(server)) else { return };
        if host.insist_at.is_none() {
            host.insist_at = Some(now + ATTEMPT_TIME);
            for host in &mut self.hosts {
                host.has_had_chance &= !host.is_unreachable;
                host.retry_at = now;
            }
        }
    }

    pub fn note_welcome(&mut self, outputs: &mut Vec<Output>) {
        outputs.extend(self.attempts.drain(..).map(|attempt| Output::Close(attempt.connection)));
        self.hosts.iter_mut().for_each(|host| host.insist_at = None);
    }

    pub fn are_all_unreachable(&self) -> bool {
        self.hosts.iter().all(|host| host.is_unreachable)
    }

    /// From when a device that has no welcome counts as offline, and stops keeping customers waiting.
    pub fn offline_at(&self) -> Moment {
        self.offline_at
    }

    /// A server has failed the device, so the next is tried at once.
    pub fn back_off(&mut self, now: Moment, server: ServerId) {
        if let Some(host) = self.hosts.iter_mut().find(|host| host.server == server) {
            let ceiling = ATTEMPT_TIME.min(BACKOFF_MIN * (1 << host.failures.min(10)));
            host.retry_at = now + self.random.random_range(ceiling / 2..=ceiling);
            host.failures = host.failures.saturating_add(1);
            host.has_had_chance = true;
        }
        self.hedge_at = now;
    }

    fn host(&mut self, server: ServerId) -> Option<&mut Host> {
        self.hosts.iter_mut().find(|host| host.server == server)
    }

    fn take_attempt(&mut self, connection: ConnectionId) -> Option<Attempt> {
        let index = self.attempts.iter().position(|attempt| attempt.connection == connection)?;
        Some(self.attempts.remove(index))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn behind_a_portal_that_takes_calls_and_answers_none_a_fresh_call_is_never_far_off() {
        let mut now = Moment::default();
        let mut dialer = Dialer::new(now, 1);
        dialer.hosts = (1..=3).map(|server| Host::new(ServerId(server), String::new())).collect();
        let mut called_at = now;
        while now < Moment::default() + Duration::from_secs(600) {
            let mut outputs = Vec::new();
            dialer.dial(now, &mut outputs);
            assert!(now - called_at <= LONG_ATTEMPT_TIME && dialer.attempts.len() <= 8);
            for output in outputs {
                if let Output::Connect { connection, .. } = output {
                    called_at = now;
                    dialer.note_progress(now, connection);
                }
            }
            now = dialer.dial_at().unwrap().max(now);
        }
    }

    /// For two minutes no host ends its handshake, and another server does. Returns the longest pause between two calls to that
    /// server, and the longest that an attempt on a host was left to run.
    fn ask_the_way(answer_time: Duration) -> (Duration, Duration) {
        let (mut now, guide) = (Moment::default(), ServerId(4));
        let mut dialer = Dialer::new(now, 1);
        dialer.hosts = (1..=3).map(|server| Host::new(ServerId(server), String::new())).collect();
        dialer.guides.push_back((guide, String::new()));
        let (mut asked_at, mut calls) = (None, std::collections::BTreeMap::new());
        let (mut longest_pause, mut longest_attempt) = (Duration::ZERO, Duration::ZERO);
        while now < Moment::default() + Duration::from_secs(120) {
            let mut outputs = Vec::new();
            dialer.dial(now, &mut outputs);
            while let Some(output) = outputs.pop() {
                match output {
                    Output::Connect { connection, server, .. } if server == guide => {
                        longest_pause = longest_pause.max(now - asked_at.unwrap_or(now));
                        dialer.connected(connection, &mut outputs);
                        dialer.arrived(guide);
                        now = now + answer_time;
                        dialer.left(now, guide, None);
                        asked_at = Some(now);
                    }
                    Output::Connect { connection, .. } => {
                        calls.insert(connection, now);
                        dialer.note_progress(now, connection);
                    }
                    Output::Close(connection) => {
                        longest_attempt = longest_attempt.max(now - calls.remove(&connection).unwrap_or(now));
                    }
                    _ => {}
                }
            }
            now = dialer.dial_at().unwrap().max(now);
        }
        (longest_pause, longest_attempt)
    }

    #[test]
    fn a_server_that_answers_quickly_is_asked_again_soon_and_cuts_no_attempt_on_a_host_short() {
        let (pause, attempt) = ask_the_way(Duration::from_millis(20));
        assert!(pause <= ATTEMPT_TIME && attempt >= LONG_ATTEMPT_TIME, "{pause:?} and {attempt:?}");
    }

    #[test]
    fn on_a_thin_link_it_is_asked_seldom() {
        assert_eq!(ask_the_way(Duration::from_secs(2)).0, ASK_PAUSE_MAX);
    }
}
