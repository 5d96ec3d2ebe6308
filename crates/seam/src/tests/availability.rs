//! What routers answer from their caches, and whom they wake.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

#[test]
fn in_a_rush_the_seams_work_grows_with_the_seats_and_latecomers_are_refused_at_the_router() {
    let (mut fleet, mut dice) = (Fleet::with_seats(SEATS), ChaCha8Rng::seed_from_u64(1));
    for _ in 0..4000 {
        for _ in 0..50 {
            fleet.claim(if dice.random_bool(0.3) {
                seat(dice.random_range(0..SEATS))
            } else {
                Want::Count(1)
            });
        }
        fleet.run(1);
    }
    fleet.run(1000);
    let waits: Vec<u64> = fleet.answers().iter().map(|(waited_ms, _)| *waited_ms).collect();
    let (early, late) = waits.split_at(50 * 400);
    assert_eq!(fleet.granted(), SEATS);
    assert!(fleet.forwarded as u64 <= 3 * SEATS && fleet.mark < 50, "{} {}", fleet.forwarded, fleet.mark);
    assert!(early.iter().all(|&ms| ms < 400) && late.iter().all(|&ms| ms == 0));
}

#[test]
fn when_demand_barely_exceeds_supply_only_the_last_are_refused() {
    let mut fleet = Fleet::with_seats(SEATS);
    // A refusal has each router watch the item from the start.
    (0..ROUTERS).for_each(|_| fleet.claim(Want::Count(SEATS + 1)));
    fleet.run(500);
    for _ in 0..SEATS + 100 {
        fleet.claim(Want::Count(1));
        fleet.run(3);
    }
    fleet.run(1000);
    let first_refusal = fleet.answers()[ROUTERS..].iter().position(|(_, answer)| *answer != Answer::Granted);
    assert_eq!((fleet.granted(), first_refusal), (SEATS, Some(SEATS as usize)));
}

#[test]
fn a_unit_that_is_being_sold_is_none_now_at_once_and_sold_out_only_when_its_loan_is_closed() {
    let mut fleet = Fleet::with(Supply::Count(1));
    fleet.ask(Want::Count(1));
    for _ in 0..ROUTERS {
        assert!(matches!(fleet.ask(Want::Count(1)), (..100, answer) if answer == refused(Refusal::NoneNow)));
    }
    assert_eq!(fleet.ask(Want::Count(1)), (0, refused(Refusal::NoneNow)));
    fleet.close(0, false);
    fleet.run(100);
    assert_eq!(fleet.ask_router(Want::Count(1)), (CHECKED_MS, refused(Refusal::SoldOut)));
}

#[test]
fn nobody_hears_sold_out_while_a_unit_that_was_handed_back_has_no_sale() {
    // Both returns come into one cut. Their keys have a hash of their units, so any one unit may pass by luck.
    for unit in 0..16 {
        let mut fleet = Fleet::with(Supply::Count(16));
        fleet.ask(Want::Count(16));
        fleet.rush(100);
        fleet.post_return(0, |_| (unit..unit + 1).into(), false);
        fleet.close(0, false);
        fleet.rush(500);
        fleet.run(500);
        let none_now =
            fleet.answers().iter().filter(|(_, it)| *it == Answer::Refused(Refusal::NoneNow)).count();
        assert_eq!((fleet.granted(), none_now), (2, 599));
    }
}

#[test]
fn a_seat_can_be_claimed_as_soon_as_its_refund_is_in_the_routers_cut() {
    let mut fleet = sold_out(Supply::Seats(SeatMap(vec![vec!["seat 0".into()]])), 100);
    assert_eq!(fleet.ask_router(seat(0)), (CHECKED_MS, refused(Refusal::SeatTaken)));
    fleet.close(0, true);
    let now = fleet.now();
    fleet.routers.iter_mut().for_each(|router| router.see_return(now, ITEM));
    assert_eq!(fleet.ask(seat(0)).1, Some(Answer::Granted));
}

#[test]
fn one_refund_in_a_rush_keeps_one_customer_waiting_and_not_one_at_each_router() {
    let mut fleet = sold_out(Supply::Count(1), 100);
    fleet.rush(100);
    let earlier = fleet.forwarded;
    fleet.close(0, true);
    fleet.rush(1000);
    assert_eq!((fleet.granted(), fleet.forwarded - earlier), (2, 1));
}

#[test]
fn a_refund_that_the_router_with_credit_does_not_use_goes_to_another() {
    let mut fleet = sold_out(Supply::Count(1), 100);
    fleet.close(0, true);
    for _ in 0..500 {
        let is_first_routers_turn = fleet.customers.len().is_multiple_of(ROUTERS);
        fleet.claim(Want::Count(if is_first_routers_turn { 2 } else { 1 }));
        fleet.run(1);
    }
    fleet.run(500);
    assert_eq!(fleet.granted(), 2);
}

#[test]
fn a_refund_that_finds_a_buyer_wakes_a_few_of_many_tills() {
    let mut fleet = sold_out(Supply::Count(1), 3000);
    assert!(fleet.woken.is_empty());
    fleet.close(0, true);
    while fleet.woken.is_empty() {
        fleet.run(1);
    }
    assert_eq!(fleet.ask(Want::Count(1)).1, Some(Answer::Granted));
    assert!(fleet.woken.len() <= 4, "{} woken", fleet.woken.len());
}

#[test]
fn a_refund_that_finds_no_buyer_wakes_every_till_once_within_a_second() {
    // The second time, the subscriptions have run out.
    for idle_ms in [0, 60_000] {
        let mut fleet = sold_out(Supply::Count(1), 3000);
        fleet.run(idle_ms);
        fleet.close(0, true);
        fleet.run(700);
        fleet.woken.sort_unstable();
        assert_eq!(fleet.woken, (1..=3000).collect::<Vec<_>>());
    }
}

#[test]
fn every_till_is_woken_while_units_last_although_some_are_being_bought() {
    let mut fleet = Fleet::with(Supply::Count(40));
    fleet.ask(Want::Count(40));
    fleet.rush(3000);
    fleet.run(500);
    fleet.close(0, true);
    fleet.run(100);
    for _ in 0..30 {
        fleet.claim(Want::Count(1));
        fleet.run(20);
    }
    assert!(fleet.woken.len() >= 3000, "{} woken", fleet.woken.len());
}

#[test]
fn a_slow_till_or_a_pending_sale_gets_a_refunded_unit_only_when_customers_have_had_their_turn() {
    for (is_pending, refusal) in [(false, Refusal::NoneNow), (true, Refusal::Unavailable)] {
        let mut fleet = sold_out(Supply::Count(1), 100);
        fleet.close(0, true);
        for answer in [refused(refusal), Some(Answer::Granted)] {
            fleet.run(500);
            let number = fleet.customers.len();
            fleet.submit(Claim { is_pending, is_slow: !is_pending, ..claim_of(number, Want::Count(1)) });
            fleet.run(300);
            assert_eq!(fleet.told(number), answer);
        }
    }
}

#[test]
fn no_till_stocks_up_on_units_that_a_pending_sale_was_put_off_from() {
    let mut fleet = sold_out(Supply::Count(4), 100);
    (0..4).for_each(|customer| fleet.close(customer, true));
    fleet.run(500);
    let first = fleet.customers.len();
    fleet.settle_pending(Want::Count(4));
    fleet.run(200);
    fleet.top_up();
    fleet.run(800);
    fleet.settle_pending(Want::Count(4));
    fleet.run(500);
    assert_eq!(
        [fleet.told(first), fleet.told(first + 2)],
        [refused(Refusal::Unavailable), Some(Answer::Granted)]
    );
}

#[test]
fn a_slow_till_is_served_at_once_from_an_item_that_has_not_run_out() {
    let mut fleet = Fleet::with_seats(2);
    fleet.ask(seat(0));
    fleet.claim(seat(0));
    fleet.submit(Claim { is_slow: true, ..claim_of(2, seat(1)) });
    fleet.run(500);
    assert_eq!([fleet.told(1), fleet.told(2)], [refused(Refusal::NoneNow), Some(Answer::Granted)]);
}

#[test]
fn a_refunded_seat_wakes_those_who_asked_for_it_or_for_any_and_no_others() {
    let mut fleet = Fleet::with_seats(2);
    for want in [seat(0), seat(1), seat(0), seat(1), Want::Count(1)] {
        fleet.ask(want);
    }
    fleet.close(1, true);
    fleet.run(1000);
    fleet.woken.sort_unstable();
    assert_eq!(fleet.woken, [3, 4]);
}

#[test]
fn a_lost_update_is_noticed_and_made_good() {
    let mut fleet = sold_out(Supply::Count(1), 12);
    fleet.is_leader_cut_off = true;
    fleet.close(0, true);
    fleet.run(100);
    fleet.is_leader_cut_off = false;
    fleet.run(1000);
    assert_eq!(fleet.woken.len(), 12);
    assert_eq!(fleet.ask(Want::Count(1)).1, Some(Answer::Granted));
}

#[test]
fn a_router_that_no_longer_hears_the_leader_stops_saying_sold_out_and_still_holds_back_a_crowd() {
    let mut fleet = sold_out(Supply::Count(1), 100);
    let earlier = fleet.forwarded;
    fleet.is_leader_cut_off = true;
    fleet.rush(2000);
    assert_eq!(
        (fleet.told(fleet.customers.len() - 1), fleet.forwarded),
        (refused(Refusal::NoneNow), earlier)
    );
}

#[test]
fn a_new_leader_wakes_the_tills_that_the_old_one_refused() {
    let mut fleet = sold_out(Supply::Count(1), 12);
    fleet.leader = leader(2, fleet.mark, &fleet.rows);
    fleet.announce_leader();
    fleet.close(0, true);
    fleet.run(1000);
    assert_eq!(fleet.woken.len(), 12);
}

#[test]
fn no_claims_of_one_device_get_another_refused_or_keep_it_waiting_at_its_router() {
    let waits_for_a_recall = Want::Count(100);
    let every_seat = Want::Seats((0..100).map(|number| format!("seat {number}")).collect());
    let hopeless = Want::Seats(vec!["no such seat".into(); 10]);
    for want in [waits_for_a_recall, every_seat, hopeless] {
        let mut fleet = Fleet::with_seats(100);
        fleet.top_up();
        // A refusal has the router watch the item.
        fleet.ask(Want::Count(101));
        // All are one device's, and come to the router of the next customer.
        for number in 0..50 {
            let (now, claim) = (fleet.now(), claim_of(7 + 3000 * number, want.clone()));
            fleet.routers[1].forward(now, fleet.customers.len(), claimant(1007), claim.clone());
            fleet.customers.push(Customer {
                session: SessionId(number as u64),
                asked_ms: fleet.ms,
                claim,
                answer: None,
            });
        }
        while fleet.customers.len() % ROUTERS != 1 {
            fleet.claim(Want::Count(101));
        }
        fleet.claim(seat(50));
        fleet.run(2 * ONE_WAY_MS + SETTLE_MS + 10);
        assert_eq!(fleet.told(fleet.customers.len() - 1), Some(Answer::Granted), "{want:?}");
    }
}

#[test]
fn a_device_gets_no_more_room_at_a_router_by_claiming_to_be_many_lives() {
    let mut router = Router::new(0, &Tuning::default());
    for life in 0..=limits::CLAIMS_MAX {
        let holder = HolderId::of_life(claimant(0).device, LifeId(life as u64));
        router.forward(
            Moment::default(),
            life,
            Claimant { holder, ..claimant(0) },
            claim_of(0, Want::Count(1)),
        );
    }
    assert_eq!(router.take_replies(), [(limits::CLAIMS_MAX, None)]);
}

#[test]
fn a_watch_whose_answer_is_overtaken_is_sent_again() {
    let mut fleet = sold_out(Supply::Count(1), 1);
    fleet.is_leader_cut_off = true;
    fleet.close(0, true);
    fleet.run(10);
    fleet.is_leader_cut_off = false;
    // The router sees the refund in its cut, and asks. A heartbeat overtakes the answer.
    let now = fleet.now();
    fleet.routers[1].see_return(now, ITEM);
    while fleet.answers.is_empty() {
        fleet.run(1);
    }
    let (at_ms, router, answers) = fleet.answers[0].clone();
    assert!(!answers.answers.is_empty() && !answers.updates.is_empty());
    fleet.answers.push_front((
        at_ms,
        router,
        Answers { answers: Vec::new(), updates: Vec::new(), ..answers },
    ));
    fleet.run(1000);
    assert_eq!(fleet.woken, [1]);
}

#[test]
fn a_leader_that_begins_again_within_its_term_is_still_believed() {
    let mut fleet = sold_out(Supply::Count(1), 12);
    fleet.leader = leader(1, fleet.mark, &fleet.rows).tuned(&Tuning::default(), BTreeSet::new(), 1);
    fleet.close(0, true);
    fleet.run(3000);
    assert_eq!(fleet.woken.len(), 12);
}

#[test]
fn an_update_is_as_small_for_a_half_sold_seat_map_as_for_an_empty_one() {
    let mut fleet = Fleet::with_seats(SEATS);
    (0..ROUTERS).for_each(|_| fleet.claim(Want::Count(SEATS + 1)));
    fleet.run(500);
    (0..SEATS).step_by(2).for_each(|number| fleet.claim(seat(number)));
    fleet.run(500);
    fleet.update_bytes = 0;
    assert_eq!(fleet.ask(seat(1)).1, Some(Answer::Granted));
    assert!((1..ROUTERS * 64).contains(&fleet.update_bytes), "{} bytes", fleet.update_bytes);
    (0..ROUTERS).for_each(|_| assert_eq!(fleet.ask(seat(1)), (0, refused(Refusal::NoneNow))));
}

#[test]
fn a_change_of_seats_is_not_applied_to_an_entry_that_missed_the_one_before() {
    let mut fleet = Fleet::with_seats(2);
    fleet.ask(seat(1));
    // Each router keeps its entry for the till that waits for this seat.
    (0..ROUTERS).for_each(|_| fleet.claim(seat(1)));
    fleet.run(500);
    fleet.is_leader_cut_off = true;
    fleet.claim(seat(0));
    fleet.run(SETTLE_MS + 2 * ONE_WAY_MS);
    fleet.is_leader_cut_off = false;
    // To a router that never heard of the grant, the seat would seem to be taken just as it comes back.
    fleet.close(1 + ROUTERS as u64, true);
    fleet.run(ONE_WAY_MS + 5);
    fleet.claim(seat(0));
    assert_eq!(fleet.customers.last().unwrap().answer, None, "the router refused a seat that is free");
}

#[test]
fn one_client_that_polls_after_a_rush_hears_sold_out() {
    let mut fleet = sold_out(Supply::Count(1), 100);
    fleet.rush(1500);
    let mut answers = (0..10).map(|_| {
        fleet.run(30);
        fleet.ask_router(Want::Count(1)).1
    });
    assert!(answers.any(|answer| answer == refused(Refusal::SoldOut)));
}
