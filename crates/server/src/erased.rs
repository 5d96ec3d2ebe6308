//! Keeping erased values out of the copies of batches that only traffic would replace.

use std::time::Duration;

use seamline_cluster::Current;
use seamline_control::Retention;
use seamline_core::erasure::TALLY_KEY;
use seamline_core::{Edit, Moment, Op, Position, Scope};
use seamline_log::{Batch, LogLink};
use seamline_seam::Seams;
use seamline_store::disk::Result;
use seamline_store::{Frontier, State};

/// Some eight groups let the floor rise, so this allows that at every checkpoint.
const FILLER_INTERVAL: Duration = Duration::from_secs(1);

/// Makes the traffic that a quiet cluster lacks, without which the floor stays below an erasure, and no log is pruned.
#[derive(Default)]
pub(crate) struct Filler {
    due_at: Moment,
    /// The cut of an erasure, and one from after the checkpoint that had it. The state's copies of batches leave a file at a time,
    /// so the floor must pass the second.
    flushed: Option<(Position, Position)>,
}

impl Filler {
    /// An edit that changes nothing, for as long as a rise of the floor would take erased values off this disk.
    pub fn edit(&mut self, log: &LogLink, retention: &Retention, current: &Current) -> Result<Option<Edit>> {
        if current.now < self.due_at {
            return Ok(None);
        }
        self.due_at = current.now + FILLER_INTERVAL;
        let Some(erased_at) = current.state.cut_of_last_erasure()? else { return Ok(None) };
        let is_in_log = log.base().is_some_and(|base| !base.includes(erased_at));
        self.flushed.take_if(|(of, _)| *of != erased_at);
        if self.flushed.is_none() && retention.checkpoint().frontier.includes(erased_at) {
            self.flushed = current.state.position().map(|cut| (erased_at, cut));
        }
        let is_in_copies = self.flushed.is_none_or(|(_, cut)| !retention.floor().frontier.includes(cut));
        let is_wanted = is_in_copies || (is_in_log && !retention.is_log_kept_for_backup);
        let can_rise =
            current.topology.servers.keys().all(|&it| it == current.me || log.is_present(it, current.now));
        let edit = Edit { scope: current.topology.root, key: TALLY_KEY.into(), op: Op::Add(0) };
        Ok((is_wanted && can_rise).then_some(edit))
    }
}

/// Only a lull replaces the stored tail, so that could keep an erased value for good. Nobody needs a batch that is below the
/// floor. Call this in every tick, before any checkpoint begins.
pub(crate) fn prune(floor: &Frontier, root: Scope, state: &mut State, seams: &mut Seams) -> Result<()> {
    let tally = state.row(root, TALLY_KEY)?.count;
    if tally == 0 {
        return Ok(());
    }
    state.note_tally(tally)?;
    if state.reclaim_below(floor, tally)? {
        seams.rewrite_log();
    }
    let mut tail: Vec<Batch> = state.log_tail()?;
    let is_spare = |batch: &mut Batch| floor.includes(batch.position) && !batch.contents.body.is_empty();
    if tail.extract_if(.., is_spare).count() > 0 { state.store_log_tail(&tail) } else { Ok(()) }
}
