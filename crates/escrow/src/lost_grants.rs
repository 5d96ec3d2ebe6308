//! Sales on a grant that was lost with a cut, and not by a restore.
//!
//! The seam takes those units to be free. A server that takes such a sale from an outbox finds no right for it, and sends
//! the lender word. The sale is then [booked late](super::late_sales).
//!
//! A sale that no seal proves may be made up. It is booked all the same, within its till's [`Allowance`]. No recall touches a
//! firm hold, so that stays with its till.
//!
//! A site may have lost the deal too. So it passes on to the item's keeper what it does not have, and refunds likewise.
//!
//! A refund can come before the word of its sale. A seam cannot tell that from a repeated refund of a grant that it has
//! retired, so it keeps both. Such a row is no return: nothing reads it unless a sale on that grant is booked.

use seamline_core::rights::{Allowance, Grant, Loan, Return, Terms};
use seamline_core::{Scope, Units, codec};

use super::late_sales::known_sales;
use super::{Booked, Draft};

impl Draft<'_> {
    /// Whether a loan's right may never have reached this cluster, so that the lack of one says nothing.
    pub(super) fn may_lack_right(&self, loan: &Loan) -> bool {
        loan.terms == Terms::Lost || self.is_from_before_a_restore(&loan.grant)
    }

    /// The seam that dealt this one the units of one of its grants, or that keeps them since their item was lost.
    pub(super) fn dealer_of(&self, grant: &Grant) -> Option<Scope> {
        (grant.lender == self.scope()).then(|| self.other_keeper_of(grant)).flatten()
    }

    fn other_keeper_of(&self, grant: &Grant) -> Option<Scope> {
        Some(self.keeper_of(grant.scope, &grant.item)).filter(|&keeper| keeper != self.scope())
    }

    /// Keeps what a refund that has found no right names of a grant that may be lost, and that its loan has never had.
    /// Returns false if the refund is to be postponed.
    pub(super) fn keep_unmatched_refund(&mut self, refund: &Return, loan: Option<&Loan>) -> bool {
        let Return { grant, units, .. } = refund;
        let is_booked_here =
            grant.lender == self.scope() || self.keeper_of(grant.scope, &grant.item) == self.scope();
        if !is_booked_here
            || loan.is_some_and(|loan| loan.terms != Terms::Lost)
            || self.is_from_before_a_restore(grant)
        {
            return true;
        }
        self.add_unmatched_refund(grant, &loan.map_or_else(|| units.clone(), |loan| units - &loan.granted))
    }

    /// Returns false if the refund is to be postponed.
    pub(super) fn add_unmatched_refund(&mut self, grant: &Grant, units: &Units) -> bool {
        let kept = self.unmatched_refund(grant);
        let all = &kept | units;
        if all == kept {
            return true;
        }
        let fits = self.make_room(grant, &kept, &all);
        if fits {
            let name = &self.name_of(grant);
            if self.item(name).is_some() {
                // Another epoch that has booked the sale then finds the item contested, and looks at this row.
                self.item_mut(name);
            }
            self.write(Return::unmatched_refund_key(grant), &all);
        }
        fits
    }

    /// Must follow the booking of a late sale. Acts on the refunds that came before it.
    pub(super) fn match_refunds(&mut self, grant: &Grant) {
        let kept = self.unmatched_refund(grant);
        if kept.is_empty() {
            return;
        }
        let Some((loan, _)) = self.loan(grant).filter(|(loan, _)| self.may_lack_right(loan)) else { return };
        self.take_return(&Return::new(grant.clone(), &kept & known_sales(&loan), false));
        let rest = &kept - known_sales(&loan);
        // Those that were acted on may stay, if taking them out would split the rest.
        if self.obstacle.is_none() && rest != kept && rest.ranges().len() <= kept.ranges().len() {
            let value = (!rest.is_empty()).then(|| codec::encode(&rest).into());
            self.put(self.scope(), Return::unmatched_refund_key(grant), value);
        }
    }

    /// One epoch may have booked a late sale while the other kept its refund. An audit cannot take a return, so it posts one.
    pub(super) fn post_refunds_kept_apart(&mut self, loan @ Loan { grant, out, .. }: &Loan) {
        if out.is_empty() || !self.may_lack_right(loan) {
            return;
        }
        for refund in Return::in_parts(grant, &(&self.waiting_refunds(grant) & out), false) {
            self.write(refund.checked_refund_key(), &refund);
        }
    }

    /// The units of a grant's refunds that have found no sale to undo.
    pub(super) fn waiting_refunds(&mut self, grant: &Grant) -> Units {
        let kept = self.unmatched_refund(grant);
        if !self.is_from_before_a_restore(grant) {
            return kept;
        }
        &kept | &self.early_units(&Return::early_refund_key(&grant.right_key()))
    }

    fn unmatched_refund(&mut self, grant: &Grant) -> Units {
        let key = Return::unmatched_refund_key(grant);
        // The root has those that came while it listed no such item.
        let roots = self.cut.catalog().map(|root| self.cut.row_in(root, &key).versions).unwrap_or_default();
        let roots = roots.iter().filter_map(|version| Units::decode_in(self.cut, &key, &version.value));
        let kept = roots.fold(self.units_of_all_epochs(&key), |all, units| &all | &units);
        self.note_grant_read(codec::encoded_len(&kept));
        kept
    }

    /// Whether hosts that had not heard from each other have together taken more from a grant's device than its allowance.
    /// An honest till offers each host the same groups in the same order, and so never brings that about.
    pub(super) fn is_overdrawn(&self, grant: &Grant) -> bool {
        self.cut.root_row(&Allowance::used_key(grant, self.cut.incarnation())).count > Allowance::WHOLE
    }

    /// Whether a word of a sale is unproven, and does not say so itself.
    pub(super) fn is_unproven_by_note(&self, word: &Return) -> bool {
        !word.sold.is_empty() && !word.closes && self.cut.row(&Allowance::unproven_key(&word.grant)).count > 0
    }

    pub(super) fn take_sale_on_lost_grant(&mut self, word @ Return { grant, .. }: &Return) {
        let Some(loan) = self.loan_for_late_sales(grant) else { return };
        if !grant.is_stand_in() {
            // A till can make up the grant that its next claim would get, and the two would then share one row.
            self.cancel_lost_claim(grant);
        }
        // The lender sends the root the word of an item that is lost, which may since have been created again.
        let keeper =
            self.other_keeper_of(grant).filter(|_| [grant.lender, grant.scope].contains(&self.scope()));
        if let Some((rest, keeper)) = self.book_late_sale(word, loan, keeper.is_some()).zip(keeper) {
            self.put(keeper, rest.key(), Some(codec::encode(&rest).into()));
        }
    }
}
