//! What a device gives up as it is closed: the units that it stocked up on by itself, because customers asked for them.
//!
//! Its app never asked for those, and does not know to hand them back. Forecasts, holds and reservations stay, unless
//! its rights [end with the run](crate::Tenure).

use super::Wallet;
use crate::Tenure;

impl Wallet {
    /// Whether the run has, or may yet be granted, a right that no later run could use.
    pub fn would_strand(&self) -> bool {
        self.tenure != Tenure::Lasting
            && (self.is_in_shift || self.pending_count() > 0 || self.right_keys().next().is_some())
    }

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
