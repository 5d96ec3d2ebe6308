//! Requests with one idempotency key take turns.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use tokio::sync::Notify;

#[derive(Default)]
pub struct Turns {
    under_way: Mutex<BTreeSet<String>>,
    turn_ended: Notify,
}

/// Keeps all others from a key until it is dropped.
pub struct Turn {
    turns: Arc<Turns>,
    key: String,
}

impl Turns {
    pub async fn take(self: &Arc<Self>, key: &str) -> Turn {
        loop {
            let turn_ended = self.turn_ended.notified();
            if let Some(turn) = self.try_to_take(key) {
                return turn;
            }
            turn_ended.await;
        }
    }

    pub fn try_to_take(self: &Arc<Self>, key: &str) -> Option<Turn> {
        let is_free = self.under_way().insert(key.to_owned());
        is_free.then(|| Turn { turns: Arc::clone(self), key: key.to_owned() })
    }

    /// Waits for the end of the turns that are under way when it is first polled.
    pub async fn ended(self: &Arc<Self>) {
        let keys = self.under_way().clone();
        for key in &keys {
            drop(self.take(key).await);
        }
    }

    fn under_way(&self) -> MutexGuard<'_, BTreeSet<String>> {
        self.under_way.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Turn {
    pub fn key(&self) -> &str {
        &self.key
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.turns.under_way().remove(&self.key);
        self.turns.turn_ended.notify_waiters();
    }
}
