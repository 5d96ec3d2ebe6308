//! Whether another epoch of a seam may be deciding, out of its leader's hearing.
//!
//! Each side of a force has voters who [vouch for each other](super::lead_checks), and cannot tell the other side from dead
//! servers. The other epoch may have added stock, seats or items. So a leader that may have a rival calls nothing sold and
//! nothing unknown, and declines no pending sale for lack of units. It goes on granting.
//!
//! A server that is heard passes a forced charter on, which ends the old epoch. So a rival takes servers that are silent here:
//!
//! | the rival | takes |
//! | --- | --- |
//! | has forced this epoch | more than half of the members, of which one has the scope |
//! | is the epoch that this one has overruled | two of its three voters |
//! | was overruled, and had been forced itself | one server, since a force keeps only the voters that are present |
//!
//! A force's majority can fall apart before it hears of the force, and one of it may then be all that the old voters lacked. So the
//! forced epoch [restocks nothing](Overruling) until a majority has its charter.

use std::collections::BTreeSet;

use seamline_cluster::{Charter, ClusterMap, is_majority};
use seamline_core::rights::{Claim, Refusal};
use seamline_core::{Scope, ServerId, Topology, fail_point};

use super::leases::LEASE_TICKS;

/// A forced epoch's wait until the voters that it has overruled call nothing sold. Once a majority has its charter, those voters either
/// hear of it, or miss a majority. Either takes a moment, as does the end of any lease that they have given.
pub(super) struct Overruling {
    informed: BTreeSet<ServerId>,
    /// They are counted once a majority is informed.
    ticks_left: u32,
}

impl Overruling {
    pub fn new() -> Self {
        Self { informed: BTreeSet::new(), ticks_left: LEASE_TICKS }
    }

    pub fn note_informed(&mut self, server: ServerId) {
        self.informed.insert(server);
    }

    /// The servers to ask whether they have the charter.
    pub fn to_ask(&self, topology: &Topology) -> Vec<ServerId> {
        let uninformed = topology.servers.keys().copied().filter(|server| !self.informed.contains(server));
        uninformed.filter(|_| self.ticks_left == LEASE_TICKS).collect()
    }

    /// Lets a tick pass, and says whether the wait is over.
    pub fn tick(&mut self, topology: &Topology) -> bool {
        let is_known = self.ticks_left < LEASE_TICKS
            || is_majority(topology, |server| self.informed.contains(&server))
            || fail_point!("force-restocks-unheard");
        self.ticks_left -= u32::from(is_known);
        self.ticks_left == 0
    }
}

pub(super) fn may_have_rival(
    scope: Scope,
    charter: &Charter,
    cluster_map: &ClusterMap,
    is_silent: impl Fn(ServerId) -> bool,
) -> bool {
    let topology = cluster_map.topology();
    let silent = || topology.servers.keys().copied().filter(|&member| is_silent(member));
    let old_voters_may_decide = charter.may_have_overruled_rival(silent().count());
    let has_scope = |member| scope == topology.root || cluster_map.keepers(scope).is_near(member);
    old_voters_may_decide || (is_majority(topology, &is_silent) && silent().any(has_scope))
}

/// Whether a rival may have added what a refusal calls unknown.
///
/// A till that may not read stock claims a seat that nobody has, and "no such seat" tells it that the item is not unlimited.
/// Any other answer would let it sell beyond the stock, so whatever may be that probe always hears it. A till whose customer
/// wants such a seat asks again in another form.
pub(super) fn rival_may_know(claim: &Claim, refusal: Refusal) -> bool {
    refusal == Refusal::UnknownItem
        || (refusal == Refusal::UnknownSeat && claim.label_like_a_probes().is_none())
}
