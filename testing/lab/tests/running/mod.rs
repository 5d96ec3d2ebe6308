//! Runs a workload on real processes. The `seamline` binary must have been built beside the lab.

use std::process::Command;

use serde_json::Value;

/// The report of a run, which must keep every promise.
pub fn run(workload: &str) -> Value {
    run_with(workload, &[])
}

/// The same, with more flags for the lab.
pub fn run_with(workload: &str, flags: &[&str]) -> Value {
    let directory = tempfile::tempdir().expect("there is a temporary folder");
    std::fs::write(directory.path().join("workload.toml"), workload).expect("the folder takes files");
    let mut lab = Command::new(env!("CARGO_BIN_EXE_seamline-lab"));
    lab.args(["run", "workload.toml", "--report", "out.json"]).args(flags);
    assert!(lab.current_dir(directory.path()).status().expect("the lab starts").success());
    let report = std::fs::read(directory.path().join("out.json")).expect("there is a report");
    serde_json::from_slice(&report).expect("the report is JSON")
}
