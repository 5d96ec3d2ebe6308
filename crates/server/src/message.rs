//! What servers say to each other.

use std::fmt;

use derive_more::From;
use seamline_control::{CopyMessage, PlacementMessage};
use seamline_core::codec;
use seamline_log::{LaneMessage, Tap};
use seamline_seam::SeamMessage;
use seamline_sync::{CanvassMessage, ReadMessage};
use serde::{Deserialize, Serialize};

use crate::receipts::ReceiptsMessage;

/// A message between servers. Opaque outside this crate; [`crate::PeerEncoder`] puts it on the wire.
#[derive(Debug, Clone, From)]
#[from(LaneMessage, SeamMessage, PlacementMessage, ReadMessage, ReceiptsMessage, CopyMessage)]
pub struct PeerMessage(pub(crate) Topic);

/// The part of the server that a message is for.
#[derive(Debug, Clone, From, Serialize, Deserialize)]
pub(crate) enum Topic {
    Lanes(LaneMessage),
    Reads(ReadMessage),
    Copies(CopyMessage),
    Seam(SeamMessage),
    Placement(PlacementMessage),
    /// The challenge of one of the sender's sessions. The link answers it. Since format 34.
    Countersign(u64, [u8; 16]),
    /// Since format 35.
    Receipts(ReceiptsMessage),
    /// For what percentage of the time the sender's store is in a turn. Since format 36.
    Load(u8),
}

/// A page of a read that is larger than this would hold up gossip for a second at 128 kbit/s.
const PROMPT_PAGE_BYTES_MAX: usize = 16 << 10;

impl PeerMessage {
    /// Displays messages, and names the groups of chained batches too. It must be given every message, as it is sent.
    pub fn describer() -> impl FnMut(&Self) -> String {
        let mut tap = Tap::default();
        move |message| match &message.0 {
            Topic::Lanes(message) => tap.unchain(message.clone()).to_string(),
            _ => message.to_string(),
        }
    }

    /// Whether nobody waits for it, so that it is worth neither a write of its own nor waking its reader.
    pub fn can_wait(&self) -> bool {
        match &self.0 {
            Topic::Lanes(message) => message.can_wait(),
            Topic::Seam(message) => message.can_wait(),
            Topic::Load(_) => true,
            _ => false,
        }
    }

    /// Whether it is a large piece of a catch-up or a read, which should share no queue with acknowledgements and votes.
    pub fn is_bulk(&self) -> bool {
        match &self.0 {
            Topic::Lanes(message) => message.is_bulk(),
            Topic::Reads(ReadMessage::Answer { page, .. }) => {
                codec::encoded_len(page) > PROMPT_PAGE_BYTES_MAX
            }
            Topic::Copies(CopyMessage::Page { .. }) => true,
            _ => false,
        }
    }
}

/// One line for people to read. Its first word is the kind of message, which the simulator's scripts select by.
impl fmt::Display for PeerMessage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.0 {
            Topic::Lanes(message) => message.fmt(f),
            Topic::Seam(message) => message.fmt(f),
            Topic::Reads(ReadMessage::Ask { read, .. } | ReadMessage::Summarize { read, .. }) => {
                write!(f, "read {}", read.scope)
            }
            Topic::Reads(ReadMessage::Answer { at, .. }) => write!(f, "page as of {at}"),
            Topic::Reads(ReadMessage::Canvass(CanvassMessage::Ask { home, .. })) => {
                write!(f, "canvass {home}")
            }
            Topic::Reads(ReadMessage::Canvass(CanvassMessage::Answer { at, .. })) => {
                write!(f, "canvassed at {at}")
            }
            Topic::Copies(CopyMessage::Ask { scope, .. }) => write!(f, "copy {scope}"),
            Topic::Copies(CopyMessage::Page { scope, page }) => {
                write!(f, "snapshot of {scope} as of {}", page.at)
            }
            Topic::Copies(CopyMessage::Lost { scope, at }) => {
                write!(f, "snapshot of {scope} as of {at} is gone")
            }
            Topic::Placement(PlacementMessage::Report(_)) => f.write_str("report"),
            Topic::Placement(PlacementMessage::ClusterMap(_)) => f.write_str("cluster-map"),
            Topic::Placement(PlacementMessage::Vouch(_)) => f.write_str("vouch"),
            Topic::Countersign(..) => f.write_str("countersign"),
            Topic::Receipts(_) => f.write_str("census"),
            Topic::Load(percent) => write!(f, "load {percent}%"),
        }
    }
}
