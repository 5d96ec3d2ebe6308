//! A backup has all that had a receipt when it began, or it fails.

#[cfg(test)]
mod partial;

use seamline_core::ServerId;

use super::{edit, ids, ms, one_site, stage};
use crate::plan::scope;
use crate::steps::{FOR_GOOD, RECOVERY_TIME_MAX, copies, unfit_server, wait};
use crate::violation::{Rule, Verdict};
use crate::world::World;

/// Every device writes until there is a backup. Any partition ends after a while. The oracle then judges the restore.
fn back_up_and_restore(world: &mut World) -> Verdict {
    let (heals_at, deadline) = (world.now + ms(20_000), world.now + RECOVERY_TIME_MAX);
    world.begin_backup();
    while world.backup.is_none() {
        Rule::Progress.require(world.now < deadline, || "no backup is ever whole".into())?;
        if heals_at <= world.now {
            world.links.rejoin();
        }
        (0..world.handhelds.len()).try_for_each(|device| edit(world, device))?;
        world.run_for(ms(if world.handhelds.len() > 1 { 500 } else { 10 }))?;
    }
    (0..world.handhelds.len()).for_each(|device| world.take_offline(device, FOR_GOOD));
    world.servers().into_iter().for_each(|server| world.cut_server_power(server, FOR_GOOD));
    world.run_for(ms(7000))?;
    let backup = world.backup.take().expect("it was waited for");
    world.restore_cluster(backup)?;
    wait(world, RECOVERY_TIME_MAX, unfit_server)?;
    let restored = copies(world)?;
    world.oracle.on_restored(restored, &[], true)
}

/// One of the site's hosts is far away, so its cut is always some receipts behind.
#[test]
fn a_backup_from_a_host_that_lags_has_every_receipt() -> Verdict {
    // The hosts that a backup reads are drawn, and only few draws take a lagging one for every scope.
    (0..64).try_for_each(|seed| {
        let mut plan = one_site(5, 1);
        if seed >= 8 {
            plan.far_delay = ms(200);
        }
        plan.topology.scopes.insert(scope("north"), ids(&[1, 4, 5]));
        back_up_and_restore(&mut stage(plan, seed)?)
    })
}

/// Servers 2 and 3 each host every scope, so either could give a whole backup of its own side.
#[cfg_attr(test, test)]
pub(crate) fn no_backup_is_taken_of_one_side_of_a_partition() -> Verdict {
    ids(&[2, 3]).into_iter().try_for_each(|host| back_up_in_a_partition(0, Some(host)))
}

#[test]
fn nor_from_any_other_hosts() -> Verdict {
    (0..32).try_for_each(|seed| back_up_in_a_partition(seed, None))
}

/// Each side has a host of the site, and gives receipts.
fn back_up_in_a_partition(seed: u64, host: Option<ServerId>) -> Verdict {
    let mut plan = one_site(5, 2);
    plan.topology.scopes.insert(scope("north"), ids(&[2, 3, 4]));
    let mut world = stage(plan, seed)?;
    world.links.divide(&ids(&[1, 2]), &ids(&[3, 4, 5]), false, FOR_GOOD);
    for (handheld, server) in world.handhelds.iter_mut().zip(ids(&[2, 3])) {
        handheld.confined_to = Some(server);
    }
    (0..2).for_each(|device| world.reset_wires(device));
    world.run_for(ms(20_000))?;
    (0..2).try_for_each(|device| edit(&mut world, device))?;
    world.run_for(ms(2000))?;
    world.backup_host = host;
    back_up_and_restore(&mut world)
}
