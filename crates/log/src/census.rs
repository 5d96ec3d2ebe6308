//! What the whole cluster has of its history, which tells a cut that is lost from one that is only far away.

use std::collections::BTreeSet;
use std::time::Duration;

use seamline_core::{LaneId, ServerId};
use seamline_store::Frontier;

/// It shows a cut to be lost only if no member is absent.
pub struct Census {
    /// The members that are not heard from, or do not serve.
    pub absent: BTreeSet<ServerId>,
    /// All that any of them has in its log or its state, as last heard. A removed server counts while it is heard from.
    pub held: Frontier,
    /// The lanes that other servers are writing, and whose gossip is too old to say how far they have come.
    pub stale: BTreeSet<LaneId>,
    /// Whether all the others have reported against this server's floor. If not, `held` may lack what is below another's.
    pub is_complete: bool,
    /// How long to wait for another server now.
    pub timeout: Duration,
}
