//! Batches of a busy cluster are bad in every log, and only in the states of one site. Every server must get them back.

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_core::ServerId;
use seamline_device::Transaction;

use super::{catch_moment, edit, ids, ms, stage};
use crate::oracle::Bucket;
use crate::plan::{Plan, scope};
use crate::steps::{FOR_GOOD, audit, copies, heal};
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

/// Waits until a host of south has merged something, and then perhaps cuts the power of some servers.
fn cut_power_as_south_goes_on(world: &mut World, servers: &[u16], delay_ms: Option<u64>) -> Verdict {
    catch_moment(world, "a host of south goes on", |world| {
        let statuses = ids(&[4, 5, 6]).into_iter().filter_map(|host| world.hosts[&host].status(world.now));
        statuses.map(|status| status.counters.applied_groups).sum::<u64>() > 0
    })?;
    if let Some(delay) = delay_ms {
        world.run_for(ms(delay))?;
        ids(servers).into_iter().for_each(|server| world.cut_server_power(server, Duration::ZERO));
    }
    Ok(())
}

/// South's edits from after the batch are stranded in the logs, and must all be merged, in order.
#[test]
fn a_busy_site_gets_another_sites_lost_batch() -> Verdict {
    let cases = [None, Some(0), Some(30), Some(300)].into_iter().flat_map(|it| [(it, "north"), (it, "root")]);
    for (seed, (power_cut_ms, edited_last)) in (0..).zip(cases) {
        let mut world = lose_a_batch_of_north(Plan::calm(2), seed, edited_last)?;
        cut_power_as_south_goes_on(&mut world, &[4, 5, 6], power_cut_ms)?;
        require_all_whole(&mut world)?;
    }
    Ok(())
}

/// Servers 4 and 5 host both sites, and no server that has the batch does.
#[test]
fn hosts_of_two_sites_get_a_lost_batch_from_hosts_of_one() -> Verdict {
    let mut plan = Plan::calm(2);
    for (site, hosts) in [("north", [1, 4, 5]), ("south", [2, 4, 5])] {
        plan.topology.scopes.insert(scope(site), ids(&hosts));
    }
    require_all_whole(&mut lose_a_batch_of_north(plan, 0, "south")?)
}

/// No device may have had to upload anything again, and the hosts must have the marker.
fn require_all_whole(world: &mut World) -> Verdict {
    heal(world)?;
    audit(world, false)?;
    let is_whole = world.hosts.values().all(|host| host.is_whole(world.now));
    Rule::Progress.require(is_whole, || "a server stays behind".into())?;
    let rows = copies(world)?;
    let has_marker = rows.values().any(|hosts| hosts.iter().all(|(_, rows)| rows.contains_key("marker")));
    let mut statuses = world.hosts.values().filter_map(|host| host.status(world.now));
    let is_all_kept = has_marker && statuses.all(|status| status.bereft.is_empty());
    Rule::Durability.require(is_all_kept, || "a lost batch is given up".into())
}

#[test]
fn a_site_gets_a_lost_batch_although_a_later_one_of_that_lane_edits_it() -> Verdict {
    for (seed, power_cut_ms) in (0..).zip([None, None, Some(0), Some(30), Some(300)]) {
        let mut world = lose_a_batch_of_north(Plan::calm(2), seed, "south")?;
        cut_power_as_south_goes_on(&mut world, &[4, 5, 6], power_cut_ms)?;
        require_all_whole(&mut world)?;
    }
    Ok(())
}

/// No state has the rows that it wrote.
#[test]
fn a_site_gets_a_lost_batch_that_edited_it() -> Verdict {
    require_all_whole(&mut lose_a_batch(Plan::calm(2), 0, ["south", "south"])?)
}

#[test]
fn a_busy_site_gets_several_lost_batches_of_another() -> Verdict {
    let losses: [&[usize]; 3] = [&[150, 250], &[150, 151], &[50, 150, 152, 350]];
    let cases = [None, Some(0), Some(30), Some(300)].into_iter().flat_map(|it| losses.map(|lost| (it, lost)));
    for (seed, (power_cut_ms, lost)) in (0..).zip(cases) {
        let edited_last = ["north", "root", "south", "north"][seed as usize % 4];
        let mut world = lose_batches(Plan::calm(2), seed, ["north", edited_last], (lost, &[]))?;
        cut_power_as_south_goes_on(&mut world, &[4, 5, 6], power_cut_ms)?;
        require_all_whole(&mut world)?;
    }
    Ok(())
}

#[test]
fn a_busy_site_gets_lost_batches_of_two_lanes_of_another() -> Verdict {
    let steps: (&[usize], &[usize]) = (&[100, 350], &[]);
    require_all_whole(&mut lose_batches_of_lanes(Plan::calm(2), 0, ["north", "north"], steps, Some(120))?)
}

/// Every server loses power again, and with it whatever it had taken back and not synced.
#[test]
fn a_site_gets_forty_lost_batches_although_all_servers_restart_meanwhile() -> Verdict {
    let lost = Vec::from_iter((0..400).step_by(10));
    for (seed, power_cut_ms) in (0..).zip([0, 10, 100, 5000]) {
        let mut world = lose_batches(Plan::calm(2), seed, ["south", "root"], (&lost, &lost))?;
        cut_power_as_south_goes_on(&mut world, &[1, 2, 3, 4, 5, 6], Some(power_cut_ms))?;
        require_all_whole(&mut world)?;
    }
    Ok(())
}

/// South's edits are in a lost batch, between two, or in the batches of that lane just before and after one.
#[test]
fn a_site_gets_its_edits_wherever_they_are_among_the_lost_batches() -> Verdict {
    let of_two = [&[250][..], &[200]].map(|crossing| ("north", &[150, 250][..], crossing));
    let of_one =
        [&[149][..], &[151], &[149, 151], &[150, 151]].map(|crossing| ("south", &[150][..], crossing));
    for (seed, (edited_last, lost, crossing)) in (0..).zip(of_two).chain((0..).zip(of_one)) {
        require_all_whole(&mut lose_batches(Plan::calm(2), seed, ["north", edited_last], (lost, crossing))?)?;
    }
    Ok(())
}

#[test]
fn states_keep_no_copies_of_what_the_floor_has_passed() -> Verdict {
    let mut world = lose_a_batch(Plan::calm(2), 0, ["south", "south"])?;
    require_all_whole(&mut world)?;
    world.run_for(4 * world.plan.tuning.checkpoint_interval)?;
    for (server, host) in &world.hosts {
        let state = host.volumes.state.borrow();
        let count = state.records().keys().filter(|key| key.starts_with(b"copies/")).count();
        Rule::Quiet.require(count < 10, || format!("server {server} keeps the copies of {count} steps"))?;
    }
    Ok(())
}
