//! A server's rows.
//!
//! [`State`] merges groups into rows, and is always at a cut. It reaches its disk through the traits in [`disk`].
//! `storage` implements those traits with RocksDB and plain files, and the simulator implements them in memory.
//! [`Records`] is the checksummed file format that the lanes' log and the seams' log share.

#![allow(
    missing_docs,
    reason = "only the server uses this crate, so an item that explains itself needs no comment"
)]

mod changes;
mod crew;
pub mod disk;
mod frontier;
mod records;
mod state;
#[cfg(feature = "rocksdb")]
pub mod storage;

pub use crew::{Crew, Shift, Task};
pub use frontier::Frontier;
pub use records::{Place, Records, Spot, Unchecked};
pub use state::{
    Absence, Applied, Blanker, Copies, DOUBTED_KEY, Digest, EncodedRows, Entries, Fingerprinter, MENDED_KEY,
    Meter, PARKED_PREFIX, PART_EDITS, Readiness, Recount, Remarks, ScopeSnapshot, ScopeStatus, Stamp, State,
    Step, StoredRow, Surcharge, Sweep, UNWATCHABLE_PREFIXES, Unread, late_marker, may_be_lost,
    with_late_sales, write_off,
};
