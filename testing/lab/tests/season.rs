//! The season's benchmark, at a tiny size. The `seamline` binary must have been built beside the lab.

#![allow(clippy::unwrap_used, reason = "a test fails by panicking")]

use std::process::Command;

use serde_json::Value;

#[test]
fn a_past_that_is_kept_serves_later_runs_of_the_same_world_and_no_other() {
    let directory = tempfile::tempdir().unwrap();
    let run = |seed| {
        let mut lab = Command::new(env!("CARGO_BIN_EXE_seamline-lab"));
        lab.args(
            "season --gigabytes 0.002 --sites 1 --rate 20 --calm-s 0 --only takings --past kept --seed"
                .split(' '),
        );
        let output = lab.arg(seed).current_dir(directory.path()).output().unwrap();
        (output.status.code().unwrap(), String::from_utf8(output.stderr).unwrap())
    };
    let [first, second, other] = ["1", "1", "2"].map(run);
    assert!(first.0 == 0 && first.1.contains("loading"), "{first:?}");
    assert!(second.0 == 0 && !second.1.contains("loading"), "{second:?}");
    assert!(other.0 == 2 && other.1.contains("another --past"), "{other:?}");
}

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
