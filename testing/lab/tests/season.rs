//! The season's benchmark, at a tiny size. The `seamline` binary must have been built beside the lab.

#![allow(clippy::unwrap_used, reason = "a test fails by panicking")]

use std::process::Command;

use serde_json::Value;

#[test]
fn every_operation_is_done_and_timed_while_the_tills_sell() {
    let directory = tempfile::tempdir().unwrap();
    let mut lab = Command::new(env!("CARGO_BIN_EXE_seamline-lab"));
    lab.args(
        "season --gigabytes 0.02 --sites 2 --rate 50 --calm-s 1 --report out.json --scratch .".split(' '),
    );
    assert!(lab.current_dir(directory.path()).status().unwrap().success());
    let report: Value =
        serde_json::from_slice(&std::fs::read(directory.path().join("out.json")).unwrap()).unwrap();
    assert!((19e6..23e6).contains(&report["live_bytes"].as_f64().unwrap()), "{report:#}");
    let operations = report["operations"].as_array().unwrap();
    assert_eq!(operations.len(), 9);
    for row in operations {
        assert!(row["took_s"].as_f64() > Some(0.0) && row["sales_per_s"].as_f64() > Some(0.0), "{row}");
    }
    assert_eq!(directory.path().read_dir().unwrap().count(), 1, "only the report is left");
}
