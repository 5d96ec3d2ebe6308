//! What goes into a [`crate::Server`], and what comes out.

use seamline_cluster::SessionId;
use seamline_core::protocol::ToServer;
use seamline_core::rights::Enrolment;
use seamline_core::{Identity, ServerId};
use seamline_log::LogEvent;
use seamline_store::disk::Volume;
use seamline_sync::Presented;

use crate::PeerMessage;
use crate::message::Topic;

/// Something that happened to a server.
#[derive(Debug)]
pub enum Event {
    /// A device has connected and proved who it is.
    Connected(SessionId, Identity, Presented),
    /// A connected device has said something. One session's messages come in order, with no gaps.
    Device(SessionId, ToServer),
    /// A part of a connected device's next message has come.
    Receiving(SessionId),
    /// A device's connection has ended.
    Disconnected(SessionId),
    /// A new device has shown a valid token, which names these hosts. Answered by [`Action::Enrolled`], or not at all if its
    /// home's seam cannot be reached.
    Enrol(SessionId, Enrolment, Vec<ServerId>),
    /// Another server has said something. Such messages may be lost, repeated and reordered.
    Peer(ServerId, PeerMessage),
    /// [Bulk](PeerMessage::is_bulk) from another server is on its way, and is taking its time. The log and the store are
    /// each told so about once a tick, since what either has asked for may be that, or be behind it.
    Arriving(ServerId, Part),
    /// The [`Action::Sync`] of this volume has succeeded. If one fails, the server must be stopped.
    Synced(Volume),
}

/// One of a server's state machines. They share nothing, and each may lag the others by any time.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Part {
    /// Seals, logs, acknowledges and gossips.
    Log,
    /// Merges, decides, and makes devices' cuts.
    Store,
    /// Reads snapshots, for copies, backups and the scrub.
    Bulk,
}

pub(crate) enum Routed {
    Log(LogEvent),
    Store(Event),
}

impl Event {
    /// The part that it is for.
    pub fn part(&self) -> Part {
        match self {
            Self::Peer(_, PeerMessage(Topic::Lanes(_))) | Self::Synced(Volume::Lanes) => Part::Log,
            Self::Arriving(_, Part::Log) => Part::Log,
            _ => Part::Store,
        }
    }

    pub(crate) fn route(self) -> Routed {
        match self {
            Self::Peer(from, PeerMessage(Topic::Lanes(message))) => {
                Routed::Log(LogEvent::Peer(from, message))
            }
            Self::Arriving(from, Part::Log) => Routed::Log(LogEvent::Arriving(from)),
            Self::Synced(Volume::Lanes) => Routed::Log(LogEvent::Synced),
            event => Routed::Store(event),
        }
    }
}

/// Something that a server wants done.
pub type Action = seamline_cluster::Action<PeerMessage>;
