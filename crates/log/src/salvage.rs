//! Going on from a damaged log.
//!
//! A peer supplies the batch that was lost, or the [state](super::refill) does, and the [stranded](super::stranded) ones follow it.
//!
//! A log may also begin beyond the floor that its server knows, as when that server's state is an old one. A server whose
//! state is further back must then copy its scopes, as if it were below the floor. But it has no floor's word that others have
//! them, so it checks that itself before it gives them up.

use std::collections::BTreeMap;

use seamline_core::{Moment, Scope, ServerId, codec, fail_point};
use seamline_store::Frontier;
use seamline_store::disk::{DiskError, Result, Volume};

use super::{Lanes, StoreSummary};
use crate::Context;

/// For how many timeouts a peer's offer counts. Each peer is asked again after one.
const OFFER_TIMEOUTS: u32 = 3;

/// For each scope, the state of the last peer that could supply it and not all the rest, and when that peer said so.
pub(super) type Offers = BTreeMap<Scope, (Frontier, Moment)>;

/// For how many timeouts no peer must have been of use, before that is an alarm.
const DEAD_END_TIMEOUTS: u32 = 10;

/// Where a peer's log begins, if this server can neither get there nor copy that peer's state, and when that is next an alarm.
pub(super) type DeadEnd = (Frontier, Moment);

impl Lanes {
    /// Raises an alarm, again and again, for as long as no other peer does better than one whose log begins at `base`.
    pub(super) fn note_dead_end(&mut self, base: &Frontier, context: &mut Context) {
        let is_at_hand = |last| context.state.frontier().includes(last) || self.log.held().includes(last);
        self.dead_end.take_if(|(base, _)| base.positions().all(is_at_hand));
        let next_at = context.now + DEAD_END_TIMEOUTS * self.peers.timeout();
        let (_, alarm_at) = self.dead_end.get_or_insert_with(|| (base.clone(), next_at));
        if *alarm_at <= context.now && !fail_point!("dead-end-is-silent") {
            *alarm_at = next_at;
            tracing::error!(
                "alarm: this server lacks batches that are in no log, and no peer's state can stand in for its own"
            );
            context.output.counters.dead_ends += 1;
        }
    }

    /// The damage that this start has found, if any. The state applies only what is synced, so no crash leaves it ahead.
    pub fn damage(&self, state: &StoreSummary) -> Option<DiskError> {
        let is_short = !self.log.held().covers(state.frontier());
        let shortfall = || DiskError::Damaged(Volume::Lanes, "it lacks batches that the state has".into());
        self.log.new_damage().or_else(|| is_short.then(shortfall))
    }

    /// Appends a page of the stranded batches whose causes have come. Returns whether there may be more.
    pub(super) fn append_stranded(&mut self, context: &Context) -> Result<bool> {
        let mut bytes = 0;
        while bytes < self.tuning.page_bytes
            && let Some(batch) = self.log.next_stranded()?
        {
            bytes += codec::encoded_len(&batch);
            self.append_if_admitted(&batch, context)?;
        }
        Ok(bytes > 0)
    }

    /// Whether the log may skip to `base` on the word of a peer's state. Each scope here must have a source.
    pub(super) fn may_skip_for(
        &mut self,
        peer: ServerId,
        base: &Frontier,
        (its_state, its_scopes): (&Frontier, &[Scope]),
        context: &Context,
    ) -> bool {
        // A peer whose log has skipped past its state is about to give its scopes up. Its gossip may be older still.
        let (is_whole, now) = (its_state.covers(base), context.now);
        let its_scopes = if is_whole { its_scopes } else { &[] };
        let is_there = |scope| {
            its_scopes.contains(&scope)
                || (fail_point!("gossip-vouches-for-scopes")
                    && self.peers.hosts_of(scope, now).contains(&peer))
        };
        if self.is_within(its_state, context) {
            if context.state.scopes().all(is_there) {
                return true;
            }
            self.offers.extend(its_scopes.iter().map(|&scope| (scope, (its_state.clone(), now))));
        }
        if !is_whole || context.state.scopes().next().is_none() {
            return false;
        }
        let is_offered = |scope| {
            let offer = self.offers.get(&scope);
            let offer = offer.filter(|(_, at)| now - *at < OFFER_TIMEOUTS * self.peers.timeout());
            offer.is_some_and(|(state, _)| state.covers(base) && self.is_within(state, context))
        };
        context.state.scopes().all(is_offered)
    }

    /// Whether a peer's state has all that would go with this server's, if its log skipped batches that it lacks.
    fn is_within(&self, its_state: &Frontier, context: &Context) -> bool {
        // What this log lacks may be in no state but this one. If the peer's has it, waiting for the log would be in vain:
        // a peer that has skipped a batch claims to hold it, and supplies nothing.
        context.state.frontier().beyond(self.log.held()).all(|last| its_state.includes(last))
            && its_state.covers(&self.forgotten())
    }

    /// The history that this server has forgotten, or may.
    pub(super) fn forgotten(&self) -> Frontier {
        self.log.base().positions().chain(self.floor.positions()).collect()
    }
}
