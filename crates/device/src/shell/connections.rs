//! The connection to a server, and the attempts at one.
//!
//! The driver reads and writes it itself. A message thus wakes one task, and a catch-up that the device is not ready
//! for waits in the network and not in its memory.

use std::collections::BTreeMap;
use std::future::pending;
use std::pin::pin;

use seamline_core::protocol::{ToDevice, ToServer};
use seamline_core::{Format, Moment, ServerId, Topology};
use seamline_link::{Activity, Dialer, LinkError, Receiver, Sender};
use seamline_platform::task::{AbortHandle, JoinSet};
use seamline_platform::timer::{Instant, sleep_until};
use tokio::sync::mpsc;

use super::doubt::Doubt;
use super::pieces::Pieces;
use super::spares::Spares;
use crate::ConnectionId;

pub(super) type Halves = (Sender<ToServer>, Receiver<ToDevice>);

/// What happened on a connection.
pub(super) enum News {
    /// An attempt has reached its host, or got more of its handshake.
    Connecting,
    Connected(Format),
    Message(ToDevice),
    /// Some more of a message that is not yet whole.
    Part,
    Failed(LinkError),
}

/// One is enough for each attempt, and there are only a few of those.
const PROGRESS_NOTES_MAX: usize = 16;

pub(super) struct Connections {
    progress: (mpsc::Sender<ConnectionId>, mpsc::Receiver<ConnectionId>),
    handshakes: JoinSet<(ConnectionId, Result<Halves, LinkError>)>,
    dialling: BTreeMap<ConnectionId, AbortHandle>,
    /// A replica closes all but one as soon as it hears of them.
    open: BTreeMap<ConnectionId, Connection>,
    pub spares: Spares,
}

struct Connection {
    sender: Sender<ToServer>,
    receiver: Receiver<ToDevice>,
    pieces: Pieces,
    opened_at: Instant,
}

impl Connections {
    pub fn new() -> Self {
        let progress = mpsc::channel(PROGRESS_NOTES_MAX);
        Self {
            progress,
            handshakes: JoinSet::new(),
            dialling: BTreeMap::new(),
            open: BTreeMap::new(),
            spares: Spares::default(),
        }
    }

    /// The attempt has no limit on time here. The replica closes it.
    pub fn dial(
        &mut self,
        id: ConnectionId,
        dialer: Dialer,
        server: ServerId,
        address: String,
        topology: &Topology,
    ) {
        let progress = self.progress.0.clone();
        let doubt = Doubt::new(topology);
        let kept = self.spares.take(server, &address);
        let handshake = self.handshakes.spawn(async move {
            let spare = if let Some(kept) = kept { kept.into_spare().await } else { None };
            let activity = Activity::default();
            let mut handshake = pin!(doubt.connect(&dialer, spare, server, &address, &activity));
            loop {
                match activity.or_progress(&mut handshake).await {
                    Some(outcome) => return (id, outcome),
                    None => drop(progress.try_send(id)),
                }
            }
        });
        self.dialling.insert(id, handshake);
    }

    /// Has [`Self::next`] send a message. Returns how many bytes are then unsent.
    pub fn queue(&mut self, id: ConnectionId, message: &ToServer) -> usize {
        let Some(Connection { sender, pieces, opened_at, .. }) = self.open.get_mut(&id) else { return 0 };
        if !(sender.format() >= Format::V36 && pieces.keep(message, Moment(opened_at.elapsed()))) {
            sender.queue(message);
        }
        sender.queued_bytes() + pieces.waiting_bytes()
    }

    /// Those that are open, and the attempts.
    pub fn all(&self) -> Vec<ConnectionId> {
        self.open.keys().chain(self.dialling.keys()).copied().collect()
    }

    pub fn close(&mut self, id: ConnectionId) {
        self.dialling.remove(&id).inspect(|handshake| handshake.abort());
        self.open.remove(&id);
    }

    /// Sends what is queued until there is news, but reads nothing before `rest_until`. Safe to cancel.
    pub async fn next(&mut self, rest_until: Option<Instant>) -> (ConnectionId, News) {
        loop {
            let talking = async {
                let Some((&id, connection)) = self.open.iter_mut().next() else { return pending().await };
                (id, talk(connection, rest_until).await.unwrap_or_else(News::Failed))
            };
            let ended = tokio::select! {
                biased;
                Some(ended) = self.handshakes.join_next(), if !self.handshakes.is_empty() => ended,
                Some(id) = self.progress.1.recv() => return (id, News::Connecting),
                news = talking => return news,
            };
            // One that was closed may have ended first all the same.
            match ended.ok().filter(|(id, _)| self.dialling.remove(id).is_some()) {
                Some((id, Ok((sender, receiver)))) => {
                    let (format, pieces) = (sender.format(), Pieces::new());
                    self.open.insert(id, Connection { sender, receiver, pieces, opened_at: Instant::now() });
                    return (id, News::Connected(format));
                }
                Some((id, Err(error))) => return (id, News::Failed(error)),
                None => {}
            }
        }
    }
}

async fn talk(connection: &mut Connection, rest_until: Option<Instant>) -> Result<News, LinkError> {
    let Connection { sender, receiver, pieces, opened_at } = connection;
    loop {
        while let Some(piece) = pieces.next(Moment(opened_at.elapsed())) {
            sender.queue(&ToServer::Piece(piece));
        }
        let listening = async {
            if let Some(until) = rest_until {
                sleep_until(until).await;
            }
            receiver.receive_or_progress().await
        };
        tokio::select! {
            biased;
            flushed = sender.flush(), if !sender.is_flushed() => flushed?,
            message = listening => {
                let Some(message) = message? else { return Ok(News::Part) };
                if matches!(message, ToDevice::PieceTaken) {
                    pieces.note_taken(Moment(opened_at.elapsed()));
                }
                return believed(message, receiver);
            }
        }
    }
}

/// A device that follows a restore can never return to the earlier incarnation, and may give up groups. So it takes that
/// news only from a server that the authority has certified for the new one, and not from a stolen key.
fn believed(message: ToDevice, receiver: &Receiver<ToDevice>) -> Result<News, LinkError> {
    match &message {
        ToDevice::Topology(topology) if Some(topology.incarnation) > receiver.incarnation() => {
            Err(LinkError::Untrusted("it tells of a restore that its certificate does not show".into()))
        }
        _ => Ok(News::Message(message)),
    }
}
