//! A restored cluster is changed, forced, and restored again, within what a clock would take for one second.
//!
//! Its seams are forced with their other voters stopped, so nothing excuses a double sale.

use seamline_server::Order;

use crate::disaster::disaster;
use crate::ousting::insist;
use crate::plan::scope;
use crate::steps::{FOR_GOOD, finish_changes, heal};
use crate::usurping::force;
use crate::violation::Verdict;
use crate::world::World;

pub(crate) fn afterlife(world: &mut World) -> Verdict {
    let (servers, east) = (world.dice.shuffled(world.servers()), scope("east"));
    let order = Order::AddScope(east, servers[..3].to_vec());
    insist(world, servers[0], &order, |overview| overview.placement.topology.scopes.contains_key(&east))?;
    finish_changes(world)?;
    force_some_seam(world)?;
    disaster(world)?;
    world.coverage.note("backup: restored again");
    Ok(())
}

pub(crate) fn force_some_seam(world: &mut World) -> Verdict {
    heal(world)?;
    let scopes: Vec<_> = world.plan.topology.scopes.keys().copied().collect();
    let scope = world.dice.pick(&scopes).expect("there is a root");
    let hosts = world.dice.shuffled(world.plan.topology.scopes[&scope].clone());
    hosts[1..].iter().for_each(|&voter| world.cut_server_power(voter, FOR_GOOD));
    force(world, scope, hosts[0])?;
    finish_changes(world)
}
