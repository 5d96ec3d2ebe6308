//! Ending a shift, so that no right arrives after the device has been put away.
//!
//! A claim can outlive its basket: it may be queued at a slow seam, or have gone to a site and then to the root too.
//! No wait is long enough to rule that out. So the device *cancels* its claims at each seam that may have one.
//! The seam grants none of them from then on, and says so with an [empty right](Grant::of_cancellation). That comes
//! in a cut after all its earlier grants, which by then the device has handed back.

use std::collections::BTreeSet;
use std::time::Duration;

use seamline_core::protocol::ToServer;
use seamline_core::rights::{ClaimId, Grant, Right};
use seamline_core::{Moment, Scope, codec};

use super::{Committed, Replica, Signal};
use crate::Error;
use crate::storage::Storage;

const RESEND_INTERVAL: Duration = Duration::from_secs(1);

/// The end of a shift, while it is under way.
#[derive(Debug)]
pub(super) struct Cancellation {
    /// The first claim of the next shift.
    before: ClaimId,
    /// The seams that have not answered.
    lenders: BTreeSet<Scope>,
    pub send_at: Moment,
}

impl<S: Storage> Replica<S> {
    /// Hands back everything, drops all forecasts, and cancels every claim so far. Returns the last group that
    /// it took. More may follow while [`Self::is_ending_shift`].
    pub fn end_shift(&mut self, now: Moment) -> Result<Committed<()>, Error> {
        let before = self.till.next_claim();
        let committed = self.give_up(now, before, |_, _| true)?;
        // An earlier run may have claimed too, and nearly every claim goes to one of these.
        let mut lenders = BTreeSet::from([self.identity.home, self.topology.root]);
        lenders.extend(self.till.claimed_scopes().filter(|scope| self.topology.scopes.contains_key(scope)));
        self.cancellation = Some(Cancellation { before, lenders, send_at: now });
        Ok(committed)
    }

    /// Whether a right from the last shift may still arrive, or has arrived and is not yet handed back.
    pub fn is_ending_shift(&self) -> bool {
        self.cancellation.is_some()
    }

    pub(super) fn pursue_cancellation(&mut self, now: Moment) {
        let Some(mut cancellation) = self.cancellation.take() else { return };
        cancellation.lenders.retain(|&lender| !self.has_answered(lender, cancellation.before));
        // A barred device is sent no rights, so it has nothing to wait for.
        if self.bar.is_some() || (cancellation.lenders.is_empty() && self.till.to_review.is_empty()) {
            return self.signal(Signal::ShiftEnded);
        }
        if self.is_welcome() && cancellation.send_at <= now {
            cancellation.send_at = now + RESEND_INTERVAL;
            for &lender in &cancellation.lenders {
                self.send(now, ToServer::Cancel(lender, cancellation.before));
            }
        }
        self.cancellation = Some(cancellation);
    }

    /// A seam that was forced may have left more than one answer.
    fn has_answered(&self, lender: Scope, before: ClaimId) -> bool {
        let key = Grant::of_cancellation(lender, self.holder, before).right_key();
        let answers = self.view().row(self.identity.home, &key).unwrap_or_default().versions;
        answers
            .iter()
            .any(|it| codec::decode::<Right>(&it.value).is_ok_and(|right| right.grant.claim >= before))
    }
}
