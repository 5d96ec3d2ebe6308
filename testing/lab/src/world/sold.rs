//! The units that past sales took, by item. That is all that the record has of them, however many the sales were.

use std::collections::BTreeMap;
use std::ops::Range;

use foldhash::HashMap;
use seamline_check::record::Remark;

const ITEMS_PER_REMARK: usize = 10_000;

/// By scope and item, in order. Neighbouring runs are joined, but a unit that was sold twice is here twice.
#[derive(Default)]
pub struct SoldUnits(BTreeMap<String, HashMap<String, Vec<Range<u64>>>>);

impl SoldUnits {
    pub(crate) fn add(&mut self, scope: &str, item: &str, units: Range<u64>) {
        let runs = self.0.entry(scope.to_owned()).or_default().entry(item.to_owned()).or_default();
        runs.insert(runs.partition_point(|run| run.start < units.start), units);
        runs.dedup_by(|next, run| {
            let follows = run.end == next.start;
            if follows {
                run.end = next.end;
            }
            follows
        });
    }

    pub(crate) fn take_in(&mut self, other: Self) {
        for (scope, items) in other.0 {
            for (item, runs) in items {
                runs.into_iter().for_each(|units| self.add(&scope, &item, units));
            }
        }
    }

    pub(crate) fn into_remarks(self) -> Vec<Remark> {
        let mut remarks = Vec::new();
        for (scope, items) in self.0 {
            let counted =
                |runs: Vec<Range<u64>>| runs.iter().map(|run| (run.start, run.end - run.start)).collect();
            let mut items = items.into_iter().map(|(item, runs)| (item, counted(runs))).peekable();
            while items.peek().is_some() {
                let items = items.by_ref().take(ITEMS_PER_REMARK).collect();
                remarks.push(Remark::PastSales { scope: scope.clone(), items });
            }
        }
        remarks
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neighbours_are_joined_and_a_unit_that_is_sold_twice_stays_twice() {
        let mut sold = SoldUnits::default();
        [4..5, 0..2, 9..10, 2..4, 9..10].into_iter().for_each(|units| sold.add("tour", "cap", units));
        let items = vec![("cap".to_owned(), vec![(0, 5), (9, 1), (9, 1)])];
        assert_eq!(sold.into_remarks(), [Remark::PastSales { scope: "tour".into(), items }]);
    }
}
