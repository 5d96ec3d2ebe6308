//! Drawn worlds, and the tills' shelves on real processes. The `seamline` binary must have been built beside the lab.

#![allow(clippy::unwrap_used, reason = "a test fails by panicking")]

use std::path::Path;
use std::process::Command;

use seamline_lab::workload::Workload;
use seamline_lab::world::World;
use serde_json::{Value, json};

const LAB: &str = env!("CARGO_BIN_EXE_seamline-lab");
const TESTS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests");
const SCRIPTS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts");

fn script(name: &str, directory: &Path, arguments: &[&str]) -> (Option<i32>, String) {
    let output =
        Command::new(format!("{SCRIPTS}/{name}")).current_dir(directory).args(arguments).output().unwrap();
    (output.status.code(), String::from_utf8(output.stdout).unwrap())
}

/// Set `DRAWN_SEEDS` to try more.
#[test]
fn every_drawn_workload_is_valid_and_has_a_world_whose_faults_find_targets() {
    for seed in 0..std::env::var("DRAWN_SEEDS").map_or(40, |count| count.parse().unwrap()) {
        let (_, text) = script("draw-workload", Path::new("."), &[&seed.to_string()]);
        let world = Workload::parse(&text).and_then(|workload| World::new(workload, 1));
        let world = world.unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
        assert!(world.may_strike().iter().all(|targets| !targets.is_empty()), "seed {seed}");
    }
}

#[test]
fn a_world_that_could_not_be_run_stays_in_the_table_and_its_folder_is_not_run_into_again() {
    let directory = tempfile::tempdir().unwrap();
    let run = |folder, choice: [&str; 2]| {
        let arguments =
            [&["run", folder, "-n", "3", "--lab", LAB, "--seamline", "missing"][..], &choice].concat();
        script("drawn-worlds", directory.path(), &arguments)
    };
    let (code, table) = run("first", ["--base", "a commit"]);
    assert_eq!((code, table.matches("NO-RUN").count()), (Some(1), 3));
    assert_eq!(run("first", ["--base", "a commit"]), (Some(1), String::new()));
    assert_eq!(run("same", ["--seeds-of", "first"]).1, table);
    assert_ne!(run("other", ["--base", "another"]).1, table);
}

#[test]
fn two_sets_of_reports_are_compared_world_by_world() {
    let directory = tempfile::tempdir().unwrap();
    for (folder, due_fills) in [("before", [0.9, 0.8]), ("after", [0.87, 0.95])] {
        let folder = directory.path().join(folder);
        std::fs::create_dir(&folder).unwrap();
        std::fs::write(folder.join("seeds.txt"), "1\n2\n").unwrap();
        for (seed, due_fill) in (1..).zip(due_fills) {
            let report = json!({"issued_on_time": 1.0, "reduced": false, "due_fill": due_fill, "missed": []});
            std::fs::write(folder.join(format!("{seed}.json")), report.to_string()).unwrap();
            std::fs::write(folder.join(format!("{seed}.status")), "0").unwrap();
        }
    }
    let (code, table) = script("drawn-worlds", directory.path(), &["compare", "before", "after"]);
    assert_eq!(code, Some(0));
    assert!(table.contains("+15.00") && table.contains("due_fill: -3.00 points, on 1"), "{table}");
}

/// The report on a store that says "none now" of a third of its items, or what a variable has it say instead.
fn report_on_hiding_store(variable: Option<&str>) -> Value {
    let directory = tempfile::tempdir().unwrap();
    let mut lab = Command::new(LAB);
    lab.current_dir(directory.path()).env("HONEST_SEAMLINE", Path::new(LAB).with_file_name("seamline"));
    lab.envs(variable.map(|name| (name, "yes")));
    lab.args(["run", &format!("{TESTS}/plenty.toml"), "--report", "out.json"]);
    assert!(lab.args(["--seamline", &format!("{TESTS}/hiding-store")]).status().unwrap().success());
    serde_json::from_slice(&std::fs::read(directory.path().join("out.json")).unwrap()).unwrap()
}

#[test]
fn a_store_that_hides_stock_is_caught_whether_or_not_the_tills_go_on_asking() {
    let [silent, talkative] = [None, Some("OFFER_AGAIN")].map(report_on_hiding_store);
    for report in [&silent, &talkative] {
        for key in ["false_refusals", "idle_refusals", "due_refused"] {
            assert!(report[key].as_f64() > Some(0.2), "{key} is {}", report[key]);
        }
        assert!(report["missed"].to_string().contains("served_p99_ms is infinite"));
    }
    let count = |report: &Value, key: &str| report[key].as_u64().unwrap();
    assert!(count(&silent, "customers_turned_away") > count(&talkative, "customers_turned_away"));
    assert!(count(&silent, "sales_refused_none_now") < count(&talkative, "sales_refused_none_now"));
}

#[test]
fn a_store_that_says_sold_out_of_stock_that_it_has_is_caught() {
    let report = report_on_hiding_store(Some("SOLD_OUT"));
    assert_eq!(report["false_sold_out"], report["sales_refused_sold_out"]);
    assert!(report["missed"].to_string().contains("false_sold_out is"));
}
