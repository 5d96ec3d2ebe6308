//! A till whose rights end with its run, as a browser's do.

use seamline_device::Tenure;

use super::{catch_moment, edit, ms, one_site, stage};
use crate::oracle::Stock;
use crate::plan::{Plan, scope};
use crate::steps::{FOR_GOOD, audit, heal};
use crate::violation::{Rule, Verdict};
use crate::world::World;

const TILL: usize = 0;
const OTHER: usize = 1;

fn till_with_the_only_unit() -> Verdict<World> {
    let stock = vec![Stock::new(0, scope("north"), false, 1)];
    let mut world = stage(Plan { stock, ..one_site(3, 2) }, 0)?;
    world.handhelds[TILL].tenure = Tenure::OneRun;
    world.stop_device(TILL, ms(1));
    heal(&mut world)?;
    world.with_app(TILL, |app| app.hold_one(0))?;
    heal(&mut world)?;
    // A commit is synced, and with it the right.
    edit(&mut world, TILL)?;
    heal(&mut world)?;
    assert!(
        world.with_app(TILL, |app| Ok(!app.run.replica.holdings().is_empty()))?,
        "the till holds the unit"
    );
    Ok(world)
}

fn sells(world: &mut World, device: usize) -> Verdict<bool> {
    world.with_app(device, |app| app.insist(0, 1))?;
    world.run_for(ms(5000))?;
    world.with_app(device, |app| Ok(matches!(app.run.insistent, Some((_, Some(Ok(())))))))
}

#[cfg_attr(test, test)]
pub(crate) fn a_copy_neither_sells_nor_hands_back_what_its_original_holds() -> Verdict {
    let mut world = till_with_the_only_unit()?;
    world.take_offline(TILL, FOR_GOOD);
    let [seller, closer] = [(); 2].map(|()| world.copy_device(TILL));
    world.take_offline(seller, FOR_GOOD);
    world.run_for(ms(2000))?;
    world.with_app(closer, |app| app.end_shift())?;
    world.run_for(ms(2000))?;
    assert!(sells(&mut world, TILL)?, "the original sells the unit offline");
    for device in [seller, OTHER] {
        Rule::NoOversell.require(!sells(&mut world, device)?, || "the only unit is sold again".into())?;
    }
    heal(&mut world)?;
    audit(&mut world, false)
}

#[cfg_attr(test, test)]
pub(crate) fn what_a_run_holds_as_it_closes_offline_is_free_once_a_later_run_has_synced() -> Verdict {
    let mut world = till_with_the_only_unit()?;
    world.take_offline(TILL, FOR_GOOD);
    world.with_app(TILL, |app| app.end_tenure())?;
    let has_saved =
        |world: &mut World| world.handhelds[TILL].run.as_ref().is_some_and(|it| it.has_saved_all());
    catch_moment(&mut world, "the close is saved", has_saved)?;
    world.stop_device(TILL, ms(100));
    heal(&mut world)?;
    Rule::NoLeak.require(sells(&mut world, OTHER)?, || "the unit is stranded".into())
}
