//! A role's limits may slow a till down, but must not keep it from a sale for ever.

use seamline_core::{Permissions, Role, Roles};
use seamline_device::Need;

use super::{ms, one_site, stage};
use crate::oracle::Stock;
use crate::plan::scope;
use crate::steps::{audit, heal};
use crate::violation::{Rule, Verdict};

#[cfg_attr(test, test)]
pub(crate) fn a_basket_is_sold_although_it_has_more_lines_than_its_role_may_claim_in_a_second() -> Verdict {
    const LINES: usize = 8;
    let mut plan = one_site(3, 1);
    let slow = Permissions { claims_per_s: Some(5), ..Roles::default().current(Role::Operator).clone() };
    plan.topology.roles.define("slow".parse().expect("the name is valid"), slow).expect("the role is valid");
    plan.stock = (0..LINES).map(|number| Stock::new(number, scope("north"), false, 1)).collect();
    let needs = plan.stock.iter().map(|stock| Need::count(stock.scope, &stock.item, 1)).collect();
    let mut world = stage(plan, 0)?;
    world.with_app(0, |app| app.defer_needs(needs))?;
    world.run_for(ms(60_000))?;
    Rule::Progress.require(world.oracle.sales.made.len() == 1, || "the sale stays pending".into())?;
    heal(&mut world)?;
    audit(&mut world, false)
}
