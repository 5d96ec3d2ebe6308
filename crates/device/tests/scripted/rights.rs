//! Baskets, claims, prefetching and handing back.

use std::time::Duration;

use seamline_core::protocol::{ToDevice, ToServer};
use seamline_core::rights::Return;
use seamline_core::rights::{Claim, Demand, Shortage, Trim};
use seamline_core::{Edit, Op, codec};
use seamline_device::*;

use crate::bench::*;

/// The units and `closes` of each return among some edits.
fn returns(edits: &[Edit]) -> Vec<(Vec<u64>, bool)> {
    let decode = |edit: &Edit| match &edit.op {
        Op::Write { value, .. } => codec::decode::<Return>(value).ok(),
        _ => None,
    };
    edits
        .iter()
        .filter_map(decode)
        .map(|returned| (returned.units.iter().collect(), returned.closes))
        .collect()
}

fn forecast(item: &str, expect: Expect) -> [Forecast; 1] {
    [Forecast { scope: home(), item: item.into(), expect }]
}

#[test]
fn held_rights_sell_offline_once_each_across_restarts() {
    let mut bench = Bench::online();
    bench.stock_up("cap", 10..13);
    bench.go_offline();
    assert_eq!(bench.sell("cap", 2), Ok(vec![10, 11]));
    bench.cut_power();
    bench.go_offline();
    assert_eq!(bench.sell("cap", 2), Err(Refusal::Offline));
    assert_eq!(bench.sell("cap", 1), Ok(vec![12]));
    assert_eq!(bench.sell("cap", 1), Err(Refusal::Offline));

    bench.connect();
    assert_eq!(returns(&bench.receipt()), [(vec![], true)], "the last unit closes the grant");
}

#[test]
fn concurrent_baskets_get_different_units() {
    let mut bench = Bench::online();
    bench.stock_up("cap", 0..3);
    let needs = [Need::count(home(), "cap", 2)];
    let (first, second) = (bench.reserve(&needs), bench.reserve(&needs));
    assert_eq!(bench.replica.decision(second), None);
    let claim = bench.claim();
    assert_eq!(claim.want, Want::Count(1));
    bench.grant(&claim, 50..51);
    assert_eq!((bench.confirm(second), bench.confirm(first)), (Ok(vec![2, 50]), Ok(vec![0, 1])));
}

#[test]
fn a_refused_basket_hands_back_what_it_got_before_and_after() {
    let mut bench = Bench::online();
    let basket = bench.reserve(&["cap", "mug", "pin"].map(|item| Need::count(root(), item, 1)));
    let [cap, mug, pin] = bench.claims().try_into().unwrap();
    bench.grant(&cap, 1..2);
    assert_eq!(bench.receipt(), []);

    bench.receive(ToDevice::Refused(vec![(mug.id, Refusal::SoldOut)]));
    assert_eq!(bench.replica.decision(basket), Some(Err(Refused { need: 1, reason: Refusal::SoldOut })));
    bench.grant(&pin, 3..4);
    assert_eq!(returns(&bench.receipt()), [(vec![1], true), (vec![3], true)]);
    assert_eq!(bench.replica.holdings(), []);
}

#[test]
fn a_claim_is_repeated_until_its_time_is_up_and_its_id_never_after() {
    let mut bench = Bench::online();
    let needs = [Need::count(home(), "cap", 1)];
    let basket = bench.reserve(&needs);
    let claim = bench.claim();
    bench.idle_ms(1000);
    assert_eq!(bench.claim(), Claim { time_left: claim.time_left - Duration::from_secs(1), ..claim.clone() });
    bench.wait_ms(1000);
    bench.connect();
    let last = bench.claim();
    assert!(last.time_left <= claim.time_left - Duration::from_secs(2));
    assert_eq!(Claim { time_left: claim.time_left, ..last }, claim);
    bench.idle_ms(2000);
    assert_eq!(bench.replica.decision(basket), Some(Err(Refused { need: 0, reason: Refusal::Unavailable })));

    bench.cut_power();
    bench.connect();
    bench.reserve(&needs);
    assert!(bench.claim().id > claim.id);
}

#[test]
fn every_request_of_a_rush_goes_to_the_server_and_none_to_the_disk() {
    let mut bench = Bench::online();
    let writes = bench.disk.0.borrow().writes;
    for _ in 0..100 {
        let basket = bench.reserve(&[Need::count(root(), "final", 1)]);
        let claim = bench.claim();
        assert_eq!(bench.top_ups(), []);
        bench.receive(ToDevice::Refused(vec![(claim.id, Refusal::SoldOut)]));
        bench.replica.release(basket);
    }
    assert_eq!(bench.disk.0.borrow().writes, writes);
}

/// A till whose customer has given up on a slow seam, and that has since refused another. Returns the first one's claim.
fn till_in_a_slow_rush() -> (Bench, Claim) {
    let (mut bench, needs) = (Bench::online(), [Need::count(root(), "final", 1)]);
    let basket = bench.reserve(&needs);
    let slow = bench.claim();
    bench.idle_ms(5000);
    assert_eq!(bench.replica.decision(basket), Some(Err(Refused { need: 0, reason: Refusal::Unavailable })));
    bench.replica.release(basket);
    bench.claims();

    let basket = bench.reserve(&needs);
    let refused = bench.claim();
    bench.receive(ToDevice::Refused(vec![(refused.id, Refusal::NoneNow)]));
    bench.replica.release(basket);
    (bench, slow)
}

#[test]
fn in_a_rush_a_late_grant_is_sold_to_the_next_customer() {
    let (mut bench, slow) = till_in_a_slow_rush();
    bench.grant(&slow, 7..8);
    bench.idle_ms(3000);
    assert_eq!((bench.receipt(), bench.replica.shortages()), (vec![], vec![]));
    let next = bench.reserve(&[Need::count(root(), "final", 1)]);
    assert_eq!(bench.confirm(next), Ok(vec![7]));
    assert_eq!(returns(&bench.receipt()), [(vec![], true)]);
}

#[test]
fn a_late_grant_that_finds_no_next_customer_goes_back_after_as_long_again_or_when_the_till_stops() {
    let endings: [fn(&mut Bench); 4] = [
        |bench| bench.idle_ms(5000),
        |bench| drop(bench.replica.hand_back_unasked(bench.now).unwrap()),
        |bench| assert!(bench.replica.end_shift(bench.now).is_ok()),
        |bench| {
            bench.replica.sync_cuts();
            bench.poll();
            bench.restart();
            bench.connect();
        },
    ];
    for end in endings {
        let (mut bench, slow) = till_in_a_slow_rush();
        bench.grant(&slow, 7..8);
        end(&mut bench);
        bench.poll();
        assert_eq!(returns(&bench.receipt()), [(vec![7], true)]);
    }
}

#[test]
fn a_grant_whose_customer_an_earlier_one_has_served_is_sold_to_the_next() {
    let ((mut bench, slow), needs) = (till_in_a_slow_rush(), [Need::count(root(), "final", 1)]);
    let (served, _) = (bench.reserve(&needs), bench.reserve(&needs));
    let [spare, refused] = bench.claims().try_into().unwrap();
    bench.receive(ToDevice::Refused(vec![(refused.id, Refusal::NoneNow)]));
    bench.grant(&slow, 7..8);
    assert_eq!(bench.confirm(served), Ok(vec![7]));
    bench.receipt();
    bench.idle_ms(500);
    bench.grant(&spare, 8..9);
    let next = bench.reserve(&needs);
    assert_eq!(bench.confirm(next), Ok(vec![8]));
}

#[test]
fn a_grant_that_comes_after_its_shift_waits_for_no_customer() {
    let (mut bench, slow) = till_in_a_slow_rush();
    bench.replica.end_shift(bench.now).unwrap();
    bench.grant(&slow, 7..8);
    assert_eq!(returns(&bench.receipt()), [(vec![7], true)]);
}

#[test]
fn a_recall_spares_only_what_a_basket_has_reserved() {
    let mut bench = Bench::online();
    let mut right = bench.stock_up("cap", 0..3);
    let basket = bench.reserve(&[Need::count(home(), "cap", 1)]);
    right.recalled = true;
    bench.deliver(&right);
    assert_eq!(returns(&bench.receipt()), [(vec![1, 2], false)]);
    assert_eq!(bench.confirm(basket), Ok(vec![0]));
    assert_eq!(returns(&bench.receipt()), [(vec![], true)]);
}

#[test]
fn a_sale_that_the_disk_fails_spends_nothing() {
    let mut bench = Bench::online();
    bench.stock_up("cap", 0..1);
    let basket = bench.reserve(&[Need::count(home(), "cap", 1)]);
    bench.disk.0.borrow_mut().is_full = true;
    assert_eq!(bench.confirm(basket), Err(StorageError::Full.into()));
    bench.disk.0.borrow_mut().is_full = false;
    assert_eq!(bench.sell("cap", 1), Ok(vec![0]));
}

#[test]
fn seats_are_picked_by_name_or_side_by_side_and_never_prefetched() {
    let mut bench = Bench::online();
    let labels = ["1C", "2A", "2B", "2C"];
    let basket = bench.replica.hold(bench.now, Need::seats(home(), "arena", labels), WAIT).unwrap();
    let claim = bench.claim();
    let mut right = bench.right(&claim, 2..6);
    right.seats = labels.map(|label| (label.to_owned(), u32::from(label != "1C"))).into();
    bench.deliver(&right);
    bench.replica.release(basket);

    let basket = bench.reserve(&[Need::together(home(), "arena", 2)]);
    assert_eq!(bench.confirm(basket), Ok(vec![3, 4]), "1C and 2A are in different rows");
    let basket = bench.reserve(&[Need::count(home(), "arena", 1), Need::seats(home(), "arena", ["1C"])]);
    assert_eq!(bench.confirm(basket), Ok(vec![5, 2]));
    bench.reserve(&[Need::count(home(), "arena", 1)]);
    assert_eq!(bench.top_ups(), []);
}

#[test]
fn one_sale_hoards_nothing_and_steady_sales_never_wait() {
    let mut bench = Bench::online();
    let needs = [Need::count(home(), "cap", 1)];
    let (mut next_unit, mut top_ups, mut waits) = (0, Vec::new(), 0);
    for sale in 0..200 {
        let basket = bench.reserve(&needs);
        waits += usize::from(bench.replica.decision(basket).is_none());
        for claim in bench.claims() {
            next_unit += 1;
            bench.grant(&claim, next_unit - 1..next_unit);
        }
        for top_up in bench.top_ups() {
            next_unit += top_up.units_max();
            bench.fill(&top_up, next_unit - top_up.units_max()..next_unit);
            top_ups.push(sale);
        }
        bench.confirm(basket).unwrap();
        bench.receipt();
    }
    assert_eq!((top_ups[0], waits), (1, 2));
    assert!(top_ups.len() < 15, "{top_ups:?}");
}

#[test]
fn a_forecast_has_headroom_survives_a_restart_and_ends_with_the_shift() {
    let mut bench = Bench::online();
    bench.replica.prepare(&forecast("cap", Expect::Rate { units_per_hour: 25.0, hours: 4.0 })).unwrap();
    let first = bench.top_up();
    assert!((130..170).contains(&first.demand.want) && first.demand.units_per_hour == 25);
    bench.fill(&first, 0..first.demand.want);
    bench.poll();
    assert!(!bench.replica.is_restocking(home(), "cap"));
    bench.go_offline();
    bench.sell("cap", 100).unwrap();

    bench.cut_power();
    bench.connect();
    let top_up = bench.top_up();
    assert_eq!(top_up.units_max(), 100);
    bench.receipt();
    bench.replica.end_shift(bench.now).unwrap();
    bench.fill(&top_up, 500..600);
    assert_eq!(returns(&bench.receipt()).len(), 2);
    assert_eq!((bench.replica.holdings(), bench.claims()), (Vec::new(), Vec::new()));
    assert_eq!(bench.top_up().demand, Demand::default());
}

#[test]
fn a_till_that_is_left_short_asks_again_after_a_quarter_is_sold_and_otherwise_ever_more_seldom() {
    let mut bench = Bench::online();
    bench.replica.prepare(&forecast("cap", Expect::Units(100))).unwrap();
    let top_up = bench.top_up();
    bench.fill(&top_up, 0..20);
    bench.poll();
    bench.sell("cap", 4).unwrap();
    assert_eq!(bench.top_ups(), []);
    bench.sell("cap", 1).unwrap();
    bench.receipt();

    let mut asked_at = Vec::new();
    for second in 0..120 {
        for top_up in bench.top_ups() {
            assert_eq!(top_up.stock, 15);
            bench.receive(ToDevice::Refused(vec![(top_up.id, Refusal::NoneNow)]));
            asked_at.push(second);
        }
        bench.idle_ms(1000);
    }
    assert!(asked_at[0] == 0 && (5..9).contains(&asked_at.len()), "{asked_at:?}");
}

#[test]
fn a_trim_takes_only_the_excess_and_nothing_that_is_reserved_or_held_firmly() {
    let mut bench = Bench::online();
    bench.stock_up("cap", 0..6);
    let basket = bench.reserve(&[Need::count(home(), "cap", 1)]);
    let hold = bench.replica.hold(bench.now, Need::count(home(), "cap", 4), WAIT).unwrap();
    let claim = bench.claim();
    assert_eq!(claim.want, Want::Count(4), "units that could be recalled do not count towards a hold");
    bench.grant(&claim, 10..14);
    bench.replica.release(hold);

    bench.receive(ToDevice::Trims(vec![Trim { scope: home(), item: "cap".into(), keep: 2 }]));
    assert_eq!(returns(&bench.receipt()), [(vec![3, 4, 5], false)]);
    assert_eq!(bench.confirm(basket), Ok(vec![0]));
    assert_eq!(bench.sell("cap", 1), Ok(vec![10]));
}

#[test]
fn a_right_that_arrives_under_two_keys_is_handed_back_once() {
    let mut bench = Bench::online();
    let right = bench.stock_up("cap", 0..10);
    let twin = register(&format!("{}0", right.grant.right_key()), codec::encode(&right));
    bench.cut(&[], vec![(RIGHTS, vec![twin])]);
    bench.replica.end_shift(bench.now).unwrap();
    bench.poll();
    assert_eq!(returns(&bench.receipt()), [((0..10).collect(), true)]);
}

#[test]
fn a_right_under_another_key_than_its_own_is_not_held() {
    let mut bench = Bench::online();
    let mut right = bench.stock_up("cap", 0..10);
    let key = right.grant.right_key();
    right.grant.number += 1;
    bench.cut(&[], vec![(RIGHTS, vec![register(&key, codec::encode(&right))])]);
    assert!(bench.replica.holdings().is_empty());
}

#[test]
fn a_shift_ends_only_when_no_second_grant_can_be_on_its_way() {
    let mut bench = Bench::online();
    let basket = bench.reserve(&[Need::count(root(), "cap", 1)]);
    let claim = bench.claim();
    let mut answer = bench.grant(&claim, 0..1);
    bench.confirm(basket).unwrap();
    bench.replica.end_shift(bench.now).unwrap();
    bench.receipt();
    let cancellation =
        |message| if let &ToServer::Cancel(lender, id) = message { Some((lender, id)) } else { None };
    let [(first, before), (second, _)] = Vec::from_iter(bench.sent.iter().filter_map(cancellation))[..]
    else {
        panic!("both the site and the root may have the claim")
    };
    assert!(before > claim.id);

    (answer.grant, answer.units) =
        (Grant::of_cancellation(first, answer.grant.holder, before), Units::default());
    bench.deliver(&answer);
    bench.grant(&claim, 7..8);
    assert_eq!(returns(&bench.receipt()), [(vec![7], true)]);
    assert!(bench.replica.is_ending_shift());
    answer.grant = Grant::of_cancellation(second, answer.grant.holder, before);
    bench.deliver(&answer);
    bench.poll();
    assert!(!bench.replica.is_ending_shift());
}

#[test]
fn a_skipped_line_is_claimed_again_as_soon_as_the_doubtful_one_is_met() {
    for is_met_first in [false, true] {
        let mut bench = Bench::online();
        bench.reserve(&[Need::count(home(), "cap", 1), Need::count(home(), "mug", 1)]);
        let [cap, mug] = bench.claims().try_into().unwrap();
        assert_eq!(cap.basket, mug.basket);
        if is_met_first {
            bench.grant(&cap, 0..1);
            bench.receive(ToDevice::Skipped(vec![mug.id]));
        } else {
            bench.receive(ToDevice::Skipped(vec![mug.id]));
            assert!(bench.claims().is_empty());
            bench.grant(&cap, 0..1);
        }
        assert_eq!(bench.claim().id, mug.id);
    }
}

#[test]
fn a_refused_item_is_offered_again_when_the_server_says_so_or_is_lost_but_only_after_the_app_has_the_refusal()
{
    let cap = Shortage { scope: home(), item: "cap".into(), seat: None };
    for is_server_lost in [false, true] {
        let mut bench = Bench::online();
        let basket = bench.reserve(&[Need::count(home(), "cap", 1)]);
        let claim = bench.claim();
        bench.receive(ToDevice::Refused(vec![(claim.id, Refusal::NoneNow)]));
        assert_eq!(bench.replica.shortages(), std::slice::from_ref(&cap));

        if is_server_lost {
            bench.wait_ms(5000);
        } else {
            bench.receive(ToDevice::OfferAgain(vec![cap.clone()]));
        }
        assert!(bench.replica.shortages().is_empty());
        assert!(!bench.events.contains(&Event::OfferAgain(cap.clone())));
        bench.replica.release(basket);
        bench.wait_ms(1);
        assert!(bench.events.contains(&Event::OfferAgain(cap.clone())));
    }
}

#[test]
fn no_group_uses_more_scattered_rights_than_a_server_takes() {
    let mut bench = Bench::online();
    let items = ["cap", "mug", "pin"];
    for item in items {
        let mut right = bench.stock_up(item, 0..1);
        right.units = (0..80_000u64).step_by(2).collect();
        bench.deliver(&right);
    }
    let basket = bench.reserve(&items.map(|item| Need::count(home(), item, 1)));
    assert_eq!(bench.confirm(basket), Err(seamline_core::InvalidGroup::RightsTooScattered.into()));
    let basket = bench.reserve(&[Need::count(home(), "cap", 1), Need::count(home(), "mug", 1)]);
    assert_eq!(bench.confirm(basket), Ok(vec![0, 0]));
}
