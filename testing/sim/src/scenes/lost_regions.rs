//! A seam has a voter in each of three regions, and the leader's region is lost while its uplink is behind.

use std::time::Duration;

use seamline_core::{ServerId, ServerInfo};

use super::voters::seam;
use super::{catch_moment, ids, ms, one_site, put_value, show, stage};
use crate::oracle::Stock;
use crate::plan::{Plan, scope};
use crate::steps::{FOR_GOOD, audit, come_to_rest, heal};
use crate::violation::{Rule, Verdict};
use crate::world::World;

const LEADER: ServerId = ServerId(1);
const SECOND: ServerId = ServerId(4);
const THIRD: ServerId = ServerId(7);
const STOCK: u64 = 4;

/// The first till is in the leader's region, and the second is in the next.
fn three_regions() -> Verdict<World> {
    let mut plan = Plan { stock: vec![Stock::new(0, scope("north"), false, STOCK)], ..one_site(6, 2) };
    for id in ids(&[7, 8, 9]) {
        let info = ServerInfo { address: format!("server-{id}"), region: "region-2".into() };
        plan.topology.servers.insert(id, info);
    }
    plan.topology.scopes.values_mut().for_each(|hosts| *hosts = vec![LEADER, SECOND, THIRD]);
    let mut world = stage(plan, 0)?;
    for (till, server) in [LEADER, SECOND].into_iter().enumerate() {
        world.handhelds[till].confined_to = Some(server);
        world.take_offline(till, Duration::ZERO);
    }
    catch_moment(&mut world, "the first voter leads", |world| {
        show(world, LEADER).leader(scope("north")) == Some(LEADER)
    })?;
    come_to_rest(&mut world).map(|()| world)
}

/// The first till claims a unit, behind a backlog that is slow to leave its region.
fn claim_behind_a_backlog(world: &mut World) -> Verdict {
    let entries = seam(world, LEADER, scope("north")).entries;
    let slow = ids(&[4, 5, 6, 7, 8, 9]);
    slow.iter().for_each(|&server| world.links.throttle(server, 100));
    // They miss its batch, and must then fetch it as bulk.
    world.links.divide(&ids(&[1, 2, 3]), &slow, true, world.now + ms(200));
    let backlog = (0..100_000).map(|_| world.dice.number() as u8).collect();
    put_value(world, 0, "backlog", backlog)?;
    world.run_for(ms(300))?;
    world.with_app(0, |app| app.insist(0, 1))?;
    world.run_for(ms(1000))?;
    assert!(seam(world, LEADER, scope("north")).entries > entries, "the leader has decided nothing");
    Ok(())
}

fn is_granted(world: &World, till: usize) -> bool {
    world.handhelds[till].run.as_ref().and_then(|run| run.insistent?.1) == Some(Ok(()))
}

/// The leader's region dies. After `cure`, the seam must have a leader, which sells nothing twice.
fn lose_the_region(mut world: World, cure: fn(&mut World) -> Verdict) -> Verdict {
    let was_granted = is_granted(&world, 0);
    world.take_offline(0, FOR_GOOD);
    let (lost, rest) = (ids(&[1, 2, 3]), ids(&[4, 5, 6, 7, 8, 9]));
    world.links.divide(&lost, &rest, false, FOR_GOOD);
    lost.into_iter().for_each(|server| world.stop_server(server, FOR_GOOD));
    rest.into_iter().for_each(|server| world.links.throttle(server, 10_000_000));
    cure(&mut world)?;
    world.run_for(ms(20_000))?;
    let is_led = show(&mut world, SECOND).leader(scope("north")).is_some();
    Rule::Progress.require(is_led, || "two voters are in touch, and the seam has no leader".into())?;
    world.with_app(1, |app| app.insist(0, STOCK))?;
    world.run_for(ms(5000))?;
    let is_sold_twice = was_granted && is_granted(&world, 1);
    Rule::NoOversell.require(!is_sold_twice, || "a unit that was granted is sold to another".into())?;
    heal(&mut world)?;
    audit(&mut world, false)
}

#[cfg(test)]
fn restart_a_voter_and_force(world: &mut World) -> Verdict {
    world.cut_server_power(SECOND, Duration::ZERO);
    world.run_for(ms(3000))?;
    super::voters::force(world, THIRD)
}

#[cfg_attr(test, test)]
pub(crate) fn a_seam_goes_on_without_a_region_whose_uplink_was_behind() -> Verdict {
    let mut world = three_regions()?;
    claim_behind_a_backlog(&mut world)?;
    lose_the_region(world, |_| Ok(()))
}

#[test]
fn a_force_sells_nothing_twice_without_a_region_whose_uplink_was_behind() -> Verdict {
    let mut world = three_regions()?;
    claim_behind_a_backlog(&mut world)?;
    lose_the_region(world, restart_a_voter_and_force)
}

/// The leader answers the voter that starts, with a log that has the decision.
#[test]
fn a_starting_voter_takes_no_decision_ahead_of_its_causes() -> Verdict {
    let mut world = three_regions()?;
    claim_behind_a_backlog(&mut world)?;
    world.stop_server(SECOND, Duration::ZERO);
    world.run_for(ms(2000))?;
    lose_the_region(world, restart_a_voter_and_force)
}
