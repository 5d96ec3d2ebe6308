//! The four books that a sale is written in, and how each is read back.
//!
//! Only two things ever happen to a line: it is sold, and it ends. Each deed is its own row, under a key that ends in a
//! stamp of the device that did it, and a reader just collects the rows that exist. So no two groups write one key,
//! and no merge has a loser.
//!
//! A reader ignores keys that it doesn't know, and whatever follows the fields that it does know. So a later release can
//! add kinds of rows, and add fields at the *end* of a row.

mod gate;
mod key;
mod ledger;
mod news;
mod order;
mod pages;
mod parts;
pub(crate) mod write;

pub(crate) use gate::ScanRow;
pub use gate::{Admission, Scan, Ticket, Verdict};
pub(crate) use key::{Book, Slot, parse};
pub use key::{Books, GateList, Landmark, Sample};
pub use ledger::{Account, Payment};
pub use news::News;
pub(crate) use order::{CUSTOMER_BYTES_MAX, Intent, OrderRow, Terms};
pub use order::{Customer, Order, Purchase, State};
pub use pages::{Broken, Line};
pub use parts::{Parts, Taken};
