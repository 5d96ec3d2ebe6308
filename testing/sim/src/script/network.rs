//! Time, and all that is under way: messages, and syncs. Each takes a fixed time, unless a script's rule catches it.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use seamline_core::protocol::{ToDevice, ToServer};
use seamline_core::{Moment, ServerId, Topology};
use seamline_device::{ConnectionId, Witness};
use seamline_server::{PeerMessage, SessionId};
use seamline_store::disk::Volume;

use super::Result;
use super::transcript::{Pattern, Said, Transcript};

const NEAR_DELAY: Duration = Duration::from_millis(1);
const FAR_DELAY: Duration = Duration::from_millis(40);
const DEVICE_DELAY: Duration = Duration::from_millis(5);
const SYNC_TIME: Duration = Duration::from_millis(1);

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Node {
    Server(ServerId),
    Device(String),
}

/// A connection between a device and a server.
#[derive(Clone)]
pub(super) struct Wire {
    pub device: String,
    pub connection: ConnectionId,
    pub server: ServerId,
}

/// Something on its way to a node.
pub(super) enum Arrival {
    FromPeer(ServerId, PeerMessage),
    FromDevice(SessionId, ToServer),
    FromServer(SessionId, ToDevice),
    Opened(SessionId),
    Closed(SessionId),
    ServerSynced(Volume),
    DeviceSynced(Option<Witness>),
}

/// A fault that lasts until `heal`.
pub(super) enum Rule {
    /// These servers and the rest lose all that they send each other.
    Partition(Vec<ServerId>),
    /// These servers' syncs do not end.
    Stall(Vec<ServerId>),
    /// What becomes of the messages between servers that match.
    Message(Pattern, Fate),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Fate {
    Arrives,
    Lost,
    Delayed,
}

pub(super) struct Network {
    pub now: Moment,
    pub topology: Topology,
    pub rules: Vec<Rule>,
    /// Every connection that was ever made. A session's number is its index.
    pub wires: Vec<Wire>,
    /// The ends of those that are still open. Nothing arrives at any other.
    pub open_ends: BTreeSet<(Node, SessionId)>,
    /// By time, and then in the order of sending.
    under_way: BTreeMap<(Moment, u64), (Node, Arrival)>,
    sent: u64,
    describe: Box<dyn FnMut(&PeerMessage) -> String>,
    delayed: Vec<(Node, Arrival)>,
    /// The indexes of the rules that have caught something.
    used_rules: BTreeSet<usize>,
}

impl Network {
    pub fn new(topology: Topology) -> Self {
        Self {
            now: Moment(Duration::ZERO),
            topology,
            rules: Vec::new(),
            wires: Vec::new(),
            open_ends: BTreeSet::new(),
            under_way: BTreeMap::new(),
            sent: 0,
            describe: Box::new(PeerMessage::describer()),
            delayed: Vec::new(),
            used_rules: BTreeSet::new(),
        }
    }

    pub fn next_at(&self) -> Option<Moment> {
        self.under_way.keys().next().map(|(at, _)| *at)
    }

    pub fn take_due(&mut self) -> Option<(Node, Arrival)> {
        self.under_way.first_entry().filter(|entry| entry.key().0 <= self.now).map(|entry| entry.remove())
    }

    pub fn send_to_peer(
        &mut self,
        from: ServerId,
        to: ServerId,
        message: PeerMessage,
        transcript: &mut Transcript,
    ) {
        let mut said = transcript.phrase(Node::Server(from), Node::Server(to), &(self.describe)(&message));
        said.fate = self.fate(from, to, &said);
        let arrival = Arrival::FromPeer(from, message);
        let delay = if self.topology.are_near(from, to) { NEAR_DELAY } else { FAR_DELAY };
        match said.fate {
            Fate::Arrives => self.schedule(delay, Node::Server(to), arrival),
            Fate::Delayed => self.delayed.push((Node::Server(to), arrival)),
            Fate::Lost => {}
        }
        transcript.record(said);
    }

    /// Sends something between a device and its server.
    pub fn send_on_wire(&mut self, to: Node, arrival: Arrival) {
        self.schedule(DEVICE_DELAY, to, arrival);
    }

    pub fn sync(&mut self, node: Node, arrival: Arrival) {
        let stalls = |rule: &Rule| matches!((rule, &node), (Rule::Stall(servers), Node::Server(id)) if servers.contains(id));
        if self.rules.iter().any(stalls) {
            self.delayed.push((node, arrival));
        } else {
            self.schedule(SYNC_TIME, node, arrival);
        }
    }

    pub fn wire(&self, session: SessionId) -> &Wire {
        &self.wires[session.0 as usize]
    }

    /// The connections that a node has open.
    pub fn sessions(&self, node: &Node) -> Vec<SessionId> {
        self.open_ends.iter().filter(|(end, _)| end == node).map(|(_, session)| *session).collect()
    }

    /// Closes one end of a connection. The other end hears of it, behind all that was sent before.
    pub fn close(&mut self, node: &Node, session: SessionId) {
        if self.open_ends.remove(&(node.clone(), session)) {
            let wire = self.wire(session);
            let other = match node {
                Node::Server(_) => Node::Device(wire.device.clone()),
                Node::Device(_) => Node::Server(wire.server),
            };
            self.send_on_wire(other, Arrival::Closed(session));
        }
    }

    /// Drops all that is on its way to a process that has ended, and closes its connections.
    pub fn end_process(&mut self, node: &Node) {
        self.under_way.retain(|_, (to, _)| to != node);
        self.delayed.retain(|(to, _)| to != node);
        for session in self.sessions(node) {
            self.close(node, session);
        }
    }

    /// Fails if a rule for messages has caught none, as it would once that kind of message was renamed.
    pub fn check_rules_were_used(&self) -> Result {
        for (index, rule) in self.rules.iter().enumerate() {
            if let Rule::Message(pattern, _) = rule
                && !self.used_rules.contains(&index)
            {
                return Err(format!("no message matched \"{pattern}\", so that fault never happened").into());
            }
        }
        Ok(())
    }

    /// Ends every rule, and delivers what they delayed.
    pub fn heal(&mut self) {
        self.rules.clear();
        self.used_rules.clear();
        for (to, arrival) in std::mem::take(&mut self.delayed) {
            self.schedule(Duration::ZERO, to, arrival);
        }
    }

    fn fate(&mut self, from: ServerId, to: ServerId, said: &Said) -> Fate {
        for (index, rule) in self.rules.iter().enumerate() {
            match rule {
                Rule::Partition(side) if side.contains(&from) != side.contains(&to) => return Fate::Lost,
                Rule::Message(pattern, fate) if pattern.matches(said) => {
                    self.used_rules.insert(index);
                    return *fate;
                }
                _ => {}
            }
        }
        Fate::Arrives
    }

    fn schedule(&mut self, delay: Duration, to: Node, arrival: Arrival) {
        self.sent += 1;
        self.under_way.insert((self.now + delay, self.sent), (to, arrival));
    }
}

impl Arrival {
    /// The connection that it comes on, if any.
    pub fn session(&self) -> Option<SessionId> {
        match self {
            Self::FromDevice(session, _)
            | Self::FromServer(session, _)
            | Self::Opened(session)
            | Self::Closed(session) => Some(*session),
            Self::FromPeer(..) | Self::ServerSynced(_) | Self::DeviceSynced(_) => None,
        }
    }
}

impl fmt::Display for Node {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Server(server) => write!(f, "s{server}"),
            Self::Device(name) => f.write_str(name),
        }
    }
}
