//! What a device is shown when it comes back, or when its server goes.

use seamline_core::{Permissions, Role, Roles, ServerId, Shape};
use seamline_device::{Error, WaitingFor};
use seamline_server::{AccessOrder, Order, Overview};

use super::{catch_moment, edit, ms, one_site, put, stage};
use crate::forgery::require_agreement;
use crate::oracle::Bucket;
use crate::ousting::insist;
use crate::plan::scope;
use crate::steps::{FOR_GOOD, RECOVERY_TIME_MAX, audit, heal, unrest, wait};
use crate::violation::{Rule, Verdict};
use crate::workload::Habit;
use crate::world::{AccessChange, World};

fn watch(world: &mut World, device: usize, prefix: &str) -> Verdict {
    world.with_app(device, |app| app.watch(Shape::new(scope("north"), prefix)))
}

fn shown(world: &mut World, device: usize, prefix: &str) -> Verdict<usize> {
    let count = |rows: Vec<_>| rows.len();
    world.with_app(device, |app| Ok(app.run.replica.view().scan(scope("north"), prefix).map_or(0, count)))
}

fn remove(world: &mut World, device: usize, key: &str) -> Verdict {
    world.with_app(device, |app| {
        let outcome = app.run.replica.commit::<_, Error>(app.now, |tx| tx.remove(scope("north"), key));
        outcome.map(drop).map_err(|error| Rule::NeverRefused.broken(error.to_string()))
    })
}

#[cfg_attr(test, test)]
pub(crate) fn what_a_device_has_shown_of_its_own_outlasts_a_power_cut() -> Verdict {
    let mut world = stage(one_site(3, 1), 0)?;
    watch(&mut world, 0, "a/")?;
    world.run_for(ms(2000))?;
    edit(&mut world, 0)?;
    world.stop_device(0, ms(100));
    let memory = &mut world.handhelds[0].memory;
    memory.disk.borrow_mut().lose_unsynced();
    memory.lose_power(&mut world.dice);
    heal(&mut world)?;
    audit(&mut world, false)
}

#[cfg_attr(test, test)]
pub(crate) fn what_a_device_has_shown_of_others_outlasts_a_power_cut() -> Verdict {
    lose_power_after_news(Habit::Reads, false)
}

#[cfg_attr(test, test)]
pub(crate) fn what_a_transaction_has_told_of_others_outlasts_a_power_cut() -> Verdict {
    lose_power_after_news(Habit::Asks, false)
}

#[cfg_attr(test, test)]
pub(crate) fn the_cut_before_a_page_outlasts_a_power_cut() -> Verdict {
    lose_power_after_news(Habit::Glances, true)
}

/// Cuts a device's power at each of several times after another device's edit.
fn lose_power_after_news(habit: Habit, fetches: bool) -> Verdict {
    (0..60).step_by(4).chain([300, 2000]).try_for_each(|after_ms| lose_power_at(habit, fetches, after_ms))
}

fn lose_power_at(habit: Habit, fetches: bool, after_ms: u64) -> Verdict {
    let mut world = stage(one_site(3, 2), 0)?;
    (0..2).try_for_each(|device| ["a/", "b/"].iter().try_for_each(|it| watch(&mut world, device, it)))?;
    world.run_for(ms(2000))?;
    // Its own group is synced, and with it the shapes. A view that holds nothing would not be judged.
    edit(&mut world, 0)?;
    world.run_for(ms(2000))?;
    world.handhelds[0].run.as_mut().expect("the app is running").habit = habit;
    edit(&mut world, 1)?;
    if fetches {
        world.run_for(ms(400))?;
        let home = world.handhelds[0].identity.home;
        world.with_app(0, |app| {
            Bucket::all_in(home).into_iter().try_for_each(|bucket| app.fetch_bucket(bucket))
        })?;
    }
    world.run_for(ms(after_ms))?;
    world.stop_device(0, ms(100));
    let memory = &mut world.handhelds[0].memory;
    memory.disk.borrow_mut().lose_unsynced();
    memory.lose_power(&mut world.dice);
    heal(&mut world)?;
    audit(&mut world, false)
}

#[test]
fn a_gate_that_is_cut_off_every_few_pieces_still_catches_up() -> Verdict {
    let (mut world, rows) = (stage(one_site(3, 2), 0)?, 10_000);
    watch(&mut world, 1, "gate/")?;
    world.run_for(ms(2000))?;
    world.take_offline(1, world.now + ms(60_000));
    for row in 0..rows {
        put(&mut world, 0, &format!("gate/{row}"), 800)?;
        world.run_for(ms(5))?;
    }
    world.handhelds[1].chased_until = FOR_GOOD;
    world.has_faults = true;
    world.run_for(ms(300_000))?;
    assert_eq!(shown(&mut world, 1, "gate/")?, rows);
    Ok(())
}

/// A scan that is made for a later gate finds no trace of the removals, so it must not serve an earlier one.
#[cfg_attr(test, test)]
pub(crate) fn a_gate_that_missed_forgotten_removals_is_not_served_from_anothers_scan() -> Verdict {
    let (till, early, late, present) = (0, 1, 2, 3);
    let mut plan = one_site(1, 4);
    plan.tuning.tombstones = 1;
    plan.tuning.recent_bytes = 4096;
    let mut world = stage(plan, 0)?;
    let keys: Vec<_> = (0..8).map(|row| format!("gate/{row}")).collect();
    [early, late].into_iter().try_for_each(|device| watch(&mut world, device, "gate/"))?;
    keys.iter().try_for_each(|key| put(&mut world, till, key, 20))?;
    world.run_for(ms(2000))?;

    world.take_offline(early, FOR_GOOD);
    for key in &keys {
        remove(&mut world, till, key)?;
        world.run_for(ms(100))?;
    }
    world.run_for(ms(1000))?;
    world.take_offline(late, FOR_GOOD);
    // The server gives up on both, and the changes that it has in memory move on.
    world.run_for(ms(40_000))?;
    for row in 0..20 {
        put(&mut world, till, &format!("other/{row}"), 1000)?;
        world.run_for(ms(20))?;
    }
    // A server scans like that only for a shape with several watchers.
    watch(&mut world, present, "gate/")?;
    for device in [late, early] {
        world.handhelds[device].offline_until = world.now;
        let is_synced = |world: &mut World| {
            world.handhelds[device].status(world.now).is_some_and(|it| it.server.is_some())
        };
        catch_moment(&mut world, "the gate is back", is_synced)?;
        world.run_for(ms(1000))?;
    }
    let is_exact = shown(&mut world, early, "gate/")? == shown(&mut world, present, "gate/")?;
    Rule::Exactness.require(is_exact, || "a gate still shows rows that were removed".into())
}

/// The host is gone before any digests can differ, and only its devices still have its version of the group.
#[cfg_attr(test, test)]
pub(crate) fn devices_agree_on_a_forged_group_although_the_odd_host_is_lost_at_once() -> Verdict {
    const PREFIX: &str = "forgery/";
    // The moment is between a host's cut and its next gossip, so some tries are closer together.
    let delays = (0..24).map(|step| 40 + 5 * step).chain(10..82);
    for (seed, delay_ms) in (0..).zip(delays) {
        let mut world = stage(one_site(3, 8), seed)?;
        for (device, name) in (0..8).flat_map(|device| [(device, "north"), (device, "root")]) {
            world.with_app(device, |app| app.watch(Shape::new(scope(name), PREFIX)))?;
        }
        heal(&mut world)?;
        // Left to themselves, they would all be at the lead host.
        for device in 0..8 {
            world.handhelds[device].confined_to = Some(ServerId(1 + device as u16 % 3));
            world.take_offline(device, world.now);
        }
        let is_spread = |world: &mut World| {
            (0..8).all(|it| super::server_of(world, it) == world.handhelds[it].confined_to)
        };
        catch_moment(&mut world, "every host has devices", is_spread)?;
        world.run_for(ms(200))?;
        world.forge(PREFIX);
        world.run_for(ms(delay_ms))?;
        world.replace_disk(ServerId(1 + seed as u16 % 3), Default::default(), ms(3000));
        require_agreement(&mut world, PREFIX)?;
    }
    Ok(())
}

/// The app adds a shape between the device's greeting and the answer, which brings a role that forbids that shape.
#[cfg_attr(test, test)]
pub(crate) fn a_device_announces_no_shape_that_its_new_role_forbids() -> Verdict {
    let mut plan = one_site(3, 1);
    plan.topology.roles = AccessChange::first_roles();
    let mut world = stage(plan, 0)?;
    let (role, version) = (world.handhelds[0].identity.role, world.plan.topology.version);
    world.take_offline(0, FOR_GOOD);
    let blind = Permissions { read: Vec::new(), ..Roles::default().current(Role::Operator).clone() };
    let is_known = |overview: &Overview| overview.present.values().all(|it| it.version > version);
    insist(&mut world, ServerId(1), &Order::Access(AccessOrder::SetRoles(vec![(role, blind)])), is_known)?;

    world.handhelds[0].offline_until = world.now;
    let has_greeted = |world: &mut World| {
        world.handhelds[0].status(world.now).is_some_and(|it| it.waiting_for == Some(WaitingFor::Welcome))
    };
    catch_moment(&mut world, "the device greets a server", has_greeted)?;
    while world.with_app(0, |app| Ok(app.run.replica.topology().version))? == version {
        let prefix = format!("shape-{}/", world.now.as_millis());
        watch(&mut world, 0, &prefix)?;
        world.run_for(ms(3))?;
    }
    wait(&mut world, RECOVERY_TIME_MAX, unrest)
}
