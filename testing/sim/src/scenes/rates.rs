//! A role's limits may slow a till down, but must not keep it from a sale for ever.

use seamline_core::{Permissions, Role, Roles};
use seamline_device::Need;

use super::{ms, one_site, stage};
use crate::machine::SlowLink;
use crate::oracle::{Stock, seat_label};
use crate::plan::scope;
use crate::steps::{FOR_GOOD, audit, heal};
use crate::violation::{Rule, Verdict};

#[cfg_attr(test, test)]
pub(crate) fn a_basket_is_sold_although_it_has_more_lines_than_its_role_may_claim_in_a_second() -> Verdict {
    sell_pending_basket(8)
}

#[cfg_attr(test, test)]
pub(crate) fn such_a_basket_is_sold_although_a_server_takes_it_in_several_turns() -> Verdict {
    sell_pending_basket(40)
}

fn sell_pending_basket(lines: usize) -> Verdict {
    let mut plan = one_site(3, 1);
    let slow = Permissions { claims_per_s: Some(5), ..Roles::default().current(Role::Operator).clone() };
    plan.topology.roles.define("slow".parse().expect("the name is valid"), slow).expect("the role is valid");
    plan.stock = (0..lines).map(|number| Stock::new(number, scope("north"), false, 1)).collect();
    let needs = plan.stock.iter().map(|stock| Need::count(stock.scope, &stock.item, 1)).collect();
    let mut world = stage(plan, 0)?;
    world.with_app(0, |app| app.defer_needs(needs))?;
    world.run_for(ms(60_000))?;
    Rule::Progress.require(world.oracle.sales.made.len() == 1, || "the sale stays pending".into())?;
    heal(&mut world)?;
    audit(&mut world, false)
}

/// The till holds all that it may. The last sale reserves that, so the others can have no verdict before it has one.
#[cfg_attr(test, test)]
pub(crate) fn pending_sales_at_a_roles_limit_leave_each_other_some_of_its_rate() -> Verdict {
    let mut plan = one_site(3, 1);
    let operator = Roles::default().current(Role::Operator).clone();
    let tight = Permissions { claims_per_s: Some(2), units_max: Some(1), ..operator };
    plan.topology
        .roles
        .define("tight".parse().expect("the name is valid"), tight)
        .expect("the role is valid");
    plan.stock = (0..2).map(|number| Stock::new(number, scope("north"), false, 100)).collect();
    let need = |index: usize, count| vec![Need::count(scope("north"), &plan.stock[index].item, count)];
    let mut sales = vec![need(1, 1); 8];
    sales.push(need(0, 2));
    let mut world = stage(plan, 0)?;
    world.with_app(0, |app| app.hold_one(0))?;
    heal(&mut world)?;
    world.take_offline(0, FOR_GOOD);
    sales.into_iter().try_for_each(|needs| world.with_app(0, |app| app.defer_needs(needs)))?;
    heal(&mut world)?;
    audit(&mut world, false)
}

/// A decline takes several copies of one claim. They must not compete for the rate with the other sales' first.
#[test]
fn pending_sales_of_what_is_sold_out_are_declined_at_a_third_of_a_roles_rate() -> Verdict {
    const SALES: usize = 20;
    let mut plan = one_site(3, 1);
    let slow = Permissions { claims_per_s: Some(1), ..Roles::default().current(Role::Operator).clone() };
    plan.topology.roles.define("slow".parse().expect("the name is valid"), slow).expect("the role is valid");
    plan.stock = (0..SALES).map(|number| Stock::new(number, scope("north"), false, 1)).collect();
    let needs = Vec::from_iter(plan.stock.iter().map(|stock| Need::count(stock.scope, &stock.item, 1)));
    let mut world = stage(plan, 0)?;
    for index in 0..SALES {
        world.with_app(0, |app| app.insist(index, 1))?;
        world.run_for(ms(2000))?;
    }
    assert_eq!(world.oracle.sales.made.len(), SALES);
    for need in needs {
        world.with_app(0, |app| app.defer_needs(vec![need]))?;
        world.run_for(ms(130))?;
    }
    world.run_for(ms(3000 * SALES as u64))?;
    let pending = world.handhelds[0].status(world.now).expect("the app is running").pending;
    Rule::Progress.require(pending == 0, || format!("{pending} sales are still pending"))
}

/// The till that has the seats hands them back only after the seam has put the claim off, and soon stocks up on them again.
#[cfg_attr(test, test)]
pub(crate) fn a_pending_sale_gets_recalled_seats_although_its_role_has_room_for_only_one_claim() -> Verdict {
    let sales = settle_on_recalled_seats(0, 300, 3000)?;
    Rule::Progress.require(sales == 1, || "the sale is declined".into())
}

/// A slower holder's seats come back just while the sale's last claim blocks its next, every time.
/// The seller's own round trip sets how far into a turn the limit lets a claim by.
#[cfg_attr(test, test)]
pub(crate) fn it_is_settled_however_slowly_and_whenever_they_come_back() -> Verdict {
    for seller_trip_ms in [0, 160, 200] {
        for holder_trip_ms in [1000, 1200, 1400] {
            for restart_ms in [3000, 4000, 5000, 6000] {
                settle_on_recalled_seats(seller_trip_ms, holder_trip_ms, restart_ms)?;
            }
        }
    }
    Ok(())
}

/// Returns how many sales were made. A holder that is restarting cannot be asked, so the sale may be declined.
fn settle_on_recalled_seats(seller_trip_ms: u64, holder_trip_ms: u64, restart_ms: u64) -> Verdict<usize> {
    let mut plan = one_site(3, 2);
    let tight = Permissions { units_max: Some(3), ..Roles::default().current(Role::Operator).clone() };
    plan.topology
        .roles
        .define("tight".parse().expect("the name is valid"), tight)
        .expect("the role is valid");
    plan.stock = vec![Stock::new(0, scope("north"), true, 32)];
    let mut world = stage(plan, 0)?;
    world.with_app(1, |app| app.forecast(0, 10))?;
    heal(&mut world)?;
    let held = world.with_app(1, |app| Ok(app.run.replica.holdings().remove(0)))?;
    let need = Need::seats(held.scope, &held.item, held.units.iter().map(seat_label));
    world.handhelds[1].machine.slow_link =
        SlowLink { until: FOR_GOOD, round_trip: ms(holder_trip_ms), lost_percent: 0 };
    if seller_trip_ms > 0 {
        world.handhelds[0].machine.slow_link =
            SlowLink { until: FOR_GOOD, round_trip: ms(seller_trip_ms), lost_percent: 0 };
    }
    world.with_app(0, |app| app.defer_needs(vec![need]))?;
    for _ in 0..20 {
        world.run_for(ms(restart_ms))?;
        // A new run asks at once, however often the last was put off.
        if world.with_app(1, |app| Ok(app.run.replica.holdings().is_empty()))? {
            world.stop_device(1, ms(0));
        }
    }
    let (sales, status) = (world.oracle.sales.made.len(), world.handhelds[0].status(world.now));
    Rule::Progress.require(status.is_some_and(|it| it.pending == 0), || "the sale stays pending".into())?;
    heal(&mut world)?;
    audit(&mut world, false).map(|()| sales)
}
