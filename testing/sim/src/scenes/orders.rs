//! The placement must follow the operator's orders, and nothing else.

use std::time::Duration;

use seamline_core::ServerId;
use seamline_server::Order;

use super::last_copies::two_sites;
use super::{catch_moment, ids, machine, ms, one_site, show, stage};
use crate::ousting::insist;
use crate::plan::scope;
use crate::steps::{FOR_GOOD, RECOVERY_TIME_MAX, finish_changes, heal, unfit_server, wait};
use crate::violation::{Rule, Verdict};
use crate::world::World;

fn replace_after(world: &mut World, delay: Duration) -> Verdict {
    let order = Order::ReplaceAfter(Some(delay));
    insist(world, ServerId(1), &order, |overview| overview.placement.replace_after == Some(delay))
}

/// Now and then the disk keeps the cut with the new placement, and not the cluster map. A lone server has nobody to tell it.
#[cfg_attr(test, test)]
pub(crate) fn a_power_cut_does_not_take_back_an_order_that_was_agreed() -> Verdict {
    let mut world = stage(one_site(1, 1), 0)?;
    for round in 1..=100 {
        let delay = Duration::from_secs(1000 + round);
        replace_after(&mut world, delay)?;
        world.cut_server_power(ServerId(1), Duration::ZERO);
        wait(&mut world, RECOVERY_TIME_MAX, unfit_server)?;
        let is_kept = show(&mut world, ServerId(1)).placement.replace_after == Some(delay);
        Rule::Durability.require(is_kept, || "the server has forgotten an order".into())?;
    }
    Ok(())
}

#[cfg_attr(test, test)]
pub(crate) fn a_clock_that_leaps_does_not_replace_a_host_that_is_restarting() -> Verdict {
    for pause_ms in (100..=700).step_by(50) {
        let mut world = stage(one_site(4, 1), pause_ms)?;
        replace_after(&mut world, Duration::from_secs(600))?;
        let leader = show(&mut world, ServerId(1)).leader(scope("root")).expect("the root is led");
        let restarting = if leader == ServerId(3) { ServerId(2) } else { ServerId(3) };
        world.stop_server(restarting, ms(15_000));
        world.run_for(ms(5000))?;
        // What the others say during the pause is read after the leap, so only the one host seems silent.
        machine(&mut world, leader).paused_until = world.now + ms(pause_ms);
        machine(&mut world, leader).clock.leap(Duration::from_secs(3600));
        world.run_for(ms(10_000))?;
        heal(&mut world)?;
        let is_unmoved = show(&mut world, leader).placement.destination(scope("north")) == ids(&[1, 2, 3]);
        Rule::Soundness
            .require(is_unmoved, || "fifteen seconds of silence were taken for ten minutes".into())?;
    }
    Ok(())
}

/// Its configuration is from before the others joined, and all the members that it names have left.
#[cfg_attr(test, test)]
pub(crate) fn a_wiped_server_that_knows_no_member_is_told_of_them() -> Verdict {
    let (mut world, first) = (stage(one_site(6, 1), 0)?, ServerId(1));
    for leaver in ids(&[2, 3]) {
        insist(&mut world, first, &Order::Drain(leaver, None), |overview| {
            overview.duties(leaver).is_empty()
        })?;
        insist(&mut world, first, &Order::RemoveServer(leaver), |it| {
            it.placement.removed.contains_key(&leaver)
        })?;
    }
    finish_changes(&mut world)?;
    world.hosts.get_mut(&first).expect("the server exists").configured.servers.retain(|id, _| id.0 <= 3);
    world.replace_disk(first, Default::default(), ms(100));
    world.run_for(ms(1000))?;
    wait(&mut world, RECOVERY_TIME_MAX, unfit_server)
}

/// The site's hosts have all been silent for longer than the delay. When the uplink returns, one is heard last.
#[cfg_attr(test, test)]
pub(crate) fn no_host_is_replaced_because_its_sites_uplink_returns() -> Verdict {
    let (mut world, south) = (stage(two_sites(1 << 30), 0)?, scope("south"));
    replace_after(&mut world, Duration::from_secs(20))?;
    world.links.divide(&ids(&[1, 2, 3]), &ids(&[4, 5]), false, world.now + ms(30_000));
    world.links.divide(&ids(&[1, 2, 3]), &ids(&[6]), false, world.now + ms(33_000));
    world.run_for(ms(60_000))?;
    let is_unmoved = show(&mut world, ServerId(1)).placement.destination(south) == ids(&[4, 5, 6]);
    Rule::Soundness.require(is_unmoved, || "a site has lost a host to an outage that has ended".into())?;

    world.stop_server(ServerId(6), FOR_GOOD);
    insist(&mut world, ServerId(1), &Order::Show, |it| {
        !it.placement.destination(south).contains(&ServerId(6))
    })
}

/// It gets no more cuts, and after a crash nobody calls it. Devices that know only it can go only where it says.
#[cfg_attr(test, test)]
pub(crate) fn a_removed_server_remembers_the_latest_members_through_a_crash() -> Verdict {
    let (mut world, removed) = (stage(one_site(5, 1), 0)?, ServerId(5));
    for leaver in [removed, ServerId(4)] {
        insist(&mut world, ServerId(1), &Order::Drain(leaver, None), |it| it.duties(leaver).is_empty())?;
        insist(&mut world, ServerId(1), &Order::RemoveServer(leaver), |it| {
            it.placement.removed.contains_key(&leaver)
        })?;
        world.run_for(2 * world.plan.tuning.checkpoint_interval)?;
    }
    let before = show(&mut world, removed).placement.topology.version;
    replace_after(&mut world, Duration::from_secs(1000))?;
    catch_moment(&mut world, "it hears of the change", |world| {
        show(world, removed).placement.topology.version > before
    })?;
    world.links.divide(&[removed], &ids(&[1, 2, 3, 4]), false, FOR_GOOD);
    world.run_for(ms(1000))?;
    let volumes = world.hosts[&removed].volumes.copy();
    volumes.state.borrow_mut().lose_unsynced();
    world.replace_disk(removed, volumes, Duration::ZERO);
    world.run_for(ms(1000))?;
    let is_kept = show(&mut world, removed).placement.topology.version > before;
    Rule::Durability.require(is_kept, || "a removed server has forgotten the latest placement".into())
}
