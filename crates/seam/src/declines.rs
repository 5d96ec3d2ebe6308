//! What a router tells a till in place of a seam's refusal, and when. See [`super::stranded_refunds`].

use std::collections::BTreeMap;

use seamline_cluster::{Current, SessionId, Tuning};
use seamline_core::Moment;
use seamline_core::rights::{ClaimId, Refusal, Slice};
use seamline_store::disk::Result;

use super::clients::Customer;
use super::refunds::{ReadRow, Refunds};

/// Any more pending sales are put off, and ask again.
const HELD_MAX: usize = 1 << 14;

/// The pending sales whose shortages wait for word of a stuck refund, by when they are due.
#[derive(Default)]
pub(super) struct Declines(BTreeMap<(Moment, SessionId, ClaimId), (Customer, Refusal)>);

impl Declines {
    /// The refusal to send now. None if it is held until [`Self::pop_due`].
    pub fn judge(
        &mut self,
        (customer, refusal): (&Customer, Refusal),
        (refunds, read): (&mut Refunds, ReadRow<'_>),
        tuning: &Tuning,
        current: &Current,
    ) -> Result<Option<Refusal>> {
        let Customer { session, claimant, claim, taken_at } = customer;
        let refusal = refunds.amend((claim, *taken_at), refusal, read)?;
        let scope = Slice::parse_name(&claim.item).map_or(claim.scope, |(root, _)| root);
        let is_sites_own = scope == claimant.home && scope != current.topology.root;
        if refusal.is_shortage() && refunds.stranded.at_silent_sites.may_be_any() {
            let is_put_off = claim.is_pending && !is_sites_own;
            return Ok(Some(if is_put_off { Refusal::Unavailable } else { Refusal::NoneNow }));
        } else if !refusal.is_shortage() || is_sites_own {
            return Ok(Some(refusal));
        }
        let due_at = *taken_at + tuning.peer_timeout * 3 / 2;
        if !claim.is_pending || due_at <= current.now {
            return Ok(Some(refusal));
        } else if self.0.len() >= HELD_MAX {
            return Ok(Some(Refusal::Unavailable));
        }
        self.0.insert((due_at, *session, claim.id), (customer.clone(), refusal));
        Ok(None)
    }

    /// A refusal that has waited long enough, and is to be judged again.
    pub fn pop_due(&mut self, now: Moment) -> Option<(Customer, Refusal)> {
        self.0.first_entry().filter(|first| first.key().0 <= now).map(|first| first.remove())
    }
}
