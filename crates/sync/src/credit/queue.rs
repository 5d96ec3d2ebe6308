//! Where bulk waits for credit: start-time fair queueing (Goyal, Vin and Cheng, 1996).
//!
//! Each session has two *lines*, one for uploads and one for all else, in two such queues. A queue's clock counts the price of the work
//! that a line which always waits would have had. The line that is furthest behind that clock goes next. So lines share
//! the credit by price, and one that has asked for little goes to the front: a burst of sales does not wait for 450 backlogs.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use seamline_cluster::SessionId;
use seamline_core::protocol::ToServer;
use seamline_core::rights::{StockChange, Supply, Want};
use seamline_core::{DeviceId, Edit, Moment};

use super::{Cost, LIVE_GROUPS_MAX, TURN_TIME};

/// How much one line holds. It is several times an upload window.
const LINE_BYTES_MAX: usize = 8 << 20;
/// What a message counts for at least, so that tiny ones are bounded too.
const MESSAGE_BYTES_MIN: usize = 256;
/// A line with a backlog pays this many times over, and one without may run as many turns ahead of the clock. In an
/// overload, a till that is keeping up then waits for no round of all the backlogs, and goes on keeping up.
const BACKLOG_WEIGHT: u32 = 4;
const HEAD_START: Duration = TURN_TIME.saturating_mul(BACKLOG_WEIGHT);

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct LineId {
    pub session: SessionId,
    pub traffic: Traffic,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Traffic {
    Requests,
    Uploads,
}

#[derive(Default)]
pub(super) struct FairQueue {
    /// A line is remembered while its session lasts, or it would go to the front whenever it had been empty.
    lines: BTreeMap<LineId, Line>,
    /// The lines that wait for a turn, by place.
    turns: BTreeSet<(Duration, LineId)>,
    clock: Duration,
    /// How many lines have uploads waiting.
    backlogs: usize,
}

struct Line {
    device: DeviceId,
    messages: VecDeque<Waiting>,
    bytes: usize,
    /// When its next turn may begin, on the clock.
    start: Duration,
    /// Its place among the lines that wait for a turn.
    place: Duration,
}

struct Waiting {
    message: ToServer,
    bytes: usize,
    arrived_at: Moment,
}

/// A session has sent far more than any device does without waiting for answers.
#[derive(Debug, thiserror::Error)]
#[error("too much was sent while this device was being slowed")]
pub(crate) struct Flooded;

impl Line {
    fn has_backlog(&self) -> bool {
        let first = self.messages.iter().take(LIVE_GROUPS_MAX + 1);
        first.map(|waiting| groups_of(&waiting.message).len().max(1)).sum::<usize>() > LIVE_GROUPS_MAX
    }
}

impl LineId {
    pub fn both(session: SessionId) -> impl Iterator<Item = Self> {
        [Traffic::Requests, Traffic::Uploads].into_iter().map(move |traffic| Self { session, traffic })
    }
}

impl Traffic {
    pub fn of(message: &ToServer) -> Self {
        if matches!(message, ToServer::Upload(_)) { Self::Uploads } else { Self::Requests }
    }
}

impl FairQueue {
    pub fn push(
        &mut self,
        id: LineId,
        device: DeviceId,
        message: ToServer,
        cost: Cost,
        now: Moment,
    ) -> Result<(), Flooded> {
        let new = || Line {
            device,
            messages: VecDeque::new(),
            bytes: 0,
            start: Duration::ZERO,
            place: Duration::ZERO,
        };
        let line = self.lines.entry(id).or_insert_with(new);
        let bytes = memory_bytes(&message, cost);
        if line.bytes + bytes > LINE_BYTES_MAX {
            return Err(Flooded);
        }
        line.bytes += bytes;
        line.messages.push_back(Waiting { message, bytes, arrived_at: now });
        if line.messages.len() == 1 {
            self.backlogs += usize::from(id.traffic == Traffic::Uploads);
            self.rejoin(id);
        }
        Ok(())
    }

    /// Puts a line in the queue, if it has messages. Time that it has spent outside earns it nothing.
    pub fn rejoin(&mut self, id: LineId) {
        if let Some(line) = self.lines.get_mut(&id).filter(|line| !line.messages.is_empty()) {
            line.start = line.start.max(self.clock);
            line.place = line.start + if line.has_backlog() { HEAD_START } else { Duration::ZERO };
            self.turns.insert((line.place, id));
        }
    }

    /// Takes the next line out of the queue. [`Self::take`] or [`Self::rejoin`] must follow.
    pub fn next_turn(&mut self) -> Option<(LineId, DeviceId)> {
        let (place, id) = self.turns.pop_first()?;
        self.clock = self.clock.max(place.saturating_sub(HEAD_START));
        Some((id, self.lines[&id].device))
    }

    /// A line's first message, less the rest that `split` takes off it, with its price and when it came.
    pub fn take(
        &mut self,
        id: LineId,
        split: impl FnOnce(&mut ToServer) -> Option<ToServer>,
    ) -> (ToServer, Cost, Moment) {
        let line = self.lines.get_mut(&id).expect("a line that has its turn exists");
        let weight = if line.has_backlog() { BACKLOG_WEIGHT } else { 1 };
        let Waiting { mut message, bytes, arrived_at } =
            line.messages.pop_front().expect("a line has turns only with messages");
        let rest = split(&mut message);
        let cost = Cost::of_message(&message);
        let rest_bytes = if rest.is_some() { bytes.saturating_sub(memory_bytes(&message, cost)) } else { 0 };
        if let Some(message) = rest {
            line.messages.push_front(Waiting { message, bytes: rest_bytes, arrived_at });
        }
        line.bytes -= bytes - rest_bytes;
        line.start += cost.time * weight;
        self.backlogs -= usize::from(id.traffic == Traffic::Uploads && line.messages.is_empty());
        self.rejoin(id);
        (message, cost, arrived_at)
    }

    pub fn close(&mut self, session: SessionId) {
        for id in LineId::both(session) {
            if let Some(line) = self.lines.remove(&id) {
                self.turns.remove(&(line.place, id));
                self.backlogs -= usize::from(id.traffic == Traffic::Uploads && !line.messages.is_empty());
            }
        }
    }

    pub fn has_turns(&self) -> bool {
        !self.turns.is_empty()
    }

    pub fn has_waiting(&self, id: LineId) -> bool {
        self.lines.get(&id).is_some_and(|line| !line.messages.is_empty())
    }

    pub fn backlogs(&self) -> usize {
        self.backlogs
    }

    /// The sessions that have messages waiting.
    pub fn sessions(&self) -> impl Iterator<Item = SessionId> {
        let waiting = self.lines.iter().filter(|(_, line)| !line.messages.is_empty());
        waiting.map(|(id, _)| id.session)
    }

    pub fn groups(&self, session: SessionId) -> usize {
        let line = self.lines.get(&LineId { session, traffic: Traffic::Uploads });
        line.into_iter()
            .flat_map(|line| &line.messages)
            .map(|waiting| groups_of(&waiting.message).len())
            .sum()
    }
}

fn groups_of(message: &ToServer) -> &[Vec<Edit>] {
    if let ToServer::Upload(upload) = message { &upload.groups } else { &[] }
}

/// About how much memory a message takes.
fn memory_bytes(message: &ToServer, cost: Cost) -> usize {
    (cost.bytes + lists_bytes(message) / 4).max(MESSAGE_BYTES_MIN)
}

/// What a message's lists take in memory, which can be many times what they took on the wire.
fn lists_bytes(message: &ToServer) -> usize {
    let labels_bytes =
        |want: &Want| if let Want::Seats(labels) = want { size_of_val(&labels[..]) } else { 0 };
    let change_bytes = |(_, change): &(String, StockChange)| match change {
        StockChange::Create(Supply::Seats(map)) | StockChange::Add(Supply::Seats(map)) => {
            (map.0.len() + change.seats()) * size_of::<String>()
        }
        _ => change.seats() * size_of::<String>(),
    };
    match message {
        ToServer::Upload(upload) => upload.groups.iter().map(|edits| size_of_val(&edits[..])).sum(),
        ToServer::Claims(claims) => {
            size_of_val(&claims[..]) + claims.iter().map(|claim| labels_bytes(&claim.want)).sum::<usize>()
        }
        ToServer::TopUps(top_ups) => size_of_val(&top_ups[..]),
        ToServer::Stock(request) => {
            size_of_val(&request.changes[..]) + request.changes.iter().map(change_bytes).sum::<usize>()
        }
        _ => 0,
    }
}
