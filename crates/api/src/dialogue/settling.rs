//! Settling pending sales, and telling the app of each although the process may die at any moment.
//!
//! The event is saved as a memo in the group that settles the sale, and the memo is forgotten once the event is written.
//! A run that finds such a memo cannot know whether the app has had the event. So it says `settled_earlier`, and `settled`
//! never comes twice.

use std::cell::Cell;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use seamline_core::codec;
use seamline_device::Error;
use seamline_platform::timer::{sleep, timeout};
use serde_json::json;
use tokio::sync::watch;

use super::Dialogue;
use crate::failure::Failure;
use crate::show;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A full disk must not keep the process from ending.
const LAST_SETTLEMENTS_TIME: Duration = Duration::from_secs(5);
const UNTOLD_PREFIX: &str = "$settled/";

impl Dialogue {
    pub(super) async fn settle_until(self: Rc<Self>, stopping: watch::Receiver<()>) {
        self.settle_and_tell(stopping).await;
        self.untold.send_replace(None);
    }

    async fn settle_and_tell(&self, mut stopping: watch::Receiver<()>) {
        let device = &self.commands.device;
        if let Err(error) = self.tell_of_earlier_runs().await {
            tracing::warn!(%error, "could not read which pending sales an earlier run has settled");
        }
        loop {
            let has_begun = Cell::new(false);
            let mut settling = pin!(device.settle_ready(|transaction, pending, answer| {
                has_begun.set(true);
                let outcome = self.commands.settle(transaction, pending, answer)?;
                transaction.memo_with(&format!("{UNTOLD_PREFIX}{}", pending.key), &outcome.to_string());
                self.untold.send_modify(|first| *first = first.or(Some(transaction.dot())));
                Ok(outcome)
            }));
            let batch = tokio::select! {
                biased;
                _ = stopping.changed() => {
                    if !has_begun.get() {
                        return;
                    }
                    timeout(LAST_SETTLEMENTS_TIME, settling).await.unwrap_or_default()
                }
                batch = &mut settling => batch,
            };
            for settled in batch {
                match settled {
                    Ok(commit) => {
                        self.output.send(show::merged(json!({ "event": "settled" }), commit.value)).await
                    }
                    Err(Failure { message, .. }) if device.status().is_ok() => {
                        tracing::warn!("a pending sale could not be settled yet: {message}");
                        sleep(RETRY_INTERVAL).await;
                    }
                    Err(_) => return,
                }
            }
            self.untold.send_replace(None);
            self.forget_once_told().await;
        }
    }

    async fn tell_of_earlier_runs(&self) -> Result<(), Error> {
        let untold = self.commands.device.read(|view| view.memos(UNTOLD_PREFIX, usize::MAX))?;
        for (_, memo) in &untold {
            if let Ok(outcome) = codec::decode::<String>(memo)?.parse() {
                self.output.send(show::merged(json!({ "event": "settled_earlier" }), outcome)).await;
            }
        }
        if !untold.is_empty() {
            self.forget_once_told().await;
        }
        Ok(())
    }

    async fn forget_once_told(&self) {
        self.output.flush().await;
        if !self.output.is_closed() {
            // A memo that stays is only told of again.
            self.commands.device.forget_memos_at_once(UNTOLD_PREFIX).ok();
            self.commands.device.all_saved().await.ok();
        }
    }
}
