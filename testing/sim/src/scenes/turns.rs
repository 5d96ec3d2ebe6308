//! What a claim and its sale wait for inside a server, and what they pass.

use std::time::Duration;

use seamline_core::{ServerId, Shape};
use seamline_server::Counters;

use super::leads::gather;
use super::{catch_moment, machine, ms, one_site, put, server_of, stage};
use crate::oracle::Stock;
use crate::plan::{Plan, scope};
use crate::violation::{Rule, Verdict};
use crate::world::World;

const LEADER: ServerId = ServerId(1);
const TILL: usize = 0;
const GATE: usize = 1;
const OTHER_TILL: usize = 2;

/// It has seats, so that no till stocks up on it.
fn one_item(devices: usize) -> Plan {
    Plan { stock: vec![Stock::new(0, scope("north"), true, 100)], ..one_site(3, devices) }
}

fn counters(world: &World) -> Counters {
    world.hosts[&LEADER].status(world.now).expect("the leader is running").counters
}

fn has_receipts(world: &mut World) -> bool {
    world.handhelds[TILL].status(world.now).is_some_and(|status| status.unreceived_groups == 0)
}

fn time_to_receipt(world: &mut World) -> Verdict<Duration> {
    let sold_at = world.now;
    catch_moment(world, "the sale has a receipt", has_receipts).map(|()| world.now - sold_at)
}

fn is_at_gate(world: &World, key: &str) -> bool {
    let view = world.handhelds[GATE].run.as_ref().expect("the gate is running").replica.view();
    view.entry(scope("north"), key).is_ok_and(|entry| entry.is_some())
}

/// The grant's batch has only just been sealed, and the gate has only just had a cut.
#[cfg_attr(test, test)]
pub(crate) fn a_sale_that_has_claimed_is_hurried_to_the_gates() -> Verdict {
    let mut plan = one_item(3);
    plan.tuning.seal_interval = ms(250);
    plan.tuning.cut_interval = ms(1000);
    let mut world = stage(plan, 0)?;
    let list = Shape::new(scope("north"), "");
    world.with_app(GATE, |app| Ok(app.run.replica.watch(list, Duration::ZERO)))?.expect("a gate may watch");
    gather(&mut world)?;
    world.run_for(ms(3000))?;
    put(&mut world, TILL, "first", 10)?;
    catch_moment(&mut world, "the gate has the first note", |world| is_at_gate(world, "first"))?;
    let cut_at = world.now;

    world.with_app(TILL, |app| app.insist(0, 1))?;
    // This comes between the grant and the sale, and so shares the sale's batch.
    world.run_for(ms(10))?;
    put(&mut world, OTHER_TILL, "second", 10)?;
    catch_moment(&mut world, "the customer is served", |world| !has_receipts(world))?;
    let to_receipt = time_to_receipt(&mut world)?;
    catch_moment(&mut world, "the gate has the next cut", |world| is_at_gate(world, "second"))?;
    let between_cuts = world.now - cut_at;
    Rule::Progress.require(to_receipt <= ms(100) && between_cuts <= ms(600), || {
        format!("the receipt took {to_receipt:?}, and the next cut {between_cuts:?}")
    })
}

/// Its shell has told it of two seconds in which it was in a turn for nine tenths of the time.
#[cfg_attr(test, test)]
pub(crate) fn a_busy_store_hurries_no_sale() -> Verdict {
    let mut plan = one_item(1);
    plan.tuning.seal_interval = ms(250);
    let mut world = stage(plan, 0)?;
    gather(&mut world)?;
    for _ in 0..400 {
        let host = world.hosts.get_mut(&LEADER).and_then(|host| host.server.as_mut());
        host.expect("the leader is running").note_store_turn(Duration::from_micros(4500));
        world.run_for(ms(5))?;
    }
    world.with_app(TILL, |app| app.insist(0, 1))?;
    catch_moment(&mut world, "the customer is served", |world| !has_receipts(world))?;
    let wait = time_to_receipt(&mut world)?;
    Rule::Quiet.require(wait >= ms(150), || format!("the sale had its receipt after {wait:?}"))
}

/// Its store stands still while a neighbour takes in 600 kB, and a customer claims.
#[cfg_attr(test, test)]
pub(crate) fn a_store_that_is_behind_decides_first_and_merges_in_slices() -> Verdict {
    let mut world = stage(one_item(11), 0)?;
    gather(&mut world)?;
    for device in 1..=10 {
        world.handhelds[device].confined_to = Some(ServerId(2));
        world.take_offline(device, world.now);
    }
    let have_moved = |world: &mut World| (1..=10).all(|device| server_of(world, device) == Some(ServerId(2)));
    catch_moment(&mut world, "the others are at a neighbour", have_moved)?;
    world.run_for(ms(1000))?;

    world.block_store(LEADER, world.now + ms(400));
    machine(&mut world, LEADER).slowness = 20;
    let before = counters(&world);
    world.with_app(TILL, |app| app.insist(0, 1))?;
    for step in 0..60 {
        (1..=10).try_for_each(|device| put(&mut world, device, &format!("{device}/{step}"), 1000))?;
        world.run_for(ms(5))?;
    }
    catch_moment(&mut world, "it decides", |world| counters(world).seam_entries > before.seam_entries)?;
    let mut merged = counters(&world).applied_groups;
    Rule::Progress.require(merged == before.applied_groups, || "it merged before it decided".into())?;

    let mut largest_step = 0;
    catch_moment(&mut world, "it has merged all", |world| {
        let earlier = std::mem::replace(&mut merged, counters(world).applied_groups);
        largest_step = largest_step.max(merged - earlier);
        merged >= before.applied_groups + 600
    })?;
    Rule::Progress.require(largest_step <= 150, || format!("one step had {largest_step} groups"))
}
