//! Entries at a site with no uplink, on real processes.

use std::process::Command;

use serde_json::Value;

#[test]
fn gates_that_cannot_hear_each_other_admit_repeated_and_refunded_codes() {
    let directory = tempfile::tempdir().expect("there is a temporary folder");
    let mut lab = Command::new(env!("CARGO_BIN_EXE_seamline-lab"));
    lab.args(["run", concat!(env!("CARGO_MANIFEST_DIR"), "/tests/dark.toml"), "--report", "out.json"]);
    assert!(lab.current_dir(directory.path()).status().expect("the lab starts").success());
    let report = std::fs::read(directory.path().join("out.json")).expect("there is a report");
    let report: Value = serde_json::from_slice(&report).expect("the report is JSON");

    let kinds = report["dark_entries_by_kind"].to_string();
    for kind in ["inside, by code", "inside, by name", "void, by code", "void, by name"] {
        assert!(kinds.contains(kind) && !kinds.contains(&format!("{kind}: 0 of")), "{kinds}");
    }
    // Only a gate that let someone in, and has not heard of their exit, refuses them wrongly.
    let count = |key: &str| report[key].as_u64().unwrap_or_else(|| panic!("{key} was not measured"));
    assert!(count("dark_entries_wrongly_refused") * 20 < count("dark_entries_welcome"));
}
