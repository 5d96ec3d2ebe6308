//! The task that does what a replica asks: one more task for each connection, and a blocking call for each sync.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use seamline_core::protocol::{ToDevice, ToServer};
use seamline_core::{Moment, ServerId};
use seamline_link::{Dialer, LinkError, Receiver, Sender};
use tokio::sync::{mpsc, oneshot};
use tokio::task::{self, AbortHandle, JoinHandle};
use tokio::time::{Instant, sleep_until, timeout};

use super::disk::{Disk, Store};
use super::shared::Shared;
use crate::{ConnectionId, Event, Output, Replica, Signal, SyncFailure};

/// Small, so that a catch-up waits in the network and not in this device's memory.
const INPUTS_MAX: usize = 8;
/// A connection with this many messages unsent is as good as dead.
const UNSENT_MAX: usize = 1024;
/// How often the progress of a large frame is reported. Heartbeats come sooner, so an idle device never does.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);

/// After storing a page of a catch-up, the driver takes no message for this many times as long, so that
/// sales mostly find the device and its disk idle.
const STAGE_REST_RATIO: u32 = 3;
const STAGE_REST_MAX: Duration = Duration::from_millis(20);

enum Input {
    Connected(ConnectionId),
    Message(ConnectionId, ToDevice),
    Disconnected(ConnectionId, String),
    Synced(Result<(), SyncFailure>),
}

struct Connection {
    unsent: mpsc::Sender<ToServer>,
    task: AbortHandle,
}

pub(super) struct Driver {
    shared: Arc<Shared>,
    dialer: Dialer,
    disk: Arc<Disk>,
    connections: BTreeMap<ConnectionId, Connection>,
    inputs: mpsc::Sender<Input>,
    /// Apart from the other inputs, so that a sale is not confirmed behind the pages of a catch-up.
    sync: Option<JoinHandle<Result<(), SyncFailure>>>,
}

impl Driver {
    /// Drives the replica until `close` is sent or dropped, and then closes the database.
    pub async fn run(shared: Arc<Shared>, dialer: Dialer, disk: Disk, mut close: oneshot::Receiver<()>) {
        let (inputs, mut inbox) = mpsc::channel(INPUTS_MAX);
        let (disk, connections) = (Arc::new(disk), BTreeMap::new());
        let mut driver = Self { shared: shared.clone(), dialer, disk, connections, inputs, sync: None };
        let timer = sleep_until(shared.instant(shared.now()).into());
        tokio::pin!(timer);
        let (mut is_timer_set, mut rest_until) = (true, None);
        loop {
            let input = tokio::select! {
                biased;
                _ = &mut close => break,
                Some(synced) = driver.synced() => Some(synced),
                input = next_input(&mut inbox, rest_until) => input,
                () = shared.poke.notified() => None,
                () = &mut timer, if is_timer_set => None,
            };
            let staged_at = matches!(input, Some(Input::Message(_, ToDevice::Stage(_)))).then(Instant::now);
            let wake_at = driver.step(input);
            is_timer_set = wake_at.is_some();
            wake_at.into_iter().for_each(|at| timer.as_mut().reset(shared.instant(at).into()));
            rest_until = staged_at
                .map(|at| Instant::now() + STAGE_REST_MAX.min(at.elapsed() * STAGE_REST_RATIO))
                .or(rest_until.filter(|until| Instant::now() < *until));
        }
        driver.step(None);
        while let Some(synced) = driver.synced().await {
            driver.step(Some(synced));
        }
    }

    /// Waits for the sync that is under way, if one is.
    async fn synced(&mut self) -> Option<Input> {
        let result = self.sync.as_mut()?.await;
        self.sync = None;
        Some(Input::Synced(result.unwrap_or_else(|error| Err(SyncFailure::Database(error.to_string())))))
    }

    fn step(&mut self, input: Option<Input>) -> Option<Moment> {
        let shared = self.shared.clone();
        let mut state = shared.lock();
        let (replica, now) = (state.replica.as_mut()?, shared.now());
        match input {
            Some(Input::Connected(connection)) => replica.connected(now, connection),
            Some(Input::Message(connection, message)) => {
                if let ToDevice::Certificate(certificate) = &message {
                    self.dialer = self.dialer.renewed(certificate).unwrap_or_else(|| self.dialer.clone());
                }
                replica.receive(now, connection, message);
            }
            Some(Input::Disconnected(connection, reason)) => self.end(replica, connection, &reason),
            Some(Input::Synced(result)) => replica.synced(now, result),
            None => {}
        }
        let signals: Vec<_> =
            replica.poll(now).into_iter().filter_map(|output| self.act(replica, output)).collect();
        let wake_at = replica.wake_at();
        signals.into_iter().for_each(|signal| state.wake(signal));
        wake_at
    }

    fn act(&mut self, replica: &mut Replica<Store>, output: Output) -> Option<Signal> {
        match output {
            Output::Connect { connection, server, address } => self.connect(connection, server, address),
            Output::Send(connection, message) => {
                let open = self.connections.get(&connection)?;
                if let Err(mpsc::error::TrySendError::Full(_)) = open.unsent.try_send(message) {
                    self.end(replica, connection, "it takes nothing that is sent to it");
                    self.shared.poke.notify_one();
                }
            }
            Output::Close(connection) => drop(self.connections.remove(&connection)),
            Output::Sync(witness) => {
                let disk = self.disk.clone();
                // The handle is dropped there, so that the directory is not still locked after the result is known.
                self.sync = Some(task::spawn_blocking(move || { disk }.sync(witness)));
            }
            Output::Signal(signal) => return Some(signal),
            Output::Event(event) => {
                if let Event::Server(server) = event {
                    tracing::debug!(
                        ?server,
                        why = replica.status(self.shared.now()).last_error,
                        "changed server"
                    );
                }
                self.shared.events.send(event).ok();
            }
        }
        None
    }

    fn connect(&mut self, id: ConnectionId, server: ServerId, address: String) {
        let (unsent, to_send) = mpsc::channel(UNSENT_MAX);
        let (dialer, inputs) = (self.dialer.clone(), self.inputs.clone());
        let task = tokio::spawn(async move {
            let talk = async {
                let (sender, receiver) = dialer.connect(server, &address).await?;
                inputs.send(Input::Connected(id)).await.ok();
                tokio::try_join!(listen(id, receiver, &inputs), speak(sender, to_send))
            };
            if let Err(error) = talk.await {
                inputs.send(Input::Disconnected(id, error.to_string())).await.ok();
            }
        });
        self.connections.insert(id, Connection { unsent, task: task.abort_handle() });
    }

    fn end(&mut self, replica: &mut Replica<Store>, connection: ConnectionId, reason: &str) {
        self.connections.remove(&connection);
        replica.disconnected(self.shared.now(), connection, reason);
    }
}

/// However the driver ends, even by a panic or with its runtime, nobody is left waiting for it.
impl Drop for Driver {
    fn drop(&mut self) {
        self.shared.lock().close();
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.task.abort();
    }
}

async fn next_input(inbox: &mut mpsc::Receiver<Input>, rest_until: Option<Instant>) -> Option<Input> {
    if let Some(until) = rest_until {
        sleep_until(until).await;
    }
    inbox.recv().await
}

async fn listen(
    id: ConnectionId,
    mut receiver: Receiver<ToDevice>,
    inputs: &mpsc::Sender<Input>,
) -> Result<(), LinkError> {
    loop {
        let buffered_bytes = receiver.buffered_bytes();
        let message = match timeout(PROGRESS_INTERVAL, receiver.receive()).await {
            Ok(message) => message?,
            Err(_) if receiver.buffered_bytes() > buffered_bytes => ToDevice::Heartbeat,
            Err(_) => continue,
        };
        if inputs.send(Input::Message(id, message)).await.is_err() {
            return Ok(());
        }
    }
}

async fn speak(mut sender: Sender<ToServer>, mut to_send: mpsc::Receiver<ToServer>) -> Result<(), LinkError> {
    while let Some(message) = to_send.recv().await {
        sender.queue(&message);
        while let Ok(message) = to_send.try_recv() {
            sender.queue(&message);
        }
        sender.flush().await?;
    }
    Ok(())
}
