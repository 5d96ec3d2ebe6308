//! The root's side of dealt stock: it deals slices while an item is plentiful, and gathers them when it is not.
//!
//! [`Slice`] has the safety argument. Here units leave the item's free set only as they join a slice's `dealt`, and
//! come back only as they join its `given_back`.

use seamline_core::rights::{Call, Deal, Item, Slice, Totals};
use seamline_core::{Scope, fail_point, invariant};

use super::{Draft, policy};

/// Where an item's units are that its seam cannot grant now, but that may be unsold.
#[derive(Default)]
pub(super) struct Outlook {
    /// On open loans: the seam's own, and those of gathered slices.
    pub lent: Totals,
    /// In slices that their sites may lend. The root knows nothing of these, so all could be free.
    pub dealt: u64,
    /// The same for slices that have been gathered, until their sites reply.
    pub gathering: u64,
}

impl Outlook {
    pub fn of(item: &Item) -> Self {
        let mut outlook = Self { lent: item.totals(), ..Self::default() };
        let slices = match &item.deal {
            Deal::Even { sites, units_each, .. } => {
                return Self { dealt: sites.len() as u64 * units_each, ..outlook };
            }
            Deal::Listed(slices) => slices.values(),
        };
        for slice in slices {
            let units = slice.dealt.len() - slice.given_back.len();
            if !slice.is_gathered() {
                outlook.dealt += units;
            } else if !slice.has_reply() {
                outlook.gathering += units;
            } else {
                let (sum, theirs) = (&mut outlook.lent, slice.reply.totals);
                (sum.loans, sum.open) = (sum.loans + theirs.loans, sum.open + theirs.open);
                (sum.idle, sum.recalled) = (sum.idle + theirs.idle, sum.recalled + theirs.recalled);
            }
        }
        outlook
    }

    /// The most units that sites could soon give back, without any device giving up a right.
    pub fn gatherable(item: &Item) -> u64 {
        let outlook = Self::of(item);
        outlook.dealt + if item.recalling { outlook.gathering } else { 0 }
    }

    /// The part of a recall that falls on a lender which has so many of the idle units.
    pub fn share(&self, recall_units: u64, idle: u64) -> u64 {
        (u128::from(recall_units) * u128::from(idle)).div_ceil(self.lent.idle.max(1).into()) as u64
    }

    /// Whether anything that was asked for has yet to come back.
    pub fn is_owed(&self) -> bool {
        self.lent.recalled + self.gathering > 0
    }

    /// The most units that are neither free nor known to be sold.
    pub fn held(&self) -> u64 {
        self.lent.open + self.dealt + self.gathering
    }
}

/// Deals every site the same from a new item, if there is enough.
pub(super) fn deal_evenly(item: &mut Item, sites: Vec<Scope>) {
    if let units_each @ 1.. = policy::slice_units(item, sites.len()) {
        item.deal = Deal::Even { sites, first_unit: item.next_unit - item.stock, units_each };
        item.free = &item.free - &item.deal.away();
    }
}

/// Takes in a copy of a site's slice, and frees what that shows to have been given back since.
pub(super) fn take_back(item: &mut Item, site: Scope, copy: &Slice) {
    let slice = item.deal.slice_mut(site);
    let fresh = &copy.given_back - &slice.given_back;
    item.free = &item.free | if fail_point!("given-back-frees-twice") { &copy.given_back } else { &fresh };
    slice.merge(copy);
    withhold(item);
    item.recalling &= Outlook::of(item).is_owed();
}

/// Must follow the freeing of units. Keeps off sale just those that a forced site has lent too.
pub(super) fn withhold(item: &mut Item) {
    let lent_too = item.deal.lent_too();
    if !lent_too.is_empty() || !item.withheld.is_empty() {
        let unlent = &item.free | &item.withheld;
        (item.free, item.withheld) = (&unlent - &lent_too, &unlent & &lent_too);
    }
}

/// Whether a site was dealt units that another, which was forced, has lent too.
fn has_doubtful_units(item: &Item, site: Scope) -> bool {
    !(&item.deal.slice(site).units() & &item.deal.lent_too()).is_empty()
}

impl Draft<'_> {
    /// Deals a site more if it has asked, or has no slice to lend from, and the item is plentiful.
    pub(super) fn top_up(&mut self, name: &str, site: Scope) {
        let (sites, sequence) = (self.cut.sites(), self.sequence());
        let Some(item) = self.item(name).filter(|_| sites.contains(&site)) else { return };
        let (slice, count) = (item.deal.slice(site), policy::slice_units(item, sites.len()));
        if count == 0 || !slice.has_reply() || has_doubtful_units(item, site) {
            return;
        }
        // What the site has given back it will never lend again, so that would be lost to both seams.
        let fresh = &item.free - &slice.dealt;
        let units = if fail_point!("dealt-again-to-a-site") { &item.free } else { &fresh }.lowest(count);
        if !units.is_empty() {
            invariant!((&units & &slice.dealt).is_empty(), "no unit is dealt to one site twice");
            let item = self.item_mut(name);
            if !fail_point!("dealt-stays-free") {
                item.free = &item.free - &units;
            }
            let slice = item.deal.slice_mut(site);
            (slice.dealt, slice.call) = (&slice.dealt | &units, Call::to_lend(sequence, units.len()));
            self.notify_site(name, site);
        }
    }

    /// Asks the sites for all that is free in their slices, and between them to recall about so many idle units.
    /// Says whether it had anything new to ask.
    pub(super) fn gather(&mut self, name: &str, recall_units: u64) -> bool {
        let sequence = self.sequence();
        let Some(item) = self.item(name) else { return false };
        let outlook = Outlook::of(item);
        let call = |site| {
            let slice = item.deal.slice(site);
            let (recall_units, is_news) = if slice.is_gathered() && slice.has_reply() {
                let share = outlook.share(recall_units, slice.reply.totals.idle);
                (share, share > 0)
            } else {
                (
                    recall_units,
                    !slice.is_gathered() || (recall_units == u64::MAX && slice.call.recall_units < u64::MAX),
                )
            };
            is_news.then_some((site, Call { sequence, low_units: None, recall_units }))
        };
        let calls: Vec<_> = item.deal.sites().into_iter().filter_map(call).collect();
        for &(site, call) in &calls {
            self.item_mut(name).deal.slice_mut(site).call = call;
            self.notify_site(name, site);
        }
        !calls.is_empty()
    }

    /// Gathers the slices to which units were dealt on before it was known that a forced site had lent them too.
    pub(super) fn gather_doubtful(&mut self, name: &str) {
        let call = Call { sequence: self.sequence(), low_units: None, recall_units: 0 };
        let Some(item) = self.item(name).filter(|item| !item.deal.lent_too().is_empty()) else { return };
        let mut sites = item.deal.sites();
        sites.retain(|&site| !item.deal.slice(site).is_gathered() && has_doubtful_units(item, site));
        for site in sites {
            self.item_mut(name).deal.slice_mut(site).call = call;
            self.notify_site(name, site);
        }
    }

    fn notify_site(&mut self, name: &str, site: Scope) {
        let slice = self.item_mut(name).deal.slice(site).into_owned();
        self.notify(site, Slice::name(self.scope(), name), slice);
    }
}
