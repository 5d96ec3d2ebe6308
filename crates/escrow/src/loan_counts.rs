//! The cap on a device's open loans of one item, each of which a recall has to read and rewrite.
//!
//! No row holds the count, so a sale pays nothing for it. A leader counts a device's loans only once the item has
//! enough for the cap to matter, and from then on follows its own writes.

use std::collections::BTreeMap;

use seamline_core::DeviceId;
use seamline_core::limits::OPEN_LOANS_MAX;
use seamline_core::rights::{Loan, OPEN_PREFIX};

use super::Draft;

/// With so many counts, all are forgotten, and made again as they are needed.
const COUNTS_MAX: usize = 1 << 16;

/// How many open loans there are under some devices' prefixes.
pub(super) type LoanCounts = BTreeMap<String, u64>;

impl Draft<'_> {
    pub(super) fn has_too_many_loans(&mut self, name: &str, device: DeviceId) -> bool {
        if self.item(name).is_none_or(|item| item.open_loans < OPEN_LOANS_MAX) {
            return false;
        }
        let prefix = Loan::open_prefix_of_device(name, device);
        if let Some(&count) = self.book.loan_counts.get(&prefix) {
            return count >= OPEN_LOANS_MAX;
        }
        if self.book.loan_counts.len() >= COUNTS_MAX {
            self.book.loan_counts.clear();
        }
        let count = self.read_all::<Loan>(&prefix).len() as u64;
        self.book.loan_counts.insert(prefix, count);
        count >= OPEN_LOANS_MAX
    }

    /// Must come just before a row is written or removed.
    pub(super) fn count_loan(&mut self, key: &str, will_exist: bool) {
        if self.book.loan_counts.is_empty() || !key.starts_with(OPEN_PREFIX) {
            return;
        }
        let exists = self.value(key).is_some();
        let nearest = self.book.loan_counts.range_mut(..key.to_owned()).next_back();
        if let Some((_, count)) = nearest.filter(|(prefix, _)| key.starts_with(*prefix)) {
            *count = (*count + u64::from(will_exist)).saturating_sub(u64::from(exists));
        }
    }
}
