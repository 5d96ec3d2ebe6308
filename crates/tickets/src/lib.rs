//! Ticketing, as an ordinary app: nothing here uses more than the device library's public API.
//!
//! ```no_run
//! use seamline_device::{Device, Need};
//! use seamline_tickets::{Answer, Money, Offer, Sale, Till};
//!
//! # async fn example(device: Device) -> Result<(), Box<dyn std::error::Error>> {
//! let seat = Offer::new(Need::seats(device.home(), "arena", ["14C"]), Money(4500));
//! let till = Till::new(device);
//! match till.sell(Sale::new("leeds/friday/north/17".parse()?, [seat])).await? {
//!     Answer::Confirmed(receipt) => println!("{} pence for {}", receipt.total().0, receipt.sale),
//!     other => println!("no sale: {other:?}"),
//! }
//! # Ok(()) }
//! ```
//!
//! A [`Till`] sells, refunds, upgrades and signs [`Code`]s, and a [`Gate`] scans them. They meet
//! in four books of rows. `docs/tickets.md` has the keys, and the result of every race.

pub mod archive;
mod books;
mod catalog;
mod code;
mod crowd;
mod customers;
mod dates;
mod erase;
mod error;
mod gate;
mod later_rows;
mod lost;
mod marks;
mod memory;
mod money;
mod name;
mod open;
mod order_of_calls;
mod party;
mod payments;
mod recall;
mod reprints;
mod reserve;
mod roster;
mod sale;
mod scanners;
mod scribe;
mod search;
mod standing;
mod tables;
mod takings;
mod till;
mod transfer;
mod turns;
mod upgrade;
mod void;

pub use books::{
    Account, Admission, Books, Broken, Charge, Customer, Ending, Endings, GateList, Landmark, Line, Listed,
    News, Newsreader, Order, Paid, Parts, Payment, Purchase, Sample, Scan, Share, Sold, State, Taken, Ticket,
    Trust, Unlimited, Verdict, rows_around_line,
};
pub use catalog::{Catalog, Listing, Seat, SeatState, Shelved};
pub use code::{BadCode, Code, Pass, sale_of_code};
pub use customers::OrdersByCustomer;
pub use erase::{
    Erased, Namesakes, has_note, has_order, is_declined, may_be_erased, sale_meant, sale_naming,
};
pub use error::Error;
pub use gate::{Direction, Entered, Gate, Scanned};
pub use lost::lost_sales;
pub use money::{Amounts, Money};
pub use name::{InvalidName, Name, SaleName, TAG_BYTES};
pub use open::OpenOrder;
pub use order_of_calls::{CallOrder, Subject, before_acting, querying};
pub use payments::{
    Breakdown, Corrected, Correction, Currency, PaymentError, Tax, TaxRate, Tender, Tendered,
};
pub use reserve::{Confirmation, Reservation};
pub use roster::Roster;
pub use sale::{Answer, Offer, Receipt, Refund, Sale, Settled, Upgrade};
pub use scribe::Scribe;
pub use search::{Found, Search};
pub use standing::Doubt;
pub use tables::{BookTables, LineSummary, OrderPage, OrderSummary, Orders, TabledBook};
pub use takings::{Drawer, Sum, Takings};
pub use till::{ORDERS_INTERVAL, Till};
pub use transfer::Transfer;

/// What a server works out for tills, so that takings and searches need not fetch a whole book.
pub const SUMMARIES: [seamline_core::summary::Summary; 4] =
    [takings::TAKINGS, takings::TAKINGS_OF_FORMAT_35, search::CUSTOMERS, recall::SALES_OF_TILL];
