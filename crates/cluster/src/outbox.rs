//! What a part of a server wants done. Each part has an outbox of its own, and only the server reads it.

use std::time::Duration;

use seamline_core::protocol::ToDevice;
use seamline_core::{Position, ServerId, fail_point};
use seamline_store::disk::Volume;
use seamline_store::{Frontier, State};

use crate::probe::Wait;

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
    #[error("the token has been revoked: ask for a new one")]
    Revoked,
    #[error("the token may have been used at servers that are lost: ask for a new one")]
    Outdated,
}

impl<Message> Action<Message> {
    /// The same action, with one part's message among those of all the parts.
    pub fn widen<AnyMessage: From<Message>>(self) -> Action<AnyMessage> {
        match self {
            Self::Device(session, message) => Action::Device(session, message),
            Self::Close(session) => Action::Close(session),
            Self::Renew(session) => Action::Renew(session),
            Self::Enrolled(session, outcome) => Action::Enrolled(session, outcome),
            Self::Peer(peer, message) => Action::Peer(peer, message.into()),
            Self::Sync(volume) => Action::Sync(volume),
        }
    }
}

/// What one part has said since the server last looked. `Message` is what that part says to other servers.
pub struct Outbox<Message, Counts> {
    pub actions: Vec<Action<Message>>,
    /// Positions that it is waiting to see in a cut. The server forgets them at every tick, so waiters ask again.
    pub awaited: Frontier,
    /// The waits that have ended, for the server's probe.
    pub waits: Vec<(Wait, Duration)>,
    /// The part's totals since the server started.
    pub counts: Counts,
}

impl<Message, Counts: Default> Default for Outbox<Message, Counts> {
    fn default() -> Self {
        Self {
            actions: Vec::new(),
            awaited: Frontier::default(),
            waits: Vec::new(),
            counts: Counts::default(),
        }
    }
}

impl<Message, Counts> Outbox<Message, Counts> {
    pub fn tell_device(&mut self, session: SessionId, message: ToDevice) {
        self.actions.push(Action::Device(session, message));
    }

    pub fn tell_peer(&mut self, peer: ServerId, message: Message) {
        self.actions.push(Action::Peer(peer, message));
    }

    pub fn waited(&mut self, wait: Wait, time: Duration) {
        self.waits.push((wait, time));
    }

    /// Whether the latest cut includes a position. If not, the server will seal a batch as soon as it holds it.
    ///
    /// Without that, a quiet server with no reason of its own to seal would keep the waiter waiting for ever.
    pub fn await_position(&mut self, position: Position, state: &State) -> bool {
        let included = state.includes(position);
        if !included && !fail_point!("no-seal-for-a-waiter") {
            self.awaited.advance(position);
        }
        included
    }

    /// The same for every position of a frontier.
    pub fn await_frontier(&mut self, frontier: &Frontier, state: &State) -> bool {
        frontier.positions().filter(|&position| !self.await_position(position, state)).count() == 0
    }
}
