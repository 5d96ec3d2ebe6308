//! What a seam decides: pure functions from a scope's rows and some requests to a group of edits.
//!
//! Nothing here knows of Raft or of servers. A [`Book`] is the rows as the leader sees them, and a [`Draft`]
//! is the decision being written.

#![allow(
    missing_docs,
    reason = "only the server uses this crate, so an item that explains itself needs no comment"
)]

mod audit;
mod audit_turns;
mod availability;
mod backfill;
mod balance;
mod book;
mod cancellations;
mod census;
mod claims;
mod dealing;
mod debts;
mod decrees;
mod detours;
#[cfg(test)]
mod forced_tests;
mod frozen;
mod items;
mod keepers;
mod late_sales;
mod leases;
mod level;
mod loan_counts;
mod lost_decisions;
mod lost_grants;
mod lost_seats;
mod recalls;
mod recount;
mod refunds;
mod releases;
mod retold_sales;
mod returns;
mod rival_additions;
mod rival_stock;
mod rows;
mod scan_debts;
mod scatter;
mod seating;
mod sharing;
#[cfg(test)]
mod sharing_tests;
#[cfg(test)]
mod slice_tests;
mod slices;
mod soundness;
mod spares;
mod stock;
mod switches;
mod tally;
#[cfg(test)]
mod tests;
mod twice_lists;
mod unbooked;
mod unbooked_sales;
mod unlimited;
mod unrest;

pub use availability::{Availability, Verdict, check_claim, check_top_up};
pub use backfill::Backfill;
pub use book::{Book, Draft, decided_value};
pub use claims::{Claimant, Outcome};
pub use decrees::{Decree, Guard};
pub use leases::{has_silenced_rivals, leased_items};
pub use lost_seats::awaited_item;
pub use rows::{MemoryCut, Rows};
pub use seating::{Seating, Seatings};
pub use sharing::Shared;
pub use soundness::Booked;
