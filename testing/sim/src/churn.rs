//! Servers restart again and again, and the floor must pass the lanes that they leave, while a device is away for all of it.
//!
//! Then one of them loses a disk with batches that nobody else has, and gets it back once the floor has passed what seemed
//! to be their lane's end. The audit that follows shows whether any edit was lost, or merged by some hosts only.

use std::time::Duration;

use seamline_core::ServerId;

use crate::steps::{CHECK_INTERVAL, FOR_GOOD, RECOVERY_TIME_MAX, heal, unfit_server, wait};
use crate::violation::{Rule, Verdict};
use crate::workload::Action;
use crate::world::World;

/// Long enough for an edit to be sealed and synced, and too short for a server to notice that it is cut off.
pub(crate) const SEALING_TIME: Duration = Duration::from_millis(300);
/// Enough for the floor to pass all that was sealed before, and for logs to be pruned up to it.
const FLOOR_RAISES: u64 = 6;

pub(crate) fn churn(world: &mut World) -> Verdict {
    tracing::warn!("churn");
    world.servers().into_iter().try_for_each(|server| restart(world, server))?;
    heal(world)?;
    if let Some(absentee) = world.dice.pick(&world.running_devices()) {
        world.take_offline(absentee, FOR_GOOD);
    }
    let pacer = world.add_device(world.plan.topology.root);
    world.begin_traffic();
    for _ in 0..world.dice.within(1..=4) {
        let server = world.dice.pick(&world.servers()).expect("there is a server");
        restart(world, server)?;
    }
    raise_floor(world, pacer, FLOOR_RAISES)?;

    if let Some(server) = strand_batches(world, pacer)? {
        let raises = world.dice.within(0..=FLOOR_RAISES);
        raise_floor(world, pacer, raises)?;
        let down_time = world.dice.millis(1..=3000);
        world.restore_disk(server, down_time);
        raise_floor(world, pacer, FLOOR_RAISES)?;
    }
    heal(world)
}

pub(crate) fn restart(world: &mut World, server: ServerId) -> Verdict {
    world.cut_server_power(server, Duration::ZERO);
    wait(world, RECOVERY_TIME_MAX, unfit_server)
}

/// Goes on until the floor has risen so many more times at every server. That takes work, so one device keeps editing.
pub(crate) fn raise_floor(world: &mut World, pacer: usize, raises: u64) -> Verdict {
    wait(world, RECOVERY_TIME_MAX, unfit_server)?;
    let goal = floors(world).max().unwrap_or(0) + raises;
    let deadline = world.now + RECOVERY_TIME_MAX;
    while floors(world).any(|edition| edition < goal) {
        Rule::Progress.require(world.now < deadline, || {
            format!("the floor never comes to edition {goal}: {:?}", floors(world).collect::<Vec<_>>())
        })?;
        world.with_app(pacer, |app| app.act(Action::Edit))?;
        world.run_for(CHECK_INTERVAL)?;
    }
    Ok(())
}

/// The edition of each running server's floor.
fn floors(world: &World) -> impl Iterator<Item = u64> {
    world.hosts.values().filter_map(|host| Some(host.status(world.now)?.floor))
}

/// Some device's server seals its edit while cut off, and then both lose their disks. Returns that server.
fn strand_batches(world: &mut World, pacer: usize) -> Verdict<Option<ServerId>> {
    let served = |device: usize| Some((device, world.handhelds[device].status(world.now)?.server?));
    let served: Vec<_> =
        world.running_devices().into_iter().filter(|&it| it != pacer).filter_map(served).collect();
    let Some((device, server)) = world.dice.pick(&served) else { return Ok(None) };
    world.links.divide(&[server], &world.servers(), false, world.now + 2 * SEALING_TIME);
    world.with_app(device, |app| app.act(Action::Edit))?;
    world.run_for(SEALING_TIME)?;
    Ok(world.mislay_disks(server, device).then_some(server))
}
