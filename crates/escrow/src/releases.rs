//! An operator's release of a lost device's units, from format 34.
//!
//! The device may have handed those very units back, unknown to the host that released them. That is no double spend. So a
//! release only asks the lender, which frees what is still out, and hands back just that to the right. And the right is never
//! retired, since only its row can tell a hand-back that comes afterwards from a sale.
//!
//! The device may also have sold them, as may an old copy of a device that has handed them back. From format 35 such a sale is
//! [booked late](super::late_sales), under the grant's [stand-in](Grant::stand_in). The host that takes it sends word. But that
//! host may not have seen the release, so the seam of the holder's home does too, once the right's row shows both.
//!
//! Before format 35 the refund of such a sale left no trace, so a right's row cannot tell whether the sale still stands. The
//! home therefore tells only of releases that were made since. A new sale on an older release has its host's word, and the
//! units of an older sale are [frozen](super::unbooked_sales).

use seamline_core::codec;
use seamline_core::rights::{Grant, Loan, Return, Right};

use super::Draft;

impl Draft<'_> {
    pub(super) fn take_release(&mut self, release: &Return) {
        let loan = self.loan(&release.grant);
        if loan.is_some_and(|(loan, _)| !(&loan.out & &release.units).is_empty()) {
            self.write(Right::unretired_key(&release.grant.right_key()), &true);
        }
        if let Some((home, freed)) = self.take_return(release) {
            self.put(
                home,
                Right::bookable_key(&release.grant.right_key()),
                Some(codec::encode(&true).into()),
            );
            self.tell_home(home, Right::released_key(&release.grant.right_key()), &freed);
        }
    }

    /// Tells the lender of the right under a key which of its units are both sold and given back.
    pub(super) fn tell_of_returned_sales(&mut self, key: &str) {
        let row = self.cut.row(key);
        self.note_grant_read(codec::encoded_len(&row));
        let released = self.cut.row(&Right::released_key(key)).usage;
        let unbookable =
            released.filter(|_| self.cut.row(&Right::bookable_key(key)).is_empty()).unwrap_or_default();
        let sold = row.usage.as_ref().map(|usage| &usage.spent - &unbookable.handed_back);
        let word = sold.and_then(|sold| Return::sale_of_returned(&row, &sold));
        // Each sale on a right from before a restore has had its word.
        let is_due = |word: &Return| !self.is_from_before_a_restore(&word.grant);
        let Some(word) = word.filter(is_due) else { return };
        if word.grant.lender == self.scope() {
            self.take_return(&word);
            self.note_if_postponed(key);
        } else {
            self.post(word.grant.lender, &word);
        }
    }

    /// Whether this seam has lent a grant, and sales of it are or may yet be booked under its stand-in.
    pub(super) fn may_have_stand_in(&mut self, grant: &Grant) -> bool {
        grant.lender == self.scope()
            && !grant.is_stand_in()
            && (self.value(&Right::unretired_key(&grant.right_key())).is_some()
                || self.loan(&grant.stand_in()).is_some()
                || !self.counted_sales(&grant.stand_in()).is_empty())
    }

    /// Whether a loan's right is retired once all its units are back. If not, the empty loan stays, to tell another epoch that.
    pub(super) fn may_retire(&self, loan: &Loan) -> bool {
        !self.may_lack_right(loan) && self.value(&Right::unretired_key(&loan.grant.right_key())).is_none()
    }
}
