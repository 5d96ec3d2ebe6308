//! Grants that came after their customers had gone, kept a moment for the till's next customer.
//!
//! Where a commit takes longer than customers wait, every grant is late. Handed back, its units would take several more
//! syncs to reach another till, and be late there too. A rush would end with its seats unsold, although every till was
//! refusing customers all along. So a till that has refused a later customer for that item first offers the units itself.
//!
//! A grant is kept for as long as it took to come, since handing it back would cost at least as long again.

use std::collections::{BTreeMap, BTreeSet};

use seamline_core::Moment;
use seamline_core::limits::CLAIMS_MAX;
use seamline_core::rights::{Claim, ClaimId, Grant, Want};

use super::ItemId;
use super::holdings::item_of;

#[derive(Debug, Default)]
pub(super) struct Leftovers {
    /// The latest claims that had no answer when their customers left, each with when that customer came.
    unanswered: BTreeMap<ClaimId, Moment>,
    /// The item and the basket of the last refused customer who would have taken any unit.
    last_refused: Option<(ItemId, ClaimId)>,
    /// When each right that is kept must go back, and its key.
    kept: BTreeSet<(Moment, String)>,
}

impl Leftovers {
    pub fn note_unanswered(&mut self, claim: ClaimId, asked_at: Moment) {
        self.unanswered.insert(claim, asked_at);
        if self.unanswered.len() > CLAIMS_MAX {
            self.unanswered.pop_first();
        }
    }

    /// Notes that a customer was refused for lack of units.
    pub fn note_refusal(&mut self, claim: &Claim) {
        if matches!(claim.want, Want::Count(_)) {
            self.last_refused = Some(((claim.scope, claim.item.clone()), claim.basket));
        }
    }

    /// Keeps a grant if it is late and its item is in demand at this till, and says whether it has.
    pub fn keep(&mut self, now: Moment, grant: &Grant) -> bool {
        let Some(asked_at) = self.unanswered.remove(&grant.claim) else { return false };
        let is_in_demand = self
            .last_refused
            .as_ref()
            .is_some_and(|(item, basket)| *basket > grant.claim && *item == item_of(grant));
        if is_in_demand {
            self.kept.insert((now + (now - asked_at).min(Claim::TIME_MAX), grant.right_key()));
        }
        is_in_demand
    }

    pub fn keys(&self) -> impl Iterator<Item = &String> {
        self.kept.iter().map(|(_, key)| key)
    }

    pub fn due_at(&self) -> Option<Moment> {
        self.kept.first().map(|(at, _)| *at)
    }

    /// The keys of the rights whose time is up.
    pub fn take_due(&mut self, now: Moment) -> impl Iterator<Item = String> {
        std::iter::from_fn(move || {
            self.due_at().filter(|at| *at <= now)?;
            self.kept.pop_first().map(|(_, key)| key)
        })
    }
}
