//! Who hears "none now" at once in a rush, and who must hear "sold out". All of them ask the first router.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

/// Returns the customer's number.
fn ask(fleet: &mut Fleet, client: usize) -> usize {
    let (number, session) = (fleet.customers.len(), SessionId((client * ROUTERS) as u64));
    fleet.submit_on(session, claimant(client), claim_of(number, Want::Count(1)));
    number
}

fn amid_a_rush() -> Fleet {
    let mut fleet = sold_out(Supply::Count(1), 100);
    fleet.rush(1000);
    assert_eq!(fleet.told(fleet.customers.len() - 1), refused(Refusal::NoneNow));
    fleet
}

/// How many of some clients, which each ask again after every "none now", are still at it after so long.
fn still_retrying(clients: usize, ms: u64) -> usize {
    let mut fleet = amid_a_rush();
    let mut tries = Vec::from_iter((0..clients).map(|client| ask(&mut fleet, client)));
    for _ in 0..ms / 5 {
        fleet.run(5);
        for (client, last_try) in tries.iter_mut().enumerate() {
            if fleet.told(*last_try) == refused(Refusal::NoneNow) {
                *last_try = ask(&mut fleet, client);
            }
        }
    }
    tries.into_iter().filter(|&last_try| fleet.told(last_try) != refused(Refusal::SoldOut)).count()
}

#[test]
fn clients_that_retry_at_once_all_hear_sold_out() {
    assert_eq!([still_retrying(2, 1500), still_retrying(100, 10_000)], [0, 0]);
}

#[test]
fn a_thin_crowd_does_not_wait_either() {
    let (mut fleet, mut dice) = (amid_a_rush(), ChaCha8Rng::seed_from_u64(1));
    let first = fleet.customers.len();
    for _ in 0..30_000 {
        if dice.random_ratio(40, 1000) {
            ask(&mut fleet, dice.random_range(0..500));
        }
        fleet.run(1);
    }
    fleet.run(500);
    let answers = fleet.answers().split_off(first);
    let waited = answers.iter().filter(|(waited_ms, _)| *waited_ms > 0).count();
    assert!(waited * 100 < answers.len(), "{waited} of {} waited", answers.len());
}

#[test]
fn a_gateways_customers_are_a_crowd() {
    let mut fleet = sold_out(Supply::Count(1), 100);
    for _ in 0..300 {
        ask(&mut fleet, 0);
        fleet.run(1);
    }
    let last = ask(&mut fleet, 0);
    fleet.run(1);
    assert_eq!(fleet.told(last), refused(Refusal::NoneNow));
}

#[test]
fn tills_that_stock_up_on_an_item_hear_that_it_is_sold_out() {
    let mut fleet = amid_a_rush();
    (0..ROUTERS).for_each(|_| fleet.top_up());
    let customer = ask(&mut fleet, 0);
    fleet.rush(500);
    assert_eq!(fleet.told(customer), refused(Refusal::SoldOut));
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
