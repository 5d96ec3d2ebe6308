//! A till must keep nothing from customers that it has no use for, and must go on getting what it has.

use std::time::Duration;

use seamline_core::protocol::ToDevice;
use seamline_core::rights::{Claim, Parties, RELAYED_REFUND_PREFIX, Return, Right, Want};
use seamline_core::{Edit, Op, codec};
use seamline_device::*;

use crate::bench::*;

fn returns(edits: &[Edit]) -> Vec<Return> {
    let decode = |edit: &Edit| match &edit.op {
        Op::Write { value, .. } => codec::decode(value).ok(),
        _ => None,
    };
    edits.iter().filter_map(decode).collect()
}

fn returned_units(edits: &[Edit]) -> Units {
    returns(edits).iter().flat_map(|returned| returned.units.ranges()).collect()
}

/// Leaves a sale of one unit of each item pending.
fn defer(bench: &mut Bench, key: &str, items: &[&str]) {
    let needs = items.iter().map(|item| Need::count(home(), *item, 1)).collect();
    let pending = Pending { key: key.into(), needs, intent: Bytes::new() };
    bench.replica.defer(bench.now, pending, |_| Ok::<_, Error>(())).unwrap();
    bench.poll();
    bench.receipt();
}

fn refuse(bench: &mut Bench, claim: &Claim, reason: Refusal) {
    bench.receive(ToDevice::Refused(vec![(claim.id, reason)]));
}

#[test]
fn a_pending_sale_settles_although_each_unit_that_it_hands_back_is_contested_for_a_second() {
    let mut bench = Bench::online();
    let second = Duration::from_secs(1);
    let (mut contested_until, mut units) = ([bench.now, bench.now + second / 4], 0..);
    let place = |item: &str| usize::from(item == "mug");
    defer(&mut bench, "p", &["cap", "mug"]);
    for _ in 0..300 {
        for claim in bench.claims() {
            if bench.now < contested_until[place(&claim.item)] {
                refuse(&mut bench, &claim, Refusal::Unavailable);
            } else {
                let unit = units.next().unwrap();
                bench.grant(&claim, unit..unit + 1);
            }
        }
        if bench.replica.can_settle() {
            return;
        }
        for returned in returns(&bench.receipt()) {
            contested_until[place(&returned.grant.item)] = bench.now + second;
        }
        bench.idle_ms(100);
    }
    panic!("it is still pending after half a minute");
}

#[test]
fn a_pending_sale_that_waits_for_one_seam_takes_nothing_else_after_its_first_turn() {
    let mut bench = Bench::online();
    bench.stock_up("pin", 0..1);
    defer(&mut bench, "p", &["cap", "pin", "far"]);
    bench.idle_ms(5200);
    bench.claims();
    // The first line that lacked an answer goes first. Once that is met, the one that is really stuck does.
    bench.idle_ms(500);
    let cap = bench.claim();
    bench.grant(&cap, 0..1);
    bench.idle_ms(5200);
    bench.receipt();
    bench.claims();

    bench.idle_ms(2000);
    let claims = bench.claims();
    assert!(!claims.is_empty() && claims.iter().all(|claim| claim.item == "far"), "{claims:?}");
    let basket = bench.reserve(&[Need::count(home(), "pin", 1)]);
    assert_eq!(bench.replica.decision(basket), Some(Ok(())), "the till's own stock is on sale too");
    bench.replica.release(basket);

    bench.grant(&claims[0], 0..1);
    let cap = bench.claim();
    bench.grant(&cap, 1..2);
    assert!(bench.replica.can_settle());
}

#[test]
fn a_pending_sale_claims_a_named_seat_before_any_seat_although_that_line_had_no_answer() {
    let mut bench = Bench::online();
    let needs = vec![Need::count(home(), "arena", 1), Need::seats(home(), "arena", ["A"])];
    let pending = Pending { key: "p".into(), needs: needs.clone(), intent: Bytes::new() };
    bench.replica.defer(bench.now, pending, |_| Ok::<_, Error>(())).unwrap();
    bench.poll();
    bench.receipt();
    bench.idle_ms(5200);
    assert!(bench.claims().iter().all(|claim| claim.want == needs[1].want));
    bench.idle_ms(500);
    let named = bench.claim();
    assert_eq!(named.want, needs[1].want);

    // The other line has a whole turn of its own.
    bench.idle_ms(4000);
    bench.claims();
    let right = Right { seats: vec![("A".into(), 0)], ..bench.right(&named, 0..1) };
    bench.deliver(&right);
    let any = bench.claim();
    bench.idle_ms(4000);
    let right = Right { seats: vec![("B".into(), 0)], ..bench.right(&any, 1..2) };
    bench.deliver(&right);
    assert!(bench.replica.can_settle());
}

#[test]
fn one_slow_grant_lengthens_no_first_turn_and_other_turns_only_for_a_while() {
    let mut bench = Bench::online();
    defer(&mut bench, "slow", &["cap"]);
    let slow = bench.claim();
    bench.idle_ms(20_000);
    bench.grant(&slow, 0..1);
    bench.claims();

    let turn = |bench: &mut Bench, ms| {
        bench.idle_ms(ms);
        let claims = bench.claims().into_iter().filter(|claim| claim.item == "far");
        claims.map(|claim| claim.time_left.as_secs()).max().unwrap()
    };
    defer(&mut bench, "stuck", &["far"]);
    assert_eq!(turn(&mut bench, 0), 5);
    assert!(turn(&mut bench, 6000) > 60);
    turn(&mut bench, 180_000);
    assert_eq!(turn(&mut bench, 6000), 5);
}

#[test]
fn a_till_whose_stock_was_recalled_asks_for_more() {
    let mut bench = Bench::online();
    bench
        .replica
        .prepare(&[Forecast { scope: home(), item: "cap".into(), expect: Expect::Units(5) }])
        .unwrap();
    let top_up = bench.top_up();
    let right = bench.fill(&top_up, 0..5);
    bench.deliver(&Right { recalled: true, ..right });
    assert_eq!(returned_units(&bench.receipt()), Units::from(0..5));
    assert_eq!(bench.top_ups(), [], "the customer that it was recalled for goes first");
    bench.idle_ms(4000);
    assert!(!bench.top_ups().is_empty());
}

#[test]
fn the_late_grant_of_a_refused_hold_goes_back_even_after_a_power_cut() {
    for is_power_cut in [false, true] {
        let mut bench = Bench::online();
        let mut hold = |item| {
            let basket = bench.replica.hold(bench.now, Need::count(home(), item, 1), WAIT).unwrap();
            (basket, bench.claim())
        };
        let ((kept, prompt), (refused, late)) = (hold("cap"), hold("mug"));
        let held = bench.grant(&prompt, 0..1);
        bench.replica.release(kept);
        bench.idle_ms(4100);
        assert!(matches!(bench.replica.decision(refused), Some(Err(_))));
        if is_power_cut {
            bench.cut_power();
            bench.connect();
            bench.deliver(&held);
        }
        bench.grant(&late, 7..8);
        assert_eq!(returned_units(&bench.receipt()), Units::from(7..8), "{is_power_cut}");
        assert_eq!(bench.replica.holdings().len(), 1);
    }
}

/// Cuts the power as soon as a hold is seen to be refused. No sync ends until the hold has been asked about.
fn cut_power_at_refusal(bench: &mut Bench, hold: BasketId) {
    bench.holds_syncs = true;
    for _ in 0..100 {
        match (bench.replica.decision(hold), bench.held_sync.take()) {
            (Some(_), _) => break,
            (None, Some(witness)) => bench.sync(witness),
            (None, None) => bench.idle_ms(100),
        }
    }
    assert!(matches!(bench.replica.decision(hold), Some(Err(_))));
    bench.holds_syncs = false;
    bench.cut_power();
    bench.connect();
}

#[test]
fn the_late_grant_of_a_refused_hold_goes_back_although_the_power_is_cut_at_once() {
    let mut bench = Bench::online();
    let basket = bench.replica.hold(bench.now, Need::count(home(), "mug", 1), WAIT).unwrap();
    let late = bench.claim();
    cut_power_at_refusal(&mut bench, basket);
    bench.grant(&late, 7..8);
    assert_eq!(bench.replica.holdings(), [], "the refused hold is kept");
}

/// A hold that has claimed five mugs, and then takes one that a customer lets go.
fn partly_met_hold(bench: &mut Bench) -> (BasketId, Claim) {
    let mugs = |count| Need::count(home(), "mug", count);
    let earlier = bench.replica.hold(bench.now, mugs(1), WAIT).unwrap();
    let claim = bench.claim();
    bench.grant(&claim, 0..1);
    bench.replica.release(earlier);
    let customer = bench.reserve(&[mugs(1)]);
    let hold = bench.replica.hold(bench.now, mugs(5), WAIT).unwrap();
    let claim = bench.claim();
    assert_eq!(claim.want, Want::Count(5));
    bench.replica.release(customer);
    (hold, claim)
}

#[test]
fn so_does_that_of_a_claim_which_a_smaller_one_had_replaced() {
    let mut bench = Bench::online();
    let (basket, late) = partly_met_hold(&mut bench);
    bench.idle_ms(3000);
    assert!(bench.claims().iter().any(|claim| claim.want == Want::Count(4)));
    bench.idle_ms(1100);
    cut_power_at_refusal(&mut bench, basket);
    bench.grant(&late, 5..10);
    assert_eq!(returned_units(&bench.receipt()), Units::from(5..10));
}

#[test]
fn a_hold_whose_refusal_cannot_be_saved_fails_and_its_late_grant_still_goes_back_in_that_run() {
    for is_full in [false, true] {
        let mut bench = Bench::online();
        let basket = bench.replica.hold(bench.now, Need::count(home(), "mug", 1), WAIT).unwrap();
        let late = bench.claim();
        bench.holds_syncs = true;
        bench.disk.0.borrow_mut().is_full = is_full;
        bench.idle_ms(4100);
        if !is_full {
            assert_eq!(bench.replica.check_deciding(basket), Ok(()));
            bench.replica.synced(bench.now, Err(SyncFailure::Witness("worn out".into())));
        }
        assert!(matches!(bench.replica.check_deciding(basket), Err(Error::Storage(_))));
        assert_eq!(bench.replica.decision(basket), None);

        bench.replica.release(basket);
        bench.holds_syncs = false;
        bench.disk.0.borrow_mut().is_full = false;
        bench.idle_ms(1100);
        bench.grant(&late, 7..8);
        assert_eq!(returned_units(&bench.receipt()), Units::from(7..8));
    }
}

/// In more runs than one value can name.
fn scattered() -> Units {
    (0..100_000).step_by(2).map(|unit| unit << 20).collect()
}

#[test]
fn a_very_scattered_right_is_handed_back_in_parts_of_which_the_last_closes_it() {
    let mut bench = Bench::online();
    bench
        .replica
        .prepare(&[Forecast { scope: home(), item: "cap".into(), expect: Expect::Units(5) }])
        .unwrap();
    let top_up = bench.top_up();
    let claim = Claim { for_later: true, ..Claim::new(top_up.id, home(), "cap", Want::Count(0)) };
    let right = Right { units: scattered(), firm: false, ..bench.right(&claim, 0..1) };
    bench.deliver(&right);
    bench.replica.hand_back(bench.now, home(), "cap").unwrap();
    let mut edits = Vec::new();
    for _ in 0..20 {
        bench.idle_ms(100);
        edits.extend(bench.receipt());
    }
    assert_eq!(bench.replica.holdings(), []);
    let closings: Vec<_> = returns(&edits).iter().map(|returned| returned.closes).collect();
    assert_eq!(closings.iter().position(|&closes| closes), Some(closings.len() - 1));
    assert!(returned_units(&edits) == scattered());
}

fn refund(bench: &mut Bench, lender: Scope, units: Units) -> Vec<Edit> {
    let claim = Claim::new(seamline_core::rights::ClaimId(1), root(), "cap", Want::Count(1));
    let spend =
        Spend { grant: Grant { lender, ..bench.right(&claim, 0..1).grant }, units, seats: Vec::new() };
    let refund = |transaction: &mut Transaction<'_>| {
        transaction.refund(&spend);
        Ok(())
    };
    bench.commit(refund).unwrap();
    bench.receipt()
}

#[test]
fn a_very_scattered_sale_can_be_refunded() {
    assert!(returned_units(&refund(&mut Bench::online(), root(), scattered())) == scattered());
}

#[test]
fn a_refund_to_a_lender_that_the_device_has_not_heard_of_goes_by_way_of_the_root() {
    let edits = refund(&mut Bench::online(), "new-stock".parse().unwrap(), (3..5).into());
    assert_eq!(returned_units(&edits), Units::from(3..5));
    assert!(edits.iter().all(|edit| edit.scope == root() && edit.key.starts_with(RELAYED_REFUND_PREFIX)));
}

#[test]
fn a_till_does_not_stock_up_for_a_vast_order_that_was_refused() {
    let mut bench = Bench::online();
    for (count, unit) in [(1, Some(0)), (5000, None)] {
        let basket = bench.reserve(&[Need::count(home(), "cap", count)]);
        let claim = bench.claim();
        if let Some(unit) = unit {
            bench.grant(&claim, unit..unit + 1);
            bench.confirm(basket).unwrap();
        } else {
            refuse(&mut bench, &claim, Refusal::NoneNow);
        }
    }
    assert_eq!(bench.top_ups(), []);
}

#[test]
fn a_pending_sale_is_too_many_only_once_its_server_has_seen_what_the_till_has_sold() {
    let mut bench = Bench::online();
    bench.stock_up("pin", 0..10);
    let customer = bench.reserve(&[Need::count(home(), "pin", 9)]);
    let pending =
        Pending { key: "p".into(), needs: vec![Need::count(home(), "cap", 1)], intent: Bytes::new() };
    bench.replica.defer(bench.now, pending, |_| Ok::<_, Error>(())).unwrap();
    let cover = |bench: &mut Bench| {
        bench.poll();
        let (dot, _) = bench.uploads().pop().unwrap();
        bench.receive(ToDevice::Receipt(dot));
        bench.cut(&[dot], Vec::new());
    };
    let is_declined = |bench: &mut Bench| {
        let claim = bench.claim();
        refuse(bench, &claim, Refusal::HoldsTooMany);
        bench.idle_ms(500);
        bench.replica.can_settle()
    };
    cover(&mut bench);
    assert!(!is_declined(&mut bench), "a customer is about to take nine");
    bench.confirm(customer).unwrap();
    assert!(!is_declined(&mut bench), "no cut shows that sale");
    cover(&mut bench);
    assert!(is_declined(&mut bench));
}

/// The slow claim takes the last four units, so the seam has none for the smaller one that replaces it.
#[test]
fn a_sale_is_not_refused_for_the_units_that_its_own_replaced_claim_is_being_granted() {
    for (is_pending, is_granted) in [(true, true), (false, true), (true, false), (false, false)] {
        let mut bench = Bench::online();
        let needs = vec![Need::count(home(), "cap", 4)];
        let basket = (!is_pending).then(|| bench.reserve(&needs));
        if is_pending {
            let pending = Pending { key: "p".into(), needs, intent: Bytes::new() };
            bench.replica.defer(bench.now, pending, |_| Ok::<_, Error>(())).unwrap();
            bench.poll();
            bench.receipt();
        }
        let is_decided = |bench: &Bench| match basket {
            Some(basket) => bench.replica.decision(basket).is_some(),
            None => bench.replica.can_settle(),
        };
        let slow = bench.claim();
        bench.stock_up("cap", 0..1);
        bench.idle_ms(1000);
        let smaller = bench.claim();
        assert_eq!(smaller.want, Want::Count(3));
        refuse(&mut bench, &smaller, Refusal::NoneNow);
        assert!(!is_decided(&bench), "the first claim has had no answer");
        // A server refuses a pending sale's claim only at a later copy.
        let repeated = Vec::from_iter(bench.claims().into_iter().map(|it| (it.id, it.want)));
        assert_eq!(repeated, Vec::from_iter(is_pending.then(|| (slow.id, slow.want.clone()))));

        if is_granted {
            bench.grant(&slow, 1..5);
        } else {
            refuse(&mut bench, &slow, Refusal::NoneNow);
            bench.idle_ms(1000);
            let again = bench.claim();
            refuse(&mut bench, &again, Refusal::NoneNow);
        }
        assert!(is_decided(&bench));
        assert!(basket.is_none_or(|basket| bench.replica.decision(basket).unwrap().is_ok() == is_granted));
    }
}

#[test]
fn a_line_that_is_put_off_twice_in_a_row_is_claimed_again_before_tills_stock_up_on_what_was_recalled() {
    let mut bench = Bench::online();
    defer(&mut bench, "p", &["cap", "mug"]);
    let cap = bench.claims().remove(0);
    refuse(&mut bench, &cap, Refusal::Unavailable);
    bench.idle_ms(500);
    let cap = bench.claim();
    bench.grant(&cap, 0..1);
    for pause_ms in [1000, 500] {
        let mug = bench.claim();
        refuse(&mut bench, &mug, Refusal::Unavailable);
        bench.receipt();
        bench.idle_ms(pause_ms);
    }
    assert_eq!(bench.claim().item, "mug");
}

/// Its server counts both claims against the role's limit, until the slow one has its answer or lapses.
#[test]
fn a_sale_is_not_too_many_for_its_own_replaced_claim() {
    for is_pending in [true, false] {
        let mut bench = Bench::online();
        let needs = vec![Need::count(home(), "cap", 4)];
        let basket = (!is_pending).then(|| bench.reserve(&needs));
        if is_pending {
            let pending = Pending { key: "p".into(), needs, intent: Bytes::new() };
            let dot = bench.replica.defer(bench.now, pending, |_| Ok::<_, Error>(())).unwrap().dot.unwrap();
            bench.poll();
            bench.cut(&[dot], Vec::new());
        }
        let slow = bench.claim();
        bench.stock_up("cap", 0..1);
        bench.idle_ms(1000);
        let smaller = bench.claim();
        refuse(&mut bench, &smaller, Refusal::HoldsTooMany);
        assert!(
            basket.is_none_or(|basket| bench.replica.decision(basket).is_none())
                && !bench.replica.can_settle()
        );

        bench.grant(&slow, 1..5);
        assert!(
            basket
                .map_or(bench.replica.can_settle(), |basket| bench.replica.decision(basket) == Some(Ok(())))
        );
    }
}

/// The slow claim takes the last units, so the seam has none for the smaller one that replaces it.
#[test]
fn a_hold_takes_the_grant_of_its_own_replaced_claim() {
    let mut bench = Bench::online();
    let (basket, slow) = partly_met_hold(&mut bench);
    bench.idle_ms(1100);
    let smaller = bench.claim();
    refuse(&mut bench, &smaller, Refusal::NoneNow);
    bench.grant(&slow, 5..10);
    assert_eq!((bench.replica.decision(basket), bench.receipt()), (Some(Ok(())), Vec::new()));
}

/// Each hold is for an item of its own. Grants come at any time, and syncs end or fail at any time.
#[test]
fn whatever_the_disk_does_a_hold_that_was_granted_is_kept_and_one_that_was_refused_is_not() {
    use rand::{Rng, SeedableRng};
    for seed in 0..400 {
        let (mut random, mut bench) = (rand_chacha::ChaCha8Rng::seed_from_u64(seed), Bench::online());
        let (mut waiting, mut told, mut claims, mut rights) =
            (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        let (mut seen, mut shown) = (std::collections::BTreeSet::new(), Vec::new());
        let row = |right: &Right| register(&right.grant.right_key(), seamline_core::codec::encode(right));
        for step in 0..=60 {
            bench.holds_syncs = true;
            match if step == 60 { 9 } else { random.random_range(0..10) } {
                0 | 1 => {
                    let need = Need::count(home(), format!("item-{step}"), 1);
                    waiting.push((bench.replica.hold(bench.now, need.clone(), WAIT).unwrap(), need.item));
                }
                2 | 3 if !claims.is_empty() => {
                    let claim = claims.swap_remove(random.random_range(0..claims.len()));
                    rights.push(bench.right(&claim, 0..1));
                    let news = vec![register(&format!("news-{step:02}"), "")];
                    bench.cut(&[], vec![(RIGHTS, vec![row(rights.last().unwrap())]), (FIRST_SHAPE, news)]);
                }
                4 => bench.idle_ms(2100),
                5..=7 => bench.held_sync.take().into_iter().for_each(|witness| bench.sync(witness)),
                8 if bench.held_sync.take().is_some() => {
                    bench.replica.synced(bench.now, Err(SyncFailure::Witness("worn out".into())));
                }
                9 => {
                    bench.holds_syncs = false;
                    waiting.clear();
                    if random.random() {
                        bench.cut_power()
                    } else {
                        bench.restart()
                    }
                    bench.connect();
                    if step == 60 {
                        rights.extend(Vec::from_iter(claims.iter().map(|claim| bench.right(claim, 0..1))));
                    }
                    bench.cut(&[], vec![(RIGHTS, rights.iter().map(row).collect())]);
                    bench.idle_ms(100);
                }
                _ => {}
            }
            claims.extend(bench.claims().into_iter().filter(|claim| seen.insert(claim.id)));
            bench.receipt();
            waiting.retain(|(hold, item)| {
                let decision = bench.replica.decision(*hold);
                told.extend(decision.map(|decision| (item.clone(), decision.is_ok())));
                let is_over = decision.is_some() || bench.replica.check_deciding(*hold).is_err();
                is_over.then(|| bench.replica.release(*hold)).is_none()
            });
            let earlier = std::mem::replace(&mut shown, bench.shown());
            assert!(earlier.iter().all(|row| shown.contains(row)), "seed {seed}: the view goes back");
        }
        for (item, is_granted) in told {
            let is_held = bench.replica.holdings().iter().any(|held| held.item == item);
            assert_eq!(is_held, is_granted, "seed {seed}: {item}");
        }
    }
}

fn till_with_3000_seats_apart() -> Bench {
    let mut bench = Bench::online();
    let hold = bench.replica.hold(bench.now, Need::count(home(), "arena", 3000), WAIT).unwrap();
    let claim = bench.claim();
    let seats = (0..3000).map(|row| (format!("{row:024}"), row)).collect();
    let right = Right { seats, ..bench.right(&claim, 0..3000) };
    bench.deliver(&right);
    bench.replica.release(hold);
    bench
}

#[test]
fn a_party_names_thousands_of_held_seats_only_once_it_has_been_refused_with_fewer() {
    let mut bench = till_with_3000_seats_apart();
    let basket = bench.reserve(&[Need::together(home(), "arena", 2)]);
    for named in [1000, 3000] {
        let claim = bench.claim();
        let Want::Parties(parties) = &claim.want else { panic!("it names no seat") };
        assert_eq!(parties.own.len(), named);
        refuse(&mut bench, &claim, Refusal::NoneNow);
    }
    assert_eq!(bench.replica.decision(basket).unwrap().unwrap_err().reason, Refusal::NoneNow);
}

/// Each seat that the till holds is in a row of its own. Only the last has a free neighbour, which the seam grants
/// if a claim names that seat.
fn sell_last_held_seat_with_its_neighbour(held: u64) -> Option<Result<(), Refusal>> {
    let (mut bench, last) = (Bench::online(), held - 1);
    for units in [0..held / 2, held / 2..held] {
        let need = Need::seats(home(), "arena", Vec::from_iter(units.clone().map(|row| row.to_string())));
        let hold = bench.replica.hold(bench.now, need, WAIT).unwrap();
        let claim = bench.claim();
        let seats = units.clone().map(|row| (row.to_string(), row as _)).collect();
        let right = Right { seats, ..bench.right(&claim, units) };
        bench.deliver(&right);
        assert_eq!(bench.replica.decision(hold), Some(Ok(())));
        bench.replica.release(hold);
    }
    let basket = bench.reserve(&[Need::together(home(), "arena", 2)]);
    for _ in 0..10 {
        for claim in bench.claims() {
            if matches!(&claim.want, Want::Parties(parties) if parties.own.contains(&last.to_string())) {
                let seats = vec![("free".into(), last as _)];
                let right = Right { seats, ..bench.right(&claim, held..held + 1) };
                bench.deliver(&right);
            } else {
                refuse(&mut bench, &claim, Refusal::NoneNow);
            }
        }
    }
    bench.replica.decision(basket).map(|decision| decision.map_err(|refused| refused.reason))
}

#[test]
fn a_till_that_holds_more_seats_than_a_claim_can_name_says_so_and_not_that_there_are_none() {
    assert_eq!(sell_last_held_seat_with_its_neighbour(Parties::OWN_MAX as u64), Some(Ok(())));
    let answer = sell_last_held_seat_with_its_neighbour(Parties::OWN_MAX as u64 + 1);
    assert_eq!(answer, Some(Err(Refusal::HoldsTooMany)));
}

/// A known bug, what is left of trade-2.
#[test]
#[should_panic(expected = "the party is refused")]
fn a_party_is_seated_although_its_till_holds_more_seats_than_a_claim_can_name() {
    let answer = sell_last_held_seat_with_its_neighbour(Parties::OWN_MAX as u64 + 1);
    assert_eq!(answer, Some(Ok(())), "the party is refused");
}

#[test]
fn many_refused_parties_do_not_flood_a_server() {
    let mut bench = till_with_3000_seats_apart();
    for _ in 0..200 {
        bench.reserve(&[Need::together(home(), "arena", 2)]);
    }
    for claim in bench.claims() {
        refuse(&mut bench, &claim, Refusal::NoneNow);
    }
    let mut asked_again = 0;
    while let claims @ [_, ..] = &bench.claims()[..] {
        assert!(codec::encoded_len(claims) < 8 << 20, "more than a server lets wait");
        asked_again += claims.len();
        claims.iter().for_each(|claim| refuse(&mut bench, claim, Refusal::NoneNow));
    }
    assert_eq!(asked_again, 200);
}
