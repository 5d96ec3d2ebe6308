//! What a router tells a till in place of a seam's refusal, and when. See [`super::stranded_refunds`].
//!
//! A pending sale is not declined ahead of a [refund](super::refunds) that its till may have seen. But a best-seller always has
//! some refund on its way, and a sale that waited for all of them would stay pending for as long as trade went on. So while
//! refunds are moving, the router leaves a claim unanswered, and the till sends it again.
//!
//! The later copy's refusal is final only if every refund that was in this server's cut at the first copy had left it before the
//! later one came. That follows by counting. A refund is at most four rows in a row, and each comes with the cut that removes
//! the last. So if no row has stayed for a quarter of the time between the copies, all four have gone. Both are measured here, on
//! one clock, so a pause or a slow merge makes a row stay longer, and puts the sale off. A new connection begins again.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use seamline_cluster::{Current, SessionId};
use seamline_core::rights::{Claim, ClaimId, Refusal, Slice};
use seamline_core::{Moment, fail_point};
use seamline_store::disk::Result;

use super::clients::Customer;
use super::refunds::{PASSAGE_TIME, ReadRow, Refunds};

/// However soon a census ends, a home whose leader has just failed gets so long to tell of its refunds.
const DECLINE_WAIT_MIN: Duration = Duration::from_millis(1500);
/// How many claims are remembered, and for how long. One that is forgotten only waits again.
const REMEMBERED_MAX: usize = 1 << 16;
const REMEMBERED_TIME: Duration = Claim::TIME_MAX.saturating_mul(2);

#[derive(Default)]
pub(super) struct Declines {
    /// The pending sales' claims that have come lately.
    claims: BTreeMap<(SessionId, ClaimId), Copies>,
    /// The same claims, in the order in which they came.
    remembered: VecDeque<(Moment, (SessionId, ClaimId))>,
}

/// When a claim's first copy came, and its first that met a shortage.
struct Copies {
    first_at: Moment,
    first_refused_at: Option<Moment>,
}

impl Declines {
    /// Call it for each copy of a claim that a till sends.
    pub fn note_copy(&mut self, session: SessionId, claim: &Claim, now: Moment) {
        if claim.is_pending {
            self.remember((session, claim.id), now, now);
        }
    }

    /// The refusal to send now. None if it is left to the claim's next copy.
    pub fn judge(
        &mut self,
        (customer, seams_refusal): (&Customer, Refusal),
        (refunds, read): (&mut Refunds, ReadRow<'_>),
        current: &Current,
    ) -> Result<Option<Refusal>> {
        let Customer { session, claimant, claim, taken_at } = customer;
        let may_decline = claim.is_pending && seams_refusal.is_shortage();
        let (first_at, first_refused_at) = if may_decline {
            let copies = self.remember((*session, claim.id), *taken_at, current.now);
            (copies.first_at, *copies.first_refused_at.get_or_insert(*taken_at))
        } else {
            (*taken_at, *taken_at)
        };
        let mut refusal = refunds.amend((claim, *taken_at), seams_refusal, read)?;
        if may_decline
            && refusal == Refusal::Unavailable
            && !fail_point!("endless-refunds-keep-sales-pending")
            && !refunds.was_any_stuck(claim, first_refused_at..current.now, read)?
        {
            if *taken_at < first_refused_at + PASSAGE_TIME {
                return Ok(None);
            }
            refusal = Refusal::NoneNow;
        }
        let scope = Slice::parse_name(&claim.item).map_or(claim.scope, |(root, _)| root);
        let is_sites_own = scope == claimant.home && scope != current.topology.root;
        if refusal.is_shortage() && refunds.stranded.may_be_any() {
            let is_put_off = claim.is_pending && !is_sites_own;
            return Ok(Some(if is_put_off { Refusal::Unavailable } else { Refusal::NoneNow }));
        } else if !refusal.is_shortage() || (is_sites_own && !refusal.is_sold()) {
            return Ok(Some(refusal));
        }
        // A refusal that comes sooner is dropped, and not held. So the seam is asked again, and has any refund that was booked meanwhile.
        let has_waited = first_at + DECLINE_WAIT_MIN <= current.now
            && (refunds.stranded.has_word_of_all(first_at, current.now)
                || fail_point!("decline-trusts-an-earlier-census"));
        Ok((!claim.is_pending || has_waited).then_some(refusal))
    }

    fn remember(&mut self, name: (SessionId, ClaimId), taken_at: Moment, now: Moment) -> &mut Copies {
        while let Some(&(noted_at, oldest)) = self.remembered.front()
            && (now - noted_at >= REMEMBERED_TIME || self.remembered.len() >= REMEMBERED_MAX)
        {
            self.remembered.pop_front();
            self.claims.remove(&oldest);
        }
        self.claims.entry(name).or_insert_with(|| {
            self.remembered.push_back((now, name));
            Copies { first_at: taken_at, first_refused_at: None }
        })
    }
}
