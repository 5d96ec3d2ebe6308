//! What a released format has stored or sent must be understood for good.
//!
//! The files in `testing/golden` were written by each release, and are never written again:
//!
//! | file | is | catches |
//! | --- | --- | --- |
//! | `types.txt` | the definition of every type that is shared | any change to one, however rarely it is sent or stored |
//! | `cluster.tar.gz` | servers' data, a backup and a till | keys, frames, checksums and hashes that are made by hand |
//! | `festival.tar.gz` | the same after a restore and a force, with a gateway, tickets and a token | what is signed or fingerprinted, and the rarer rows |

mod festival;
mod raising;
mod sample;
mod types;

use std::path::{Path, PathBuf};

fn golden(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../testing/golden").join(name)
}
