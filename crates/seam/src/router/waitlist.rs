//! The connections whose customers were refused, and when each is told to offer the item again.
//!
//! One refund must not wake every till, yet must not lie unsold while tills turn customers away. Nobody knows how many
//! tills it takes to find a buyer, so the waitlist finds out: it wakes a small share for each free unit, longest
//! waiting first, and a larger one after each interval, until the units are gone. The fifth share is everybody, so no
//! till turns customers away for longer than that while there are units, however large the fleet. Every till that is
//! woken in vain costs a refused customer, which is why the first shares are so small.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use seamline_cluster::SessionId;
use seamline_core::rights::Want;
use seamline_core::{Moment, fail_point};

use super::cache::{AvailabilityCache, Entry};

/// The first round wakes one in so many of the waiting tills for each unit, and at least one.
const FIRST_ONE_IN: u64 = 256;
/// Each further round wakes so many times the share.
const GROWTH: u64 = 4;
/// A closed connection's places cost only memory, and a sweep looks at every place.
const SWEEP_INTERVAL: Duration = Duration::from_secs(30);
/// Past either, a till is told to offer the item again at once, so it merely goes on asking.
const PLACES_MAX: usize = 1 << 18;
const ITEMS_MAX: usize = 1 << 12;

/// A connection, an item, and the seat if one was named.
pub(crate) type Offer = (SessionId, String, Option<String>);

#[derive(Default)]
pub(super) struct Waitlist {
    interval: Duration,
    /// By item, and then by seat.
    items: BTreeMap<String, BTreeMap<Option<String>, Line>>,
    places: usize,
    swept_at: Moment,
    /// The items that may have tills to wake.
    rounds: BTreeMap<String, Round>,
    offers: Vec<Offer>,
}

/// Those who wait for one thing.
#[derive(Default)]
struct Line {
    oldest_first: VecDeque<SessionId>,
    members: BTreeSet<SessionId>,
}

struct Round {
    at: Moment,
    one_in: u64,
}

impl Waitlist {
    pub fn new(interval: Duration) -> Self {
        Self { interval, ..Self::default() }
    }

    pub fn has(&self, item: &str) -> bool {
        self.items.contains_key(item)
    }

    pub fn items(&self) -> impl Iterator<Item = &String> {
        self.items.keys()
    }

    pub fn is_idle(&self) -> bool {
        self.rounds.is_empty() && self.offers.is_empty()
    }

    pub fn due_at(&self) -> Option<Moment> {
        self.rounds.values().map(|round| round.at).min()
    }

    pub fn add(&mut self, now: Moment, session: SessionId, item: &str, shortages: Vec<Option<String>>) {
        for seat in shortages {
            if self.places >= PLACES_MAX || (self.items.len() >= ITEMS_MAX && !self.has(item)) {
                self.offers.push((session, item.to_owned(), seat));
                continue;
            }
            let line = self.items.entry(item.to_owned()).or_default().entry(seat).or_default();
            if line.members.insert(session) {
                line.oldest_first.push_back(session);
                self.places += 1;
                // The item need not change for this till to be due: it may have asked for more than is free.
                self.rounds.entry(item.to_owned()).or_insert(Round::first(now + self.interval));
            }
        }
    }

    /// Notes that an item's entry has changed. Rounds that are under way go on, until one finds nothing to offer.
    pub fn note_update(&mut self, now: Moment, item: &str, entry: &Entry) {
        if self.has(item) && !fail_point!("refund-wakes-nobody") {
            let at = if entry.free() > 0 { entry.credit_at() } else { now };
            self.rounds.entry(item.to_owned()).or_insert(Round::first(at));
        }
    }

    /// Wakes the tills that are due.
    pub fn advance(&mut self, now: Moment, cache: &AvailabilityCache) {
        let due = self.rounds.iter().filter(|(_, round)| round.at <= now);
        for (item, one_in) in due.map(|(item, round)| (item.clone(), round.one_in)).collect::<Vec<_>>() {
            self.rounds.remove(&item);
            if cache.get(&item).is_some_and(|entry| self.wake(&item, entry, one_in)) {
                let one_in = one_in.div_ceil(GROWTH);
                self.rounds.insert(item, Round { at: now + self.interval, one_in });
            }
        }
    }

    pub fn take_offers(&mut self) -> Vec<Offer> {
        std::mem::take(&mut self.offers)
    }

    /// Drops the places of closed connections, now and then.
    pub fn sweep(&mut self, now: Moment, is_open: impl Fn(SessionId) -> bool) {
        if now - self.swept_at < SWEEP_INTERVAL {
            return;
        }
        self.swept_at = now;
        self.items.retain(|_, lines| {
            lines.retain(|_, line| {
                line.oldest_first.retain(|&session| is_open(session) || !line.members.remove(&session));
                !line.members.is_empty()
            });
            !lines.is_empty()
        });
        self.places = self.items.values().flat_map(BTreeMap::values).map(|line| line.members.len()).sum();
    }

    /// Wakes some of those who wait for what can be had, and says whether any of them are left.
    fn wake(&mut self, item: &str, entry: &Entry, one_in: u64) -> bool {
        let Some(lines) = self.items.get_mut(item).filter(|_| entry.is_worth_offering(&Want::Count(1)))
        else {
            return false;
        };
        let mut are_any_left = false;
        lines.retain(|seat, line| {
            let units = match seat {
                None => entry.free().max(1),
                Some(seat) if entry.is_worth_offering(&Want::Seats(vec![seat.clone()])) => 1,
                Some(_) => return true,
            };
            let count = (line.members.len() as u64 * units.min(one_in)).div_ceil(one_in) as usize;
            for session in line.oldest_first.drain(..count) {
                line.members.remove(&session);
                self.offers.push((session, item.to_owned(), seat.clone()));
            }
            self.places -= count;
            are_any_left |= !line.members.is_empty();
            !line.members.is_empty()
        });
        if lines.is_empty() {
            self.items.remove(item);
        }
        are_any_left
    }
}

impl Round {
    fn first(at: Moment) -> Self {
        Self { at, one_in: FIRST_ONE_IN }
    }
}
