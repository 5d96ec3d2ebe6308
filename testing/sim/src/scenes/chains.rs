//! Nine servers, whose lanes compress each batch against those before it. No batch may become unreadable for that, and
//! none may be lost, wherever logs are damaged.

use std::time::Duration;

use seamline_core::{ServerId, ServerInfo};

use super::disks::rot_log;
use super::{all_but, ids, machine, ms, stage, with_host_apart};
use crate::oracle::Bucket;
use crate::plan::{Plan, scope};
use crate::steps::{FOR_GOOD, audit, heal};
use crate::violation::{Rule, Verdict};
use crate::world::World;

const SITES: [&str; 3] = ["north", "south", "west"];

/// Each site has a region of its own, and one device.
pub(super) fn three_sites() -> Plan {
    let mut plan = Plan { homes: SITES.map(scope).into(), ..Plan::calm(SITES.len()) };
    let west = ids(&[7, 8, 9]);
    let info = |id| ServerInfo { address: format!("server-{id}"), region: "region-2".into() };
    plan.topology.servers.extend(west.iter().map(|&id| (id, info(id))));
    plan.topology.scopes.insert(scope("west"), west);
    plan.tuning.checkpoint_interval = ms(2000);
    plan
}

pub(super) fn trade_everywhere(world: &mut World, time: Duration) -> Verdict {
    let until = world.now + time;
    while world.now < until {
        for (device, site) in SITES.into_iter().enumerate() {
            let [bucket, _] = Bucket::all_in(scope(site));
            world.with_app(device, |app| app.leave_mark(bucket))?;
        }
        world.run_for(ms(30))?;
    }
    Ok(())
}

/// No server may stay behind, and no device may have lost its cut.
pub(super) fn require_nothing_lost(world: &mut World) -> Verdict {
    heal(world)?;
    audit(world, false)?;
    for (server, host) in &world.hosts {
        Rule::Progress.require(host.is_whole(world.now), || format!("server {server} stays behind"))?;
        let is_all_kept = host.status(world.now).is_some_and(|status| status.bereft.is_empty());
        Rule::Durability.require(is_all_kept, || format!("server {server} has given a cut up"))?;
    }
    Ok(())
}

/// The floor lies within a chain of each busy lane, and each site's batches come after the others'. A server may have lost
/// its whole disk too, and then has nothing to offer but the floor.
#[cfg(test)]
fn rot_every_lane_log(alter_state: fn(&mut World, ServerId)) -> Verdict {
    for seed in 0..4 {
        let mut world = stage(three_sites(), seed)?;
        trade_everywhere(&mut world, ms(9000 + 450 * seed))?;
        world.run_for(ms(400))?;
        for server in world.servers() {
            alter_state(&mut world, server);
            world.cut_server_power(server, Duration::ZERO);
            rot_log(&mut world, server);
        }
        if seed % 2 == 1 {
            world.replace_disk(ServerId(9), Default::default(), Duration::ZERO);
        }
        require_nothing_lost(&mut world)?;
    }
    Ok(())
}

#[test]
fn the_states_give_every_batch_back_after_every_lane_log_has_rotted() -> Verdict {
    rot_every_lane_log(|_, _| {})
}

/// The states are as format 34 left them, with copies of only their own site's batches. One host of each site has synced its own.
#[test]
fn each_site_gives_its_own_batches_back_after_every_lane_log_has_rotted() -> Verdict {
    use seamline_core::codec;
    use seamline_log::Batch;

    rot_every_lane_log(|world, server| {
        let site_of = |server: ServerId| (server.0 - 1) / 3;
        if server.0 % 3 != 1 {
            world.cut_server_power(server, Duration::ZERO);
        }
        world.hosts[&server].volumes.state.borrow_mut().rewrite(b"copies/", |step| {
            let mut batches: Vec<Batch> = codec::decode(step).expect("the state is sound");
            batches
                .retain(|it| it.contents.groups == 0 || site_of(it.position.lane.server) == site_of(server));
            codec::encode(&batches)
        });
    })
}

/// West's states go back to the floor, so they lack the last links of the chains that it lies within. Then every lane log rots.
/// In half the cases those copies are the only source: west has no far host, and its seams' logs have not synced the links.
#[cfg_attr(test, test)]
pub(crate) fn a_site_that_was_away_gets_its_batches_from_the_others_copies() -> Verdict {
    for (seed, is_only_source) in (0..4).flat_map(|seed| [(seed, false), (seed, true)]) {
        let plan = if is_only_source { with_host_apart(three_sites(), 9) } else { three_sites() };
        let (mut world, west) = (stage(plan, seed)?, ids(&[7, 8, 9]));
        trade_everywhere(&mut world, ms(5000))?;
        if is_only_source {
            west.iter().for_each(|&server| machine(&mut world, server).seam_sync_delay = ms(10_000));
        }
        trade_everywhere(&mut world, ms(4000 + 450 * seed))?;
        for server in west {
            if is_only_source {
                world.hosts[&server].volumes.seams.borrow_mut().lose_unsynced();
            }
            world.cut_server_power(server, FOR_GOOD);
            machine(&mut world, server).seam_sync_delay = Duration::ZERO;
        }
        trade_everywhere(&mut world, ms(3000))?;
        world.run_for(3 * world.plan.tuning.checkpoint_interval)?;
        for server in world.servers() {
            rot_log(&mut world, server);
        }
        require_nothing_lost(&mut world)?;
    }
    Ok(())
}

/// One state of south's has merged an edit from north's lane. No other state and no log has it, of lanes or of seams.
#[test]
fn a_batch_that_is_left_in_one_far_state_comes_back_from_there() -> Verdict {
    let (mut world, ahead) = (stage(three_sites(), 0)?, ServerId(5));
    world.run_for(3 * world.plan.tuning.checkpoint_interval)?;
    let others = all_but(&world, ahead);
    let mut states = Vec::from_iter(others.into_iter().map(|it| (it, world.snapshot(it))));
    let [bucket, _] = Bucket::all_in(scope("south"));
    world.with_app(0, |app| app.leave_mark(bucket))?;
    world.run_for(ms(250))?;
    states.push((ahead, world.hosts[&ahead].volumes.copy()));
    for (server, earlier) in states {
        rot_log(&mut world, server);
        let volumes = &mut world.hosts.get_mut(&server).expect("the server exists").volumes;
        volumes.state = earlier.state;
        volumes.seams = earlier.seams;
    }
    require_nothing_lost(&mut world)
}

/// A host of north and a far server are cut off together, and give receipts. The far one's log rots, and it starts long
/// before the host does. Once it has met the host again, the host loses its disk.
fn lose_the_other_disk_of_a_receipt(has_copies: bool) -> Verdict {
    let (mut world, far) = (stage(three_sites(), 0)?, ServerId(9));
    let host = super::server_of(&world, 0).expect("the device is connected");
    let rest = Vec::from_iter(all_but(&world, far).into_iter().filter(|&server| server != host));
    world.links.divide(&[host, far], &rest, false, FOR_GOOD);
    rest.iter().for_each(|&server| world.stop_server(server, FOR_GOOD));
    world.run_for(ms(10_000))?;
    for number in 0..100 {
        let noise = Vec::from_iter((0..2000).map(|_| world.dice.number() as u8));
        super::put_value(&mut world, 0, &format!("noise/{number}"), noise)?;
        super::edit(&mut world, 0)?;
        world.run_for(ms(30))?;
    }
    world.run_for(3 * world.plan.tuning.checkpoint_interval)?;
    assert_eq!(world.handhelds[0].status(world.now).map(|status| status.unreceived_groups), Some(0));
    world.take_offline(0, FOR_GOOD);
    world.stop_server(host, ms(30_000));
    rot_log(&mut world, far);
    if !has_copies {
        world.hosts[&far].volumes.state.borrow_mut().erase(b"copies/");
    }
    world.run_for(ms(45_000))?;
    world.replace_disk(host, Default::default(), Duration::ZERO);
    require_nothing_lost(&mut world)
}

#[test]
fn a_far_server_that_starts_alone_keeps_the_batches_that_it_acknowledged() -> Verdict {
    lose_the_other_disk_of_a_receipt(true)
}

/// A state of format 34 has no copies of another site's batches.
#[cfg_attr(test, test)]
pub(crate) fn a_server_with_no_copies_waits_for_the_peer_that_has_its_lost_batches() -> Verdict {
    lose_the_other_disk_of_a_receipt(false)
}

/// The logs keep nothing that they need not, so the server begins at the floor, in the middle of its peers' chains.
#[cfg_attr(test, test)]
pub(crate) fn an_emptied_server_joins_in_the_middle_of_the_chains() -> Verdict {
    for seed in 0..10 {
        let (mut plan, emptied) = (three_sites(), ServerId(6));
        plan.tuning.segment_bytes = 16 << 10;
        plan.tuning.log_bytes_min = 1;
        let mut world = stage(plan, seed)?;
        trade_everywhere(&mut world, ms(9000))?;
        world.replace_disk(emptied, Default::default(), Duration::ZERO);
        trade_everywhere(&mut world, ms(10_000))?;
        Rule::Progress.require(world.hosts[&emptied].is_whole(world.now), || "it stays behind".into())?;
        // Few floors fall where a chain's head could have gone from every log, so it joins again at many.
        for _ in 0..8 {
            world.replace_disk(emptied, Default::default(), Duration::ZERO);
            let deadline = world.now + ms(10_000);
            trade_everywhere(&mut world, ms(3300))?;
            while !world.hosts[&emptied].is_whole(world.now) {
                Rule::Progress.require(world.now < deadline, || "it stays behind".into())?;
                trade_everywhere(&mut world, ms(300))?;
            }
        }
        require_nothing_lost(&mut world)?;
    }
    Ok(())
}

/// West is away, so nothing is pruned. North writes one value of 2 kB a hundred times, and then a hundred different ones.
#[test]
fn only_its_own_circle_copies_a_batch_and_nobody_writes_what_repeats() -> Verdict {
    let mut world = stage(three_sites(), 0)?;
    ids(&[7, 8, 9]).into_iter().for_each(|server| world.stop_server(server, FOR_GOOD));
    let sizes = |world: &World, server| {
        let volumes = &world.hosts[&ServerId(server)].volumes;
        let lanes = volumes.lanes.borrow().contents().map(<[u8]>::len).sum();
        let state = volumes.state.borrow();
        let copies = state.records().iter().filter(|(key, _)| key.starts_with(b"copies/"));
        [lanes, copies.map(|(_, batches)| batches.len()).sum::<usize>()]
    };
    let noise = |world: &mut World| Vec::from_iter((0..2000).map(|_| world.dice.number() as u8));
    let repeated = noise(&mut world);
    for is_repeated in [true, false] {
        for _ in 0..100 {
            let value = if is_repeated { repeated.clone() } else { noise(&mut world) };
            super::put_value(&mut world, 0, "noise", value)?;
            world.run_for(ms(20))?;
        }
        world.run_for(ms(1500))?;
        for server in [1, 2, 3, 6] {
            let sizes = sizes(&world, server);
            assert_eq!(
                sizes.map(|bytes| bytes > 200_000),
                [!is_repeated, !is_repeated && server <= 3],
                "server {server} has {sizes:?}"
            );
        }
    }
    Ok(())
}
