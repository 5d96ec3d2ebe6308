//! Whether the rest of the cluster may have forced a seam without its leader.
//!
//! The old voters [vouch for each other](super::lead_checks), and cannot tell a force from the death of those that they do not
//! hear. A forced epoch may have added stock or items. So a leader that is cut off from most members calls nothing sold and no
//! item unknown, and declines no pending sale for lack of units. It goes on granting.
//!
//! A force begins only after its server has heard of no leader for longer than any election, and a server that is heard
//! passes the forced charter on. So it takes servers that are silent here. For the root those must be a majority. Any other
//! seam can be forced by two, but to allow for that would let two dead servers end every "sold out".

use seamline_cluster::is_majority;
use seamline_core::{Scope, ServerId, Topology};

/// Any members can force the root. Another scope takes one of its hosts. A host that a force has left out counts too, since it
/// may still be deciding.
pub(super) fn could_force(scope: Scope, topology: &Topology, is_silent: impl Fn(ServerId) -> bool) -> bool {
    is_majority(topology, &is_silent)
        && (scope == topology.root || topology.voters(scope).iter().any(|&host| is_silent(host)))
}
