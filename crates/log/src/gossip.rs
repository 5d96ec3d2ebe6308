//! What every server tells every other, ten times a second.
//!
//! Its frontiers leave out the lanes that stand exactly at the floor, which is where dead lanes end up. So gossip
//! follows the number of live servers, not how often they have restarted.

use seamline_cluster::{Checkpoint, Floor, Pressure};
use seamline_core::Scope;
use seamline_store::{Digest, Frontier};
use serde::{Deserialize, Serialize};

use super::{StoreSummary, TimeoutScale};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Gossip {
    /// The nonce of the sender's lane, which changes when it restarts.
    pub(super) start: u64,
    /// The sender's tick, and the last of the receiver's that it has heard of. See [`super::health`].
    pub(super) tick: u32,
    pub(super) echo: Option<u32>,
    /// What the sender has on disk beyond its floor, and of the receiver's lane in any case. That stands in for any
    /// acknowledgement that was lost.
    pub(super) held: Frontier,
    /// How slow the sender has been lately.
    pub(super) timeout_scale: TimeoutScale,
    pub(super) is_serving: bool,
    /// Whether it may be handed the lead of a seam, and whether it wants to give that up. See [`super::health`].
    pub(super) is_healthy: bool,
    pub(super) is_degraded: bool,
    /// How late live work is at the sender. It merges what its neighbours let in, so they go by this too.
    pub(super) pressure: Pressure,
    /// Sent only now and then, being larger and less urgent.
    pub(super) report: Option<Report>,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Report {
    /// The scopes that the sender hosts.
    pub digests: Vec<(Scope, Digest)>,
    /// The cut that they are of, while one of them is in doubt. Lanes that are not beyond the floor are left out.
    pub cut: Frontier,
    /// The version of the placement that it goes by.
    pub placement: u64,
    /// Its checkpoint, as a difference from the floor with this fingerprint. None if it is not above the floor.
    checkpoint: Option<(u64, Checkpoint)>,
}

impl Report {
    pub fn new(state: &StoreSummary, checkpoint: &Checkpoint, floor: &Floor) -> Self {
        let digests = state.digests().iter().map(|(&scope, &digest)| (scope, digest));
        let beyond = Checkpoint {
            frontier: checkpoint.frontier.beyond(&floor.frontier).collect(),
            scopes: checkpoint.scopes.iter().copied().filter(|&scope| state.hosts(scope)).collect(),
            mandate: checkpoint.mandate,
            is_sure: checkpoint.is_sure,
        };
        let is_above = checkpoint.frontier.covers(&floor.frontier);
        Self {
            digests: digests.collect(),
            cut: state.frontier().beyond(&floor.frontier).filter(|_| state.is_doubting).collect(),
            placement: state.cluster_map.topology().version,
            checkpoint: is_above.then_some((floor.fingerprint(), beyond)),
        }
    }

    /// The sender's checkpoint, if it was given against this same floor, whose fingerprint is given.
    pub fn checkpoint(&self, floor: &Floor, fingerprint: u64) -> Option<Checkpoint> {
        let (_, beyond) = self.checkpoint.as_ref().filter(|(theirs, _)| *theirs == fingerprint)?;
        let frontier = floor.frontier.positions().chain(beyond.frontier.positions()).collect();
        Some(Checkpoint { frontier, ..beyond.clone() })
    }
}
