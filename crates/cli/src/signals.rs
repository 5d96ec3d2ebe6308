//! Being asked to stop.

use std::io;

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
