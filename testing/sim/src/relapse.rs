//! The last phase of some runs: a till is rolled back together with its witness, and sells the same units again.
//!
//! Nothing can prevent that, so the oracle is not told. What must hold is that every host keeps an alarm for just those
//! units, although the first sale is refunded, before the second arrives or after, and its rights are retired.

use std::time::Duration;

use seamline_core::{Row, Usage};

use crate::oracle::agreed_scopes;
use crate::steps::{FOR_GOOD, RECOVERY_TIME_MAX, copies, heal, wait};
use crate::violation::{Rule, Verdict};
use crate::world::World;

pub(crate) fn relapse(world: &mut World) -> Verdict {
    let devices = world.dice.shuffled(world.running_devices());
    let item = world.plan.stock.iter().position(|stock| !stock.is_seated);
    let (&[till, refunder, ..], Some(item)) = (&devices[..], item) else { return Ok(()) };
    if world.handhelds[till].tenure != seamline_device::Tenure::Lasting {
        return Ok(());
    }
    tracing::warn!(till, "relapse");
    world.with_app(till, |app| app.replenish(item))?;
    heal(world)?;
    world.with_app(till, |app| app.hold_one(item))?;
    heal(world)?;

    let witness = world.back_up_with_witness(till);
    let sold = world.with_app(till, |app| app.sell_all_unrecorded())?;
    heal(world)?;
    world.take_offline(till, FOR_GOOD);
    world.restore_with_witness(till, witness);
    wait(world, RECOVERY_TIME_MAX, |world| {
        world.handhelds[till].run.is_none().then(|| "the till never starts".into())
    })?;
    let sold_again = world.with_app(till, |app| app.sell_all_unrecorded())?;
    Rule::HeldRightsSell.require(sold == sold_again, || format!("a twin did not sell {sold:?}"))?;

    let [back_after, refund_after] = [(); 2].map(|()| world.dice.up_to(Duration::from_secs(4)));
    world.handhelds[till].offline_until = world.now + back_after;
    world.run_for(refund_after)?;
    world.with_app(refunder, |app| app.refund_unrecorded(&sold))?;
    world.run_for(back_after)?;
    heal(world)?;

    let (scopes, home) = (agreed_scopes(copies(world)?)?, world.handhelds[till].identity.home);
    for spend in sold {
        world.coverage.note("sale: made twice, of a right that is retired");
        let (key, usage) = (spend.grant.right_key(), Usage { twice: spend.units, ..Usage::default() });
        let row = scopes[&home].get(&key);
        Rule::Alarm.require(row == Some(&Row { usage: Some(usage.into()), ..Row::default() }), || {
            format!("{key} was sold twice and refunded, and its row is {row:?}")
        })?;
    }
    Ok(())
}
