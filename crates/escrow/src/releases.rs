//! An operator's release of a lost device's units, from format 34.
//!
//! The device may have handed those very units back, unknown to the host that released them. That is no double spend. So a
//! release only asks the lender, which frees what is still out, and hands back just that to the right. And the right is never
//! retired, since only its row can tell a hand-back that comes afterwards from a sale.

use seamline_core::rights::{Loan, Return, Right};

use super::Draft;

impl Draft<'_> {
    pub(super) fn take_release(&mut self, release: &Return) {
        let loan = self.loan(&release.grant);
        if loan.is_some_and(|(loan, _)| !(&loan.out & &release.units).is_empty()) {
            self.write(Right::unretired_key(&release.grant.right_key()), &true);
        }
        if let Some((home, freed)) = self.take_return(release) {
            self.tell_home(home, Right::released_key(&release.grant.right_key()), &freed);
        }
    }

    /// Whether a loan's right is retired once all its units are back. If not, the empty loan stays, to tell another epoch that.
    pub(super) fn may_retire(&self, loan: &Loan) -> bool {
        !self.may_lack_right(loan) && self.value(&Right::unretired_key(&loan.grant.right_key())).is_none()
    }
}
