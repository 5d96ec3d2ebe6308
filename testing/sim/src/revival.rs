//! Several old disks come back at once, while every server that knows better is paused.
//!
//! That is more than the promises cover, so chance never brings it about. But no edit is destroyed in either script,
//! and so none may be lost. Both lost one when servers took old lanes as had: see `journal/decisions/retiring-lanes.md`.

use std::time::Duration;

use seamline_core::{Scope, ServerId};

use crate::churn::{SEALING_TIME, raise_floor, restart};
use crate::oracle::Bucket;
use crate::steps::{FOR_GOOD, RECOVERY_TIME_MAX, audit, heal, wait};
use crate::violation::Verdict;
use crate::world::World;

/// Long enough after a restart for the lane before it to seem finished for good.
const FLOOR_RAISES: u64 = 12;

pub(crate) fn revive(world: &mut World) -> Verdict {
    if world.dice.percent(50) { stale_majority(world) } else { stranded_batch(world) }?;
    heal(world)?;
    audit(world, false)
}

/// All servers but one go back to before two restarts, and give a receipt.
fn stale_majority(world: &mut World) -> Verdict {
    let root = world.plan.topology.root;
    let mut stale = world.dice.shuffled(world.servers());
    let sleeper = stale.pop().expect("there is a server");
    let disks: Vec<_> = stale.iter().map(|&server| (server, world.snapshot(server))).collect();
    stale.iter().chain(&stale).try_for_each(|&server| restart(world, server))?;
    raise_floor(world, 0, FLOOR_RAISES)?;
    heal(world)?;

    pause(world, &[sleeper]);
    disks.into_iter().for_each(|(server, disk)| world.replace_disk(server, disk, Duration::ZERO));
    let newcomer = world.add_device(root);
    wait_for_receipts(world, newcomer)?;
    edit(world, newcomer, root)?;
    wait_for_receipts(world, newcomer)?;
    world.coverage.note("fault: most disks went back at once");
    Ok(())
}

/// A server loses the only disk with some batch. Much later it has that disk again, and only a wiped server for company.
fn stranded_batch(world: &mut World) -> Verdict {
    let root = world.plan.topology.root;
    let author = world.add_device(root);
    heal(world)?;
    let server = |world: &World| world.handhelds[author].status(world.now).and_then(|status| status.server);
    if server(world).is_none() {
        wait(world, RECOVERY_TIME_MAX, |world| {
            server(world).is_none().then(|| "the author has no server".into())
        })?;
    }
    let server = server(world).expect("the wait has seen to that");
    let mut others = world.dice.shuffled(world.servers().into_iter().filter(|&other| other != server));
    world.links.divide(&[server], &others, false, FOR_GOOD);
    // An author that saw another server's cut would rightly wait for that server.
    world.handhelds[author].confined_to = Some(server);
    edit(world, author, root)?;
    world.run_for(SEALING_TIME)?;
    world.take_offline(author, FOR_GOOD);
    world.handhelds[author].confined_to = None;
    let disk = world.snapshot(server);
    world.replace_disk(server, Default::default(), Duration::ZERO);
    world.links.rejoin();
    raise_floor(world, 0, FLOOR_RAISES)?;

    let companion = others.pop().expect("there is another server");
    pause(world, &others);
    world.replace_disk(companion, Default::default(), Duration::ZERO);
    world.replace_disk(server, disk, Duration::ZERO);
    world.handhelds[author].offline_until = Duration::ZERO;
    wait_for_receipts(world, author)?;
    edit(world, author, root)?;
    wait_for_receipts(world, author)?;
    world.coverage.note("fault: a mislaid disk came back beside an empty one");
    Ok(())
}

/// What they have already sent is lost too.
fn pause(world: &mut World, servers: &[ServerId]) {
    world.links.divide(servers, &world.servers(), false, FOR_GOOD);
    for server in servers {
        world.hosts.get_mut(server).expect("the server exists").machine.paused_until = FOR_GOOD;
    }
}

fn edit(world: &mut World, device: usize, scope: Scope) -> Verdict {
    let [bucket, _] = Bucket::all_in(scope);
    world.with_app(device, |app| app.leave_mark(bucket)).map(drop)
}

fn wait_for_receipts(world: &mut World, device: usize) -> Verdict {
    wait(world, RECOVERY_TIME_MAX, |world| {
        let status = world.handhelds[device].status(world.now);
        let is_done = status.as_ref().is_some_and(|status| status.is_synced());
        (!is_done).then(|| format!("device {device} is not served from the old disks: {status:?}"))
    })
}
