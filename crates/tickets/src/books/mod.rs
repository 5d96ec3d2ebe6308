//! The four books that a sale is written in, and how each is read back.
//!
//! Only two things ever happen to a line: it is sold, and it ends. Each is its own row, under a key that
//! names the line, and a reader just collects the rows that exist. So devices that end one line concurrently
//! write the same rows, and devices that do different things write different rows. No merge has a loser.

mod gate;
mod key;
mod news;
mod order;
mod pages;
mod parts;
pub(crate) mod write;

pub(crate) use gate::ScanRow;
pub use gate::{Admission, Scan, Ticket, Verdict};
pub(crate) use key::{Book, Slot};
pub use key::{Books, GateList, Landmark, Sample};
pub use news::News;
pub(crate) use order::{CUSTOMER_BYTES_MAX, Intent, OrderRow};
pub use order::{Customer, Order, Purchase, State};
pub use pages::{Broken, Line};
pub use parts::{Account, Parts, Taken};
