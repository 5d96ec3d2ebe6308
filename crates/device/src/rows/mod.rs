//! What a device shows: the last cut of its shapes, with its own later groups laid on top.

mod detached;
mod entry;
mod overlay;
mod queries;
mod shapes;
mod transaction;
mod view;

pub(crate) use detached::DetachedReads;
pub use detached::DetachedRows;
pub use entry::{Entry, Kind};
pub(crate) use overlay::Overlay;
pub(crate) use queries::Queries;
pub use queries::{Changes, QueryId, QueryStep};
pub(crate) use shapes::Shapes;
pub use transaction::Transaction;
pub use view::View;

/// A row's scope and key.
pub(crate) type Place = (seamline_core::Scope, String);
