//! What two neighbours say to each other, over one ordered link. Both ends say the same things.
//!
//! ```text
//! Hello, Contacts, Revocations, Stance  ──▶     at once, and the last two again as they change
//! Ask                                   ──▶     before it sends hints of a channel
//!                                       ◀──     Summary
//! Piece … Piece                         ──▶     what the summary lacks, and then whatever is new
//!                                       ◀──     Ack
//! ```

use std::net::SocketAddr;

use seamline_core::nearby::{ADDRESSES_MAX, Contact, Interest};
use seamline_core::{Bytes, DeviceId, Revocation};
use serde::{Deserialize, Serialize};

use crate::CHANNELS_MAX;
use crate::contacts::TOLD_MAX;
use crate::page::PAGE_BYTES_MAX;
use crate::pages::PAGES_MAX;

/// The largest message is a summary of [`PAGES_MAX`] pages.
pub const FRAME_BYTES_MAX: usize = 512 << 10;
/// Each takes a signature's time to check.
pub(crate) const MESSAGE_REVOCATIONS_MAX: usize = 16;
const PEN_BYTES_MAX: usize = 1280;

/// A message between neighbours.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// Where the sender takes calls.
    Hello(Vec<SocketAddr>),
    /// Other devices that the receiver could call.
    Contacts(Vec<Contact>),
    /// Revocations that the sender knows of no answer to.
    Revocations(Vec<Revocation>),
    /// How the sender stands to this link.
    Stance(Stance),
    /// Asks for a summary of a channel.
    Ask(String),
    /// Every page of a channel that the sender holds, with its length.
    Summary(String, Vec<(PageName, u32)>),
    /// The sender holds just this much of a page. It has got that from elsewhere, or could not use a piece.
    Holds(PageName, u32),
    /// The end of a page.
    Piece(Piece),
    /// The [weight](Piece::weight) of all the pieces that the sender has received. It does for a heartbeat too.
    Ack(u64),
}

/// Names a page. An author's later pages have greater serials.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PageName {
    /// The device that wrote it.
    pub author: DeviceId,
    /// Its place among that device's pages.
    pub serial: u64,
}

/// What a page says of itself.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heading {
    /// The prefix of all its hints' keys.
    pub channel: String,
    /// Whether its author listened to the channel. If not, the page must first find its way to a listener.
    pub is_by_listener: bool,
    /// The key that signs it, signed with its author's passport.
    pub pen: Bytes,
}

/// A page from some offset on.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    /// The page.
    pub name: PageName,
    /// Set if the piece begins the page.
    pub heading: Option<Heading>,
    /// How many of the page's bytes come before these.
    pub offset: u32,
    /// Whole hints.
    pub bytes: Bytes,
    /// The pen's signature of the page up to their end.
    pub signature: [[u8; 32]; 2],
}

/// All that a device tells one neighbour about itself.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stance {
    /// The most that it has to do with any channel.
    pub interest: Interest,
    /// How much it needs this link.
    pub need: Need,
    /// One for each channel that it has joined and may read.
    pub routes: Vec<(String, Route)>,
}

/// How much a device needs a link. One with too many links drops the least needed.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Need {
    /// It has enough others.
    #[default]
    Spare,
    /// One of its routes goes this way.
    Routed,
    /// Without this link it would have too few.
    Short,
}

/// How a device is placed in one channel.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Route {
    /// 0 for a listener. Otherwise one more than its second nearest neighbour's, if two have any.
    pub depth: Option<u8>,
    /// Its best way to the root of the channel's tree.
    pub path: Option<Path>,
    /// Whether that way is through the receiver.
    pub is_child: bool,
    /// Whether it wants every hint, for itself or as a relay.
    pub is_carrier: bool,
    /// Whether it asks the receiver to carry every hint.
    pub recruits: bool,
}

/// A way to a listener. The least is the best.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Path {
    /// The listener with the lowest id in reach.
    pub root: DeviceId,
    /// How many devices on the way are no listeners.
    pub relays: u8,
    /// How many links it has.
    pub hops: u8,
}

impl Message {
    /// Whether it is within the sizes that an honest device keeps to.
    pub(crate) fn is_within_bounds(&self) -> bool {
        match self {
            Self::Hello(addresses) => addresses.len() <= ADDRESSES_MAX,
            Self::Contacts(contacts) => contacts.len() <= TOLD_MAX,
            Self::Revocations(revocations) => revocations.len() <= MESSAGE_REVOCATIONS_MAX,
            Self::Stance(stance) => stance.routes.len() <= CHANNELS_MAX,
            Self::Summary(_, pages) => pages.len() <= PAGES_MAX,
            Self::Piece(piece) => {
                piece.bytes.len().saturating_add(piece.offset as usize) <= PAGE_BYTES_MAX
                    && piece.heading.as_ref().is_none_or(|heading| heading.pen.len() <= PEN_BYTES_MAX)
            }
            Self::Ask(_) | Self::Holds(..) | Self::Ack(_) => true,
        }
    }
}

impl Piece {
    /// Its share of a link's window: its bytes, and as many again as stand for the time to check its signatures.
    pub fn weight(&self) -> u64 {
        self.bytes.len() as u64 + if self.heading.is_some() { 2 << 10 } else { 256 }
    }
}

impl Route {
    pub(crate) fn is_listener(&self) -> bool {
        self.depth == Some(0)
    }
}
