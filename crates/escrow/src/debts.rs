//! Late sales that have no unit, since theirs is lost, withdrawn or sold again. From format 35.
//!
//! Counted units are all alike, so such a sale is a *debt* of its item, and any free unit pays it: the unit goes on the sale's
//! loan, as [moved](seamline_core::rights::Loan::moved). So does a sale of an item that has been created again as the other
//! kind. A decision pays debts as soon as it has freed or added units, and before it lends or deals any.
//!
//! A frozen unit pays none. It may have been sold by a device that is yet to return, and would then stand for two sales.

use std::collections::BTreeSet;

use seamline_core::rights::{DEBT_PREFIX, Grant, Return};
use seamline_core::{Units, fail_point};
use serde::{Deserialize, Serialize};

use super::recalls::Recall;
use super::stock::UNITS_MAX;
use super::{Booked, Draft};

/// A loan lists each unit that has moved, and must fit a decision. The units that pay any more of its debt are withdrawn.
const MOVED_MAX: usize = 1 << 15;

/// What an item owes for the late sales on one grant, by their numbers in that grant.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Debt {
    grant: Grant,
    /// Those that are not on its loan.
    unplaced: Units,
    /// Those that are on its loan, and on another too.
    doubled: Units,
}

impl Booked for Debt {}

/// Which items have debts, so that a decision need not look for those of each item that it changes.
#[derive(Default)]
pub(super) struct Debtors {
    /// None until a decision has read them.
    all: Option<BTreeSet<String>>,
    /// Those whose debts the last decision had no room to pay.
    pub unfinished: BTreeSet<String>,
}

impl Draft<'_> {
    /// Adds to the debt for a grant's sales.
    pub(super) fn owe(&mut self, name: &str, grant: &Grant, unplaced: &Units, doubled: &Units) {
        // Any higher number is made up, and a loan that had it would be taken for a damaged one.
        let unplaced = &(unplaced & &Units::from(0..UNITS_MAX));
        if unplaced.is_empty() && doubled.is_empty() {
            return;
        }
        let mut debt = self.debt(name, grant);
        debt.unplaced = &debt.unplaced | unplaced;
        debt.doubled = &debt.doubled | doubled;
        self.write(key(name, grant), &debt);
        self.debtors().insert(name.to_owned());
        if self.item(name).is_some() {
            // So this decision looks for units to pay with, as does another epoch, which finds the item contested.
            self.item_mut(name);
        }
    }

    /// Whether an item has any debt.
    pub(super) fn has_debts(&mut self, name: &str) -> bool {
        self.debtors().contains(name)
    }

    /// Must follow whatever overruled voters have written of an item's debts.
    pub(super) fn note_overruled_debts(&mut self, name: &str) {
        if self.was_forced() && !self.keys(&prefix(name)).is_empty() {
            self.debtors().insert(name.to_owned());
            self.book.debtors.unfinished.insert(name.to_owned());
        }
    }

    /// Must follow the freeing of units.
    pub(super) fn pay_all_debts(&mut self) {
        let mut names = std::mem::take(&mut self.book.debtors.unfinished);
        names.extend(self.changed_items().cloned());
        names.iter().for_each(|name| self.pay_debts(name));
    }

    /// Pays what an item's free units can of its debts and its [spares](super::spares), and calls in those of its sites and
    /// tills for the rest.
    pub(super) fn pay_debts(&mut self, name: &str) {
        if !self.keep_spares(name) {
            self.call_in_for_debts(name);
        }
        if !self.has_debts(name) {
            return;
        }
        let Some(keeper) = self.item_or_listing(name).map(|item| item.keeper) else { return };
        let can_pay = |draft: &mut Self| draft.item(name).is_none_or(|item| !item.free.is_empty());
        if !can_pay(self) {
            return self.call_in_for_debts(name);
        }
        let mut is_paid = true;
        for (index, Debt { grant, .. }) in self.read_all::<Debt>(&prefix(name)).iter().enumerate() {
            if !can_pay(self) {
                return self.call_in_for_debts(name);
            } else if index > 0 && self.is_full() {
                self.book.debtors.unfinished.insert(name.to_owned());
                return;
            } else if let Some(keeper) = keeper {
                // The item was lost, and a stock scope keeps the one that has been created again.
                self.post(keeper, &Return::late_sale(grant.clone(), self.debt(name, grant).unplaced));
                self.put(self.scope(), key(name, grant), None);
            } else {
                self.pay_debt_of(name, grant);
            }
            is_paid &= self.value(&key(name, grant)).is_none();
        }
        if is_paid {
            self.debtors().remove(name);
        } else {
            self.call_in_for_debts(name);
        }
    }

    fn call_in_for_debts(&mut self, name: &str) {
        if !self.book.is_restoring {
            self.recall(name, Recall { units: u64::MAX, ..Recall::default() });
        }
    }

    /// Pays what it can of one grant's debt.
    pub(super) fn pay_debt_of(&mut self, name: &str, grant: &Grant) {
        let key = key(name, grant);
        if !self.has_debts(name) || self.value(&key).is_none() || fail_point!("debt-is-never-paid") {
            return;
        }
        let Some(free) = self.item(name).map(|item| item.free.clone()).filter(|free| !free.is_empty()) else {
            return;
        };
        let Debt { unplaced, doubled, .. } = self.debt(name, grant);
        let Some(mut loan) = self.loan_for_late_sales(grant) else {
            return self.put(self.scope(), key, None);
        };
        // Either sale of a unit may have been refunded since, and another epoch may have paid.
        let doubled = &doubled & &loan.out;
        let doubled = &doubled & &loan.units_at(&self.out_twice(name, &loan.places(&doubled)));
        let unplaced = &(&unplaced - &loan.out) - &self.waiting_refunds(grant);
        let paid = &unplaced.lowest(free.len()) | &doubled.lowest(free.len().saturating_sub(unplaced.len()));
        // Units are lent from the lowest up, so these are the least likely to be named by a sale that is yet to come.
        let places = &free - &free.lowest(free.len() - paid.len());

        let moved = paid.lowest(MOVED_MAX.saturating_sub(loan.moved.len()) as u64);
        let vacated = loan.places(&(&moved & &doubled));
        if !moved.is_empty() {
            loan.moved.extend(moved.iter().zip(places.iter()));
            self.put_on_closed_loan(name, &mut loan, &moved);
        }
        self.withdraw_for_debt(name, &(&places - &places.lowest(moved.len())));
        if !vacated.is_empty() {
            self.ask_for_audit(name, &vacated);
        }
        let rest = Debt { grant: grant.clone(), unplaced: &unplaced - &paid, doubled: &doubled - &paid };
        if rest.unplaced.is_empty() && rest.doubled.is_empty() {
            self.put(self.scope(), key, None);
        } else {
            self.write(key, &rest);
        }
    }

    fn withdraw_for_debt(&mut self, name: &str, units: &Units) {
        if !units.is_empty() {
            tracing::error!(scope = %self.scope(), item = name, ?units, "alarm: these units are withdrawn for late sales");
            let item = self.item_mut(name);
            item.free = &item.free - units;
            item.withdrawn = &item.withdrawn | units;
            item.stock = item.stock.saturating_sub(units.len());
        }
    }

    /// All that any epoch has found to be owed for a grant.
    fn debt(&self, name: &str, grant: &Grant) -> Debt {
        let key = key(name, grant);
        let mut all = Debt { grant: grant.clone(), unplaced: Units::default(), doubled: Units::default() };
        for debt in self.overruled_values::<Debt>(&key).into_iter().chain(self.read(&key)) {
            all.unplaced = &all.unplaced | &debt.unplaced;
            all.doubled = &all.doubled | &debt.doubled;
        }
        all
    }

    fn debtors(&mut self) -> &mut BTreeSet<String> {
        if self.book.debtors.all.is_none() {
            let keys = self.keys(DEBT_PREFIX);
            self.book.debtors.all = Some(keys.iter().filter_map(|key| debtor(key)).map(Into::into).collect());
        }
        self.book.debtors.all.get_or_insert_default()
    }
}

/// The item whose debt is in a row, if it is one of these.
pub(super) fn debtor(key: &str) -> Option<&str> {
    Some(key.strip_prefix(DEBT_PREFIX)?.split_once(' ')?.0)
}

/// An item's name has no spaces, so a space ends it.
fn prefix(name: &str) -> String {
    format!("{DEBT_PREFIX}{name} ")
}

fn key(name: &str, grant: &Grant) -> String {
    prefix(name) + &grant.right_key()
}
