//! What a device gives up as it is closed: the units that it stocked up on by itself, because customers asked for them.
//!
//! Its app never asked for those, and does not know to hand them back. Forecasts, holds and reservations stay.

use super::Wallet;

impl Wallet {
    /// Stops stocking up on the items that have no forecast, and has their spare units [owed](Self::owed). Returns those items,
    /// since a top-up that is under way may yet bring more.
    pub fn give_up_unasked(&mut self) -> Vec<(seamline_core::Scope, String)> {
        self.till.give_up_leftovers();
        let mut items = self.till.demand.forget_unplanned();
        for held in self.till.holdings.list() {
            let item = (held.scope, held.item);
            if !self.till.demand.is_planned(&item) && self.till.holdings.spare(&item) > 0 {
                self.trims.insert(item.clone(), 0);
                items.push(item);
            }
        }
        items
    }
}
