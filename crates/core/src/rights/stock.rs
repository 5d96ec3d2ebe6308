//! An operator's changes to what there is to sell.

use serde::{Deserialize, Serialize};

use super::{SeatMap, Switch};
use crate::id::{RequestId, fingerprint};
use crate::limits::{STOCK_CHANGES_MAX, STOCK_SEATS_MAX};
use crate::{DeviceId, Permit, Scope, codec, fail_point};

/// Changes to the items of one scope, made all together or not at all.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct StockRequest {
    /// Drawn at random. The seam remembers it, so that the library can send the request again.
    pub id: RequestId,
    /// The scope.
    pub scope: Scope,
    /// The item that each change is to, and the change. An item's name has 1 to 128 bytes, and no spaces
    /// or control characters.
    pub changes: Vec<(String, StockChange)>,
    /// Only say whether the changes could be made.
    pub dry_run: bool,
    /// The app's idempotency key, which the seam remembers in place of `id`. So the app can ask again too, in another
    /// run or from another device.
    pub key: Option<String>,
}

/// What a seam remembers of a [`StockRequest`]. It is written in the decision that makes the changes, so every later
/// leader has both or neither.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct StockOutcome {
    /// A fingerprint of the changes.
    pub changes: [u8; 10],
    outcome: Result<(), StockError>,
}

impl StockRequest {
    /// Whether it has too many changes, or too many seats, for one decision.
    pub fn is_too_large(&self) -> bool {
        self.changes.len() > STOCK_CHANGES_MAX
            || self.changes.iter().map(|(_, change)| change.seats()).sum::<usize>() > STOCK_SEATS_MAX
    }

    /// Whether a role allows it. Whoever may list an item as unlimited may make it so.
    pub fn is_allowed_by(&self, permit: Permit<'_>) -> bool {
        let may_list = |(item, change): &(String, StockChange)| {
            *change == StockChange::MakeUnlimited
                && permit.may_write(self.scope, &Switch::Unlimited.key(item))
        };
        permit.permissions.change_stock || (!self.changes.is_empty() && self.changes.iter().all(may_list))
    }

    /// The key of the row that has its [`StockOutcome`].
    pub fn outcome_key(&self, operator: DeviceId) -> String {
        match self.key.as_ref().filter(|_| !fail_point!("idempotency-key-ignored")) {
            Some(key) => {
                let hex = fingerprint(&[key.as_bytes()]).map(|byte| format!("{byte:02x}"));
                format!("$stocked/key/{}", hex.concat())
            }
            None => format!("$stocked/{operator}/{:x}", self.id.0),
        }
    }

    /// It leaves out the scope, which changes when a request is sent on to a stock scope.
    pub fn fingerprint(&self) -> [u8; 10] {
        fingerprint(&[&codec::encode(&self.changes)])
    }
}

impl StockOutcome {
    /// What to remember of a request that has just been decided.
    pub fn new(request: &StockRequest, outcome: Result<(), StockError>) -> Self {
        Self { changes: request.fingerprint(), outcome }
    }

    /// The answer to a later request under the same [key](StockRequest::outcome_key).
    pub fn answer(self, repeat: &StockRequest) -> Result<(), StockError> {
        if self.changes == repeat.fingerprint() { self.outcome } else { Err(StockError::KeyReused) }
    }
}

/// One change to one item.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum StockChange {
    /// Creates the item. If it already exists with just this supply, nothing happens.
    Create(Supply),
    /// Adds units, of the kind that the item already has.
    Add(Supply),
    /// Takes free units off sale. Adding a withdrawn seat puts it back, in its old place.
    Withdraw(super::Want),
    /// Puts units that a restore froze back on sale. The operator vouches that they were not sold.
    Release(super::Want),
    /// The same for all of the item's frozen units.
    ReleaseAll,
    /// Deletes the item, if all its units are free. It can then be created again, with another count or other seats.
    /// Since format 34.
    Delete,
    /// Settles that the name is an item with no stock limit, and will never have stock. That must precede a listing which says so.
    /// Since format 35.
    MakeUnlimited,
}

impl StockChange {
    /// How many seats it names.
    pub fn seats(&self) -> usize {
        match self {
            Self::Create(Supply::Seats(map)) | Self::Add(Supply::Seats(map)) => {
                map.0.iter().map(Vec::len).sum()
            }
            Self::Withdraw(super::Want::Seats(labels)) | Self::Release(super::Want::Seats(labels)) => {
                labels.len()
            }
            _ => 0,
        }
    }
}

/// Units to put on sale.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Supply {
    /// So many, all alike.
    Count(u64),
    /// Named seats.
    Seats(SeatMap),
}

/// Why a stock request changed nothing.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "each message is its variant's documentation")]
pub enum StockError {
    #[error("this device's role may not change stock: use one enrolled as an operator")]
    NotAnOperator,
    #[error("the cluster has no scope named {0}")]
    UnknownScope(Scope),
    #[error("the request is too large: split it")]
    TooLarge,
    #[error("{reason}")]
    Change { index: usize, reason: String },
    /// Has the seam for each change. The library goes there by itself if they are all the same.
    #[error(
        "these items are kept by different seams, so they cannot change together: send one request for each"
    )]
    KeptElsewhere(Vec<Scope>),
    #[error("this idempotency key was used for other changes to stock: give each request its own")]
    KeyReused,
    /// A sale of units that it would release or add may be waiting. Its key is not used up. Since format 35.
    #[error("{0}")]
    NotYet(String),
}
