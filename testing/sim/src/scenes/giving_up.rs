//! North's region is lost with its last sales, and an operator gives it up.

use seamline_core::{ServerId, Shape, Units};
use seamline_device::{Error, Status};
use seamline_server::{Absence, RollStage};
#[cfg(test)]
use seamline_server::{Order, Ruling};

use super::far_hosts::three_regions;
use super::outboxes::{go_online, require_sold, sell, until_received};
use super::{catch_moment, edit, ids, ms, stage};
use crate::abandonment::{FIRST, absent, give_the_flag, give_the_order, lose_the_region};
use crate::oracle::{Bucket, Stock};
use crate::plan::{Plan, STOCK_SCOPES, scope};
use crate::steps::{FOR_GOOD, finish_changes, heal};
use crate::story::rows_of_scopes;
use crate::violation::{Rule, Verdict};
use crate::world::World;

const FAR_HOST: ServerId = ServerId(4);
const TILL: usize = 0;
const OTHER: usize = 1;

fn enrolled(plan: Plan) -> Verdict<World> {
    let mut world = stage(Plan { steward: FAR_HOST, ..plan }, 0)?;
    world.enrol_all().map(|()| world)
}

fn cut_off(world: &mut World) {
    world.links.divide(&ids(&[1, 2, 3]), &ids(&[4, 5, 6, 7, 8, 9]), false, FOR_GOOD);
}

/// Of the till's 30 sales, ten are everywhere, ten were only in the region and have left its outbox, and ten are parked.
fn lose_ten_sales(world: &mut World) -> Verdict {
    sell(world, 0..10, 20)?;
    world.run_for(ms(2000))?;
    cut_off(world);
    sell(world, 10..20, 20)?;
    world.run_for(ms(600))?;
    assert!(world.handhelds[TILL].status(world.now).is_some_and(|it| it.is_synced()));
    lose_the_region(world, FIRST);
    sell(world, 20..30, 20)?;
    until_received(world)
}

fn stage_of(world: &mut World) -> Option<RollStage> {
    world.lost_region_at(FAR_HOST).filter(|lost| lost.number() > 0).map(|lost| lost.stage())
}

fn require_absent(world: &mut World, due: &[(usize, Absence)]) -> Verdict {
    world.run_for(ms(30_000))?;
    let absent = absent(world);
    Rule::Alarm.require(absent == due, || format!("{absent:?} are waited for, and not {due:?}"))
}

/// It dies as soon as it is off the list.
#[cfg_attr(test, test)]
pub(crate) fn a_till_that_is_heard_has_parked_all_that_its_region_lost() -> Verdict {
    let mut world = enrolled(three_regions(2))?;
    lose_ten_sales(&mut world)?;
    world.take_offline(TILL, FOR_GOOD);
    give_the_order(&mut world, FIRST)?;
    require_absent(&mut world, &[(TILL, Absence::Silent)])?;
    sell(&mut world, 30..3000, 2000)?;
    go_online(&mut world);
    catch_moment(&mut world, "the till is known to be at work", |world| {
        absent(world).iter().all(|&(_, absence)| absence == Absence::Delivering)
    })?;
    catch_moment(&mut world, "the till is heard", |world| absent(world).is_empty())?;
    world.wipe_device(TILL, FOR_GOOD);
    finish_changes(&mut world)?;
    heal(&mut world)?;
    assert_eq!(world.plan.topology.voters(scope("north")), ids(&[4, 5, 6]));
    require_sold(&mut world, 3000)
}

/// The first till's backlog prolongs the pause. The other sells through the host that merges, at each moment around that at
/// which its earlier sale is done with, and is destroyed at its receipt.
#[cfg_attr(test, test)]
pub(crate) fn a_sale_that_is_parked_during_the_pause_outlives_its_till() -> Verdict {
    const LATECOMER: usize = 2;
    let sell_one = |world: &mut World| {
        world.with_app(OTHER, |app| {
            let outcome = app.run.replica.commit::<_, Error>(app.now, |tx| tx.add(scope("north"), "sold", 1));
            outcome.map(drop).map_err(|error| Rule::NeverRefused.broken(error.to_string()))
        })
    };
    let until = |world: &mut World, device: usize, what: &str, is_so: fn(&Status) -> bool| {
        catch_moment(world, what, |world| {
            world.handhelds[device].status(world.now).is_some_and(|it| is_so(&it))
        })
    };
    let sweep = |first, step, has_slow_syncs| (first..300).step_by(step).map(move |it| (it, has_slow_syncs));
    for (delay_ms, has_slow_syncs) in sweep(100, 20, true).chain(sweep(200, 10, false)) {
        let mut world = enrolled(three_regions(3))?;
        world.take_offline(LATECOMER, FOR_GOOD);
        cut_off(&mut world);
        sell_one(&mut world)?;
        sell(&mut world, 0..2000, 20)?;
        until(&mut world, TILL, "the backlog is in the region", Status::is_synced)?;
        until(&mut world, OTHER, "the first sale is in the region", Status::is_synced)?;
        lose_the_region(&mut world, FIRST);
        give_the_order(&mut world, FIRST)?;
        world.handhelds[OTHER].confined_to = Some(FAR_HOST);
        require_absent(&mut world, &[(LATECOMER, Absence::Silent)])?;
        // The sale must be on its way to the disks at the courier's tick.
        if has_slow_syncs {
            world.plan.sync_time = ms(30);
        }
        world.handhelds[LATECOMER].offline_until = world.now;
        catch_moment(&mut world, "the pause begins", |world| stage_of(world) == Some(RollStage::Merging))?;
        world.run_for(ms(delay_ms))?;
        sell_one(&mut world)?;
        world.run_for(ms(1))?;
        until(&mut world, OTHER, "the second sale has its receipt", |status| status.unreceived_groups == 0)?;
        world.wipe_device(OTHER, FOR_GOOD);
        finish_changes(&mut world)?;
        heal(&mut world)?;
        require_sold(&mut world, 2002)?;
    }
    Ok(())
}

#[test]
fn a_till_that_calls_after_the_flag_starts_over_alone() -> Verdict {
    let mut world = enrolled(three_regions(2))?;
    lose_ten_sales(&mut world)?;
    world.take_offline(TILL, FOR_GOOD);
    give_the_order(&mut world, FIRST)?;
    give_the_flag(&mut world)?;
    world.run_for(ms(20_000))?;
    require_sold(&mut world, 20)?;
    heal(&mut world)?;
    require_sold(&mut world, 30)?;
    assert!(!world.has_doubted(), "the till has stopped the cluster");
    Ok(())
}

/// The other till has seen the lost sales, and has no late group of its own to hold its first cut back.
#[cfg_attr(test, test)]
pub(crate) fn no_view_goes_back_at_the_flag_if_the_absent_till_had_done_nothing() -> Verdict {
    const SALES: i64 = 3000;
    let mut world = enrolled(three_regions(3))?;
    let shown = |world: &mut World| {
        let run = world.handhelds[OTHER].run.as_ref().expect("the app is running");
        run.replica.latest_view().count(scope("north"), "sold").expect("it watches that row")
    };
    world.with_app(OTHER, |app| app.watch(Shape::new(scope("north"), "sold")))?;
    heal(&mut world)?;
    world.take_offline(2, FOR_GOOD);
    cut_off(&mut world);
    sell(&mut world, 0..SALES as usize, 20)?;
    catch_moment(&mut world, "the other till has seen all", |world| shown(world) == SALES)?;
    lose_the_region(&mut world, FIRST);
    give_the_order(&mut world, FIRST)?;
    require_absent(&mut world, &[(2, Absence::Silent)])?;
    give_the_flag(&mut world)?;
    for _ in 0..1000 {
        let count = shown(&mut world);
        Rule::Causality
            .require(count == SALES, || format!("a view has gone back from {SALES} sales to {count}"))?;
        world.run_for(ms(10))?;
    }
    Ok(())
}

/// The backlog takes many seconds to merge, and only ten of its sales can be anybody's cause.
#[test]
fn other_sites_pause_for_the_last_moments_and_not_for_the_outage() -> Verdict {
    let mut world = enrolled(three_regions(1))?;
    lose_ten_sales(&mut world)?;
    sell(&mut world, 30..20_000, 20)?;
    give_the_order(&mut world, FIRST)?;
    catch_moment(&mut world, "the pause begins", |world| stage_of(world) == Some(RollStage::Merging))?;
    catch_moment(&mut world, "the pause ends", |world| stage_of(world) == Some(RollStage::Over))?;
    let sold = world.inquire_rows(FAR_HOST, scope("north")).expect("it serves")["sold"].count;
    assert!((20..5000).contains(&sold), "the pause has lasted for {sold} sales");
    heal(&mut world)?;
    require_sold(&mut world, 20_000)
}

/// What is left of strain-1.
#[test]
#[should_panic(expected = "the pause has lasted for")]
fn other_sites_pause_no_longer_for_a_till_that_has_restarted_in_the_outage() {
    pause_after_a_restart().unwrap();
}

#[cfg(test)]
fn pause_after_a_restart() -> Verdict {
    let mut world = enrolled(three_regions(1))?;
    lose_ten_sales(&mut world)?;
    sell(&mut world, 30..10_000, 20)?;
    until_received(&mut world)?;
    world.stop_device(TILL, ms(0));
    world.run_for(ms(100))?;
    give_the_order(&mut world, FIRST)?;
    catch_moment(&mut world, "the pause begins", |world| stage_of(world) == Some(RollStage::Merging))?;
    catch_moment(&mut world, "the pause ends", |world| stage_of(world) == Some(RollStage::Over))?;
    let sold = world.inquire_rows(FAR_HOST, scope("north")).expect("it serves")["sold"].count;
    assert!((20..5000).contains(&sold), "the pause has lasted for {sold} sales");
    heal(&mut world)?;
    require_sold(&mut world, 10_000)
}

#[cfg_attr(test, test)]
pub(crate) fn a_till_that_was_put_back_cannot_answer_for_its_past() -> Verdict {
    let mut world = enrolled(three_regions(2))?;
    world.back_up_device(TILL);
    lose_ten_sales(&mut world)?;
    assert!(world.restore_device(TILL, ms(0)));
    give_the_order(&mut world, FIRST)?;
    require_absent(&mut world, &[(TILL, Absence::PutBack)])
}

#[test]
fn a_revoked_till_is_waited_for_unless_its_region_had_heard_of_that() -> Verdict {
    let mut world = enrolled(three_regions(3))?;
    let revoke = |world: &mut World, device: usize| {
        let device = world.handhelds[device].identity.device;
        catch_moment(world, "it is revoked", |world| world.rule_on(device, Ruling::Revoked).is_none())
    };
    revoke(&mut world, OTHER)?;
    lose_ten_sales(&mut world)?;
    revoke(&mut world, TILL)?;
    give_the_order(&mut world, FIRST)?;
    require_absent(&mut world, &[(TILL, Absence::Revoked)])
}

#[test]
fn a_till_tells_of_one_that_enrolled_in_the_last_moments() -> Verdict {
    let mut world = enrolled(three_regions(1))?;
    cut_off(&mut world);
    let newcomer = world.add_device(scope("north"));
    world.enrol(newcomer)?;
    world.take_offline(newcomer, FOR_GOOD);
    sell(&mut world, 0..1, 20)?;
    world.run_for(ms(600))?;
    lose_the_region(&mut world, FIRST);
    give_the_order(&mut world, FIRST)?;
    require_absent(&mut world, &[(TILL, Absence::Stranger)])
}

/// The later run is parked first. Its name may sort either way.
#[cfg_attr(test, test)]
pub(crate) fn a_run_that_was_parked_in_the_outage_waits_for_the_lost_one_before_it() -> Verdict {
    for (seed, does_each_run_park) in
        [false, true].into_iter().flat_map(|it| (0..4).map(move |seed| (seed, it)))
    {
        let mut world = stage(Plan { steward: FAR_HOST, ..three_regions(2) }, seed)?;
        let [bucket, _] = Bucket::all_in(scope("north"));
        world.with_app(OTHER, |app| app.watch(Shape::new(bucket.scope, bucket.prefix())))?;
        world.enrol_all()?;
        world.take_offline(OTHER, FOR_GOOD);
        cut_off(&mut world);
        sell(&mut world, 0..8000, 20)?;
        edit(&mut world, TILL)?;
        catch_moment(&mut world, "the outbox is empty", |world| {
            world.handhelds[TILL].status(world.now).is_some_and(|it| it.is_synced() && it.outbox_groups == 0)
        })?;
        world.run_for(ms(1000))?;
        lose_the_region(&mut world, FIRST);
        // If the first of these runs ends before it parks, the pause will wait for its edit.
        for _ in 0..2 {
            world.stop_device(TILL, ms(0));
            world.run_for(ms(100))?;
            edit(&mut world, TILL)?;
            if does_each_run_park { until_received(&mut world) } else { world.run_for(ms(100)) }?;
        }
        until_received(&mut world)?;
        world.handhelds[OTHER].offline_until = world.now;
        give_the_order(&mut world, FIRST)?;
        heal(&mut world)?;
    }
    Ok(())
}

/// The open bug reader-2. The region hears the others, and is not heard. Its couriers merge what a till parks, and another till
/// builds on that.
#[test]
#[should_panic(expected = "never before its causes")]
fn the_pause_waits_for_parked_groups_that_only_a_courier_had_brought_to_the_region() {
    lose_what_a_courier_brought().map_err(|violation| violation.to_string()).unwrap();
}

#[cfg(test)]
fn lose_what_a_courier_brought() -> Verdict {
    const READER: usize = 2;
    let mut world = stage(Plan { steward: FAR_HOST, ..three_regions(3) }, 0)?;
    let [bucket, _] = Bucket::all_in(scope("north"));
    for device in [OTHER, READER] {
        world.with_app(device, |app| app.watch(Shape::new(bucket.scope, bucket.prefix())))?;
    }
    world.enrol_all()?;
    world.run_for(ms(3000))?;
    world.take_offline(READER, FOR_GOOD);
    world.handhelds[OTHER].confined_to = Some(ServerId(1));
    world.take_offline(OTHER, world.now);
    world.links.divide(&ids(&[1, 2, 3]), &ids(&[4, 5, 6, 7, 8, 9]), true, FOR_GOOD);
    sell(&mut world, 0..1, 20)?;
    world.run_for(ms(2000))?;
    world.handhelds[TILL].confined_to = Some(FAR_HOST);
    world.take_offline(TILL, world.now);
    sell(&mut world, 1..8000, 20)?;
    edit(&mut world, TILL)?;
    until_received(&mut world)?;
    world.run_for(ms(30_000))?;
    assert_eq!(world.inquire_rows(ServerId(1), scope("north")).expect("it serves")["sold"].count, 8000);
    edit(&mut world, OTHER)?;
    world.run_for(ms(2000))?;
    assert!(world.handhelds[OTHER].status(world.now).is_some_and(|it| it.is_synced()));
    lose_the_region(&mut world, FIRST);
    world.handhelds[OTHER].confined_to = None;
    [TILL, READER].into_iter().for_each(|device| world.handhelds[device].offline_until = world.now);
    give_the_order(&mut world, FIRST)?;
    heal(&mut world)
}

/// The tills are of north, and the one item is north's or the root's. A stock scope in north's region may keep it.
fn with_item(owner: &str, units: u64, has_stock_scope: bool) -> Verdict<World> {
    let mut plan = Plan { stock: vec![Stock::new(0, scope(owner), false, units)], ..three_regions(3) };
    if has_stock_scope {
        plan.topology.scopes.insert(scope(STOCK_SCOPES[0]), ids(&[1, 2, 3]));
        plan.topology.stock_scopes.insert(scope(STOCK_SCOPES[0]));
    }
    enrolled(plan)
}

/// The till's sale is lost for good. A customer then buys all that is free, and the oracle judges that sale.
fn lose_the_sale_and_sell_off(world: &mut World) -> Verdict {
    world.run_for(ms(3000))?;
    assert_eq!(world.oracle.sales.made.len(), 1, "the till has sold nothing");
    world.take_offline(TILL, FOR_GOOD);
    lose_the_region(world, FIRST);
    give_the_order(world, FIRST)?;
    give_the_flag(world)?;
    world.run_for(ms(40_000))?;
    let account = world.plan.stock[0].clone().account(&rows_of_scopes(world)?)?;
    let free: u64 = account.free.values().map(Units::len).sum();
    world.with_app(2, |app| app.insist(0, free.max(1)))?;
    world.run_for(ms(5000))?;
    assert_eq!(world.oracle.sales.made.len(), 1 + usize::from(free > 0), "what is free does not sell");
    Ok(())
}

#[cfg_attr(test, test)]
pub(crate) fn what_was_free_at_a_lost_seam_is_not_sold_again() -> Verdict {
    let mut world = with_item("north", 3, false)?;
    cut_off(&mut world);
    world.with_app(TILL, |app| app.insist(0, 1))?;
    lose_the_sale_and_sell_off(&mut world)
}

/// The region adds three units to its three, and a till sells all six. Only the sale outlives it.
#[cfg_attr(test, test)]
pub(crate) fn a_sale_of_stock_whose_adding_was_lost_takes_the_next_units_off_sale() -> Verdict {
    let mut world = with_item("north", 3, false)?;
    cut_off(&mut world);
    world.with_app(TILL, |app| app.replenish(0))?;
    world.run_for(ms(1000))?;
    world.with_app(TILL, |app| app.insist(0, 6))?;
    world.run_for(ms(2000))?;
    assert_eq!(world.oracle.sales.made.len(), 1, "the till has sold nothing");
    lose_the_region(&mut world, FIRST);
    give_the_order(&mut world, FIRST)?;
    world.run_for(ms(60_000))?;
    for (added, sales) in [(6, 1), (9, 2)] {
        world.with_app(OTHER, |app| app.replenish(0))?;
        world.run_for(ms(5000))?;
        world.with_app(OTHER, |app| app.insist(0, 3))?;
        world.run_for(ms(15_000))?;
        let made = world.oracle.sales.made.len();
        Rule::NoOversell.require(made <= sales, || format!("more than all {added} units are sold"))?;
        assert_eq!(made, sales, "what is free does not sell");
    }
    Ok(())
}

/// Outside the region, north has no row for its slice.
#[cfg_attr(test, test)]
pub(crate) fn what_a_lost_site_was_first_dealt_is_not_sold_again() -> Verdict {
    let mut world = with_item("root", 100, false)?;
    cut_off(&mut world);
    world.with_app(TILL, |app| app.insist(0, 1))?;
    lose_the_sale_and_sell_off(&mut world)
}

#[cfg_attr(test, test)]
pub(crate) fn what_was_handed_back_to_a_lost_seam_is_not_sold_again() -> Verdict {
    let mut world = with_item("north", 1, false)?;
    world.with_app(OTHER, |app| app.hold_one(0))?;
    heal(&mut world)?;
    cut_off(&mut world);
    world.with_app(OTHER, |app| app.end_shift())?;
    world.run_for(ms(1000))?;
    world.with_app(TILL, |app| app.insist(0, 1))?;
    lose_the_sale_and_sell_off(&mut world)
}

/// The region hears the other sites give their slices back, and is no longer heard.
#[cfg_attr(test, test)]
pub(crate) fn what_other_sites_gave_back_to_a_lost_seam_is_not_sold_again() -> Verdict {
    let mut world = with_item("root", 100, true)?;
    world.with_app(TILL, |app| app.insist(0, 85))?;
    catch_moment(&mut world, "the other sites have been asked", |world| {
        [(4, "south"), (7, "west")].into_iter().all(|(host, site)| {
            let rows = world.inquire_rows(ServerId(host), scope(site)).unwrap_or_default();
            rows.keys().any(|key| key.starts_with("$notice/") || key.starts_with("$item/"))
        })
    })?;
    world.links.divide(&ids(&[1, 2, 3]), &ids(&[4, 5, 6, 7, 8, 9]), true, FOR_GOOD);
    lose_the_sale_and_sell_off(&mut world)
}

#[test]
fn a_region_that_is_running_is_not_given_up() -> Verdict {
    let mut world = stage(three_regions(1), 0)?;
    ids(&[1, 2]).into_iter().for_each(|host| world.cut_server_power(host, FOR_GOOD));
    for _ in 0..100 {
        let overview = world.give_order(FAR_HOST, &Order::GiveUpRegion(FIRST.name()));
        assert_eq!(overview.map(|it| it.placement.topology.version), Some(1));
        world.run_for(ms(100))?;
    }
    Ok(())
}
