//! What a device does about its own units, once its view shows that an item is closed or `on_demand`.
//!
//! A seam obeys those switches only for what it is asked for. So a device that watches the catalog obeys them for what it holds.

use seamline_core::Scope;
use seamline_core::rights::{Refusal, Switch};

use super::{Need, Refused, Till};
use crate::{Error, View};

/// The refusal of the first of some needs whose item is closed.
pub(super) fn refusal_as_closed(view: &View<'_>, needs: &[Need]) -> Result<Option<Refused>, Error> {
    for (need, Need { scope, item, .. }) in needs.iter().enumerate() {
        if is_on(view, Switch::Closed, *scope, item)? {
            return Ok(Some(Refused { need, reason: Refusal::Closed }));
        }
    }
    Ok(None)
}

/// Has those of some rights go back that a top-up brought, if their items are lent only for a sale.
pub(super) fn give_up_on_demand(till: &mut Till, view: &View<'_>, keys: Vec<String>) -> Result<(), Error> {
    for key in keys {
        let Some(right) = till.holdings.right(&key).filter(|right| right.for_later && !right.firm) else {
            continue;
        };
        if is_on(view, Switch::OnDemand, right.grant.scope, &right.grant.item)? {
            let grant = right.grant.clone();
            till.holdings.disown(&grant);
            till.to_review.insert(key);
            // Its forecast stays, for when the switch is off again.
            till.top_ups.review((grant.scope, grant.item));
        }
    }
    Ok(())
}

fn is_on(view: &View<'_>, switch: Switch, scope: Scope, item: &str) -> Result<bool, Error> {
    let key = switch.key(item);
    Ok(view.holds(scope, &key) && Switch::is_on(&view.row(scope, &key)?))
}
