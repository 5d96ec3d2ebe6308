//! The people who hold signed codes, and walk from a till to its site's gates whatever the network is doing.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex};

use rand::Rng;
use serde_json::{Value, json};

use crate::world::{ActionId, DeviceIndex, SiteIndex, TODAY};

const WAITING_MAX: usize = 64;
/// The rest stay in the queue, and are seen again at some gate. In a `nearby` world, nobody stays.
const GOES_HOME_SHARE: f64 = 0.5;
const EXIT_ONE_IN: u32 = 5;
const FORGERY_ONE_IN: u32 = 10;

/// In a `nearby` world, these shares of all scans are of a code that another gate has scanned, or that was refunded.
const REPEATED_SHARE: f64 = 1.0 / 20.0;
const REFUNDED_SHARE: f64 = 1.0 / 50.0;
/// Of the repeated scans, this share are exits, and as many are of people who come back after one.
const EXIT_SHARE: f64 = 0.2;
/// Half of those codes are from the last few seconds, which shows slow news. The rest are of any age, which shows a short memory.
const RECENT_SHARE: f64 = 0.5;
const RECENT_S: f64 = 5.0;
/// How many of each kind of holder, and how many sales' codes, a site remembers.
const REMEMBERED_MAX: usize = 1 << 14;

/// The codes that this host's tills have handed out, by site.
pub struct Queues {
    is_nearby: bool,
    sites: Mutex<BTreeMap<SiteIndex, Visitors>>,
}

/// One person's code.
#[derive(Clone)]
pub(super) struct Ticket {
    pub sale: ActionId,
    pub place: u64,
    pub code: Arc<str>,
}

/// Someone who holds a code up to a gate.
pub(super) struct Showing {
    pub ticket: Ticket,
    pub is_exit: bool,
    pub is_forged: bool,
}

/// One site's holders of codes. All but `waiting` are kept only in a `nearby` world.
#[derive(Default)]
struct Visitors {
    waiting: VecDeque<Ticket>,
    /// Each sale's codes, for its refund to find.
    sold: BTreeMap<ActionId, Vec<Ticket>>,
    sales_in_order: VecDeque<ActionId>,
    entered: Crowd,
    left: Crowd,
    refunded: Crowd,
}

/// Tickets, oldest first, each with the time at which it was last dealt with, and the device that did so.
#[derive(Default)]
struct Crowd(VecDeque<(f64, DeviceIndex, Ticket)>);

impl Queues {
    pub fn new(is_nearby: bool) -> Self {
        Self { is_nearby, sites: Mutex::default() }
    }

    pub(super) fn join(&self, site: SiteIndex, ticket: Ticket) {
        self.with(site, |visitors| {
            if self.is_nearby {
                visitors.remember(ticket.clone());
            }
            if visitors.waiting.len() == WAITING_MAX {
                visitors.waiting.pop_front();
            }
            visitors.waiting.push_back(ticket);
        });
    }

    /// A till has refunded a sale that was made at `site`.
    pub(super) fn refund(&self, site: SiteIndex, sale: ActionId, till: DeviceIndex, now_s: f64) {
        self.with(site, |visitors| {
            for ticket in visitors.sold.remove(&sale).unwrap_or_default() {
                visitors.refunded.add(now_s, till, ticket);
            }
        });
    }

    /// In a `nearby` world, the scans of codes that have been scanned or refunded. None for all other scans.
    pub(super) fn show_again(
        &self,
        site: SiteIndex,
        gate: DeviceIndex,
        now_s: f64,
        random: &mut impl Rng,
    ) -> Option<Showing> {
        let draw: f64 = self.is_nearby.then(|| random.random())?;
        let (ticket, is_exit) = self.with(site, |visitors| {
            if draw < REPEATED_SHARE {
                visitors.repeat(gate, now_s, random)
            } else if draw < REPEATED_SHARE + REFUNDED_SHARE {
                Some((visitors.refunded.copy(gate, now_s, random)?, false))
            } else {
                None
            }
        })?;
        Some(Showing { ticket, is_exit, is_forged: false })
    }

    /// Someone from the queue. None if nobody is waiting.
    pub(super) fn show_next(
        &self,
        site: SiteIndex,
        gate: DeviceIndex,
        now_s: f64,
        random: &mut impl Rng,
    ) -> Option<Showing> {
        self.with(site, |Visitors { waiting, entered, .. }| {
            let index = (!waiting.is_empty()).then(|| random.random_range(0..waiting.len()))?;
            let goes_home = self.is_nearby || random.random_bool(GOES_HOME_SHARE);
            let mut ticket = if goes_home { waiting.remove(index)? } else { waiting[index].clone() };
            let is_forged = random.random_ratio(1, FORGERY_ONE_IN);
            if is_forged {
                ticket.code = altered(&ticket.code, random).into();
            } else if self.is_nearby {
                entered.add(now_s, gate, ticket.clone());
            }
            let is_exit = !self.is_nearby && random.random_ratio(1, EXIT_ONE_IN);
            Some(Showing { ticket, is_exit, is_forged })
        })
    }

    fn with<T>(&self, site: SiteIndex, change: impl FnOnce(&mut Visitors) -> T) -> T {
        change(self.sites.lock().expect("no holder of the lock panics").entry(site).or_default())
    }
}

impl Showing {
    pub fn request(&self, id: ActionId) -> Value {
        json!({"op": "scan", "code": *self.ticket.code, "day": TODAY, "scan": id.to_string(), "exit": self.is_exit})
    }
}

impl Visitors {
    fn remember(&mut self, ticket: Ticket) {
        let tickets = self.sold.entry(ticket.sale).or_default();
        self.sales_in_order.extend(tickets.is_empty().then_some(ticket.sale));
        tickets.push(ticket);
        if self.sales_in_order.len() > REMEMBERED_MAX
            && let Some(oldest) = self.sales_in_order.pop_front()
        {
            self.sold.remove(&oldest);
        }
    }

    /// A code that another gate scanned last, and whether its holder is going out.
    fn repeat(&mut self, gate: DeviceIndex, now_s: f64, random: &mut impl Rng) -> Option<(Ticket, bool)> {
        let draw: f64 = random.random();
        let is_exit = draw < EXIT_SHARE;
        let (from, to) =
            if is_exit { (&mut self.entered, &mut self.left) } else { (&mut self.left, &mut self.entered) };
        if draw < 2.0 * EXIT_SHARE
            && let Some(ticket) = from.take(gate, now_s, random)
        {
            to.add(now_s, gate, ticket.clone());
            return Some((ticket, is_exit));
        }
        Some((self.entered.copy(gate, now_s, random)?, false))
    }
}

impl Crowd {
    fn add(&mut self, now_s: f64, device: DeviceIndex, ticket: Ticket) {
        if self.0.len() == REMEMBERED_MAX {
            self.0.pop_front();
        }
        self.0.push_back((now_s, device, ticket));
    }

    fn copy(&self, gate: DeviceIndex, now_s: f64, random: &mut impl Rng) -> Option<Ticket> {
        Some(self.0[self.pick(gate, now_s, random)?].2.clone())
    }

    fn take(&mut self, gate: DeviceIndex, now_s: f64, random: &mut impl Rng) -> Option<Ticket> {
        Some(self.0.remove(self.pick(gate, now_s, random)?)?.2)
    }

    /// The index of a ticket that some other device dealt with last.
    fn pick(&self, gate: DeviceIndex, now_s: f64, random: &mut impl Rng) -> Option<usize> {
        let (count, recent) = (self.0.len(), self.0.partition_point(|&(at_s, ..)| at_s < now_s - RECENT_S));
        let oldest = if recent < count && random.random_bool(RECENT_SHARE) { recent } else { 0 };
        let drawn = (count > 0).then(|| random.random_range(oldest..count))?;
        (0..=drawn).rev().chain(drawn + 1..count).find(|&index| self.0[index].1 != gate)
    }
}

fn altered(code: &str, random: &mut impl Rng) -> String {
    // The first half names the sale, which the record should still be able to tell.
    let at = random.random_range(code.len() / 2..code.len());
    let letter = if &code[at..=at] == "A" { "B" } else { "A" };
    [&code[..at], letter, &code[at + 1..]].concat()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::random::{Stream, seeded};

    #[test]
    fn in_a_nearby_world_one_scan_in_20_is_repeated_at_another_gate_and_one_in_50_is_refunded() {
        const SCANS: u32 = 100_000;
        let (queues, site, till) = (Queues::new(true), SiteIndex(0), DeviceIndex(9));
        let mut random = seeded(1, Stream::Choices, 0);
        let mut last_scans = BTreeMap::new();
        let [mut repeated, mut refunded, mut exits, mut returns] = [0.0; 4];
        for number in 0..SCANS {
            let (gate, now_s) = (DeviceIndex(number % 3), f64::from(number) / 100.0);
            let ticket = |device| Ticket { sale: ActionId { device, number }, place: 1, code: "CODE".into() };
            // A second till's sales are all refunded, and nobody who bought there is left in the queue.
            let refunder = DeviceIndex(8);
            queues.with(site, |visitors| visitors.remember(ticket(refunder)));
            queues.refund(site, ticket(refunder).sale, refunder, now_s);
            queues.join(site, ticket(till));

            let again = queues.show_again(site, gate, now_s, &mut random);
            let Showing { ticket, is_exit, .. } =
                again.or_else(|| queues.show_next(site, gate, now_s, &mut random)).unwrap();
            if ticket.sale.device == refunder {
                refunded += 1.0;
                continue;
            }
            let (last_gate, was_exit) = last_scans.entry(ticket.sale).or_insert((till, false));
            assert_ne!(*last_gate, gate);
            repeated += f64::from(*last_gate != till);
            exits += f64::from(is_exit);
            returns += f64::from(*was_exit);
            if *last_gate == till || is_exit || *was_exit {
                (*last_gate, *was_exit) = (gate, is_exit);
            }
        }
        for (count, one_in) in [(repeated, 20.0), (refunded, 50.0), (exits, 100.0), (returns, 100.0)] {
            assert!((count * one_in / f64::from(SCANS) - 1.0).abs() < 0.1, "{count} is not one in {one_in}");
        }
    }
}
