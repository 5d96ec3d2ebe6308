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

use seamline_cluster::{Charter, ClusterMap, is_majority};
use seamline_core::rights::{Claim, Refusal};
use seamline_core::{Scope, ServerId};

pub(super) fn may_have_rival(
    scope: Scope,
    charter: &Charter,
    cluster_map: &ClusterMap,
    is_silent: impl Fn(ServerId) -> bool,
) -> bool {
    let topology = cluster_map.topology();
    let silent = || topology.servers.keys().copied().filter(|&member| is_silent(member));
    let old_voters_may_decide = match charter.overruled.len() {
        0 => false,
        1 => silent().count() >= 2,
        _ => silent().count() >= 1,
    };
    let has_scope = |member| cluster_map.kept_by(member).contains(&scope);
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
