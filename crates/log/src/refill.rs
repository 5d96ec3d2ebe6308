//! Refilling a log that lacks batches which its state includes.
//!
//! The state has a [copy](Copies) of every such batch above the floor, so the log takes those back, and its peers get them
//! from it as usual. So whatever any state has merged reaches every server, however many logs have lost it.
//!
//! The rest are below the floor, and nobody needs them. A peer may still supply them. If none does, the log skips them.

use std::collections::VecDeque;
use std::sync::Arc;

use seamline_core::{Moment, codec, fail_point};
use seamline_store::disk::Result;
use seamline_store::{Copies, Frontier};

use super::{Batch, Lanes};
use crate::Context;

/// For how many timeouts the log must have come no nearer to the state. A peer may be about to hold a batch that was stranded.
const LOSS_TIMEOUTS: u32 = 3;

pub(super) struct Refill {
    copies: Copies,
    /// What is left of the step that was read last.
    step: VecDeque<Arc<Batch>>,
    /// How much of the state the log has, and since when.
    reached: (Frontier, Moment),
    /// Whether it still waits for peers to supply what the state has no copy of.
    is_patient: bool,
}

impl Refill {
    pub fn new(copies: Copies, now: Moment) -> Self {
        Self { copies, step: VecDeque::new(), reached: (Frontier::default(), now), is_patient: true }
    }

    fn next_batch(&mut self) -> Result<Option<Arc<Batch>>> {
        if self.step.is_empty() {
            self.step = self.copies.next_step()?.unwrap_or_default().into();
        }
        Ok(self.step.pop_front())
    }
}

impl Lanes {
    /// Stops waiting for peers, once the log has long come no nearer to the state. Call it at every tick.
    pub(super) fn watch_refill(&mut self, context: &Context) {
        let Some(refill) = &mut self.refill else { return };
        let reached = self.log.held().meet(context.state.frontier());
        if refill.reached.0 != reached {
            refill.reached = (reached, context.now);
        }
        refill.is_patient &= context.now - refill.reached.1 < LOSS_TIMEOUTS * self.peers.timeout()
            || fail_point!("lost-batch-never-skipped");
    }

    /// Goes through a page of the state's copies. Returns whether there is more to do at once.
    pub(super) fn take_back_copies(&mut self, context: &mut Context) -> Result<bool> {
        let applied = context.state.frontier();
        let Some(mut refill) = self.refill.take().filter(|_| !self.log.held().covers(applied)) else {
            return Ok(false);
        };
        let mut bytes = 0;
        while bytes < self.tuning.page_bytes {
            let Some(batch) = refill.next_batch()? else {
                if !refill.is_patient {
                    self.give_up(&self.log.last_missing(applied), context)?;
                }
                break;
            };
            // The log holds every earlier copy, so the state has none of the causes that it lacks.
            if !refill.is_patient && !self.log.held().includes(batch.position) {
                self.give_up(&Frontier::from_iter(batch.causes()).meet(applied), context)?;
            }
            if batch.follows(self.log.held()) {
                self.append(&batch, context)?;
            } else if !self.log.held().includes(batch.position) {
                refill.step.push_front(batch);
                break;
            }
            bytes += codec::encoded_len(&batch);
        }
        self.refill = Some(refill);
        Ok(bytes > 0)
    }

    fn give_up(&mut self, lost: &Frontier, context: &mut Context) -> Result<()> {
        let held = self.log.held();
        let count: u64 = lost.beyond(held).map(|last| last.number - held.number(last.lane)).sum();
        if count > 0 {
            tracing::error!(?lost, "no log has these batches, so this server goes on from its state");
            context.output.counters.lost_batches += count;
        }
        self.skip_to(lost)
    }
}
