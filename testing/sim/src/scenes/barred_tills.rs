//! A till has a right on its disk that it may no longer use.

use seamline_server::Ruling;

use super::{catch_moment, edit, ms, one_site, stage};
use crate::oracle::Stock;
use crate::plan::{Plan, scope};
use crate::steps::{FOR_GOOD, heal};
use crate::violation::{Rule, Verdict};
use crate::world::{AccessChange, World};

fn till_with_the_only_unit(plan: Plan) -> Verdict<World> {
    let mut world = stage(Plan { stock: vec![Stock::new(0, scope("north"), false, 1)], ..plan }, 0)?;
    world.with_app(0, |app| app.hold_one(0))?;
    heal(&mut world)?;
    assert!(world.with_app(0, |app| Ok(!app.run.replica.holdings().is_empty()))?, "the till holds the unit");
    Ok(world)
}

fn sells(world: &mut World) -> Verdict<bool> {
    world.with_app(0, |app| app.insist(0, 1))?;
    world.run_for(ms(5000))?;
    world.with_app(0, |app| Ok(matches!(app.run.insistent, Some((_, Some(Ok(())))))))
}

#[cfg_attr(test, test)]
pub(crate) fn a_till_that_knows_of_its_revocation_sells_nothing_that_it_holds() -> Verdict {
    let mut plan = one_site(3, 1);
    plan.topology.roles = AccessChange::first_roles();
    let mut world = till_with_the_only_unit(plan)?;
    let till = world.handhelds[0].identity.device;
    catch_moment(&mut world, "the till is revoked", |world| world.rule_on(till, Ruling::Revoked).is_none())?;
    world.run_for(ms(5000))?;
    assert!(world.with_app(0, |app| Ok(app.run.replica.bar().is_some()))?, "the till has been told");
    Rule::RevokedStops.require(!sells(&mut world)?, || "a revoked till has made a sale".into())
}

/// It is offline, so only its witness can tell it that the unit is sold.
#[cfg_attr(test, test)]
pub(crate) fn a_till_that_is_restored_from_before_a_sale_does_not_make_it_again() -> Verdict {
    let mut world = till_with_the_only_unit(one_site(3, 1))?;
    // A commit is synced, and with it the right.
    edit(&mut world, 0)?;
    heal(&mut world)?;
    world.back_up_device(0);
    assert!(sells(&mut world)?, "the first customer gets the unit");
    world.take_offline(0, FOR_GOOD);
    assert!(world.restore_device(0, ms(100)), "there is a backup");
    world.run_for(ms(2000))?;
    Rule::NoOversell.require(!sells(&mut world)?, || "the only unit is sold again".into())
}
