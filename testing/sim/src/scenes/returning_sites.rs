//! The floor has passed all of north's hosts, and their uplink returns. They catch up in turn, and the site sells throughout.

use seamline_core::ServerId;

use super::keepers::{
    FIRST_SALES, SITE, aged, cut_the_uplink, raise_the_floor, require_site_to_sell, slow_to_copy, with_north,
};
use super::last_copies::status;
use super::outboxes::{require_sold, sell};
use super::{catch_moment, ids, ms};
use crate::plan::Plan;
use crate::steps::{FOR_GOOD, heal};
use crate::violation::{Rule, Verdict};
use crate::world::World;

/// Returns two seconds after the uplink has let one of the site's hosts begin to copy it.
fn until_one_goes_ahead(plan: Plan) -> Verdict<World> {
    let mut world = aged(plan)?;
    cut_the_uplink(&mut world);
    raise_the_floor(&mut world)?;
    world.links.rejoin();
    until_copying(&mut world, 1)?;
    Ok(world)
}

fn until_copying(world: &mut World, host: u16) -> Verdict {
    catch_moment(world, "a host gives up north", |world| !with_north(world, true).contains(&host))?;
    world.run_for(ms(2000))
}

fn require_no_dead_end(world: &World) -> Verdict {
    let is_alarmed = SITE.into_iter().any(|host| status(world, host).counters.dead_ends > 0);
    Rule::Alarm.require(!is_alarmed, || "a host that waits for its turn reports a dead end".into())
}

#[cfg_attr(test, test)]
pub(crate) fn a_site_sells_whenever_its_uplink_fails_again() -> Verdict {
    for copier in SITE {
        let mut world = until_one_goes_ahead(slow_to_copy())?;
        until_copying(&mut world, copier)?;
        cut_the_uplink(&mut world);
        world.run_for(ms(30_000))?;
        require_site_to_sell(&mut world, FIRST_SALES)?;
        require_no_dead_end(&world)?;
        let lacking =
            Vec::from_iter(SITE.into_iter().filter(|host| !with_north(&world, true).contains(host)));
        Rule::Progress.require(lacking.iter().all(|&host| host == 1 && copier == 1), || {
            format!("{lacking:?} lack north, since the uplink failed while {copier} was copying")
        })?;
        heal(&mut world)?;
        require_sold(&mut world, FIRST_SALES as i64 + 1)?;
    }
    Ok(())
}

#[cfg_attr(test, test)]
pub(crate) fn a_site_restarts_with_no_uplink_while_one_host_is_ahead() -> Verdict {
    let mut world = until_one_goes_ahead(slow_to_copy())?;
    cut_the_uplink(&mut world);
    ids(&SITE).into_iter().for_each(|host| world.stop_server(host, ms(1000)));
    world.run_for(ms(30_000))?;
    require_site_to_sell(&mut world, FIRST_SALES)?;
    heal(&mut world)?;
    require_sold(&mut world, FIRST_SALES as i64 + 1)
}

/// It loses that before it has gone ahead, or after.
#[cfg_attr(test, test)]
pub(crate) fn the_others_catch_up_while_one_host_has_no_uplink() -> Verdict {
    for is_ahead in [false, true] {
        let mut world = aged(slow_to_copy())?;
        cut_the_uplink(&mut world);
        raise_the_floor(&mut world)?;
        world.links.rejoin();
        if is_ahead {
            until_copying(&mut world, 1)?;
        }
        let (_, rest) = world.region_and_rest(ServerId(1));
        world.links.divide(&ids(&[1]), &rest, false, FOR_GOOD);
        sell(&mut world, FIRST_SALES..FIRST_SALES + 1, 20)?;
        for _ in 0..150 {
            world.run_for(ms(1000))?;
            let has_north = with_north(&world, true).iter().any(|host| [2, 3].contains(host));
            Rule::Progress.require(has_north, || "both have given up north at once".into())?;
        }
        let are_through =
            [2, 3].into_iter().all(|host| status(&world, host).floor >= status(&world, 7).floor);
        Rule::Progress.require(are_through, || "they still wait for the first host".into())?;
        heal(&mut world)?;
        require_sold(&mut world, FIRST_SALES as i64 + 1)?;
    }
    Ok(())
}

/// The copy takes longer than any host waits in a standstill, and nothing is written meanwhile.
#[test]
fn no_host_loses_its_turn_for_copying_slowly() -> Verdict {
    let mut plan = slow_to_copy();
    plan.tuning.copy_bytes_per_s /= 10;
    let mut world = until_one_goes_ahead(plan)?;
    world.run_for(ms(60_000))?;
    let hosts = Vec::from_iter(with_north(&world, true).into_iter().filter(|it| SITE.contains(it)));
    Rule::Progress.require(hosts == [2, 3], || format!("{hosts:?} have north"))
}

#[test]
fn two_hosts_have_the_site_and_receipts_go_on_while_it_catches_up() -> Verdict {
    let mut world = until_one_goes_ahead(slow_to_copy())?;
    let longest = super::trade(&mut world, 60, |world| {
        let hosts = Vec::from_iter(with_north(world, true).into_iter().filter(|it| SITE.contains(it)));
        Rule::Progress.require(hosts.len() >= 2, || format!("only {hosts:?} have north"))
    })?;
    Rule::Progress.require(longest <= ms(5000), || format!("a receipt took {longest:?}"))?;
    let are_repaired = SITE.into_iter().all(|host| status(&world, host).repaired);
    Rule::Progress.require(are_repaired, || "the site has not caught up".into())
}

/// A second site shares two of north's hosts.
#[test]
fn the_others_catch_up_whatever_becomes_of_the_host_that_is_ahead() -> Verdict {
    use crate::plan::scope;
    use crate::world::Volumes;
    let faults: [fn(&mut World); 3] = [
        |_| {},
        |world| world.cut_server_power(ServerId(1), FOR_GOOD),
        |world| world.replace_disk(ServerId(1), Volumes::default(), ms(0)),
    ];
    for fault in faults {
        let mut plan = slow_to_copy();
        plan.topology.servers.entry(ServerId(4)).and_modify(|info| info.region = "region-0".into());
        plan.topology.scopes.insert(scope("tower"), ids(&[2, 3, 4]));
        let mut world = until_one_goes_ahead(plan)?;
        fault(&mut world);
        catch_moment(&mut world, "the others are above the floor", |world| {
            let is_through = |host| {
                let own = status(world, host);
                own.floor >= status(world, 7).floor && own.scopes.iter().all(|it| it.hosted)
            };
            [2, 3, 4].into_iter().all(is_through)
        })?;
        heal(&mut world)?;
        require_sold(&mut world, FIRST_SALES as i64)?;
    }
    Ok(())
}
