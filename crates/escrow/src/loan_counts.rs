//! The caps on a device's open loans of one item, each of which a recall has to read and rewrite.
//!
//! One cap is on their number. The other is on their size, since a loan keeps all the runs of units that it was granted
//! in, however few are still out: a device could have the same scattered units written down in thousands of loans.
//!
//! No row holds the counts, so a sale pays nothing for them. A leader counts a device's loans only once a cap may
//! matter, and from then on follows its own writes.

use std::collections::BTreeMap;

use seamline_core::limits::OPEN_LOANS_MAX;
use seamline_core::rights::{Loan, OPEN_PREFIX};
use seamline_core::{DeviceId, Units, codec};

use super::Draft;

/// With so many counts, all are forgotten, and made again as they are needed.
const COUNTS_MAX: usize = 1 << 16;
/// A loan of a few runs of units takes less than this, even with the longest names.
const PLAIN_LOAN_BYTES: usize = 512;
/// A grant of more runs may make a loan that is larger.
const PLAIN_LOAN_RUNS: usize = 64;
/// How much a device's loans of one item may take beyond that between them. The last may take them past it.
const EXTRA_BYTES_MAX: usize = 512 << 10;

/// The open loans under some devices' prefixes.
pub(super) type LoanCounts = BTreeMap<String, LoanCount>;

#[derive(Default)]
pub(super) struct LoanCount {
    loans: u64,
    extra_bytes: usize,
}

impl LoanCount {
    fn add(&mut self, loan_bytes: usize) {
        self.loans += 1;
        self.extra_bytes += loan_bytes.saturating_sub(PLAIN_LOAN_BYTES);
    }

    fn remove(&mut self, loan_bytes: usize) {
        self.loans = self.loans.saturating_sub(1);
        self.extra_bytes = self.extra_bytes.saturating_sub(loan_bytes.saturating_sub(PLAIN_LOAN_BYTES));
    }
}

impl Draft<'_> {
    pub(super) fn has_too_many_loans(&mut self, name: &str, device: DeviceId) -> bool {
        if self.item(name).is_some_and(|item| item.open_loans >= OPEN_LOANS_MAX) {
            self.start_counting(name, device);
        }
        let counts = &self.book.loan_counts;
        let is_over =
            |count: &LoanCount| count.loans >= OPEN_LOANS_MAX || count.extra_bytes >= EXTRA_BYTES_MAX;
        !counts.is_empty() && counts.get(&Loan::open_prefix_of_device(name, device)).is_some_and(is_over)
    }

    /// Must be told of the units of each new loan.
    pub(super) fn count_if_scattered(&mut self, name: &str, device: DeviceId, units: &Units) {
        if units.ranges().len() > PLAIN_LOAN_RUNS {
            self.start_counting(name, device);
        }
    }

    fn start_counting(&mut self, name: &str, device: DeviceId) {
        let prefix = Loan::open_prefix_of_device(name, device);
        if self.book.loan_counts.contains_key(&prefix) {
            return;
        }
        if self.book.loan_counts.len() >= COUNTS_MAX {
            self.book.loan_counts.clear();
        }
        let mut count = LoanCount::default();
        self.read_all::<Loan>(&prefix).iter().for_each(|loan| count.add(codec::encoded_len(loan)));
        self.book.loan_counts.insert(prefix, count);
    }

    /// Must come just before a row is written with so many bytes, or removed.
    pub(super) fn count_loan(&mut self, key: &str, new_bytes: Option<usize>) {
        if self.book.loan_counts.is_empty() || !key.starts_with(OPEN_PREFIX) {
            return;
        }
        let nearest = self.book.loan_counts.range(..key.to_owned()).next_back().map(|(prefix, _)| prefix);
        let Some(prefix) = nearest.filter(|prefix| key.starts_with(*prefix)).cloned() else { return };
        let old_bytes = self.value(key).map(|value| value.len());
        let count = self.book.loan_counts.get_mut(&prefix).expect("just found");
        old_bytes.into_iter().for_each(|bytes| count.remove(bytes));
        new_bytes.into_iter().for_each(|bytes| count.add(bytes));
    }
}
