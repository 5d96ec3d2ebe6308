//! `scripts/fail-points` checks what is in the table, so the table must have just the fail points that the code has.

use std::collections::BTreeSet;
use std::path::Path;
use std::{fs, io};

use seamline_sim::Guard;

fn gather_names(path: &Path, names: &mut BTreeSet<String>) -> io::Result<()> {
    if path.is_dir() {
        return fs::read_dir(path)?.try_for_each(|entry| gather_names(&entry?.path(), names));
    }
    if path.extension().is_some_and(|extension| extension == "rs") {
        let source = fs::read_to_string(path)?;
        let code = source.lines().filter(|line| !line.trim_start().starts_with("//"));
        let calls = code.flat_map(|line| line.split("fail_point!(\"").skip(1));
        names.extend(calls.filter_map(|call| Some(call.split_once('"')?.0.to_owned())));
    }
    Ok(())
}

#[test]
fn every_fail_point_has_a_guard_and_every_guard_a_fail_point() -> io::Result<()> {
    let mut in_code = BTreeSet::new();
    gather_names(Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../crates")), &mut in_code)?;
    let in_table: BTreeSet<_> = Guard::ALL.iter().map(|guard| guard.name.to_owned()).collect();
    let strays: Vec<_> = in_code.symmetric_difference(&in_table).collect();
    assert!(strays.is_empty(), "only in the code, or only in src/fail_points/table.rs: {strays:?}");
    assert_eq!(in_table.len(), Guard::ALL.len(), "a name is in the table twice");
    Ok(())
}
