//! Tokio's own tasks, on the worker's only thread.

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;

use futures::FutureExt;
pub use tokio::task::{AbortHandle, JoinError, JoinHandle, JoinSet, LocalSet, spawn, spawn_local};

use super::run_ready;
pub use super::slow::{give_way, spawn_slow};
use super::timer::{Instant, sleep_until};

pub fn spawn_blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> JoinHandle<T> {
    spawn(async { work() })
}

/// Waits for the event loop's next run, so that the page's calls get in too.
pub async fn yield_now() {
    let (timer, mut has_yielded) = (sleep_until(Instant::now()), false);
    poll_fn(|context| {
        if std::mem::replace(&mut has_yielded, true) {
            return Poll::Ready(());
        }
        timer.wake_when_due(context.waker());
        Poll::Pending
    })
    .await;
}

/// Runs the spawned tasks until the work is done. Nothing arrives from the network meanwhile.
pub fn block_on<T>(work: impl Future<Output = T>) -> T {
    let mut work = pin!(tokio::task::unconstrained(work));
    loop {
        match work.as_mut().now_or_never() {
            Some(outcome) => return outcome,
            None => run_ready(),
        }
    }
}
