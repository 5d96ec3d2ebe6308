//! A late grant that meets only part of a pending sale's line.

use seamline_core::Op;
use seamline_core::protocol::ToDevice;
use seamline_core::rights::{Right, Spend};
use seamline_device::*;

use crate::bench::*;

/// A till with three pending sales of a need. A customer's claim for one unit of that item is then granted late.
fn with_late_unit(need: &Need) -> Bench {
    let mut bench = Bench::online();
    let basket = bench.reserve(&[Need::count(home(), "arena", 1)]);
    let late = bench.claim();
    bench.replica.release(basket);
    for key in ["a", "b", "c"] {
        let pending = Pending { key: key.into(), needs: vec![need.clone()], intent: Bytes::new() };
        bench.replica.defer(bench.now, pending, |_| Ok::<_, Error>(())).unwrap();
        bench.idle_ms(300);
    }
    let right = Right { seats: vec![("1A".into(), 0)], ..bench.right(&late, 0..1) };
    bench.deliver(&right);
    bench
}

/// Plays a slow seam that has nothing more to lend, and answers one claim at a time. So some sale is always waiting.
fn assert_all_are_declined(need: &Need, while_lent: Refusal) {
    let mut bench = with_late_unit(need);
    let mut asked = std::collections::BTreeSet::new();
    let mut reason = while_lent;
    let mut answers = Vec::new();
    for _ in 0..200 {
        asked.extend(bench.claims().iter().map(|claim| claim.id));
        if let Some(claim) = asked.pop_first() {
            bench.receive(ToDevice::Refused(vec![(claim, reason)]));
        }
        for (mark, edits) in bench.uploads() {
            if edits.iter().any(|edit| matches!(edit.op, Op::HandBack(_))) {
                reason = Refusal::NoneNow;
            }
            bench.receive(ToDevice::Receipt(mark));
            bench.cut(&[mark], Vec::new());
        }
        while bench.replica.can_settle() {
            let settled = bench.replica.settle(bench.now, |_, _, answer| Ok::<_, Error>(answer));
            answers.push(settled.unwrap().value);
        }
        bench.idle_ms(900);
    }
    assert_eq!(answers, vec![Err(Refused { need: 0, reason: Refusal::NoneNow }); 3]);
    assert_eq!(bench.replica.latest_holdings(), []);
}

#[test]
fn sales_are_settled_although_the_seam_puts_them_off_until_the_unit_is_back() {
    assert_all_are_declined(&Need::count(home(), "arena", 2), Refusal::Unavailable);
}

#[test]
fn sales_are_settled_although_the_unit_would_explain_each_refusal() {
    assert_all_are_declined(&Need::count(home(), "arena", 3), Refusal::NoneNow);
}

#[test]
fn parties_do_not_pass_a_late_seat_round() {
    assert_all_are_declined(&Need::together(home(), "arena", 2), Refusal::Unavailable);
}

#[test]
fn a_late_unit_that_meets_a_whole_line_is_sold() {
    assert!(with_late_unit(&Need::count(home(), "arena", 1)).replica.can_settle());
}

#[test]
fn no_sale_is_declined_for_lack_of_the_unit_that_is_on_its_way_back() {
    let mut bench = with_late_unit(&Need::count(home(), "arena", 2));
    let refusals = bench.claims().iter().rev().map(|claim| (claim.id, Refusal::NoneNow)).collect();
    bench.receive(ToDevice::Refused(refusals));
    assert!(!bench.replica.can_settle());
}

#[test]
fn a_slow_refusal_that_a_refund_explains_is_followed_by_a_new_claim() {
    let mut bench = Bench::online();
    let right = bench.stock_up("cap", 0..1);
    let pending =
        Pending { key: "a".into(), needs: vec![Need::count(home(), "cap", 2)], intent: Bytes::new() };
    bench.replica.defer(bench.now, pending, |_| Ok::<_, Error>(())).unwrap();
    bench.poll();
    let refuse = |bench: &mut Bench, claim| bench.receive(ToDevice::Refused(vec![(claim, Refusal::NoneNow)]));
    let (mark, _) = bench.uploads().pop().unwrap();
    bench.receive(ToDevice::Receipt(mark));
    bench.cut(&[mark], Vec::new());
    // One slow answer makes the later turns long.
    let first = bench.claim();
    bench.idle_ms(10_000);
    refuse(&mut bench, first.id);
    bench.idle_ms(10_000);
    let slow = bench.claims().pop().unwrap();
    bench
        .commit(|transaction| {
            transaction.refund(&Spend { grant: right.grant, units: (5..6).into(), seats: Vec::new() });
            Ok(())
        })
        .unwrap();
    bench.receipt();
    refuse(&mut bench, slow.id);
    assert!(!bench.replica.can_settle());
    bench.idle_ms(1500);
    assert!(bench.claims().pop().unwrap().id > slow.id, "no refusal of that claim can ever be final");
}
