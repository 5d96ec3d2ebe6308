//! A server's side of its devices.
//!
//! `credit` says when a device's message is acted on, `sessions` takes devices' groups and gives them receipts, `cuts`
//! sends each device the rows that it watches, and `access` says what each device may do.

#![allow(
    missing_docs,
    reason = "only the server uses this crate, so an item that explains itself needs no comment"
)]

mod access;
mod credit;
mod cuts;
mod outbox;
mod sessions;

pub use access::{
    Acknowledgement, DeviceAnswer, DeviceCall, DeviceRefusal, Hearing, Holders, ListedRun, Presented,
    Provenance, QuarantinedRun, Released, SaleSearch, Sighting, Unsold, has_quarantine, is_tag_taken,
    may_be_used, may_enrol,
};
pub use credit::SlowedDevice;
pub use cuts::{ReadMessage, SummaryJob, SummaryJobs, read_page, read_page_in, read_page_of};
pub use sessions::{
    CanvassMessage, Contact, Incoming, Legs, Peers, Presence, Referral, Sessions, Span, TimingSlot,
    WrongClock, is_in_a_hurry,
};
