//! The units that this device has handed back or refunded, and that a seam may still count as out.
//!
//! A return waits in the outbox behind all earlier groups, and a claim does not. So a seam can refuse units that are on their
//! way to it. That is true enough for a customer, but must not decline a pending sale for good.

use std::collections::VecDeque;

use seamline_core::rights::{Claim, ClaimId, REFUND_PREFIX, Refusal, Return};
use seamline_core::{Edit, Moment, Op, codec};

use super::pending::RETRY_INTERVAL;
use super::{Holding, Holdings, ItemId, Till};
use crate::GroupNumber;
use crate::outbox::Outbox;

/// Past so many, the oldest is forgotten, and may then have been of any item.
const REMEMBERED_MAX: usize = 1024;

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
            Op::HandBack(_) => holdings.used_by(edit).map(Returned::HandBack),
            Op::Write { value, .. } if edit.key.starts_with(REFUND_PREFIX) => codec::decode(value)
                .ok()
                .map(|Return { grant, .. }| Returned::Refund((grant.scope, grant.item))),
            _ => None,
        };
        self.recent.extend(returned.map(|returned| Recent { group, returned, covered: None }));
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
