//! Operators on both sides of a partition, each of whom takes the other side for dead.
//!
//! These are scripts, which fail if they cannot play their part. So they go on meaning the same whatever becomes of
//! the simulator's draws, as a seed does not. They are written for [`crate::plan::Plan::in_two_regions`].

use std::time::Duration;

use seamline_core::{Scope, ServerId};
use seamline_server::{Epoch, Order, Overview};

use crate::plan::scope;
use crate::steps::{CHECK_INTERVAL, FOR_GOOD, RECOVERY_TIME_MAX, finish_changes};
use crate::violation::{Rule, Verdict};
use crate::world::World;

/// One of the northern site's voters, and a server that keeps it company. Neither is needed for any quorum.
const REBEL: ServerId = ServerId(3);
const COMPANION: ServerId = ServerId(5);
/// Longer than a seam must be leaderless before it can be forced.
const SPLIT_TIME: Duration = Duration::from_secs(8);
const TRIES_MAX: usize = 4;
/// A server on the other side.
const LOYALIST: ServerId = ServerId(1);

/// The rebel becomes its site's only voter, and is removed from the cluster. It must hand the seam over by itself.
pub(crate) fn oust(world: &mut World) -> Verdict {
    let site = scope("north");
    world.begin_traffic();
    secede(world, site)?;
    insist(world, LOYALIST, &Order::Drain(REBEL, None), |overview| overview.duties(REBEL).is_empty())?;
    let is_removed = |overview: &Overview| overview.placement.removed.contains_key(&REBEL);
    insist(world, LOYALIST, &Order::RemoveServer(REBEL), is_removed)?;
    world.coverage.note("change: a seam's only voter was removed");
    finish_changes(world)
}

/// Cuts the rebel off and forces the site's seam there, while its other voters carry on.
///
/// A force needs most members. So those begin on the rebel's side, and cross over while their last reports still count.
fn secede(world: &mut World, site: Scope) -> Verdict {
    let divide = |world: &mut World, side: &[ServerId]| {
        let rest: Vec<_> = world.servers().into_iter().filter(|server| !side.contains(server)).collect();
        world.links.rejoin();
        world.links.divide(side, &rest, false, FOR_GOOD);
    };
    let mut old_voters = world.plan.topology.voters(site).to_vec();
    old_voters.retain(|&voter| voter != REBEL);
    // Devices that can would all follow the site's leader, and the rebel would sell nothing.
    let devices = (0..world.handhelds.len()).filter(|&device| world.handhelds[device].identity.home == site);
    for device in devices.step_by(2).collect::<Vec<_>>() {
        world.handhelds[device].confined_to = Some(REBEL);
        world.take_offline(device, world.now);
    }
    let has_seceded =
        |overview: &Overview| overview.voters(site) == [REBEL] && overview.leader(site).is_some();
    // On a slow disk the force may take longer than those reports last.
    for _ in 0..TRIES_MAX {
        divide(world, &old_voters);
        world.run_for(SPLIT_TIME + 3 * world.plan.tuning.peer_timeout)?;
        divide(world, &[REBEL, COMPANION]);
        world.give_order(REBEL, &Order::ForceSeam(site, Epoch::default()));
        world.run_for(SPLIT_TIME)?;
        if world.give_order(REBEL, &Order::Show).is_some_and(|overview| has_seceded(&overview)) {
            return Ok(());
        }
    }
    Err(Rule::Progress.broken("the rebel never secedes".to_owned()))
}

/// Repeats an order until the server that takes it sees it done.
pub(crate) fn insist(
    world: &mut World,
    server: ServerId,
    order: &Order,
    is_done: impl Fn(&Overview) -> bool,
) -> Verdict {
    tracing::warn!(%server, ?order, "order");
    let deadline = world.now + RECOVERY_TIME_MAX;
    while !world.give_order(server, order).is_some_and(|overview| is_done(&overview)) {
        Rule::Progress
            .require(world.now < deadline, || format!("{order:?} is never done at server {server}"))?;
        world.run_for(CHECK_INTERVAL)?;
    }
    Ok(())
}
