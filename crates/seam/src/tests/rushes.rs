//! What crowds hear of an item that has run out.

use super::*;

#[test]
fn all_of_a_far_crowd_hear_sold_out() {
    let mut fleet = sold_out(Supply::Count(1), 100);
    let first = fleet.customers.len();
    fleet.rush(3000);
    fleet.run(CHECKED_MS + 20);
    assert!((first..first + 3000).all(|customer| fleet.told(customer) == refused(Refusal::SoldOut)));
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
