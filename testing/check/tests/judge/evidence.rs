//! A record that shows too little, or cannot be read, must not pass.

use seamline_check::{Error, Rule, Verdict, check};
use serde_json::json;

use crate::festival::clean;

/// Takes lines out of the clean record, and expects a gap but no violation.
#[track_caller]
fn without(labels: &[&str], gap: &str) -> Verdict {
    let mut story = clean();
    labels.iter().for_each(|label| story.remove(label));
    let verdict = story.judge();
    assert!(!verdict.passed() && verdict.violation_count() == 0, "{verdict}");
    assert!(verdict.gaps.iter().any(|found| found.contains(gap)), "{verdict}");
    verdict
}

#[test]
fn without_final_reads_there_are_no_figures() {
    for verdict in [without(&["quiet"], "no `quiet`"), without(&["final"], "sales with no final read: 6")] {
        assert_eq!((verdict.converged, verdict.stranded_units, verdict.leaked_units), (None, None, None));
    }
}

#[test]
fn each_missing_read_is_named() {
    without(&["audit"], "no audit showed a sale");
    without(&["gate"], "no gate showed a sale");
    without(&["receipt"], "no edit got a receipt");
    without(&["final york"], "sales with no final read: 1, such as leeds/d1/north/resale");
    without(&["final sync 3"], "watches with no `sync`");
    without(&["catalog"], "in no catalog");
    without(&["refusal?"], "belong to no recorded");
    assert_eq!(without(&["final stock"], "items with no final `stock`: 3").leaked_units, None);
    assert_eq!(without(&["final holdings"], "no final `holdings`").leaked_units, None);
}

#[test]
fn hosts_that_differed_fail_although_they_agree_in_the_end() {
    let mut story = clean();
    story.before("quiet").remark("found", json!({"mended": "leeds"}));
    story.assert_breaks(&[Rule::Convergence]);
}

#[test]
fn a_fleet_that_was_not_at_rest_proves_nothing_though_it_breaks_nothing() {
    let mut story = clean();
    story.before("quiet").remark("late", json!({"restless": "could not ask whether leeds was mended"}));
    let verdict = story.judge();
    assert_eq!((verdict.violation_count(), verdict.passed()), (0, false));
    assert!(verdict.to_string().contains("NOT PROVEN"), "{verdict}");
}

#[test]
fn a_leak_in_a_fleet_that_was_not_at_rest_still_fails_and_says_so() {
    let mut story = clean();
    *story.at("final holdings", "/ok/rights") = json!([]);
    assert!(!story.judge().to_string().contains("not at rest"));
    story.before("quiet").remark("late", json!({"restless": "a seam has returns to act on"}));
    let verdict = story.assert_breaks(&[Rule::NoLeak]);
    assert!(verdict.to_string().contains("not at rest: a seam has returns"), "{verdict}");
}

#[test]
fn a_record_that_cannot_be_read_is_an_error() {
    let folder = tempfile::tempdir().unwrap();
    assert!(matches!(check(folder.path()), Err(Error::Empty(_))));

    let header = |format| {
        format!(
            r#"{{"at_us":0,"remark":{{"header":{{"format":{format},"clock":{{"offset_us":0,"uncertainty_us":0}}}}}}}}"#
        )
    };
    let no_header = r#"{"at_us":0,"remark":"quiet"}"#.to_owned();
    for (text, bad_line) in [(header(2), 1), (no_header, 1), (header(1) + "\n{\"at_us\":", 2)] {
        std::fs::write(folder.path().join("a.jsonl"), text).unwrap();
        assert!(matches!(check(folder.path()), Err(Error::Malformed { line, .. }) if line == bad_line));
    }

    let whole = zstd::encode_all(header(1).as_bytes(), 1).unwrap();
    let cut_short = folder.path().join("b.jsonl.zst");
    std::fs::write(&cut_short, &whole[..whole.len() - 1]).unwrap();
    assert!(matches!(check(&cut_short), Err(Error::Unreadable { .. })));
}
