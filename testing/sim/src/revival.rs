//! Several old disks come back at once, while every server that knows better is paused.
//!
//! That is more than the promises cover, so chance never brings it about. But no edit is destroyed in either script,
//! and so none may be lost. Both lost one when servers took old lanes as had: see `journal/decisions/retiring-lanes.md`.

use std::time::Duration;

use seamline_core::{Position, Scope, ServerId};
use seamline_server::{Finding, Inquiry};

use crate::churn::{SEALING_TIME, raise_floor, restart};
use crate::oracle::Bucket;
use crate::steps::{FOR_GOOD, RECOVERY_TIME_MAX, SPREAD_TIME_MAX, audit, heal, wait};
use crate::violation::{Rule, Verdict};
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
    wait_for_third_copies(world, [server, companion], &others)?;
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

/// A batch that both of the pair hold may have a receipt, or be a cut that a device was shown. It must outlive their disks.
/// One that only one of them holds is neither, and is not waited for.
fn wait_for_third_copies(world: &mut World, pair: [ServerId; 2], others: &[ServerId]) -> Verdict {
    let deadline = world.now + SPREAD_TIME_MAX;
    while let Some(batch) = held_only_by(world, pair, others) {
        Rule::Progress.require(world.now < deadline, || format!("only servers {pair:?} ever get {batch}"))?;
        world.run_for(Duration::from_millis(1))?;
    }
    Ok(())
}

fn held_only_by(world: &mut World, pair: [ServerId; 2], others: &[ServerId]) -> Option<Position> {
    let [first, second] = pair.map(|server| held(world, server));
    let elsewhere: Vec<_> = others.iter().flat_map(|&server| held(world, server)).collect();
    let has = |held: &[Position], batch: Position| {
        held.iter().any(|last| last.lane == batch.lane && last.number >= batch.number)
    };
    let mut ends = first.iter().chain(&second).copied();
    ends.find(|&batch| has(&first, batch) && has(&second, batch) && !has(&elsewhere, batch))
}

/// The last batch that a server has of each lane.
fn held(world: &mut World, server: ServerId) -> Vec<Position> {
    let host = world.hosts.get_mut(&server).expect("the server exists");
    let now = host.machine.clock.read(world.now);
    match host.server.as_mut().expect("the server runs").inquire(&Inquiry::Held, now) {
        Ok(Finding::Held(held)) => held,
        other => panic!("server {server} does not say what it holds: {other:?}"),
    }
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
