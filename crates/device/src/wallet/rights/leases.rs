//! Refusing a crowd with no claim, by a [`Lease`] on the router's view of the item.
//!
//! A lease can only refuse, and only a customer who is waiting. So no mistake here sells a unit or declines a pending sale.
//! "None now" is always safe to say. "Sold out" and "seat taken" are said only while the router vouches for them. That time
//! counts from when the device *asked*, so it ends no later than the router's own. It counts on both of the device's
//! clocks, so any pause ends it, also one through which the monotonic clock stood still.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use seamline_core::protocol::RequestId;
use seamline_core::rights::{Claim, Lease, LeaseAsk, Refusal, Want};
use seamline_core::{Moment, codec, fail_point};
use seamline_escrow::{Availability, Seating, Verdict};

use super::ItemId;

/// So many refusals of one item are a crowd, if none comes over [`CROWD_GAP_MAX`] after the one before.
const CROWD_MIN: u32 = 8;
const CROWD_GAP_MAX: Duration = Duration::from_millis(500);
/// While it refuses customers, a device asks so often. Units that come back are missed for this long, and a round trip.
const RENEWAL_INTERVAL: Duration = Duration::from_millis(25);
const AGE_MAX: Duration = Duration::from_millis(250);
/// Once so many units have been claimed since a lease was asked for, its server is too slow for the crowd. If the lease has
/// lapsed, the rest then hear "none now" until it is this old. A prompt server renews it after the first refused claim.
const FLOOD_UNITS: u64 = 64;
const LAPSED_AGE_MAX: Duration = Duration::from_secs(2);
/// A request that has had no answer for so long is made anew.
const ANSWER_TIME: Duration = Duration::from_secs(1);
/// Each may have the largest seat map.
const ITEMS_MAX: usize = 64;
/// Of those that one request names.
const SHORTAGES_MAX: usize = 1024;

/// A reading of both of the device's clocks.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Clocks {
    pub now: Moment,
    pub unix_ms: u64,
}

#[derive(Debug, Default)]
pub(crate) struct Leases {
    /// Without this, every customer who lacks units costs a claim. With it, a crowd's refusals cost no server. It is off by
    /// default, since a handheld has no crowd of its own, and a lease is larger than a claim. A web shop turns it on: see
    /// `journal/decisions/a-rush-through-a-gateway.md`.
    pub are_wanted: bool,
    crowds: BTreeMap<ItemId, Crowd>,
    asks_made: u64,
}

/// Those who have lately been refused one item.
#[derive(Debug, Default)]
struct Crowd {
    size: u32,
    last_refused_at: Moment,
    /// Whether a lease is to be asked for at the next poll.
    is_due: bool,
    asked_at: Moment,
    ask: Option<Ask>,
    terms: Option<Terms>,
    seating: Option<Seating>,
    /// The units of all the claims for it so far.
    claimed: u64,
    /// So many customers get a claim whatever the lease says, since the device has itself given units back.
    passes: u64,
    /// What the next request tells the server.
    refused: u32,
    shortages: Vec<Option<String>>,
}

#[derive(Debug, Clone, Copy)]
struct Ask {
    id: RequestId,
    at: Clocks,
    /// The lease allows for none of the claims that were made later.
    claimed: u64,
}

#[derive(Debug)]
struct Terms {
    ask: Ask,
    lasts: Duration,
    sold_for: Duration,
    availability: Availability,
}

impl Leases {
    /// Why a want of an item cannot be met, if a lease says so. `lacking` is what the device's own units leave of that want.
    pub fn judge(
        &mut self,
        clocks: Clocks,
        item: &ItemId,
        lacking: impl FnOnce() -> Option<Want>,
    ) -> Option<(Refusal, Want)> {
        let crowd = self.crowds.get_mut(item)?;
        let terms = crowd.terms.as_ref()?;
        let age =
            if fail_point!("lease-outlasts-its-time") { Duration::ZERO } else { clocks.since(terms.ask.at) };
        let (has_lapsed, claimed) = (age >= terms.lasts, crowd.claimed.wrapping_sub(terms.ask.claimed));
        let is_flood = claimed >= FLOOD_UNITS && age < LAPSED_AGE_MAX && crowd.is_there(clocks.now);
        let want = (!has_lapsed || is_flood).then(lacking)??;
        let refusal = match terms.availability.judge(&want, crowd.seating.as_ref()) {
            Verdict::Refuse(refusal) if has_lapsed => refusal.is_shortage().then_some(Refusal::NoneNow)?,
            Verdict::Refuse(sold) if sold.is_sold() => (age < terms.sold_for).then_some(sold)?,
            Verdict::Refuse(refusal) => refusal.is_shortage().then_some(refusal)?,
            // One refunded seat must not send the whole crowd to the server.
            _ if claimed.saturating_add(want.count()) > terms.availability.within_reach() => Refusal::NoneNow,
            _ => return None,
        };
        (crowd.passes == 0).then_some((refusal, want))
    }

    /// Notes that a customer was refused by a lease. `shortages` are those that the server has yet to hear of.
    pub fn note_use(&mut self, now: Moment, item: &ItemId, shortages: Vec<Option<String>>) {
        if let Some(crowd) = self.crowds.get_mut(item) {
            crowd.refused = crowd.refused.saturating_add(1);
            crowd.shortages.extend(shortages);
            crowd.note_refusal(now);
        }
    }

    pub fn note_claim(&mut self, item: &ItemId, units: u64) {
        if let Some(crowd) = self.crowds.get_mut(item) {
            crowd.claimed = crowd.claimed.wrapping_add(units);
            crowd.passes = crowd.passes.saturating_sub(1);
        }
    }

    /// Takes a server's refusal of a customer's claim.
    pub fn note_refused_claim(&mut self, now: Moment, claim: &Claim, reason: Refusal) {
        if !self.are_wanted {
            return;
        }
        let item = (claim.scope, claim.item.clone());
        if !reason.is_shortage() {
            // It stands in nobody's way.
            self.crowds.entry(item).and_modify(|crowd| crowd.discount(claim.want.count()));
            return;
        }
        if self.crowds.len() >= ITEMS_MAX {
            self.crowds.retain(|_, crowd| !crowd.has_gone(now) || !crowd.shortages.is_empty());
        }
        if self.crowds.len() < ITEMS_MAX || self.crowds.contains_key(&item) {
            self.crowds.entry(item).or_default().note_refusal(now);
        }
    }

    /// Notes that the device has itself handed back units, which no lease that it has asked for can show.
    pub fn note_return(&mut self, item: &ItemId, units: u64) {
        if let Some(crowd) = self.crowds.get_mut(item) {
            crowd.passes = crowd.passes.max(units);
        }
    }

    /// Ends some items' leases, and those that it has asked for.
    pub fn end(&mut self, is_chosen: impl Fn(&ItemId) -> bool) {
        for (_, crowd) in self.crowds.iter_mut().filter(|(item, _)| is_chosen(item)) {
            crowd.ask = None;
            crowd.terms = None;
        }
    }

    pub fn connection_lost(&mut self) {
        self.crowds.clear();
    }

    pub fn is_empty(&self) -> bool {
        self.crowds.is_empty()
    }

    pub fn has_due_asks(&self) -> bool {
        self.crowds.values().any(|crowd| crowd.is_due)
    }

    /// When the server must hear of shortages, even if no more customers come.
    pub fn wake_at(&self) -> Option<Moment> {
        self.crowds.values().filter(|crowd| !crowd.shortages.is_empty()).map(Crowd::may_ask_at).min()
    }

    pub fn take_asks(&mut self, at: Clocks) -> Vec<LeaseAsk> {
        let mut asks = Vec::new();
        for ((scope, item), crowd) in &mut self.crowds {
            let has_news = !crowd.shortages.is_empty() && crowd.may_ask_at() <= at.now;
            if mem::take(&mut crowd.is_due) || has_news {
                self.asks_made += 1;
                let id = RequestId(self.asks_made);
                crowd.ask = Some(Ask { id, at, claimed: crowd.claimed });
                crowd.asked_at = at.now;
                asks.push(LeaseAsk {
                    id,
                    scope: *scope,
                    item: item.clone(),
                    seats_known: crowd.seating.as_ref().map_or(0, Seating::size),
                    refused: mem::take(&mut crowd.refused),
                    shortages: crowd.shortages.drain(..crowd.shortages.len().min(SHORTAGES_MAX)).collect(),
                });
            }
        }
        asks
    }

    pub fn take_lease(&mut self, now: Moment, Lease { id, sold_for, stock }: Lease) {
        let asker = |crowd: &&mut Crowd| crowd.ask.is_some_and(|ask| ask.id == id);
        let Some(crowd) = self.crowds.values_mut().find(asker) else { return };
        let ask = crowd.ask.take();
        crowd.terms = None;
        let Some((ask, stock)) = ask.zip(stock) else { return };
        let Ok(availability) = codec::decode::<Availability>(&stock.availability) else { return };
        let seating = stock.seat_map.map(Seating::new).or(crowd.seating.take());
        crowd.seating = seating.filter(|seating| seating.size() == availability.seats);
        // Long enough for the next one to come.
        let lasts = (2 * (now - ask.at.now + RENEWAL_INTERVAL)).min(AGE_MAX);
        crowd.terms = Some(Terms { ask, lasts, sold_for, availability });
    }
}

impl Crowd {
    fn note_refusal(&mut self, now: Moment) {
        self.size = if self.has_gone(now) { 1 } else { self.size.saturating_add(1) };
        self.last_refused_at = now;
        self.is_due |= self.is_there(now) && self.may_ask_at() <= now;
    }

    /// Takes a claim's units out of those that count against the lease.
    fn discount(&mut self, units: u64) {
        if let Some(Terms { ask, .. }) = &mut self.terms {
            ask.claimed = ask.claimed.wrapping_add(units.min(self.claimed.wrapping_sub(ask.claimed)));
        }
    }

    fn is_there(&self, now: Moment) -> bool {
        self.size >= CROWD_MIN && !self.has_gone(now)
    }

    fn has_gone(&self, now: Moment) -> bool {
        now - self.last_refused_at > CROWD_GAP_MAX
    }

    fn may_ask_at(&self) -> Moment {
        self.asked_at + if self.ask.is_some() { ANSWER_TIME } else { RENEWAL_INTERVAL }
    }
}

impl Clocks {
    /// The longer of the times that they show.
    fn since(self, earlier: Self) -> Duration {
        let by_wall_clock = Duration::from_millis(self.unix_ms.abs_diff(earlier.unix_ms));
        (self.now - earlier.now).max(by_wall_clock)
    }
}
