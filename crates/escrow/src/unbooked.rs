//! The words of sales that are in a leader's cut, and that it has yet to take up.
//!
//! A decision has room for only so many. Until the rest are booked, any free or frozen unit of their item may be one that
//! they name. So that item is not lent, dealt or changed meanwhile. Other items are.

use std::collections::BTreeMap;

use seamline_core::rights::{Return, SALE_PREFIX, StockRequest};
use seamline_core::{Row, codec};

use super::{Book, Draft};

#[derive(Default)]
pub(super) struct Unbooked {
    /// The item of each, by its key.
    items: BTreeMap<String, String>,
    /// How many each item has.
    counts: BTreeMap<String, usize>,
}

impl Unbooked {
    /// Notes that the return under a key has been taken up.
    pub fn forget(&mut self, key: &str) {
        let Some(item) = self.items.remove(key) else { return };
        if let Some(count) = self.counts.remove(&item).filter(|&count| count > 1) {
            self.counts.insert(item, count - 1);
        }
    }
}

impl Book {
    /// Notes the row of a return that is to be [taken up](Draft::take_returns).
    pub fn note_return(&mut self, key: &str, row: &Row) {
        let value = row.value().filter(|_| key.starts_with(SALE_PREFIX));
        let Some(Return { grant, .. }) = value.and_then(|value| codec::decode(value).ok()) else { return };
        if !self.unbooked.items.contains_key(key) {
            let name = self.name_here(grant.scope, &grant.item);
            self.unbooked.items.insert(key.to_owned(), name.clone());
            *self.unbooked.counts.entry(name).or_default() += 1;
        }
    }
}

impl Draft<'_> {
    /// Whether a later decision will count more of an item as sold, by what is in the cut already.
    pub fn has_unbooked_sales(&self, name: &str) -> bool {
        self.book.unbooked.counts.contains_key(name) || self.book.debtors.unfinished.contains(name)
    }

    /// The same for any of the items that a stock request changes.
    pub fn awaits_sales(&mut self, request: &StockRequest) -> bool {
        !request.is_too_large()
            && request.changes.iter().any(|(item, _)| {
                let name = self.name_requested(item);
                self.has_unbooked_sales(&name)
            })
    }
}
