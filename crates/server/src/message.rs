//! What servers say to each other.

use seamline_control::{CopyMessage, PlacementMessage};
use seamline_log::LaneMessage;
use seamline_seam::SeamMessage;
use seamline_sync::ReadMessage;
use serde::{Deserialize, Serialize};

/// A message between servers. Opaque outside this crate; [`crate::PeerEncoder`] puts it on the wire.
#[derive(Debug, Clone)]
pub struct PeerMessage(pub(crate) Topic);

/// The part of the server that a message is for.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Topic {
    Lanes(LaneMessage),
    Reads(ReadMessage),
    Copies(CopyMessage),
    Seam(SeamMessage),
    Placement(PlacementMessage),
}

impl PeerMessage {
    /// Whether it can wait a moment for others, since its sender needs no answer.
    pub fn is_unhurried(&self) -> bool {
        matches!(self.0, Topic::Lanes(LaneMessage::Batch { wants_ack: false, .. } | LaneMessage::Gossip(_)))
    }
}

impl From<LaneMessage> for PeerMessage {
    fn from(message: LaneMessage) -> Self {
        Self(Topic::Lanes(message))
    }
}

impl From<SeamMessage> for PeerMessage {
    fn from(message: SeamMessage) -> Self {
        Self(Topic::Seam(message))
    }
}

impl From<PlacementMessage> for PeerMessage {
    fn from(message: PlacementMessage) -> Self {
        Self(Topic::Placement(message))
    }
}

impl From<ReadMessage> for PeerMessage {
    fn from(message: ReadMessage) -> Self {
        Self(Topic::Reads(message))
    }
}

impl From<CopyMessage> for PeerMessage {
    fn from(message: CopyMessage) -> Self {
        Self(Topic::Copies(message))
    }
}
