//! One session's messages of one kind, in order, while they wait for credit.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use seamline_cluster::SessionId;
use seamline_core::limits::UPLOAD_GROUPS_UNASKED;
use seamline_core::protocol::ToServer;
use seamline_core::rights::{Claim, ClaimId, StockChange, Supply, TopUp, Want};
use seamline_core::{DeviceId, Moment};

use super::Cost;
use crate::sessions::Incoming;

/// The most that is live: a few sales, or a basket's claims.
const LIVE_TIME_MAX: Duration = Duration::from_micros(500);
/// A line's turn ends once it has cost this much.
pub(super) const TURN_TIME: Duration = Duration::from_millis(1);
/// What checking a group reads is known only afterwards, so a turn also ends after so many.
pub(super) const TURN_GROUPS_MAX: usize = UPLOAD_GROUPS_UNASKED;
/// How much one line holds. It is several times an upload window.
const LINE_BYTES_MAX: usize = 8 << 20;
/// What a message counts for at least, so that tiny ones are bounded too.
const MESSAGE_BYTES_MIN: usize = 256;
/// How many top-ups are looked through for a claim: a large assortment, for less than the claim's own price.
const SEARCHED_MAX: usize = 256;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct LineId {
    pub session: SessionId,
    pub traffic: Traffic,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Traffic {
    /// Greetings, reads, holds, customers' claims, and all else that somebody is waiting for.
    Requests,
    Uploads,
    /// Top-ups, and the claims of pending sales.
    Restocking,
}

/// How much a line has left, by price. All that is live comes before all that is not.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Size {
    Live(Duration),
    Bulk(Duration),
}

pub(super) struct Line {
    pub device: DeviceId,
    /// How many groups the device says that it has yet to send.
    pub backlog: u32,
    messages: VecDeque<Waiting>,
    bytes: usize,
    price: Duration,
    /// The restocking that is here. A device repeats it until it is answered, and one copy will do.
    asked: BTreeSet<ClaimId>,
}

struct Waiting {
    message: Incoming,
    bytes: usize,
    arrived_at: Moment,
}

/// A session has sent far more than any device does without waiting for answers.
#[derive(Debug, thiserror::Error)]
#[error("too much was sent while this device was being slowed")]
pub(crate) struct Flooded;

impl LineId {
    pub fn all(session: SessionId) -> [Self; 3] {
        [Traffic::Requests, Traffic::Uploads, Traffic::Restocking].map(|traffic| Self { session, traffic })
    }
}

impl Traffic {
    pub fn of(message: &ToServer) -> Self {
        match message {
            ToServer::Upload(_) => Self::Uploads,
            ToServer::TopUps(top_ups) if !top_ups.is_empty() => Self::Restocking,
            ToServer::Claims(claims) if are_all(claims, |claim| claim.is_pending) => Self::Restocking,
            _ => Self::Requests,
        }
    }
}

impl Size {
    /// Of a message that has nothing before or behind it.
    pub fn of(message: &ToServer, cost: Cost) -> Self {
        let is_small = match message {
            // It leads to a first cut, and thousands come at once.
            ToServer::Hello(_) => false,
            ToServer::Upload(upload) => upload.groups.len() <= TURN_GROUPS_MAX,
            _ => Traffic::of(message) == Traffic::Requests,
        };
        if is_small && cost.time <= LIVE_TIME_MAX { Self::Live(cost.time) } else { Self::Bulk(cost.time) }
    }

    pub fn is_live(self) -> bool {
        matches!(self, Self::Live(_))
    }
}

impl Line {
    pub fn new(device: DeviceId) -> Self {
        let (backlog, messages, bytes, price, asked) = Default::default();
        Self { device, backlog, messages, bytes, price, asked }
    }

    pub fn is_empty(&self) -> bool {
        self.messages.is_empty()
    }

    pub fn starts_with_claims(&self) -> bool {
        self.messages.front().is_some_and(|it| matches!(*it.message, ToServer::Claims(_)))
    }

    pub fn size(&self, traffic: Traffic) -> Size {
        let is_greeting = self.messages.front().is_some_and(|it| matches!(*it.message, ToServer::Hello(_)));
        if traffic != Traffic::Restocking && !is_greeting && self.backlog == 0 && self.price <= LIVE_TIME_MAX
        {
            Size::Live(self.price)
        } else {
            Size::Bulk(self.price + Cost::USUAL_GROUP.time * self.backlog)
        }
    }

    pub fn groups(&self) -> usize {
        let groups = |waiting: &Waiting| match &*waiting.message {
            ToServer::Upload(upload) => upload.groups.len(),
            _ => 0,
        };
        self.messages.iter().map(groups).sum()
    }

    pub fn claims(&self) -> usize {
        let claims = |waiting: &Waiting| match &*waiting.message {
            ToServer::Claims(claims) => claims.len(),
            _ => 0,
        };
        self.messages.iter().map(claims).sum()
    }

    pub fn push(&mut self, mut message: Incoming, now: Moment) -> Result<(), Flooded> {
        let is_restocking = Traffic::of(&message) == Traffic::Restocking;
        if is_restocking && !retain_asked(&mut message, |id| self.asked.insert(id)) {
            return Ok(());
        }
        let cost = message.cost();
        let bytes = memory_bytes(&message, cost);
        if self.bytes + bytes > LINE_BYTES_MAX {
            return Err(Flooded);
        }
        self.bytes += bytes;
        self.price += cost.price(&message);
        if let Some(last) = self.messages.back_mut() {
            // A turn takes one message, and a till that falls behind sends one for each sale.
            let Some(unjoined) = last.message.join_upload(message, TURN_GROUPS_MAX) else {
                last.bytes += bytes;
                return Ok(());
            };
            message = unjoined;
        }
        self.messages.push_back(Waiting { message, bytes, arrived_at: now });
        Ok(())
    }

    pub fn put_back(&mut self, message: Incoming, arrived_at: Moment) {
        let cost = message.cost();
        let bytes = memory_bytes(&message, cost);
        self.bytes += bytes;
        self.price += cost.price(&message);
        self.messages.push_front(Waiting { message, bytes, arrived_at });
    }

    /// One turn's part of the first message that is still of use, with its cost and when it came.
    pub fn take(&mut self, now: Moment) -> Option<(Incoming, Cost, Moment)> {
        loop {
            let Waiting { mut message, bytes, arrived_at } = self.messages.pop_front()?;
            let is_expired = |claim: &Claim| claim.time_left <= now - arrived_at;
            let is_of_use = !matches!(&*message, ToServer::Claims(claims) if are_all(claims, is_expired));
            let rest = if is_of_use { split_turn(&mut message) } else { None };
            let cost = message.cost();
            self.bytes -= bytes;
            if let Some(rest) = rest {
                let bytes = bytes.saturating_sub(memory_bytes(&message, cost));
                self.bytes += bytes;
                self.messages.push_front(Waiting { message: rest, bytes, arrived_at });
            }
            let price = if self.is_empty() { self.price } else { cost.price(&message) };
            self.price = self.price.saturating_sub(price);
            retain_asked(&mut message, |id| {
                self.asked.remove(&id);
                true
            });
            if let Some(ToServer::Claims(claims)) = message.request_mut() {
                claims.iter_mut().for_each(|it| it.time_left = it.time_left.saturating_sub(now - arrived_at));
            }
            if is_of_use {
                return Some((message, cost, arrived_at));
            }
        }
    }

    /// Takes the top-up for a claim's item out of its turn, if there is one near the front.
    pub fn take_top_up(&mut self, claim: &Claim) -> Option<(Incoming, Cost, Moment)> {
        let (index, place) = self.find_top_up(claim)?;
        let Waiting { message, bytes, arrived_at } = &mut self.messages[index];
        let Some(ToServer::TopUps(top_ups)) = message.request_mut() else {
            unreachable!("that is where it was found")
        };
        let (top_up, arrived_at) = (top_ups.remove(place), *arrived_at);
        if top_ups.is_empty() {
            self.bytes -= *bytes;
            self.messages.remove(index);
        }
        self.asked.remove(&top_up.id);
        let price = if self.is_empty() { self.price } else { Cost::price_of_top_up(&top_up) };
        self.price = self.price.saturating_sub(price);
        let message = Incoming::from(ToServer::TopUps(vec![top_up]));
        let cost = message.cost();
        Some((message, cost, arrived_at))
    }

    /// Which message it is in, and where in that.
    fn find_top_up(&self, claim: &Claim) -> Option<(usize, usize)> {
        let places = self.messages.iter().take(SEARCHED_MAX).enumerate().flat_map(|(index, waiting)| {
            let top_ups = if let ToServer::TopUps(top_ups) = &*waiting.message { &top_ups[..] } else { &[] };
            top_ups.iter().enumerate().map(move |(place, top_up)| ((index, place), top_up))
        });
        let is_for_it = |top_up: &TopUp| top_up.scope == claim.scope && top_up.item == claim.item;
        places.take(SEARCHED_MAX).find(|(_, top_up)| is_for_it(top_up)).map(|(place, _)| place)
    }
}

/// False if there are none. An empty message is judged like any other, and a barred device is sent away for it.
fn are_all(claims: &[Claim], is_so: impl Fn(&Claim) -> bool) -> bool {
    !claims.is_empty() && claims.iter().all(is_so)
}

/// Keeps some of a message's claims or top-ups, and returns whether any are left.
fn retain_asked(message: &mut Incoming, mut keep: impl FnMut(ClaimId) -> bool) -> bool {
    match message.request_mut() {
        Some(ToServer::Claims(claims)) => {
            claims.retain(|claim| keep(claim.id));
            !claims.is_empty()
        }
        Some(ToServer::TopUps(top_ups)) => {
            top_ups.retain(|top_up| keep(top_up.id));
            !top_ups.is_empty()
        }
        _ => false,
    }
}

/// Leaves one turn's groups, claims or top-ups in a message, and returns the rest.
fn split_turn(message: &mut Incoming) -> Option<Incoming> {
    let Some(request) = message.request_mut() else {
        let count = turn_length(message.group_costs().take(TURN_GROUPS_MAX).map(|cost| cost.time));
        return message.split_upload(count);
    };
    match request {
        ToServer::Claims(claims) => {
            let count = turn_length(claims.iter().map(Cost::price_of_claim));
            // A basket is judged whole, so a turn ends before the one that it would cut, unless that is its first.
            let cut = claims.get(count).map(|claim| claim.basket);
            let whole = claims[..count].iter().rposition(|claim| Some(claim.basket) != cut);
            let rest = claims.split_off(whole.map_or(count, |last| last + 1));
            (!rest.is_empty()).then(|| ToServer::Claims(rest).into())
        }
        ToServer::TopUps(top_ups) => {
            let rest = top_ups.split_off(turn_length(top_ups.iter().map(Cost::price_of_top_up)));
            (!rest.is_empty()).then(|| ToServer::TopUps(rest).into())
        }
        _ => None,
    }
}

/// How many parts begin within one turn.
fn turn_length(prices: impl Iterator<Item = Duration>) -> usize {
    let mut spent = Duration::ZERO;
    let begins_in_time = |price: &Duration| {
        let began = spent;
        spent += *price;
        began < TURN_TIME
    };
    prices.take_while(begins_in_time).count()
}

/// About how much memory a message takes.
fn memory_bytes(message: &Incoming, cost: Cost) -> usize {
    (cost.bytes + (lists_bytes(message) + message.notes_bytes()) / 4).max(MESSAGE_BYTES_MIN)
}

/// What a message's lists take in memory, which can be many times what they took on the wire.
fn lists_bytes(message: &ToServer) -> usize {
    let labels_bytes = |want: &Want| match want {
        Want::Seats(labels) => size_of_val(&labels[..]),
        Want::Parties(parties) => size_of_val(&parties.sizes[..]) + size_of_val(&parties.own[..]),
        Want::Count(_) | Want::Together(_) => 0,
    };
    let change_bytes = |(_, change): &(String, StockChange)| match change {
        StockChange::Create(Supply::Seats(map)) | StockChange::Add(Supply::Seats(map)) => {
            (map.0.len() + change.seats()) * size_of::<String>()
        }
        _ => change.seats() * size_of::<String>(),
    };
    match message {
        ToServer::Upload(upload) => upload.groups.iter().map(|edits| size_of_val(&edits[..])).sum(),
        ToServer::Claims(claims) => {
            size_of_val(&claims[..]) + claims.iter().map(|claim| labels_bytes(&claim.want)).sum::<usize>()
        }
        ToServer::TopUps(top_ups) => size_of_val(&top_ups[..]),
        ToServer::Stock(request) => {
            size_of_val(&request.changes[..]) + request.changes.iter().map(change_bytes).sum::<usize>()
        }
        _ => 0,
    }
}
