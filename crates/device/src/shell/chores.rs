//! Work that needs a server, and that no call waits for. A chore keeps no device open while it waits for a connection.

use std::collections::BTreeMap;
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use futures::future::BoxFuture;
use seamline_platform::timer::timeout;
use tokio::sync::broadcast::Receiver;
use tokio::sync::broadcast::error::RecvError;
use tokio::sync::watch;

use super::Device;
use crate::{Error, Event};

/// The pause after a first failure. It doubles, and a new connection ends it.
const PAUSE_MIN: Duration = Duration::from_secs(1);

/// For each name, what asks its task to do the work once more.
#[derive(Default)]
pub(super) struct Chores(Mutex<BTreeMap<&'static str, watch::Sender<()>>>);

impl Device {
    /// Tries some work whenever the device has a server, until a try that began after this call has succeeded, or the
    /// device has stopped. A name must always mean the same work. The pause between tries doubles up to `pause_max`.
    pub fn begin_chore(
        &self,
        name: &'static str,
        pause_max: Duration,
        work: fn(&Self) -> BoxFuture<'_, Result<(), Error>>,
    ) {
        if self.shared().is_forked() {
            return;
        }
        let mut chores = self.chores().0.lock().unwrap_or_else(PoisonError::into_inner);
        let asker = chores.entry(name).or_insert_with(|| {
            let (asker, mut asked) = watch::channel(());
            let (device, events) = (self.weak(), self.events());
            self.runtime().spawn(async move {
                while asked.changed().await.is_ok() {
                    try_until_done(&device, events.resubscribe(), pause_max, work).await;
                }
            });
            asker
        });
        asker.send_replace(());
    }
}

async fn try_until_done(
    device: &impl Fn() -> Option<Device>,
    mut events: Receiver<Event>,
    pause_max: Duration,
    work: fn(&Device) -> BoxFuture<'_, Result<(), Error>>,
) {
    let mut pause = PAUSE_MIN;
    while let Some(device) = device()
        && let Ok(status) = device.status()
    {
        if status.server.is_some() && work(&device).await.is_ok() {
            return;
        }
        drop(device);
        let connected = async {
            while !matches!(events.recv().await, Ok(Event::Server(Some(_))) | Err(RecvError::Closed)) {}
        };
        timeout(pause, connected).await.ok();
        pause = pause_max.min(2 * pause);
    }
}
