//! Baskets of one till that want the same units.
//!
//! A seam counts all that it has lent a till as out of reach, so its refusal is true only if the till has made the most of
//! its own units. Those that one basket lets go are therefore offered to the others before any refusal is taken. A pending
//! sale that still waits gives way to a customer or a hold. And a hold waits for the earlier ones whose units count towards it.

use std::collections::BTreeSet;
use std::mem;

use seamline_core::rights::{Refusal, Spend, Want};
use seamline_core::{Moment, spelling};

use super::{BasketId, ItemId, Line, Need, Purpose, Refused, Till, item_of, taken_of};

impl Till {
    /// Frees the units of a basket or a reservation. What was granted only for that, and finds no other taker, is owed back.
    pub fn free(&mut self, spend: &Spend) {
        self.holdings.unreserve(spend);
        self.to_review.insert(spend.grant.right_key());
        self.top_ups.review(item_of(&spend.grant));
        self.freed.insert(item_of(&spend.grant));
    }

    /// Gives what has been freed to the baskets that wait, pending sales last. The rest is worth offering again.
    ///
    /// A pending sale gets what is owed back only if it lacks nothing else. Otherwise a backlog would pass a unit from one doomed
    /// sale to the next, seconds at a time, and no customer could have it.
    pub fn use_freed(&mut self, now: Moment) {
        for item in mem::take(&mut self.freed) {
            let mut short = Vec::from_iter(self.short.get(&item).into_iter().flatten().copied());
            short.sort_by_key(|(id, _)| self.baskets[id].purpose == Purpose::Pending);
            for (id, index) in short {
                if self.holdings.spare(&item) + self.holdings.firm(&item) > 0
                    || !self.is_pending_for_more(id, &item)
                {
                    self.fill(now, id, index);
                }
            }
            if self.shortages.has(&item) && self.holdings.spare(&item) + self.holdings.firm(&item) > 0 {
                self.shortages.note_held(&item, self.holdings.kept_seats(&item, false).cloned());
            }
        }
        for hold in mem::take(&mut self.due_holds) {
            if self.holds.contains_key(&hold) && !self.queue_hold(hold) {
                self.fill(now, hold, 0);
                self.claim_line(hold, 0);
            }
        }
    }

    /// Whether a basket is a pending sale's, and lacks some other item too.
    fn is_pending_for_more(&self, id: BasketId, item: &ItemId) -> bool {
        let basket = &self.baskets[&id];
        basket.purpose == Purpose::Pending
            && basket.lines.iter().any(|line| line.missing.is_some() && line.item != *item)
    }

    /// Ends the turns of the pending sales that wait, and meanwhile have stock of the till's that some lines lack. Says whether
    /// there were any.
    pub(super) fn displace_pending_sales(&mut self, lines: &[Line], for_later: bool) -> bool {
        let mut displaced = BTreeSet::new();
        for (item, want) in lines.iter().filter_map(|line| Some((&line.item, line.missing.as_ref()?))) {
            if !self.holdings.has_reserved_stock(item) {
                continue;
            }
            let would_help = |spend: &Spend| {
                self.holdings.is_stock(&spend.grant, for_later) && may_take_any(want, &spend.seats)
            };
            let is_in_the_way = |id: &BasketId| {
                let basket = &self.baskets[id];
                basket.purpose == Purpose::Pending && taken_of(item, &basket.lines).any(would_help)
            };
            displaced.extend(self.waiting.iter().map(|(_, id)| *id).filter(is_in_the_way));
        }
        for id in &displaced {
            let need = self.baskets[id].first_short().expect("a waiting basket lacks something");
            self.refuse(*id, Refused { need, reason: Refusal::Unavailable });
        }
        !displaced.is_empty()
    }

    /// Has a hold wait for the latest of the earlier ones whose units would count towards it. False if there is none.
    pub(super) fn queue_hold(&mut self, id: BasketId) -> bool {
        let Some(need) = self.holds.get(&id) else { return false };
        let overlaps = |earlier: &Need| {
            earlier.scope == need.scope
                && spelling::is_same(&earlier.item, &need.item)
                && !matches!(&earlier.want, Want::Seats(seats) if !may_take_any(&need.want, seats))
        };
        let awaited = self.holds.range(..id).rfind(|(_, earlier)| overlaps(earlier));
        awaited.inspect(|(earlier, _)| self.queued_holds.entry(**earlier).or_default().push(id)).is_some()
    }

    /// Notes that a basket has ended. If it was a hold, those that waited for it are due.
    pub(super) fn end_hold(&mut self, id: BasketId) {
        self.holds.remove(&id);
        self.due_holds.extend(self.queued_holds.remove(&id).into_iter().flatten());
    }
}

/// Whether a want has a use for any of some units, going by their labels.
pub fn may_take_any(want: &Want, seats: &[String]) -> bool {
    let Want::Seats(labels) = want else { return true };
    labels.iter().any(|label| seats.iter().any(|seat| spelling::is_same(label, seat)))
}
