//! The four books that a sale is written in, and how each is read back.
//!
//! Only two things ever happen to a line: it is sold, and it ends. Each deed is its own row, under a key that ends in a
//! stamp of the device that did it, and a reader just collects the rows that exist. So no two groups write one key,
//! and no merge has a loser.
//!
//! A reader ignores keys that it doesn't know, so a later release can add kinds of rows. `row` says how it can add fields.

mod audit;
pub(crate) mod crossings;
mod exits;
mod gate;
pub(crate) mod hints;
mod key;
mod labels;
mod ledger;
mod line;
mod lineage;
mod news;
mod newsreader;
mod old_codes;
mod order;
mod pages;
mod parts;
mod people;
pub(crate) mod row;
mod shares;
mod transfers;
pub(crate) mod write;

pub use audit::{Listed, Sold, rows_around_line};
pub use gate::{Admission, Scan, Ticket, Trust, Verdict};
pub(crate) use gate::{Reading, ScanRow, valid};
pub(crate) use key::{BOOK_PREFIXES, Book, Slot, parse, rows_of_sale};
pub use key::{Books, GateList, Landmark, Sample};
pub(crate) use labels::shortened as shortened_label;
pub use ledger::{Account, Paid, Payment};
pub(crate) use ledger::{PaymentRow, payment_of_day, writer_of};
pub use line::{Ending, Endings, Line};
pub(crate) use line::{EntriesSeen, heads_of, places_of_upgrade};
pub use news::News;
pub use newsreader::Newsreader;
pub(crate) use order::{CUSTOMER_BYTES_MAX, Intent, OrderRow, Terms};
pub use order::{Customer, Order, Purchase, State, Unlimited};
pub use pages::Broken;
pub use parts::{Parts, Taken};
pub(crate) use people::Details;
pub(crate) use shares::Pricing;
pub(crate) use shares::SharedPrices;
pub use shares::{Charge, Share};
pub(crate) use transfers::holder_in;
