//! Signed codes, admission by person, and takings.

use seamline_check::Rule::*;
use serde_json::{Value, json};

use crate::festival::*;
use crate::story::Story;

/// Only its start is real: the lengths of the statement and of the sale's name, and that name.
fn code(sale: &str, signature: u8) -> String {
    let length = sale.len() as u8;
    format!(
        "SL1:{}",
        data_encoding::BASE32_NOPAD.encode(&[&[length + 1, length], sale.as_bytes(), &[signature]].concat())
    )
}

fn scan_of(code: &str, id: &str) -> Value {
    json!({"op": "scan", "code": code, "day": "d1", "scan": id})
}

/// The sale that dies with its till is admitted by its code, and only that scan reaches the servers.
fn admitted_on_trust() -> Story {
    let mut story = clean();
    story.at("sell doomed", "/ok")["codes"] = json!([{"code": code(DOOMED, 0)}]);
    let admitted = json!({"verdict": "admitted", "group": "w3:2", "scan": "c", "line": "1", "places": [[1, 1]], "on_trust": true});
    story.before("quiet").ask("scan c", GATE, scan_of(&code(DOOMED, 0), "c"), admitted);
    story.event("gate shows c", GATE, json!({"event": "gate", "watch": "gate", "scans": [[DOOMED, "c"]]}));
    let refused = json!({"verdict": "refused", "reason": "altered"});
    story.ask("scan d", GATE, scan_of(&code(DOOMED, 1), "d"), refused);

    let scan = json!({"scan": "c", "verdict": "admitted", "flagged": false, "places": [[1, 1]], "on_trust": true, "unbacked": true});
    let entry = json!({"sale": DOOMED, "listed": false, "scans": [scan]});
    story.at("final list", "/ok/tickets").as_array_mut().expect("a list").push(entry.clone());
    story
        .at("final audit", "/ok/sales")
        .as_array_mut()
        .expect("a list")
        .push(json!({"sale": DOOMED, "gate": entry}));
    story
}

#[test]
fn a_scan_of_a_code_needs_no_sale() {
    admitted_on_trust().assert_passes();
}

#[test]
fn a_gate_refuses_a_genuine_code() {
    let mut story = admitted_on_trust();
    *story.at("scan d?", "/code") = code(DOOMED, 0).into();
    story.assert_breaks(&[NeverRefused]);
}

#[test]
fn a_gate_takes_an_altered_code() {
    let mut story = admitted_on_trust();
    *story.at("scan c?", "/code") = code(DOOMED, 2).into();
    story.assert_breaks(&[NothingInvented]);
}

#[test]
fn a_gate_admits_a_code_though_it_has_shown_the_refund() {
    let mut story = clean();
    story.at("sell seat", "/ok")["codes"] = json!([{"code": code(SEAT, 0)}]);
    let admitted =
        json!({"verdict": "admitted", "group": "w3:2", "scan": "c", "line": "1", "places": [[1, 1]]});
    story.before("quiet").ask("scan c", GATE, scan_of(&code(SEAT, 0), "c"), admitted);
    assert!(story.judge().tallies.iter().any(|tally| tally.rule == RemovalsStay && tally.violated == 1));
}

#[test]
fn a_flag_is_due_just_for_someone_who_was_inside() {
    let judge = |scans: [(&str, u64, bool); 2]| {
        let mut story = clean();
        let gate = story.at("final list", "/ok/tickets/1");
        gate["lines"][1]["places"] = json!([[1, 2]]);
        for (index, (verdict, place, flagged)) in scans.into_iter().enumerate() {
            let id = gate["scans"][index]["scan"].take();
            gate["scans"][index] =
                json!({"scan": id, "verdict": verdict, "places": [[place, 1]], "flagged": flagged});
        }
        story.judge().tallies.iter().all(|tally| tally.rule != SecondScansFlagged || tally.violated == 0)
    };
    assert!(judge([("admitted", 1, false), ("admitted", 2, false)]));
    assert!(judge([("admitted", 1, false), ("admitted", 1, true)]));
    assert!(judge([("admitted", 1, false), ("left", 1, false)]));
    assert!(!judge([("admitted", 1, false), ("admitted", 1, false)]));
    assert!(!judge([("admitted", 1, false), ("admitted", 2, true)]));
    assert!(!judge([("admitted", 1, false), ("admitted", 3, true)]));
}

/// The till that refunds 45, and is told to take 45 for its upgrade.
fn cashed_up(own: i64, at_site: i64) -> Story {
    let mut story = clean();
    let sums = |taken| json!({"takings": [{"till": "", "taken": taken, "paid_out": 45}]});
    story.before("final stock?").ask("own", AUDIT_TILL, json!({"op": "takings", "day": "d1"}), sums(own));
    story.ask("site", GATE, json!({"op": "takings", "day": "d1", "site": "leeds"}), sums(at_site));
    story
}

#[test]
fn takings_are_what_the_till_was_told_and_its_site_agrees() {
    cashed_up(45, 45).assert_passes();
    cashed_up(50, 50).assert_breaks(&[LedgerBalances]);
    cashed_up(45, 0).assert_breaks(&[LedgerBalances]);
}
