//! The last phase of some runs: a till sells offline, and its units are put back on sale before any server knows.
//!
//! Either another device refunds the sale, which must take effect once the sale arrives, with no alarm. Or an operator
//! takes the till for lost and releases its units, and the sale must raise the alarm. The oracle is not told.

use std::time::Duration;

use seamline_core::rights::{Loan, Spend};
use seamline_core::{Units, codec};
use seamline_server::Ruling;

use crate::oracle::agreed_scopes;
use crate::steps::{CHECK_INTERVAL, FOR_GOOD, RECOVERY_TIME_MAX, copies, heal};
use crate::violation::{Rule, Verdict};
use crate::world::World;

pub(crate) fn stranding(world: &mut World) -> Verdict {
    let devices = world.dice.shuffled(world.running_devices());
    let item = world.plan.stock.iter().position(|stock| !stock.is_seated);
    let (&[till, refunder, ..], Some(item)) = (&devices[..], item) else { return Ok(()) };
    let is_released = world.dice.percent(50);
    tracing::warn!(till, is_released, "stranding");
    world.with_app(till, |app| app.replenish(item))?;
    heal(world)?;
    world.with_app(till, |app| app.hold_one(item))?;
    heal(world)?;

    world.take_offline(till, FOR_GOOD);
    let sold = world.with_app(till, |app| app.sell_all_unrecorded())?;
    let identity = world.handhelds[till].identity.clone();
    if is_released {
        insist(world, |world| world.rule_on(identity.device, Ruling::Revoked))?;
        insist(world, |world| world.release(&identity))?;
        insist(world, |world| world.rule_on(identity.device, Ruling::Reinstated(0)))?;
    } else {
        world.with_app(refunder, |app| app.refund_unrecorded(&sold))?;
    }
    let back_after = world.dice.up_to(Duration::from_secs(4));
    world.handhelds[till].offline_until = world.now + back_after;
    world.run_for(back_after)?;
    heal(world)?;

    let scopes = agreed_scopes(copies(world)?)?;
    for Spend { grant, units, .. } in sold {
        world.coverage.note(if is_released {
            "sale: of a released unit"
        } else {
            "sale: refunded while offline"
        });
        let key = grant.right_key();
        let usage = scopes[&identity.home].get(&key).and_then(|row| row.usage.clone()).unwrap_or_default();
        let due = if is_released { units.clone() } else { Units::default() };
        Rule::Alarm.require(usage.twice == due, || {
            format!("{key} raises the alarm for {:?}, not {due:?}", usage.twice)
        })?;

        let keys =
            [Loan::open_key(&grant.name_at_lender(), grant.holder, grant.claim), Loan::closed_key(&grant)];
        let values = keys.iter().filter_map(|key| scopes[&grant.lender].get(key)?.value());
        let mut loans = values.filter_map(|value| codec::decode::<Loan>(value).ok());
        Rule::NoLeak.require(loans.all(|loan| (&loan.out & &units).is_empty()), || {
            format!("{units:?} of {key} never came back")
        })?;
    }
    Ok(())
}

/// Repeats an operator's step until it says that nothing is left to do.
pub(crate) fn insist(world: &mut World, step: impl Fn(&mut World) -> Option<String>) -> Verdict {
    let deadline = world.now + RECOVERY_TIME_MAX;
    while let Some(left) = step(world) {
        Rule::Progress.require(world.now < deadline, || left)?;
        world.run_for(CHECK_INTERVAL)?;
    }
    Ok(())
}
