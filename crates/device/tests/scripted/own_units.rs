//! A till's answers allow for what it holds, has refunded and has heard of its catalog.

use std::time::Duration;

use seamline_core::protocol::{ToDevice, ToServer};
use seamline_core::rights::{Claim, Spend, Switch};
use seamline_device::*;

use crate::bench::*;

fn caps(count: u64) -> Need {
    Need::count(home(), "cap", count)
}

fn defer(bench: &mut Bench, needs: Vec<Need>) {
    let pending = Pending { key: "p".into(), needs, intent: Bytes::new() };
    bench.replica.defer(bench.now, pending, |_| Ok::<_, Error>(())).unwrap();
    bench.poll();
}

fn refuse(bench: &mut Bench, claim: &Claim, reason: Refusal) {
    bench.receive(ToDevice::Refused(vec![(claim.id, reason)]));
}

fn hold(bench: &mut Bench, count: u64) -> BasketId {
    bench.replica.hold(bench.now, caps(count), WAIT).unwrap()
}

/// A till that holds one cap, and has reserved it under the name "a".
fn with_reserved_cap() -> Bench {
    let mut bench = Bench::online();
    bench.stock_up("cap", 0..1);
    let basket = bench.reserve(&[caps(1)]);
    let reserve = Reserve { name: "a".into(), intent: Bytes::new(), lasts: Duration::from_secs(600) };
    bench.replica.set_aside(bench.now, basket, reserve, |_, _| Ok::<_, Error>(())).unwrap();
    bench.poll();
    bench
}

fn switch_on(bench: &mut Bench, switch: Switch) {
    bench.cut(&[], vec![(FIRST_SHAPE, vec![register(&switch.key("cap"), "true")])]);
}

fn reason(bench: &Bench, basket: BasketId) -> Option<Refusal> {
    Some(bench.replica.decision(basket)?.err()?.reason)
}

#[test]
fn a_pending_sale_is_declined_only_by_a_claim_that_followed_its_tills_refund() {
    for restarts in [false, true] {
        let mut bench = Bench::online();
        let grant = bench.stock_up("cap", 0..1).grant;
        bench.go_offline();
        bench.sell("cap", 1).unwrap();
        let refund = |transaction: &mut Transaction<'_>| {
            transaction.refund(&Spend { grant, units: (0..1).into(), seats: Vec::new() });
            Ok(())
        };
        bench.commit(refund).unwrap();
        defer(&mut bench, vec![caps(1)]);
        if restarts {
            bench.restart();
        }
        bench.connect();
        let early = bench.claim();
        // The refusal crosses the cut that has the refund.
        let (last, _) = bench.uploads().pop().unwrap();
        bench.cut(&[last], Vec::new());
        refuse(&mut bench, &early, Refusal::SoldOut);
        assert!(!bench.replica.can_settle(), "{restarts}");
        bench.idle_ms(600);
        let later = bench.claim();
        refuse(&mut bench, &later, Refusal::SoldOut);
        assert!(bench.replica.can_settle(), "{restarts}");
    }
}

/// In the known issues. No refusal of that claim can decline the sale, so the rest of its turn is wasted.
#[test]
#[should_panic(expected = "the outdated claim is sent again")]
fn a_pending_sale_does_not_repeat_a_claim_that_its_own_hand_back_has_outdated() {
    let mut bench = Bench::online();
    bench.stock_up("cap", 0..1);
    bench.replica.hand_back(bench.now, home(), "cap").unwrap();
    defer(&mut bench, vec![caps(1)]);
    let (hand_back, _) = bench.uploads().pop().unwrap();
    bench.receive(ToDevice::Receipt(hand_back));
    let refuse_and_await_next = |bench: &mut Bench, claim: &Claim| {
        refuse(bench, claim, Refusal::NoneNow);
        let next = (0..100).find_map(|_| {
            bench.idle_ms(100);
            bench.claims().pop()
        });
        next.expect("the sale asks again")
    };
    // The hand-back may explain each refusal. After so many turns the sale insists.
    let mut claim = bench.claim();
    for _ in 0..24 {
        claim = refuse_and_await_next(&mut bench, &claim);
    }
    assert_eq!(refuse_and_await_next(&mut bench, &claim).id, claim.id, "the sale insists");

    bench.cut(&[hand_back], Vec::new());
    assert!(refuse_and_await_next(&mut bench, &claim).id != claim.id, "the outdated claim is sent again");
}

#[test]
fn a_basket_that_waits_gets_the_units_that_its_till_lets_go() {
    let mut bench = with_reserved_cap();
    let basket = bench.reserve(&[caps(1)]);
    let claim = bench.claim();
    bench.replica.cancel_reservation(bench.now, "a").unwrap();
    refuse(&mut bench, &claim, Refusal::NoneNow);
    assert_eq!(bench.replica.decision(basket), Some(Ok(())));
}

#[test]
fn units_that_a_till_lets_go_are_worth_offering_again() {
    let mut bench = with_reserved_cap();
    let basket = bench.reserve(&[caps(1)]);
    let claim = bench.claim();
    refuse(&mut bench, &claim, Refusal::NoneNow);
    bench.replica.release(basket);
    assert_eq!(bench.replica.shortages().len(), 1);
    bench.replica.cancel_reservation(bench.now, "a").unwrap();
    bench.poll();
    assert!(bench.events.iter().any(|event| matches!(event, Event::OfferAgain(_))));
}

#[test]
fn a_pending_sale_that_waits_gives_the_tills_units_up_for_a_customer() {
    let mut bench = Bench::online();
    bench.stock_up("cap", 0..2);
    defer(&mut bench, vec![caps(3)]);
    assert_eq!(bench.sell("cap", 1), Ok(vec![0]));
    bench.claims();
    bench.idle_ms(600);
    let claim = bench.claim();
    bench.grant(&claim, 2..4);
    assert!(bench.replica.can_settle());
}

#[test]
fn a_till_that_has_heard_of_a_closing_sells_none_of_the_item_in_any_way() {
    let mut bench = Bench::online();
    bench.stock_up("cap", 0..5);
    defer(&mut bench, vec![Need::count(home(), "mug", 1), caps(1)]);
    let mug = bench.claim();
    switch_on(&mut bench, Switch::Closed);
    bench.grant(&mug, 0..1);
    let settled = bench.replica.settle(bench.now, |_, _, answer| Ok::<_, Error>(answer)).unwrap();
    assert_eq!(settled.value, Err(Refused { need: 1, reason: Refusal::Closed }));
    let baskets = [hold(&mut bench, 1), bench.reserve(&[caps(1)])];
    assert_eq!(baskets.map(|basket| reason(&bench, basket)), [Some(Refusal::Closed); 2]);

    let value = bench.replica.view().get(home(), "p").unwrap().unwrap();
    assert_eq!(PendingRow::decode(&value).unwrap().state, PendingState::Declined(settled.value.unwrap_err()));
    let row: PendingRow = seamline_core::codec::decode(&value).unwrap();
    let in_format_33 = Refused { need: 1, reason: Refusal::NotAllowed };
    assert_eq!(row.state, PendingState::Declined(in_format_33));
}

#[test]
fn a_seam_that_does_not_allow_what_the_role_does_has_closed_the_item() {
    let mut bench = Bench::online();
    let basket = hold(&mut bench, 1);
    let claim = bench.claim();
    refuse(&mut bench, &claim, Refusal::NotAllowed);
    assert_eq!(reason(&bench, basket), Some(Refusal::Closed));
}

#[test]
fn an_item_that_is_made_on_demand_goes_back_but_for_a_firm_hold() {
    let mut bench = Bench::online();
    bench.stock_up("cap", 0..5);
    let basket = hold(&mut bench, 1);
    let claim = bench.claim();
    bench.grant(&claim, 5..6);
    bench.replica.release(basket);
    switch_on(&mut bench, Switch::OnDemand);
    assert_eq!(bench.replica.holdings()[0].units, (5..6).into());
}

#[test]
fn a_hold_counts_what_an_earlier_one_is_about_to_get() {
    let mut bench = Bench::online();
    let [first, second] = [2, 3].map(|count| hold(&mut bench, count));
    let claim = bench.claim();
    bench.grant(&claim, 0..2);
    bench.replica.release(first);
    let rest = bench.claim();
    assert_eq!(rest.want, Want::Count(1));
    bench.grant(&rest, 2..3);
    assert_eq!(bench.replica.decision(second), Some(Ok(())));
}

#[test]
fn a_unit_that_was_reserved_when_its_item_was_handed_back_follows_once_it_is_free() {
    for restarts in [false, true] {
        let mut bench = with_reserved_cap();
        bench.replica.hand_back(bench.now, home(), "cap").unwrap();
        bench.replica.hand_back(bench.now, home(), "mug").unwrap();
        bench.poll();
        if restarts {
            bench.restart();
        }
        assert!(bench.replica.cancel_reservation(bench.now, "a").unwrap());
        bench.poll();
        assert_eq!(bench.replica.holdings(), [], "{restarts}");
    }
}

#[test]
fn the_end_of_a_shift_goes_on_after_a_restart() {
    let mut bench = Bench::online();
    bench.go_offline();
    bench.replica.end_shift(bench.now).unwrap();
    bench.poll();
    bench.cut_power();
    assert!(bench.replica.is_ending_shift());
    bench.connect();
    assert!(bench.sent.iter().any(|message| matches!(message, ToServer::Cancel(..))));
}

#[test]
fn top_ups_keep_within_the_roles_rate_of_claims() {
    let mut bench = Bench::online();
    let forecast = |item| Forecast { scope: home(), item: format!("print-{item}"), expect: Expect::Units(1) };
    bench.replica.prepare(&Vec::from_iter((0..20_000).map(forecast))).unwrap();
    let mut asked = std::collections::BTreeSet::new();
    let mut count = 0;
    for tenths in 0..100 {
        while let top_ups @ [_, ..] = &bench.top_ups()[..] {
            bench.receive(ToDevice::Refused(top_ups.iter().map(|it| (it.id, Refusal::NoneNow)).collect()));
            asked.extend(top_ups.iter().map(|it| it.item.clone()));
            count += top_ups.len();
        }
        // The role has 10,000 a second.
        assert!(count <= 5000 + 800 * tenths, "{count} by {tenths}");
        bench.idle_ms(100);
    }
    assert_eq!(asked.len(), 20_000, "those that ask again must not keep the others from their turn");
}

#[test]
fn a_grant_that_has_waited_out_an_outage_goes_back_at_once() {
    let mut bench = Bench::online();
    let [late, refused] = [(); 2].map(|()| {
        bench.reserve(&[caps(1)]);
        bench.claim()
    });
    refuse(&mut bench, &refused, Refusal::NoneNow);
    bench.go_offline();
    bench.connect();
    bench.grant(&late, 0..1);
    assert_eq!(bench.replica.holdings(), []);
}
