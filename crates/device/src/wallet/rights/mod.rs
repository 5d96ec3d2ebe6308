//! What the wallet holds, what it asks for, and who is waiting. All in memory, and all
//! rebuilt from the view after a restart, so that a refusal touches no disk.

mod claimed;
mod claims;
mod demand;
mod holdings;
mod leases;
mod leftovers;
mod need;
mod shortages;
mod till;
mod top_ups;

pub(super) use claimed::Claimed;
pub(super) use claims::RESEND_INTERVAL;
pub use demand::{Expect, Forecast};
pub(crate) use demand::{Forecasts, Marks};
pub use holdings::Holding;
pub(crate) use holdings::Holdings;
pub(crate) use leases::{Clocks, Leases};
pub(crate) use need::Unsearchable;
pub use need::{Need, Refused, Spends};
pub(crate) use shortages::Shortages;
pub use till::BasketId;
pub(crate) use till::{Purpose, Till, may_take_any};

/// An item's scope and name.
pub(crate) type ItemId = (seamline_core::Scope, String);
