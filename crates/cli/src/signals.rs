//! Being asked to stop, and not being stopped by a full disk.

use std::io;
use std::sync::LazyLock;

use futures::future::OptionFuture;
use nix::sys::signal::{SigHandler, SigSet, Signal};
use tokio::signal::unix::{SignalKind, signal};

/// Whether the process was started to outlive its terminal, as `nohup` does. Asking leaves SIGHUP ignored until it is caught.
#[allow(unsafe_code, reason = "a signal's disposition can be read only by setting it")]
static IGNORES_HANGUP: LazyLock<bool> = LazyLock::new(|| {
    // SAFETY: This installs no handler, and never calls the one that it replaces.
    let before = unsafe { nix::sys::signal::signal(Signal::SIGHUP, SigHandler::SigIgn) };
    matches!(before, Ok(SigHandler::SigIgn))
});

/// Starts to catch Ctrl-C, SIGTERM and SIGHUP, and returns a future that ends at the first of them.
pub fn stop_signal() -> io::Result<impl Future<Output = ()>> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let mut hangup = if *IGNORES_HANGUP { None } else { Some(signal(SignalKind::hangup())?) };
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
            Some(_) = OptionFuture::from(hangup.as_mut().map(|hangup| hangup.recv())) => {}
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
