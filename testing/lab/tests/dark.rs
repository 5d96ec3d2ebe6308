//! Entries at a site with no uplink, on real processes.

mod running;

use running::run;

#[test]
fn gates_that_cannot_hear_each_other_admit_repeated_and_refunded_codes() {
    let report = run(include_str!("dark.toml"));

    let kinds = report["dark_entries_by_kind"].to_string();
    for kind in ["inside, by code", "inside, by name", "void, by code", "void, by name"] {
        assert!(kinds.contains(kind) && !kinds.contains(&format!("{kind}: 0 of")), "{kinds}");
    }
    // Only a gate that let someone in, and has not heard of their exit, refuses them wrongly.
    let count = |key: &str| report[key].as_u64().unwrap_or_else(|| panic!("{key} was not measured"));
    assert!(count("dark_entries_wrongly_refused") * 20 < count("dark_entries_welcome"));
}
