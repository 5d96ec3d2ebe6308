//! An item is restocked while a customer's server still takes it to be sold out. The oracle judges each refusal.

use std::time::Duration;

use seamline_core::ServerId;
use seamline_core::rights::Refusal;

use super::{catch_moment, ids, machine, ms, show, stage};
use crate::machine::SlowLink;
use crate::oracle::Stock;
use crate::plan::{Plan, STOCK_SCOPES, scope};
use crate::steps::{FOR_GOOD, audit, come_to_rest, heal};
use crate::violation::{Rule, Verdict};
use crate::world::World;

/// The customer's till is in the north, and the operator in the south. The item's seam has these voters.
pub(super) fn sold_out(voters: &[u16]) -> Verdict<World> {
    sold_out_in(Plan::calm(2), voters)
}

fn sold_out_in(mut plan: Plan, voters: &[u16]) -> Verdict<World> {
    plan.topology.scopes.insert(scope("root"), ids(voters));
    plan.stock = vec![Stock::new(0, scope("root"), false, 1)];
    let mut world = stage(plan, 0)?;
    world.run_for(ms(10_000))?;
    assert_eq!(ask(&mut world)?, Ok(()));
    come_to_rest(&mut world)?;
    Ok(world)
}

pub(super) fn ask(world: &mut World) -> Verdict<Result<(), Refusal>> {
    ask_for(world, 0)
}

fn ask_for(world: &mut World, item: usize) -> Verdict<Result<(), Refusal>> {
    world.with_app(0, |app| app.insist(item, 1))?;
    await_answer(world)
}

fn await_answer(world: &mut World) -> Verdict<Result<(), Refusal>> {
    let answer = |world: &World| world.handhelds[0].run.as_ref().and_then(|run| run.insistent?.1);
    catch_moment(world, "the customer is answered", |world| answer(world).is_some())?;
    Ok(answer(world).expect("it has just come"))
}

/// Returns as soon as the operator is answered.
fn restock(world: &mut World) -> Verdict {
    world.with_app(1, |app| app.replenish(0))?;
    catch_moment(world, "the item is restocked", |world| world.oracle.sales.stock[0].surely_gained() > 0)
}

/// The leader is held up while it is replaced, and the north cannot hear of that. The claim is waiting when it goes on, or comes just after.
#[cfg_attr(test, test)]
pub(crate) fn nobody_hears_sold_out_from_a_leader_that_has_been_replaced() -> Verdict {
    // Until the till's server has heard a voter again, it may refuse claims itself.
    [ms(7900), ms(8400)].into_iter().try_for_each(ask_a_replaced_leader)?;
    (7800..8300).step_by(100).map(ms).try_for_each(ask_while_the_census_stands)
}

/// The same through another server, which hears the south until just before the new stock.
fn ask_while_the_census_stands(asked_after: Duration) -> Verdict {
    let (mut world, old) = (sold_out(&[1, 4, 5])?, ServerId(1));
    for (device, server) in [(0, 2), (1, 6)] {
        world.handhelds[device].confined_to = Some(ServerId(server));
        world.take_offline(device, world.now);
    }
    world.run_for(ms(3000))?;
    catch_moment(&mut world, "the north has the lead", |world| {
        show(world, old).leader(scope("root")) == Some(old)
    })?;
    world.links.divide(&[old], &ids(&[2, 3, 4, 5, 6]), false, FOR_GOOD);
    let began = world.now;
    machine(&mut world, old).paused_until = began + ms(8000);
    world.run_for(ms(7500))?;
    world.links.rejoin();
    world.links.divide(&ids(&[1, 2, 3]), &ids(&[4, 5, 6]), false, FOR_GOOD);
    restock(&mut world)?;
    world.run_for((began + asked_after).saturating_sub(world.now))?;
    ask(&mut world).map(drop)?;
    heal(&mut world)?;
    audit(&mut world, false)
}

/// The leader goes on after 8 s.
fn ask_a_replaced_leader(asked_after: Duration) -> Verdict {
    // A site that is mostly silent would end "sold out" by itself.
    let mut plan = Plan::calm(2);
    plan.topology.scopes.insert(scope("south"), ids(&[6, 2, 3]));
    let (mut world, old) = (sold_out_in(plan, &[1, 4, 5])?, ServerId(1));
    world.handhelds[1].confined_to = Some(ServerId(6));
    world.take_offline(1, world.now);
    world.run_for(ms(3000))?;
    catch_moment(&mut world, "the north has the lead", |world| {
        show(world, old).leader(scope("root")) == Some(old)
    })?;
    world.links.divide(&ids(&[1, 2, 3]), &ids(&[4, 5, 6]), false, FOR_GOOD);
    let (until, asked_at) = (world.now + ms(8000), world.now + asked_after);
    machine(&mut world, old).paused_until = until;
    restock(&mut world)?;
    assert!(world.now + ms(100) < until, "the leader is replaced while it is held up");
    world.run_for(asked_at - world.now)?;
    ask(&mut world).map(drop)?;
    heal(&mut world)?;
    audit(&mut world, false)
}

/// The leader's news takes long to reach the till's server.
#[cfg_attr(test, test)]
pub(crate) fn nobody_hears_sold_out_from_a_router_that_is_behind() -> Verdict {
    let mut world = sold_out(&[4, 5, 6])?;
    assert_eq!(ask(&mut world)?, Err(Refusal::SoldOut));
    world.run_for(ms(500))?;
    for server in ids(&[1, 2, 3]) {
        machine(&mut world, server).slow_link =
            SlowLink { until: FOR_GOOD, round_trip: ms(400), lost_percent: 0 };
    }
    restock(&mut world)?;
    assert_eq!(ask(&mut world)?, Ok(()));
    heal(&mut world)?;
    audit(&mut world, false)
}

/// So it sends the claim to the root, which only lists the item.
#[cfg_attr(test, test)]
pub(crate) fn a_new_item_sells_although_the_tills_server_has_yet_to_hear_of_its_keeper() -> Verdict {
    // Only over quick links is the claim sure to reach the root while the listing is held back.
    [ms(0), ms(400)].into_iter().try_for_each(sell_ahead_of_the_listing)
}

fn sell_ahead_of_the_listing(round_trip: Duration) -> Verdict {
    let (mut plan, keeper) = (Plan::calm(2), scope(STOCK_SCOPES[0]));
    plan.topology.scopes.insert(scope("root"), ids(&[4, 5, 6]));
    plan.topology.scopes.insert(keeper, ids(&[4, 5, 6]));
    plan.topology.stock_scopes.insert(keeper);
    plan.stock = vec![Stock::new(0, scope("root"), false, 1)];
    let mut world = stage(plan, 0)?;
    world.run_for(ms(10_000))?;
    for server in ids(&[1, 2, 3]) {
        machine(&mut world, server).slow_link = SlowLink { until: FOR_GOOD, round_trip, lost_percent: 0 };
    }
    // The listing is held back until the claim has reached the till's server.
    let northward = [4, 5, 6].map(|from| [1, 2, 3].map(|to| (ServerId(from), ServerId(to)))).concat();
    northward.iter().for_each(|&(from, to)| world.links.hold(from, to));
    world.oracle.sales.stock.push(Stock::new(1, scope("root"), false, 1));
    world.with_app(1, |app| app.create_item(1))?;
    catch_moment(&mut world, "the item is created", |world| {
        world.handhelds[1].run.as_ref().is_some_and(|run| !run.is_waiting())
    })?;
    world.with_app(0, |app| app.insist(1, 1))?;
    world.run_for(ms(300))?;
    for (from, to) in northward {
        for message in world.links.take_held(from, to) {
            world.deliver_to_peer(from, to, message);
        }
    }
    let answer = await_answer(&mut world)?;
    Rule::TrueRefusal
        .require(answer.is_ok(), || format!("a customer with time to spare hears {answer:?}"))?;
    heal(&mut world)?;
    audit(&mut world, false)
}

/// K79 in the known issues.
#[test]
#[should_panic(expected = "a customer for a new item hears")]
fn a_new_item_sells_within_four_seconds_although_round_trips_take_900_ms() {
    let (mut plan, keeper) = (Plan::calm(2), scope(STOCK_SCOPES[0]));
    plan.topology.scopes.insert(scope("root"), ids(&[4, 5, 6]));
    plan.topology.scopes.insert(keeper, ids(&[4, 5, 6]));
    plan.topology.stock_scopes.insert(keeper);
    plan.stock = vec![Stock::new(0, scope("root"), false, 1)];
    let mut world = stage(plan, 0).unwrap();
    world.run_for(ms(10_000)).unwrap();
    for server in ids(&[1, 2, 3]) {
        machine(&mut world, server).slow_link =
            SlowLink { until: FOR_GOOD, round_trip: ms(900), lost_percent: 0 };
    }
    let mut answers = Vec::new();
    for (item, age) in [(1, ms(0)), (2, ms(20_000))] {
        world.oracle.sales.stock.push(Stock::new(item, scope("root"), false, 1));
        world.with_app(1, |app| app.create_item(item)).unwrap();
        let is_created =
            |world: &mut World| world.handhelds[1].run.as_ref().is_some_and(|run| !run.is_waiting());
        catch_moment(&mut world, "the item is created", is_created).unwrap();
        world.run_for(age).unwrap();
        answers.push(ask_for(&mut world, item).unwrap());
    }
    assert_eq!(answers[1], Ok(()), "the links are too slow for an older item too");
    assert!(answers[0].is_ok(), "a customer for a new item hears {:?}", answers[0]);
}

/// What a customer at the old voters hears. The rest of the cluster has forced the seam and restocked the item, or has died.
#[cfg(test)]
fn ask_old_voters(mut world: World, old: &[u16], is_forced: bool) -> Verdict<Result<(), Refusal>> {
    let rest = Vec::from_iter(world.servers().into_iter().filter(|server| !old.contains(&server.0)));
    world.links.divide(&ids(old), &rest, false, FOR_GOOD);
    world.handhelds[0].confined_to = Some(ServerId(1));
    world.take_offline(0, world.now);
    if is_forced {
        world.oracle.sales.forcings.usurped_root = Some(scope("root"));
        world.oracle.sales.forcings.is_split = true;
        crate::usurping::force(&mut world, scope("root"), ServerId(4))?;
        world.run_for(ms(10_000))?;
        restock(&mut world)?;
    } else {
        rest.into_iter().for_each(|server| world.stop_server(server, FOR_GOOD));
        world.run_for(ms(10_000))?;
    }
    ask(&mut world)
}

#[test]
fn the_old_voters_of_a_forced_seam_do_not_say_sold_out_while_they_are_cut_off() {
    let answer = ask_old_voters(sold_out(&[1, 2, 4]).unwrap(), &[1, 2], true).unwrap();
    assert_eq!(answer, Err(Refusal::NoneNow));
}

/// They see just the same as in the last scene.
#[test]
fn nor_do_two_voters_whose_silent_peers_could_have_forced_them_out() {
    let answer = ask_old_voters(sold_out(&[1, 2, 4]).unwrap(), &[1, 2], false).unwrap();
    assert_eq!(answer, Err(Refusal::NoneNow));
}

/// So it would not be enough to ask every voter.
#[test]
fn nor_do_all_three_old_voters_if_the_root_is_forced_without_them() {
    let mut plan = Plan::calm(2);
    plan.topology.servers.insert(ServerId(7), plan.topology.servers[&ServerId(6)].clone());
    let answer = ask_old_voters(sold_out_in(plan, &[1, 2, 3]).unwrap(), &[1, 2, 3], true).unwrap();
    assert_eq!(answer, Err(Refusal::NoneNow));
}

#[test]
fn two_voters_say_sold_out_while_only_the_third_is_dead() {
    let answer = ask_old_voters(sold_out(&[1, 2, 4]).unwrap(), &[1, 2, 3, 5, 6], false).unwrap();
    assert_eq!(answer, Err(Refusal::SoldOut));
}

#[test]
fn but_not_while_two_are_dead_that_may_have_a_refund() {
    for living in [&[1, 2, 5, 6][..], &[1, 2, 3]] {
        let answer = ask_old_voters(sold_out(&[1, 2, 4]).unwrap(), living, false).unwrap();
        assert_eq!(answer, Err(Refusal::NoneNow));
    }
}

/// Server 6 changes sides while its last report still counts for the force. So the old voters miss no majority.
#[cfg_attr(test, test)]
pub(crate) fn old_voters_do_not_say_sold_out_if_a_force_loses_its_majority_at_once() -> Verdict {
    let (mut plan, north) = (Plan::calm(2), scope("north"));
    // A site that is mostly silent would end "sold out" by itself.
    plan.topology.scopes.insert(scope("south"), ids(&[1, 2, 6]));
    plan.homes = vec![north; 2];
    plan.stock = vec![Stock::new(0, north, false, 1)];
    let mut world = stage(plan, 0)?;
    world.run_for(ms(10_000))?;
    assert_eq!(ask(&mut world)?, Ok(()));
    come_to_rest(&mut world)?;
    for (device, server) in [(0, 1), (1, 3)] {
        world.handhelds[device].confined_to = Some(ServerId(server));
        world.take_offline(device, world.now);
    }
    world.links.divide(&ids(&[1, 2]), &ids(&[3, 4, 5, 6]), false, FOR_GOOD);
    world.run_for(ms(10_000))?;

    world.links.rejoin();
    world.links.divide(&ids(&[1, 2, 6]), &ids(&[3, 4, 5]), false, FOR_GOOD);
    crate::usurping::force(&mut world, north, ServerId(3))?;
    world.run_for(ms(10_000))?;
    world.with_app(1, |app| app.replenish(0))?;
    let is_restocked = |world: &mut World| world.oracle.sales.stock[0].surely_gained() > 0;
    let require_truth = |world: &mut World| {
        let (was_restocked, answer) = (is_restocked(world), ask(world)?);
        let is_false = was_restocked && answer == Err(Refusal::SoldOut);
        Rule::TrueRefusal.require(!is_false, || "the old voters say sold out of new stock".to_owned())
    };
    world.run_for(ms(10_000))?;
    require_truth(&mut world)?;

    // The force has its majority back.
    world.links.rejoin();
    world.links.divide(&ids(&[1, 2]), &ids(&[3, 4, 5, 6]), false, FOR_GOOD);
    catch_moment(&mut world, "the item is restocked", is_restocked)?;
    assert_eq!(ask(&mut world)?, Err(Refusal::NoneNow));
    Ok(())
}
