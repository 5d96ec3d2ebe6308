//! What lets a device refuse a crowd by itself: a copy of its router's view of one item, for a moment.
//!
//! "None now" is always safe to say. "Sold out" and "seat taken" are safe only while the item's seam holds back whatever
//! would make them false. It does so until the device [has let go](crate::protocol::ToServer::LeasesEnded), or else for far
//! longer than the lease lasts.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{SeatMap, Shortage};
use crate::id::RequestId;
use crate::protocol::ToDevice;
use crate::{Bytes, Scope};

/// A device's request for a [`Lease`]. It asks again and again while it has a crowd.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseAsk {
    /// The device's number for it.
    pub id: RequestId,
    /// The item's scope, as apps know it.
    pub scope: Scope,
    /// The item.
    pub item: String,
    /// The size of the item's seat map that the device has.
    pub seats_known: u64,
    /// How many customers it has refused by itself since it last asked. Units that come back are shared out by that.
    pub refused: u32,
    /// What they were [short of](super::Want::shortages), if that is new. The device is told when to offer it again.
    pub shortages: Vec<Option<String>>,
}

impl LeaseAsk {
    /// All that a server which gives no lease must answer. A device tells of a shortage only once, so what is on no waitlist
    /// is offered again at once.
    pub fn decline(&self) -> impl Iterator<Item = ToDevice> + use<> {
        let shortage = |seat: &Option<String>| Shortage {
            scope: self.scope,
            item: self.item.clone(),
            seat: seat.clone(),
        };
        let shortages = Vec::from_iter(self.shortages.iter().map(shortage));
        let offer = (!shortages.is_empty()).then_some(ToDevice::OfferAgain(shortages));
        [ToDevice::Lease(Lease::none(self.id))].into_iter().chain(offer)
    }
}

/// The answer, which never waits.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lease {
    /// That of the request.
    pub id: RequestId,
    /// For how long what `stock` shows as sold may be called so, counted from when the device *sent* its request. It ends
    /// sooner at [`EndLeases`](crate::protocol::ToDevice::EndLeases). After that, such a customer needs a claim.
    pub sold_for: Duration,
    /// None if every customer needs a claim.
    pub stock: Option<LeasedStock>,
}

impl Lease {
    /// The answer that lets a device refuse nobody.
    pub fn none(id: RequestId) -> Self {
        Self { id, sold_for: Duration::ZERO, stock: None }
    }
}

/// What can be had of an item through the device's server.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeasedStock {
    /// An encoded `seamline_escrow::Availability`.
    pub availability: Bytes,
    /// If the device lacks it.
    pub seat_map: Option<SeatMap>,
}
