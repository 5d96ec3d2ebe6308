//! The tail: the last batches of a quiet cluster, which few states include, if any.
//!
//! An empty batch of another lane is no reason to seal, so each server's last batch stays outside its peers' cuts. Yet
//! a device may have been shown that cut, and can go on only at a server that has it. And servers checkpoint at different
//! times, so a crash can leave a batch in one state alone. No peer could copy that state if it hosts other scopes.
//!
//! If every log lost such a batch, that device or those peers would wait for ever. So the state stores the tail too, and a
//! log that has lost those batches takes them back from there. They are the very batches that it once held.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use seamline_core::{Moment, fail_point};
use seamline_store::Frontier;
use seamline_store::disk::Result;

use super::{Batch, Lanes};
use crate::Context;

/// Room for a few decrees, and for the empty batch with which every server answers each.
const BATCHES_MAX: usize = 128;
const BODY_BYTES_MAX: usize = 32 << 10;
/// Steps take the tail along only for [`BATCHES_MAX`] batches after a pause this long, so a busy server never pays for it.
const PAUSE_MIN: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Tail {
    /// What the state had stored at the start, and the log has yet to hold. In log order.
    recovered: VecDeque<Arc<Batch>>,
    /// The end of the log, and the size of its groups.
    latest: VecDeque<Arc<Batch>>,
    body_bytes: usize,
    appended_at: Moment,
    batches_since_pause: usize,
    /// Whether the log has grown since the last tick, and since the tail of a lull was last sent.
    has_grown: bool,
    is_unsent: bool,
}

impl Tail {
    /// Takes what the state had stored, once the log has been read as far as `held`.
    pub fn on_opened(&mut self, stored: Vec<Arc<Batch>>, held: &Frontier) {
        self.recovered = stored.into_iter().filter(|batch| !held.includes(batch.position)).collect();
        self.batches_since_pause = 0;
    }

    pub fn on_appended(&mut self, batch: &Arc<Batch>, now: Moment) {
        if now - std::mem::replace(&mut self.appended_at, now) >= PAUSE_MIN {
            self.batches_since_pause = 0;
        }
        self.batches_since_pause += 1;
        (self.has_grown, self.is_unsent) = (true, true);
        self.body_bytes += batch.contents.body.len();
        self.latest.push_back(batch.clone());
        while (self.latest.len() > BATCHES_MAX || self.body_bytes > BODY_BYTES_MAX)
            && let Some(oldest) = self.latest.pop_front()
        {
            self.body_bytes -= oldest.contents.body.len();
        }
    }

    /// The tail to store ahead of the next step, so that no crash leaves a state with the step and without its batches.
    pub fn for_step(&self) -> Option<Vec<Arc<Batch>>> {
        self.to_store().filter(|_| self.batches_since_pause <= BATCHES_MAX)
    }

    /// None while it would replace batches that the log has yet to take back.
    fn to_store(&self) -> Option<Vec<Arc<Batch>>> {
        let is_kept = |batch: &&Arc<Batch>| batch.contents.groups == 0 || !fail_point!("tail-has-no-groups");
        self.recovered.is_empty().then(|| self.latest.iter().filter(is_kept).cloned().collect())
    }

    /// What the recovered batches come after, apart from each other.
    fn outside_causes(&self) -> Frontier {
        let (mut inside, mut outside) = (Frontier::default(), Frontier::default());
        for batch in &self.recovered {
            outside.extend(batch.causes().filter(|&cause| !inside.includes(cause)));
            inside.advance(batch.position);
        }
        outside
    }
}

impl Lanes {
    /// Appends what the log has lost of the stored tail, as far as it holds the causes.
    pub(super) fn recover_tail(&mut self, context: &Context) -> Result<()> {
        while let Some(batch) = self.tail.recovered.front().cloned() {
            if batch.follows(self.log.held()) {
                self.append(&batch, context)?;
            } else if !self.log.held().includes(batch.position) {
                break;
            }
            self.tail.recovered.pop_front();
        }
        Ok(())
    }

    /// Recovers the tail at once if a skip to `base` would pass over any of it. That would lose what may be the last copy,
    /// and cost this server its scopes if its state lacks those batches.
    pub(super) fn recover_tail_before(&mut self, base: &Frontier, context: &Context) -> Result<()> {
        if self.tail.recovered.iter().any(|batch| base.includes(batch.position)) {
            self.skip_to(&self.tail.outside_causes().meet(context.state.frontier()))?;
            self.recover_tail(context)?;
        }
        Ok(())
    }

    /// The tail, once, when the log has stood still since the last tick and ends in batches that no step will bring.
    pub(super) fn take_tail_of_lull(&mut self) -> Option<Vec<Arc<Batch>>> {
        let is_due = !std::mem::take(&mut self.tail.has_grown) && self.tail.is_unsent && self.own.has_tail();
        is_due.then(|| self.tail.to_store()).flatten().inspect(|_| self.tail.is_unsent = false)
    }
}
