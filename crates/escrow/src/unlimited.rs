//! A name is either an item with stock or an unlimited item, for good.
//!
//! A till sells an unlimited item with no rights, by a listing that may be days old. So stock under a name that was ever listed
//! as unlimited could be oversold. The seam that creates a scope's items decides which kind comes first, and refuses the other.

use std::collections::BTreeMap;

use seamline_core::rights::{StockChange, StockError, StockRequest, Switch};
use seamline_core::spelling;

use super::Draft;
use super::stock::is_item_name;

#[derive(Debug, thiserror::Error)]
enum OtherKind {
    #[error("the item has a stock, or once had, so it cannot be unlimited: choose another name")]
    Stocked,
    #[error(
        "the item is unlimited, or once was, and offline tills may still sell it so: give the stock another name"
    )]
    Unlimited,
}

impl Draft<'_> {
    /// Refuses a request that would make one name both kinds.
    pub(super) fn check_kinds(&mut self, request: &StockRequest) -> Result<(), StockError> {
        let mut requested = BTreeMap::<String, bool>::new();
        for (index, (item, change)) in request.changes.iter().enumerate() {
            let makes_unlimited = match change {
                StockChange::MakeUnlimited => true,
                StockChange::Create(_) => false,
                _ => continue,
            };
            let name = self.name_requested(item);
            let is_unlimited = self.item_or_listing(&name).is_none()
                && (self.was_unlimited(item) || *requested.entry(key(item)).or_insert(makes_unlimited));
            if is_unlimited != makes_unlimited {
                let kind = if is_unlimited { OtherKind::Unlimited } else { OtherKind::Stocked };
                return Err(StockError::Change { index, reason: kind.to_string() });
            }
        }
        Ok(())
    }

    /// Records the names that an accepted request makes unlimited.
    pub(super) fn record_unlimited(&mut self, request: &StockRequest) {
        for (item, change) in &request.changes {
            if *change == StockChange::MakeUnlimited {
                self.settle_as_unlimited(item);
            }
        }
    }

    pub(super) fn settle_as_unlimited(&mut self, item: &str) {
        if is_item_name(item) && self.value(&key(item)).is_none() {
            self.write(key(item), &true);
        }
    }

    /// An older app's listing is the only record of its item's kind, until the seam has [come across it](super::backfill).
    fn was_unlimited(&self, item: &str) -> bool {
        self.value(&key(item)).is_some() || Switch::is_on(&self.cut.row(&Switch::Unlimited.key(item)))
    }
}

fn key(item: &str) -> String {
    format!("$unlimited/{}", spelling::composed(item))
}
