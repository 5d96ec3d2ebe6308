//! What the promises allow, however wrong it may look.

use seamline_check::Rule;
use seamline_check::record::Clock;
use serde_json::{Value, json};

use crate::festival::*;
use crate::story::STEP_US;

#[test]
fn the_clean_record_passes_and_tests_every_rule() {
    let verdict = clean().assert_passes();
    assert_eq!(verdict.unexercised(), [seamline_check::Rule::CountersAddUp], "only `counters` has any");
    assert_eq!(verdict.converged, Some(true));
    assert_eq!((verdict.stranded_units, verdict.leaked_units), (Some(2), Some(0)));
    assert_eq!(verdict.edits_lost_with_devices, 1);
}

#[test]
fn a_sale_may_die_in_a_rollback_to_before_it() {
    let mut story = clean();
    let rollback = json!({"rollback": {"as_of_us": story.time_us("sell doomed?")}});
    *story.at("fault 5", "/fault/kind") = rollback.clone();
    *story.at("healed 5", "/healed/kind") = rollback;
    assert_eq!(story.assert_passes().stranded_units, Some(2));
}

#[test]
fn a_copy_of_a_disk_that_was_just_wiped_is_empty() {
    let mut story = clean();
    let as_of_us = story.time_us("healed 5");
    let rollback = json!({"target": {"device": DOOMED_TILL}, "kind": {"rollback": {"as_of_us": as_of_us}}});
    story.before("enrol").remark("rolled back", json!({"fault": rollback}));
    story.before("enrol").remark("back again", json!({"healed": rollback}));
    story.assert_passes();
}

#[test]
fn a_till_that_is_still_away_keeps_its_sale_and_strands_its_rights() {
    let mut story = clean();
    *story.at("fault 5", "/fault/kind") = json!("isolate");
    story.remove("healed 5");
    story.remove("enrol");
    // What it reads after the others are quiet is not the final state.
    let audit = json!({"op": "audit", "day": "d1", "stall": "south"});
    story.ask("read", DOOMED_TILL, audit, json!({"sales": [parts(DOOMED, &[shirts(4, 1)])]}));
    assert_eq!(story.assert_passes().stranded_units, Some(2));
}

#[test]
fn a_request_that_a_kill_cut_short_may_also_leave_nothing() {
    let mut story = clean();
    story.before("fault 1").send("nothing", TILL, request("leeds/d1/north/nothing", &shirts(8, 1)));
    story.assert_passes();
}

#[test]
fn a_settled_event_may_be_lost_in_a_kill() {
    let mut story = clean();
    story.remove("settled");
    story.assert_passes();
}

#[test]
fn a_settlement_that_was_shown_and_never_told_may_be_rolled_back_and_made_again() {
    let judged_after = |kind: fn(i64) -> Value| {
        let (mut story, sale) = (clean(), "leeds/d1/south/late");
        let order = |state| json!({"sale": sale, "state": state, "gate_site": "leeds", "gate_day": "d1"});
        let pend = with(request(sale, &shirts(8, 1)), "pending", true);
        story.before("quiet").ask("late", DOOMED_TILL, pend, json!({"outcome": "pending", "group": "w6:1"}));
        let audit = json!({"op": "audit", "day": "d1", "stall": "south"});
        story.before("quiet").ask(
            "seen",
            DOOMED_TILL,
            audit,
            json!({"sales": [parts(sale, &[shirts(8, 1)])]}),
        );
        let fault = json!({"target": {"device": DOOMED_TILL}, "kind": kind(story.time_us("seen?"))});
        story.before("quiet").remark("struck", json!({"fault": fault}));
        story.before("quiet").remark("mended", json!({"healed": fault}));
        story.before("quiet").event("back", DOOMED_TILL, ready("h5 restored"));
        let declined = json!({"event": "settled", "sale": sale, "outcome": "declined", "group": "w7:1"});
        story.before("quiet").event("declined", DOOMED_TILL, declined);
        let sales = story.at("final audit", "/ok/sales").as_array_mut().expect("a list");
        sales.push(json!({"sale": sale, "order": order("declined")}));
        story.judge().violations.iter().any(|violation| violation.rule == Rule::PendingIsNotValid)
    };
    assert!(!judged_after(|as_of_us| json!({"rollback": {"as_of_us": as_of_us}})));
    assert!(judged_after(|_| json!("kill")));
    assert!(judged_after(|_| json!("disk_full")));
}

#[test]
fn a_wiped_gate_starts_from_nothing() {
    let mut story = clean();
    let list = json!({"op": "gate_list", "day": "d1"});
    let tickets = json!({"tickets": [parts(SEAT, &[seat("1", 0)])["gate"]]});
    story.before("refusal?").ask("before", DOOMED_TILL, list.clone(), tickets);
    story.before("quiet").ask("after", DOOMED_TILL, list, json!({"tickets": []}));
    story.assert_passes();
}

#[test]
fn a_ledger_that_lists_no_payments_need_only_be_the_sum_of_its_rows() {
    let mut story = clean();
    *story.at("final audit", "/ok/sales/0/ledger/payments") = Value::Null;
    story.assert_passes();
    *story.at("final audit", "/ok/sales/0/ledger/balance") = json!(1);
    story.assert_breaks(&[Rule::LedgerBalances]);
}

#[test]
fn two_tills_may_refund_one_line_if_the_ledger_has_both_payments() {
    let mut story = clean();
    story.before("refund?").ask(
        "also",
        TILL,
        json!({"op": "refund", "sale": SEAT}),
        json!({"group": "w1:4", "lines": ["1"]}),
    );
    for (label, pointer, group) in
        [("resell", "/ok/group", "w1:5"), ("pend", "/ok/group", "w1:6"), ("settled", "/group", "w1:7")]
    {
        *story.at(label, pointer) = json!(group);
    }
    story.assert_breaks(&[seamline_check::Rule::LedgerBalances]);
    pay_the_refund_again(&mut story);
    story.assert_passes();
}

#[test]
fn a_read_of_several_pages_may_not_be_torn_even_while_sales_go_on() {
    let mut story = clean();
    let torn = with(parts(SEAT, &[seat("1", 0)]), "ledger", Value::Null);
    let audit = json!({"op": "audit", "day": "d1", "detached": true});
    story.before("refusal?").ask("paged", OTHER_GATE, audit, json!({"sales": [torn], "pages": 2}));
    assert!(!story.judge().violations.is_empty());
}

#[test]
fn rights_may_move_between_the_final_reads() {
    let mut story = clean();
    *story.at("final holdings", "/ok/rights") = json!([]);
    let mut later = story.at("final stock", "/ok").clone();
    let shirts = &mut later["items"][1];
    (shirts["free"], shirts["held"], shirts["free_units"]) = (json!(5), json!(2), json!([[0, 2], [6, 3]]));
    shirts["holders"] = json!([{"holder": "h5", "units": [[4, 2]]}]);
    story.ask("again", TILL, json!({"op": "stock", "touched": true}), later);
    story.assert_passes();
}

#[test]
fn a_host_may_be_as_far_off_as_it_admits() {
    let judge = |claimed: Clock| {
        clean().judge_with_clocks(
            |device| if device == TILL { (8 * STEP_US, claimed) } else { (0, Clock::default()) },
        )
    };
    assert!(!judge(Clock::default()).passed());
    assert!(judge(Clock { offset_us: -8 * STEP_US, uncertainty_us: 0 }).passed());
    assert!(judge(Clock { offset_us: 0, uncertainty_us: 8 * STEP_US as u32 }).passed());
}
