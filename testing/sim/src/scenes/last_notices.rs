//! Decisions that a force could miss, although some survivor has them.

use seamline_core::{ServerId, Units};
use seamline_server::Order;

use super::far_hosts::three_regions;
use super::{ids, machine, ms, show, stage};
use crate::abandonment::{FIRST, give_the_order, lose_the_region};
use crate::oracle::Stock;
use crate::plan::{Plan, STOCK_SCOPES, scope};
use crate::steps::{FOR_GOOD, heal};
use crate::story::rows_of_scopes;
use crate::violation::{Rule, Verdict};
use crate::world::World;

const TILL: usize = 0;
const CUSTOMER: usize = 1;
const LEADER: ServerId = ServerId(1);

/// A stock scope on these hosts deals north more units, and the till sells some of those. The scope's other voters have that
/// decision in their logs, and only the region has the batch with it.
fn lose_a_deal(hosts: [u16; 3]) -> Verdict<World> {
    let (root, keeper) = (scope("root"), scope(STOCK_SCOPES[0]));
    let (stock, homes) = (vec![Stock::new(0, root, false, 1000)], vec![scope("north"), scope("south")]);
    let mut plan = Plan { steward: ServerId(7), stock, homes, ..three_regions(0) };
    plan.topology.scopes.extend([(root, ids(&[7, 8, 9])), (keeper, ids(&hosts))]);
    plan.topology.stock_scopes.insert(keeper);
    let mut world = stage(plan, 0)?;
    world.enrol_all()?;
    assert_eq!(show(&mut world, LEADER).leader(keeper), Some(LEADER));

    let followers = ids(&hosts[1..]);
    followers.iter().for_each(|&follower| world.links.hold(follower, LEADER));
    world.with_app(TILL, |app| app.forecast(0, 450))?;
    world.run_for(ms(600))?;
    world.links.clog(&ids(&[1, 2, 3]), &ids(&[4, 5, 6, 7, 8, 9]));
    for &follower in &followers {
        for message in world.links.take_held(follower, LEADER) {
            world.deliver_to_peer(follower, LEADER, message);
        }
    }
    world.run_for(ms(3000))?;
    world.take_offline(TILL, FOR_GOOD);
    let sold = world.with_app(TILL, |app| app.insist(0, 300));
    sold.and_then(|()| world.run_for(ms(1000)))?;
    assert_eq!(world.oracle.sales.made.len(), 1, "the till has not sold");
    lose_the_region(&mut world, FIRST);
    Ok(world)
}

/// The oracle judges each sale.
fn sell_off(world: &mut World) -> Verdict {
    world.run_for(ms(30_000))?;
    let account = world.plan.stock[0].clone().account(&rows_of_scopes(world)?)?;
    let free: u64 = account.free.values().map(Units::len).sum();
    world.with_app(CUSTOMER, |app| app.insist(0, free))?;
    world.run_for(ms(5000))?;
    assert_eq!(world.oracle.sales.made.len(), 2, "what is free does not sell");
    Ok(())
}

#[cfg_attr(test, test)]
pub(crate) fn a_deal_that_a_surviving_seam_tells_of_late_is_frozen() -> Verdict {
    let mut world = lose_a_deal([1, 5, 8])?;
    world.links.divide(&ids(&[5]), &ids(&[8]), false, FOR_GOOD);
    give_the_order(&mut world, FIRST)?;
    world.run_for(ms(20_000))?;
    world.links.rejoin();
    sell_off(&mut world)
}

/// The keeper's force is the slower one.
#[cfg_attr(test, test)]
pub(crate) fn a_deal_that_only_another_orphans_log_has_is_not_sold_again() -> Verdict {
    let mut world = lose_a_deal([1, 2, 8])?;
    machine(&mut world, ServerId(8)).seam_sync_delay = ms(4000);
    give_the_order(&mut world, FIRST)?;
    world.run_for(ms(20_000))?;
    machine(&mut world, ServerId(8)).seam_sync_delay = ms(0);
    sell_off(&mut world)
}

/// The third voter hears nothing from the other two, and no batch from anybody until well after the order.
#[cfg_attr(test, test)]
pub(crate) fn a_force_keeps_the_decisions_that_other_members_have() -> Verdict {
    const FORCER: ServerId = ServerId(4);
    let root = scope("root");
    let mut plan = Plan { stock: vec![Stock::new(0, root, false, 4)], ..three_regions(1) };
    plan.topology.scopes.insert(root, ids(&[1, 2, 4]));
    let mut world = stage(plan, 0)?;
    world.links.divide(&ids(&[1, 2]), &[FORCER], false, FOR_GOOD);
    world.links.clog(&ids(&[3, 5, 6, 7, 8, 9]), &[FORCER]);
    world.run_for(ms(3000))?;
    world.with_app(TILL, |app| app.replenish(0))?;
    world.run_for(ms(3000))?;
    ids(&[1, 2]).into_iter().for_each(|server| world.cut_server_power(server, FOR_GOOD));
    let order = Order::ForceSeam(root, show(&mut world, FORCER).charters[&root].epoch);
    for step in 0..300 {
        if step == 200 {
            world.links.rejoin();
        }
        world.give_order(FORCER, &order);
        world.run_for(ms(100))?;
    }
    assert!(!show(&mut world, FORCER).charters[&root].overruled.is_empty(), "the root was not forced");
    heal(&mut world)?;
    let mut statuses = world.hosts.values().filter_map(|host| host.status(world.now));
    let is_calm = statuses.all(|it| it.counters.overruled_decisions == 0);
    Rule::Durability.require(is_calm, || "a decision that most members had is overruled".into())
}
