//! Messages that nobody waits for ride with the next one to the same peer, which is a batch or at the latest gossip.
//!
//! Each would otherwise cost a write of its own and wake two threads. The order of a peer's messages is kept.

use std::collections::BTreeMap;

use seamline_core::ServerId;

use crate::PeerMessage;

/// So many are worth a write, even to a peer that the log is not talking to.
const RIDERS_MAX: usize = 64;

#[derive(Default)]
pub(crate) struct Riders(BTreeMap<ServerId, Vec<PeerMessage>>);

impl Riders {
    /// What to send a peer now, given what there is to say to it.
    pub fn board(&mut self, peer: ServerId, messages: Vec<PeerMessage>) -> Vec<PeerMessage> {
        let can_wait = messages.iter().all(PeerMessage::can_wait);
        let mut waiting = self.0.remove(&peer).unwrap_or_default();
        waiting.extend(messages);
        if can_wait && waiting.len() < RIDERS_MAX {
            self.0.insert(peer, waiting);
            return Vec::new();
        }
        waiting
    }
}
