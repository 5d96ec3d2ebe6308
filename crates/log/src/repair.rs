//! When a server holds again whatever it may have acknowledged and lost.
//!
//! Until then its disk's loss has left some receipts with one copy, and no other disk may be replaced. Every
//! acknowledgement went to a peer that had the batch and its causes, so the server asks each peer what it has.
//!
//! Gossip would not do for an answer. It may be older than this start, and it leaves out what the peer has not
//! yet synced, which can get its receipt on the strength of the lost acknowledgement.
//!
//! The server may also have forgotten which peers, scopes and seams it has. So an answer counts only if the two
//! agree on those, and a peer gives none while it may itself be relearning them from its log.

use std::collections::BTreeMap;

use seamline_core::{LaneId, ServerId};
use seamline_store::Frontier;

#[derive(Default)]
pub(super) struct Repair(BTreeMap<ServerId, Debt>);

/// What a peer had after this server started, and the lane that it was then writing.
struct Debt {
    lane: LaneId,
    held: Frontier,
}

impl Repair {
    /// The first answer counts, unless the peer has restarted: it may have lost what it had not synced.
    pub fn on_answer(&mut self, peer: ServerId, lane: LaneId, held: Frontier, durable: &Frontier) {
        if self.0.get(&peer).is_none_or(|debt| debt.lane != lane && !durable.covers(&debt.held)) {
            self.0.insert(peer, Debt { lane, held });
        }
    }

    pub fn is_done_with(&self, peer: ServerId, durable: &Frontier) -> bool {
        self.0.get(&peer).is_some_and(|debt| durable.covers(&debt.held))
    }
}
