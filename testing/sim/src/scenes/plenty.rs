//! With plenty of an item, no till may be left with nothing, and no sale may be declined.

use seamline_device::Need;

use super::{ids, machine, ms, stage};
use crate::oracle::Stock;
use crate::plan::{Plan, scope};
#[cfg(test)]
use crate::steps::FOR_GOOD;
use crate::steps::{audit, come_to_rest, heal};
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

/// Two tills are in the north, and one in the south.
const NEIGHBOUR: usize = 2;

fn held(world: &World, till: usize) -> u64 {
    let holdings = world.handhelds[till].run.iter().flat_map(|run| run.replica.holdings());
    holdings.map(|holding| holding.units.len()).sum()
}

/// The north's till is given most of what is left. Then its demand ends, and nobody else wants what the other till does.
fn stock_up_after(
    owner: &str,
    other: usize,
    begin: impl Fn(&mut World) -> Verdict,
    end: impl Fn(&mut World) -> Verdict,
) -> Verdict {
    let mut plan = Plan::calm(3);
    plan.stock = vec![Stock::new(0, scope(owner), false, 1000)];
    let mut world = stage(plan, 0)?;
    begin(&mut world)?;
    prepare(&mut world, other, 100)?;
    world.run_for(ms(40_000))?;
    end(&mut world)?;
    world.run_for(ms(100_000))?;
    let (kept, got) = (held(&world, NORTH), held(&world, other));
    Rule::Stocked.require(got >= 75, || {
        format!(
            "till {other} has {got} of the 100 that it wants of the {owner}'s item, while {kept} lie idle"
        )
    })?;
    heal(&mut world)?;
    audit(&mut world, false)
}

const RIVALS: [(&str, usize); 3] = [("north", NEIGHBOUR), ("root", NEIGHBOUR), ("root", SOUTH)];

#[cfg_attr(test, test)]
pub(crate) fn a_till_is_stocked_once_anothers_forecast_is_withdrawn() -> Verdict {
    RIVALS.into_iter().try_for_each(|(owner, other)| {
        stock_up_after(owner, other, |world| prepare(world, NORTH, 100_000), |world| prepare(world, NORTH, 0))
    })
}

/// The till that had them is left with all that it wants, so it has no need to ask again.
#[cfg_attr(test, test)]
pub(crate) fn a_till_is_stocked_once_anothers_large_orders_are_long_past() -> Verdict {
    RIVALS.into_iter().try_for_each(|(owner, other)| {
        stock_up_after(owner, other, sell_large_orders, |world| world.run_for(ms(300_000)))
    })
}

fn sell_large_orders(world: &mut World) -> Verdict {
    (0..2).try_for_each(|_| {
        world.with_app(NORTH, |app| app.insist(0, 200))?;
        world.run_for(ms(1500))
    })
}

/// It has then forgotten what it last told the seam, of its customers or of a forecast that it goes on to withdraw.
#[cfg_attr(test, test)]
pub(crate) fn a_till_is_stocked_although_the_one_whose_demand_has_lapsed_was_restarted() -> Verdict {
    let restart = |world: &mut World| {
        world.stop_device(NORTH, ms(1));
        world.run_for(ms(5000))?;
        prepare(world, NORTH, 0)?;
        world.run_for(ms(300_000))
    };
    RIVALS
        .into_iter()
        .try_for_each(|(owner, other)| stock_up_after(owner, other, sell_large_orders, restart))?;
    stock_up_after("north", NEIGHBOUR, |world| prepare(world, NORTH, 700), restart)
}

/// Six tills have had more and more customers, and two others have forecasts. Each demand that lapses moves some units.
#[test]
fn units_come_to_rest_once_every_demand_has_lapsed() -> Verdict {
    for owner in ["north", "root"] {
        let mut plan = Plan::calm(8);
        plan.stock = vec![Stock::new(0, scope(owner), false, 250)];
        if owner == "north" {
            plan.homes = vec![scope(owner); 8];
        }
        let mut world = stage(plan, 0)?;
        (6..8).try_for_each(|till| prepare(&mut world, till, 60))?;
        for round in 0..12 {
            for till in (0..6).filter(|till| round < 2 + 2 * till) {
                world.with_app(till, |app| app.insist(0, 3))?;
            }
            world.run_for(ms(1000))?;
        }
        let shares = |world: &World| Vec::from_iter((0..8).map(|till| held(world, till)));
        let (mut last, mut moved_s) = (shares(&world), 0);
        for passed_s in 1..=1800 {
            world.run_for(ms(1000))?;
            if std::mem::replace(&mut last, shares(&world)) != last {
                moved_s = passed_s;
            }
        }
        // Twelve customers fade in 624 s, and a till looks again within 300.
        Rule::Quiet.require(moved_s < 1050, || format!("units move {moved_s} s after the last sale"))?;
        Rule::Stocked
            .require(last[6..].iter().all(|&held| held >= 30), || format!("the tills end with {last:?}"))?;
        heal(&mut world)?;
        audit(&mut world, false)?;
    }
    Ok(())
}

/// The sale needs part of the south's slice, and the south is cut off for longer than a gathering lasts.
#[test]
fn a_pending_sale_waits_for_a_site_that_is_cut_off() -> Verdict {
    let mut world = stage_with_item("root")?;
    world.links.divide(&ids(&[1, 2, 3]), &ids(&[4, 5, 6]), false, FOR_GOOD);
    world.run_for(ms(3000))?;
    world.with_app(NORTH, |app| app.defer_needs(vec![Need::count(scope("root"), "item-0", 900)]))?;
    world.run_for(ms(15_000))?;
    heal(&mut world)?;
    audit(&mut world, false)?;
    Rule::Progress.require(world.oracle.sales.made.len() == 1, || "the sale was not made".into())
}

/// The south's hosts are heard, so only the item's seam knows that a reply is missing.
#[cfg_attr(test, test)]
pub(crate) fn a_pending_sale_waits_for_a_site_whose_seam_is_stuck() -> Verdict {
    let mut plan = Plan::calm(2);
    plan.topology.scopes.insert(scope("root"), ids(&[1, 2, 3]));
    plan.stock = vec![Stock::new(0, scope("root"), false, 1000)];
    let mut world = stage(plan, 0)?;
    let delay_south = |world: &mut World, delay| {
        ids(&[4, 5, 6]).into_iter().for_each(|server| machine(world, server).seam_sync_delay = delay);
    };
    delay_south(&mut world, ms(15_000));
    world.with_app(NORTH, |app| app.defer_needs(vec![Need::count(scope("root"), "item-0", 900)]))?;
    world.run_for(ms(12_000))?;
    Rule::Progress.require(world.oracle.sales.made.is_empty(), || "the south was not needed".into())?;
    delay_south(&mut world, ms(0));
    world.run_for(ms(20_000))?;
    heal(&mut world)?;
    audit(&mut world, false)?;
    Rule::Progress.require(world.oracle.sales.made.len() == 1, || "the sale was not made".into())
}

/// The gathering takes another till's stock, and that till stocks up again while the sale waits for the south.
#[test]
fn a_pending_sale_waits_for_a_site_that_is_cut_off_while_other_tills_stock_up() -> Verdict {
    let mut plan = Plan::calm(3);
    plan.stock = vec![Stock::new(0, scope("root"), false, 1000)];
    let mut world = stage(plan, 0)?;
    world.links.divide(&ids(&[1, 2, 3]), &ids(&[4, 5, 6]), false, FOR_GOOD);
    world.run_for(ms(3000))?;
    world.with_app(2, |app| app.forecast(0, 150))?;
    world.run_for(ms(3000))?;
    world.with_app(NORTH, |app| app.defer_needs(vec![Need::count(scope("root"), "item-0", 900)]))?;
    world.run_for(ms(15_000))?;
    heal(&mut world)?;
    audit(&mut world, false)?;
    Rule::Progress.require(world.oracle.sales.made.len() == 1, || "the sale was not made".into())
}

/// Each line needs a recall from slow tills, which stock up again while the sale pauses.
#[test]
fn a_pending_sale_ends_although_tills_stock_up_again_between_its_turns() -> Verdict {
    defer_beside_top_ups(Plan::calm(3).tuning.offer_interval)
}

#[test]
fn so_it_does_however_long_customers_go_first() -> Verdict {
    [400, 1000].map(ms).into_iter().try_for_each(defer_beside_top_ups)
}

#[cfg(test)]
fn defer_beside_top_ups(offer_interval: std::time::Duration) -> Verdict {
    for (lines, delay_ms) in [(2, 400), (3, 150), (5, 400)] {
        let mut plan = Plan { device_delay: ms(delay_ms), ..Plan::calm(3) };
        plan.tuning.offer_interval = offer_interval;
        plan.stock = (0..lines).map(|item| Stock::new(item, scope("north"), false, 8)).collect();
        let needs = plan.stock.iter().map(|stock| Need::count(stock.scope, &stock.item, 8)).collect();
        let mut world = stage(plan, 0)?;
        for till in 0..3 {
            (0..lines).try_for_each(|item| world.with_app(till, |app| app.forecast(item, 3)))?;
        }
        world.run_for(ms(3000))?;
        world.with_app(NORTH, |app| app.defer_needs(needs))?;
        world.run_for(ms(120_000))?;
        Rule::Progress.require(world.oracle.sales.made.len() == 1, || {
            format!("a sale of {lines} lines is not made after two minutes, with links of {delay_ms} ms")
        })?;
    }
    Ok(())
}
