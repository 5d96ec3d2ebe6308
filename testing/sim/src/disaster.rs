//! The last phase of some runs: every server is destroyed, and the cluster is restored from a backup.
//!
//! The devices have seen a future that is now lost, so their views are no longer held to its causes. What must hold:
//!
//! - The backup is one cut: exactly the merge of some groups with all their causes.
//! - No unit is sold again. The oracle remembers the lost sales, and goes on checking each new one against them.
//! - Selling a right that the restore lost raises no alarm.
//! - No unit of a sale that the cluster has is left frozen, where an operator would release it.
//! - Whatever a device saved that no old server can have seen arrives.
//! - All hosts and all devices end up with the same rows.

use std::time::Duration;

use crate::oracle::Past;
use crate::steps::{FOR_GOOD, RECOVERY_TIME_MAX, copies, heal, unfit_server, wait};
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
    world.plan.changes.clear();
    restock(world)?;
    world.begin_backup();
    world.begin_turmoil();
    world.run_for(act_time)?;
    (world.has_faults, world.has_traffic) = (false, false);
    world.mend_servers();
    world.clear_weather();
    wait(world, RECOVERY_TIME_MAX, |world| world.backup.is_none().then(|| "no backup is ever whole".into()))?;

    if world.plan.theme == Theme::Afterlife && world.dice.percent(50) {
        afterlife::force_some_seam(world)?;
    }
    let has_twins = world.plan.theme == Theme::Twins;
    if has_twins {
        twins::copy_devices(world, act_time)?;
    }
    let seen = lose_a_future(world, act_time)?;
    let backup = world.backup.take().expect("it was waited for");
    world.restore_cluster(backup)?;
    wait(world, RECOVERY_TIME_MAX, unfit_server)?;
    let restored = copies(world)?;
    world.oracle.on_restored(restored)?;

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
    heal(world)?;
    audit(world, &seen)
}

/// The shift has ended with everything sold, so there must be more.
fn restock(world: &mut World) -> Verdict {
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
    tracing::warn!("disaster");
    world.servers().into_iter().for_each(|server| world.cut_server_power(server, FOR_GOOD));
    for device in world.running_devices() {
        world.with_app(device, |app| app.act(Action::Edit))?;
    }
    world.has_traffic = false;
    world.run_for(DOWN_TIME)?;
    Ok(seen.into_iter().flatten().collect())
}

fn audit(world: &mut World, seen: &[Past]) -> Verdict {
    let scopes = crate::oracle::agreed_scopes(copies(world)?)?;
    for (key, row) in scopes.values().flatten() {
        let is_calm = row.usage.as_ref().is_none_or(|usage| usage.twice.is_empty());
        Rule::Alarm.require(is_calm, || format!("{key} raises an alarm, and was used only once"))?;
    }
    crate::oracle::require_booked(&scopes, &world.oracle.sales)?;
    for device in world.running_devices() {
        let history = &world.oracle.history;
        let mut due =
            world.handhelds[device].memory.saved.iter().filter(|&&dot| !history.is_in(dot, &seen[device]));
        if let Some(dot) = due.find(|&&dot| !history.has_arrived(dot, &scopes)) {
            return Err(
                Rule::Durability.broken(format!("{dot} was in an outbox at the restore, and is gone"))
            );
        }
        world.with_app(device, |app| app.check_view_is_of(&scopes))?;
    }
    Ok(())
}
