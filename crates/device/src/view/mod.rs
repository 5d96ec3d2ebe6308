//! What a device shows: the last cut of its shapes, with its own later groups laid on top.
//!
//! [`ViewState`] owns all of it. A [`View`] borrows that state, to read it at one instant.
//!
//! There are two such views. Transactions and the wallet read the *latest*, which has every cut and group that is written.
//! Reads and live queries get the one that is *shown*: the latest as it was when the last successful sync began. A power cut
//! therefore takes back nothing that was shown. Whatever comes of a transaction waits until all that it read is synced.

mod blank;
mod detached;
mod finite;
mod memory;
mod memos;
mod overlay;
mod owners;
mod queries;
mod read;
mod shapes;
mod state;
mod transaction;
mod unsynced;

pub use detached::DetachedRows;
pub(crate) use memory::Memory;
pub(crate) use memos::{MemoOwner, MemoSweep};
use overlay::Overlay;
pub(crate) use owners::Owners;
pub use queries::{Changes, QueryId, QueryStep};
use read::Sight;
pub use read::View;
pub(crate) use shapes::Shapes;
pub(crate) use state::{Applied, ViewState};
pub use transaction::Transaction;
use unsynced::Unsynced;

use crate::{Entry, Kind};

/// A row's scope and key.
pub(crate) type Place = (seamline_core::Scope, String);
