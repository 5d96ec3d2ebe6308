//! With plenty of an item, no till may be left with nothing, and no sale may be declined.

use seamline_device::Need;

use super::{ids, ms, stage};
use crate::oracle::Stock;
use crate::plan::{Plan, scope};
use crate::steps::{FOR_GOOD, audit, come_to_rest, heal};
use crate::story::require_stocked;
use crate::violation::{Rule, Verdict};
use crate::world::World;

/// The devices of a calm plan.
const NORTH: usize = 0;
const SOUTH: usize = 1;

fn stage_with_item(owner: &str) -> Verdict<World> {
    let mut plan = Plan::calm(2);
    plan.stock = vec![Stock::new(0, scope(owner), false, 1000)];
    stage(plan, 0)
}

fn prepare(world: &mut World, till: usize, count: u64) -> Verdict {
    world.with_app(till, |app| app.forecast(0, count))?;
    come_to_rest(world)
}

/// One customer in the south buys every unit, and is refunded.
fn sell_all_and_refund(world: &mut World) -> Verdict {
    let sale = world.oracle.sales.made.len();
    // A far till may be too slow for the first try's recall.
    for _ in 0..2 {
        if world.oracle.sales.made.len() == sale {
            world.with_app(SOUTH, |app| app.insist(0, 1000))?;
            world.run_for(ms(600))?;
        }
    }
    Rule::NoLeak.require(world.oracle.sales.made.len() > sale, || "the large order was refused".into())?;
    world.with_app(SOUTH, |app| app.refund_sale(sale))?;
    world.with_app(SOUTH, |app| app.end_shift())?;
    come_to_rest(world)
}

#[cfg_attr(test, test)]
pub(crate) fn a_till_is_stocked_again_after_a_recall() -> Verdict {
    let mut world = stage_with_item("north")?;
    prepare(&mut world, NORTH, 10)?;
    sell_all_and_refund(&mut world)?;
    require_stocked(&mut world)?;
    heal(&mut world)?;
    audit(&mut world, false)
}

/// The north's till is very eager at first, so that nearly every unit is dealt to its site and given back.
#[cfg_attr(test, test)]
pub(crate) fn a_till_is_stocked_with_units_that_its_site_has_given_back() -> Verdict {
    let mut world = stage_with_item("root")?;
    for _ in 0..4 {
        prepare(&mut world, NORTH, 5000)?;
        world.run_for(ms(10_000))?;
        world.with_app(NORTH, |app| app.end_shift())?;
        come_to_rest(&mut world)?;
        sell_all_and_refund(&mut world)?;
    }
    prepare(&mut world, NORTH, 10)?;
    require_stocked(&mut world)?;
    heal(&mut world)?;
    audit(&mut world, false)
}

/// The sale needs part of the south's slice, and the south is cut off for longer than a gathering lasts.
#[cfg_attr(test, test)]
pub(crate) fn a_pending_sale_waits_for_a_site_that_is_cut_off() -> Verdict {
    let mut world = stage_with_item("root")?;
    world.links.divide(&ids(&[1, 2, 3]), &ids(&[4, 5, 6]), false, FOR_GOOD);
    world.run_for(ms(3000))?;
    world.with_app(NORTH, |app| app.defer_needs(vec![Need::count(scope("root"), "item-0", 900)]))?;
    world.run_for(ms(15_000))?;
    heal(&mut world)?;
    audit(&mut world, false)?;
    Rule::Progress.require(world.oracle.sales.made.len() == 1, || "the sale was not made".into())
}
