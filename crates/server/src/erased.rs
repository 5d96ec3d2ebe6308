//! Keeping erased values out of what the state stores of the log.

use seamline_core::Scope;
use seamline_log::Batch;
use seamline_store::disk::Result;
use seamline_store::{Frontier, State};

/// Only a lull replaces the stored tail, so that could keep an erased value for good. Nobody needs a batch that is below the
/// floor. Call this in every tick, before any checkpoint begins.
pub(crate) fn prune_tail(floor: &Frontier, root: Scope, state: &mut State) -> Result<()> {
    if !state.reclaim_below(floor, root)? {
        return Ok(());
    }
    let mut tail: Vec<Batch> = state.log_tail()?;
    let is_spare = |batch: &mut Batch| floor.includes(batch.position) && !batch.contents.body.is_empty();
    if tail.extract_if(.., is_spare).count() > 0 { state.store_log_tail(&tail) } else { Ok(()) }
}
