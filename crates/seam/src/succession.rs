//! Whom a leader relies on to commit its decisions, and to whom it hands the lead.
//!
//! It goes by the scope's order of succession, and passes over voters that are [starved](super::starvation) beside it. Health
//! comes first: a degraded leader goes to a starved voter if no other is healthy.

use seamline_cluster::Current;
use seamline_core::{Scope, ServerId, fail_point};
use seamline_log::Health;

use super::raft::Node;
use super::starvation::Starvation;

/// Call it at each tick of a leader.
pub(super) fn follow_succession(
    node: &mut Node,
    (scope, voters): (Scope, &[ServerId]),
    health: &Health,
    starvation: &mut Starvation,
    current: &Current,
) {
    let me = current.me;
    let succession = current.topology.succession(scope, voters);
    let is_eligible =
        |&voter: &ServerId| !starvation.is_worse(voter) || fail_point!("starved-voter-is-relied-on");
    let eligible = Vec::from_iter(succession.iter().copied().filter(is_eligible));
    let is_prompt =
        |&voter: &ServerId| current.topology.are_near(me, voter) && health.is_healthy(voter, scope);
    node.heir = eligible.iter().copied().find(|&voter| voter != me).filter(is_prompt);

    let with_room =
        Vec::from_iter(eligible.iter().copied().filter(|it| !starvation.fuller_peers.contains(it)));
    let relief = eligible.iter().copied().filter(is_prompt).find(|&voter| starvation.is_better(voter));
    let better = relief
        .or_else(|| health.better_leader(me, scope, &with_room))
        .or_else(|| health.refuges(scope, &succession).first().copied());
    if let Some(host) = better
        && node.transfer_lead(host)
    {
        let is_starved = relief.is_some();
        tracing::info!(%scope, to = %host, health.is_degraded, is_starved, "handing over the lead");
        if is_starved {
            starvation.note_handover(current.now);
        }
    }
}
