//! A stock scope's books must stay whole, however they are laid out in rows and whoever reads them next.

use seamline_core::rights::PAGE_PREFIX;
use seamline_core::{Scope, ServerId};
use seamline_server::{Epoch, Order};

use super::{ids, stage};
use crate::oracle::{Stock, with_prefix};
use crate::ousting::insist;
use crate::plan::{Plan, STOCK_SCOPES, scope};
use crate::steps::{audit, come_to_rest, heal};
use crate::story::sell_off;
use crate::violation::Verdict;
use crate::world::World;

const STOCK: u64 = 400;

fn keeper() -> Scope {
    scope(STOCK_SCOPES[0])
}

/// One counted item of the root, which a stock scope keeps, and one till.
fn stage_with_stock() -> Verdict<World> {
    let mut plan = Plan::calm(1);
    plan.topology.scopes.insert(keeper(), ids(&[1, 2, 3]));
    plan.topology.stock_scopes.insert(keeper());
    plan.stock = vec![Stock::new(0, plan.topology.root, false, STOCK)];
    stage(plan, 0)
}

fn sell(world: &mut World, count: u64) -> Verdict {
    world.with_app(0, |app| app.insist(0, count))?;
    come_to_rest(world)
}

fn refund(world: &mut World, mut sales: impl Iterator<Item = usize>) -> Verdict {
    sales.try_for_each(|sale| world.with_app(0, |app| app.refund_sale(sale)))?;
    come_to_rest(world)
}

#[cfg_attr(test, test)]
pub(crate) fn a_stock_scope_can_gather_the_slices_in_its_very_first_decision() -> Verdict {
    sell_off(&mut stage_with_stock()?)
}

/// Every other sale is refunded, so what the site gives back and what is free at the keeper are both in dozens of runs.
#[cfg_attr(test, test)]
pub(crate) fn a_finely_split_item_stays_whole_when_its_seams_are_forced() -> Verdict {
    let mut world = stage_with_stock()?;
    (0..80).try_for_each(|_| sell(&mut world, 1))?;
    sell(&mut world, STOCK - 80)?;
    refund(&mut world, (0..60).step_by(2))?;
    let rows = world.inspect(ServerId(1), keeper())?;
    let pages: Vec<_> = with_prefix(&rows, PAGE_PREFIX).map(|(key, _)| key).collect();
    assert!(pages.iter().any(|key| key.contains(" given-back/")), "the only pages are {pages:?}");

    for forced in [keeper(), world.handhelds[0].identity.home] {
        let host = world.plan.topology.hosts(forced)[0];
        insist(&mut world, host, &Order::ForceSeam(forced, Epoch::default()), |overview| {
            overview.charters[&forced].epoch != Epoch::default() && overview.leader(forced).is_some()
        })?;
    }
    refund(&mut world, (60..80).step_by(2))?;
    heal(&mut world)?;
    audit(&mut world, false)?;
    sell_off(&mut world)
}
