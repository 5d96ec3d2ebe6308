//! Three ways in which a device leaves service, each amid traffic and faults.
//!
//! - Its certificate expires. It must deliver its outbox, and be shown nothing new until it is reinstated.
//! - It moves to another home. Once the library says that it may be emptied, it must have nothing left that others need.
//! - It is stolen. Of what it uploads once it is revoked, just what an operator accepts may be merged.

use std::time::Duration;

use seamline_core::Dot;
use seamline_server::{DeviceAnswer, DeviceCall, Progress, Ruling};

use crate::disaster::restock;
use crate::oracle::{Past, agreed_scopes};
use crate::steps::{FOR_GOOD, RECOVERY_TIME_MAX, audit, copies, heal, unfit_server, wait};
use crate::stranding::insist;
use crate::violation::{Rule, Verdict};
use crate::world::{Fate, TODAY_UNIX_S, World};

/// Short enough that a device is put away before a grant that is under way can reach it.
const GLANCE_INTERVAL: Duration = Duration::from_millis(2);

pub(crate) fn part(world: &mut World) -> Verdict {
    let partings: [fn(&mut World, usize) -> Verdict; 3] = [expire, move_away, steal];
    for parting in world.dice.shuffled(partings) {
        restock(world)?;
        world.begin_traffic();
        world.run_for(world.plan.turmoil_time / 4)?;
        let device = world.dice.pick(&world.running_devices()).expect("there are devices to spare");
        parting(world, device)?;
        audit(world, false)?;
    }
    Ok(())
}

fn expire(world: &mut World, device: usize) -> Verdict {
    tracing::warn!(device, "expiry");
    let before = go_dark(world, device);
    world.handhelds[device].issued_unix_s = 0;
    come_back_and_deliver(world, device)?;

    let (history, handheld) = (&world.oracle.history, &world.handhelds[device]);
    let shown = history.missing(&handheld.memory.known.from_servers, &before).next();
    Rule::RevokedStops.require(shown.is_none(), || format!("an expired device was shown {shown:?}"))?;
    let (saved, id) = (handheld.memory.saved.clone(), handheld.identity.device);
    insist(world, |world| {
        unmerged(world, &saved).map(|dot| format!("{dot} of an expired device is never merged"))
    })?;
    world.coverage.note("device: delivered while expired");

    insist(world, |world| world.rule_on(id, Ruling::Reinstated(TODAY_UNIX_S)))?;
    heal(world)?;
    let is_renewed = world.handhelds[device].issued_unix_s == TODAY_UNIX_S;
    Rule::Progress.require(is_renewed, || "a reinstated device gets no new certificate".into())
}

/// Does as `Device::move_to` does: opens the device, ends its shift, syncs, and replaces it with a new one.
fn move_away(world: &mut World, device: usize) -> Verdict {
    tracing::warn!(device, "move");
    world.handhelds[device].fate = Fate::Leaving;
    world.stop_device(device, Duration::ZERO);
    world.begin_turmoil();
    let (calm_at, mut ending_run) = (world.now + world.plan.turmoil_time, None);
    let holder = loop {
        Rule::Progress
            .require(world.now < calm_at + RECOVERY_TIME_MAX, || "a device never empties".into())?;
        if world.has_faults && world.now >= calm_at {
            end_turmoil(world);
        }
        world.run_for(GLANCE_INTERVAL)?;
        let handheld = &world.handhelds[device];
        let (Some(run), Some(status)) = (&handheld.run, handheld.status(world.now)) else { continue };
        let (writer, is_synced) = (run.replica.writer(), status.is_synced() && !run.is_waiting());
        if status.pending > 0 {
            ending_run = None;
        } else if ending_run == Some(writer) && is_synced && run.replica.holdings().is_empty() {
            break run.replica.holder();
        } else if (ending_run != Some(writer) || is_synced) && world.now >= handheld.machine.full_until {
            world.with_app(device, |app| app.end_shift())?;
            ending_run = Some(writer);
        }
    };
    world.coverage.note("device: moved");
    retire(world, device);
    world.handhelds[device].fate = Fate::PutAway(holder);
    let home = world.dice.pick(&world.plan.homes).expect("there are devices");
    world.add_device(home);
    world.run_for(world.plan.turmoil_time / 4)?;
    world.has_faults = false;
    heal(world)
}

fn steal(world: &mut World, device: usize) -> Verdict {
    tracing::warn!(device, "theft");
    let before = go_dark(world, device);
    let identity = world.handhelds[device].identity.clone();
    world.handhelds[device].fate = Fate::Stolen;
    insist(world, |world| world.rule_on(identity.device, Ruling::Revoked))?;
    come_back_and_deliver(world, device)?;

    let host = world.dice.pick(&world.plan.topology.hosts(identity.home)).expect("a scope has hosts");
    let mut runs = world.quarantine(host, identity.home);
    // Only a run that follows no other can be accepted by itself.
    runs.retain(|run| run.follows.is_none());
    let accepted = runs.first().filter(|_| world.dice.percent(70));
    let accepted =
        accepted.map(|run| Dot { writer: run.writer, sequence: world.dice.within(run.first..=run.last) });
    if let Some(through) = accepted {
        world.coverage.note("access: accepted in part");
        insist(world, |world| {
            let answer = world.call(host, identity.home, DeviceCall::Accept(through));
            (answer != Some(DeviceAnswer::Accept(Progress::Agreed)))
                .then(|| format!("{through} is never accepted: {answer:?}"))
        })?;
    }
    insist(world, |world| world.rule_on(identity.device, Ruling::Discarded))?;
    world.coverage.note("access: discarded");
    world.begin_turmoil();
    world.run_for(world.plan.turmoil_time / 2)?;
    world.has_faults = false;
    retire(world, device);
    heal(world)?;

    let scopes = agreed_scopes(copies(world)?)?;
    let (history, writers) = (&world.oracle.history, &world.handhelds[device].memory.writers);
    let everything = history.everything();
    for dot in history.missing(&everything, &before).filter(|dot| writers.contains(&dot.writer)) {
        let is_accepted =
            accepted.is_some_and(|last| last.writer == dot.writer && dot.sequence <= last.sequence);
        let rule = if is_accepted { Rule::Durability } else { Rule::RevokedStops };
        rule.require(history.has_arrived(dot, &scopes) == is_accepted, || {
            format!("{dot} of a stolen device has the wrong fate, with {accepted:?} accepted")
        })?;
    }
    Ok(())
}

/// Takes a device offline, and returns all the groups that it can have sent or been sent.
fn go_dark(world: &mut World, device: usize) -> Past {
    world.take_offline(device, FOR_GOOD);
    world.oracle.history.everything()
}

/// The device works offline for a while, and connects amid faults. It must then get a receipt for all that it has saved.
fn come_back_and_deliver(world: &mut World, device: usize) -> Verdict {
    world.run_for(world.plan.turmoil_time / 4)?;
    world.handhelds[device].offline_until = world.now;
    world.begin_turmoil();
    world.run_for(world.plan.turmoil_time)?;
    end_turmoil(world);
    wait(world, RECOVERY_TIME_MAX, |world| {
        let handheld = &world.handhelds[device];
        let status = handheld.status(world.now);
        let is_done = status.as_ref().is_some_and(|status| status.unreceived_groups == 0)
            && handheld.run.as_ref().is_some_and(|run| run.has_saved_all());
        unfit_server(world)
            .or_else(|| (!is_done).then(|| format!("a barred device never delivers: {status:?}")))
    })
}

/// As healing does, but a barred device never comes to rest.
fn end_turmoil(world: &mut World) {
    (world.has_faults, world.has_traffic) = (false, false);
    world.mend_servers();
    world.mend_devices();
    world.clear_weather();
    world.handhelds.iter_mut().for_each(|handheld| handheld.offline_until = Duration::ZERO);
}

pub(crate) fn retire(world: &mut World, device: usize) {
    world.cut_device_power(device, Duration::ZERO);
    world.handhelds[device].is_gone = true;
}

/// One of these groups that the first host of some scope lacks.
fn unmerged(world: &mut World, groups: &[Dot]) -> Option<Dot> {
    let Ok(scopes) = crate::story::rows_of_scopes(world) else { return groups.first().copied() };
    groups.iter().copied().find(|&dot| !world.oracle.history.has_arrived(dot, &scopes))
}
