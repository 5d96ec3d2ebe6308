//! A best-seller whose refunds are sold again so steadily that some loan is always open.

use super::*;

const STOCK: u64 = 400;
/// From a grant's answer until the leader has the sale.
const SALE_MS: u64 = 100;

/// Customer 0 has bought all the stock, and refunds a unit every 20 ms.
struct Trade {
    fleet: Fleet,
    refunds: u64,
    /// The customers whose tills have done what they will with their grants.
    done: BTreeSet<usize>,
}

impl Trade {
    fn new() -> Self {
        let mut fleet = Fleet::with(Supply::Count(STOCK));
        fleet.ask(Want::Count(STOCK));
        fleet.close(0, false);
        Self { fleet, refunds: 0, done: [0].into() }
    }

    fn granted(&self) -> Vec<usize> {
        let is_due = |customer: &Customer| match customer.answer {
            Some((waited_ms, Some(Answer::Granted))) => {
                customer.asked_ms + waited_ms + SALE_MS <= self.fleet.ms
            }
            _ => false,
        };
        let customers = self.fleet.customers.iter().enumerate();
        customers.filter(|(number, it)| is_due(it) && !self.done.contains(number)).map(|it| it.0).collect()
    }

    fn sell_granted(&mut self) {
        for customer in self.granted() {
            self.fleet.close(customer as u64, false);
            self.done.insert(customer);
        }
    }

    fn refund(&mut self) {
        let unit = self.refunds;
        self.fleet.post_return(0, |_| (unit..unit + 1).into(), false);
        self.refunds += 1;
    }

    /// Two customers come every 5 ms. Returns how many of those who were answered meanwhile heard "sold out", and how many "none now".
    fn run(&mut self, ms: u64) -> [usize; 2] {
        let began_ms = self.fleet.ms;
        let mut top_ups = BTreeSet::new();
        for step in 0..ms / 5 {
            self.sell_granted();
            if step % 4 == 0 {
                self.refund();
            }
            if step % 3 == 0 {
                top_ups.insert(self.fleet.customers.len());
                self.fleet.top_up();
            }
            (0..2).for_each(|_| self.fleet.claim(Want::Count(1)));
            self.fleet.run(5);
        }
        [Refusal::SoldOut, Refusal::NoneNow].map(|refusal| {
            let has_heard = |it: &Customer| {
                it.answer
                    .as_ref()
                    .is_some_and(|(ms, answer)| it.asked_ms + ms > began_ms && *answer == refused(refusal))
            };
            let customers = self.fleet.customers.iter().enumerate();
            customers.filter(|(number, it)| !top_ups.contains(number) && has_heard(it)).count()
        })
    }

    /// The next customer to be granted a unit, whose till does not sell it.
    fn hold_one_back(&mut self) -> usize {
        while self.granted().is_empty() {
            self.fleet.run(1);
        }
        let customer = self.granted()[0];
        self.done.insert(customer);
        customer
    }
}

/// A unit is refunded every 20 ms, and takes five times as long to sell again.
#[test]
fn nobody_hears_sold_out_while_some_refund_is_always_unsold() {
    let mut trade = Trade::new();
    trade.run(2000);
    assert_eq!(trade.run(2000)[0], 0, "at no moment was every unit sold");
    trade.fleet.run(2000);
    assert!(trade.fleet.granted() + 5 > trade.refunds, "the refunds are still sold");
}

#[test]
fn amid_resales_a_unit_on_a_silent_till_is_none_now_at_once() {
    let mut trade = Trade::new();
    trade.run(2000);
    trade.hold_one_back();
    assert_eq!(trade.run(2000)[0], 0);
    let first = trade.fleet.customers.len();
    assert_eq!(trade.run(2000)[0], 0);
    trade.fleet.run(2000);
    assert!(trade.fleet.answers().iter().all(|(waited_ms, _)| *waited_ms < 1200));
    let at_once = trade.fleet.answers()[first..].iter().filter(|(waited_ms, _)| *waited_ms == 0).count();
    assert!(at_once > 200, "{at_once}");
}

#[test]
fn an_earlier_releases_router_is_never_told_that_an_item_has_sold_through() {
    let mut fleet = sold_out(Supply::Count(1), 100);
    fleet.is_leader_cut_off = true;
    let question = Request::SellThrough(ITEM.into());
    fleet.leader.take_request(fleet.now(), (ServerId(0), RequestNumber(10)), question);
    fleet.run(150);
    assert_eq!(fleet.lost_answers, [Answer::Refused(Refusal::NoneNow)]);
}

/// Some refund is always waiting for a far claim.
#[test]
fn no_refund_is_passed_over_for_good_while_crowds_share_a_stream_of_lower_ones() {
    let mut trade = Trade::new();
    trade.run(1000);
    trade.fleet.has_leases = true;
    trade.run(1000);
    trade.fleet.post_return(0, |_| (STOCK - 1..STOCK).into(), false);
    trade.run(1000);
    let item = Item::from_rows(&trade.fleet.rows[&Item::key(ITEM)], std::iter::empty()).unwrap();
    assert!(!item.free.is_empty() && !item.free.contains(STOCK - 1), "{:?}", item.free);
}
