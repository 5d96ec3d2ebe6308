//! Troubles that the oracle does not judge, since they cost only time, or that no seed is sure to reach. Each is set
//! up by hand.

use std::collections::VecDeque;
use std::time::Duration;

use seamline_core::{ServerId, Shape};
use seamline_device::Error;
use seamline_server::{Condition, Epoch, Order, Overview, Tuning};

use crate::dice::Dice;
use crate::machine::Machine;
use crate::ousting::insist;
use crate::plan::{Plan, scope};
use crate::story::found;
use crate::violation::Verdict;
use crate::world::World;

const FOR_EVER: Duration = Duration::from_secs(1000);

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// Three servers, and one site.
fn region(devices: usize) -> Verdict<World> {
    let mut plan = Plan::calm(devices);
    plan.topology.servers.retain(|id, _| id.0 <= 3);
    plan.topology.scopes.remove(&scope("south"));
    plan.topology.scopes.values_mut().for_each(|hosts| *hosts = (1..=3).map(ServerId).collect());
    plan.homes = vec![scope("north"); devices];
    let mut world = World::new(plan, Dice::new(0));
    found(&mut world).map(|()| world)
}

fn machine(world: &mut World, id: u16) -> &mut Machine {
    &mut world.hosts.get_mut(&ServerId(id)).unwrap().machine
}

fn put(world: &mut World, device: usize, key: &str, bytes: usize) -> Verdict {
    world.with_app(device, |app| {
        app.run
            .replica
            .commit::<_, Error>(app.now, |tx| tx.put(scope("north"), key, vec![7; bytes]))
            .unwrap();
        Ok(())
    })
}

/// Has each device write five times a second, and calls `meanwhile` every 10 ms. Returns the longest wait for a receipt.
fn trade(world: &mut World, seconds: usize, mut meanwhile: impl FnMut(&mut World)) -> Verdict<Duration> {
    let (mut waiting, mut longest) = (vec![VecDeque::new(); world.handhelds.len()], Duration::ZERO);
    for step in 0..100 * seconds {
        for (device, since) in waiting.iter_mut().enumerate() {
            let unreceived = world.handhelds[device].status(world.now).unwrap().unreceived_groups as usize;
            since.drain(..since.len().saturating_sub(unreceived));
            longest = longest.max(since.front().map_or(Duration::ZERO, |&at| world.now - at));
            if (step + device) % 20 == 0 {
                put(world, device, &format!("{device}/{step}"), 20)?;
                since.push_back(world.now);
            }
        }
        meanwhile(world);
        world.run_for(ms(10))?;
    }
    Ok(longest)
}

#[test]
fn a_gate_that_is_cut_off_every_few_pieces_still_catches_up() -> Verdict {
    let (mut world, rows) = (region(2)?, 10_000);
    world.with_app(1, |app| app.watch(Shape::new(scope("north"), "gate/")))?;
    world.run_for(ms(2000))?;
    world.take_offline(1, world.now + ms(60_000));
    for row in 0..rows {
        put(&mut world, 0, &format!("gate/{row}"), 800)?;
        world.run_for(ms(5))?;
    }
    world.handhelds[1].chased_until = FOR_EVER;
    world.has_faults = true;
    world.run_for(ms(300_000))?;
    let shown =
        world.with_app(1, |app| Ok(app.run.replica.view().scan(scope("north"), "gate/").unwrap().len()))?;
    assert_eq!(shown, rows);
    Ok(())
}

#[test]
fn the_one_server_with_a_good_disk_stays_in_service() -> Verdict {
    let mut world = region(12)?;
    (2..=3).for_each(|id| machine(&mut world, id).slow_until = FOR_EVER);
    let is_serving = |world: &mut World| {
        assert_eq!(world.hosts[&ServerId(1)].status(world.now).unwrap().condition, Condition::Serving);
    };
    trade(&mut world, 60, is_serving).map(drop)
}

#[test]
fn a_busy_server_is_left_as_promptly_as_any_when_it_fails() -> Verdict {
    let slow_its_disk = |world: &mut World| machine(world, 1).slow_until = FOR_EVER;
    let mute_it =
        |world: &mut World| (2..=3).for_each(|to| world.links.cut(ServerId(1), ServerId(to), FOR_EVER));
    for fail in [slow_its_disk, mute_it] {
        let mut world = region(60)?;
        let take_long_turns = |world: &mut World| {
            let (now, machine) = (world.now, machine(world, 1));
            if now >= machine.paused_until + ms(10) {
                machine.paused_until = now + ms(70);
            }
        };
        trade(&mut world, 3, take_long_turns)?;
        fail(&mut world);
        assert!(trade(&mut world, 10, take_long_turns)? < ms(2000));
    }
    Ok(())
}

/// Servers 3 to 5 force every seam and take over the one site, while 1 and 2 go on without them. Each side writes so many
/// rows, of which a thousand make its floor leave the other side behind. Then the partition heals.
fn schism(seed: u64, log_bytes_min: u64, rows: [usize; 2]) -> Verdict<World> {
    let ids = |ids: &[u16]| Vec::from_iter(ids.iter().copied().map(ServerId));
    let (root, site, rebels) = (scope("root"), scope("north"), ids(&[3, 4, 5]));
    let mut plan = Plan::calm(12);
    plan.topology.servers.remove(&ServerId(6));
    plan.topology.scopes = [(root, ids(&[1, 2, 3])), (site, ids(&[1, 2, 3]))].into();
    plan.homes = vec![site; 12];
    plan.tuning = Tuning {
        segment_bytes: 4 << 10,
        log_bytes_min,
        log_bytes_max: 64 << 10,
        checkpoint_interval: ms(300),
        ..plan.tuning
    };
    let mut world = World::new(plan, Dice::new(seed));
    found(&mut world)?;
    world.run_for(ms(2000))?;

    world.links.divide(&ids(&[1, 2]), &rebels, false, FOR_EVER);
    world.run_for(ms(3000))?;
    for scope in [root, site] {
        let is_led =
            |overview: &Overview| overview.leader(scope).is_some_and(|leader| rebels.contains(&leader));
        insist(&mut world, ServerId(3), &Order::ForceSeam(scope, Epoch::default()), is_led)?;
    }
    let has_moved = |overview: &Overview| rebels.iter().all(|host| overview.voters(site).contains(host));
    insist(&mut world, ServerId(3), &Order::Move(site, rebels.clone()), has_moved)?;
    for (server, rows) in [1, 3].into_iter().zip(rows) {
        let is_there = |device: &usize| {
            world.handhelds[*device].status(world.now).unwrap().server == Some(ServerId(server))
        };
        let device = (0..12).find(is_there).unwrap();
        for row in 0..rows {
            put(&mut world, device, &format!("{server}/{row}"), 20)?;
            world.run_for(ms(20))?;
        }
    }
    world.run_for(ms(2000))?;
    world.mend_servers();
    world.run_for(ms(30_000)).map(|()| world)
}

/// The servers whose copy of the site is large enough to have so many of those rows.
fn holders(world: &World, rows: u64) -> Vec<u16> {
    let has_them = |id: &u16| {
        let status = world.hosts[&ServerId(*id)].status(world.now).unwrap();
        status
            .scopes
            .iter()
            .any(|kept| kept.scope == scope("north") && kept.hosted && kept.bytes >= 48 * rows)
    };
    (1..=5).filter(has_them).collect()
}

#[test]
fn a_site_that_a_forced_root_has_moved_is_copied_from_the_side_that_pruned() -> Verdict {
    for seed in 0..3 {
        assert_eq!(holders(&schism(seed, 0, [1000, 100])?, 1100), [3, 4, 5]);
        // Both floors have risen, but one side has kept its log.
        assert_eq!(holders(&schism(seed, 200 << 10, [4000, 1000])?, 5000), [3, 4, 5]);
    }
    Ok(())
}

#[test]
fn if_both_sides_have_pruned_then_both_keep_what_they_have() -> Verdict {
    for (seed, wiped) in (0..8).zip([2, 5].into_iter().cycle()) {
        let mut world = schism(seed, 0, [1000, 1000])?;
        assert_eq!(holders(&world, 1000), [1, 2, 3, 4, 5]);
        world.replace_disk(ServerId(wiped), Default::default(), ms(100));
        world.run_for(ms(30_000))?;
        assert!((1..=5).all(|id| id == wiped || holders(&world, 1000).contains(&id)));
    }
    Ok(())
}
