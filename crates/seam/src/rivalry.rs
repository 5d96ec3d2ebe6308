//! Whether a seam may have been forced without its leader, by the servers that this leader does not hear.
//!
//! The old voters [vouch for each other](super::lead_checks), and cannot tell a force from the death of all the rest. A forced
//! epoch may have added stock, items or seats. So while a force is possible they call nothing sold or unknown, and decline
//! no pending sale for lack of units. They go on granting.
//!
//! A force begins only after its server has heard of no leader for longer than any election, and a server that is heard
//! passes the forced charter on. So it takes servers that are silent here.

use seamline_core::{Scope, ServerId, Topology};

/// A force takes a host of the scope that serves, and no server serves alone. For the root it takes a majority of the members.
pub(super) fn could_force(scope: Scope, topology: &Topology, is_silent: impl Fn(ServerId) -> bool) -> bool {
    if scope == topology.root {
        seamline_cluster::is_majority(topology, is_silent)
    } else {
        topology.voters(scope).iter().any(|&host| is_silent(host))
            && topology.servers.keys().filter(|&&member| is_silent(member)).count() >= 2
    }
}
