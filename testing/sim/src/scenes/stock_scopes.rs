//! What a site can still sell when the region that keeps an item's books is cut off.

use seamline_core::rights::Refusal;

use super::{ids, ms, stage};
use crate::oracle::Stock;
use crate::plan::{Plan, STOCK_SCOPES, scope};
use crate::steps::{FOR_GOOD, audit, copies, heal};
use crate::violation::Verdict;
use crate::world::World;

/// Devices with even numbers are at `north`.
const TILLS: [usize; 2] = [0, 2];

/// Has a customer ask for one unit, and waits for the answer.
fn buy(world: &mut World, till: usize, item: usize) -> Verdict<Result<(), Refusal>> {
    world.with_app(till, |app| app.insist(item, 1))?;
    loop {
        world.run_for(ms(250))?;
        if let Some(answer) = world.handhelds[till].run.as_ref().and_then(|run| run.insistent?.1) {
            return Ok(answer);
        }
    }
}

/// How many units of an item are free in `north`'s own books.
fn free_at_north(world: &mut World, item: usize) -> Verdict<u64> {
    let rows = copies(world)?.into_iter().map(|(scope, mut hosts)| (scope, hosts.remove(0).1));
    Ok(world.oracle.sales.stock[item].account(&rows.collect())?.free[&scope("north")].len())
}

/// One item was on sale before the cut, and nobody had claimed the other.
#[test]
fn a_site_refuses_an_item_of_a_cut_off_region_only_once_it_has_none_free() -> Verdict {
    let (mut plan, keeper) = (Plan::calm(4), scope(STOCK_SCOPES[0]));
    plan.topology.scopes.insert(keeper, ids(&[4, 5, 6]));
    plan.topology.stock_scopes.insert(keeper);
    plan.stock = (0..2).map(|number| Stock::new(number, plan.topology.root, false, 200)).collect();
    let mut world = stage(plan, 0)?;
    assert_eq!(buy(&mut world, TILLS[0], 0)?, Ok(()));

    world.links.divide(&ids(&[1, 2, 3]), &ids(&[4, 5, 6]), false, FOR_GOOD);
    let (heals_at, mut sold, mut refusals) = (world.now + ms(40_000), [0; 2], Vec::new());
    for turn in 0.. {
        let (till, item) = (TILLS[turn / 2 % 2], turn % 2);
        match buy(&mut world, till, item)? {
            Ok(()) => sold[item] += 1,
            Err(refusal) => {
                assert_eq!(free_at_north(&mut world, item)?, 0, "refused as {refusal}, after {sold:?} sales");
                refusals.push(refusal);
            }
        }
        if world.now >= heals_at {
            break;
        }
    }
    assert!(sold.iter().all(|&count| count > 20), "{sold:?}");
    assert!(!refusals.is_empty() && !refusals.contains(&Refusal::SoldOut), "{refusals:?}");
    heal(&mut world)?;
    assert_eq!(buy(&mut world, TILLS[0], 0)?, Ok(()));
    heal(&mut world)?;
    audit(&mut world, false)
}
