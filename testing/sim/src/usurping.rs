//! Seams that keep items are forced on one side of a partition, while their old voters go on deciding on the other.
//!
//! Each side has a site's seam, so the two epochs of a keeper can deal the same units to different sites. The script is
//! written for [`crate::plan::Plan::in_two_regions`].

use seamline_core::{Scope, ServerId};
use seamline_server::{Order, Overview};

use crate::ousting::insist;
use crate::steps::{FOR_GOOD, finish_changes};
use crate::violation::Verdict;
use crate::world::World;

/// Most voters of every seam but the southern site's.
const OLD_SIDE: [ServerId; 2] = [ServerId(1), ServerId(2)];

pub(crate) fn usurp(world: &mut World) -> Verdict {
    let topology = world.plan.topology.clone();
    world.oracle.sales.forcings.usurped_root = Some(topology.root);
    world.begin_traffic();
    let peace = world.dice.up_to(world.plan.turmoil_time / 2);
    world.run_for(peace)?;

    let rest: Vec<_> = world.servers().into_iter().filter(|server| !OLD_SIDE.contains(server)).collect();
    world.links.divide(&OLD_SIDE, &rest, false, FOR_GOOD);
    world.oracle.sales.forcings.is_split = true;
    // Some northern tills cross over, with the rights that they hold.
    for device in (0..world.handhelds.len()).step_by(4) {
        world.handhelds[device].confined_to = Some(rest[0]);
        world.take_offline(device, world.now);
    }
    for (&scope, hosts) in topology.scopes.iter().filter(|(_, hosts)| hosts.contains(&OLD_SIDE[0])) {
        if world.dice.percent(80) {
            force(
                world,
                scope,
                *hosts.iter().find(|host| rest.contains(host)).expect("a scope has three hosts"),
            )?;
        }
    }
    world.run_for(world.plan.turmoil_time / 2)?;
    finish_changes(world)
}

/// Forces a seam at a server that can reach no other of its voters.
pub(crate) fn force(world: &mut World, scope: Scope, server: ServerId) -> Verdict {
    let epoch = world.give_order(server, &Order::Show).expect("the server is running").charters[&scope].epoch;
    let is_led =
        |overview: &Overview| overview.charters[&scope].forced_at > epoch && overview.leader(scope).is_some();
    insist(world, server, &Order::ForceSeam(scope, epoch), is_led)
}
