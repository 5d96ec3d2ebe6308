//! Two copies of each device upload to a restored cluster, one after the other, while it is partitioned.
//!
//! The later copy has dropped the groups that the restore lost, and the earlier one brings them. Hosts on the two
//! sides thus meet one writer's groups in different orders, and must still come to agree.

use std::time::Duration;

use seamline_core::codec;

use crate::violation::Verdict;
use crate::world::World;

/// Long enough for a device to start, hear of the restore and upload.
const UPLOAD_TIME: Duration = Duration::from_secs(3);
/// The key of a device's record of the covered groups that it keeps: three of their numbers, and then their size.
const KEPT_GROUPS_KEY: &[u8] = b"r";

/// Backs up every device with an outbox that no server has seen. They then go online, and so empty it.
pub(crate) fn copy_devices(world: &mut World, trading_time: Duration) -> Verdict {
    world.mend_devices();
    let back_at = world.now + trading_time + UPLOAD_TIME;
    (0..world.handhelds.len()).for_each(|device| world.take_offline(device, back_at));
    world.begin_traffic();
    world.run_for(trading_time)?;
    world.has_traffic = false;
    world.run_for(UPLOAD_TIME)?;
    world.running_devices().into_iter().for_each(|device| world.back_up_device(device));
    world.run_for(UPLOAD_TIME)
}

/// Has every device drop its covered groups, as if they filled its disk.
pub(crate) fn run_out_of_room(world: &mut World) -> Verdict {
    for device in world.running_devices() {
        // A running device reads its own copy of the records.
        world.stop_device(device, Duration::from_millis(1));
        world.handhelds[device].memory.disk.borrow_mut().rewrite(KEPT_GROUPS_KEY, |record| {
            let (numbers, _): ([u64; 3], u64) = codec::decode(record).expect("the record is sound");
            codec::encode(&(numbers, u64::MAX))
        });
    }
    world.run_for(UPLOAD_TIME)
}

/// Lets the devices upload, and then their copies.
pub(crate) fn upload_twice(world: &mut World) -> Verdict {
    let servers = world.dice.shuffled(world.servers());
    let (side, rest) = servers.split_at(servers.len() / 2);
    world.links.divide(side, rest, false, world.now + 2 * UPLOAD_TIME);
    world.handhelds.iter_mut().for_each(|handheld| handheld.offline_until = world.now);
    world.run_for(UPLOAD_TIME)?;
    for device in world.running_devices() {
        if world.restore_device(device, Duration::ZERO) {
            world.coverage.note("device: restored after the cluster was");
        }
    }
    world.run_for(UPLOAD_TIME)
}
