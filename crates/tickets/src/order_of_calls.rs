//! Calls that are made without waiting for each other take effect in the order in which they were made.
//!
//! Most calls act before they first wait, and then wait only for the disk. One that waits for a server must hold up no other.
//! So a call's turn ends at its first wait, unless the call marks that wait with [`before_acting`].
//!
//! Some calls need no network, and ask a server all the same if there is one. They keep their turns for that, but no call waits
//! longer than [`ASKING_TIME`] for all the questions before it together.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};

/// A little longer than a sale waits for a listing.
pub(crate) const ASKING_TIME: Duration = Duration::from_millis(1250);

thread_local! {
    /// Whether the call that was just polled has stopped inside [`before_acting`].
    static HAS_YET_TO_ACT: Cell<bool> = const { Cell::new(false) };
    /// How much longer the call that is being polled may ask servers in its turn. None if it has no turn.
    static ASKING_TIME_LEFT: Cell<Option<Duration>> = const { Cell::new(None) };
}

/// Starts calls one after another.
#[derive(Debug, Default)]
pub struct CallOrder {
    turn: Mutex<()>,
    /// How long all calls so far have asked servers in their turns.
    asked_us: AtomicU64,
}

impl CallOrder {
    /// Makes a call once every earlier one has taken effect, or is waiting for a server.
    pub async fn run<T>(&self, call: impl Future<Output = T>) -> T {
        let asked_before_us = self.asked_us.load(Ordering::Relaxed);
        let mut turn = Some(self.turn.lock().await);
        let held_up = Duration::from_micros(self.asked_us.load(Ordering::Relaxed) - asked_before_us);
        let mut time_left = ASKING_TIME.saturating_sub(held_up);
        let mut call = pin!(call);
        poll_fn(|context| {
            HAS_YET_TO_ACT.set(false);
            ASKING_TIME_LEFT.set(turn.is_some().then_some(time_left));
            let poll = call.as_mut().poll(context);
            if let Some(rest) = ASKING_TIME_LEFT.take() {
                self.asked_us.fetch_add((time_left - rest).as_micros() as u64, Ordering::Relaxed);
                time_left = rest;
            }
            turn.take_if(|_| !HAS_YET_TO_ACT.get());
            poll
        })
        .await
    }
}

/// Marks a wait that comes before the effect of a call that needs no network. The wait must not be for a server.
pub async fn before_acting<T>(wait: impl Future<Output = T>) -> T {
    let mut wait = pin!(wait);
    poll_fn(|context| {
        let poll = wait.as_mut().poll(context);
        if poll.is_pending() {
            HAS_YET_TO_ACT.set(true);
        }
        poll
    })
    .await
}

/// Asks a server, and keeps the call's turn for at most `turn_time` of the wait. Later calls then go first.
pub(crate) async fn asking<T>(turn_time: Duration, question: impl Future<Output = T>) -> T {
    let mut question = pin!(question);
    match asking_in_turn(turn_time, &mut question).await {
        Some(answer) => answer,
        None => question.await,
    }
}

/// Like [`asking`], but it gives up the question, and not the turn.
pub(crate) async fn asking_in_turn<T>(turn_time: Duration, question: impl Future<Output = T>) -> Option<T> {
    let began_at = Instant::now();
    let time = ASKING_TIME_LEFT.get().map_or(turn_time, |left| left.min(turn_time));
    if time.is_zero() {
        return None;
    }
    let answer = before_acting(timeout(time, question)).await.ok();
    ASKING_TIME_LEFT.set(ASKING_TIME_LEFT.get().map(|left| left.saturating_sub(began_at.elapsed())));
    answer
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use futures::future::join_all;

    use super::*;

    #[tokio::test]
    async fn the_questions_of_all_earlier_calls_share_one_allowance() {
        let (order, asked) = (CallOrder::default(), Cell::new(0));
        let silent = async || {
            asked.set(asked.get() + 1);
            pending::<()>().await
        };
        for bursts in 1..=2 {
            join_all((0..9).map(|_| order.run(asking_in_turn(ASKING_TIME, silent())))).await;
            assert_eq!(asked.get(), bursts);
        }
    }
}
