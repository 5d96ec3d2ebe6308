//! Own disks, and the faults and counts that go with them, on real processes.

mod running;

use running::run;

const WORKLOAD: &str = include_str!("own-disks.toml");

#[test]
fn own_disks_slow_each_sale_and_the_work_for_it_is_counted() {
    let report = run(WORKLOAD);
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

#[test]
fn a_server_that_is_gone_for_good_does_not_keep_the_others_from_being_level_or_at_rest() {
    let (workload, _) = WORKLOAD.split_once("[[fault]]").expect("it has faults");
    let faults = r#"
        [[fault]]
        at_s = 1
        for_s = 100
        kind = "split"
        target = "region"

        [[fault]]
        at_s = 2
        kind = "kill"
        target = "server"
    "#;
    let report = run(&(workload.replace("duration_s = 16", "duration_s = 4") + faults));
    assert!(report["servers_level_s"].as_f64().is_some_and(|level_s| level_s < 60.0), "{report}");
}
