//! One batch of a busy cluster is bad in every log, and only in the states of one site.

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_core::ServerId;
use seamline_device::Transaction;

use super::{catch_moment, edit, ids, ms, stage};
use crate::oracle::Bucket;
use crate::plan::{Plan, scope};
use crate::steps::{FOR_GOOD, audit, heal};
use crate::violation::{Rule, Verdict};
use crate::world::World;

/// Both sites trade, and all servers crash. Servers 4 to 6 are then from before a batch that edits only north.
/// North's device edits `edited_last` in the end.
fn lose_a_batch_of_north(plan: Plan, seed: u64, edited_last: &str) -> Verdict<World> {
    lose_a_batch(plan, seed, ["north", edited_last])
}

/// The same, where the batch edits `edited` too.
fn lose_a_batch(plan: Plan, seed: u64, edited: [&str; 2]) -> Verdict<World> {
    lose_batches(plan, seed, edited, (&[150], &[]))
}

/// The same for the batches of some of 400 steps. In those of `crossing`, north's device edits south too.
fn lose_batches(plan: Plan, seed: u64, edited: [&str; 2], steps: (&[usize], &[usize])) -> Verdict<World> {
    lose_batches_of_lanes(plan, seed, edited, steps, None)
}

/// The same, where north's device may go over to another server at some step.
fn lose_batches_of_lanes(
    plan: Plan,
    seed: u64,
    [edited, edited_last]: [&str; 2],
    (lost, crossing): (&[usize], &[usize]),
    leaves_at: Option<usize>,
) -> Verdict<World> {
    let mut world = stage(plan, seed)?;
    world.run_for(world.plan.tuning.checkpoint_interval + ms(2000))?;
    let old_states = ids(&[4, 5, 6]).into_iter().map(|server| (server, world.snapshot(server).state));
    let mut states: Vec<_> = old_states.collect();
    // Being away keeps the floor where it is.
    world.stop_server(ServerId(6), FOR_GOOD);
    // It does not compress, so it shows in the logs.
    let mut marker = |&step: &usize| (step, Vec::from_iter((0..1000).map(|_| world.dice.number() as u8)));
    let markers = BTreeMap::from_iter(lost.iter().map(&mut marker));
    let [[south, _], [last, _]] = ["south", edited_last].map(|name| Bucket::all_in(scope(name)));
    for step in 0..400 {
        if leaves_at == Some(step) {
            let server = world.handhelds[0].status(world.now).and_then(|status| status.server);
            world.handhelds[0].confined_to = ids(&[1, 2]).into_iter().find(|&other| Some(other) != server);
            world.take_offline(0, world.now);
        }
        if let Some(marker) = markers.get(&step) {
            world.with_app(0, |app| {
                let put = |tx: &mut Transaction<'_>| tx.put_greatest(scope(edited), "marker", marker.clone());
                let outcome = app.run.replica.commit(app.now, put);
                outcome.map(drop).map_err(|error| Rule::NeverRefused.broken(error.to_string()))
            })?;
        }
        if crossing.contains(&step) {
            world.with_app(0, |app| app.leave_mark(south))?;
        }
        edit(&mut world, 0)?;
        world.with_app(1, |app| app.leave_mark(south))?;
        world.run_for(ms(20))?;
    }
    world.with_app(0, |app| app.leave_mark(last))?;
    world.run_for(ms(500))?;
    states.extend(
        ids(&[1, 2, 3]).into_iter().map(|server| (server, world.hosts[&server].volumes.copy().state)),
    );
    for (server, state) in states {
        world.stop_server(server, Duration::ZERO);
        let volumes = &mut world.hosts.get_mut(&server).expect("the server exists").volumes;
        volumes.state = state;
        let bytes = volumes.lanes.borrow().contents().collect::<Vec<_>>().concat();
        for marker in markers.values() {
            match bytes.windows(16).position(|window| *window == marker[500..516]) {
                Some(offset) => volumes.lanes.borrow_mut().flip_bit_at(offset),
                None => assert_eq!(
                    server,
                    ServerId(6),
                    "every log has the batch, but that of the server that was away"
                ),
            }
        }
    }
    Ok(world)
}

fn until_south_goes_on(world: &mut World) -> Verdict {
    catch_moment(world, "a host of south goes on", |world| {
        let statuses = ids(&[4, 5, 6]).into_iter().filter_map(|host| world.hosts[&host].status(world.now));
        statuses.map(|status| status.counters.lost_batches).sum::<u64>() > 0
    })
}

/// South's edits from after the batch are stranded in the logs, and must all be merged, in order. If the batch may have
/// touched the root, its hosts copy that.
#[cfg_attr(test, test)]
pub(crate) fn a_busy_site_goes_on_without_another_sites_lost_batch() -> Verdict {
    let cases = [None, Some(0), Some(30), Some(300)].into_iter().flat_map(|it| [(it, "north"), (it, "root")]);
    for (seed, (power_cut_ms, edited_last)) in (0..).zip(cases) {
        let (mut world, hosts) = (lose_a_batch_of_north(Plan::calm(2), seed, edited_last)?, ids(&[4, 5, 6]));
        until_south_goes_on(&mut world)?;
        if let Some(delay) = power_cut_ms {
            world.run_for(ms(delay))?;
            hosts.iter().for_each(|&host| world.cut_server_power(host, Duration::ZERO));
        }
        require_all_whole(&mut world)?;
    }
    Ok(())
}

/// Servers 4 and 5 host both sites, and no server that has the batch does.
#[test]
fn hosts_that_lack_a_lost_batch_copy_each_scope_from_another_peer() -> Verdict {
    let mut plan = Plan::calm(2);
    for (site, hosts) in [("north", [1, 4, 5]), ("south", [2, 4, 5])] {
        plan.topology.scopes.insert(scope(site), ids(&hosts));
    }
    require_all_whole(&mut lose_a_batch_of_north(plan, 0, "south")?)
}

fn require_all_whole(world: &mut World) -> Verdict {
    heal(world)?;
    audit(world, false)?;
    let is_whole = world.hosts.values().all(|host| host.is_whole(world.now));
    Rule::Progress.require(is_whole, || "a server stays behind".into())
}

/// A state knows only the last batch of each lane that touched a scope.
#[cfg_attr(test, test)]
pub(crate) fn a_site_goes_on_without_a_lost_batch_although_a_later_one_of_that_lane_edits_it() -> Verdict {
    for (seed, power_cut_ms) in (0..).zip([None, None, Some(0), Some(30), Some(300)]) {
        let mut world = lose_a_batch_of_north(Plan::calm(2), seed, "south")?;
        until_south_goes_on(&mut world)?;
        if let Some(delay) = power_cut_ms {
            world.run_for(ms(delay))?;
            ids(&[4, 5, 6]).into_iter().for_each(|host| world.cut_server_power(host, Duration::ZERO));
        }
        require_all_whole(&mut world)?;
    }
    Ok(())
}

/// The batches after it edit south too, and must not be taken for a sign that this one did not.
#[test]
fn a_site_does_not_go_on_without_a_lost_batch_that_edited_it() -> Verdict {
    let mut world = lose_a_batch(Plan::calm(2), 0, ["south", "south"])?;
    world.run_for(ms(40_000))?;
    for host in ids(&[4, 5, 6]) {
        let counters = world.hosts[&host].status(world.now).expect("the server is running").counters;
        assert!(counters.lost_batches == 0 && counters.dead_ends > 0, "server {host} passes over an edit");
    }
    Ok(())
}

/// A known bug: limits-4.
#[test]
#[should_panic(expected = "it never comes about that a host of south goes on")]
fn a_site_goes_on_without_a_lost_batch_that_edited_it() {
    let mut world = lose_a_batch(Plan::calm(2), 0, ["south", "south"]).expect("the scene can be set");
    until_south_goes_on(&mut world).unwrap();
}

/// They are of one lane, so the hosts can skip them one at a time.
#[test]
fn a_busy_site_goes_on_without_several_lost_batches_of_another() -> Verdict {
    let losses: [&[usize]; 3] = [&[150, 250], &[150, 151], &[50, 150, 152, 350]];
    let cases = [None, Some(0), Some(30), Some(300)].into_iter().flat_map(|it| losses.map(|lost| (it, lost)));
    for (seed, (power_cut_ms, lost)) in (0..).zip(cases) {
        let edited_last = ["north", "root", "south", "north"][seed as usize % 4];
        let mut world = lose_batches(Plan::calm(2), seed, ["north", edited_last], (lost, &[]))?;
        until_south_goes_on(&mut world)?;
        if let Some(delay) = power_cut_ms {
            world.run_for(ms(delay))?;
            ids(&[4, 5, 6]).into_iter().for_each(|host| world.cut_server_power(host, Duration::ZERO));
        }
        require_all_whole(&mut world)?;
    }
    Ok(())
}

/// A known bug: limits-4. Neither batch edited south, but nothing shows which is in the other's past.
#[test]
#[should_panic(expected = "it never comes about that a host of south goes on")]
fn a_busy_site_goes_on_without_lost_batches_of_two_lanes_of_another() {
    let world = lose_batches_of_lanes(Plan::calm(2), 0, ["north", "north"], (&[100, 350], &[]), Some(120));
    until_south_goes_on(&mut world.expect("the scene can be set")).unwrap();
}

/// South's edit is in the second, or in a batch between the two, which the second skip would forget.
#[test]
fn a_site_that_has_skipped_one_lost_batch_does_not_skip_its_own_edit_with_the_next() -> Verdict {
    for (seed, crossing) in (0..).zip([250, 200]) {
        let mut world = lose_batches(Plan::calm(2), seed, ["north", "north"], (&[150, 250], &[crossing]))?;
        world.run_for(ms(60_000))?;
        let is_whole = |host| world.hosts[&host].is_whole(world.now);
        if ids(&[4, 5, 6]).into_iter().any(is_whole) {
            assert_ne!(crossing, 250, "a host passes over an edit");
            require_all_whole(&mut world)?;
        }
    }
    Ok(())
}

/// South's edits are in the batches of that lane just before and after it, or in it.
#[test]
fn a_site_tells_a_lost_batch_that_edited_it_from_its_neighbours() -> Verdict {
    let crossings: [&[usize]; 4] = [&[149], &[151], &[149, 151], &[150, 151]];
    for (seed, crossing) in (0..).zip(crossings) {
        let mut world = lose_batches(Plan::calm(2), seed, ["north", "south"], (&[150], crossing))?;
        world.run_for(ms(40_000))?;
        let status = |host| world.hosts[&host].status(world.now).expect("the server is running");
        let goes_on = ids(&[4, 5, 6]).into_iter().any(|host| status(host).counters.lost_batches > 0);
        assert_eq!(goes_on, !crossing.contains(&150), "with edits at {crossing:?}");
        if goes_on {
            require_all_whole(&mut world)?;
        }
    }
    Ok(())
}
