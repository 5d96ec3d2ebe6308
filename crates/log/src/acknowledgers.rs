//! Whom a server asks to sync and acknowledge its batches.
//!
//! One neighbour is asked for each batch. If that one is late, the other is asked too, and later an outsider. Such a *hedge*
//! helps if one disk or link has stalled. But when all are short of CPU every batch is late, and each hedge makes all later
//! still. So hedges are rationed, as a share of the batches.
//!
//! Every peer syncs within a tick unasked, and its gossip then counts as an acknowledgement. So none of this bears on safety,
//! and a batch that may not be hedged is only slower.

use std::time::Duration;

use seamline_core::{Moment, ServerId, fail_point};

use super::{LaneMessage, Lanes, NEAR_ACK_PATIENCE};
use crate::Context;

/// Each batch and each tick earns one point, and a hedge costs this many.
const HEDGE_POINTS: u32 = 8;
/// How many hedges can be saved up.
const HEDGES_SAVED_MAX: u32 = 8;

#[derive(Default)]
pub(super) struct Acknowledgers {
    /// The last peer that was the first to acknowledge a batch. It is asked to acknowledge the next.
    pub quickest: Option<ServerId>,
    /// With the other neighbour, and with an outsider.
    hedges: [Hedge; 2],
    /// What hedges have cost, and has yet to be earned back.
    owed_points: u32,
}

#[derive(Default)]
struct Hedge {
    peer: Option<ServerId>,
    /// The last own batch that it was made for.
    number: u64,
}

impl Acknowledgers {
    pub fn earn_point(&mut self) {
        self.owed_points = self.owed_points.saturating_sub(1);
    }

    fn may_hedge(&self) -> bool {
        self.owed_points + HEDGE_POINTS <= HEDGES_SAVED_MAX * HEDGE_POINTS
            || fail_point!("every-late-batch-is-hedged")
    }
}

impl Lanes {
    /// The peers to ask for a new batch. With no dependable neighbour, those are two outsiders: the quickest so far, and each
    /// of the others in turn. With none of those present either, they are all.
    pub(super) fn choose_acknowledgers(&mut self, number: u64, context: &Context) -> Vec<ServerId> {
        let (now, quickest) = (context.now, self.acknowledgers.quickest);
        let is_late = |peer| self.health.peers.get(&peer).is_some_and(|it| it.is_late);
        let is_dependable = |&peer: &ServerId| self.peers.is_present(peer, now) && !is_late(peer);
        let mut near = Vec::from_iter(self.spread.near().filter(is_dependable).take(2));
        near.sort_by_key(|&peer| Some(peer) != quickest);
        let mut outsiders = Vec::from_iter(self.spread.outsiders().filter(is_dependable));
        let in_turn = outsiders.get(number as usize % outsiders.len().max(1)).copied();

        self.acknowledgers.earn_point();
        let [second, third] = &mut self.acknowledgers.hedges;
        second.peer = near.get(1).copied();
        third.peer = in_turn.filter(|_| !near.is_empty());
        if let Some(&first) = near.first() {
            return vec![first];
        }
        if outsiders.is_empty() {
            return context.peers();
        }
        let others = outsiders.len() - 1;
        let first = outsiders.remove(outsiders.iter().position(|&it| Some(it) == quickest).unwrap_or(0));
        [first].into_iter().chain(outsiders.get(number as usize % others.max(1)).copied()).collect()
    }

    /// Asks more peers to acknowledge, if those that were asked are late. Returns when they next may be.
    pub(super) fn hedge(&mut self, context: &mut Context) -> Option<Moment> {
        let patiences = [self.tuning.ack_timeout, NEAR_ACK_PATIENCE];
        let wishes = [0, 1].map(|index| self.hedge_with(index, patiences[index], context));
        wishes.into_iter().flatten().min()
    }

    fn hedge_with(&mut self, index: usize, patience: Duration, context: &mut Context) -> Option<Moment> {
        let may_hedge = self.acknowledgers.may_hedge();
        let hedge = &mut self.acknowledgers.hedges[index];
        let peer = hedge.peer.filter(|_| may_hedge)?;
        let (sealed_at, latest) = self.own.unacknowledged_after(hedge.number)?;
        if context.now < sealed_at + patience {
            return Some(sealed_at + patience);
        }
        hedge.number = latest;
        self.acknowledgers.owed_points += HEDGE_POINTS;
        self.spread.send_ahead(peer, context);
        context.tell_peer(peer, LaneMessage::WantAck(self.own.id));
        None
    }
}
