//! Claims that their holder has taken back, at the end of its shift. This frees nothing, and only refuses.

use seamline_core::rights::{ClaimId, Grant, Right};
use seamline_core::{HolderId, codec};

use super::{Claimant, Draft};

impl Draft<'_> {
    /// Grants none of a holder's claims before this one from now on, and tells it so.
    pub fn cancel_claims(&mut self, Claimant { device, holder, home }: Claimant, before: ClaimId) {
        if self.read(&key(holder)).is_some_and(|earlier: ClaimId| earlier >= before) {
            return;
        }
        self.write(key(holder), &before);
        let (grant, (units, seats)) =
            (Grant::of_cancellation(self.scope(), holder, before), Default::default());
        let answer = Right { grant, device, units, seats, for_later: false, recalled: false, firm: false };
        self.put(home, answer.grant.right_key(), Some(codec::encode(&answer).into()));
    }

    /// Sees to it that a grant which is taken for lost is never made. Its holder has started over, if it is honest.
    pub(super) fn cancel_lost_claim(&mut self, grant: &Grant) {
        if grant.lender == self.scope() && !self.is_cancelled(grant.holder, grant.claim) {
            self.write(key(grant.holder), &ClaimId(grant.claim.0.saturating_add(1)));
        }
    }

    pub(super) fn is_cancelled(&self, holder: HolderId, claim: ClaimId) -> bool {
        self.read(&key(holder)).is_some_and(|before| claim < before || before == ClaimId(u64::MAX))
    }
}

fn key(holder: HolderId) -> String {
    format!("$cancelled/{holder}")
}
