//! Going on from a damaged log.
//!
//! Usually a peer supplies the batch that was lost, and the [stranded](super::stranded) ones follow it. If no log has it any
//! more, a server whose state includes it has no need of it: its log skips that batch, and it serves again.
//!
//! A server whose state lacks the batch must then copy its scopes, as if it were below the floor. But here no majority
//! has made sure that others have them, so it checks that itself before it gives them up. It [keeps](super::spare) those
//! that the batch left alone, if they have no source.

use std::collections::BTreeMap;

use seamline_core::{Moment, Position, Scope, ServerId, codec, fail_point};
use seamline_store::disk::{DiskError, Result, Volume};
use seamline_store::{Frontier, Touches};

use super::spare::Needs;
use super::{Lanes, StoreSummary};
use crate::Context;

/// For how many timeouts the log must have come no nearer to the state. A peer may be about to hold a batch that was stranded.
const LOSS_TIMEOUTS: u32 = 3;

/// How many lost batches of one lane are skipped one by one, so that a busy scope's hosts can do so too.
const LOSSES_MAX: usize = 16;

/// How much of the state the log has, and since when.
pub(super) type Refill = (Frontier, Moment);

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
            self.append(&batch, context)?;
        }
        Ok(bytes > 0)
    }

    /// Skips the batches that the state includes and that no log has, or need have.
    pub(super) fn skip_lost_batches(&mut self, context: &mut Context) -> Result<()> {
        let (now, applied, held) = (context.now, context.state.frontier(), self.log.held());
        if held.covers(applied) {
            return Ok(());
        }
        let reached = held.meet(applied);
        if self.refill.0 != reached {
            self.refill = (reached, now);
        }
        if now - self.refill.1 < LOSS_TIMEOUTS * self.peers.timeout() {
            return Ok(());
        }
        let is_of_no_help = |peer: ServerId| {
            let mut wanted =
                applied.beyond(held).map(|last| Position { number: held.number(last.lane) + 1, ..last });
            wanted.all(|next| self.peers.is_seen_to_lack(peer, next, now))
        };
        // All go at once, since each would take its own wait. While a peer is away, only those below the floor do.
        let mut lost = self.log.last_missing(applied);
        let is_all = context.peers().into_iter().all(is_of_no_help);
        if !is_all {
            lost = lost.meet(&self.floor).beyond(held).collect();
        }
        if lost != Frontier::default() && !fail_point!("lost-batch-never-skipped") {
            tracing::error!(?lost, "no log has these batches, so this server goes on from its state");
            let counts = lost.positions().map(|last| last.number - held.number(last.lane));
            let count: u64 = counts.sum();
            context.output.counters.lost_batches += count;
            self.losses.clear();
            for batch in self.few_of_one_lane(&lost).into_iter().filter(|_| is_all) {
                self.skip_one_of_lane(batch, context)?;
            }
            self.recover_tail_before(&lost, context)?;
            self.skip_to(&lost)?;
        }
        Ok(())
    }

    /// The batches that are missing up to `lost`, in order, if they are few and of one lane. Of two in different lanes,
    /// nothing says which is in the other's past.
    fn few_of_one_lane(&self, lost: &Frontier) -> Vec<Position> {
        let [last] = Vec::from_iter(lost.positions())[..] else { return Vec::new() };
        let all =
            (self.log.held().number(last.lane) + 1..=last.number).map(|number| Position { number, ..last });
        let missing = Vec::from_iter(all.filter(|&it| !self.log.is_stranded(it)).take(LOSSES_MAX + 1));
        if missing.len() <= LOSSES_MAX { missing } else { Vec::new() }
    }

    /// Skips a batch, and notes what it and its past have touched. No batch may be missing but later ones of its lane.
    fn skip_one_of_lane(&mut self, batch: Position, context: &Context) -> Result<()> {
        // The log then has all its past.
        while self.append_stranded(context)? {}
        if self.log.held().number(batch.lane) + 1 == batch.number {
            self.losses.push(self.size_up(batch, context.state)?);
        }
        let base = Frontier::from_iter([batch]);
        self.recover_tail_before(&base, context)?;
        self.skip_to(&base)
    }

    /// The scopes to keep, if the log may skip to `base` on the word of a peer's state. The rest must each have a source.
    pub(super) fn may_skip_for(
        &mut self,
        peer: ServerId,
        base: &Frontier,
        (its_state, its_scopes, touches): (&Frontier, &[Scope], &Touches),
        context: &Context,
    ) -> Option<Needs> {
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
                return Some(Needs::default());
            }
            self.offers.extend(its_scopes.iter().map(|&scope| (scope, (its_state.clone(), now))));
        }
        if !is_whole || context.state.scopes().next().is_none() {
            return None;
        }
        let is_offered = |scope| {
            let offer = self.offers.get(&scope);
            let offer = offer.filter(|(_, at)| now - *at < OFFER_TIMEOUTS * self.peers.timeout());
            offer.is_some_and(|(state, _)| state.covers(base) && self.is_within(state, context))
        };
        let met = self.spare(base, touches, context);
        let spared = met.scopes();
        context.state.scopes().all(|scope| spared.contains(&scope) || is_offered(scope)).then_some(met)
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
