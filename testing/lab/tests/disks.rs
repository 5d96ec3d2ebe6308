//! Own disks, and the faults and counts that go with them, on real processes.

use std::process::Command;

use serde_json::Value;

#[test]
fn own_disks_slow_each_sale_and_the_work_for_it_is_counted() {
    let directory = tempfile::tempdir().expect("there is a temporary folder");
    let mut lab = Command::new(env!("CARGO_BIN_EXE_seamline-lab"));
    lab.args(["run", concat!(env!("CARGO_MANIFEST_DIR"), "/tests/own-disks.toml"), "--report", "out.json"]);
    assert!(lab.current_dir(directory.path()).status().expect("the lab starts").success());
    let report = std::fs::read(directory.path().join("out.json")).expect("there is a report");
    let report: Value = serde_json::from_slice(&report).expect("the report is JSON");
    let figure = |key: &str| report[key].as_f64().unwrap_or_else(|| panic!("{key} was not measured"));

    assert_eq!(report["disks"], "own: devices 30 ms, servers 1 ms");
    assert_eq!(report["reduced"], false);
    // A sale is synced at its till, and again at its gate.
    assert!(figure("tap_to_gate_p50_ms") >= 60.0);
    assert!(figure("tap_to_answer_p99_ms") >= 400.0);
    assert!(figure("offline_fill") > 0.0);
    assert!(figure("device_syncs_per_action") >= 1.0);
    assert!((0.0..60.0).contains(&figure("servers_level_s")));
    for key in ["server_written_bytes_per_sale", "link_bytes_per_sale", "gate_written_bytes_per_row"] {
        assert!(figure(key) > 100.0, "{key} is {}", figure(key));
    }
    assert!(figure("device_cpu_us_per_row") > 0.0);
}
