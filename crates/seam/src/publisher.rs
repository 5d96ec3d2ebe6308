//! The leader's side of the availability caches: which routers watch which items, and what each is told.
//!
//! A router is subscribed to an item when the leader refuses it a claim, or when it asks. From then on it is sent the
//! item's availability after every decision that changes it. An item that does not change costs nothing. Of a seat
//! map, only the first update names all the seats, and the rest name those that have changed. A router that misses
//! one asks afresh.
//!
//! When only a few units come free, every router with a crowd would send a claim, and most of those customers would
//! cross the backbone to hear "no". So the leader gives *credit* for them to no more far routers than there are units
//! to spare, and the others leave the units alone for one turn. Between routers that report crowds, units go by [shares](super::shares).
//!
//! Such units are also *contested* for a few turns, in which the leader grants them only to prompt tills' customers.
//! A slow till would take seconds to sell one or hand it back. And the pending sales of a site that has come back would
//! pass it from one doomed basket to the next. But once only slow tills are asking, there is nobody to keep it for.
//! Nothing here bears on safety: only a decision grants.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use seamline_core::{DeviceId, Moment, ServerId, Units};
use seamline_escrow::{Availability, Seating};

use super::message::{RequestNumber, Update};
use super::shares::Shares;

/// How often a router with subscriptions hears from the leader at least, so that it notices a lost update.
pub(super) const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(500);
/// A subscription this old ends with its item's next change. A router that still cares subscribes again.
const SUBSCRIPTION_TIME: Duration = Duration::from_secs(10);
/// Five turns for a waitlist to wake every till, and as many for a customer to come.
const CONTESTED_TURNS: u32 = 10;
/// So many slow tills in a row, with no prompt one between them, show that the whole crowd is slow.
const SLOW_CROWD_MIN: usize = 3;
/// Bounds the items that are watched, here and so in every router's cache.
const ITEMS_MAX: usize = 1 << 17;

#[derive(Default)]
pub(super) struct Publisher {
    /// The servers in the leader's region. A claim from one of them is refused quickly, so they always have credit.
    near: BTreeSet<ServerId>,
    turn: Duration,
    /// What every stream's version starts from.
    first_version: u64,
    items: BTreeMap<String, Topic>,
    /// The items that some router must be sent, whether or not they change.
    owed: BTreeSet<String>,
    /// Those whose free units are allotted, each with when that lapses.
    allotted: BTreeMap<String, Moment>,
    streams: BTreeMap<ServerId, Stream>,
}

#[derive(Default)]
struct Topic {
    subscribers: BTreeMap<ServerId, Subscriber>,
    published: Availability,
    /// Whether it was last published with nothing free.
    was_empty: bool,
    contested_until: Moment,
    /// The first few slow tills whose customers have asked since the last prompt till's.
    slow_tills: BTreeSet<DeviceId>,
    shares: Shares,
}

#[derive(Default)]
struct Subscriber {
    since: Moment,
    /// The size of the seat map that it has.
    seats: u64,
    is_owed: bool,
    /// Whether it has been sent what was last published, and has not asked for it afresh.
    is_in_step: bool,
    /// How many free units it was last not shown.
    hidden: u64,
}

/// All that goes to one router.
#[derive(Default)]
struct Stream {
    version: u64,
    updates: Vec<Update>,
    /// When it last heard from this leader, if it was ever sent an update.
    sent_at: Option<Moment>,
    decided_through: Option<RequestNumber>,
}

/// An item as a decision leaves it.
#[derive(Default)]
pub(super) struct News {
    pub availability: Availability,
    pub seating: Option<Arc<Seating>>,
    pub is_recall_recent: bool,
    pub awaited: u64,
}

impl Publisher {
    /// A voter can stop deciding and begin again within one term, and routers then see no new leader. So each of its
    /// `spell`s as leader numbers its messages above all of the last one's, which routers take for a gap.
    pub fn new(near: BTreeSet<ServerId>, turn: Duration, spell: u32) -> Self {
        Self { near, turn, first_version: u64::from(spell) << 40, ..Self::default() }
    }

    pub fn is_watched(&self, item: &str) -> bool {
        self.items.contains_key(item)
    }

    /// Whether any units that are free have only just come to an item that customers were refused.
    pub fn is_contested(&self, now: Moment, item: &str) -> bool {
        self.items.get(item).is_some_and(|topic| topic.was_empty || now < topic.contested_until)
    }

    /// Notes a customer's claim, and says whether it must leave contested units to prompter tills' customers.
    pub fn note_customer(&mut self, item: &str, till: DeviceId, is_slow: bool) -> bool {
        let Some(Topic { slow_tills, .. }) = self.items.get_mut(item) else { return false };
        if !is_slow {
            slow_tills.clear();
        } else if slow_tills.len() < SLOW_CROWD_MIN {
            slow_tills.insert(till);
        }
        is_slow && slow_tills.len() < SLOW_CROWD_MIN
    }

    /// Starts or renews a subscription. `seats` is given if the router has said how much of the seat map it has.
    pub fn subscribe(&mut self, now: Moment, router: ServerId, item: &str, seats: Option<u64>) {
        if self.items.len() >= ITEMS_MAX && !self.is_watched(item) {
            self.forget_all();
        }
        let subscriber =
            self.items.entry(item.to_owned()).or_default().subscribers.entry(router).or_default();
        let is_in_step = subscriber.is_in_step && seats.is_none();
        let seats = seats.unwrap_or(subscriber.seats);
        *subscriber = Subscriber { since: now, seats, is_owed: true, is_in_step, ..*subscriber };
        self.owed.insert(item.to_owned());
    }

    /// Notes that a customer's claim has been looked at, so that its router need no longer allow for it.
    pub fn note_decided(&mut self, router: ServerId, number: RequestNumber) {
        self.streams.entry(router).or_default().decided_through = Some(number);
    }

    /// Notes how many customers a router with a crowd has refused since it last said.
    pub fn note_crowd(&mut self, now: Moment, router: ServerId, item: &str, refused: u32) {
        self.items.get_mut(item).into_iter().for_each(|topic| topic.shares.report(now, router, refused));
    }

    pub fn note_grant(&mut self, router: ServerId, item: &str, units: u64) {
        self.items.get_mut(item).into_iter().for_each(|topic| topic.shares.note_grant(router, units));
    }

    /// See [`Shares::oldest`].
    pub fn oldest(&mut self, now: Moment, item: &str) -> Option<&mut Units> {
        self.items.get_mut(item)?.shares.oldest(now)
    }

    /// When an item must next be published, even if it has not changed.
    pub fn due_at(&self) -> Option<Moment> {
        self.allotted.values().copied().min()
    }

    /// The items that must be published with the decision being drafted, even if it leaves them alone.
    pub fn take_owed(&mut self, now: Moment) -> BTreeSet<String> {
        self.owed.extend(self.allotted.iter().filter(|(_, at)| **at <= now).map(|(item, _)| item.clone()));
        self.allotted.retain(|_, at| now < *at);
        std::mem::take(&mut self.owed)
    }

    /// Tells an item's subscribers how it stands, unless they know.
    pub fn publish(&mut self, now: Moment, item: &str, news: News) {
        let Some(topic) = self.items.get_mut(item) else { return };
        let News { availability, seating, is_recall_recent, awaited } = news;
        let has_changed = topic.published != availability;
        let change = (availability.seats > 0).then(|| availability.change_since(&topic.published));
        let near_routers = topic.subscribers.keys().filter(|router| self.near.contains(router)).count();
        let mut credits = availability.free().saturating_sub(near_routers as u64);
        match topic.shares.allot(now, availability.free()) {
            Some(lapses_at) => self.allotted.insert(item.to_owned(), lapses_at),
            None => self.allotted.remove(item),
        };
        topic.subscribers.retain(|&router, subscriber| {
            let hidden = topic.shares.hidden_from(router);
            let is_near = self.near.contains(&router);
            let has_credit = is_near || credits > 0 || hidden.is_some();
            credits = credits.saturating_sub(u64::from(!is_near));
            let hidden = hidden.unwrap_or(0);
            let is_news = std::mem::replace(&mut subscriber.hidden, hidden) != hidden || has_changed;
            if !std::mem::take(&mut subscriber.is_owed) && !is_news {
                return true;
            }
            let unsent_seating = seating.as_ref().filter(|seating| seating.size() != subscriber.seats);
            subscriber.seats = unsent_seating.map_or(subscriber.seats, |seating| seating.size());
            let is_last = now - subscriber.since >= SUBSCRIPTION_TIME;
            let change = change.as_ref().filter(|_| subscriber.is_in_step);
            subscriber.is_in_step = true;
            let stream = self.streams.entry(router).or_default();
            stream.updates.push(Update {
                item: item.to_owned(),
                availability: change.unwrap_or(&availability).clone().less(hidden),
                is_change: change.is_some(),
                seat_map: unsent_seating.map(|seating| seating.to_map()),
                has_credit,
                is_recall_recent,
                awaited,
                decided_through: stream.decided_through,
                is_last,
            });
            !is_last
        });
        if std::mem::replace(&mut topic.was_empty, availability.free() == 0) {
            topic.contested_until = now + self.turn * CONTESTED_TURNS;
        }
        topic.published = availability;
        if topic.subscribers.is_empty() {
            self.items.remove(item);
        }
    }

    /// The routers that must be sent a message now, even if they are due no answers.
    pub fn due(&self, now: Moment) -> impl Iterator<Item = ServerId> {
        let is_due = move |stream: &Stream| {
            !stream.updates.is_empty() || stream.sent_at.is_some_and(|at| now - at >= HEARTBEAT_INTERVAL)
        };
        self.streams.iter().filter(move |(_, stream)| is_due(stream)).map(|(&router, _)| router)
    }

    /// The version and the updates for a message that is going to a router.
    pub fn take_updates(&mut self, now: Moment, router: ServerId) -> (u64, Vec<Update>) {
        let stream = self.streams.entry(router).or_default();
        stream.version += u64::from(!stream.updates.is_empty());
        stream.sent_at = (stream.version > 0).then_some(now);
        (self.first_version + stream.version, std::mem::take(&mut stream.updates))
    }

    /// Ends every subscription. Each router sees a gap in its versions, and subscribes again to what it still needs.
    fn forget_all(&mut self) {
        self.items.clear();
        for stream in self.streams.values_mut() {
            stream.updates.clear();
            stream.version += 1;
        }
    }
}
