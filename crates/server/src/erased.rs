//! Keeping erased values out of the copies of batches that only traffic would replace.

use seamline_core::Scope;
use seamline_core::erasure::TALLY_KEY;
use seamline_log::Batch;
use seamline_seam::Seams;
use seamline_store::disk::Result;
use seamline_store::{Frontier, State};

/// Only a lull replaces the stored tail, so that could keep an erased value for good. Nobody needs a batch that is below the
/// floor. Call this in every tick, before any checkpoint begins.
pub(crate) fn prune(floor: &Frontier, root: Scope, state: &mut State, seams: &mut Seams) -> Result<()> {
    let tally = state.row(root, TALLY_KEY)?.count;
    if tally == 0 {
        return Ok(());
    }
    if state.reclaim_below(floor, tally)? {
        seams.rewrite_log();
    }
    let mut tail: Vec<Batch> = state.log_tail()?;
    let is_spare = |batch: &mut Batch| floor.includes(batch.position) && !batch.contents.body.is_empty();
    if tail.extract_if(.., is_spare).count() > 0 { state.store_log_tail(&tail) } else { Ok(()) }
}
