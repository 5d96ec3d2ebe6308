//! Final reads that fail or miss units, on real processes. The `seamline` binary must have been built beside the lab.

#![allow(clippy::unwrap_used, reason = "a test fails by panicking")]

use std::fs::{self, File};
use std::path::Path;
use std::process::{Command, Output};

use serde_json::Value;

const LAB: &str = env!("CARGO_BIN_EXE_seamline-lab");
const TESTS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests");

#[derive(Debug, PartialEq)]
struct Ending {
    has_passed: bool,
    repeats: u64,
    recorded_failures: usize,
}

/// Runs a world of one stall on `faltering-store`, with those settings.
fn run(directory: &Path, failures: u32, code: &str, hidden: u32) -> Output {
    let mut lab = Command::new(LAB);
    lab.current_dir(directory).env("HONEST_SEAMLINE", Path::new(LAB).with_file_name("seamline"));
    lab.env("FAILURES", failures.to_string()).env("CODE", code).env("HIDDEN", hidden.to_string());
    lab.args(["run", &format!("{TESTS}/plenty.toml"), "--report", "out.json"]);
    lab.args(["--seamline", &format!("{TESTS}/faltering-store")]).output().unwrap()
}

/// How a run ends whose final audit fails so many times with an error's code.
fn after_failures(failures: u32, code: &str) -> Ending {
    let directory = tempfile::tempdir().unwrap();
    let output = run(directory.path(), failures, code, 0);
    let verdict = String::from_utf8(output.stdout).unwrap();
    assert_eq!(verdict.contains("NOT PROVEN"), !output.status.success(), "{verdict}");

    let report: Value =
        serde_json::from_slice(&fs::read(directory.path().join("out.json")).unwrap()).unwrap();
    let repeats = report["final_reads_repeated"].as_u64().unwrap();
    assert_eq!(verdict.contains("MISSED: final_reads_repeated"), repeats > 0, "{verdict}");
    let files = fs::read_dir(directory.path().join("out.record")).unwrap().map(|file| file.unwrap().path());
    let files = files.filter(|path| path.to_string_lossy().ends_with(".jsonl.zst"));
    let texts =
        files.map(|path| String::from_utf8(zstd::decode_all(File::open(path).unwrap()).unwrap()).unwrap());
    let is_failure = |line: &&str| line.contains("\"got\"") && line.contains("it faltered");
    Ending {
        has_passed: output.status.success(),
        repeats,
        recorded_failures: texts.map(|text| text.lines().filter(is_failure).count()).sum(),
    }
}

#[test]
fn a_read_that_is_unavailable_for_a_moment_is_repeated_and_every_attempt_is_recorded() {
    assert_eq!(
        after_failures(2, "unavailable"),
        Ending { has_passed: true, repeats: 2, recorded_failures: 2 }
    );
}

#[test]
fn a_read_that_stays_unavailable_is_given_up_and_proves_nothing() {
    let ending = after_failures(1000, "unavailable");
    assert_eq!(ending, Ending { has_passed: false, repeats: 5, recorded_failures: 6 });
}

#[test]
fn a_read_that_fails_in_another_way_is_not_repeated() {
    assert_eq!(after_failures(1, "failed"), Ending { has_passed: false, repeats: 0, recorded_failures: 1 });
}

#[test]
fn a_unit_that_two_rounds_miss_is_leaked_only_if_the_third_misses_it_too() {
    for (hidden, is_leaked) in [(2, false), (3, true)] {
        let output = run(tempfile::tempdir().unwrap().path(), 0, "", hidden);
        let verdict = String::from_utf8(output.stdout).unwrap();
        assert_eq!(verdict.contains("can never be sold"), is_leaked, "{verdict}");
        assert_eq!(output.status.success(), !is_leaked, "{verdict}");
    }
}
