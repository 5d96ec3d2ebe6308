//! North's region is lost with its last sales, and an operator gives it up, in the steps of `seamline cluster give-up-region`.

use seamline_core::ServerId;
use seamline_server::{DeviceAnswer, DeviceCall, Order, Overview, Progress};

use super::far_hosts::three_regions;
use super::outboxes::{go_online, require_sold, sell, until_received};
use super::voters::force;
use super::{catch_moment, ids, ms, stage};
use crate::ousting::insist;
use crate::plan::scope;
use crate::steps::{FOR_GOOD, heal};
use crate::stranding;
use crate::violation::Verdict;
use crate::world::World;

const REGION: &str = "region-0";
const HOST: ServerId = ServerId(1);
const FAR_HOST: ServerId = ServerId(4);
const TILL: usize = 0;

/// Of the till's 30 sales, ten are everywhere, ten were only in the region and have left its outbox, and ten are parked.
fn lose_the_region() -> Verdict<World> {
    let mut world = stage(three_regions(2), 0)?;
    sell(&mut world, 0..10, 20)?;
    world.run_for(ms(2000))?;
    world.links.divide(&ids(&[1, 2, 3]), &ids(&[4, 5, 6, 7, 8, 9]), true, FOR_GOOD);
    sell(&mut world, 10..20, 20)?;
    world.run_for(ms(600))?;
    assert!(world.handhelds[TILL].status(world.now).is_some_and(|it| it.is_synced()));
    world.darken(HOST, FOR_GOOD);
    world.has_lost_a_region = true;
    ids(&[1, 2, 3]).iter().for_each(|id| world.hosts.get_mut(id).expect("it exists").is_gone = true);
    sell(&mut world, 20..30, 20)?;
    until_received(&mut world)?;
    world.take_offline(TILL, FOR_GOOD);
    insist(&mut world, FAR_HOST, &Order::EndRegion(REGION.into()), |it| it.placement.is_ending(HOST))?;
    world.run_for(ms(15_000)).map(|()| world)
}

fn is_heard(world: &mut World) -> bool {
    let ending = format!("/region/{HOST}/{}", world.handhelds[TILL].identity.device);
    world.inspect(FAR_HOST, scope("root")).is_ok_and(|rows| rows.keys().any(|key| key.ends_with(&ending)))
}

fn tell_root(world: &mut World, call: DeviceCall, agreed: DeviceAnswer) -> Verdict {
    stranding::insist(world, |world| {
        let answer = world.call(FAR_HOST, scope("root"), call.clone());
        (answer.as_ref() != Some(&agreed)).then(|| format!("{call:?} gets {answer:?}"))
    })?;
    world.run_for(ms(500))
}

fn give_up(world: &mut World, has_flag: bool) -> Verdict {
    let end_doubt =
        |world: &mut World| tell_root(world, DeviceCall::EndDoubt, DeviceAnswer::EndDoubt(Progress::Agreed));
    tell_root(world, DeviceCall::BeginDoubt, DeviceAnswer::BeginDoubt(Progress::Agreed))?;
    if has_flag {
        end_doubt(world)?;
    }
    let is_gone = |overview: &Overview| overview.placement.removed.contains_key(&HOST);
    insist(world, FAR_HOST, &Order::GiveUpRegion(REGION.into()), is_gone)?;
    catch_moment(world, "all is merged", |world| {
        let rows = world.inquire_rows(FAR_HOST, scope("root"));
        rows.is_some_and(|rows| !rows.keys().any(|key| key.starts_with("$parking/")))
    })?;
    force(world, FAR_HOST)?;
    if has_flag { Ok(()) } else { end_doubt(world) }
}

/// It dies as soon as it is off the list.
#[cfg_attr(test, test)]
pub(crate) fn a_till_that_is_heard_has_parked_all_that_its_region_lost() -> Verdict {
    let mut world = lose_the_region()?;
    assert!(!is_heard(&mut world));
    go_online(&mut world);
    catch_moment(&mut world, "the till is heard", is_heard)?;
    world.wipe_device(TILL, FOR_GOOD);
    give_up(&mut world, false)?;
    heal(&mut world)?;
    assert_eq!(world.plan.topology.voters(scope("north")), ids(&[4, 5, 6]));
    require_sold(&mut world, 30)
}

#[test]
fn a_till_that_calls_after_the_flag_starts_over_alone() -> Verdict {
    let mut world = lose_the_region()?;
    give_up(&mut world, true)?;
    world.run_for(ms(20_000))?;
    require_sold(&mut world, 20)?;
    heal(&mut world)?;
    require_sold(&mut world, 30)?;
    let rows = world.inspect(FAR_HOST, scope("root"))?;
    let doubts = rows.iter().find(|(key, _)| key.starts_with("$doubts/")).map(|(_, row)| row.count);
    assert_eq!(doubts, Some(2), "the till has stopped the cluster");
    Ok(())
}

#[test]
fn a_region_that_is_running_is_not_given_up() -> Verdict {
    let mut world = stage(three_regions(1), 0)?;
    ids(&[1, 2]).into_iter().for_each(|host| world.cut_server_power(host, FOR_GOOD));
    for _ in 0..100 {
        for order in [Order::EndRegion(REGION.into()), Order::GiveUpRegion(REGION.into())] {
            assert_eq!(world.give_order(FAR_HOST, &order).map(|it| it.placement.topology.version), Some(1));
        }
        world.run_for(ms(100))?;
    }
    Ok(())
}
