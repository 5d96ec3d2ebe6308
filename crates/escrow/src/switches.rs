//! Items that an operator has closed, or keeps for customers who are waiting.

use seamline_core::Scope;
use seamline_core::rights::{Refusal, Slice, Switch};

use super::Draft;
use super::recalls::Recall;
use super::stock::is_item_name;

impl Draft<'_> {
    /// Recalls what tills have stocked up on, of an item that has been made `on_demand`, if this seam keeps it.
    pub fn recall_on_demand(&mut self, scope: Scope, item: &str) {
        if scope == self.cut.catalog().unwrap_or(self.scope()) && is_item_name(item) {
            let name = self.name_requested(item);
            self.recall(&name, Recall { units: u64::MAX, ..Recall::default() });
        }
    }

    /// Why an item may not be lent just now, whatever is free. `for_later` is set if no sale is waiting for the units.
    pub(super) fn refusal_by_switch(&self, name: &str, for_later: bool) -> Option<Refusal> {
        let (scope, item) = Slice::parse_name(name).unwrap_or((self.scope(), name));
        let is_on = |switch: Switch| Switch::is_on(&self.cut.row_in(scope, &switch.key(item)));
        if is_on(Switch::Closed) {
            Some(Refusal::NotAllowed)
        } else {
            (for_later && is_on(Switch::OnDemand)).then_some(Refusal::NoneNow)
        }
    }
}
