//! Each test breaks a promise in the clean record, and says exactly which rules must object.

use seamline_check::Rule::*;
use serde_json::{Value, json};

use crate::festival::*;
use crate::story::Story;

/// The clean record, with `change` made to one part of one line.
fn doctored(label: &str, pointer: &str, change: impl Into<Value>) -> Story {
    let mut story = clean();
    *story.at(label, pointer) = change.into();
    story
}

/// The clean record with one more answered request, just before the end.
fn with_request(device: u32, request: Value, ok: Value) -> Story {
    let mut story = clean();
    story.before("quiet").ask("extra", device, request, ok);
    story
}

#[test]
fn a_sale_with_a_receipt_dies_with_its_till() {
    let mut story = clean();
    story.before("fault 5").event("receipt", DOOMED_TILL, json!({"event": "received", "group": "w5:1"}));
    let verdict = story.assert_breaks(&[ReceivedSurvives]);
    let explanation = verdict.violations[0].to_string();
    assert!(
        explanation.starts_with("promise 1 is broken (received_survives): the sale leeds/d1/south/doomed")
    );
    assert!(explanation.contains("as w5:1, which got a receipt  [host5.jsonl.zst:5]"), "{explanation}");
}

#[test]
fn a_saved_note_never_arrives() {
    let note = json!({"op": "note", "sale": SEAT, "text": "late"});
    with_request(OTHER_GATE, note, json!({"group": "w4:2", "note": "m"})).assert_breaks(&[SavedSurvives]);
}

#[test]
fn a_rollback_loses_a_sale_that_was_in_the_copy() {
    let mut story = clean();
    let rollback = json!({"rollback": {"as_of_us": story.time_us("fault 5")}});
    *story.at("fault 5", "/fault/kind") = rollback.clone();
    *story.at("healed 5", "/healed/kind") = rollback;
    story.assert_breaks(&[SavedSurvives]);
}

#[test]
fn a_till_does_not_show_its_own_sale() {
    doctored("audit own sale", "/ok/sales", json!([])).assert_breaks(&[ReadYourWrites]);
}

#[test]
fn a_group_name_is_used_twice() {
    doctored("scan b", "/ok/group", "w3:1").assert_breaks(&[ExactlyOnce]);
}

#[test]
fn a_scan_is_listed_twice() {
    let scan = |id, flagged| json!({"scan": id, "verdict": "admitted", "flagged": flagged});
    let scans = json!([scan("a", false), scan("b", true), scan("b", true)]);
    doctored("audit shows scans", "/sales/0/gate/scans", scans).assert_breaks(&[ExactlyOnce]);
}

#[test]
fn a_gate_shows_a_sale_that_nobody_made() {
    doctored("gate shows seat", "/sold", json!([SEAT, "leeds/d1/north/ghost"]))
        .assert_breaks(&[NothingInvented]);
}

#[test]
fn a_gate_shows_a_sale_before_it_is_asked_for() {
    let mut story = clean();
    story.move_before("gate shows seat", "sell seat?");
    story.assert_breaks(&[NothingInvented]);
}

#[test]
fn an_answer_or_a_read_differs_from_the_request() {
    doctored("sell shirts?", "/lines/0/count", 3).assert_breaks(&[Unaltered]);
    doctored("final audit", "/ok/sales/1/order/notes/n", "stairs").assert_breaks(&[Unaltered]);
    doctored("audit shows sales", "/sales/1", parts(SHIRTS, &[with(shirts(0, 2), "price", 21)]))
        .assert_breaks(&[Unaltered]);
}

#[test]
fn an_audit_shows_half_a_sale() {
    for part in ["stock", "ledger", "gate"] {
        doctored("audit shows sales", &format!("/sales/1/{part}"), Value::Null).assert_breaks(&[WholeGroups]);
    }
}

#[test]
fn an_audit_shows_half_a_refund() {
    doctored("audit shows refund", "/sales/0/gate/lines/0/ended", false).assert_breaks(&[WholeGroups]);
    doctored("final audit", "/ok/sales/0/stock/lines/0/ended", false).assert_breaks(&[WholeGroups]);
}

#[test]
fn a_gate_shows_an_upgrade_in_two_steps() {
    let mut story = doctored("gate shows upgrade", "/added", json!([]));
    gate_shows(story.before("till shows upgrade"), "rest", json!({"added": [[SHIRTS, "u"]]}));
    story.assert_breaks(&[WholeGroups]);
}

#[test]
fn a_gate_shows_one_tills_sales_out_of_order() {
    let mut story = clean();
    story.move_before("gate shows shirts", "gate shows seat");
    story.assert_breaks(&[CausalOrder]);
}

#[test]
fn a_till_shows_a_resale_before_the_refund() {
    let mut story = clean();
    story.move_before("till shows refund", "upgrade?");
    story.assert_breaks(&[CausalOrder]);
}

#[test]
fn a_gate_shows_a_refund_before_scans_that_its_till_had_seen() {
    let mut story = clean();
    story.move_before("gate shows scans", "resell?");
    story.assert_breaks(&[CausalOrder]);
}

#[test]
fn a_cause_is_followed_through_a_sale_that_the_gate_does_not_watch() {
    // The till saw the upgrade, and saved a pending sale, which no gate shows. Then it settled that.
    let mut story = clean();
    story.move_before("gate shows upgrade", "audit shows settled");
    let verdict = story.assert_breaks(&[CausalOrder]);
    assert!(verdict.violations[0].summary.contains("it depends on the pending sale"), "{verdict}");
}

#[test]
fn a_book_has_later_rows_without_the_sale() {
    doctored("audit shows scans", "/sales/0/ledger", json!({"broken": "no sale row"}))
        .assert_breaks(&[CausalOrder]);
}

#[test]
fn replicas_differ_in_the_end() {
    let verdict = doctored("final digest 2", "/ok/digest", "decaf").assert_breaks(&[Convergence]);
    assert_eq!(verdict.converged, Some(false));
    doctored("final list", "/ok/tickets/1/scans", json!([])).assert_breaks(&[Convergence]);

    let mut story = doctored("final list", "/ok/tickets/1/scans/0/flagged", true);
    *story.at("final list", "/ok/tickets/1/scans/1/flagged") = json!(false);
    story.assert_breaks(&[Convergence]);
}

#[test]
fn a_live_query_misses_a_sale() {
    let mut story = clean();
    story.remove("gate shows unanswered");
    story.assert_breaks(&[Convergence]);
}

#[test]
fn a_refunded_line_comes_back() {
    let mut story = clean();
    audit_shows(story.before("quiet"), "back", &[parts(SEAT, &[seat("1", 0)])]);
    story.assert_breaks(&[RemovalsStay]);

    let again = json!({"group": "w2:3", "lines": ["1"]});
    with_request(AUDIT_TILL, json!({"op": "refund", "sale": SEAT}), again)
        .assert_breaks(&[RemovalsStay, LedgerBalances]);
}

#[test]
fn a_refund_is_paid_twice() {
    let mut story = doctored("final audit", "/ok/sales/0/ledger/ended/1", -90);
    *story.at("final audit", "/ok/sales/0/ledger/balance") = json!(-45);
    story.assert_breaks(&[LedgerBalances]);
}

#[test]
fn the_ledger_has_a_payment_that_no_till_was_told_to_make() {
    let mut story = clean();
    pay_the_refund_again(&mut story);
    story.assert_breaks(&[LedgerBalances]);
}

#[test]
fn a_second_scan_is_not_flagged() {
    doctored("audit shows scans", "/sales/0/gate/scans/1/flagged", false)
        .assert_breaks(&[SecondScansFlagged]);
}

#[test]
fn a_gate_admits_a_ticket_that_it_knows_was_admitted() {
    let mut story = clean();
    gate_shows(story.before("scan a?"), "early", json!({"scans": [[SHIRTS, "b"]]}));
    story.move_before("scan b?", "early");
    story.move_before("scan b", "early");
    story.assert_breaks(&[SecondScansFlagged]);
}

fn doomed_sale_takes(unit: u64) -> Story {
    let mut story = doctored("sell doomed", "/ok/lines/0", shirts(unit, 1));
    *story.at("audit own sale", "/ok/sales/0") = parts(DOOMED, &[shirts(unit, 1)]);
    story
}

#[test]
fn a_unit_is_sold_twice_even_if_one_sale_is_lost() {
    doomed_sale_takes(2).assert_breaks(&[OneOwner]);
}

#[test]
fn a_seat_is_resold_before_anyone_asks_to_refund_it() {
    let mut story = clean();
    story.move_before("resell?", "refund?");
    story.move_before("resell", "refund?");
    story.assert_breaks(&[OneOwner]);
}

#[test]
fn the_unit_of_a_lost_sale_goes_back_on_sale() {
    doomed_sale_takes(8).assert_breaks(&[OneOwner]);
    doctored("final holdings", "/ok/rights/0/units", json!([[4, 4]])).assert_breaks(&[OneOwner]);
}

#[test]
fn the_store_raises_an_alarm() {
    doctored("final stock", "/ok/items/1/alarms", json!([{"holder": "h1", "units": [[3, 1]]}]))
        .assert_breaks(&[OneOwner]);
}

#[test]
fn more_is_sold_than_there_is() {
    let mut story = clean();
    let lines: Vec<_> = (2..4).map(|unit| seat(&format!("{}", unit - 1), unit)).collect();
    story.remark("more", json!({"preloaded": {"sale": "leeds/d0/north/more", "lines": lines}}));
    story.assert_breaks(&[OneOwner, WithinStock, StockAddsUp]);
}

#[test]
fn a_past_sale_has_a_unit_that_is_sold_again_or_on_sale_or_not_in_stock() {
    let with_past = |item: &str, units| {
        let mut story = clean();
        story.remark("past", json!({"past_sales": {"scope": "leeds", "items": [[item, units]]}}));
        story
    };
    with_past("shirt", json!([[9, 1]])).assert_breaks(&[OneOwner]);
    with_past("hat", json!([[0, 1]])).assert_breaks(&[OneOwner, StockAddsUp]);
    with_past("arena", json!([[7, 3]])).assert_breaks(&[WithinStock, StockAddsUp]);
    with_past("arena", json!([[7, 3], [8, 1]])).assert_breaks(&[OneOwner, WithinStock, StockAddsUp]);
}

#[test]
fn a_confirmed_line_ends_by_itself() {
    doctored("gate shows refund", "/ended", json!([[SEAT, "1"], [PENDING, "1"]]))
        .assert_breaks(&[CausalOrder, NeverRevoked]);
}

#[test]
fn a_refused_sale_shows_at_a_gate() {
    let mut story = clean();
    gate_shows(story.before("quiet"), "trace", json!({"sold": [REFUSED]}));
    story.assert_breaks(&[RefusalLeavesNoTrace]);
}

#[test]
fn a_pending_sale_settles_twice() {
    let mut story = clean();
    let again = json!({"event": "settled", "sale": PENDING, "outcome": "declined", "group": "w1:7"});
    story.before("unanswered?").event("again", TILL, again);
    story.assert_breaks(&[SavedSurvives, ReadYourWrites, PendingEndsOnce]);
}

/// The clean record with a sale that is still pending in the end.
fn stuck() -> Story {
    let sale = "leeds/d1/east/stuck";
    let request = with(request(sale, &shirts(8, 1)), "pending", true);
    let mut story = with_request(OTHER_GATE, request, json!({"outcome": "pending", "group": "w4:2"}));
    let order = json!({"sale": sale, "state": "pending", "gate_site": "leeds", "gate_day": "d1"});
    story
        .at("final audit", "/ok/sales")
        .as_array_mut()
        .expect("a list")
        .push(json!({"sale": sale, "order": order}));
    story
}

#[test]
fn a_pending_sale_never_settles() {
    stuck().assert_breaks(&[PendingEndsOnce]);
}

#[test]
fn a_pending_sale_is_valid_at_a_gate() {
    let entry = parts(PENDING, &[shirts(2, 1)])["gate"].clone();
    doctored("audit shows pending", "/sales/0/gate", entry).assert_breaks(&[PendingIsNotValid]);

    let mut story = stuck();
    gate_shows(story.before("quiet"), "valid", json!({"sold": ["leeds/d1/east/stuck"]}));
    story.assert_breaks(&[PendingEndsOnce, PendingIsNotValid]);
}

#[test]
fn the_stock_report_is_wrong() {
    doctored("final stock", "/ok/items/1/held", 5).assert_breaks(&[StockAddsUp]);
    doctored("catalog", "/catalog/items/1/1", 9).assert_breaks(&[StockAddsUp]);
}

#[test]
fn a_live_holder_cannot_spend_what_it_holds() {
    let verdict = doctored("final holdings", "/ok/rights/0/units", json!([[6, 1]])).assert_breaks(&[NoLeak]);
    assert_eq!((verdict.leaked_units, verdict.stranded_units), (Some(1), Some(2)));
}

#[test]
fn a_mere_restart_abandons_a_holder() {
    let mut story = doctored("restart", "/holder", "h1 again");
    *story.at("final holdings", "/ok/rights") = json!([]);
    assert_eq!(story.assert_breaks(&[NoLeak]).leaked_units, Some(2));
}

#[test]
fn an_edit_with_no_limit_is_refused() {
    for request in
        [json!({"op": "note", "sale": SEAT, "text": "hi"}), json!({"op": "refund", "sale": PENDING})]
    {
        let mut story = clean();
        story.before("quiet").send("edit", TILL, request);
        story.event("error", TILL, json!({"id": "edit", "error": {"code": "unavailable"}}));
        story.assert_breaks(&[NeverRefused]);
    }
}

#[test]
fn a_refund_is_refused_for_an_upgrade_only_if_it_is_of_the_whole_order_and_lacks_that() {
    let (whole, unseen) = (json!({"op": "refund", "sale": SHIRTS}), "a neighbour has upgraded it");
    let by_line = json!({"op": "refund", "sale": SHIRTS, "lines": ["1"]});
    for (before, request, message, is_allowed) in [
        ("till shows upgrade", &whole, unseen, true),
        ("till shows upgrade", &whole, "this needs a server", false),
        ("till shows upgrade", &by_line, unseen, false),
        ("upgrade?", &whole, unseen, false),
        ("quiet", &whole, unseen, false),
    ] {
        let mut story = clean();
        story.before(before).send("edit", TILL, request.clone());
        story.event(
            "error",
            TILL,
            json!({"id": "edit", "error": {"code": "unavailable", "message": message}}),
        );
        if is_allowed {
            assert!(story.judge().passed());
        } else {
            story.assert_breaks(&[NeverRefused]);
        }
    }
}

#[test]
fn a_view_goes_back_across_a_restart() {
    doctored("till shows all", "/added", json!([])).assert_breaks(&[MonotonicViews]);
}

#[test]
fn a_gate_forgets_a_ticket() {
    with_request(GATE, json!({"op": "scan", "sale": PENDING}), json!({"verdict": "unknown"}))
        .assert_breaks(&[MonotonicViews]);
}

#[test]
fn a_gate_shows_a_sale_that_then_dies_with_its_till() {
    let mut story = clean();
    gate_shows(story.before("fault 5"), "early", json!({"sold": [DOOMED]}));
    story.assert_breaks(&[ShownSurvives]);
}

#[test]
fn a_live_till_never_answers() {
    let mut story = clean();
    story.before("quiet").send("lost", AUDIT_TILL, request("leeds/d1/north/lost", &shirts(8, 1)));
    story.assert_breaks(&[Answered]);
}

#[test]
fn a_build_with_stamps_leaves_out_the_payments_so_as_to_be_judged_by_the_older_rule() {
    let mut story = doctored("final audit", "/ok/sales/0/sale", format!("{SEAT}~aaaaaa0bbbbbb"));
    story.assert_passes();
    *story.at("final audit", "/ok/sales/0/ledger/payments") = Value::Null;
    story.assert_breaks(&[LedgerBalances]);
}

#[test]
fn a_sale_is_shown_under_another_stamp_than_its_customer_was_given() {
    let mut story = doctored("final audit", "/ok/sales/0/sale", format!("{SEAT}~aaaaaa0bbbbbb"));
    story.at("refund", "/ok")["sale"] = json!(format!("{SEAT}~aaaaaa0bbbbbb"));
    story.assert_passes();
    story.at("refund", "/ok")["sale"] = json!(format!("{SEAT}~aaaaaa1bbbbbb"));
    story.assert_breaks(&[ExactlyOnce]);
}
