//! What a server is spared of the work of other circles: copies, decompression, syncs and gossip.

use std::time::Duration;

use seamline_core::{ServerId, ServerInfo};
use seamline_server::Order;

use super::chains::{require_nothing_lost, three_sites, trade_everywhere};
use super::disks::rot_log;
use super::{all_but, catch_moment, ids, machine, ms, put, stage};
use crate::oracle::Bucket;
use crate::ousting::insist;
use crate::plan::scope;
use crate::steps::FOR_GOOD;
use crate::violation::{Rule, Verdict};
use crate::world::World;

/// The devices of the three sites.
const NORTH: usize = 0;
const SOUTH: usize = 1;
const WEST: usize = 2;

fn mark(world: &mut World, device: usize, site: &str) -> Verdict {
    let [bucket, _] = Bucket::all_in(scope(site));
    world.with_app(device, |app| app.leave_mark(bucket)).map(drop)
}

/// North and south trade, each in its own scope. Only server 1 syncs its copies, and then loses them, as every lane log rots.
/// So all that is left of north's batches is in one state of south's, which merged no row from them.
#[cfg_attr(test, test)]
pub(crate) fn a_far_state_keeps_a_batch_of_which_only_one_other_disk_has_a_copy() -> Verdict {
    let (mut world, copier, far) = (stage(three_sites(), 0)?, ServerId(1), ServerId(6));
    world.take_offline(WEST, FOR_GOOD);
    world.run_for(3 * world.plan.tuning.checkpoint_interval)?;
    let mut disks = Vec::from_iter(all_but(&world, far).into_iter().map(|it| (it, world.snapshot(it))));
    let slow = all_but(&world, copier);
    let delay_copies = |world: &mut World, delay| {
        for &server in &slow {
            machine(world, server).seam_sync_delay = delay;
            machine(world, server).state_sync_delay = delay;
        }
    };
    delay_copies(&mut world, ms(60_000));
    for _ in 0..60 {
        mark(&mut world, NORTH, "north")?;
        mark(&mut world, SOUTH, "south")?;
        world.run_for(ms(30))?;
    }
    // One edit of south's takes the far state past every cut that a device has been shown.
    world.take_offline(SOUTH, FOR_GOOD);
    world.run_for(ms(200))?;
    mark(&mut world, NORTH, "south")?;
    catch_moment(&mut world, "the edit is received", |world| {
        world.handhelds[NORTH].status(world.now).is_some_and(|status| status.unreceived_groups == 0)
    })?;
    world.take_offline(NORTH, FOR_GOOD);
    world.run_for(ms(250))?;
    disks.push((far, world.hosts[&far].volumes.copy()));
    delay_copies(&mut world, Duration::ZERO);
    for (server, earlier) in disks {
        rot_log(&mut world, server);
        let volumes = &mut world.hosts.get_mut(&server).expect("the server exists").volumes;
        volumes.state = earlier.state;
        volumes.seams = earlier.seams;
    }
    require_nothing_lost(&mut world)
}

/// The far servers are busy, so they have batches in which to name north's.
#[test]
fn busy_servers_copy_little_but_their_own_circles_batches() -> Verdict {
    let mut plan = three_sites();
    plan.tuning.checkpoint_interval = ms(60_000);
    let mut world = stage(plan, 0)?;
    for number in 0..100 {
        let noise = Vec::from_iter((0..2000).map(|_| world.dice.number() as u8));
        super::put_value(&mut world, NORTH, &format!("noise/{number}"), noise)?;
        trade_everywhere(&mut world, ms(30))?;
    }
    trade_everywhere(&mut world, ms(1500))?;
    for (server, host) in &world.hosts {
        let seams: usize = host.volumes.seams.borrow().contents().map(<[u8]>::len).sum();
        let state = host.volumes.state.borrow();
        let copies = state.records().iter().filter(|(key, _)| key.starts_with(b"copies/"));
        let sizes = [seams, copies.map(|(_, batches)| batches.len()).sum()];
        // North's far hosts merge its batches too.
        assert_eq!(sizes.map(|bytes| bytes > 200_000), [server.0 <= 5; 2], "server {server} has {sizes:?}");
    }
    Ok(())
}

/// North moves to a server of south's, whose store keeps falling behind its log. So the log has sent steps with north's
/// batches before it hears that the store hosts north.
#[cfg_attr(test, test)]
pub(crate) fn a_server_reads_the_chains_of_a_scope_as_soon_as_it_may_host_that() -> Verdict {
    for seed in 0..6 {
        let (mut world, newcomer) = (stage(three_sites(), seed)?, ServerId(6));
        trade_everywhere(&mut world, ms(1000))?;
        let order = Order::Move(scope("north"), ids(&[1, 2, 6]));
        for _ in 0..40 {
            ids(&[1, 2, 4]).into_iter().for_each(|voter| drop(world.give_order(voter, &order)));
            // That leaves it time for about one turn.
            world.block_store(newcomer, world.now + ms(90) - Duration::from_micros(250));
            trade_everywhere(&mut world, ms(90))?;
        }
        insist(&mut world, ServerId(1), &order, |it| {
            it.placement.topology.is_host(newcomer, scope("north"))
        })?;
        require_nothing_lost(&mut world)?;
    }
    Ok(())
}

/// Every acknowledgement takes 60 ms, as when all are short of CPU. A batch is then late for both hedges.
#[cfg_attr(test, test)]
pub(crate) fn late_batches_cost_no_more_syncs_than_prompt_ones() -> Verdict {
    let mut syncs_a_batch = Vec::new();
    for near_delay in [ms(1), ms(30)] {
        let mut plan = three_sites();
        (plan.near_delay, plan.far_delay) = (near_delay, ms(40));
        let mut world = stage(plan, 0)?;
        let mut counts = Vec::new();
        for (round, steps) in [300, 1000].into_iter().enumerate() {
            for step in 0..steps {
                put(&mut world, NORTH, &format!("{round}/{step}"), 20)?;
                world.run_for(ms(10))?;
            }
            let syncs: u64 = world.hosts.values().map(|host| host.volumes.lanes.borrow().syncs).sum();
            let statuses = world.hosts.values().filter_map(|host| host.status(world.now));
            counts.push((syncs, statuses.map(|status| status.counters.sealed_batches).sum::<u64>()));
        }
        syncs_a_batch.push((counts[1].0 - counts[0].0) as f64 / (counts[1].1 - counts[0].1) as f64);
    }
    let is_frugal = syncs_a_batch[1] <= syncs_a_batch[0] + 0.25;
    Rule::Quiet.require(is_frugal, || format!("a batch takes {syncs_a_batch:?} syncs, if prompt and if late"))
}

/// Server 3 votes in no seam with server 5, and server 4 does with server 1.
#[test]
fn a_stranger_is_sent_less_gossip_and_is_never_silent_for_long() -> Verdict {
    let mut world = stage(three_sites(), 0)?;
    world.run_for(ms(2000))?;
    let mut longest = [0; 3];
    for _ in 0..300 {
        world.run_for(ms(10))?;
        for (longest, (server, peer)) in longest.iter_mut().zip([(3, 2), (1, 4), (3, 5)]) {
            let peers = world.hosts[&ServerId(server)].status(world.now).expect("it is running").peers;
            let silent_ms = peers.iter().find(|it| it.id == ServerId(peer)).and_then(|it| it.silent_ms);
            *longest = silent_ms.expect("it has been heard").max(*longest);
        }
    }
    // A status is as of the log's last tick.
    let [neighbour, co_voter, stranger] = longest;
    assert!(neighbour <= 220 && co_voter <= 220 && (280..=420).contains(&stranger), "{longest:?}");
    Ok(())
}

/// With eighteen servers, north's bundles go to west at the tick, since the two share no scope. All of north's hosts are sealing.
#[cfg_attr(test, test)]
pub(crate) fn an_edit_for_a_far_site_does_not_wait_for_the_tick() -> Verdict {
    let mut plan = three_sites();
    let info = |id| ServerInfo { address: format!("server-{id}"), region: "elsewhere".into() };
    plan.topology.servers.extend((10..=18).map(|id| (ServerId(id), info(id))));
    let (mut world, far) = (stage(plan, 0)?, ServerId(8));
    let merged = |world: &World| world.hosts[&far].status(world.now).map(|it| it.counters.applied_groups);
    let mut longest = Duration::ZERO;
    for round in 0..20 {
        for step in 0..10 + round {
            put(&mut world, NORTH, &format!("{round}/{step}"), 20)?;
            world.run_for(ms(10))?;
        }
        let (before, made_at) = (merged(&world), world.now);
        mark(&mut world, NORTH, "west")?;
        catch_moment(&mut world, "west merges the edit", |world| merged(world) > before)?;
        longest = longest.max(world.now - made_at);
    }
    let on_the_way = world.plan.device_delay + world.plan.far_delay;
    Rule::Progress.require(longest <= on_the_way + ms(70), || {
        format!("an edit takes {longest:?}, {on_the_way:?} of it on links")
    })
}
