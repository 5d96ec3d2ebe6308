//! Where work waits for credit: whoever has the least left goes first.
//!
//! That is *shortest remaining processing time* (Schrage, 1968). A till with one sale passes a till with twenty, which
//! passes a till with a day's backlog. And a backlog that has begun only gets shorter, so it is finished before the
//! next begins, and its till is live again from then on. Sharing evenly would keep them all waiting until the end.
//!
//! A device says itself how much it has left, and others may always have less. So some turns go round all the lines.

use std::collections::{BTreeMap, BTreeSet};

use seamline_cluster::SessionId;
use seamline_core::{DeviceId, fail_point};

use super::line::{Line, LineId, Size, Traffic};

/// One turn in so many is for the line that has gone the longest without one.
const ROUND_TURNS: u64 = 8;

#[derive(Default)]
pub(super) struct Queue {
    lines: BTreeMap<LineId, Line>,
    /// The lines that wait for a turn, with their places. A ticket says since when one has waited.
    places: BTreeMap<LineId, (Size, Ticket)>,
    by_size: BTreeMap<(Size, Ticket), LineId>,
    by_ticket: BTreeMap<Ticket, LineId>,
    /// The lines that have messages, and are passed over for now.
    benched: BTreeSet<LineId>,
    /// How many of the lines that wait for a turn have uploads.
    upload_lines: usize,
    last_ticket: Ticket,
    turns: u64,
    /// The turns that only uploads could take. They have a round of their own.
    upload_turns: u64,
}

type Ticket = u64;

impl Queue {
    pub fn line(&self, id: LineId) -> Option<&Line> {
        self.lines.get(&id)
    }

    /// Changes a line, and moves it to its place. It loses none of the time that it has waited.
    pub fn change<T>(&mut self, id: LineId, device: DeviceId, change: impl FnOnce(&mut Line) -> T) -> T {
        let outcome = change(self.lines.entry(id).or_insert_with(|| Line::new(device)));
        self.place(id);
        outcome
    }

    /// The first line, if it has so little left that it is live.
    pub fn next_live(&mut self) -> Option<(LineId, DeviceId)> {
        let (_, &id) = self.by_size.first_key_value().filter(|((size, _), _)| size.is_live())?;
        self.leave(id);
        Some((id, self.lines[&id].device))
    }

    /// Takes the next line out of the queue. [`Self::change`] or [`Self::bench`] must follow.
    pub fn next_turn(&mut self) -> Option<(LineId, DeviceId)> {
        self.next_among(self.turns, |_| true).inspect(|_| self.turns += 1)
    }

    /// As [`Self::next_turn`], but passes over restocking.
    pub fn next_upload_turn(&mut self) -> Option<(LineId, DeviceId)> {
        self.next_among(self.upload_turns, |id| id.traffic == Traffic::Uploads)
            .inspect(|_| self.upload_turns += 1)
    }

    fn next_among(&mut self, turn: u64, may_go: impl Fn(&LineId) -> bool) -> Option<(LineId, DeviceId)> {
        let is_round = turn % ROUND_TURNS == ROUND_TURNS - 1 || fail_point!("backlogs-share-evenly");
        let id = if is_round {
            self.by_ticket.values().copied().find(may_go)
        } else {
            self.by_size.values().copied().find(may_go)
        }?;
        self.leave(id);
        Some((id, self.lines[&id].device))
    }

    /// Gives a line no turns until it [rejoins](Self::rejoin).
    pub fn bench(&mut self, id: LineId) {
        self.benched.insert(id);
    }

    pub fn rejoin(&mut self, id: LineId) {
        if self.benched.remove(&id) {
            self.place(id);
        }
    }

    pub fn close(&mut self, session: SessionId) {
        for id in LineId::all(session) {
            self.leave(id);
            self.benched.remove(&id);
            self.lines.remove(&id);
        }
    }

    /// How many lines wait for a turn.
    pub fn len(&self) -> usize {
        self.places.len()
    }

    /// How many devices say that they have more groups than they may send.
    pub fn backlog_count(&self) -> usize {
        self.lines.values().filter(|line| line.backlog > 0).count()
    }

    /// How many claims of pending sales wait for a turn.
    pub fn pending_claims(&self) -> usize {
        let restocking = self.places.keys().filter(|id| id.traffic == Traffic::Restocking);
        restocking.map(|id| self.lines[id].claims()).sum()
    }

    pub fn has_uploads(&self) -> bool {
        self.upload_lines > 0
    }

    /// The sessions that have messages waiting.
    pub fn sessions(&self) -> impl Iterator<Item = SessionId> {
        self.places.keys().chain(&self.benched).map(|id| id.session)
    }

    fn place(&mut self, id: LineId) {
        let (ticket, line) = (self.leave(id), &self.lines[&id]);
        if line.is_empty() || self.benched.contains(&id) {
            return;
        }
        self.last_ticket += 1;
        let place = (line.size(id.traffic), ticket.unwrap_or(self.last_ticket));
        self.places.insert(id, place);
        self.upload_lines += usize::from(id.traffic == Traffic::Uploads);
        self.by_size.insert(place, id);
        self.by_ticket.insert(place.1, id);
    }

    fn leave(&mut self, id: LineId) -> Option<Ticket> {
        let place = self.places.remove(&id)?;
        self.upload_lines -= usize::from(id.traffic == Traffic::Uploads);
        self.by_size.remove(&place);
        self.by_ticket.remove(&place.1);
        Some(place.1)
    }
}
