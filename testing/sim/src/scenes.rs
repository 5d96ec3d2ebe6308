//! Troubles that the oracle does not judge, since they cost only time, or that no seed is sure to reach. Each is set
//! up by hand.

use std::collections::VecDeque;
use std::time::Duration;

use seamline_core::{ServerId, Shape};
use seamline_device::Error;
use seamline_server::Condition;

use crate::dice::Dice;
use crate::machine::Machine;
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

pub(crate) fn put(world: &mut World, device: usize, key: &str, bytes: usize) -> Verdict {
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
