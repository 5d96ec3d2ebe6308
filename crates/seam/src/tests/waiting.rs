//! Who waits for a recall, for how long, and behind whom.

use super::*;

/// Customer 0's till holds seat 0 for later.
fn with_held_seat() -> Fleet {
    let mut fleet = Fleet::with_seats(3);
    fleet.top_up();
    fleet.run(500);
    fleet
}

#[test]
fn a_customer_gets_a_recalled_seat_if_its_holder_answers_promptly() {
    let mut fleet = with_held_seat();
    fleet.claim(seat(0));
    fleet.run(ONE_WAY_MS + SETTLE_MS + 20);
    fleet.close(0, true);
    fleet.run(500);
    assert_eq!(fleet.granted(), 2);
}

#[test]
fn a_silent_holder_keeps_its_seat_and_only_those_who_ask_as_it_is_recalled_wait_at_all() {
    let mut fleet = with_held_seat();
    let recall_wait_ms = Tuning::default().recall_wait.as_millis() as u64;
    assert_eq!(fleet.ask(seat(0)), (recall_wait_ms + 2 * ONE_WAY_MS, refused(Refusal::NoneNow)));
    for _ in 1..ROUTERS {
        assert_eq!(fleet.ask(seat(0)), (2 * ONE_WAY_MS, refused(Refusal::NoneNow)));
    }
    assert_eq!(fleet.ask(seat(0)), (0, refused(Refusal::NoneNow)));
}

#[test]
fn a_seat_that_a_slow_holder_hands_back_is_offered_to_the_till_that_was_refused() {
    let mut fleet = with_held_seat();
    assert_eq!(fleet.ask(seat(0)).1, refused(Refusal::NoneNow));
    assert!(fleet.woken.is_empty());
    fleet.close(0, true);
    fleet.run(200);
    assert_eq!(fleet.woken, [1]);
}

#[test]
fn a_pending_sale_is_neither_kept_waiting_nor_declined_for_a_slow_holder() {
    let mut fleet = with_held_seat();
    for number in 1..=2 {
        fleet.settle_pending(seat(0));
        fleet.run(500);
        assert_eq!(fleet.told(number), refused(Refusal::Unavailable));
    }
    fleet.close(0, true);
    fleet.settle_pending(seat(0));
    fleet.run(500);
    assert_eq!(fleet.granted(), 2);
}

#[test]
fn a_pending_sale_is_declined_once_a_silent_holders_recall_is_over() {
    let mut fleet = with_held_seat();
    fleet.settle_pending(seat(0));
    fleet.run(Tuning::default().recall_timeout.as_millis() as u64 + 500);
    fleet.settle_pending(seat(0));
    fleet.run(500);
    assert_eq!(fleet.told(2), refused(Refusal::NoneNow));
}

#[test]
fn a_router_forwards_no_more_pending_sales_than_there_are_units_and_they_hold_up_no_customer() {
    let mut fleet = sold_out(Supply::Count(1), 100);
    fleet.close(0, true);
    fleet.run(500);
    let earlier = fleet.forwarded;
    (0..10 * ROUTERS).for_each(|_| fleet.settle_pending(Want::Count(1)));
    assert_eq!(fleet.told(fleet.customers.len() - 1), refused(Refusal::Unavailable));
    assert_eq!(fleet.ask(Want::Count(1)).1, Some(Answer::Granted));
    assert_eq!(fleet.forwarded - earlier, ROUTERS + 1);
}

#[test]
fn a_customer_goes_ahead_of_pending_sales_that_came_first() {
    let mut fleet = Fleet::with(Supply::Count(600));
    (0..2000).for_each(|_| fleet.settle_pending(Want::Count(1)));
    fleet.run(1);
    assert_eq!(fleet.ask(Want::Count(1)).1, Some(Answer::Granted));
    assert_eq!(fleet.granted(), 600);
}

#[test]
fn a_claim_that_is_past_its_deadline_is_not_granted() {
    let mut fleet = Fleet::with_seats(1);
    fleet.turn_ms = 1000;
    fleet.submit(Claim { time_left: Duration::from_millis(300), ..claim_of(0, seat(0)) });
    fleet.run(2000);
    assert!(matches!(fleet.customers[0].answer, Some((300..=400, None))));
    assert_eq!(fleet.rights(), 0);
}

#[test]
fn a_claim_whose_deadline_passes_while_it_waits_for_a_recall_is_not_granted() {
    let mut fleet = with_held_seat();
    fleet.submit(Claim { time_left: Duration::from_millis(50), ..claim_of(1, seat(0)) });
    fleet.run(150);
    fleet.close(0, true);
    fleet.run(500);
    assert_eq!(fleet.told(1), None);
    assert_eq!(fleet.ask(seat(1)).1, Some(Answer::Granted));
}

#[test]
fn a_pending_sale_is_not_declined_for_the_seat_that_its_own_first_try_was_granted() {
    let mut fleet = Fleet::with_seats(3);
    fleet.claim(seat(0));
    fleet.run(500);
    // Every router learns that the seat is short.
    (0..ROUTERS).for_each(|_| fleet.claim(seat(0)));
    fleet.run(500);
    let number = fleet.customers.len();
    fleet.submit_from(claimant(0), Claim { is_pending: true, ..claim_of(number, seat(0)) });
    fleet.settle_pending(seat(0));
    fleet.run(500);
    assert_eq!(fleet.told(number), refused(Refusal::Unavailable));
    assert_eq!(fleet.told(number + 1), refused(Refusal::NoneNow), "another till's sale is declined");
}
