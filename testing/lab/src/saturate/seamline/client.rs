//! The production [`Replica`] on a real TLS connection, with no disk and no thread of its own.
//!
//! Everything that a server can notice of a device is decided by the replica: uploads, claims, hand-backs, and
//! when to leave a slow host. So a server has here exactly the work that handhelds would give it.

use std::collections::BTreeMap;
use std::future::{pending, poll_fn};
use std::task::Poll;
use std::time::SystemTime;

use anyhow::{Context, Result};
use futures::FutureExt;
use futures::future::BoxFuture;
use seamline_core::Format;
use seamline_core::Moment;
use seamline_core::protocol::{ToDevice, ToServer};
use seamline_device::{BasketId, ConnectionId, Event, MemoryStorage, Output, Replica, Setup, Signal, Token};
use seamline_link::{DeviceKey, Dialer, LinkError, Receiver, Sender, enrol};
use tokio::time::Instant;

use crate::clock::wake_at;

type Halves = (Sender<ToServer>, Receiver<ToDevice>);

pub struct Client {
    /// In memory, so that the fleet's disks are not what gets measured.
    pub replica: Replica<MemoryStorage>,
    /// Running totals, for whoever takes them.
    pub claims: u64,
    pub reconnections: u64,
    dialer: Dialer,
    attempts: BTreeMap<ConnectionId, BoxFuture<'static, Result<Halves, LinkError>>>,
    link: Option<(ConnectionId, Halves)>,
    opened: Instant,
}

impl Client {
    /// Joins the cluster as a new device.
    pub async fn enrol(token: &Token) -> Result<Self> {
        let enrolled =
            enrol(token, &DeviceKey::generate(), None).await.context("a client could not enrol")?;
        let setup = Setup {
            identity: token.identity().clone(),
            topology: enrolled.topology,
            witness: None,
            seed: rand::random(),
            unix_time: SystemTime::UNIX_EPOCH.elapsed()?,
            tidy_step_rows: Setup::TIDY_STEP_ROWS,
            tenure: Default::default(),
        };
        Ok(Self {
            replica: Replica::open(Moment::default(), MemoryStorage::default(), setup)?,
            claims: 0,
            reconnections: 0,
            dialer: Dialer::new(&enrolled.credentials, None)?,
            attempts: BTreeMap::new(),
            link: None,
            opened: Instant::now(),
        })
    }

    pub fn now(&self) -> Moment {
        Moment(self.opened.elapsed())
    }

    /// Does all that the replica asks for. Returns the baskets that have been decided.
    pub fn act(&mut self) -> Result<Vec<BasketId>> {
        let (now, mut decided) = (self.now(), Vec::new());
        loop {
            let outputs = self.replica.poll(now);
            if outputs.is_empty() {
                self.replica.check_running()?;
                return Ok(decided);
            }
            for output in outputs {
                match output {
                    Output::Connect { connection, server, address } => {
                        let dialer = self.dialer.clone();
                        self.attempts.insert(
                            connection,
                            async move { dialer.connect(server, &address).await }.boxed(),
                        );
                    }
                    Output::Send(connection, message) => self.send(connection, &message),
                    Output::Close(connection) => {
                        self.attempts.remove(&connection);
                        self.link.take_if(|(open, _)| *open == connection);
                    }
                    Output::Sync(_) => self.replica.synced(now, Ok(())),
                    Output::Signal(Signal::Decided(basket)) => decided.push(basket),
                    Output::Event(Event::Server(None)) => self.reconnections += 1,
                    Output::Signal(_) | Output::Event(_) => {}
                }
            }
        }
    }

    /// Waits until there is reason to [`Self::act`], or until a time. Cancelling this loses nothing.
    pub async fn wait(&mut self, until: Option<Instant>) {
        let due = self.replica.wake_at().map(|moment| self.opened + moment.0);
        let attempt = poll_fn(|context| {
            let ended = self.attempts.iter_mut().find_map(|(connection, attempt)| {
                match attempt.poll_unpin(context) {
                    Poll::Ready(outcome) => Some((*connection, outcome)),
                    Poll::Pending => None,
                }
            });
            ended.map_or(Poll::Pending, Poll::Ready)
        });
        tokio::select! {
            biased;
            (connection, heard) = exchange(&mut self.link) => self.hear(connection, heard),
            (connection, outcome) = attempt => self.end_attempt(connection, outcome),
            () = wake_at(due.into_iter().chain(until).min()) => {}
        }
    }

    /// Stays connected, as an idle device does, until something else is ready.
    pub async fn idle_until<T>(&mut self, ready: impl Future<Output = T>) -> Result<T> {
        tokio::pin!(ready);
        loop {
            self.act()?;
            tokio::select! { value = &mut ready => return Ok(value), () = self.wait(None) => {} }
        }
    }

    fn send(&mut self, connection: ConnectionId, message: &ToServer) {
        self.claims += match message {
            ToServer::Claims(claims) => claims.len() as u64,
            ToServer::TopUps(top_ups) => top_ups.len() as u64,
            _ => 0,
        };
        if let Some((_, (sender, _))) = self.link.as_mut().filter(|(open, _)| *open == connection) {
            sender.queue(message);
        }
    }

    fn hear(&mut self, connection: ConnectionId, heard: Result<ToDevice, LinkError>) {
        match heard {
            Ok(message) => self.replica.receive(self.now(), connection, message),
            Err(error) => {
                self.link = None;
                self.replica.disconnected(self.now(), connection, &error.to_string());
            }
        }
    }

    fn end_attempt(&mut self, connection: ConnectionId, outcome: Result<Halves, LinkError>) {
        self.attempts.remove(&connection);
        match outcome {
            Ok(halves) => {
                self.link = Some((connection, halves));
                self.replica.connected(self.now(), connection, Format::LATEST);
            }
            Err(error) => self.replica.disconnected(self.now(), connection, &error.to_string()),
        }
    }
}

/// Writes what is queued while it waits for the server's next message.
async fn exchange(link: &mut Option<(ConnectionId, Halves)>) -> (ConnectionId, Result<ToDevice, LinkError>) {
    let Some((connection, (sender, receiver))) = link else { return pending().await };
    let heard = tokio::select! {
        biased;
        Err(error) = sender.flush(), if !sender.is_flushed() => Err(error),
        heard = receiver.receive() => heard,
    };
    (*connection, heard)
}
