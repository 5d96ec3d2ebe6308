//! The last phase of some runs: every server is destroyed, and the cluster is restored from a backup.
//!
//! The devices have mostly seen a future that is now lost, and their views are held to that until the operator gives it up. What must hold even then:
//!
//! - The backup is one cut: exactly the merge of some groups with all their causes.
//! - Views show groups whole, and with every cause that cannot be lost. If nothing is lost, they are judged as ever.
//! - Each unit is in just one place, and refusals and declines give true reasons.
//! - No unit is sold again. The oracle remembers the lost sales, and goes on checking each new one against them.
//! - Selling a right that the restore lost raises no alarm.
//! - No unit of a sale that the cluster has is left frozen, where an operator would release it.
//! - Whatever a device saved arrives, unless it has dropped that for lack of room.
//! - All hosts and all devices end up with the same rows.

use std::time::Duration;

use seamline_core::rights::Right;

use crate::oracle::Past;
use crate::steps::{FOR_GOOD, RECOVERY_TIME_MAX, copies, finish_changes, heal, unfit_server, wait};
use crate::theme::Theme;
use crate::violation::{Rule, Verdict};
use crate::workload::Action;
use crate::world::World;
use crate::{afterlife, twins};

/// Longer than any message is under way. In production, TLS keeps the old servers' messages from the new ones.
const DOWN_TIME: Duration = Duration::from_secs(7);

pub(crate) fn disaster(world: &mut World) -> Verdict {
    // One act of the disaster has about as much traffic as a quarter of the turmoil.
    let act_time = world.plan.turmoil_time / 4;
    let is_upheaval = matches!(world.plan.theme, Theme::Upheaval | Theme::Purge);
    if !is_upheaval {
        world.plan.changes.clear();
    }
    restock(world)?;
    world.begin_backup();
    world.begin_turmoil();
    world.run_for(act_time)?;
    (world.has_faults, world.has_traffic) = (false, false);
    world.mend_servers();
    world.clear_weather();
    if is_upheaval {
        finish_changes(world)?;
    }
    wait_for_backup(world)?;

    if world.plan.theme == Theme::Afterlife && world.dice.percent(50) {
        afterlife::force_some_seam(world)?;
    }
    let has_twins = world.plan.theme == Theme::Twins;
    if has_twins {
        twins::copy_devices(world, act_time)?;
    }
    let is_lossless = is_upheaval && world.dice.percent(50);
    let seen = if is_lossless {
        world.begin_traffic();
        world.run_for(act_time)?;
        lose_nothing(world).map(|()| Vec::new())?
    } else {
        lose_a_future(world, act_time)?
    };
    if is_upheaval {
        place_afresh(world);
    }
    if has_twins {
        twins::run_out_of_room(world)?;
    }
    restore(world, is_lossless)?;

    tracing::warn!("the devices come back");
    if has_twins {
        twins::upload_twice(world)?;
    }
    for handheld in &mut world.handhelds {
        handheld.offline_until = world.now + world.dice.up_to(act_time);
    }
    world.begin_turmoil();
    world.run_for(act_time)?;
    restock(world)?;
    world.run_for(act_time)?;
    world.has_faults = false;
    if is_upheaval {
        finish_changes(world)?;
    }
    heal(world)?;
    audit(world, if has_twins { &seen } else { &[] })
}

/// Founds the cluster again from its backup, and judges that before any device has reached it.
pub(crate) fn restore(world: &mut World, is_lossless: bool) -> Verdict {
    let backup = world.backup.take().expect("it was waited for");
    world.restore_cluster(backup)?;
    wait(world, RECOVERY_TIME_MAX, unfit_server)?;
    let restored = copies(world)?;
    let quarantine = if world.plan.theme == Theme::Purge { world.whole_quarantine() } else { Vec::new() };
    world.oracle.on_restored(restored, &quarantine, is_lossless)
}

/// The devices go offline in mid-traffic, and then the backup is taken. So each group is in that, in an outbox, or in both.
pub(crate) fn lose_nothing(world: &mut World) -> Verdict {
    (0..world.handhelds.len()).for_each(|device| world.take_offline(device, FOR_GOOD));
    world.backup = None;
    world.begin_backup();
    wait_for_backup(world)?;
    world.coverage.note("backup: lost nothing");
    destroy_servers(world)
}

fn wait_for_backup(world: &mut World) -> Verdict {
    // As the command advises, since two removed servers may have a receipt.
    if world.backup.is_none() {
        crate::stranding::insist(world, World::shut_out_scrapped_servers)?;
    }
    wait(world, RECOVERY_TIME_MAX, |world| world.backup.is_none().then(|| "no backup is ever whole".into()))
}

/// The restored cluster has its scopes on other servers than the backup says, and than the devices expect.
fn place_afresh(world: &mut World) {
    let topology = &mut world.plan.topology;
    for hosts in topology.scopes.values_mut() {
        *hosts = world.dice.shuffled(topology.servers.keys().copied()).into_iter().take(3).collect();
    }
}

/// The shift has ended with everything sold, so there must be more.
pub(crate) fn restock(world: &mut World) -> Verdict {
    let (Some(&device), items) = (world.running_devices().first(), world.plan.stock.len()) else {
        return Ok(());
    };
    (0..items).try_for_each(|item| world.with_app(device, |app| app.replenish(item)))
}

/// Trade goes on after the backup, some of it offline, until the servers are gone. Returns, for each device, all
/// the groups that there were when it was last in touch.
fn lose_a_future(world: &mut World, act_time: Duration) -> Verdict<Vec<Past>> {
    let mut seen = vec![None; world.handhelds.len()];
    world.begin_traffic();
    for percent in [40, 100] {
        world.run_for(act_time / 2)?;
        for (device, seen) in seen.iter_mut().enumerate().filter(|(_, seen)| seen.is_none()) {
            if world.dice.percent(percent) {
                world.take_offline(device, FOR_GOOD);
                *seen = Some(world.oracle.history.everything());
            }
        }
    }
    destroy_servers(world)?;
    Ok(seen.into_iter().flatten().collect())
}

fn destroy_servers(world: &mut World) -> Verdict {
    tracing::warn!("disaster");
    world.servers().into_iter().for_each(|server| world.cut_server_power(server, FOR_GOOD));
    for device in world.running_devices() {
        world.with_app(device, |app| app.act(Action::Edit))?;
    }
    world.has_traffic = false;
    world.run_for(DOWN_TIME)
}

pub(crate) fn audit(world: &mut World, seen: &[Past]) -> Verdict {
    let scopes = crate::oracle::agreed_scopes(copies(world)?)?;
    for (rows, (key, row)) in scopes.values().flat_map(|rows| rows.iter().map(move |row| (rows, row))) {
        // A right that was lost with a region shows its uses as taken on trust, and the console leaves those out.
        let trusted = rows.get(&Right::trusted_key(key)).filter(|_| world.lost_cuts.may_be_any());
        let is_calm =
            row.usage.as_ref().is_none_or(|usage| usage.twice == Right::used_on_trust(row, trusted));
        Rule::Alarm.require(is_calm, || format!("{key} raises an alarm, and was used only once"))?;
    }
    let survivors = world.running_devices().into_iter().map(|device| &world.handhelds[device]);
    let saved = Vec::from_iter(survivors.flat_map(|handheld| handheld.memory.saved.clone()));
    world.oracle.audit_restored(&scopes, &saved)?;
    for device in world.running_devices() {
        let history = &world.oracle.history;
        let was_seen = |dot| seen.get(device).is_some_and(|seen| history.is_in(dot, seen));
        let mut due = world.handhelds[device].memory.saved.iter().filter(|&&dot| !was_seen(dot));
        if let Some(dot) = due.find(|&&dot| !history.has_arrived(dot, &scopes)) {
            return Err(
                Rule::Durability.broken(format!("{dot} was on its device at the restore, and is gone"))
            );
        }
        world.with_app(device, |app| app.check_view_is_of(&scopes))?;
    }
    Ok(())
}
