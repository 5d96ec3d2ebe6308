//! A till is put away once its shift has ended, so no right may be on its way to it then.

use std::time::Duration;

use seamline_core::ServerId;

use super::{catch_moment, machine, ms, stage};
use crate::oracle::Stock;
use crate::parting::retire;
use crate::plan::{Plan, STOCK_SCOPES, scope};
use crate::steps::{FOR_GOOD, audit, heal};
use crate::violation::{Rule, Verdict};
use crate::world::{Fate, World};

#[cfg_attr(test, test)]
pub(crate) fn a_shift_ends_with_what_the_last_run_claimed_at_another_site() -> Verdict {
    end_shift_after_a_power_cut(northern_till_and_southern_item()?, false)
}

#[cfg_attr(test, test)]
pub(crate) fn a_shift_ends_with_what_was_claimed_just_before_a_power_cut() -> Verdict {
    end_shift_after_a_power_cut(northern_till_and_southern_item()?, true)
}

#[cfg_attr(test, test)]
pub(crate) fn a_shift_ends_with_what_the_last_run_claimed_at_a_stock_scope() -> Verdict {
    end_shift_after_a_power_cut(northern_till_and_southern_keeper()?, false)
}

/// The keeper is slow for long enough that the till asks who the keeper is.
#[cfg_attr(test, test)]
pub(crate) fn a_shift_waits_for_the_keeper_of_what_was_claimed() -> Verdict {
    let mut world = northern_till_and_southern_keeper()?;
    let back_at = world.now + ms(2500);
    stall_south(&mut world, ms(2500));
    world.with_app(0, |app| app.hold_one(0))?;
    world.run_for(ms(19))?;
    end_shift(&mut world)?;
    let is_keeper_back = world.now >= back_at;
    Rule::NoLeak.require(is_keeper_back, || "the shift ended with a claim at a silent keeper".into())?;
    put_away(&mut world)
}

#[test]
fn a_shift_with_no_claims_does_without_a_silent_stock_scope() -> Verdict {
    let mut world = northern_till_and_southern_keeper()?;
    stall_south(&mut world, FOR_GOOD);
    end_shift(&mut world)
}

#[cfg_attr(test, test)]
pub(crate) fn a_site_is_not_awaited_again_once_it_has_cancelled() -> Verdict {
    let mut world = northern_till_and_southern_item()?;
    world.with_app(0, |app| app.hold_one(0))?;
    heal(&mut world)?;
    let holds = world.with_app(0, |app| Ok(!app.run.replica.holdings().is_empty()))?;
    Rule::Progress.require(holds, || "the claim was held back for good".into())?;
    world.with_app(0, |app| app.end_shift())?;
    heal(&mut world)?;
    stall_south(&mut world, FOR_GOOD);
    world.stop_device(0, Duration::ZERO);
    end_shift(&mut world)
}

/// A northern till asks for a southern item, and loses power while the south is slow to answer.
fn end_shift_after_a_power_cut(mut world: World, has_slow_disk: bool) -> Verdict {
    stall_south(&mut world, ms(1200));
    // A slow sync takes at least 20 ms, and a message to the server at most 15.
    world.handhelds[0].machine.slow_until = if has_slow_disk { world.now + ms(19) } else { Duration::ZERO };
    world.with_app(0, |app| app.hold_one(0))?;
    world.run_for(ms(19))?;
    world.stop_device(0, Duration::ZERO);
    let memory = &mut world.handhelds[0].memory;
    memory.disk.borrow_mut().lose_unsynced();
    memory.lose_power(&mut world.dice);
    end_shift(&mut world)?;
    put_away(&mut world)
}

fn put_away(world: &mut World) -> Verdict {
    let holder = world.handhelds[0].answerable_holder().expect("the app is running");
    retire(world, 0);
    world.handhelds[0].fate = Fate::PutAway(holder);
    world.run_for(ms(5000))?;
    heal(world)?;
    audit(world, true)
}

/// The root's item is too scarce to be dealt out.
fn northern_till_and_southern_keeper() -> Verdict<World> {
    let (mut plan, keeper) = (Plan::calm(1), scope(STOCK_SCOPES[0]));
    plan.topology.scopes.insert(keeper, [4, 5, 6].map(ServerId).into());
    plan.topology.stock_scopes.insert(keeper);
    plan.stock = vec![Stock::new(0, plan.topology.root, false, 3)];
    stage(plan, 0)
}

fn northern_till_and_southern_item() -> Verdict<World> {
    stage(Plan { stock: vec![Stock::new(0, scope("south"), false, 100)], ..Plan::calm(1) }, 0)
}

/// Two of its three voters, which vote nowhere else.
fn stall_south(world: &mut World, time: Duration) {
    let until = world.now + time;
    [5, 6].into_iter().for_each(|id| machine(world, ServerId(id)).paused_until = until);
}

fn end_shift(world: &mut World) -> Verdict {
    catch_moment(world, "the app starts", |world| world.handhelds[0].run.is_some())?;
    world.with_app(0, |app| app.end_shift())?;
    catch_moment(world, "the shift has ended", |world| {
        let till = &world.handhelds[0];
        till.status(world.now).is_some_and(|status| status.is_synced())
            && till.run.as_ref().is_some_and(|run| !run.is_waiting())
    })
}
