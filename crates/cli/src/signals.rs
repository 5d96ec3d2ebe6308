//! Being asked to stop, and not being stopped by a full disk.

use std::io;

use nix::sys::signal::{SigSet, Signal};
use tokio::signal::unix::{SignalKind, signal};

/// Starts to catch Ctrl-C and SIGTERM, and returns a future that ends at the first of them.
pub fn stop_signal() -> io::Result<impl Future<Output = ()>> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Makes a write past the limit on file sizes fail like one to a full disk, instead of killing the process.
/// Threads inherit this, so it must come before any is started.
pub fn survive_the_file_size_limit() {
    SigSet::from(Signal::SIGXFSZ).thread_block().expect("this signal can be blocked");
}
