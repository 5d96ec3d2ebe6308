//! The thin shell that does the I/O for a [`crate::Replica`], and the handle that apps use.
#![allow(clippy::disallowed_methods, reason = "this is where real clocks, threads and randomness come in")]

mod chores;
mod clock_reports;
mod connections;
mod crowds;
mod device;
mod doubt;
mod driver;
mod files;
mod former;
mod held;
mod hints;
mod index;
mod liaison;
mod limited;
mod listings;
mod live;
mod lookout;
mod memory;
mod memos;
mod moving;
mod open;
mod past_hints;
mod patience;
mod pieces;
mod reads_under_way;
mod receipts;
mod recheck;
mod reservations;
mod rest;
mod shared;
mod stock;
mod stopwatch;
mod summaries;
mod untold;

pub use device::{Commit, Device, Fetched};
pub use index::Index;
pub use limited::{Basket, Outcome};
pub use live::{LiveQuery, Part};
pub use lookout::Lookout;
pub use open::{Options, Salvage};
pub use reads_under_way::ReadsUnderWay;
pub use stock::StockChanges;
