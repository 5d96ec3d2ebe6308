//! Refunds: any device may ask that units go back on sale, but only those that were sold do.
//!
//! Freeing a unit that its holder can still sell would sell it twice. Only the holder's home knows what is sold, so
//! a lender that is not that home passes the refund on, and gets back a checked one. A refund comes after the sale
//! that it refunds, and so does each of those decisions: whichever seam checks it has the sale in its cut.
//!
//! A closed loan needs no such check. Its holder has nothing left of it, so all that is out on it is sold.

use seamline_core::rights::{Return, Right};
use seamline_core::{Scope, codec};

use super::Draft;

impl Draft<'_> {
    pub(super) fn take_refund(&mut self, refund: Return) {
        let row = self.cut.row(&refund.grant.right_key());
        if Right::from_row(&row).is_some_and(|(right, _)| right.grant == refund.grant) {
            let sold = row.usage.map(|usage| &refund.units & &usage.spent).unwrap_or_default();
            self.vouch_for(&Return { units: sold, ..refund });
        } else if let Some((loan, is_open)) = self.loan(&refund.grant)
            && !(&refund.units & &loan.out).is_empty()
        {
            if !is_open {
                self.take_return(&Return::new(refund.grant, refund.units, false));
            } else if loan.home != self.scope() {
                self.pass_on(&refund, loan.home);
            }
        } else if refund.grant.lender == self.scope()
            && refund.grant.scope != self.scope()
            && self.restoration().came_after(&refund.grant)
        {
            // The restore lost the right, and a late sale of a slice is booked at the root.
            self.pass_on(&refund, refund.grant.scope);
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
