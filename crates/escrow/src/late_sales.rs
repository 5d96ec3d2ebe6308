//! The one rule for a sale whose right the seam no longer knows: a [restore](super::frozen) or a [lost cut](super::lost_grants)
//! has taken the grant away, or the seam has [taken the units back](super::releases).
//!
//! No sale may be revoked, so each unit of it must come off sale. It goes on a closed loan, by the first line that fits:
//!
//! | the unit that was sold | so |
//! | --- | --- |
//! | is free or frozen | the loan takes it |
//! | is a seat that the map lacks | the sale [waits for that seat](super::lost_seats) |
//! | is out already, and is a seat or was never released | it is on both loans, which raises the alarm, and keeps it off sale until both have given it back |
//! | is any other | the item has a [debt](super::debts). Until that is paid, a unit that is out already is on both loans too. |
//!
//! For each counted unit that stays on both loans, a [spare](super::spares) comes off sale.
//!
//! Word of one sale may come by several ways. So where its loan cannot tell, a row lists the units that a seam has dealt with for good.
//! No later word books those again, also not after their refund.

use seamline_core::rights::{Grant, Loan, Return, Terms};
use seamline_core::{DeviceId, Units, codec};

use super::Draft;

/// The units of a closed loan that were surely sold. One from before a restore was also granted units that came back unsold,
/// as by a release. The sale of such a unit may yet arrive, and its refund before that.
pub(super) fn known_sales(loan: &Loan) -> &Units {
    if loan.terms == Terms::Lost { &loan.granted } else { &loan.out }
}

impl Draft<'_> {
    /// Books a sale whose right may be lost, and then the refunds that have waited for it.
    pub(super) fn take_word_of_sale(&mut self, word: &Return) {
        if word.is_unproven() && self.is_overdrawn(&word.grant) {
            let (holder, item, units) = (word.grant.holder, &word.grant.item, &word.sold);
            tracing::error!(%holder, item, ?units, "alarm: an unproven sale is past its till's allowance, and is not booked");
            return;
        }
        // It goes through the item's unlent units, whether or not it takes any.
        let name = &self.name_of(&word.grant);
        let item = self.item(name);
        self.bytes += item.map_or(0, |item| item.free.ranges().len() + item.frozen.ranges().len());
        if self.is_from_before_a_restore(&word.grant) {
            self.take_late_sale(word);
        } else {
            self.take_sale_on_lost_grant(word);
        }
        self.take_waiting_refunds(&word.grant);
        if self.obstacle.is_none() {
            self.pay_debt_of(name, &word.grant);
        }
    }

    /// Must follow the booking of a late sale. Acts on the refunds that came before it.
    fn take_waiting_refunds(&mut self, grant: &Grant) {
        if self.obstacle.is_none() {
            self.match_refunds(grant);
        }
        if self.obstacle.is_none() && self.is_from_before_a_restore(grant) {
            self.review_early_refund(&Return::early_refund_key(&grant.right_key()));
        }
    }

    /// The loan on which a grant's late sales go. None if the grant was taken for lost, and has come after all.
    pub(super) fn loan_for_late_sales(&mut self, grant: &Grant) -> Option<Loan> {
        // Reading the item first lets an audit put its loans straight.
        self.item(&self.name_of(grant));
        let loan = if self.is_from_before_a_restore(grant) {
            // The restore has closed it.
            self.read(&Loan::closed_key_in(self.scope(), grant))
        } else {
            self.loan(grant).map(|(loan, _)| loan)
        };
        let Some(loan) = loan else {
            return Some(Loan {
                grant: grant.clone(),
                // These serve to recall a right, and this one is gone.
                device: DeviceId(0),
                home: self.scope(),
                granted: Units::default(),
                out: Units::default(),
                terms: if self.is_from_before_a_restore(grant) { Terms::ForNow } else { Terms::Lost },
                moved: [].into(),
            });
        };
        (loan.grant == *grant && self.may_lack_right(&loan)).then_some(loan)
    }

    /// Books what this seam can of a late sale. Returns the rest if `passes_on`, and else keeps that too.
    pub(super) fn book_late_sale(
        &mut self,
        word: &Return,
        mut loan: Loan,
        passes_on: bool,
    ) -> Option<Return> {
        let grant = &word.grant;
        let name = &self.name_of(grant);
        let counted = self.counted_sales(grant);
        let sale = word.part(&(&(&word.sold - known_sales(&loan)) - &counted));
        let earlier_moves = loan.moved.clone();
        let (placed, lacking) = self.place_seats(name, &sale, &mut loan);
        let (taken, mut twice) = self.find_sold_units(name, &placed, &loan);
        let item = self.item(name);
        let is_of_slice = item.is_some_and(|item| item.slice.is_some());
        let needs_own_seats = !sale.seats.is_empty() && item.is_none_or(|item| item.seated);
        let spare = item.map_or(0, |item| (&item.free - &loan.places(&taken)).len());
        let lacking = if item.is_none() && needs_own_seats { sale.clone() } else { lacking };

        let may_owe = !needs_own_seats;
        // Moving a sale frees its unit's number for another. Only an operator's release has given that number up.
        let moves_doubled = may_owe && grant.is_stand_in();
        if passes_on && may_owe {
            // Only the item's keeper has debts and spares.
            twice = Units::default();
        } else if moves_doubled {
            // A debt that is paid at once puts no unit out twice.
            twice = &twice - &twice.lowest(spare);
        }
        let booked = &taken | &twice;
        let rest = sale.part(&(&sale.sold - &booked));
        let is_rest_settled = may_owe && (is_of_slice || !passes_on);
        let now_counted = if is_rest_settled {
            &counted | &sale.sold
        } else if grant.lender != self.scope() {
            // Its word comes here both straight and by way of its lender.
            &counted | &booked
        } else {
            counted.clone()
        };
        // A sale may be made up, and can split a set as finely as a return can.
        let has_room = self.book.is_restoring
            || ((booked.is_empty() || self.has_room_for_sale(name, &loan, &booked))
                && (now_counted == counted || self.make_room(grant, &counted, &now_counted)));
        if !has_room {
            return None;
        }

        if now_counted != counted {
            self.write(Return::counted_key(grant), &now_counted);
        }
        loan.moved.retain(|unit, _| booked.contains(*unit));
        loan.moved.extend(earlier_moves.into_iter().filter(|(unit, _)| !booked.contains(*unit)));
        if !booked.is_empty() {
            self.put_on_closed_loan(name, &mut loan, &booked);
        }
        if !twice.is_empty() {
            self.note_lent_again(name, &loan.places(&twice));
            if !moves_doubled {
                self.owe_spares(name, twice.len());
            }
        }
        if passes_on {
            return Some(rest).filter(|rest| !rest.sold.is_empty());
        }
        let waiting = if may_owe { &rest.sold } else { &lacking.sold };
        if !(&loan.granted & waiting).is_empty() {
            // These had come back unsold. Neither their booking nor their refund must pass for a repeat.
            loan.granted = &loan.granted - waiting;
            self.write(Loan::closed_key_in(self.scope(), grant), &loan);
        }
        if may_owe {
            self.owe(name, grant, &rest.sold, &if moves_doubled { twice } else { Units::default() });
        } else {
            self.await_seats(name, &lacking, word);
            let (scope, item, units) = (grant.scope, &grant.item, &rest.sold - &lacking.sold);
            if !units.is_empty() {
                tracing::error!(%scope, item, ?units, "alarm: a late sale is of units that are gone");
            }
        }
        None
    }

    /// Of some of a loan's units, those that are free or frozen, and those that are out somewhere else.
    fn find_sold_units(&mut self, name: &str, sold: &Units, loan: &Loan) -> (Units, Units) {
        let is_from_before = self.is_from_before_a_restore(&loan.grant);
        let first_unit = self.cut.incarnation().first_unit();
        let Some(item) = self.item(name) else { return Default::default() };
        // No right from before a restore is to counted units that were added since. A seat may have been added again.
        let end = if is_from_before && !item.seated { first_unit.max(item.first_new_unit) } else { u64::MAX };
        let sold = sold & &Units::from(0..end);
        let taken = &sold & &loan.units_at(&(&item.frozen | &item.free));
        if taken == sold {
            return (taken, Units::default());
        }
        let elsewhere = &self.units_out(name) - &loan.places_out();
        let twice = &(&sold - &taken) & &loan.units_at(&elsewhere);
        (taken, twice)
    }

    /// Counts some units as sold on a loan, and takes their places off sale.
    pub(super) fn put_on_closed_loan(&mut self, name: &str, loan: &mut Loan, units: &Units) {
        self.balances.waive();
        let places = loan.places(units);
        let item = self.item_mut(name);
        item.frozen = &item.frozen - &places;
        item.free = &item.free - &places;
        loan.granted = &loan.granted | units;
        loan.out = &loan.out | units;
        self.write(Loan::closed_key_in(self.scope(), &loan.grant), loan);
    }

    /// The units of a grant's late sales that this seam has booked, owes, or has left to the item's keeper.
    pub(super) fn counted_sales(&mut self, grant: &Grant) -> Units {
        let counted = self.units_of_all_epochs(&Return::counted_key(grant));
        self.note_grant_read(codec::encoded_len(&counted));
        counted
    }
}
