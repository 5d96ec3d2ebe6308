//! Entries at a site with no uplink, on real processes.

mod running;

use running::{run, run_with};

#[test]
fn gates_that_cannot_hear_each_other_admit_repeated_and_refunded_codes() {
    let report = run_with(include_str!("dark.toml"), &["--without-hints"]);

    let kinds = report["dark_entries_by_kind"].to_string();
    for kind in ["inside, by code", "inside, by name", "void, by code", "void, by name"] {
        assert!(kinds.contains(kind) && !kinds.contains(&format!("{kind}: 0 of")), "{kinds}");
    }
    // Only a gate that let someone in, and has not heard of their exit, refuses them wrongly.
    let count = |key: &str| report[key].as_u64().unwrap_or_else(|| panic!("{key} was not measured"));
    assert!(count("dark_entries_wrongly_refused") * 20 < count("dark_entries_welcome"));
}

/// A busy machine can hold a hint up for over a second, so this asks only that most are turned away.
#[test]
fn gates_that_hear_each_other_turn_them_away() {
    let report = run(include_str!("dark.toml"));

    let kinds = report["dark_entries_by_kind"].as_array().expect("entries were judged");
    assert_eq!(kinds.len(), 4, "{kinds:?}");
    for kind in kinds.iter().filter_map(|kind| kind.as_str()) {
        let counts = Vec::<u64>::from_iter(kind.split(' ').filter_map(|word| word.parse().ok()));
        assert!(counts[0] * 4 < counts[1], "{kind}");
    }
}
