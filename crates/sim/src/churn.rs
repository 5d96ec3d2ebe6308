//! Servers restart again and again, and must forget the lanes that they leave, while a device is away for all of it.
//!
//! Then one of them loses a disk with batches that nobody else has, and gets it back around the time that their lane is
//! retired. The audit that follows shows whether any edit was lost, or merged by some hosts only.

use std::time::Duration;

use seamline_core::ServerId;

use crate::story::{CHECK_INTERVAL, FOR_GOOD, RECOVERY_TIME_MAX, heal, unfit_server, wait};
use crate::violation::{Rule, Verdict};
use crate::workload::Action;
use crate::world::World;

/// Long enough for an edit to be sealed and synced, and too short for a server to notice that it is cut off.
pub(crate) const SEALING_TIME: Duration = Duration::from_millis(300);
/// Long enough for a new lane to get into every cut, and too short for the one before it to be retired.
const SPREADING_TIME: Duration = Duration::from_secs(1);

pub(crate) fn churn(world: &mut World) -> Verdict {
    tracing::warn!("churn");
    // The turmoil may have left a server in a lane that cannot be retired. From now on, each must replace the last.
    world.servers().into_iter().try_for_each(|server| restart(world, server))?;
    heal(world)?;
    let lanes_max = lanes(world).max().unwrap_or(0);
    let is_flat = |world: &World| unfit_server(world).is_none() && lanes(world).all(|it| it <= lanes_max);
    if let Some(absentee) = world.dice.pick(&world.running_devices()) {
        world.take_offline(absentee, FOR_GOOD);
    }
    let pacer = world.add_device(world.plan.topology.root);
    world.begin_traffic();
    for _ in 0..world.dice.within(1..=4) {
        let server = world.dice.pick(&world.servers()).expect("there is a server");
        restart(world, server)?;
    }
    work_until(world, pacer, is_flat)?;
    world.coverage.note("server: retired dead lanes");

    if let Some(server) = strand_batches(world, pacer)? {
        wait(world, RECOVERY_TIME_MAX, unfit_server)?;
        let spread_at = world.now + SPREADING_TIME;
        work_until(world, pacer, |world| world.now >= spread_at)?;
        let lanes_most = lanes(world).min().unwrap_or(0);
        let delay = world.dice.millis(1..=8000);
        let moment = world.dice.one_of([world.now + delay, FOR_GOOD, FOR_GOOD]);
        work_until(world, pacer, |world| world.now >= moment || lanes(world).any(|it| it < lanes_most))?;
        let down_time = world.dice.millis(1..=3000);
        world.restore_disk(server, down_time);
        work_until(world, pacer, is_flat)?;
    }
    heal(world)
}

pub(crate) fn restart(world: &mut World, server: ServerId) -> Verdict {
    world.cut_server_power(server, Duration::ZERO);
    wait(world, RECOVERY_TIME_MAX, unfit_server)
}

/// How many lanes each running server's cut lists.
fn lanes(world: &World) -> impl Iterator<Item = usize> {
    world.hosts.values().filter_map(|host| Some(host.status(world.now)?.lanes))
}

/// Goes on until the floor has risen so many more times at every server.
pub(crate) fn raise_floor(world: &mut World, pacer: usize, raises: u64) -> Verdict {
    wait(world, RECOVERY_TIME_MAX, unfit_server)?;
    let goal = floors(world).max().unwrap_or(0) + raises;
    work_until(world, pacer, |world| floors(world).all(|edition| edition >= goal))
}

/// The edition of each running server's floor.
fn floors(world: &World) -> impl Iterator<Item = u64> {
    world.hosts.values().filter_map(|host| Some(host.status(world.now)?.floor))
}

/// The floor rises only while there is work, so one device keeps editing.
fn work_until(world: &mut World, pacer: usize, is_done: impl Fn(&World) -> bool) -> Verdict {
    let deadline = world.now + RECOVERY_TIME_MAX;
    while !is_done(world) {
        Rule::Progress.require(world.now < deadline, || {
            format!("dead lanes are never retired: {:?}", lanes(world).collect::<Vec<_>>())
        })?;
        world.with_app(pacer, |app| app.act(Action::Edit))?;
        world.run_for(CHECK_INTERVAL)?;
    }
    Ok(())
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
