//! A region goes dark in mid-traffic, after its devices have seen cuts that never left it.
//!
//! Every device must go on getting receipts. Then some of the region's tills die, and perhaps a far host's disk. When the
//! region is back, with no operator, a census must count all that had a receipt, and the audit must find it.

use std::time::Duration;

use seamline_core::receipts::Whose;

use crate::oracle::Bucket;
use crate::steps::{CHECK_INTERVAL, FOR_GOOD, audit, heal};
use crate::stranding::insist;
use crate::violation::{Rule, Verdict};
use crate::world::{Volumes, World};

/// What is promised, for a device that is in reach of its far host.
const RECEIPT_TIME_MAX: Duration = Duration::from_secs(5);

pub(crate) fn darken(world: &mut World) -> Verdict {
    let home = world.dice.pick(&world.plan.homes).expect("there is a device");
    let (host, far_host) = (world.plan.topology.hosts(home)[0], world.plan.topology.far_host(home));
    let ((region, rest), far_host) = (world.region_and_rest(host), far_host.expect("a site has a far host"));
    world.begin_traffic();
    let warming = world.dice.millis(500..=3000);
    world.run_for(warming)?;
    tracing::warn!(?region, "darkness");
    world.links.divide(&region, &rest, true, FOR_GOOD);
    let last_moments = world.dice.millis(0..=600);
    world.run_for(last_moments)?;
    world.darken(host, FOR_GOOD);
    for _ in 0..world.dice.within(1..=3) {
        require_receipts(world)?;
        let pause = world.dice.millis(0..=4000);
        world.run_for(pause)?;
    }

    world.has_traffic = false;
    for device in world.running_devices() {
        if world.handhelds[device].identity.home == home && world.dice.percent(50) {
            world.coverage.note("region: a till died with its groups parked");
            world.wipe_device(device, Duration::ZERO);
        }
    }
    if world.dice.percent(30) && world.claim_casualty(far_host) {
        world.replace_disk(far_host, Volumes::default(), Duration::ZERO);
    }
    world.mend_servers();
    let name = world.dice.number();
    insist(world, |world| {
        let name = name.wrapping_add(world.now.as_secs() / 20);
        (world.has_all_receipts(host, name, Whose::Anyone) != Some(true)).then(|| "no census ends".into())
    })?;
    heal(world)?;
    audit(world, false)
}

/// Has every device make an edit, and waits for the receipts.
fn require_receipts(world: &mut World) -> Verdict {
    let mut marks = Vec::new();
    for device in world.running_devices() {
        let [bucket, _] = Bucket::all_in(world.handhelds[device].identity.home);
        marks.extend(world.with_app(device, |app| app.leave_mark(bucket))?);
    }
    let deadline = world.now + RECEIPT_TIME_MAX;
    while let Some(dot) = marks.iter().find(|&&dot| !world.oracle.has_receipt(dot)) {
        Rule::Progress
            .require(world.now < deadline, || format!("{dot} gets no receipt while a region is dark"))?;
        world.run_for(CHECK_INTERVAL)?;
    }
    Ok(())
}
