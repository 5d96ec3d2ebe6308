//! Devices on thin links. While bytes are arriving, nothing may start again from nothing.
//!
//! The links are thin amid the run's faults, and stay so while all comes to rest. Then one device uploads a group that takes
//! minutes, and another fetches it and is sent it in a shape, each in little more time than its link needs. The rest of the
//! run has ordinary links, since its limits on time assume those.

use std::time::Duration;

use seamline_core::limits::VALUE_BYTES_MAX;
use seamline_core::protocol::Read;
use seamline_core::{Scope, Shape};
use seamline_device::Error;

use crate::steps::{audit, come_to_rest, finish_changes, mend_all, unrest, wait};
use crate::violation::{Rule, Verdict};
use crate::world::World;

/// From 2 kbit/s. A server's heartbeats alone take a quarter of that.
const BYTES_PER_S: std::ops::RangeInclusive<u64> = 250..=125_000;
/// For all that a turmoil can leave to go over the thinnest link.
const DRAINING_TIME_MAX: Duration = Duration::from_secs(3600);
/// For the connections that a device leaves before its timeouts suit its link.
const ADAPTING_TIME_MAX: Duration = Duration::from_secs(240);
const PREFIX: &str = "large/";

pub(crate) fn thin(world: &mut World) -> Verdict {
    let mut speeds = Vec::new();
    for device in 0..world.handhelds.len() {
        let (up, down) = (world.dice.scale(BYTES_PER_S), world.dice.scale(BYTES_PER_S));
        tracing::warn!(device, up, down, "a thin link, in bytes a second");
        world.coverage.add("thin: under 8 kbit/s", u64::from(up.min(down) < 1000));
        world.handhelds[device].radio.limit(up, down);
        world.reset_wires(device);
        speeds.push((device, up, down));
    }
    world.begin_turmoil();
    world.run_for(world.plan.turmoil_time)?;
    world.has_faults = false;
    if !world.plan.changes.is_empty() {
        finish_changes(world)?;
    }
    mend_all(world);
    let (halfway, deadline) = (world.now + DRAINING_TIME_MAX / 2, world.now + DRAINING_TIME_MAX);
    wait(world, DRAINING_TIME_MAX, |world| unrest(world).filter(|_| world.now < halfway))?;
    if unrest(world).is_some() {
        // As in `come_to_rest`: no pending sale is declined while removed servers may have a refund.
        crate::stranding::insist(world, World::shut_out_scrapped_servers)?;
        wait(world, deadline.saturating_sub(world.now), unrest)?;
    }

    speeds.retain(|&(device, ..)| world.handhelds[device].run.is_some());
    if let (Some((writer, up, _)), Some((reader, _, down))) =
        (world.dice.pick(&speeds), world.dice.pick(&speeds))
    {
        let bytes = (up.min(down) * world.dice.within(20..=400)).min(4 * VALUE_BYTES_MAX as u64 - 1000);
        let time_max = |bytes_per_s| ADAPTING_TIME_MAX + Duration::from_secs(2 * bytes / bytes_per_s);
        upload(world, writer, bytes as usize, time_max(up))?;
        download(world, reader, time_max(down))?;
    }
    world.handhelds.iter_mut().for_each(|handheld| handheld.radio.widen());
    come_to_rest(world)?;
    audit(world, false)
}

/// Nobody may be sent the rows before it is their turn, and every device may have the empty prefix of the root.
fn upload(world: &mut World, writer: usize, bytes: usize, time_max: Duration) -> Verdict {
    tracing::warn!(writer, bytes, "a large group");
    let root = world.plan.topology.root;
    for device in world.running_devices() {
        let unwatch = |app: &mut crate::workload::App<'_>| {
            let outcome = app.run.replica.unwatch(&Shape::new(root, ""));
            app.tolerate(outcome)
        };
        world.with_app(device, unwatch)?;
    }
    wait(world, ADAPTING_TIME_MAX, unrest)?;
    world.with_app(writer, |app| {
        let outcome = app.run.replica.commit::<_, Error>(app.now, |tx| {
            let values = vec![7; bytes];
            let mut values = values.chunks(VALUE_BYTES_MAX).enumerate();
            values.try_for_each(|(part, value)| {
                tx.put_greatest(root, &format!("{PREFIX}{part}"), value.to_vec())
            })
        });
        app.tolerate(outcome)
    })?;
    wait(world, time_max, unrest)?;
    world.coverage.note("thin: a large group got through");
    Ok(())
}

fn download(world: &mut World, reader: usize, time_max: Duration) -> Verdict {
    tracing::warn!(reader, "large rows");
    let root = world.plan.topology.root;
    fetch(world, reader, root, time_max)?;
    world.with_app(reader, |app| app.watch(Shape::new(root, PREFIX)))?;
    wait(world, time_max, unrest)?;
    world.coverage.note("thin: a large row got through");
    Ok(())
}

/// An app asks again if the device is offline, as it is between two connections. No other failure is excused.
fn fetch(world: &mut World, reader: usize, scope: Scope, time_max: Duration) -> Verdict {
    let (read, deadline) =
        (Read { scope, keys: Vec::new(), prefixes: vec![PREFIX.into()], after: None }, world.now + time_max);
    loop {
        world.with_app(reader, |app| app.fetch_unchecked(read.clone()))?;
        wait(world, deadline.saturating_sub(world.now), |world| {
            world.handhelds[reader].run.as_ref()?.is_waiting().then(|| "a large page never comes".into())
        })?;
        match world.with_app(reader, |app| Ok(app.run.unchecked_answer.take()))? {
            Some(Ok(())) => return Ok(()),
            Some(Err(Error::Offline)) if world.now < deadline => {}
            other => {
                return Err(Rule::Progress.broken(format!("the read of a large page ended with {other:?}")));
            }
        }
    }
}
