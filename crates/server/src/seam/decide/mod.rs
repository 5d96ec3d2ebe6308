//! What a seam decides: pure functions from a scope's rows and some requests to a group of edits.
//!
//! Nothing here knows of Raft or of servers. A [`Book`] is the rows as the leader sees them, and a [`Draft`]
//! is the decision being written.

mod audit;
mod book;
mod cancellations;
mod claims;
mod dealing;
mod decrees;
mod frozen;
mod last_units;
mod loan_counts;
mod policy;
mod recalls;
mod refunds;
mod returns;
mod rows;
mod seating;
#[cfg(test)]
mod slice_tests;
mod slices;
mod soundness;
mod stock;
#[cfg(test)]
mod tests;
mod verdict;

pub(crate) use book::decided_value;
pub use book::{Book, Draft};
pub use claims::{Claimant, Outcome};
pub use decrees::{Decree, Guard};
pub use rows::{MemoryCut, Rows};
pub(crate) use seating::Seatings;
pub(crate) use soundness::Booked;
pub(crate) use verdict::{Shelf, Verdict, check_claim};
