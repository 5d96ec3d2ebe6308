//! Ending a shift, so that no right arrives after the device has been put away.
//!
//! A claim can outlive its basket: it may be queued at a slow seam, or have gone to a site and then to the root too.
//! No wait is long enough to rule that out. So the device *cancels* its claims at each seam that may have one.
//! The seam grants none of them from then on, and says so with an [empty right](Grant::of_cancellation). That comes
//! in a cut after all its earlier grants, which by then the device has handed back.

use std::collections::BTreeSet;

use seamline_core::protocol::ToServer;
use seamline_core::rights::{ClaimId, Grant, Right};
use seamline_core::{Moment, Scope, Topology, codec};

use super::rights::RESEND_INTERVAL;
use super::{Holder, Till};
use crate::View;

/// The end of a shift, while it is under way.
#[derive(Debug)]
pub(super) struct Cancellation {
    /// The first claim of the next shift.
    before: ClaimId,
    /// The seams that have not answered.
    lenders: BTreeSet<Scope>,
    send_at: Moment,
}

impl Cancellation {
    pub fn new(now: Moment, till: &Till, holder: &Holder, topology: &Topology) -> Self {
        // An earlier run may have claimed too, and nearly every claim goes to one of these.
        let mut lenders = BTreeSet::from([holder.home(), topology.root]);
        lenders.extend(&topology.stock_scopes);
        lenders.extend(till.claimed_scopes().filter(|scope| topology.scopes.contains_key(scope)));
        Self { before: till.next_claim(), lenders, send_at: now }
    }

    pub fn send_at(&self) -> Moment {
        self.send_at
    }

    pub fn is_answered(&self) -> bool {
        self.lenders.is_empty()
    }

    pub fn note_answers(&mut self, view: &View<'_>, holder: &Holder) {
        self.lenders.retain(|&lender| !has_answered(view, holder, lender, self.before));
    }

    /// The messages to send now, for the first time or again.
    pub fn take_due(&mut self, now: Moment) -> Vec<ToServer> {
        if now < self.send_at {
            return Vec::new();
        }
        self.send_at = now + RESEND_INTERVAL;
        self.lenders.iter().map(|&lender| ToServer::Cancel(lender, self.before)).collect()
    }
}

/// A seam that was forced may have left more than one answer.
fn has_answered(view: &View<'_>, holder: &Holder, lender: Scope, before: ClaimId) -> bool {
    let key = Grant::of_cancellation(lender, holder.id, before).right_key();
    let answers = view.row(holder.home(), &key).unwrap_or_default().versions;
    answers.iter().any(|it| codec::decode::<Right>(&it.value).is_ok_and(|right| right.grant.claim >= before))
}
