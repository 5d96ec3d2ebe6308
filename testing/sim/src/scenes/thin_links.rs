//! Devices whose links carry little.

use std::time::Duration;

use seamline_device::Need;

use super::{ms, one_site, put, stage};
use crate::oracle::Stock;
use crate::plan::scope;
use crate::steps::{audit, heal, unrest, wait};
use crate::violation::{Rule, Verdict};

/// One copy of their claims takes several seconds, and each is due again after one.
#[cfg_attr(test, test)]
pub(crate) fn many_pending_sales_settle_over_a_thin_uplink() -> Verdict {
    let mut plan = one_site(3, 1);
    plan.stock = vec![Stock::new(0, scope("north"), false, 8)];
    let need = Need::count(scope("north"), &plan.stock[0].item, 1);
    let mut world = stage(plan, 0)?;
    world.handhelds[0].radio.limit(250, 100_000);
    world.reset_wires(0);
    world.take_offline(0, world.now + ms(5000));
    world.run_for(ms(3000))?;
    for _ in 0..60 {
        world.with_app(0, |app| app.defer_needs(vec![need.clone()]))?;
    }
    wait(&mut world, Duration::from_secs(900), unrest)?;
    world.handhelds[0].radio.widen();
    heal(&mut world)?;
    audit(&mut world, false)
}

/// At 3 kbit/s the group needs 160 s, and the link stands still for a minute after every two.
#[cfg_attr(test, test)]
pub(crate) fn a_large_group_gets_through_although_lost_packets_stall_it() -> Verdict {
    let mut world = stage(one_site(3, 1), 0)?;
    world.handhelds[0].radio.limit(375, 100_000);
    world.reset_wires(0);
    put(&mut world, 0, "large", 60_000)?;
    for _ in 0..5 {
        world.run_for(ms(120_000))?;
        if unrest(&world).is_none() {
            return Ok(());
        }
        world.handhelds[0].radio.stall_uplink(world.now + ms(60_000));
        world.run_for(ms(60_000))?;
    }
    Err(Rule::Progress.broken("the group starts again for ever"))
}

/// What is left of server-7. The device's half of a handshake takes longer than its longest timeout.
#[test]
#[should_panic(expected = "it never gets through")]
fn a_device_gets_through_however_thin_its_uplink_is() {
    let mut world = stage(one_site(3, 1), 0).unwrap();
    world.handhelds[0].radio.limit(40, 100_000);
    world.reset_wires(0);
    put(&mut world, 0, "small", 10).unwrap();
    wait(&mut world, Duration::from_secs(900), unrest).expect("it never gets through");
}
