//! The tail: the last batches of a quiet cluster, which no other state would ever include.
//!
//! An empty batch of another lane is no reason to seal, so each server's last batch stays outside its peers' cuts. Yet
//! a device may have been shown that cut, and can go on only at a server that has it. If its own server's disk were lost
//! and the other logs damaged, no server ever would. So each checkpoint stores the tail beside the state, and a log that
//! has lost those batches takes them back from there. They are the very batches that it once held, and have no groups.

use std::collections::VecDeque;
use std::sync::Arc;

use seamline_store::Frontier;
use seamline_store::disk::Result;

use super::{Batch, Lanes};
use crate::Context;

/// A quiet cluster leaves a few for each server. With more, the store keeps the first.
const BATCHES_MAX: usize = 1024;

#[derive(Default)]
pub(super) struct Tail {
    /// What the state had stored at the start, and the log has yet to hold. In log order.
    recovered: VecDeque<Arc<Batch>>,
    /// What the log held at the last tick, and whether the store has been sent the tail of that.
    held: Frontier,
    is_sent: bool,
}

impl Tail {
    pub fn new(recovered: Vec<Arc<Batch>>) -> Self {
        Self { recovered: recovered.into(), ..Self::default() }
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

    /// Recovers the tail at once, if that is all that the state lacks of a peer's `base`. To skip those batches would cost
    /// this server its scopes.
    pub(super) fn recover_tail_through(&mut self, base: &Frontier, context: &Context) -> Result<()> {
        let state = context.state.frontier();
        let tail = self.tail.recovered.iter().map(|batch| batch.position);
        if !state.covers(base) && state.positions().chain(tail).collect::<Frontier>().covers(base) {
            self.skip_to(state)?;
            self.recover_tail(context)?;
        }
        Ok(())
    }

    /// The tail, once, when the log has stood still since the last tick. Its causes are in the steps sent so far.
    pub(super) fn take_tail(&mut self) -> Result<Option<Vec<Arc<Batch>>>> {
        if self.tail.held != *self.log.held() {
            self.tail.held.clone_from(self.log.held());
            self.tail.is_sent = false;
            return Ok(None);
        }
        let is_due = !self.tail.is_sent && self.tail.recovered.is_empty();
        let Some(positions) = is_due.then(|| self.own.tail()).flatten() else { return Ok(None) };
        self.tail.is_sent = true;
        positions.take(BATCHES_MAX).map(|position| self.log.read(position)).collect::<Result<_>>().map(Some)
    }
}
