//! Asking a seam for rights.

use serde::{Deserialize, Serialize};

use crate::Scope;

/// A holder's number for one claim, never reused. It makes a retry harmless.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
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
    /// What must be granted, all or nothing. `Count(0)` for a claim that only stocks up.
    pub want: Want,
    /// How many more units the device would like, for later. The seam grants fewer as stock runs low.
    pub extra: u64,
    /// Whether `want` itself is for later, and no customer is waiting for it.
    pub for_later: bool,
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
}

impl Want {
    /// How many units that is.
    pub fn count(&self) -> u64 {
        match self {
            Self::Count(count) | Self::Together(count) => *count,
            Self::Seats(labels) => labels.len() as u64,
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
    #[error("what is left is held by other devices, or frozen by a restore")]
    HeldByOthers,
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
    #[error("this device would hold more than it is allowed: hand some back")]
    HoldsTooMany,
    #[error("the units could be had, but the pending transaction's edits could not be written")]
    Unwritable,
    #[error("it was left pending by a device that has since been lost or restored")]
    Abandoned,
}
