//! Items that an operator has closed, or keeps for customers who are waiting.

use seamline_core::rights::{Refusal, Slice, Switch};

use super::Draft;

impl Draft<'_> {
    /// Why an item may not be lent just now, whatever is free. `for_later` is set if no sale is waiting for the units.
    pub(super) fn refusal_by_switch(&self, name: &str, for_later: bool) -> Option<Refusal> {
        let (scope, item) = Slice::parse_name(name).unwrap_or((self.scope(), name));
        let is_on = |switch: Switch| Switch::is_on(&self.cut.row_in(scope, &switch.key(item)));
        if for_later {
            (is_on(Switch::Closed) || is_on(Switch::OnDemand)).then_some(Refusal::NoneNow)
        } else {
            is_on(Switch::Closed).then_some(Refusal::NotAllowed)
        }
    }
}
