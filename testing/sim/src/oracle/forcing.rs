//! What forcing a site's seam may cost, when its old voters were only cut off and went on deciding.
//!
//! Their decisions are *overruled*. A unit of the site's slice may then be sold twice in two ways, and in no other:
//!
//! - Two epochs of the site lent it, and one of those grants is overruled.
//! - One epoch gave the unit back, and the root lent it or dealt it on, while another epoch lent it too.
//!
//! Either must raise the alarm on every host of the site. A refund that only the old voters acted on may also be lost
//! on the forced seam, which leaves its units unsold for good. That cannot befall a grant of the forced seam's own.
//!
//! Where the seam that keeps an item is forced so, both its epochs may lend or deal any unit. It loses no refund.

use std::collections::{BTreeMap, BTreeSet};

use seamline_core::rights::Grant;
use seamline_core::{Scope, Units};
use seamline_server::Charter;

use crate::plan::STOCK_SCOPES;

/// More decisions than a seam makes in a run, and far fewer than forcing leaps over.
const DECISIONS_MAX: u64 = 1 << 20;

#[derive(Default)]
pub(crate) struct Forcings {
    /// The latest charter of each seam that was ever forced.
    charters: BTreeMap<Scope, Charter>,
    /// The root, if the seams that keep items may be forced while their old voters go on.
    pub usurped_root: Option<Scope>,
    /// Whether those old voters have been cut off yet.
    pub is_split: bool,
    /// The scopes whose hosts all show the alarm. Known only for a cluster at rest.
    pub alarmed: BTreeSet<Scope>,
}

/// Units that were sold twice, and that only the forcing of a lender can excuse.
#[derive(Clone)]
pub(super) struct Dispute {
    pub item: String,
    pub units: Units,
    /// The lender of both grants, if it made them in different epochs and one is overruled.
    pub overruled: Option<Scope>,
    /// The forced sites among two different lenders. One excuses it only if it has given the units back.
    pub forced: Vec<Scope>,
    /// The forced seams that may keep the item.
    pub keepers: Vec<Scope>,
}

impl Forcings {
    pub fn on_charter(&mut self, scope: Scope, charter: Charter) {
        let is_later = self.charters.get(&scope).is_none_or(|known| known.epoch < charter.epoch);
        if is_later && !charter.overruled.is_empty() {
            self.charters.insert(scope, charter);
        }
    }

    pub(super) fn was_forced(&self, scope: Scope) -> bool {
        self.charters.contains_key(&scope)
    }

    /// The seams that may keep the items of a scope, and that were forced while their old voters went on.
    fn forced_keepers(&self, scope: Scope) -> Vec<Scope> {
        let Some(root) = self.usurped_root else { return Vec::new() };
        let may_keep = |it: &Scope| *it == scope || (scope == root && STOCK_SCOPES.contains(&it.as_str()));
        self.charters.keys().copied().filter(may_keep).collect()
    }

    /// Whether such a seam's overruled decisions have turned up.
    pub(super) fn is_usurped(&self, scope: Scope) -> bool {
        self.forced_keepers(scope).iter().any(|keeper| self.alarmed.contains(keeper))
    }

    /// Whether a grant is neither of the latest forced epoch, nor one that was known when that began.
    pub(super) fn is_overruled(&self, grant: &Grant) -> bool {
        let sequence = sequence_of(grant);
        let leads_up_to = |last: u64| (last.saturating_sub(DECISIONS_MAX)..=last).contains(&sequence);
        self.charters.get(&grant.lender).is_some_and(|charter| {
            self.is_before_forcing(grant) && !charter.overruled.iter().any(|last| leads_up_to(last.sequence))
        })
    }

    /// Whether a grant is of an epoch before the latest forced one, so that overruled voters may know of it.
    fn is_before_forcing(&self, grant: &Grant) -> bool {
        let charter = self.charters.get(&grant.lender);
        charter.is_some_and(|charter| sequence_of(grant) + DECISIONS_MAX < charter.epoch.0)
    }

    /// Whether one lender made two grants in different epochs, of which the first is overruled.
    pub(super) fn is_overruled_beside(&self, grant: &Grant, other: &Grant) -> bool {
        grant.lender == other.lender
            && sequence_of(grant).abs_diff(sequence_of(other)) > DECISIONS_MAX
            && self.is_overruled(grant)
    }

    /// Whether a refund on a grant may be one that only overruled voters acted on.
    pub(super) fn may_lose_refund(&self, grant: &Grant) -> bool {
        self.is_of_alarmed_slice(grant) && self.is_before_forcing(grant)
    }

    /// What may excuse two grants for having these units in common, if anything can.
    pub(super) fn dispute(&self, grants: [&Grant; 2], units: &Units) -> Option<Dispute> {
        let is_apart = grants[0].lender != grants[1].lender;
        let is_of_forced_slice =
            |grant: &&Grant| is_apart && is_of_slice(grant) && self.charters.contains_key(&grant.lender);
        let [one, other] = grants;
        let are_rivals = self.is_overruled_beside(one, other) || self.is_overruled_beside(other, one);
        let overruled = are_rivals.then_some(one.lender);
        let forced: Vec<_> = grants.into_iter().filter(is_of_forced_slice).map(|it| it.lender).collect();
        let keepers = if is_apart { self.forced_keepers(one.scope) } else { Vec::new() };
        let may_be_excused = are_rivals || !forced.is_empty() || !keepers.is_empty();
        may_be_excused.then(|| Dispute {
            item: grants[0].item.clone(),
            units: units.clone(),
            overruled,
            forced,
            keepers,
        })
    }

    /// Whether a grant is from the slice of a site whose overruled decisions have turned up.
    pub(super) fn is_of_alarmed_slice(&self, grant: &Grant) -> bool {
        is_of_slice(grant)
            && self.charters.contains_key(&grant.lender)
            && self.alarmed.contains(&grant.lender)
    }
}

/// Whether a site lent it from its slice. A stock scope is the item's own seam, and has no more excuse than the root.
pub(crate) fn is_of_slice(grant: &Grant) -> bool {
    grant.lender != grant.scope && !STOCK_SCOPES.contains(&grant.lender.as_str())
}

/// The decision that made a grant.
pub(super) fn sequence_of(grant: &Grant) -> u64 {
    grant.number >> u16::BITS
}
