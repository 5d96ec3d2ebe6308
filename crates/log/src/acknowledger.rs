//! The neighbour that acknowledges this server's batches, and what it holds.
//!
//! A peer takes a batch only after all its causes. So a batch that named a far batch which had not yet reached the
//! acknowledger would wait for that one, and its sales with it, although they have nothing to do with each other.
//! Batches with sales therefore name another lane's batch only once the acknowledger has said that it holds it. If it
//! goes on lacking one, it is sent it.
//!
//! No cause of a batch's own groups is ever put off. A group rests only on cuts of this server, and those are in the
//! past of the batch before.

use std::sync::Arc;

use seamline_core::ServerId;
use seamline_store::Frontier;
use seamline_store::disk::Result;

use super::own::Cause;
use super::{Batch, LaneMessage, Lanes};
use crate::Context;

/// A batch goes to all of a region's servers at once. One that the acknowledger lacks this many beats later was lost.
const OVERDUE_BEATS: u64 = 2;
/// An acknowledger that lacks more than this is catching up, and pulls what it needs.
const FORWARDED_BYTES_MAX: usize = 64 << 10;

/// The last peer that was the first to acknowledge a batch. It is asked to acknowledge the next.
pub(super) struct Acknowledger {
    pub server: ServerId,
    /// The number of that batch, and all that the peer then held.
    pub number: u64,
    pub held: Frontier,
}

impl Acknowledger {
    /// Whether a batch may name this cause now.
    pub fn allows(&self, cause: &Cause) -> bool {
        self.held.includes(cause.position)
            || cause.came_after.is_none_or(|number| number + OVERDUE_BEATS <= self.number)
    }
}

impl Lanes {
    /// Sends the acknowledger those of the latest batch's causes that it lacks. They must go ahead of that batch.
    pub(super) fn forward_causes(&self, to: &Acknowledger, context: &mut Context) -> Result<()> {
        let is_lacked = |cause: &&Cause| cause.came_after.is_some() && !to.held.includes(cause.position);
        let mut bytes = 0;
        for cause in self.own.latest_causes().iter().filter(is_lacked) {
            bytes += cause.bytes.max(size_of::<Batch>());
            if bytes > FORWARDED_BYTES_MAX {
                break;
            }
            let batch: Arc<Batch> = cause.batch.clone().map_or_else(|| self.log.read(cause.position), Ok)?;
            context.tell_peer(to.server, LaneMessage::Batch { batch, wants_ack: false });
        }
        Ok(())
    }
}
