//! The units that this device has handed back or refunded, and that a seam may still count as out.
//!
//! A return waits in the outbox behind all earlier groups, and a claim does not. So a seam can refuse units that are on their
//! way to it. That must not decline a pending sale for good, nor turn away the customer for whom a unit was just let go.
//! Only as many customers wait for a return as it has units, so a crowd is still refused at once.

use std::collections::VecDeque;
use std::time::Duration;

use seamline_core::rights::{Claim, ClaimId, REFUND_PREFIX, Refusal, Return};
use seamline_core::{Edit, Moment, Op, codec};

use super::pending::RETRY_INTERVAL;
use super::rights::may_take_any;
use super::{BasketId, Holding, Holdings, ItemId, Till};
use crate::GroupNumber;
use crate::outbox::Outbox;

/// Past so many, the oldest is forgotten, and may then have been of any item.
const REMEMBERED_MAX: usize = 1024;
/// Before a customer's second claim. Each later pause is longer by all that the customer has waited.
const FIRST_PAUSE: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct Returns {
    /// Oldest first.
    recent: VecDeque<Recent>,
    last_forgotten: GroupNumber,
    /// The first claim that was made after a cut had covered all the returns that are not remembered, as an earlier run's are.
    known_from: Option<ClaimId>,
}

struct Recent {
    group: GroupNumber,
    returned: Returned,
    /// When a cut was first seen to cover its group, and the next claim then.
    covered: Option<(Moment, ClaimId)>,
    units: u64,
    /// When a cut covered its group. `covered` may be much later, since only a pending sale's refusal sets that.
    arrived_at: Option<Moment>,
    /// The customers who have waited for it, each since when.
    customers: Vec<(BasketId, Moment)>,
}

enum Returned {
    HandBack(Holding),
    /// A refund does not say which seats it is of.
    Refund(ItemId),
}

impl Returns {
    /// Notes an edit of this device's, before the holdings do.
    pub fn note(&mut self, group: GroupNumber, edit: &Edit, holdings: &Holdings) {
        let returned = match &edit.op {
            Op::HandBack(units) => holdings.used_by(edit).map(|it| (Returned::HandBack(it), units.len())),
            Op::Write { value, .. } if edit.key.starts_with(REFUND_PREFIX) => {
                codec::decode(value).ok().map(|Return { grant, units, .. }| {
                    (Returned::Refund((grant.scope, grant.item)), units.len())
                })
            }
            _ => None,
        };
        self.recent.extend(returned.map(|(returned, units)| Recent {
            group,
            returned,
            covered: None,
            units,
            arrived_at: None,
            customers: Vec::new(),
        }));
        if self.recent.len() > REMEMBERED_MAX
            && let Some(oldest) = self.recent.pop_front()
        {
            self.last_forgotten = oldest.group;
        }
    }

    /// Call it before any pending sale has its turn.
    pub fn follow(&mut self, outbox: &Outbox, till: &Till) {
        let before_this_run = outbox.committed().0.saturating_sub(outbox.next_dot().sequence - 1);
        let is_known = self.last_forgotten <= outbox.covered() && before_this_run <= outbox.covered().0;
        self.known_from = is_known.then(|| self.known_from.unwrap_or(till.next_claim()));
    }

    pub fn note_arrivals(&mut self, now: Moment, outbox: &Outbox) {
        let covered = self.recent.partition_point(|recent| recent.group <= outbox.covered());
        let arrived = self.recent.range_mut(..covered).rev().take_while(|it| it.arrived_at.is_none());
        arrived.for_each(|recent| recent.arrived_at = Some(now));
    }

    /// How long a customer should wait to claim again, if the refused claim may have overtaken a unit that would meet it.
    pub fn pause_for(
        &mut self,
        now: Moment,
        basket: BasketId,
        (claim, reason): (&Claim, Refusal),
    ) -> Option<Duration> {
        let is_under_way = |it: &&mut Recent| it.arrived_at.is_none_or(|at| now - at < RETRY_INTERVAL);
        let helpful = self.recent.iter_mut().rev().take_while(is_under_way).filter(|it| match &it.returned {
            Returned::HandBack(Holding { scope, item, seats, .. }) => {
                reason == Refusal::NoneNow
                    && (*scope, item) == (claim.scope, &claim.item)
                    && may_take_any(&claim.want, seats)
            }
            Returned::Refund((scope, item)) => (*scope, item) == (claim.scope, &claim.item),
        });
        let mut vacant = None;
        for recent in helpful {
            match recent.customers.iter().find(|(customer, _)| *customer == basket) {
                Some(&(_, since)) => return Some(FIRST_PAUSE + (now - since)),
                None if (recent.customers.len() as u64) < recent.units => vacant = vacant.or(Some(recent)),
                None => {}
            }
        }
        vacant?.customers.push((basket, now));
        Some(FIRST_PAUSE)
    }

    /// Whether a claim may have been refused for lack of units that this very till has, or has returned.
    pub fn may_explain(
        &mut self,
        now: Moment,
        (claim, reason): (&Claim, Refusal),
        outbox: &Outbox,
        till: &Till,
    ) -> bool {
        self.follow(outbox, till);
        // A refusal may have crossed the cut, and a site has yet to pass its slice's units on to their keeper.
        let may_follow = |recent: &Recent, claim: ClaimId| {
            recent.covered.is_none_or(|(at, next_claim)| claim < next_claim || now - at < RETRY_INTERVAL)
        };
        self.recent.retain_mut(|recent| {
            if recent.group <= outbox.covered() {
                recent.covered.get_or_insert((now, till.next_claim()));
            }
            may_follow(recent, till.oldest_claim())
        });
        let mut handed_back = Vec::new();
        for recent in self.recent.iter().filter(|recent| may_follow(recent, claim.id)) {
            match &recent.returned {
                Returned::HandBack(units) => handed_back.push(units),
                Returned::Refund((scope, item)) if *scope == claim.scope && *item == claim.item => {
                    return true;
                }
                Returned::Refund(_) => {}
            }
        }
        self.known_from.is_none_or(|first| claim.id < first)
            || (reason == Refusal::NoneNow && till.is_in_own_way(claim.id, handed_back.into_iter()))
    }
}
