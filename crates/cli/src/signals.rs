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

/// Ends when standard input closes, which it does however the program that holds its other end dies.
pub async fn input_closed() {
    // A plain thread, because a runtime cannot shut down while it is reading standard input.
    let (closed, on_closed) = tokio::sync::oneshot::channel();
    std::thread::spawn(move || closed.send(std::io::copy(&mut std::io::stdin(), &mut std::io::sink())));
    on_closed.await.ok();
}
