//! The limit on open files, for the commands that take connections.

use nix::sys::resource::{Resource, getrlimit, setrlimit};

/// Raises the limit as far as is allowed. The usual 1,024 is less than two sites' devices.
pub fn allow_many_connections() {
    let raised = getrlimit(Resource::RLIMIT_NOFILE)
        .and_then(|(_, hard)| setrlimit(Resource::RLIMIT_NOFILE, hard, hard));
    if let Err(error) = raised {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
}
