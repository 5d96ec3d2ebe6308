//! Baskets that wait for rights, and the claims that fetch them.
//!
//! A basket reserves what the device already holds and claims the rest, from as many seams as it takes. It is
//! decided once: met when every need is, refused as soon as one is. A refused basket lets go of all that it
//! reserved, and whatever was granted only for it is then owed back.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use seamline_core::limits::CLAIMS_MAX;
use seamline_core::rights::{Claim, ClaimId, Refusal, Right, Shortage, Spend, Want};
use seamline_core::{Moment, Scope, Units};

use super::claims::{Claims, Open};
use super::holdings::{Holdings, item_of};
use super::shortages::Shortages;
use super::{Demand, ItemId, Need, Refused, Spends};
use crate::Error;

const BASKETS_MAX: usize = 16_384;
/// Prefetching leaves most of the room for claims to customers.
const PREFETCH_CLAIMS_MAX: usize = CLAIMS_MAX / 4;

/// Names the needs of one limited transaction while it waits.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct BasketId(u64);

/// Who is waiting for a basket.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    /// A customer, at the till.
    Customer,
    /// A sale that was left pending.
    Pending,
    /// Nobody: the units are to be held, and sold later.
    Hold,
}

#[derive(Debug)]
pub(crate) struct Till {
    pub holdings: Holdings,
    pub demand: Demand,
    pub shortages: Shortages,
    /// Rights that may have units to hand back, by key.
    pub to_review: BTreeSet<String>,
    /// Items that may have run low.
    pub to_restock: BTreeSet<ItemId>,
    claims: Claims,
    /// For each item, the one claim under way that asks for extra units.
    restocking: BTreeMap<ItemId, ClaimId>,
    baskets: BTreeMap<BasketId, Basket>,
    baskets_made: u64,
    /// The undecided baskets, by deadline.
    waiting: BTreeSet<(Moment, BasketId)>,
    /// The needs that are not met yet, oldest first for each item.
    short: BTreeMap<ItemId, BTreeSet<(BasketId, usize)>>,
    decided: Vec<BasketId>,
    has_stock_news: bool,
}

#[derive(Debug)]
struct Basket {
    lines: Vec<Line>,
    deadline: Moment,
    purpose: Purpose,
    /// The number that its first claim has, which names it to the servers.
    first_claim: ClaimId,
    refused: Option<Refused>,
}

#[derive(Debug)]
struct Line {
    item: ItemId,
    taken: Vec<Spend>,
    missing: Option<Want>,
    claim: Option<ClaimId>,
}

impl Till {
    pub fn new(first_claim: ClaimId) -> Self {
        Self {
            holdings: Holdings::default(),
            demand: Demand::default(),
            shortages: Shortages::default(),
            to_review: BTreeSet::new(),
            to_restock: BTreeSet::new(),
            claims: Claims::new(first_claim),
            restocking: BTreeMap::new(),
            baskets: BTreeMap::new(),
            baskets_made: 0,
            waiting: BTreeSet::new(),
            short: BTreeMap::new(),
            decided: Vec::new(),
            has_stock_news: false,
        }
    }

    /// Starts a basket. With a refusal in place of a deadline, it is decided here and now.
    pub fn open_basket(
        &mut self,
        now: Moment,
        needs: &[Need],
        purpose: Purpose,
        deadline: Result<Moment, Refusal>,
    ) -> Result<BasketId, Error> {
        if self.baskets.len() >= BASKETS_MAX {
            return Err(Error::Busy);
        }
        self.baskets_made += 1;
        let id = BasketId(self.baskets_made);
        let lines = self.reserve_lines(needs, purpose == Purpose::Hold);
        let short: Vec<_> = (0..lines.len()).filter(|index| lines[*index].missing.is_some()).collect();
        let first_claim = self.claims.next_id();
        let basket = Basket { lines, deadline: deadline.unwrap_or(now), purpose, first_claim, refused: None };
        self.baskets.insert(id, basket);
        match (short.first(), deadline) {
            (None, _) => self.decided.push(id),
            (Some(&need), Err(reason)) => self.refuse(id, Refused { need, reason }),
            (Some(_), Ok(deadline)) => {
                self.waiting.insert((deadline, id));
                short.into_iter().for_each(|index| self.claim_line(now, id, index));
            }
        }
        Ok(id)
    }

    /// A basket's one outcome, once it has it.
    pub fn decision(&self, id: BasketId) -> Option<Result<Spends, Refused>> {
        let basket = self.baskets.get(&id)?;
        if let Some(refused) = basket.refused {
            return Some(Err(refused));
        }
        if basket.first_short().is_some() {
            return None;
        }
        let is_lost = |line: &Line| !line.taken.iter().all(|spend| self.holdings.still_has(spend));
        Some(match basket.lines.iter().position(is_lost) {
            Some(need) => Err(Refused { need, reason: Refusal::Unavailable }),
            None => Ok(basket.lines.iter().map(|line| line.taken.clone()).collect()),
        })
    }

    /// Ends a basket, sold or not.
    pub fn close_basket(&mut self, id: BasketId) {
        self.let_go(id);
        self.baskets.remove(&id);
    }

    /// Takes what a cut has made of the holder's rights, each under its key.
    pub fn rights_changed(&mut self, now: Moment, rights: Vec<(String, Option<(Right, Units)>)>) {
        let mut items = BTreeSet::new();
        let mut answered = Vec::new();
        for (key, right) in rights {
            if let Some(right) = self.holdings.set(&key, right) {
                let (item, claim, granted) = (item_of(&right.grant), right.grant.claim, right.units.len());
                self.demand.granted(now, &item, right.seats.is_empty());
                if right.for_later && !right.recalled {
                    self.shortages.note_held(&item, right.seats.iter().map(|(label, _)| label.clone()));
                }
                if let Some(open) = self.end_claim(claim) {
                    self.note_grant(now, &item, &open.claim, granted);
                    answered.extend(open.owner);
                    // At once, or another claim's grant in this cut could meet its need in place of this one.
                    open.owner.into_iter().for_each(|(id, index)| self.fill(id, index));
                }
                items.insert(item);
            }
            if let Some(grant) = self.holdings.grant(&key).filter(|grant| self.holdings.is_recalled(grant)) {
                self.demand.was_short(now, &item_of(grant));
            }
            self.to_review.insert(key);
        }
        for item in items {
            let short = self.short.get(&item).cloned().unwrap_or_default();
            short.into_iter().for_each(|(id, index)| self.fill(id, index));
            self.to_restock.insert(item);
        }
        answered.into_iter().for_each(|(id, index)| self.claim_line(now, id, index));
    }

    pub fn claim_refused(&mut self, now: Moment, claim: ClaimId, reason: Refusal) {
        let Some(Open { claim, owner, .. }) = self.end_claim(claim) else { return };
        if let Some((id, need)) = owner {
            if claim.is_live() && reason.is_shortage() {
                self.shortages.note(&claim, id);
            }
            self.refuse(id, Refused { need, reason });
        }
        self.demand.was_short(now, &(claim.scope, claim.item));
    }

    /// The server has left a claim aside, until another line of its basket is met.
    pub fn claim_skipped(&mut self, claim: ClaimId) {
        self.claims.note_skipped(claim);
    }

    /// What has become worth offering again since the last call.
    pub fn take_offers(&mut self) -> Vec<Shortage> {
        self.shortages.take_ended(|basket| self.baskets.contains_key(&basket))
    }

    /// Refuses the baskets that have waited long enough, which offline is all of them.
    pub fn expire(&mut self, now: Moment, is_offline: bool) {
        let reason = if is_offline { Refusal::Offline } else { Refusal::Unavailable };
        while let Some(&(_, id)) = self.waiting.first().filter(|(deadline, _)| is_offline || *deadline <= now)
        {
            let need = self.baskets[&id].first_short().expect("a waiting basket lacks something");
            self.refuse(id, Refused { need, reason });
        }
    }

    /// Claims more of the items that have run low.
    pub fn restock(&mut self, now: Moment) {
        while let Some(item) = self.demand.pop_rested(now) {
            self.to_restock.insert(item);
        }
        while self.claims.len() < PREFETCH_CLAIMS_MAX
            && let Some(item) = self.to_restock.pop_first()
        {
            self.has_stock_news = true;
            if !self.demand.is_resting(now, &item) && self.extra(now, &item) > 0 {
                self.claim(now, item, Want::Count(0), None);
            }
        }
    }

    pub fn is_restocking(&self, item: &ItemId) -> bool {
        self.to_restock.contains(item) || self.restocking.contains_key(item)
    }

    /// Stops stocking up on some items.
    pub fn forget_demand(&mut self, is_chosen: impl Fn(&ItemId) -> bool) {
        self.demand.forget(&is_chosen);
        let claims = self.restocking.iter().filter(|(item, _)| is_chosen(item)).map(|(_, claim)| *claim);
        let prefetches: Vec<_> = claims.filter(|claim| self.claims.is_prefetch(*claim)).collect();
        prefetches.into_iter().for_each(|claim| drop(self.end_claim(claim)));
    }

    pub fn next_claim(&self) -> ClaimId {
        self.claims.next_id()
    }

    /// The scopes of all the items that this run has claimed.
    pub fn claimed_scopes(&self) -> impl Iterator<Item = Scope> {
        self.claims.scopes.iter().copied()
    }

    pub fn take_claims(&mut self, now: Moment) -> Vec<Claim> {
        self.claims.take_due(now)
    }

    pub fn connection_lost(&mut self) {
        self.claims.connection_lost();
        self.shortages.end_all();
    }

    /// The baskets decided since the last call.
    pub fn take_decided(&mut self) -> Vec<BasketId> {
        mem::take(&mut self.decided)
    }

    /// Whether [`Self::is_restocking`] may have changed since the last call.
    pub fn take_stock_news(&mut self) -> bool {
        mem::take(&mut self.has_stock_news)
    }

    pub fn wake_at(&self, can_restock: bool) -> Option<Moment> {
        let deadline = self.waiting.first().map(|(deadline, _)| *deadline);
        [deadline, self.claims.resend_at(), self.demand.rested_at().filter(|_| can_restock)]
            .into_iter()
            .flatten()
            .min()
    }

    /// The choosiest needs go first, so that "any seat" doesn't take the one that is asked for by name.
    fn reserve_lines(&mut self, needs: &[Need], for_later: bool) -> Vec<Line> {
        let line = |need: &Need| Line { item: need.item_id(), taken: Vec::new(), missing: None, claim: None };
        let mut lines: Vec<_> = needs.iter().map(line).collect();
        let mut order: Vec<_> = lines.iter_mut().zip(needs).collect();
        order.sort_by_key(|(_, need)| match need.want {
            Want::Seats(_) => 0,
            Want::Together(_) => 1,
            Want::Count(_) => 2,
        });
        for (line, need) in order {
            line.missing = self.holdings.reserve(&line.item, need.want.clone(), for_later, &mut line.taken);
        }
        lines
    }

    /// Meets what it can of a waiting need from the rights now held.
    fn fill(&mut self, id: BasketId, index: usize) {
        let Some(basket) = self.baskets.get_mut(&id).filter(|basket| basket.refused.is_none()) else {
            return;
        };
        let line = &mut basket.lines[index];
        let Some(want) = line.missing.take() else { return };
        line.missing =
            self.holdings.reserve(&line.item, want, basket.purpose == Purpose::Hold, &mut line.taken);
        if line.missing.is_none() {
            let (item, claim) = (line.item.clone(), line.claim.take());
            for other in basket.lines.iter().filter_map(|line| line.claim) {
                self.claims.resume_skipped(other);
            }
            if basket.first_short().is_none() {
                self.waiting.remove(&(basket.deadline, id));
                self.decided.push(id);
            }
            self.stop_waiting(&item, (id, index), claim);
        }
    }

    /// Claims what a need still lacks, if anything.
    fn claim_line(&mut self, now: Moment, id: BasketId, index: usize) {
        let Some(basket) = self.baskets.get_mut(&id).filter(|basket| basket.refused.is_none()) else {
            return;
        };
        let line = &mut basket.lines[index];
        let Some(want) = line.missing.clone() else { return };
        line.claim = Some(self.claims.next_id());
        let item = line.item.clone();
        self.short.entry(item.clone()).or_default().insert((id, index));
        self.claim(now, item, want, Some((id, index)));
    }

    fn claim(&mut self, now: Moment, item: ItemId, want: Want, owner: Option<(BasketId, usize)>) {
        let id = self.claims.next_id();
        let extra = if matches!(want, Want::Count(_)) { self.extra(now, &item) } else { 0 };
        if extra > 0 {
            self.restocking.insert(item.clone(), id);
        }
        let mut claim = Claim { extra, for_later: true, ..Claim::new(id, item.0, item.1, want) };
        let basket = owner.map(|(basket, _)| &self.baskets[&basket]);
        if let Some(basket) = basket {
            claim.for_later = basket.purpose == Purpose::Hold;
            claim.is_pending = basket.purpose == Purpose::Pending;
            claim.basket = basket.first_claim;
        }
        self.claims.add(claim, owner, basket.map(|basket| basket.deadline));
    }

    fn extra(&self, now: Moment, item: &ItemId) -> u64 {
        if self.restocking.contains_key(item) {
            0
        } else {
            self.demand.shortfall(now, item, self.holdings.spare(item))
        }
    }

    fn note_grant(&mut self, now: Moment, item: &ItemId, claim: &Claim, granted: u64) {
        if granted < claim.want.count().saturating_add(claim.extra) {
            self.demand.was_short(now, item);
        } else if claim.extra > 0 {
            self.demand.was_plentiful(now, item);
        }
    }

    fn end_claim(&mut self, id: ClaimId) -> Option<Open> {
        let open = self.claims.end(id)?;
        if open.claim.extra > 0 {
            self.restocking.remove(&(open.claim.scope, open.claim.item.clone()));
            self.has_stock_news = true;
        }
        Some(open)
    }

    fn refuse(&mut self, id: BasketId, refused: Refused) {
        self.let_go(id);
        if let Some(basket) = self.baskets.get_mut(&id) {
            basket.refused = Some(refused);
            self.decided.push(id);
        }
    }

    /// Frees all that a basket has reserved, and withdraws its claims.
    fn let_go(&mut self, id: BasketId) {
        let Some(basket) = self.baskets.get_mut(&id) else { return };
        self.waiting.remove(&(basket.deadline, id));
        for (index, line) in mem::take(&mut basket.lines).into_iter().enumerate() {
            for spend in &line.taken {
                self.holdings.unreserve(spend);
                self.to_review.insert(spend.grant.right_key());
            }
            self.stop_waiting(&line.item, (id, index), line.claim);
            if !line.taken.is_empty() {
                self.to_restock.insert(line.item);
            }
        }
    }

    fn stop_waiting(&mut self, item: &ItemId, line: (BasketId, usize), claim: Option<ClaimId>) {
        if self.short.get_mut(item).is_some_and(|lines| lines.remove(&line) && lines.is_empty()) {
            self.short.remove(item);
        }
        claim.into_iter().for_each(|claim| drop(self.end_claim(claim)));
    }
}

impl Basket {
    fn first_short(&self) -> Option<usize> {
        self.lines.iter().position(|line| line.missing.is_some())
    }
}
