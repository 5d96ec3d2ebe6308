//! A voter takes a decision only once its own disk has the cut that the decision was made at.
//!
//! Raft's messages are small, and overtake the batches. A cut is safe once a neighbour of its server has it, and that neighbour
//! need be no voter. So a decision could be committed in three regions while its causes were in one. Without that region nobody
//! could emit it: a new leader would wait for good, and a force would grant its units again.
//!
//! For the same reason a voter takes nobody's word that a decision is in a cut. It forgets or skips one only when its own
//! server has it. To Raft all this is only a slow network.

use std::collections::VecDeque;

use seamline_core::{Position, ServerId, codec};
use seamline_store::{Frontier, State};

use super::outbox::Outbox;
use super::raft::{Entry, RaftMessage};

/// More than a leader has in flight. Raft sends again what is dropped beyond these.
const HELD_MESSAGES_MAX: usize = 512;
const HELD_BYTES_MAX: usize = 16 << 20;

/// What a voter's server has.
pub(super) struct Holdings<'a> {
    pub state: &'a State,
    /// The batches that its lanes' log has synced.
    pub durable: &'a Frontier,
    /// The seam's last decision in its cut. None while it is copying the scope.
    pub mark: Option<u64>,
}

impl Holdings<'_> {
    /// The cuts that it lacks, of those at which these entries were decided.
    pub fn missing_cuts<'a>(&self, entries: impl IntoIterator<Item = &'a Entry>) -> Vec<Position> {
        let cuts = entries.into_iter().filter_map(origin).map(|(_, made_at)| made_at);
        cuts.filter(|&cut| !self.durable.includes(cut) && !self.state.includes(cut)).collect()
    }

    /// Whether the voter can do without the decisions up to this one. A copy of the scope will bring them.
    pub fn may_skip_to(&self, sequence: u64) -> bool {
        self.mark.is_none_or(|mark| sequence <= mark)
    }
}

/// One leader's messages that have overtaken their causes, and those that must follow them, in order.
#[derive(Default)]
pub(super) struct HeldMessages {
    /// That leader, and its term.
    sender: Option<(ServerId, u64)>,
    messages: VecDeque<RaftMessage>,
}

impl HeldMessages {
    /// A later leader's message drops those of the last, whose causes may never come.
    pub fn hold(&mut self, from: ServerId, message: RaftMessage) {
        let sender = Some((from, message.term()));
        if self.sender != sender {
            self.sender = sender;
            self.messages.clear();
        }
        let bytes: usize = self.messages.iter().flat_map(RaftMessage::entries).map(|it| it.data.len()).sum();
        if self.messages.len() < HELD_MESSAGES_MAX && bytes < HELD_BYTES_MAX {
            self.messages.push_back(message);
        }
    }

    /// Drops what an [earlier start](super::raft::Passes) of a voter has sent.
    pub fn forget(&mut self, voter: ServerId) {
        if self.sender.is_some_and(|(leader, _)| leader == voter) {
            self.messages.clear();
        }
    }

    /// Whether a decision waits for any of them.
    pub fn is_awaited(&self) -> bool {
        self.messages.iter().any(|message| !message.can_wait)
    }

    /// The next message, if it may be taken. If not, and a decision waits for it, the log is asked to hurry.
    pub fn release(&mut self, holdings: &Holdings, outbox: &mut Outbox) -> Option<(ServerId, RaftMessage)> {
        let next = self.messages.front()?;
        let missing = holdings.missing_cuts(next.entries());
        if missing.is_empty() && next.skips_to().is_none_or(|sequence| holdings.may_skip_to(sequence)) {
            return Some((self.sender?.0, self.messages.pop_front()?));
        }
        if self.is_awaited() {
            outbox.awaited.extend(missing);
        }
        None
    }
}

/// A decision's sequence number, and the cut that it was made at, which is in its author's lane.
pub(super) fn origin(entry: &Entry) -> Option<(u64, Position)> {
    let (sequence, decision) = entry.decision()?;
    Some((sequence, codec::decode_front::<Position>(decision).ok()?.0))
}
