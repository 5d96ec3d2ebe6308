//! What a server that began on an empty directory may have lost.
//!
//! A founder or a newcomer has lost nothing. A server whose cut has a lane of its own that the directory never opened has
//! lost a disk, and whatever it acknowledged on that disk may now be on just one other server. So it answers no
//! [consultation](seamline_core::protocol::ToServer::Consult) until its cut has all that every member held.

use seamline_core::ServerId;
use seamline_store::Frontier;

pub(crate) struct Emptied {
    /// The nonces of the lanes that were opened on this directory.
    nonces: Vec<u64>,
    /// What the log held when it had caught up with every member.
    regained: Option<Frontier>,
}

impl Emptied {
    #[cfg(feature = "shell")]
    pub fn new(nonces: Vec<u64>) -> Self {
        Self { nonces, regained: None }
    }

    pub fn has_lost_a_disk(&self, me: ServerId, cut: &Frontier) -> bool {
        cut.positions().any(|it| it.lane.server == me && !self.nonces.contains(&it.lane.nonce))
    }

    /// What the cut must come to include. Call it only once the log has caught up with every member.
    pub fn regained(&mut self, held: &Frontier) -> &Frontier {
        self.regained.get_or_insert_with(|| held.clone())
    }
}
