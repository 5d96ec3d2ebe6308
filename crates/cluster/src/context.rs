//! What a server lends each of its parts for one call, and what a part can ask it to do.

use std::time::Duration;

use seamline_core::protocol::ToDevice;
use seamline_core::{Moment, Position, ServerId, Topology, fail_point};
use seamline_store::disk::Volume;
use seamline_store::{Frontier, State};

use crate::cluster_map::ClusterMap;
use crate::counters::Counters;
use crate::probe::Probe;

/// How often a server gossips, sends heartbeats and looks at its timeouts.
pub const TICK_INTERVAL: Duration = Duration::from_millis(100);

/// The shell's number for one connection from a device. Never reused while the server runs.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SessionId(pub u64);

/// Something that a server wants done.
#[derive(Debug)]
pub enum Action<Message> {
    /// Send this to a device, in order, or else end its connection.
    Device(SessionId, ToDevice),
    /// End a connection, once what was sent before has gone out. The server has already forgotten it.
    Close(SessionId),
    /// Sign the device's certificate afresh, and send it that.
    Renew(SessionId),
    /// Whether a new device may have its certificate.
    Enrolled(SessionId, Result<(), EnrolError>),
    /// Send this to another server, or drop it.
    Peer(ServerId, Message),
    /// Make all that was written to a volume so far durable. At most one is under way for each volume.
    Sync(Volume),
}

/// Why a valid token did not enrol a device.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error, serde::Serialize, serde::Deserialize)]
#[allow(missing_docs, reason = "each message is its variant's documentation")]
pub enum EnrolError {
    #[error("the token has already been used: ask for a new one")]
    TokenUsed,
    #[error("the token's home scope is not in this cluster")]
    UnknownHome,
}

/// Where a part leaves its actions. All the parts share one list, which keeps their order.
pub trait Actions<Message> {
    fn push(&mut self, action: Action<Message>);
}

impl<Message, AnyMessage: From<Message>> Actions<Message> for Vec<Action<AnyMessage>> {
    fn push(&mut self, action: Action<Message>) {
        let action = match action {
            Action::Device(session, message) => Action::Device(session, message),
            Action::Close(session) => Action::Close(session),
            Action::Renew(session) => Action::Renew(session),
            Action::Enrolled(session, outcome) => Action::Enrolled(session, outcome),
            Action::Peer(peer, message) => Action::Peer(peer, message.into()),
            Action::Sync(volume) => Action::Sync(volume),
        };
        Vec::push(self, action);
    }
}

/// What the server's parts tell each other, and its operator.
#[derive(Default)]
pub struct Output {
    /// Positions that something is waiting to see in a cut. Forgotten at every tick, so waiters ask again.
    pub awaited: Frontier,
    pub counters: Counters,
    pub probe: Box<dyn Probe>,
}

/// What a part of the server can see and do during one call. `Message` is what that part says to other servers.
pub struct Context<'a, Message> {
    pub now: Moment,
    pub me: ServerId,
    pub cluster_map: &'a ClusterMap,
    /// The part of the cluster map that most need.
    pub topology: &'a Topology,
    /// The latest cut.
    pub state: &'a State,
    pub actions: &'a mut dyn Actions<Message>,
    pub output: &'a mut Output,
}

impl<Message> Context<'_, Message> {
    pub fn tell_device(&mut self, session: SessionId, message: ToDevice) {
        self.actions.push(Action::Device(session, message));
    }

    pub fn tell_peer(&mut self, peer: ServerId, message: Message) {
        self.actions.push(Action::Peer(peer, message));
    }

    /// Whether the latest cut includes a position. If not, the server will seal a batch as soon as it holds it.
    ///
    /// Without that, a quiet server with no reason of its own to seal would keep the waiter waiting for ever.
    pub fn await_position(&mut self, position: Position) -> bool {
        let included = self.state.includes(position);
        if !included && !fail_point!("no-seal-for-a-waiter") {
            self.output.awaited.advance(position);
        }
        included
    }

    /// Every other server.
    pub fn peers(&self) -> Vec<ServerId> {
        self.cluster_map.others(self.me).collect()
    }
}
