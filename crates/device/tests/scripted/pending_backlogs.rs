//! Several pending sales of one till, which compete for the same units.

use seamline_core::Op;
use seamline_core::protocol::ToDevice;
use seamline_core::rights::{Claim, Right};
use seamline_device::*;

use crate::bench::*;

/// Defers a sale of one unit of each item.
fn defer(bench: &mut Bench, key: &str, items: &[&str]) {
    let needs = items.iter().map(|item| Need::count(home(), *item, 1)).collect();
    let pending = Pending { key: key.into(), needs, intent: "".into() };
    bench.replica.defer(bench.now, pending, |_| Ok::<_, Error>(())).unwrap();
    bench.poll();
}

fn refuse(bench: &mut Bench, claim: &Claim, reason: Refusal) {
    bench.receive(ToDevice::Refused(vec![(claim.id, reason)]));
}

/// Each sale that has its answer, and whether it is confirmed.
fn settle_all(bench: &mut Bench) -> Vec<(String, bool)> {
    let mut settled = Vec::new();
    while bench.replica.can_settle() {
        let committed = bench
            .replica
            .settle(bench.now, |_, pending, answer| Ok::<_, Error>((pending.key.clone(), answer.is_ok())));
        settled.push(committed.unwrap().value);
    }
    bench.poll();
    settled
}

fn cover_uploads(bench: &mut Bench) {
    if let Some((mark, _)) = bench.uploads().pop() {
        bench.receive(ToDevice::Receipt(mark));
        bench.cut(&[mark], Vec::new());
    }
}

#[test]
fn a_sale_is_not_declined_for_a_unit_that_a_later_sale_of_its_till_then_lets_go() {
    let mut bench = Bench::online();
    bench.go_offline();
    defer(&mut bench, "first", &["cap"]);
    defer(&mut bench, "second", &["cap", "mug"]);
    bench.connect();
    let [first_cap, second_cap, mug] = bench.claims().try_into().unwrap();
    bench.grant(&second_cap, 0..1);
    refuse(&mut bench, &first_cap, Refusal::NoneNow);
    refuse(&mut bench, &mug, Refusal::SoldOut);
    assert_eq!(settle_all(&mut bench), [("second".into(), false)]);

    cover_uploads(&mut bench);
    bench.idle_ms(500);
    let again = bench.claim();
    bench.grant(&again, 0..1);
    assert_eq!(settle_all(&mut bench), [("first".into(), true)]);
}

#[test]
fn a_sale_is_declined_only_once_its_tills_hand_back_has_arrived() {
    for restarts in [false, true] {
        let mut bench = Bench::online();
        let right = bench.stock_up("cap", 0..5);
        bench.deliver(&Right { recalled: true, ..right });
        bench.go_offline();
        defer(&mut bench, "sale", &["cap"]);
        if restarts {
            bench.restart();
        }
        bench.connect();
        let refuse_once = |bench: &mut Bench| {
            let claim = bench.claim();
            refuse(bench, &claim, Refusal::NoneNow);
            bench.idle_ms(500);
            bench.replica.can_settle()
        };
        assert!(!refuse_once(&mut bench), "five caps are still in the outbox");
        cover_uploads(&mut bench);
        assert!(refuse_once(&mut bench) || refuse_once(&mut bench));
    }
}

#[test]
fn of_two_sales_that_each_get_what_the_other_lacks_one_is_confirmed() {
    let mut bench = Bench::online();
    bench.go_offline();
    defer(&mut bench, "first", &["cap", "mug"]);
    defer(&mut bench, "second", &["mug", "cap"]);
    bench.connect();
    let mut settled = Vec::new();
    for _ in 0..300 {
        let mut claims = bench.claims();
        claims.sort_by_key(|claim| claim.id != claim.basket);
        let mut out = Vec::from_iter(bench.replica.latest_holdings().into_iter().map(|held| held.item));
        let mut refused = Vec::new();
        for claim in claims {
            if !settled.is_empty() {
                refused.push((claim.id, Refusal::SoldOut));
            } else if out.contains(&claim.item) {
                refused.push((claim.id, Refusal::NoneNow));
            } else {
                bench.grant(&claim, 0..1);
                out.push(claim.item);
            }
        }
        bench.receive(ToDevice::Refused(refused));
        settled.extend(settle_all(&mut bench).into_iter().map(|(_, is_confirmed)| is_confirmed));
        cover_uploads(&mut bench);
        bench.idle_ms(100);
    }
    assert_eq!(settled, [true, false]);
}

#[test]
fn a_sale_that_is_put_off_keeps_only_its_own_place_from_the_others() {
    let mut bench = Bench::online();
    bench.go_offline();
    (0..300).for_each(|sale| defer(&mut bench, &format!("sale-{sale}"), &["cap"]));
    bench.connect();
    let claims = bench.claims();
    let (granted, put_off) = claims.split_at(10);
    put_off.iter().for_each(|claim| refuse(&mut bench, claim, Refusal::Unavailable));
    assert_eq!(bench.claims(), []);
    for (claim, unit) in granted.iter().zip(0..) {
        bench.grant(claim, unit..unit + 1);
    }
    assert_eq!(settle_all(&mut bench).len(), 10);
    assert_eq!(bench.claims().len(), 10);
}

#[test]
fn the_item_that_one_sale_was_declined_for_is_claimed_first_and_alone_by_the_next() {
    let mut bench = Bench::online();
    bench.go_offline();
    (0..256).for_each(|sale| defer(&mut bench, &format!("sale-{sale}"), &["cap", "mug"]));
    bench.connect();
    let claims = bench.claims();
    defer(&mut bench, "later", &["cap", "mug"]);
    refuse(&mut bench, &claims[1], Refusal::SoldOut);
    settle_all(&mut bench);
    let next = bench.claim();
    assert_eq!(next.item, "mug");
    bench.grant(&next, 0..1);
    assert_eq!(bench.claim().item, "cap");
}

#[test]
fn one_refusal_declines_all_the_sales_that_were_saved_before_it_was_asked_for() {
    for reason in [Refusal::SoldOut, Refusal::NoneNow] {
        let mut bench = Bench::online();
        bench.go_offline();
        (0..1000).for_each(|sale| defer(&mut bench, &format!("sale-{sale}"), &["cap", "mug"]));
        bench.connect();
        let (mut settled, mut refusals) = (Vec::new(), 0);
        for _ in 0..50 {
            let mugs = bench.claims().into_iter().filter(|claim| claim.item == "mug");
            let refused = Vec::from_iter(mugs.map(|claim| (claim.id, reason)));
            refusals += refused.len();
            bench.receive(ToDevice::Refused(refused));
            settled.extend(settle_all(&mut bench));
            bench.idle_ms(100);
        }
        assert_eq!(settled.iter().filter(|(_, is_confirmed)| !is_confirmed).count(), 1000);
        assert!(refusals <= 256, "{refusals} claims were refused as {reason}");
    }
}

#[test]
fn none_now_for_a_large_sale_declines_no_smaller_one() {
    let mut bench = Bench::online();
    bench.go_offline();
    defer(&mut bench, "small", &["cap"]);
    let needs = vec![Need::count(home(), "cap", 2)];
    let pending = Pending { key: "large".into(), needs, intent: "".into() };
    bench.replica.defer(bench.now, pending, |_| Ok::<_, Error>(())).unwrap();
    bench.connect();
    let [small, large] = bench.claims().try_into().unwrap();
    refuse(&mut bench, &small, Refusal::Unavailable);
    refuse(&mut bench, &large, Refusal::NoneNow);
    assert_eq!(settle_all(&mut bench), [("large".into(), false)]);
    bench.idle_ms(500);
    let again = bench.claim();
    bench.grant(&again, 0..1);
    assert_eq!(settle_all(&mut bench), [("small".into(), true)]);
}

#[test]
fn a_unit_that_a_doomed_sale_lets_go_is_handed_back_and_not_kept_for_the_next() {
    let mut bench = Bench::online();
    bench.go_offline();
    defer(&mut bench, "first", &["cap", "mug"]);
    defer(&mut bench, "second", &["cap", "pin"]);
    bench.connect();
    let [first_cap, mug, _, _] = bench.claims().try_into().unwrap();
    bench.grant(&first_cap, 0..1);
    refuse(&mut bench, &mug, Refusal::SoldOut);
    assert_eq!(settle_all(&mut bench), [("first".into(), false)]);
    assert!(
        bench.uploads().iter().flat_map(|(_, edits)| edits).any(|edit| matches!(edit.op, Op::HandBack(_)))
    );
}

#[test]
fn a_sale_that_two_items_put_off_asks_for_each_in_turn_and_pauses_no_longer_for_that() {
    let mut bench = Bench::online();
    bench.go_offline();
    defer(&mut bench, "first", &["cap", "mug"]);
    defer(&mut bench, "second", &["cap", "mug"]);
    bench.connect();
    let [cap, _, _, mug] = bench.claims().try_into().unwrap();
    refuse(&mut bench, &cap, Refusal::Unavailable);
    refuse(&mut bench, &mug, Refusal::Unavailable);
    let mut asked = Vec::new();
    for _ in 0..4 {
        cover_uploads(&mut bench);
        bench.idle_ms(500);
        let [first, second] = bench.claims().try_into().unwrap();
        refuse(&mut bench, &first, Refusal::Unavailable);
        refuse(&mut bench, &second, Refusal::Unavailable);
        asked.push(first.item);
    }
    assert_eq!(asked, ["cap", "mug", "cap", "mug"]);
}
