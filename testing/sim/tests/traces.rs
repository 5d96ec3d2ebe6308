//! Plays every script in `traces/`, and compares what is said with the trace in the script.
//!
//! `UPDATE_GOLDENFILES=1 cargo test --release --workspace --test traces` rewrites the traces. Read the difference.

use std::panic::catch_unwind;
use std::path::Path;

use seamline_sim::Script;

#[test]
fn replication_goes_as_its_scripts_say() {
    play_all("replication");
}

#[test]
fn claims_go_as_their_scripts_say() {
    play_all("claims");
}

/// Goes on after a failure, so that one run reports them all.
fn play_all(folder: &str) {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("traces").join(folder);
    let scripts =
        folder.read_dir().expect("the folder exists").map(|entry| entry.expect("it is readable").path());
    let mut failures = Vec::new();
    for script in scripts {
        match catch_unwind(|| goldenscript::run(&mut Script::default(), &script)) {
            Ok(Ok(())) => {}
            Ok(Err(error)) => failures.push(format!("{}: {error}", script.display())),
            Err(_) => failures
                .push(format!("{}: its trace has changed, or it panicked: see above", script.display())),
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}
