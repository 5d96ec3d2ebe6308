//! What goes into a [`crate::Server`], and what comes out.

use std::time::Duration;

use seamline_core::protocol::{ToDevice, ToServer};
use seamline_core::rights::Enrolment;
use seamline_core::{Identity, Moment, Position, ServerId, Topology, fail_point};

use crate::disk::Volume;
use crate::frontier::Frontier;
use crate::placement::Atlas;
use crate::state::State;
use crate::{Counters, PeerMessage, Presented, Probe};

/// How often a server gossips, sends heartbeats and looks at its timeouts.
pub(crate) const TICK_INTERVAL: Duration = Duration::from_millis(100);

/// The shell's number for one connection from a device. Never reused while the server runs.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SessionId(pub u64);

/// Something that happened to a server.
#[derive(Debug)]
pub enum Event {
    /// A device has connected and proved who it is.
    Connected(SessionId, Identity, Presented),
    /// A connected device has said something. One session's messages come in order, with no gaps.
    Device(SessionId, ToServer),
    /// A device's connection has ended.
    Disconnected(SessionId),
    /// A new device has shown a valid token. Answered by [`Action::Enrolled`], or not at all if its home's
    /// seam cannot be reached.
    Enrol(SessionId, Enrolment),
    /// Another server has said something. Such messages may be lost, repeated and reordered.
    Peer(ServerId, PeerMessage),
    /// The [`Action::Sync`] of this volume has succeeded. If one fails, the server must be stopped.
    Synced(Volume),
}

/// Something that a server wants done.
#[derive(Debug)]
pub enum Action {
    /// Send this to a device, in order, or else end its connection.
    Device(SessionId, ToDevice),
    /// End a connection, once what was sent before has gone out. The server has already forgotten it.
    Close(SessionId),
    /// Sign the device's certificate afresh, and send it that.
    Renew(SessionId),
    /// Whether a new device may have its certificate.
    Enrolled(SessionId, Result<(), EnrolError>),
    /// Send this to another server, or drop it.
    Peer(ServerId, PeerMessage),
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

/// Where the server's parts leave what they want done.
#[derive(Default)]
pub(crate) struct Output {
    pub actions: Vec<Action>,
    /// Positions that something is waiting to see in a cut. Forgotten at every tick, so waiters ask again.
    pub awaited: Frontier,
    pub counters: Counters,
    pub probe: Box<dyn Probe>,
}

/// What a part of the server can see and do during one call.
pub(crate) struct Context<'a> {
    pub now: Moment,
    pub me: ServerId,
    pub atlas: &'a Atlas,
    /// The part of the atlas that most need.
    pub topology: &'a Topology,
    /// The latest cut.
    pub state: &'a State,
    pub output: &'a mut Output,
}

impl Context<'_> {
    pub fn tell_device(&mut self, session: SessionId, message: ToDevice) {
        self.output.actions.push(Action::Device(session, message));
    }

    pub fn tell_peer(&mut self, peer: ServerId, message: PeerMessage) {
        self.output.actions.push(Action::Peer(peer, message));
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
        self.atlas.participants().map(|(server, _)| server).filter(|&server| server != self.me).collect()
    }
}
