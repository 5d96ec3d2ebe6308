//! Additions to counters, which show a group that was merged twice.

use seamline_check::Rule::CountersAddUp;
use serde_json::json;

use crate::festival::*;
use crate::story::Story;

/// One addition with a receipt, one with none, one that was refused, and a final read.
fn counted(count: i64) -> Story {
    let mut story = clean();
    let add = |amount| json!({"op": "commit", "edits": [{"add": "count/footfall", "amount": amount}]});
    story.before("quiet").ask("add", OTHER_GATE, add(10), json!({"group": "w9:1"}));
    story.event("added", OTHER_GATE, json!({"event": "received", "group": "w9:1"}));
    story.ask("add more", OTHER_GATE, add(3), json!({"group": "w9:2"}));
    story.send("add in vain", OTHER_GATE, add(100));
    story.event("refused", OTHER_GATE, json!({"id": "add in vain", "error": {"code": "rejected"}}));
    let rows = Vec::from_iter((count != 0).then(|| json!({"key": "count/footfall", "count": count})));
    story.before("final stock?");
    story.ask("final count", GATE, json!({"op": "fetch", "prefixes": ["count/"]}), json!({"rows": rows}));
    story
}

#[test]
fn an_addition_with_no_receipt_may_or_may_not_count() {
    for count in [10, 13] {
        assert!(!counted(count).assert_passes().unexercised().contains(&CountersAddUp));
    }
}

#[test]
fn an_addition_counts_twice_or_not_at_all_or_although_it_was_refused() {
    for count in [20, 0, 110] {
        counted(count).assert_breaks(&[CountersAddUp]);
    }
}

#[test]
fn a_counter_that_is_never_read_is_a_gap() {
    let mut story = counted(10);
    story.remove("final count");
    assert_eq!(story.judge().gaps, ["counters with no final `fetch`: 1, such as leeds/count/footfall"]);
}

#[test]
fn a_pass_names_the_rules_that_it_never_exercised() {
    let verdict = clean().assert_passes().to_string();
    assert!(
        verdict.ends_with("PASSED, but this run NEVER EXERCISED, and says nothing of: counters_add_up"),
        "{verdict}"
    );
}
