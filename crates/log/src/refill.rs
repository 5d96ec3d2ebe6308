//! Refilling a log that lacks batches which its state includes.
//!
//! The state has a [copy](Copies) of every such batch above the floor, so the log takes those back, and its peers get them
//! from it as usual. So whatever any state has merged reaches every server, however many logs have lost it.
//!
//! What is below the floor has no copy, and nobody needs it. A peer may still supply it. If none does, the log skips it.
//!
//! A state may lack the copy of a batch above the floor: in format 34, only a [chained](super::chain) batch's own site kept one.
//! This server may have acknowledged that batch, and to skip it is to claim it. So the log skips it only once every peer has
//! been in touch for a while, and none has it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use seamline_core::{LaneId, Moment, ServerId, codec, fail_point};
use seamline_store::disk::Result;
use seamline_store::{Copies, Frontier};

use super::chain::{Piece, continued_by, with_lead_in};
use super::{Batch, Lanes};
use crate::Context;

/// For how many timeouts the log must have come no nearer to the state. A peer may be about to hold a batch that was stranded.
const LOSS_TIMEOUTS: u32 = 3;
/// The same for a batch of which only other servers have copies. They may have that wait before them.
pub(super) const COPY_TIMEOUTS: u32 = 3 * LOSS_TIMEOUTS;

pub(super) struct Refill {
    copies: Copies,
    /// What is left of the step that was read last.
    step: VecDeque<Arc<Batch>>,
    has_read_all: bool,
    /// The last chain of each lane among the copies so far. The log may skip to the floor, which lies within one.
    chains: BTreeMap<LaneId, Vec<Arc<Batch>>>,
    /// How much of the state the log has, and since when.
    reached: (Frontier, Moment),
    /// When a peer was last silent, or had a batch that the log lacks and the state includes.
    hoped_at: Moment,
    /// The peers that claim such batches, and have answered that their logs do not have them.
    unable: BTreeSet<ServerId>,
    /// As far as this, it no longer waits for peers to supply what the state has no copy of.
    despaired: Frontier,
}

impl Refill {
    pub fn new(copies: Copies, now: Moment) -> Self {
        let (step, has_read_all, chains, unable, despaired) = Default::default();
        let reached = (Frontier::default(), now);
        Self { copies, step, has_read_all, chains, reached, hoped_at: now, unable, despaired }
    }

    fn next_batch(&mut self) -> Result<Option<Arc<Batch>>> {
        if self.step.is_empty() {
            self.step = self.copies.next_step()?.unwrap_or_default().into();
        }
        self.has_read_all = self.step.is_empty();
        Ok(self.step.pop_front())
    }

    pub fn has_read_all(&self) -> bool {
        self.has_read_all
    }

    /// Notes a copy that the log holds, or has skipped.
    fn pass(&mut self, batch: Arc<Batch>) {
        if Piece::of(&batch).is_some_and(|piece| piece.gap.is_none()) {
            self.chains.insert(batch.position.lane, vec![batch]);
        } else if self.lead_in(&batch).is_some() {
            self.chains.entry(batch.position.lane).or_default().push(batch);
        }
    }

    fn lead_in(&self, link: &Batch) -> Option<&Vec<Arc<Batch>>> {
        let chain = self.chains.get(&link.position.lane)?;
        (chain.last()?.position.number == continued_by(link)?).then_some(chain)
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
        let may_supply = |peer: ServerId| match self.peers.held_by(peer, context.now) {
            None => true,
            Some(held) => {
                !self.log.held().covers(&held.meet(context.state.frontier()))
                    && !refill.unable.contains(&peer)
            }
        };
        if context.peers().into_iter().any(may_supply) && !fail_point!("batch-is-given-up-unasked") {
            refill.hoped_at = context.now;
        }
        let has_waited = |since: Moment, timeouts: u32| {
            context.now - since >= timeouts * self.peers.timeout() && !fail_point!("lost-batch-never-skipped")
        };
        let timeouts_above_floor = if context.is_chained() { COPY_TIMEOUTS } else { LOSS_TIMEOUTS };
        if has_waited(refill.reached.1.max(refill.hoped_at), timeouts_above_floor) {
            refill.despaired.extend(context.state.frontier().positions());
        } else if has_waited(refill.reached.1, LOSS_TIMEOUTS) {
            refill.despaired.extend(self.floor.meet(context.state.frontier()).positions());
        }
    }

    /// Notes that a peer can neither supply what the log lacks, nor let it skip that.
    pub(super) fn note_unable(&mut self, peer: ServerId) {
        if let Some(refill) = &mut self.refill {
            refill.unable.insert(peer);
        }
    }

    /// Appends a batch from elsewhere on this disk, as a head if need be. Returns whether the log now holds it.
    pub(super) fn take_back(&mut self, batch: &Arc<Batch>, context: &Context) -> Result<bool> {
        if !self.append_if_admitted(batch, context)?
            && batch.follows(self.log.held())
            && let Some(lead_in) = self.refill.as_ref().and_then(|refill| refill.lead_in(batch))
        {
            self.append_if_admitted(&with_lead_in(lead_in, batch), context)?;
        }
        Ok(self.log.held().includes(batch.position))
    }

    /// Goes through a page of the state's copies. Returns whether there is more to do at once.
    pub(super) fn take_back_copies(&mut self, context: &mut Context) -> Result<bool> {
        self.refill
            .take_if(|_| self.log.held().covers(context.state.frontier()) && !self.tail.has_recovered());
        let Some(despaired) = self.refill.as_ref().map(|refill| refill.despaired.clone()) else {
            return Ok(false);
        };
        let mut bytes = 0;
        while bytes < self.tuning.page_bytes {
            let Some(batch) = self.refilling().next_batch()? else {
                let lost = self.log.last_missing(&despaired);
                self.give_up(&lost, context)?;
                return Ok(bytes > 0 || lost != Frontier::default());
            };
            // The log holds every earlier copy, so the state has none of the causes that it lacks.
            if !self.log.held().includes(batch.position) {
                self.give_up(&Frontier::from_iter(batch.causes()).meet(&despaired), context)?;
            }
            if !self.take_back(&batch, context)? {
                if !despaired.includes(batch.position) {
                    self.refilling().step.push_front(batch);
                    break;
                }
                // It is a link, and the copies begin after its head.
                self.give_up(&Frontier::from_iter([batch.position]), context)?;
            }
            bytes += codec::encoded_len(&batch);
            self.refilling().pass(batch);
        }
        Ok(bytes > 0)
    }

    fn refilling(&mut self) -> &mut Refill {
        self.refill.as_mut().expect("a refill ends only between pages")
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
