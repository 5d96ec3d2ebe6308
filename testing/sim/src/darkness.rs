//! A region goes dark in mid-traffic, after its devices have seen cuts that never left it.
//!
//! Every device must go on getting receipts, and the other regions must be able to create an item. Then some of the region's tills die, and perhaps a far host's disk. When the
//! region is back, with no operator, a census must count all that had a receipt, and the audit must find it.

use std::time::Duration;

use seamline_core::ServerId;
use seamline_core::receipts::Whose;
use seamline_core::rights::Item;

use crate::oracle::{Bucket, Stock};
use crate::steps::{CHECK_INTERVAL, FOR_GOOD, audit, heal};
use crate::stranding::insist;
use crate::violation::{Rule, Verdict};
use crate::world::{Volumes, World};

/// What is promised, for a device that is in reach of its far host.
const RECEIPT_TIME_MAX: Duration = Duration::from_secs(5);
/// The root may have to elect a leader first.
const CREATION_TIME_MAX: Duration = Duration::from_secs(10);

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
    if !world.plan.stock.is_empty() && rest.len() > region.len() {
        create_item(world, &rest)?;
    }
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

/// Has a device of another region create an item of the root, which all may then sell.
fn create_item(world: &mut World, rest: &[ServerId]) -> Verdict {
    let (topology, index) = (world.plan.topology.clone(), world.plan.stock.len());
    let is_elsewhere =
        |&device: &usize| rest.contains(&topology.hosts(world.handhelds[device].identity.home)[0]);
    let Some(device) = world.running_devices().into_iter().find(is_elsewhere) else { return Ok(()) };
    let stock = Stock::draw_dealt(index, &topology, &mut world.dice);
    let key = Item::key(&stock.item);
    world.plan.stock.push(stock.clone());
    world.oracle.sales.stock.push(stock);
    world.with_app(device, |app| app.create_item(index))?;
    let deadline = world.now + CREATION_TIME_MAX;
    while !world.inspect(rest[0], topology.root)?.contains_key(&key) {
        Rule::Progress
            .require(world.now < deadline, || "no item is created while a region is dark".into())?;
        world.run_for(CHECK_INTERVAL)?;
    }
    world.coverage.note("region: an item was created");
    Ok(())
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
