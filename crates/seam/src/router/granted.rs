//! The claims that the seam has lately granted through this router.
//!
//! A grant reaches its till in a cut, some time after the router has heard of it, and meanwhile the till may send the claim
//! again. The cache already counts those units as gone, so it would refuse the very customer who has got them.

use std::collections::{BTreeSet, VecDeque};

use seamline_core::rights::{Claim, ClaimId};
use seamline_core::{HolderId, Moment};

/// When there are more, the oldest are forgotten early.
const CLAIMS_MAX: usize = 1 << 16;

#[derive(Default)]
pub(super) struct Granted {
    claims: BTreeSet<(HolderId, ClaimId)>,
    /// The same claims, oldest first.
    order: VecDeque<(Moment, HolderId, ClaimId)>,
}

impl Granted {
    pub fn has(&self, holder: HolderId, claim: ClaimId) -> bool {
        self.claims.contains(&(holder, claim))
    }

    pub fn add(&mut self, now: Moment, holder: HolderId, claim: ClaimId) {
        if self.claims.insert((holder, claim)) {
            self.order.push_back((now, holder, claim));
        }
        self.sweep(now);
    }

    pub fn sweep(&mut self, now: Moment) {
        while let Some(&(granted_at, holder, claim)) = self.order.front()
            && (now - granted_at > Claim::TIME_MAX || self.order.len() > CLAIMS_MAX)
        {
            self.order.pop_front();
            self.claims.remove(&(holder, claim));
        }
    }
}
