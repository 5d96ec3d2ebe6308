//! An operator's changes to what there is to sell.

use serde::{Deserialize, Serialize};

use super::SeatMap;
use crate::Scope;
use crate::id::RequestId;

/// Changes to the items of one scope, made all together or not at all.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct StockRequest {
    /// Drawn at random. The seam remembers it, so that a retry adds stock once.
    pub id: RequestId,
    /// The scope.
    pub scope: Scope,
    /// The item that each change is to, and the change. An item's name has 1 to 128 bytes, and no spaces
    /// or control characters.
    pub changes: Vec<(String, StockChange)>,
    /// Only say whether the changes could be made.
    pub dry_run: bool,
}

/// One change to one item.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum StockChange {
    /// Creates the item. If it already exists with just this supply, nothing happens.
    Create(Supply),
    /// Adds units, of the kind that the item already has.
    Add(Supply),
    /// Takes free units off sale for good.
    Withdraw(super::Want),
    /// Puts units that a restore froze back on sale. The operator vouches that they were not sold.
    Release(super::Want),
    /// The same for all of the item's frozen units.
    ReleaseAll,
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
}
