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

use seamline_cluster::{Current, SessionId, Tuning};
use seamline_core::rights::{Claim, ClaimId, Refusal, Slice};
use seamline_core::{Moment, fail_point};
use seamline_store::disk::Result;

use super::clients::Customer;
use super::refunds::{PASSAGE_TIME, ReadRow, Refunds};

/// Any more pending sales are put off, and ask again.
const HELD_MAX: usize = 1 << 14;
/// How many refused claims are remembered, and for how long. One that is forgotten only waits again.
const REMEMBERED_MAX: usize = 1 << 16;
const REMEMBERED_TIME: Duration = Claim::TIME_MAX.saturating_mul(2);

#[derive(Default)]
pub(super) struct Declines {
    /// The pending sales whose shortages wait for word of a stuck refund, by when they are due.
    held: BTreeMap<(Moment, SessionId, ClaimId), (Customer, Refusal)>,
    /// When the first copy came, of each pending sale's claim that has met a shortage.
    first_taken_at: BTreeMap<(SessionId, ClaimId), Moment>,
    /// The same claims, in the order in which they were refused.
    remembered: VecDeque<(Moment, (SessionId, ClaimId))>,
}

impl Declines {
    /// The refusal to send now. None if it is held until [`Self::pop_due`], or is left to the claim's next copy.
    pub fn judge(
        &mut self,
        (customer, seams_refusal): (&Customer, Refusal),
        (refunds, read): (&mut Refunds, ReadRow<'_>),
        tuning: &Tuning,
        current: &Current,
    ) -> Result<Option<Refusal>> {
        let Customer { session, claimant, claim, taken_at } = customer;
        let may_decline = claim.is_pending && seams_refusal.is_shortage();
        let first_taken_at = if may_decline { self.remember(current.now, customer) } else { *taken_at };
        let mut refusal = refunds.amend((claim, *taken_at), seams_refusal, read)?;
        if may_decline
            && refusal == Refusal::Unavailable
            && !fail_point!("endless-refunds-keep-sales-pending")
            && !refunds.was_any_stuck(claim, first_taken_at..current.now, read)?
        {
            if *taken_at < first_taken_at + PASSAGE_TIME {
                return Ok(None);
            }
            refusal = Refusal::NoneNow;
        }
        let scope = Slice::parse_name(&claim.item).map_or(claim.scope, |(root, _)| root);
        let is_sites_own = scope == claimant.home && scope != current.topology.root;
        if refusal.is_shortage() && refunds.stranded.at_silent_sites.may_be_any() {
            let is_put_off = claim.is_pending && !is_sites_own;
            return Ok(Some(if is_put_off { Refusal::Unavailable } else { Refusal::NoneNow }));
        } else if !refusal.is_shortage() || is_sites_own {
            return Ok(Some(refusal));
        }
        let due_at = first_taken_at + tuning.peer_timeout * 3 / 2;
        if !claim.is_pending || due_at <= current.now {
            return Ok(Some(refusal));
        } else if self.held.len() >= HELD_MAX {
            return Ok(Some(Refusal::Unavailable));
        }
        self.held.insert((due_at, *session, claim.id), (customer.clone(), refusal));
        Ok(None)
    }

    /// A refusal that has waited long enough, and is to be judged again.
    pub fn pop_due(&mut self, now: Moment) -> Option<(Customer, Refusal)> {
        self.held.first_entry().filter(|first| first.key().0 <= now).map(|first| first.remove())
    }

    /// When the first copy of a claim came.
    fn remember(&mut self, now: Moment, customer: &Customer) -> Moment {
        while let Some(&(refused_at, name)) = self.remembered.front()
            && (now - refused_at >= REMEMBERED_TIME || self.remembered.len() >= REMEMBERED_MAX)
        {
            self.remembered.pop_front();
            self.first_taken_at.remove(&name);
        }
        let name = (customer.session, customer.claim.id);
        *self.first_taken_at.entry(name).or_insert_with(|| {
            self.remembered.push_back((now, name));
            customer.taken_at
        })
    }
}
