//! Refunds: any device may ask that units go back on sale, but only those that were sold do.
//!
//! Freeing a unit that its holder can still sell would sell it twice. Only the holder's home knows what is sold, so
//! a lender that is not that home passes the refund on, and gets back a checked one.
//!
//! A refund can come before its sale, if a customer carries a receipt from a till that is still offline. The home's
//! seam then keeps it, in one row for each right, until the holder has sold those units or handed them back.
//!
//! A closed loan needs no such check. Its holder has nothing left of it, so all that is out on it is sold.
//!
//! After a restore the right may be lost, and the loan has only the sales that have arrived. So it is the item's keeper
//! that keeps an early refund, until it books that sale. And a grant that was [lost with a cut](super::lost_grants) has
//! neither right nor loan.

use seamline_core::rights::{EARLY_REFUND_PREFIX, Grant, Return, Right, Terms};
use seamline_core::{Op, Scope, Units, codec, fail_point};

use super::Draft;
use super::late_sales::known_sales;

impl Draft<'_> {
    pub(super) fn take_refund(&mut self, refund: Return) {
        if self.may_have_stand_in(&refund.grant) {
            self.take_refund(Return { grant: refund.grant.stand_in(), ..refund.clone() });
            if self.obstacle.is_some() {
                return;
            }
        }
        if refund.grant.scope == self.scope() && self.item_or_listing(&refund.grant.item).is_none() {
            // The item may be lost, and nobody knows which seam will keep it once it is created again.
            self.add_unmatched_refund(&refund.grant, &refund.units);
            return;
        } else if self.books_late_sales_of(&refund.grant) {
            return self.take_refund_of_late_sale(refund);
        }
        let row = self.cut.row(&refund.grant.right_key());
        self.note_grant_read(codec::encoded_len(&row));
        if let Some((_, left)) = Right::from_row(&row).filter(|(right, _)| right.grant == refund.grant) {
            let key = Return::early_refund_key(&refund.grant.right_key());
            let kept = self.early_units(&key);
            let units = &refund.units | &kept;
            let (sold, early) = (&units & &row.usage.unwrap_or_default().spent, &units & &left);
            self.vouch_for(&Return { units: sold, ..refund.clone() });
            let is_due = early != kept && self.obstacle.is_none() && !fail_point!("early-refund-dropped");
            if is_due && self.make_room(&refund.grant, &kept, &early) {
                self.keep_early_refund(key, &Return::new(refund.grant, early, false));
            }
            return;
        }
        let loan = self.loan(&refund.grant);
        if !self.keep_unmatched_refund(&refund, loan.as_ref().map(|(loan, _)| loan)) {
            return;
        }
        if let Some((loan, is_open)) = loan
            && !(&refund.units & &loan.out).is_empty()
        {
            if loan.terms == Terms::Lost
                && !refund.units.is_subset(&loan.granted)
                && let Some(keeper) = self.dealer_of(&refund.grant)
            {
                self.pass_on(&refund, keeper);
            }
            if !is_open {
                self.take_return(&Return::new(refund.grant, refund.units, false));
            } else if loan.home != self.scope() {
                self.pass_on(&refund, loan.home);
            }
        } else if let Some(keeper) = self.heir_of(&refund.grant).or_else(|| self.dealer_of(&refund.grant)) {
            // The right may be lost, and then a late sale of a slice may be booked by the item's keeper.
            self.pass_on(&refund, keeper);
        }
    }

    fn take_refund_of_late_sale(&mut self, Return { grant, units, .. }: Return) {
        let key = Return::early_refund_key(&grant.right_key());
        let kept = self.early_units(&key);
        // Reading the item first lets an audit put its loans straight.
        self.item(&self.name_of(&grant));
        let booked = self.loan(&grant).map(|(loan, _)| known_sales(&loan).clone()).unwrap_or_default();
        let units = &units | &kept;
        self.take_return(&Return::new(grant.clone(), &units & &booked, false));
        let early = &units - &booked;
        if early != kept && self.obstacle.is_none() && self.make_room(&grant, &kept, &early) {
            self.keep_early_refund(key, &Return::new(grant, early, false));
        }
    }

    /// Passes on a refund from a device that had not heard of its lender. The root has agreed to every scope that there
    /// is, so a refund that names another is made up.
    pub(super) fn relay_refund(&mut self, refund: Return) {
        let Grant { scope, lender, .. } = refund.grant;
        let others = [self.cut.sites(), self.cut.keepers()].concat();
        if lender == self.scope() {
            self.take_refund(refund);
        } else if others.contains(&lender) && (scope == self.scope() || others.contains(&scope)) {
            self.put(lender, refund.relayed_refund_key(), Some(codec::encode(&refund).into()));
        }
    }

    /// Whether refunds wait for their sales under this key.
    pub fn has_early_refund(&self, key: &str) -> bool {
        key.starts_with(EARLY_REFUND_PREFIX) && self.value(key).is_some()
    }

    /// Looks again at the refunds that wait for sales of one right.
    pub(super) fn review_early_refund(&mut self, key: &str) {
        let Some(early) = self.read::<Return>(key) else { return };
        let is_gone = self.cut.row(&early.grant.right_key()).versions.is_empty();
        if is_gone && !self.books_late_sales_of(&early.grant) {
            self.keep_early_refund(key.to_owned(), &Return { units: Units::default(), ..early });
        } else {
            self.take_refund(early);
            self.note_if_postponed(key);
        }
    }

    /// Each epoch of a forced seam may have kept other refunds of one grant.
    pub(super) fn early_units(&self, key: &str) -> Units {
        let kept = self.overruled_values::<Return>(key).into_iter().chain(self.read(key));
        kept.fold(Units::default(), |all, early| &all | &early.units)
    }

    fn keep_early_refund(&mut self, key: String, early: &Return) {
        let replaces = self.cut.row(&key).dots();
        let op = if early.units.is_empty() {
            Op::Remove { replaces }
        } else {
            Op::Write { replaces, value: codec::encode(early).into() }
        };
        self.edit(self.scope(), key, op);
    }

    /// Answers a forced lender. Its question came after the grant, so a right that is not here has been retired.
    pub(super) fn vouch_if_retired(&mut self, doubted: &Return) {
        if self.is_retired(&doubted.grant) {
            self.vouch_for(doubted);
        }
    }

    fn pass_on(&mut self, refund: &Return, to: Scope) {
        self.put(to, refund.refund_key(), Some(codec::encode(refund).into()));
    }

    fn vouch_for(&mut self, returned: &Return) {
        if returned.grant.lender == self.scope() {
            self.take_return(returned);
        } else if !returned.units.is_empty() {
            self.put(
                returned.grant.lender,
                returned.checked_refund_key(),
                Some(codec::encode(returned).into()),
            );
        }
    }
}
