//! Grants that came after their customers had gone, kept a moment for the till's next customer.
//!
//! Where a commit takes longer than customers wait, every grant is late. Handed back, its units would take several more
//! syncs to reach another till, and be late there too. A rush would end with its seats unsold, although every till was
//! refusing customers all along. So a till that has refused a later customer for that item first offers the units itself.

use std::collections::VecDeque;
use std::time::Duration;

use seamline_core::Moment;
use seamline_core::rights::{Claim, ClaimId, Grant, Want};

use super::ItemId;
use super::holdings::item_of;

/// As long as a seam keeps a refunded unit for the customers whom it has refused.
const KEPT_TIME: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct Leftovers {
    /// The item and the basket of the last refused customer who would have taken any unit.
    last_refused: Option<(ItemId, ClaimId)>,
    /// The keys of the rights that are kept, oldest first, each with when it must go back.
    kept: VecDeque<(Moment, String)>,
}

impl Leftovers {
    /// Notes that a customer was refused for lack of units.
    pub fn note_refusal(&mut self, claim: &Claim) {
        if matches!(claim.want, Want::Count(_)) {
            self.last_refused = Some(((claim.scope, claim.item.clone()), claim.basket));
        }
    }

    /// Keeps a late grant if its item is in demand at this till, and says whether it has.
    pub fn keep(&mut self, now: Moment, grant: &Grant) -> bool {
        let is_in_demand = self
            .last_refused
            .as_ref()
            .is_some_and(|(item, basket)| *basket > grant.claim && *item == item_of(grant));
        if is_in_demand {
            self.kept.push_back((now + KEPT_TIME, grant.right_key()));
        }
        is_in_demand
    }

    pub fn keys(&self) -> impl Iterator<Item = &String> {
        self.kept.iter().map(|(_, key)| key)
    }

    pub fn due_at(&self) -> Option<Moment> {
        self.kept.front().map(|(at, _)| *at)
    }

    /// The keys of the rights whose time is up.
    pub fn take_due(&mut self, now: Moment) -> impl Iterator<Item = String> {
        let count = self.kept.partition_point(|(at, _)| *at <= now);
        self.kept.drain(..count).map(|(_, key)| key)
    }
}
