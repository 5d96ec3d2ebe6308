//! Knowing that an item has sold out, although one of its loans is always open.
//!
//! A best-seller's refunds are resold at once, so its books may never show every unit sold. So once it has run out,
//! its seam keeps the few units that have no sale in order of age. A customer who gets nothing waits until all that
//! were on sale when it asked have been sold. Only a later refund can then bring a unit back.

use serde::{Deserialize, Serialize};

use crate::Units;

/// Every unit of an item that is free or on an open loan, by the decision that put it on sale. Oldest first.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastUnits(Vec<(u64, Units)>);

impl LastUnits {
    /// The decision that put the oldest of them on sale.
    pub fn oldest(&self) -> Option<u64> {
        self.0.first().map(|(since, _)| *since)
    }

    /// Whether all that was on sale after a decision has been sold. These books must be no older than that decision.
    pub fn are_sold_through(&self, sequence: u64) -> bool {
        self.oldest().is_none_or(|since| since > sequence)
    }

    /// Notes units that are on sale as of a decision. One that is here already, and was handed back, keeps its age.
    pub fn add(&mut self, sequence: u64, units: &Units) {
        let fresh = self.0.iter().fold(units.clone(), |fresh, (_, known)| &fresh - known);
        if !fresh.is_empty() {
            self.0.push((sequence, fresh));
        }
    }

    /// Notes units that have been sold.
    pub fn remove(&mut self, sold: &Units) {
        self.0.retain_mut(|(_, units)| {
            *units = &*units - sold;
            !units.is_empty()
        });
    }
}
