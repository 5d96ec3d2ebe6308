//! What a device shows: the last cut of its shapes, with its own later groups laid on top.
//!
//! [`ViewState`] owns all of it. A [`View`] borrows that state, to read it at one instant.
//!
//! A power cut can undo a group until it is saved, so until then it is shown to nobody. It lies in an overlay of its own,
//! which only transactions and the wallet read, and whatever comes of a transaction waits for all that it could see.

mod detached;
mod finite;
mod overlay;
mod queries;
mod read;
mod shapes;
mod state;
mod transaction;

pub use detached::DetachedRows;
use overlay::Overlay;
pub use queries::{Changes, QueryId, QueryStep};
pub use read::View;
pub(crate) use shapes::Shapes;
pub(crate) use state::ViewState;
pub use transaction::Transaction;

use crate::{Entry, Kind};

/// A row's scope and key.
type Place = (seamline_core::Scope, String);
