//! A region with a stock scope or a site is down, and the other regions go on selling and creating the root's items.

use std::collections::BTreeSet;
use std::time::Duration;

use seamline_core::rights::{Head, Item, Refusal};
use seamline_core::{ServerId, codec};

use super::{catch_moment, ids, ms, stage};
use crate::oracle::Stock;
use crate::plan::{Plan, STOCK_SCOPES, scope};
use crate::steps::{FOR_GOOD, audit, heal};
use crate::usurping::force;
use crate::violation::{Rule, Verdict};
use crate::world::World;

/// The devices of `north`, on servers 1 to 3, and of `south`, on 4 to 6.
const NORTHERN: usize = 0;
const SOUTHERN: usize = 1;
/// One of the third region's servers.
const WESTERN_HOST: ServerId = ServerId(7);
/// So many that each of two stock scopes is the usual keeper of some.
const NEW_ITEMS: usize = 8;

/// Three regions, and a stock scope on each of these sets of hosts.
fn with_keepers(keepers: &[[u16; 3]]) -> Plan {
    let mut plan = Plan::calm(0).in_three_regions();
    for (name, hosts) in STOCK_SCOPES.iter().zip(keepers) {
        plan.topology.scopes.insert(scope(name), ids(hosts));
        plan.topology.stock_scopes.insert(scope(name));
    }
    plan
}

/// A northern customer's answer, and the wait for it.
pub(super) fn buy(world: &mut World, item: usize, count: u64) -> Verdict<(Result<(), Refusal>, Duration)> {
    let (asked_at, mut answer) = (world.now, None);
    world.with_app(NORTHERN, |app| app.insist(item, count))?;
    catch_moment(world, "the customer has an answer", |world| {
        answer = world.handhelds[NORTHERN].run.as_ref().and_then(|run| run.insistent?.1);
        answer.is_some()
    })?;
    Ok((answer.expect("it was waited for"), world.now - asked_at))
}

fn require_none_now(world: &mut World, wait_max: Duration) -> Verdict {
    let (answer, wait) = buy(world, 0, 1)?;
    let is_final = answer == Err(Refusal::NoneNow) && wait <= wait_max;
    Rule::Progress.require(is_final, || format!("a customer got {answer:?} after {wait:?}"))
}

fn is_offered(world: &World) -> bool {
    world.handhelds[NORTHERN].run.as_ref().is_some_and(|run| run.replica.shortages().is_empty())
}

/// The item is too scarce to be dealt out. The first customer asks just as the region goes down.
#[cfg_attr(test, test)]
pub(crate) fn a_dark_keepers_item_is_refused_at_once_and_offered_again_at_its_return() -> Verdict {
    let plan = with_keepers(&[[7, 8, 9]]);
    let mut world = stage(Plan { stock: vec![Stock::new(0, plan.topology.root, false, 3)], ..plan }, 0)?;
    world.darken(WESTERN_HOST, FOR_GOOD);
    require_none_now(&mut world, ms(1500))?;
    require_none_now(&mut world, ms(100))?;
    world.run_for(ms(90_000))?;
    assert!(!is_offered(&world));
    heal(&mut world)?;
    catch_moment(&mut world, "the item is offered again", |world| is_offered(world))?;
    assert_eq!(buy(&mut world, 0, 3)?.0, Ok(()));
    heal(&mut world)?;
    audit(&mut world, false)
}

#[test]
fn a_site_sells_all_its_slice_of_a_dark_keepers_item_and_offers_it_again_at_a_refund() -> Verdict {
    let plan = with_keepers(&[[7, 8, 9]]);
    let mut world = stage(Plan { stock: vec![Stock::new(0, plan.topology.root, false, 200)], ..plan }, 0)?;
    world.darken(WESTERN_HOST, FOR_GOOD);
    world.run_for(ms(3000))?;
    let slice = listings(&mut world, ServerId(1), 0)?[0].deal.first.units_each;
    assert_eq!(buy(&mut world, 0, slice)?.0, Ok(()));
    world.run_for(ms(1000))?;
    require_none_now(&mut world, ms(100))?;
    world.run_for(ms(3000))?;
    assert!(!is_offered(&world));
    world.with_app(NORTHERN, |app| app.act(crate::workload::Action::Refund))?;
    world.run_for(ms(1000))?;
    assert!(is_offered(&world));
    assert_eq!(buy(&mut world, 0, 1)?.0, Ok(()));
    heal(&mut world)?;
    audit(&mut world, false)
}

/// The keeper is well, and the west has a slice.
#[cfg_attr(test, test)]
pub(crate) fn no_customer_waits_for_the_slice_of_a_dark_site() -> Verdict {
    let plan = with_keepers(&[[4, 5, 6]]);
    let mut world = stage(Plan { stock: vec![Stock::new(0, plan.topology.root, false, 200)], ..plan }, 0)?;
    world.darken(WESTERN_HOST, FOR_GOOD);
    world.run_for(ms(3000))?;
    let slice = listings(&mut world, ServerId(1), 0)?[0].deal.first.units_each;
    let (answer, wait) = buy(&mut world, 0, 200 - slice)?;
    assert_eq!(answer, Ok(()), "after {wait:?}");
    require_none_now(&mut world, ms(400))?;
    heal(&mut world)?;
    assert_eq!(buy(&mut world, 0, slice)?.0, Ok(()));
    heal(&mut world)?;
    audit(&mut world, false)
}

/// Every version of an item's row in the root.
fn listings(world: &mut World, server: ServerId, item: usize) -> Verdict<Vec<Item>> {
    let key = Item::key(&world.oracle.sales.stock[item].item);
    let row = world.inspect(server, scope("root"))?.remove(&key).unwrap_or_default();
    let outline = |value: &[u8]| codec::decode::<Head>(value).expect("a listing decodes").outline;
    Ok(row.versions.iter().map(|version| outline(&version.value)).collect())
}

/// Has a device ask for the new items, and gives it some seconds.
fn create_items(world: &mut World, device: usize) -> Verdict {
    let stock = Vec::from_iter((0..NEW_ITEMS).map(|number| Stock::new(number, scope("root"), false, 200)));
    world.oracle.sales.stock = stock;
    (0..NEW_ITEMS).try_for_each(|item| world.with_app(device, |app| app.create_item(item)))?;
    world.run_for(ms(if device == NORTHERN { 1500 } else { 8000 }))
}

#[test]
fn all_of_an_item_that_is_created_while_a_region_is_down_sells() -> Verdict {
    let mut world = stage(with_keepers(&[[4, 5, 6], [7, 8, 9]]), 0)?;
    world.darken(WESTERN_HOST, FOR_GOOD);
    world.run_for(ms(3000))?;
    create_items(&mut world, NORTHERN)?;
    for item in 0..NEW_ITEMS {
        assert_eq!(buy(&mut world, item, 200)?.0, Ok(()), "item {item}");
    }
    heal(&mut world)?;
    assert!(!world.inspect(ServerId(1), scope("root"))?.keys().any(|key| key.starts_with("$detour/")));
    audit(&mut world, false)
}

/// Most of the root's voters are in the north, as is one stock scope.
fn with_northern_root() -> Verdict<World> {
    let mut plan = with_keepers(&[[1, 2, 3], [7, 8, 9]]);
    plan.topology.scopes.insert(scope("root"), ids(&[1, 2, 4]));
    let mut world = stage(plan, 0)?;
    // Only a northern voter can then lead.
    world.stop_server(ServerId(4), ms(3000));
    world.run_for(ms(10_000))?;
    Ok(world)
}

/// Cuts the north off, forces the root without it, creates the items there, and heals.
fn require_one_destination_after_a_force(world: &mut World) -> Verdict {
    world.links.divide(&ids(&[1, 2, 3]), &ids(&[4, 5, 6, 7, 8, 9]), false, FOR_GOOD);
    force(world, scope("root"), ServerId(4))?;
    create_items(world, SOUTHERN)?;
    world.mend_servers();
    world.run_for(ms(20_000))?;
    for item in 0..NEW_ITEMS {
        let versions = listings(world, ServerId(4), item)?;
        let places = BTreeSet::from_iter(versions.iter().map(|it| (it.keeper, it.deal.first.sites.clone())));
        Rule::NoOversell.require(places.len() == 1, || format!("item {item} has gone to {places:?}"))?;
    }
    Ok(())
}

/// Each side hears only its own site and its own stock scope.
#[cfg_attr(test, test)]
pub(crate) fn both_sides_of_a_forced_root_give_an_item_one_keeper_and_one_deal() -> Verdict {
    let mut world = with_northern_root()?;
    world.links.divide(&ids(&[1, 2, 3]), &ids(&[4, 5, 6, 7, 8, 9]), false, FOR_GOOD);
    world.run_for(ms(3000))?;
    create_items(&mut world, NORTHERN)?;
    assert_eq!(listings(&mut world, ServerId(1), 0)?.len(), 1, "the old voters have created nothing");
    require_one_destination_after_a_force(&mut world)
}

/// The west is down. The north hears the south, and so most members, but nothing that it says gets there.
#[cfg_attr(test, test)]
pub(crate) fn no_item_takes_a_detour_that_a_force_can_miss() -> Verdict {
    let mut world = with_northern_root()?;
    world.darken(WESTERN_HOST, FOR_GOOD);
    world.run_for(ms(3000))?;
    world.links.divide(&ids(&[1, 2, 3]), &ids(&[4, 5, 6]), true, FOR_GOOD);
    create_items(&mut world, NORTHERN)?;
    world.links.rejoin();
    world.links.divide(&ids(&[1, 2, 3]), &ids(&[4, 5, 6, 7, 8, 9]), false, FOR_GOOD);
    ids(&[7, 8, 9]).into_iter().for_each(|server| world.stop_server(server, Duration::ZERO));
    world.run_for(ms(10_000))?;
    require_one_destination_after_a_force(&mut world)
}
