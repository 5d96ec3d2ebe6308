//! A site's last units must sell while it is cut off from their keeper.

use seamline_core::ServerId;

use super::voters::seam;
use super::{catch_moment, ids, machine, ms, stage};
use crate::machine::Starvation;
use crate::oracle::Stock;
use crate::plan::{Plan, STOCK_SCOPES, scope};
use crate::steps::{FOR_GOOD, come_to_rest};
use crate::violation::{Rule, Verdict};
use crate::world::World;

/// The site has sold one unit of its slice.
fn cut_off_site() -> Verdict<World> {
    let mut plan = Plan::calm(1);
    plan.topology.scopes.insert(scope(STOCK_SCOPES[0]), ids(&[4, 5, 6]));
    plan.topology.stock_scopes.insert(scope(STOCK_SCOPES[0]));
    plan.stock = vec![Stock::new(0, scope("root"), false, 400)];
    let mut world = stage(plan, 0)?;
    world.with_app(0, |app| app.insist(0, 1))?;
    come_to_rest(&mut world)?;
    world.links.divide(&ids(&[1, 2, 3]), &ids(&[4, 5, 6]), false, FOR_GOOD);
    world.run_for(ms(3000))?;
    Ok(world)
}

/// The till's top-up has been decided as it claims all that the site had. The slice cannot meet that, and the keeper is away.
#[cfg_attr(test, test)]
pub(crate) fn a_claim_shrinks_by_what_a_top_up_has_met() -> Verdict {
    let (mut world, site) = (cut_off_site()?, scope("north"));
    ids(&[1, 2, 3]).into_iter().for_each(|id| machine(&mut world, id).seam_sync_delay = ms(50));
    let entries = seam(&world, ServerId(1), site).entries;
    world.with_app(0, |app| app.forecast(0, 10))?;
    catch_moment(&mut world, "the top-up is decided", |world| {
        seam(world, ServerId(1), site).entries > entries
    })?;
    world.with_app(0, |app| app.insist(0, 97))?;
    let answer = |world: &World| world.handhelds[0].run.as_ref().and_then(|run| run.insistent?.1);
    catch_moment(&mut world, "the customer is answered", |world| answer(world).is_some())?;
    let answer = answer(&world);
    Rule::NoLeak
        .require(answer == Some(Ok(())), || format!("a customer for all the site's units got {answer:?}"))
}

/// Somewhere in this sweep the till's own top-up is on its way as it claims for its last party.
#[cfg_attr(test, test)]
pub(crate) fn a_site_that_is_cut_off_from_the_keeper_sells_its_slice_to_the_end() -> Verdict {
    const PARTY: u64 = 4;
    for gap_ms in (0..200).step_by(2) {
        let mut world = cut_off_site()?;
        for id in 1..=3 {
            machine(&mut world, ServerId(id)).starvation =
                Some(Starvation { pause_max: ms(20), sync_max: ms(60) });
        }
        // The first deal gives each site 98.
        for left in (PARTY..=97).rev().step_by(PARTY as usize) {
            world.with_app(0, |app| app.insist(0, PARTY))?;
            let answer = |world: &World| world.handhelds[0].run.as_ref().and_then(|run| run.insistent?.1);
            catch_moment(&mut world, "the customer is answered", |world| answer(world).is_some())?;
            let answer = answer(&world);
            Rule::NoLeak.require(answer == Some(Ok(())), || {
                format!("the site has {left} units, and a customer for {PARTY} got {answer:?}, at a gap of {gap_ms} ms")
            })?;
            world.run_for(ms(gap_ms))?;
        }
    }
    Ok(())
}
