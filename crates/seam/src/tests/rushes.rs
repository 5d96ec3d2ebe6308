//! What crowds hear of an item that has run out.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::resales::Trade;
use super::*;

#[test]
fn all_of_a_far_crowd_hear_sold_out() {
    let mut fleet = sold_out(Supply::Count(1), 100);
    let first = fleet.customers.len();
    fleet.rush(3000);
    fleet.run(CHECKED_MS + 20);
    assert!((first..first + 3000).all(|customer| fleet.told(customer) == refused(Refusal::SoldOut)));
}

/// Returns the customer's number.
fn ask(trade: &mut Trade, router: usize, client: usize, count: u64) -> usize {
    let (number, session) = (trade.fleet.customers.len(), SessionId((client * ROUTERS + router) as u64));
    trade.fleet.submit_on(session, claimant(number), claim_of(number, Want::Count(count)));
    number
}

/// Lets time pass, while crowds at all routers but the first buy the refunds.
fn run(trade: &mut Trade, ms: u64) {
    for _ in 0..ms {
        let number = trade.fleet.customers.len();
        ask(trade, 1 + trade.fleet.ms as usize % (ROUTERS - 1), number, 1);
        trade.tick();
    }
}

/// Has a customer ask the first router every millisecond, and returns their numbers.
fn crowd(trade: &mut Trade, ms: u64, client: impl Fn(usize) -> usize) -> Vec<usize> {
    let customers = (0..ms).map(|_| {
        let customer = ask(trade, 0, client(trade.fleet.customers.len()), 1);
        run(trade, 1);
        customer
    });
    customers.collect()
}

/// How many of these have waited for the item to sell through, once all have their answers.
fn told_sold_out(trade: &mut Trade, customers: &[usize]) -> usize {
    run(trade, 1200);
    assert!(customers.iter().all(|&it| trade.fleet.told(it).is_some()));
    customers.iter().filter(|&&it| trade.fleet.told(it) == refused(Refusal::SoldOut)).count()
}

fn amid_a_rush() -> Trade {
    let mut trade = Trade::with_stock(2000);
    crowd(&mut trade, 2500, |number| number);
    trade
}

/// How many of some clients, which each ask again after every "none now", are still at it after so long.
/// They want more units than are ever free, so no refund ends a loop.
fn still_retrying(clients: usize, ms: u64) -> usize {
    let mut trade = amid_a_rush();
    let mut tries = Vec::from_iter((0..clients).map(|client| ask(&mut trade, 0, client, 50)));
    for _ in 0..ms / 5 {
        run(&mut trade, 5);
        for (client, last_try) in tries.iter_mut().enumerate() {
            if trade.fleet.told(*last_try) == refused(Refusal::NoneNow) {
                *last_try = ask(&mut trade, 0, client, 50);
            }
        }
    }
    tries.into_iter().filter(|&last_try| trade.fleet.told(last_try) != refused(Refusal::SoldOut)).count()
}

#[test]
fn amid_resales_clients_that_retry_at_once_all_hear_sold_out() {
    assert_eq!([still_retrying(2, 1500), still_retrying(100, 10_000)], [0, 0]);
}

#[test]
fn amid_resales_a_thin_crowd_does_not_wait_either() {
    let (mut trade, mut dice) = (amid_a_rush(), ChaCha8Rng::seed_from_u64(1));
    let mut customers = Vec::new();
    for _ in 0..30_000 {
        if dice.random_ratio(40, 1000) {
            customers.push(ask(&mut trade, 0, dice.random_range(0..500), 1));
        }
        run(&mut trade, 1);
    }
    let waited = told_sold_out(&mut trade, &customers);
    assert!(waited * 100 < customers.len(), "{waited} of {} waited", customers.len());
}

#[test]
fn amid_resales_a_gateways_customers_are_a_crowd() {
    let mut trade = Trade::with_stock(2000);
    let mut early = Vec::new();
    while early.iter().filter(|&&it| trade.fleet.told(it) == refused(Refusal::SoldOut)).count() < 100 {
        assert!(early.len() < 3000, "the item is not being resold");
        early.extend(crowd(&mut trade, 10, |_| 0));
    }
    let late = crowd(&mut trade, 200, |_| 0);
    assert!(told_sold_out(&mut trade, &late) <= 1);
}

#[test]
fn amid_resales_tills_that_stock_up_on_an_item_hear_that_it_is_sold_out() {
    let waited = [0, ROUTERS].map(|top_ups| {
        let mut trade = amid_a_rush();
        (0..top_ups).for_each(|_| trade.fleet.top_up());
        let customers = crowd(&mut trade, 200, |number| number);
        told_sold_out(&mut trade, &customers)
    });
    assert!(waited[0] <= 1 && waited[1] > 150, "{waited:?} of 200");
}

/// How long a refunded unit waits for its next buyer, when so many slow tills are the only ones to ask.
fn idle_ms_among_slow_tills(tills: usize) -> u64 {
    let mut fleet = sold_out(Supply::Count(1), 100);
    let (first, refunded_ms) = (fleet.customers.len(), fleet.ms);
    fleet.close(0, true);
    for number in first..first + 200 {
        let claim = Claim { is_slow: true, ..claim_of(number, Want::Count(1)) };
        fleet.submit_from(claimant(number % tills), claim);
        fleet.run(10);
    }
    let buyer = (first..first + 200).find(|&customer| fleet.told(customer) == Some(Answer::Granted));
    fleet.customers[buyer.unwrap()].asked_ms - refunded_ms
}

#[test]
fn a_refunded_unit_is_kept_from_one_slow_till_but_not_from_a_crowd_that_is_all_slow() {
    let idle_ms = [1, 50].map(idle_ms_among_slow_tills);
    assert!(idle_ms[0] >= 900 && idle_ms[1] < 300, "{idle_ms:?}");
}
