//! What the whole cluster has of its history, which tells a cut that is lost from one that is only far away.

use std::collections::BTreeSet;
use std::time::Duration;

use seamline_core::LaneId;
use seamline_store::Frontier;

/// Made only while every member is heard from and serves, so no server that is merely away is left out.
pub struct Census {
    /// All that any of them has in its log or its state, as last heard. A removed server counts while it is heard from.
    pub held: Frontier,
    /// The lanes that other servers are writing, and whose gossip is too old to say how far they have come.
    pub stale: BTreeSet<LaneId>,
    /// Whether all have reported against this server's floor. If not, `held` may lack what is below another's.
    pub is_complete: bool,
    /// How long to wait for another server now.
    pub timeout: Duration,
}
