//! Timers, which the event loop fires.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::pin::Pin;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

pub use super::time::Instant;

/// Thirty years stand for any longer wait, as in tokio.
const WAIT_MAX: Duration = Duration::from_secs(30 * 365 * 86_400);

thread_local! {
    static TIMERS: RefCell<BTreeMap<(Instant, u64), Waker>> = RefCell::default();
    static LAST_ID: Cell<u64> = Cell::default();
}

pub mod error {
    #[derive(Debug, PartialEq, Eq)]
    pub struct Elapsed(pub(super) ());
}

#[derive(Debug)]
pub struct Sleep {
    deadline: Instant,
    id: u64,
}

pub fn sleep_until(deadline: Instant) -> Sleep {
    Sleep { deadline, id: LAST_ID.replace(LAST_ID.get() + 1) }
}

pub fn sleep(time: Duration) -> Sleep {
    sleep_until(Instant::now() + time.min(WAIT_MAX))
}

pub fn timeout<F: IntoFuture>(
    time: Duration,
    work: F,
) -> impl Future<Output = Result<F::Output, error::Elapsed>> {
    timeout_at(Instant::now() + time.min(WAIT_MAX), work)
}

pub async fn timeout_at<F: IntoFuture>(deadline: Instant, work: F) -> Result<F::Output, error::Elapsed> {
    tokio::select! {
        biased;
        outcome = work => Ok(outcome),
        () = sleep_until(deadline) => Err(error::Elapsed(())),
    }
}

impl Sleep {
    pub fn deadline(&self) -> Instant {
        self.deadline
    }

    pub(super) fn wake_when_due(&self, waker: &Waker) {
        TIMERS.with_borrow_mut(|timers| timers.insert((self.deadline, self.id), waker.clone()));
    }
}

impl Future for Sleep {
    type Output = ();

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        if self.deadline <= Instant::now() {
            return Poll::Ready(());
        }
        self.wake_when_due(context.waker());
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        TIMERS.with_borrow_mut(|timers| timers.remove(&(self.deadline, self.id)));
    }
}

pub(super) fn fire_due() {
    let first_later = (Instant::now(), u64::MAX);
    let due = TIMERS.with_borrow_mut(|timers| {
        let later = timers.split_off(&first_later);
        std::mem::replace(timers, later)
    });
    due.into_values().for_each(Waker::wake);
}

pub(super) fn next_due() -> Option<Instant> {
    TIMERS.with_borrow(|timers| timers.first_key_value().map(|((deadline, _), _)| *deadline))
}
