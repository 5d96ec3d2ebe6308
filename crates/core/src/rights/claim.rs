//! Asking a seam for rights.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Parties;
use crate::{Permit, Scope};

/// A holder's number for one claim, never reused. It makes a retry harmless.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ClaimId(pub u64);

/// A request for rights to one item.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// The holder's number for it.
    pub id: ClaimId,
    /// The scope whose seam owns the item.
    pub scope: Scope,
    /// The item.
    pub item: String,
    /// What must be granted, all or nothing.
    pub want: Want,
    /// Whether it is a *hold*: no customer is waiting, and the units are to be kept, and never recalled.
    pub for_later: bool,
    /// Whether it is for a sale that was left pending. Its customer has gone, so it goes behind those who are waiting.
    pub is_pending: bool,
    /// Whether its till's link is slow, so that a unit granted to it would be out of other customers' reach for long.
    pub is_slow: bool,
    /// The same for all the claims of one sale, which are sent side by side and judged together.
    pub basket: ClaimId,
    /// For how much longer an answer is of use, as of when this copy was sent. Nobody starts work on it after that.
    pub time_left: Duration,
}

impl Claim {
    /// The longest that a server pursues one copy of a pending sale's claim. It outlasts an election and a recall.
    pub const TIME_MAX: Duration = Duration::from_secs(5);
    /// The same for any other claim, whose refusal ends its wait. A site that is silent for so long is out of reach.
    pub const WAIT_MAX: Duration = Duration::from_secs(20);

    /// The seat that a till claims to learn whether an item has stock. Earlier releases draw twelve letters and digits at random.
    pub const PROBE_LABEL: &str = "q7Zk3XwP9vLm";

    /// The label that it asks for, if a seam cannot tell it from a [probe](Self::PROBE_LABEL).
    pub fn label_like_a_probes(&self) -> Option<&str> {
        let Want::Seats(labels) = &self.want else { return None };
        let [label] = &labels[..] else { return None };
        let is_alike =
            label.len() == Self::PROBE_LABEL.len() && label.bytes().all(|it| it.is_ascii_alphanumeric());
        (is_alike && self.is_live()).then_some(label)
    }

    /// For how long a server pursues this copy.
    pub fn patience(&self) -> Duration {
        let is_capped = self.is_pending || crate::fail_point!("claim-ends-before-its-customer");
        self.time_left.min(if is_capped { Self::TIME_MAX } else { Self::WAIT_MAX })
    }

    /// A waiting customer's claim, alone in its basket.
    pub fn new(id: ClaimId, scope: Scope, item: impl Into<String>, want: Want) -> Self {
        Self {
            id,
            scope,
            item: item.into(),
            want,
            for_later: false,
            is_pending: false,
            is_slow: false,
            basket: id,
            time_left: Self::TIME_MAX,
        }
    }

    /// Whether a role allows it.
    pub fn is_allowed_by(&self, permit: Permit<'_>) -> bool {
        permit.may_sell(self.scope, &self.item) && (permit.permissions.hold_max > 0 || !self.for_later)
    }

    /// Whether a customer is waiting at the till for the answer.
    pub fn is_live(&self) -> bool {
        !self.for_later && !self.is_pending
    }
}

/// Something that a customer was refused, and that has not been worth offering since.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Shortage {
    /// The scope that owns the item.
    pub scope: Scope,
    /// The item.
    pub item: String,
    /// The seat that was asked for by name. With none, any unit of the item would have done.
    pub seat: Option<String>,
}

/// Which units of an item will do.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Want {
    /// Any so many.
    Count(u64),
    /// These seats.
    Seats(Vec<String>),
    /// So many seats side by side in one row.
    Together(u64),
    /// Whatever a till lacks to seat several parties, or one with the help of its own seats. Only the library asks for this.
    #[doc(hidden)]
    Parties(Box<Parties>),
}

impl Want {
    /// How many units that is, at most.
    pub fn count(&self) -> u64 {
        match self {
            Self::Count(count) | Self::Together(count) => *count,
            Self::Seats(labels) => labels.len() as u64,
            Self::Parties(parties) => parties.sizes.iter().copied().fold(0, u64::saturating_add),
        }
    }

    /// The fewest units that could meet it.
    pub fn count_min(&self) -> u64 {
        let own = if let Self::Parties(parties) = self { parties.own.len() } else { 0 };
        self.count().saturating_sub(own as u64)
    }

    /// What is short if this is refused: each seat that it names, or else any unit. See [`Shortage::seat`].
    pub fn shortages(&self) -> Vec<Option<String>> {
        match self {
            Self::Count(_) | Self::Together(_) | Self::Parties(_) => vec![None],
            Self::Seats(labels) => labels.iter().cloned().map(Some).collect(),
        }
    }
}

/// Why units could not be had.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each message is its variant's documentation")]
pub enum Refusal {
    #[error("sold out")]
    SoldOut,
    #[error("that seat is taken")]
    SeatTaken,
    #[error(
        "none now: too few are free, and any others are on other devices, being sold, or frozen by a restore"
    )]
    NoneNow,
    #[error("offline with no rights")]
    Offline,
    #[error("no answer from the item's seam in time")]
    Unavailable,
    #[error("no such item")]
    UnknownItem,
    #[error("no such seat")]
    UnknownSeat,
    #[error("this device's role may not sell that item")]
    NotAllowed,
    #[error(
        "this device would hold more than it is allowed: hand some back. If its earlier runs hold them, ask an operator for \
        `seamline cluster release DEVICE --earlier-runs`"
    )]
    HoldsTooMany,
    #[error("the units could be had, but the pending transaction's edits could not be written")]
    Unwritable,
    #[error("it was left pending by a device that has since been lost or restored")]
    Abandoned,
    /// Never sent or stored. A seam says [`Self::NotAllowed`], which a device of format 33 understands.
    #[error("the item is closed")]
    Closed,
}

impl Refusal {
    /// Whether it is for lack of units, so that a refund, a recall or new stock can change the answer.
    pub fn is_shortage(self) -> bool {
        matches!(self, Self::SoldOut | Self::SeatTaken | Self::NoneNow)
    }

    /// Whether it says that the units are sold, which takes books that are known to be up to date.
    pub fn is_sold(self) -> bool {
        matches!(self, Self::SoldOut | Self::SeatTaken)
    }
}

/// Whether a value is that of a pending sale's row once it is confirmed or declined. Such a value tells nothing else, but for
/// the need of a sale that was declined as closed.
pub fn is_settlement(value: &[u8]) -> bool {
    /// As the device library encodes it, before the sale's needs and the length of its intent.
    #[derive(Deserialize, PartialEq)]
    enum State {
        Pending,
        Declined(usize, Refusal),
        Confirmed,
    }
    match crate::codec::decode::<(State, Vec<(crate::Scope, String, Want)>, usize)>(value) {
        Ok((State::Declined(_, Refusal::NotAllowed), needs, 0)) => needs.len() <= 1,
        Ok((state, needs, 0)) => state != State::Pending && needs.is_empty(),
        _ => false,
    }
}
