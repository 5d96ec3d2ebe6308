//! The check on every decision: it conserves each item's units, and puts none in two places.
//!
//! An item's row lists the units that its seam has, and counts its whole stock. The rest are out on loans. So the rest
//! must change by exactly what the decision lent and took back, which can be checked without reading any loan. And
//! only a unit that has come to a new place can have come to be in two, so only those are looked for elsewhere.
//!
//! A decision that fails this would oversell or lose stock on every host, so the leader stops before proposing it.
//! But only a bug may stop a leader, since the next one would meet the same rows. Rows that were already wrong, as
//! after two voters lost their disks at once, are no bug of this decision's. So a failure is first checked against
//! the item's full books as they stood before. A decision that rebuilds an item is checked by its result alone, and that
//! only raises an alarm.

use std::collections::BTreeMap;
use std::ops::Range;

use seamline_core::rights::{Item, Loan};
use seamline_core::{Units, invariant};

use super::Draft;

/// What one decision has done to the items that it changes.
#[derive(Default)]
pub(super) struct Balances {
    /// For each item, what the decision has put on loans, less what it has taken off them.
    lent_units: BTreeMap<String, i128>,
    is_waived: bool,
}

impl Balances {
    /// Notes that one of a changed item's loans had so many units out, and now has so many.
    pub fn note_loan(&mut self, name: &str, units_before: u64, units_after: u64) {
        *self.lent_units.entry(name.to_owned()).or_default() +=
            i128::from(units_after) - i128::from(units_before);
    }

    /// For a decision that rebuilds books after a restore or a forced seam, where units really can be in two places.
    pub fn waive(&mut self) {
        self.is_waived = true;
    }
}

impl Draft<'_> {
    /// Checks an item as the decision leaves it.
    pub(super) fn check_balance(&mut self, name: &str, opening: &Item, closing: &Item) {
        let lent_units = self.balances.lent_units.remove(name).unwrap_or(0);
        if self.balances.is_waived && !adds_up(closing) {
            self.raise_alarm(name);
        }
        let is_conserved = units_on_loans(closing) == units_on_loans(opening) + lent_units;
        let is_disjoint = are_disjoint(places(closing, &moved_units(opening, closing)));
        if (is_conserved && is_disjoint) || self.balances.is_waived || !are_disjoint(all_places(opening)) {
            return;
        }
        if !self.before_this_decision(|draft| draft.is_whole(name, opening)) {
            return self.raise_alarm(name);
        }
        invariant!(
            is_conserved,
            "a decision conserves units: {opening:?} lent {lent_units} and became {closing:?}"
        );
        invariant!(is_disjoint, "a decision puts no unit in two places: {opening:?} became {closing:?}");
    }

    fn raise_alarm(&self, name: &str) {
        tracing::error!(scope = %self.scope(), item = name, "alarm: this item's books do not add up");
    }

    /// Whether each of an item's units is in exactly one place. It reads every loan.
    fn is_whole(&self, name: &str, item: &Item) -> bool {
        let loans =
            [Loan::open_prefix(name), Loan::closed_prefix(name)].map(|prefix| self.read_all::<Loan>(&prefix));
        let lent: Vec<_> = loans.iter().flatten().map(Loan::places_out).collect();
        if loans.iter().flatten().zip(&lent).any(|(loan, places)| loan.out.len() != places.len()) {
            return false;
        }
        let lent_units: i128 = lent.iter().map(|units| i128::from(units.len())).sum();
        let mut ranges = all_places(item);
        ranges.extend(lent.iter().flat_map(Units::ranges));
        let (possible, is_stock_right) = match &item.slice {
            Some(slice) => (slice.dealt.clone(), item.stock == slice.units().len()),
            None => ((0..item.next_unit).into(), true),
        };
        is_stock_right
            && lent_units == units_on_loans(item)
            && Units::from_iter(ranges.iter().cloned()).is_subset(&possible)
            && are_disjoint(ranges)
            && (!item.seated || self.seat_map(name).is_some())
    }
}

/// Whether what a seam itself has of an item is in its stock, once. That holds even if loans overlap, as after a force.
fn adds_up(item: &Item) -> bool {
    let with_seam = [&item.free, &item.frozen, &item.withheld];
    let is_within_stock =
        with_seam.iter().map(|units| u128::from(units.len())).sum::<u128>() <= item.stock.into();
    is_within_stock
        && are_disjoint(with_seam.into_iter().chain([&item.withdrawn]).flat_map(Units::ranges).collect())
}

/// How many units an item's row leaves for its loans to account for.
fn units_on_loans(item: &Item) -> i128 {
    let unchanged = item.deal.unchanged().map(|(_, run)| run.end - run.start);
    let with_sites = item.deal.changed.values().map(|slice| slice.count()).chain(unchanged);
    let with_seam = [&item.free, &item.frozen, &item.withheld].map(Units::len);
    i128::from(item.stock) - with_sites.chain(with_seam).map(i128::from).sum::<i128>()
}

/// The sets in an item's books that say where units are now, other than the slices that it has dealt.
fn own_places(item: &Item) -> impl Iterator<Item = &Units> {
    let given_back = item.slice.as_ref().map(|slice| &slice.given_back);
    [&item.free, &item.frozen, &item.withheld].into_iter().chain(given_back)
}

/// The units that a decision has put in some place.
fn moved_units(opening: &Item, closing: &Item) -> Units {
    let (mut earlier, none) = (own_places(opening), Units::default());
    let mut gains: Vec<_> =
        own_places(closing).map(|units| units.gained_since(earlier.next().unwrap_or(&none))).collect();
    if closing.deal != opening.deal {
        for site in closing.deal.sites() {
            let [before, after] = [opening, closing].map(|item| item.deal.slice(site));
            gains.push(after.dealt.gained_since(&before.dealt));
            gains.push(before.given_back.gained_since(&after.given_back));
        }
    }
    gains.iter().flat_map(Units::ranges).collect()
}

/// Each run of these units, once for each place that it is in.
fn places(item: &Item, units: &Units) -> Vec<Range<u64>> {
    if units.is_empty() {
        return Vec::new();
    }
    let mut found: Vec<_> = own_places(item).map(|place| place & units).collect();
    found.extend(item.deal.changed.values().map(|slice| &(&slice.dealt & units) - &slice.given_back));
    found.extend(item.deal.unchanged().map(|(_, run)| &Units::from(run) & units));
    found.iter().flat_map(Units::ranges).collect()
}

fn all_places(item: &Item) -> Vec<Range<u64>> {
    places(item, &(0..u64::MAX).into())
}

fn are_disjoint(mut ranges: Vec<Range<u64>>) -> bool {
    // They come as a few sorted runs, which this sort only has to merge.
    ranges.sort_by_key(|range| range.start);
    ranges.is_sorted_by(|one, next| one.end <= next.start)
}

#[cfg(test)]
mod tests {
    use seamline_core::protocol::RequestId;
    use seamline_core::rights::{StockChange, StockRequest, Supply};
    use seamline_core::{DeviceId, Row};

    use super::*;
    use crate::Book;

    /// Creates ten units, and makes each change to their row in a decision of its own.
    fn decide(changes: &[fn(&mut Draft<'_>)]) {
        let scope = "site".parse().unwrap();
        let (mut book, cut) = (Book::new(scope, 0), BTreeMap::<String, Row>::new());
        let creation = vec![("beer".to_owned(), StockChange::Create(Supply::Count(10)))];
        let mut draft = book.draft(&cut);
        let request = StockRequest { id: RequestId(1), scope, changes: creation, dry_run: false, key: None };
        draft.change_stock(DeviceId(1), &request).unwrap();
        draft.finish();
        for change in changes {
            let mut draft = book.draft(&cut);
            change(&mut draft);
            draft.finish();
        }
    }

    fn lose_a_unit(draft: &mut Draft<'_>) {
        let free = &mut draft.item_mut("beer").free;
        *free = &*free - &free.lowest(1);
    }

    #[test]
    #[should_panic(expected = "a decision conserves units")]
    fn a_decision_that_loses_a_unit_stops_the_leader() {
        decide(&[lose_a_unit]);
    }

    #[test]
    #[should_panic(expected = "no unit in two places")]
    fn so_does_one_that_doubles_a_unit_and_keeps_the_count() {
        decide(&[|draft| {
            draft.item_mut("beer").free = (1..10).into();
            draft.item_mut("beer").frozen = (9..10).into();
        }]);
    }

    #[test]
    fn parts_that_overlap_or_exceed_the_stock_do_not_add_up() {
        let item = |frozen: Range<u64>, stock| Item {
            stock,
            free: (0..5).into(),
            frozen: frozen.into(),
            withdrawn: (8..10).into(),
            ..Item::default()
        };
        assert!(adds_up(&item(5..8, 8)));
        assert!(!adds_up(&item(6..9, 8)), "frozen and withdrawn");
        assert!(!adds_up(&item(4..7, 8)), "frozen and free");
        assert!(!adds_up(&item(5..8, 7)));
    }

    #[test]
    fn books_that_were_already_wrong_do_not() {
        let spoil = |draft: &mut Draft<'_>| {
            lose_a_unit(draft);
            draft.balances.waive();
        };
        decide(&[spoil, lose_a_unit]);
    }
}
