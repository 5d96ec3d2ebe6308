//! A voter that has no memory of an epoch may have lost its disk, or may never have been there.

use std::time::Duration;

use seamline_core::ServerId;
use seamline_server::{Order, SeamCondition};

use super::leads::gather;
use super::voters::{garble_a_start, seam};
use super::{all_but, catch_moment, ids, ms, one_site, show, stage};
use crate::dice::Dice;
use crate::oracle::Stock;
use crate::plan::{Plan, scope};
use crate::steps::{FOR_GOOD, audit, heal};
use crate::story::found;
use crate::violation::{Rule, Verdict};
use crate::world::World;

const FIRST: ServerId = ServerId(1);
const SECOND: ServerId = ServerId(2);
const LATECOMER: ServerId = ServerId(4);

fn plan(servers: u16) -> Plan {
    Plan { stock: vec![Stock::new(0, scope("north"), false, 4)], ..one_site(servers, 1) }
}

/// The fourth server dies as the site's seam is handed to it, and the other two decide without it.
fn miss_handover(world: &mut World) -> Verdict {
    let site = scope("north");
    gather(world)?;
    world.give_order(FIRST, &Order::Move(site, ids(&[1, 2, 4])));
    catch_moment(world, "the hosts change", |world| {
        show(world, FIRST).placement.topology.voters(site).contains(&LATECOMER)
    })?;
    world.cut_server_power(LATECOMER, FOR_GOOD);
    world.run_for(ms(10_000))?;
    assert!(show(world, FIRST).voters(site).contains(&LATECOMER), "the seam was not handed over");
    decide(world)
}

fn decide(world: &mut World) -> Verdict {
    world.with_app(0, |app| app.insist(0, 1))?;
    world.run_for(ms(2000))
}

fn require_led(world: &mut World) -> Verdict {
    world.run_for(ms(20_000))?;
    let is_led = show(world, FIRST).leader(scope("north")).is_some();
    Rule::Progress.require(is_led, || "only one disk is lost, and yet the seam waits".into())
}

fn require_stopped(world: &mut World) -> Verdict {
    world.run_for(ms(20_000))?;
    let is_stopped = seam(world, SECOND, scope("north")).condition == SeamCondition::Unfounded;
    Rule::NoOversell.require(is_stopped, || "one voter has answered for two lost disks".into())
}

/// The second loses its disk, or is put back to before the handover. The first may restart too.
#[cfg_attr(test, test)]
pub(crate) fn a_voter_that_missed_a_handover_and_one_lost_disk_stop_nothing() -> Verdict {
    for seed in 0..4 {
        let mut world = stage(plan(4), seed)?;
        let disk = if seed % 2 == 0 { Default::default() } else { world.snapshot(SECOND) };
        miss_handover(&mut world)?;
        world.replace_disk(SECOND, disk, Duration::ZERO);
        if seed >= 2 {
            world.cut_server_power(FIRST, Duration::ZERO);
        }
        world.run_for(ms(3000))?;
        world.mend_servers();
        require_led(&mut world)?;
        heal(&mut world)?;
        audit(&mut world, false)?;
    }
    Ok(())
}

/// A member has been away ever since the latecomer got its disk, so only the charter's name for its start speaks for that.
#[cfg_attr(test, test)]
pub(crate) fn a_latecomer_need_not_have_heard_from_every_member() -> Verdict {
    let mut world = stage(plan(5), 0)?;
    world.stop_server(ServerId(5), FOR_GOOD);
    world.replace_disk(LATECOMER, Default::default(), Duration::ZERO);
    world.run_for(ms(10_000))?;
    miss_handover(&mut world)?;
    world.replace_disk(SECOND, Default::default(), Duration::ZERO);
    world.stop_server(LATECOMER, Duration::ZERO);
    require_led(&mut world)
}

/// Nor is that name forgotten for tails that power cuts have garbled, and that a later start has synced.
#[cfg_attr(test, test)]
pub(crate) fn a_latecomer_whose_tails_were_garbled_is_not_a_lost_disk() -> Verdict {
    // It votes in the root too, or its log would have nothing to write in a lull.
    let mut plan = plan(5);
    plan.topology.scopes.insert(scope("root"), ids(&[1, 3, 4]));
    let mut world = stage(plan, 0)?;
    world.stop_server(ServerId(5), FOR_GOOD);
    world.replace_disk(LATECOMER, Default::default(), Duration::ZERO);
    world.run_for(ms(10_000))?;
    miss_handover(&mut world)?;
    world.links.divide(&all_but(&world, LATECOMER), &[LATECOMER], false, FOR_GOOD);
    // Each start begins a file, and old files go one at a tick.
    for _ in 0..10 {
        garble_a_start(&mut world, LATECOMER, 50)?;
    }
    // Long enough for a lull's record to say that all those are synced.
    world.run_for(ms(400))?;
    world.stop_server(LATECOMER, Duration::ZERO);
    world.replace_disk(SECOND, Default::default(), Duration::ZERO);
    world.links.rejoin();
    require_led(&mut world)
}

/// The latecomer has since joined, and decided with the second alone. Its old disk looks just as it did when it was late.
#[cfg_attr(test, test)]
pub(crate) fn an_old_disk_beside_an_empty_one_is_no_latecomer() -> Verdict {
    let mut world = stage(plan(4), 0)?;
    miss_handover(&mut world)?;
    let old_disk = world.snapshot(LATECOMER);
    heal(&mut world)?;
    world.stop_server(FIRST, FOR_GOOD);
    world.run_for(ms(5000))?;
    decide(&mut world)?;
    world.replace_disk(LATECOMER, old_disk, Duration::ZERO);
    world.replace_disk(SECOND, Default::default(), Duration::ZERO);
    world.mend_servers();
    require_stopped(&mut world)
}

/// The latecomer joins at a vouch while the first is dead, so the first never meets it.
#[cfg_attr(test, test)]
pub(crate) fn two_empty_disks_are_noticed_by_a_voter_that_has_met_only_one() -> Verdict {
    let (mut world, site) = (stage(plan(4), 0)?, scope("north"));
    miss_handover(&mut world)?;
    world.stop_server(FIRST, FOR_GOOD);
    world.stop_server(LATECOMER, Duration::ZERO);
    world.run_for(ms(10_000))?;
    let vouch = Order::Vouch(LATECOMER, show(&mut world, LATECOMER).present[&LATECOMER].start);
    crate::ousting::insist(&mut world, LATECOMER, &vouch, |overview| overview.leader(site).is_some())?;
    decide(&mut world)?;
    [SECOND, LATECOMER].into_iter().for_each(|it| world.replace_disk(it, Default::default(), Duration::ZERO));
    world.mend_servers();
    require_stopped(&mut world)
}

/// Each is told to found the cluster, runs alone, and is stopped.
#[cfg_attr(test, test)]
pub(crate) fn voters_that_were_all_stopped_before_they_met_found_their_seams() -> Verdict {
    let mut world = World::new(plan(3), Dice::new(0));
    for server in world.servers() {
        world.links.divide(&[server], &all_but(&world, server), false, FOR_GOOD);
    }
    world.run_for(ms(1000))?;
    world.servers().into_iter().for_each(|server| world.cut_server_power(server, FOR_GOOD));
    world.mend_servers();
    found(&mut world)
}
