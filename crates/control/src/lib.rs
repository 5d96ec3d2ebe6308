//! The work that keeps a cluster whole, beside the path of a sale.
//!
//! `placement` changes which servers host which scopes, `retention` prunes the log and copies scopes between servers, and
//! `backup` copies the whole cluster and restores it.

#![allow(
    missing_docs,
    reason = "only the server uses this crate, so an item that explains itself needs no comment"
)]

mod backup;
mod bulk;
mod placement;
mod retention;

pub use backup::{
    Backup, BackupAnswer, BackupError, BackupRequest, BackupStep, Backups, Course, Extent, GroupsPage,
    Heritage, Irreplaceable, Label, NotedChange, OperatorChange, Partial, Piece, Reach, Records, RowsPage,
    Shortfall, Stage, Survey, genesis, keep_own_scopes, list,
};
#[cfg(feature = "rocksdb")]
pub use backup::{Packed, Scratch, Writer, verify_backup};
pub use bulk::{BulkJob, BulkResult};
pub use placement::{
    Order, OrderRefusal, Overview, PlacementMessage, Placing, Standing, Start, Verdict, has_news,
};
pub use retention::{CopyMessage, Retention};
