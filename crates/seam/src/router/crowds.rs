//! The items for which this router is refusing a crowd, and its [leases](crate::leases) on them.
//!
//! While there is a crowd it asks for a lease again and again. Each counts from when it was asked for, so a pause here or on the
//! way only shortens it.

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_core::{Moment, fail_point};

use crate::leases::LEASE_TIME;
use crate::message::RequestNumber;

/// The time between a router's requests for one item.
const RENEWAL_INTERVAL: Duration = Duration::from_millis(40);

pub(super) struct Crowds {
    /// So many customers within a lease's time are a crowd, for as long again.
    customers_min: u32,
    items: BTreeMap<String, Crowd>,
    /// When the next request for a lease may be due.
    due_at: Option<Moment>,
}

#[derive(Default)]
struct Crowd {
    counted_since: Moment,
    counted: u32,
    lasts_until: Moment,
    /// The customers that the leader has not been told of.
    unreported: u32,
    renew_at: Moment,
    /// The first request since the leader last ended its lease. The answer to an earlier one is worth nothing.
    first_request: Option<RequestNumber>,
    leased_until: Moment,
    /// Whether the leader's last word was to end or to refuse a lease.
    is_withheld: bool,
}

/// What a router may do for a customer whose item its cache calls sold.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Standing {
    /// Say so, for this much longer.
    Leased(Duration),
    /// Say "none now". Units are coming back, so the crowd would mostly wait for a check only to hear that.
    Withheld,
    /// Wait for a check.
    Unchecked,
}

impl Crowds {
    pub fn new(customers_min: u32) -> Self {
        Self { customers_min, items: BTreeMap::new(), due_at: None }
    }

    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    pub fn due_at(&self) -> Option<Moment> {
        self.due_at.filter(|_| !self.is_empty())
    }

    pub fn standing(&self, now: Moment, item: &str) -> Standing {
        match self.items.get(item) {
            Some(crowd) if now < crowd.leased_until => Standing::Leased(crowd.leased_until - now),
            Some(crowd) if crowd.is_withheld && now < crowd.lasts_until => Standing::Withheld,
            _ => Standing::Unchecked,
        }
    }

    pub fn note_refused(&mut self, now: Moment, item: &str, customers: u32) {
        let crowd = match self.items.get_mut(item) {
            Some(crowd) => crowd,
            None => self.items.entry(item.to_owned()).or_default(),
        };
        if now - crowd.counted_since >= LEASE_TIME {
            crowd.counted_since = now;
            crowd.counted = 0;
        }
        crowd.counted = crowd.counted.saturating_add(customers);
        crowd.unreported = crowd.unreported.saturating_add(customers);
        if crowd.counted >= self.customers_min {
            crowd.counted_since = now;
            crowd.counted = 0;
            crowd.lasts_until = now + LEASE_TIME;
            self.due_at = Some(self.due_at.map_or(crowd.renew_at, |at| at.min(crowd.renew_at)));
        }
    }

    /// Asks for the leases that are due. `ask` is given the item and its customers since the last time.
    pub fn renew(&mut self, now: Moment, mut ask: impl FnMut(&str, u32) -> RequestNumber) {
        if self.due_at.take_if(|at| *at <= now).is_none() {
            return;
        }
        for (item, crowd) in self.items.iter_mut().filter(|(_, crowd)| now < crowd.lasts_until) {
            if crowd.renew_at <= now {
                crowd.renew_at = now + RENEWAL_INTERVAL;
                let number = ask(item, std::mem::take(&mut crowd.unreported));
                crowd.first_request.get_or_insert(number);
            }
            self.due_at = Some(self.due_at.map_or(crowd.renew_at, |at| at.min(crowd.renew_at)));
        }
    }

    /// Takes the answer to a request: when its lease ends, unless it was refused.
    pub fn note_answer(&mut self, item: &str, number: RequestNumber, until: Option<Moment>) {
        let is_wanted = |crowd: &&mut Crowd| {
            crowd.first_request.is_some_and(|first| first <= number) || fail_point!("ended-lease-comes-late")
        };
        if let Some(crowd) = self.items.get_mut(item).filter(is_wanted) {
            crowd.is_withheld = until.is_none();
            crowd.leased_until = crowd.leased_until.max(until.unwrap_or_default());
        }
    }

    /// Lets go of an item's lease, and asks for the next at once.
    pub fn end(&mut self, now: Moment, item: &str) {
        if let Some(crowd) = self.items.get_mut(item) {
            crowd.first_request = None;
            crowd.leased_until = Moment::default();
            crowd.is_withheld = true;
            crowd.renew_at = now;
            self.due_at = Some(now);
        }
    }

    /// Forgets the items whose customers have gone.
    pub fn sweep(&mut self, now: Moment) {
        self.items.retain(|_, crowd| now - crowd.counted_since < 2 * LEASE_TIME);
    }
}
