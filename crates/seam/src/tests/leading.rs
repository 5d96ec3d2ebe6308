//! A leader that is new, behind, or stalled.

use super::*;

#[test]
fn a_new_leader_is_sent_all_that_the_old_one_left_unanswered_and_grants_it_once() {
    let mut fleet = Fleet::with_seats(SEATS);
    fleet.rush(200);
    assert!(fleet.mark > 1 && !fleet.decisions.is_empty());
    (fleet.decisions, fleet.answers, fleet.requests) = Default::default();
    fleet.leader = leader(2, fleet.mark, &fleet.rows);
    fleet.announce_leader();
    fleet.run(3 * ONE_WAY_MS + SETTLE_MS + 10);
    assert_eq!((fleet.granted(), fleet.rights()), (200, 200));
}

#[test]
fn a_leader_with_twice_the_claims_that_it_can_decide_still_grants_only_to_customers_who_are_waiting() {
    let mut fleet = Fleet::with(Supply::Count(1 << 30));
    fleet.turn_ms = 1000;
    for _ in 0..14_000 {
        (0..8).for_each(|_| fleet.claim(Want::Count(1)));
        fleet.run(1);
    }
    let is_served = |customer: &&Customer| matches!(customer.answer, Some((..4000, Some(Answer::Granted))));
    let served = fleet.customers.iter().filter(is_served).count() as u64;
    assert!(served > 50_000 && served == fleet.rights(), "{served} of {}", fleet.rights());
}

#[test]
fn a_leader_that_can_commit_nothing_does_not_deny_an_item_and_says_that_it_is_stalled() {
    let mut fleet = Fleet::with_seats(1);
    let claim = Claim { item: "created by a successor".into(), ..claim_of(0, Want::Count(1)) };
    fleet.leader.take_request(
        fleet.now(),
        (ServerId(0), RequestNumber(0)),
        Request::Claim(claimant(0), claim),
    );
    let decision = fleet.leader.decide(fleet.now(), &fleet.rows);
    fleet.run(2000);
    assert!(decision.is_some() && fleet.leader.take_answers(fleet.now()).is_empty());
    assert_eq!(fleet.leader.stalled_for(fleet.now()), Duration::from_secs(2));

    fleet.leader.settle(fleet.now(), fleet.mark + 1);
    let (_, answers) = fleet.leader.take_answers(fleet.now()).remove(0);
    assert_eq!(answers.answers, [(RequestNumber(0), Answer::Refused(Refusal::UnknownItem))]);
    assert_eq!(fleet.leader.stalled_for(fleet.now()), Duration::ZERO);
}

#[test]
fn returns_that_fill_a_decision_leave_room_for_claims() {
    let mut fleet = Fleet::with(Supply::Count(1 << 21));
    fleet.claim(Want::Count(1 << 20));
    fleet.run(300);
    fleet.post_return(0, |units| units.iter().step_by(2).collect(), false);
    let request = Request::Claim(claimant(1), claim_of(1, Want::Count(1)));
    fleet.leader.take_request(fleet.now(), (ServerId(0), RequestNumber(0)), request);
    fleet.leader.decide(fleet.now(), &fleet.rows).unwrap();
    assert_eq!(fleet.leader.due_at(), None);
}
