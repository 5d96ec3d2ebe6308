//! The leader's side of the leases, by which a router with a crowd says "sold out" and "seat taken" without asking.
//!
//! A lease is a [check](super::lead_checks) with a promise: until its holder has let go, nothing will make the item less sold
//! than the updates so far have shown. So a refund, a site's notice or a change to stock of a leased item is *held*, while the
//! leader *ends* the item's leases. That takes a round trip, and rests on no clock.
//!
//! Only a holder that is silent is waited out. Its lease lasts [`LEASE_TIME`] from when it asked, and the leader waits ten times
//! as long. It counts ticks, so a leap of its clock counts as one. That is safe unless one clock runs nine times as fast as another.
//!
//! An item's first lease waits until a row in the books says that it is leased. A new leader ends the leases on those items at
//! every server. A forced epoch may lack such rows, and has [a wait of its own](super::rivalry::Overruling).
//!
//! Refunds that come in a stream would each be held, and so lie unsold for longer. Such an item is *restless*, and gets no lease.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use seamline_cluster::{Charter, Epoch};
use seamline_core::rights::StockRequest;
use seamline_core::{Format, Moment, ServerId, Topology, fail_point};
use seamline_escrow::{Draft, Rows, has_silenced_rivals, leased_items};

use super::message::{Body, Ending};
use super::queue::{Asked, Sender};
use super::raft::TICK;
use super::rivalry::Overruling;

/// It outlasts a round trip between continents, and the wait for the next renewal.
pub(super) const LEASE_TIME: Duration = Duration::from_millis(250);
/// After so many ticks, a lease has ended by any clock.
pub(super) const LEASE_TICKS: u32 = 10 * (LEASE_TIME.as_millis() / TICK.as_millis()) as u32;
/// How often a holder that has not let go is asked again.
const REMINDER_TICKS: u32 = 4;
/// An item is restless if so many decisions within this time have restocked it.
const RESTLESS_DECISIONS: usize = 5;
const RESTLESS_TIME: Duration = Duration::from_secs(1);
/// Any more items get no leases.
const ITEMS_MAX: usize = 1024;
/// Any more changes to stock are left to their routers' next copies.
const HELD_REQUESTS_MAX: usize = 64;

#[derive(Default)]
pub(super) struct Leases {
    items: BTreeMap<String, Leased>,
    /// Each router's latest request for each item, until a decision has nothing held for that item.
    asks: BTreeMap<(String, ServerId), Asked>,
    /// The keys of returns and notices.
    held_returns: BTreeSet<String>,
    held_requests: Vec<Asked>,
    /// Whether some item's last holder has let go, so that what is held is to be tried again.
    is_retry_due: bool,
    /// While this lasts every item counts as leased, to voters who cannot be asked to let go.
    overruling: Option<Overruling>,
    /// Whether the next decision is to record that it is over.
    has_overruled: bool,
    /// The items whose rows are to be removed.
    forgotten: Vec<String>,
    /// Those whose endings have begun or finished since the last decision.
    changed: BTreeSet<String>,
    last_round: u64,
    ticks: u32,
    reign: (Epoch, u64),
    outbox: Vec<(ServerId, Body)>,
}

#[derive(Default)]
struct Leased {
    /// Each with the ticks after which it has surely let go.
    holders: BTreeMap<ServerId, u32>,
    /// The round in which its leases are being ended. None is given meanwhile.
    ending: Option<u64>,
    is_recorded: bool,
    /// The last few decisions that have restocked it, the latest first.
    restocked_at: [Option<Moment>; RESTLESS_DECISIONS],
    /// Since a router last asked. No holder is left once that is [`LEASE_TICKS`].
    idle_ticks: u32,
}

/// What a router that has asked for a lease is to be told.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Reply {
    /// Only once the decision being drafted is committed.
    FirstLease,
    Lease,
    Refusal,
}

impl Leases {
    /// Begins to end what earlier leaders have given, which any server may hold.
    ///
    /// A voter can lead in several `spell`s of one term. A holder that let go in an earlier one may have a lease again.
    pub fn inherit(
        charter: &Charter,
        (term, spell): (u64, u32),
        cut: &dyn Rows,
        cluster: (&Topology, Format),
    ) -> Self {
        let (topology, format) = cluster;
        let is_overruling = !charter.overruled.is_empty()
            && format >= Format::V36
            && !has_silenced_rivals(cut, charter.writer);
        let mut leases = Self {
            reign: (charter.epoch, term),
            last_round: u64::from(spell) << 40,
            overruling: is_overruling.then(Overruling::new),
            ..Self::default()
        };
        for item in leased_items(cut).into_iter().filter(|_| !fail_point!("new-leader-ignores-leases")) {
            let holders = topology.servers.keys().map(|&server| (server, LEASE_TICKS)).collect();
            leases.items.insert(item.clone(), Leased { holders, is_recorded: true, ..Leased::default() });
            leases.end(&item);
        }
        leases
    }

    /// Whether something may be held for an item, so that nobody should call it sold.
    pub fn is_ending(&self, item: &str) -> bool {
        self.items.get(item).is_some_and(|leased| leased.ending.is_some())
    }

    pub fn has_work(&self) -> bool {
        self.is_retry_due || !self.forgotten.is_empty()
    }

    /// Keeps the key of a return or a notice, if it must wait.
    pub fn holds_return(&mut self, now: Moment, key: &str, draft: &mut Draft<'_>) -> bool {
        if self.is_unused() || fail_point!("refund-outruns-a-lease") {
            return false;
        }
        let mut items = draft.items_restocked_by(key);
        // This leader's holders were told nothing that its books do not show.
        items.retain(|item| {
            self.overruling.is_some()
                || self.is_ending(item)
                || (self.items.contains_key(item) && draft.may_look_sold(item))
        });
        let must_wait = self.must_wait(now, &items);
        self.held_returns.extend(must_wait.then(|| key.to_owned()));
        must_wait
    }

    /// Whether a change to stock must wait. So must a withdrawal, which makes an item look sold out before it is committed.
    pub fn holds_change(&mut self, now: Moment, request: &StockRequest, draft: &mut Draft<'_>) -> bool {
        if self.is_unused()
            || request.dry_run
            || request.is_too_large()
            || fail_point!("restock-outruns-a-lease")
        {
            return false;
        }
        let items = Vec::from_iter(request.changes.iter().map(|(item, _)| draft.name_requested(item)));
        self.must_wait(now, &items)
    }

    fn is_unused(&self) -> bool {
        self.items.is_empty() && self.overruling.is_none()
    }

    /// Whether a change to these items must wait. If so, their leases are being ended.
    fn must_wait(&mut self, now: Moment, items: &[String]) -> bool {
        let is_leased = |item| self.items.get(item).is_some_and(|leased| !leased.holders.is_empty());
        let must_wait = items.iter().any(|item| self.overruling.is_some() || is_leased(item));
        for item in items {
            if must_wait && (self.overruling.is_some() || self.items.contains_key(item)) {
                self.end(item);
            } else if let Some(Leased { restocked_at, .. }) = self.items.get_mut(item)
                && restocked_at[0] != Some(now)
            {
                restocked_at.rotate_right(1);
                restocked_at[0] = Some(now);
            }
        }
        must_wait
    }

    /// Keeps a change to stock that [must wait](Self::holds_change).
    pub fn hold_request(&mut self, asked: Asked, unanswered: &mut BTreeSet<Sender>) {
        if self.held_requests.len() < HELD_REQUESTS_MAX {
            self.held_requests.push(asked);
        } else {
            unanswered.remove(&asked.sender);
        }
    }

    /// The returns and the requests that the decision being drafted is to try again.
    pub fn take_due(&mut self) -> (BTreeSet<String>, Vec<Asked>) {
        if !std::mem::take(&mut self.is_retry_due) {
            return Default::default();
        }
        for (item, leased) in self.items.iter_mut().filter(|(_, leased)| leased.holders.is_empty()) {
            self.changed.extend(leased.ending.take().map(|_| item.clone()));
        }
        (std::mem::take(&mut self.held_returns), std::mem::take(&mut self.held_requests))
    }

    /// Takes a router's request for a lease. It is answered by [`Self::take_replies`].
    pub fn ask(&mut self, item: String, asked: Asked, unanswered: &mut BTreeSet<Sender>) {
        if let Some(earlier) = self.asks.insert((item, asked.sender.0), asked) {
            unanswered.remove(&earlier.sender);
        }
    }

    /// Gives the leases that can be given. It must come after all else that a decision does to stock.
    pub fn take_replies(&mut self, now: Moment, draft: &mut Draft<'_>) -> Vec<(Asked, Reply)> {
        self.forgotten.drain(..).for_each(|item| draft.record_lease(&item, false));
        if std::mem::take(&mut self.has_overruled) {
            draft.record_silenced_rivals();
        }
        let mut replies = Vec::new();
        for ((item, router), asked) in std::mem::take(&mut self.asks) {
            if self.is_ending(&item) {
                self.asks.insert((item, router), asked);
                continue;
            }
            let has_room = self.items.len() < ITEMS_MAX || self.items.contains_key(&item);
            if !has_room || draft.item(&item).is_none() {
                replies.push((asked, Reply::Refusal));
                continue;
            }
            let leased = self.items.entry(item.clone()).or_default();
            leased.idle_ticks = 0;
            if leased.restocked_at[RESTLESS_DECISIONS - 1].is_some_and(|at| now - at < RESTLESS_TIME) {
                replies.push((asked, Reply::Refusal));
                continue;
            }
            leased.holders.insert(router, LEASE_TICKS);
            if std::mem::replace(&mut leased.is_recorded, true) {
                replies.push((asked, Reply::Lease));
            } else {
                draft.record_lease(&item, true);
                replies.push((asked, Reply::FirstLease));
            }
        }
        replies
    }

    /// The items that routers must hear of again, since [`Self::is_ending`] has changed.
    pub fn take_changed(&mut self) -> BTreeSet<String> {
        std::mem::take(&mut self.changed)
    }

    /// Notes that a router and its devices have let go of an item.
    pub fn note_ended(&mut self, router: ServerId, Ending { reign, round, item }: &Ending) {
        let is_awaited = |leased: &&mut Leased| *reign == self.reign && leased.ending == Some(*round);
        if let Some(leased) = self.items.get_mut(item).filter(is_awaited) {
            self.is_retry_due |= leased.holders.remove(&router).is_some() && leased.holders.is_empty();
        }
    }

    /// Notes that a server has the charter of an epoch.
    pub fn note_informed(&mut self, server: ServerId, epoch: Epoch) {
        if let Some(overruling) = self.overruling.as_mut().filter(|_| epoch == self.reign.0) {
            overruling.note_informed(server);
        }
    }

    pub fn tick(&mut self, topology: &Topology) {
        let is_reminder_due = self.ticks.is_multiple_of(REMINDER_TICKS);
        self.ticks = self.ticks.wrapping_add(1);
        if self.overruling.take_if(|overruling| overruling.tick(topology)).is_some() {
            self.has_overruled = true;
            self.is_retry_due = true;
        }
        if let Some(overruling) = self.overruling.as_ref().filter(|_| is_reminder_due) {
            let ask = |server| (server, Body::AskEpoch(self.reign.0));
            self.outbox.extend(overruling.to_ask(topology).into_iter().map(ask));
        }
        self.items.retain(|item, leased| {
            self.is_retry_due |= leased.tick();
            if is_reminder_due {
                leased.remind(self.reign, item, &mut self.outbox);
            }
            let is_kept = leased.ending.is_some() || leased.idle_ticks < LEASE_TICKS;
            self.forgotten.extend((!is_kept && leased.is_recorded).then(|| item.clone()));
            is_kept
        });
    }

    pub fn take_messages(&mut self) -> Vec<(ServerId, Body)> {
        std::mem::take(&mut self.outbox)
    }

    fn end(&mut self, item: &str) {
        if self.items.len() >= ITEMS_MAX && !self.items.contains_key(item) {
            return;
        }
        let leased = self.items.entry(item.to_owned()).or_default();
        if leased.ending.is_none() {
            self.last_round += 1;
            leased.ending = Some(self.last_round);
            leased.remind(self.reign, item, &mut self.outbox);
            self.changed.insert(item.to_owned());
        }
    }
}

impl Leased {
    /// Lets a tick pass, and says whether that ends the wait for its last holder.
    fn tick(&mut self) -> bool {
        let is_waiting = self.ending.is_some() && !self.holders.is_empty();
        self.idle_ticks = self.idle_ticks.saturating_add(1);
        self.holders.retain(|_, ticks_left| {
            *ticks_left -= 1;
            *ticks_left > 0 && !(is_waiting && fail_point!("silent-lease-is-not-waited-out"))
        });
        is_waiting && self.holders.is_empty()
    }

    /// Tells its holders to let go, if its leases are being ended.
    fn remind(&self, reign: (Epoch, u64), item: &str, outbox: &mut Vec<(ServerId, Body)>) {
        let Some(round) = self.ending else { return };
        let ending = Ending { reign, round, item: item.to_owned() };
        outbox.extend(self.holders.keys().map(|&holder| (holder, Body::EndLeases(ending.clone()))));
    }
}
