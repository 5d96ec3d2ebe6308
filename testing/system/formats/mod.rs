//! No encoding may change while the format's number stays the same. `scripts/new-format` raises it.
//!
//! Two golden files in `testing/golden` see to that, and each catches what the other cannot:
//!
//! | file | is | catches |
//! | --- | --- | --- |
//! | `types.txt` | the definition of every type that is encoded | any change to one, however rarely it is sent or stored |
//! | `cluster.tar.gz` | servers' data, a backup and a till, as this format's first build wrote them | keys, frames, checksums and hashes that are made by hand |
//!
//! The tests that are ignored write those files, and only the script should run them.

mod sample;
mod types;

use std::path::{Path, PathBuf};

const ADVICE: &str = "If an encoding has changed, run scripts/new-format.";

fn golden(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../testing/golden").join(name)
}
