//! Calls that are made without waiting for each other take effect in the order in which they were made.
//!
//! Most calls act before they first wait, and then wait only for the disk. One that waits for a server must hold up no other.
//! So a call's turn ends at its first wait, unless the call marks that wait with [`before_acting`].

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;

use tokio::sync::Mutex;

thread_local! {
    /// Whether the call that was just polled has stopped inside [`before_acting`].
    static HAS_YET_TO_ACT: Cell<bool> = const { Cell::new(false) };
}

/// Starts calls one after another.
#[derive(Debug, Default)]
pub struct CallOrder(Mutex<()>);

impl CallOrder {
    /// Makes a call once every earlier one has taken effect, or is waiting for a server.
    pub async fn run<T>(&self, call: impl Future<Output = T>) -> T {
        let mut turn = Some(self.0.lock().await);
        let mut call = pin!(call);
        poll_fn(|context| {
            HAS_YET_TO_ACT.set(false);
            let poll = call.as_mut().poll(context);
            turn.take_if(|_| !HAS_YET_TO_ACT.get());
            poll
        })
        .await
    }
}

/// Marks a wait that comes before the effect of a call that needs no network. The wait must end without one too.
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
