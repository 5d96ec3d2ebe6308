//! Every sale, refund and pending sale.
//!
//! A sale is *real* if its device confirmed it, or if the servers have it. One that was committed just before a
//! crash is neither until the end shows which, so each rule is checked at once where it can be, and again then.

use std::collections::{BTreeMap, BTreeSet};
use std::slice;

use seamline_core::rights::{Grant, Item, Slice, Spend, Want};
use seamline_core::{Dot, Scope, Units};
use seamline_device::{Need, PendingRow, PendingState, Spends};

use super::books::{SEATS_PER_ROW, Stock, seat_label};
use super::forcing::{Dispute, Forcings, is_of_slice, sequence_of};
use super::{History, Past, Rows};
use crate::plan::{STOCK_SCOPES, scope};
use crate::violation::{Rule, Verdict};

/// What the key of a pending sale's row starts with.
pub(crate) const PENDING_PREFIX: &str = "pending/";

#[derive(Default)]
pub(crate) struct Sales {
    /// In the order in which they were committed.
    pub made: Vec<Sale>,
    pub stock: Vec<Stock>,
    /// Whether two copies of one device have run at once.
    pub has_copies: bool,
    pub forcings: Forcings,
    /// The seams that were forced since their region is lost. They are apart, for they excuse no double sale.
    pub lost_seams: Forcings,
    /// Double sales that will have to be excused, even if they are refunded by then.
    disputes: Vec<Dispute>,
    pendings: BTreeMap<String, Pending>,
    /// The groups that a device has reported as saved. For a sale, that is its confirmation.
    saved: BTreeSet<Dot>,
    /// The spends whose units have been seen free again, each with how many were before it.
    freed: BTreeMap<Place, usize>,
}

/// A sale among all that were made, and a spend among that sale's.
type Place = (usize, usize);

/// The books in which a grant's item may have its own seam.
fn own_books(grant: &Grant) -> Vec<(Scope, String)> {
    if !is_of_slice(grant) {
        return vec![(grant.lender, grant.name_at_lender())];
    }
    let kept = |name: &str| (scope(name), Slice::name(grant.scope, &grant.item));
    STOCK_SCOPES.into_iter().map(kept).chain([(grant.scope, grant.item.clone())]).collect()
}

/// What was sure when a customer began to wait.
pub(crate) struct Call {
    /// How many spends had been freed.
    freed: usize,
    /// For each item, [`Stock::surely_gained`].
    gained: Vec<i64>,
}

pub(crate) struct Sale {
    pub dot: Dot,
    pub spends: Vec<Spend>,
    pub refunds: Vec<Dot>,
}

struct Pending {
    home: Scope,
    dot: Dot,
    call: Call,
    settlements: Vec<Settlement>,
    /// For each time that it was abandoned, the next group of the device that did so.
    abandonments: Vec<Option<Dot>>,
}

struct Settlement {
    dot: Dot,
    is_sold: bool,
    /// Whether its device has ever been restored, and so may decline what its lost future has settled.
    by_restored: bool,
}

impl Sales {
    pub fn on_saved(&mut self, dot: Dot) {
        self.saved.insert(dot);
    }

    /// Notes a sale, and returns whether any of its units was sold before. If so it must have been refunded, and
    /// that refund joins the seller's past.
    pub fn sell(
        &mut self,
        dot: Dot,
        needs: &[Need],
        spends: Spends,
        history: &History,
        past: &mut Past,
    ) -> Verdict<bool> {
        needs.iter().zip(&spends).try_for_each(|(need, spends)| check_met(need, spends))?;
        let sale = Sale { dot, spends: spends.concat(), refunds: Vec::new() };
        for (index, spend) in sale.spends.iter().enumerate() {
            let (undisputed, disputes) =
                overlap(&sale.spends[..index], slice::from_ref(spend), &self.forcings);
            Rule::NoOversell.require(undisputed.is_none(), || format!("{dot} sells {undisputed:?} twice"))?;
            self.disputes.extend(disputes);
        }
        let mut is_resale = false;
        for earlier in self.made.iter().filter(|earlier| self.saved.contains(&earlier.dot)) {
            let (undisputed, disputes) = overlap(&earlier.spends, &sale.spends, &self.forcings);
            self.disputes.extend(disputes.into_iter().filter(|_| earlier.refunds.is_empty()));
            if let Some(units) = undisputed {
                // Any one of the refunds may have freed the unit, so only what they have in common is certain.
                let refunds = earlier.refunds.iter().map(|&refund| history.past_of(refund).clone());
                let certain = refunds.reduce(|one, other| one.meet(&other));
                let twice =
                    || format!("{dot} sells {units}, which {} has sold and nobody has refunded", earlier.dot);
                past.join(&certain.ok_or_else(|| Rule::NoOversell.broken(twice()))?);
                is_resale = true;
            }
        }
        self.made.push(sale);
        Ok(is_resale)
    }

    /// What is sure as a call begins.
    pub fn begin_call(&self) -> Call {
        Call { freed: self.freed.len(), gained: self.stock.iter().map(Stock::surely_gained).collect() }
    }

    /// The books that may have freed refunded units, each as its scope and the item's name there. What a site frees counts
    /// only once it has reached the item's own seam, which is the one that says "sold out".
    pub fn awaited_books(&self) -> BTreeSet<(Scope, String)> {
        self.unfreed().flat_map(|(_, spend)| own_books(&spend.grant)).collect()
    }

    /// Notes the units that are free in an item's books, as one of their seam's decisions has left them.
    pub fn on_books(&mut self, books: &(Scope, String), decision: u64, item: &Item) {
        let is_freed = |(_, Spend { grant, units, .. }): &(_, &Spend)| {
            let is_later = match is_of_slice(grant) {
                // A site lends nothing that it has given back, unless it was forced.
                true => units.is_subset(&item.deal.slice(grant.lender).given_back),
                false => decision > sequence_of(grant),
            };
            own_books(grant).contains(books) && is_later && units.is_subset(&item.free)
        };
        for place in Vec::from_iter(self.unfreed().filter(is_freed).map(|(place, _)| place)) {
            self.freed.insert(place, self.freed.len());
        }
    }

    /// The refunded spends that are not yet known to be freed.
    fn unfreed(&self) -> impl Iterator<Item = (Place, &Spend)> {
        let is_unfreed =
            |place: &Place| !self.made[place.0].refunds.is_empty() && !self.freed.contains_key(place);
        self.spends().filter(move |(place, _)| is_unfreed(place))
    }

    fn spends(&self) -> impl Iterator<Item = (Place, &Spend)> {
        let sales = self.made.iter().enumerate();
        sales.flat_map(|(sale, it)| it.spends.iter().enumerate().map(move |(spend, it)| ((sale, spend), it)))
    }

    /// Requires that an item which is called sold out, or a seat which is called taken, was not unsold throughout the call.
    /// Stock counts from when its operator was answered, and a refund from when any server's books showed it free.
    pub(super) fn check_gone(&self, need: &Need, call: &Call) -> Verdict {
        let index = self.stock.iter().position(|stock| stock.item == need.item);
        let index = index.expect("only stock is asked for");
        // The old voters of a forced seam go on, and never hear what it adds or frees.
        let (stock, is_forced) = (&self.stock[index], self.forcings.is_split);
        let was_freed = |place| !is_forced && self.freed.get(&place).is_some_and(|&nth| nth < call.freed);
        let spends = self.spends().filter(|&(place, it)| it.grant.item == need.item && !was_freed(place));
        let sold: Units = spends.flat_map(|(_, spend)| spend.units.ranges()).collect();
        let gained = if is_forced { 0 } else { call.gained[index] };
        let unsold_min = stock.least + gained - sold.len() as i64;
        let has_withdrawals = stock.least + gained < stock.created as i64;
        let may_be_gone = match &need.want {
            Want::Count(_) | Want::Together(_) | Want::Parties(_) => unsold_min < 1,
            Want::Seats(labels) => {
                has_withdrawals || sold.iter().any(|unit| labels.contains(&seat_label(unit)))
            }
        };
        Rule::TrueRefusal.require(may_be_gone, || {
            format!("{need:?} was refused as sold, with {unsold_min} units unsold throughout the call")
        })
    }

    /// The same for a pending sale, whose call began as it was made.
    pub(super) fn check_declined_as_gone(&self, key: &str, need: &Need) -> Verdict {
        self.check_gone(need, &self.pendings[key].call)
    }

    /// The units of an item that are in any sale, whether or not the cluster has it, of which it has no refund.
    pub fn unrefunded(&self, item: &str, is_kept: &dyn Fn(Dot) -> bool) -> Units {
        let spends = self.made.iter().filter(|sale| !sale.is_refunded(is_kept)).flat_map(|sale| &sale.spends);
        spends.filter(|spend| spend.grant.item == item).flat_map(|spend| spend.units.ranges()).collect()
    }

    pub fn next_pending_key(&self) -> String {
        format!("{PENDING_PREFIX}{}", self.pendings.len())
    }

    pub fn defer(&mut self, key: String, home: Scope, dot: Dot) {
        let (settlements, abandonments) = Default::default();
        self.pendings.insert(key, Pending { home, dot, call: self.begin_call(), settlements, abandonments });
    }

    pub fn abandon(&mut self, key: &str, next: Option<Dot>) {
        self.pendings.get_mut(key).expect("only what was deferred is pending").abandonments.push(next);
    }

    pub(super) fn is_abandoned(&self, key: &str) -> bool {
        !self.pendings[key].abandonments.is_empty()
    }

    pub(super) fn on_backup_begun(&mut self) {
        self.stock.iter_mut().for_each(Stock::on_backup_begun);
    }

    /// What was added or freed since the backup is gone, and what was freed before it is frozen.
    pub(super) fn on_restored(&mut self) {
        self.stock.iter_mut().for_each(Stock::on_restored);
        self.freed.clear();
        self.pendings
            .values_mut()
            .for_each(|it| it.call = Call { freed: 0, gained: vec![0; self.stock.len()] });
    }

    pub fn settle(&mut self, key: &str, dot: Dot, is_sold: bool, by_restored: bool) {
        let pending = self.pendings.get_mut(key).expect("only what was deferred is settled");
        pending.settlements.push(Settlement { dot, is_sold, by_restored });
    }

    pub(super) fn audit(&self, scopes: &BTreeMap<Scope, Rows>, is_kept: &dyn Fn(Dot) -> bool) -> Verdict {
        let is_real = |dot| self.saved.contains(&dot) || is_kept(dot);
        let real: Vec<_> = self.made.iter().filter(|sale| is_real(sale.dot)).collect();
        let mut disputes = self.disputes.clone();
        for (index, sale) in real.iter().enumerate().filter(|(_, sale)| !sale.is_refunded(is_kept)) {
            for later in &real[index + 1..] {
                let (undisputed, more) = overlap(&sale.spends, &later.spends, &self.forcings);
                if let Some(units) = undisputed {
                    return Err(
                        Rule::NoOversell.broken(format!("{} and {} both sold {units}", sale.dot, later.dot))
                    );
                }
                disputes.extend(more);
            }
        }
        disputes.iter().try_for_each(|dispute| self.require_excuse(dispute, scopes))?;
        for (key, pending) in &self.pendings {
            let mut real = Vec::from_iter(pending.settlements.iter().filter(|it| is_real(it.dot)));
            // A copy that runs beside its original may decline first.
            if self.has_copies {
                real.sort_by_key(|settlement| settlement.by_restored && !settlement.is_sold);
            }
            let is_once = real.iter().skip(1).all(|settlement| settlement.by_restored && !settlement.is_sold);
            Rule::OneOutcome.require(is_once, || format!("{key} was settled twice"))?;

            let kept = pending.settlements.iter().filter(|settlement| is_kept(settlement.dot));
            let due = is_kept(pending.dot).then(|| kept.map(|settlement| settlement.is_sold).max());
            let row = scopes[&pending.home].get(key).and_then(|row| PendingRow::decode(row.value()?));
            let state = row.map(|row| row.state);
            let shown = state
                .map(|state| (state != PendingState::Pending).then_some(state == PendingState::Confirmed));
            // The winner would hide a version that its settlement has failed to replace.
            let versions = scopes[&pending.home].get(key).into_iter().flat_map(|row| &row.versions);
            let mut states = versions.filter_map(|it| Some(PendingRow::decode(&it.value)?.state));
            let is_left = matches!(due, Some(Some(_))) && states.any(|it| it == PendingState::Pending);
            Rule::OneOutcome.require(!is_left, || format!("{key} is settled, and still pending too"))?;
            let is_abandoned = pending.abandonments.iter().flatten().any(|&next| is_kept(next));
            let is_due = match (due, shown) {
                (Some(None), Some(None)) => !is_abandoned,
                (Some(None), Some(Some(false))) => !pending.abandonments.is_empty(),
                _ => shown == due,
            };
            Rule::OneOutcome
                .require(is_due, || format!("{key} shows {state:?}, which is not how it was settled"))?;
        }
        Ok(())
    }

    /// How many double sales a forcing has had to excuse.
    pub fn disputes(&self) -> usize {
        self.disputes.len()
    }

    fn require_excuse(&self, dispute: &Dispute, scopes: &BTreeMap<Scope, Rows>) -> Verdict {
        let Dispute { item, units, overruled, forced, keepers } = dispute;
        let stock = self.stock.iter().find(|stock| stock.item == *item).expect("only stock is sold");
        let given_back = stock.account(scopes)?.given_back;
        let gave_back = |site: &&Scope| given_back.get(site).is_some_and(|all| units.is_subset(all));
        let mut causes = overruled.iter().chain(forced.iter().filter(gave_back)).chain(keepers);
        Rule::NoOversell.require(causes.any(|site| self.forcings.alarmed.contains(site)), || {
            format!("units {units:?} of {item} were sold twice, with no overruled decision or no alarm")
        })
    }

    pub(super) fn is_confirmed(&self, sale: &Sale) -> bool {
        self.saved.contains(&sale.dot)
    }
}

impl Sale {
    pub(super) fn is_refunded(&self, is_kept: &dyn Fn(Dot) -> bool) -> bool {
        self.refunds.iter().any(|&refund| is_kept(refund))
    }
}

/// Some units that both lists have and no forcing can excuse, in words; and those that one may.
fn overlap(ours: &[Spend], theirs: &[Spend], forcings: &Forcings) -> (Option<String>, Vec<Dispute>) {
    let pairs = ours.iter().flat_map(|ours| theirs.iter().map(move |theirs| (ours, theirs)));
    let (mut undisputed, mut disputes) = (None, Vec::new());
    for (ours, theirs) in pairs.filter(|(ours, theirs)| ours.grant.item == theirs.grant.item) {
        let shared = &ours.units & &theirs.units;
        match forcings.dispute([&ours.grant, &theirs.grant], &shared) {
            _ if shared.is_empty() => {}
            Some(dispute) => disputes.push(dispute),
            None => undisputed = Some(format!("units {shared:?} of {}", ours.grant.item)),
        }
    }
    (undisputed, disputes)
}

/// The customer must get what they asked for.
fn check_met(need: &Need, spends: &[Spend]) -> Verdict {
    let units: Units = spends.iter().flat_map(|spend| spend.units.ranges()).collect();
    let is_as_wanted = match &need.want {
        Want::Count(_) => true,
        Want::Parties(_) => false,
        Want::Seats(labels) => units.iter().all(|unit| labels.contains(&seat_label(unit))),
        Want::Together(count) => units.ranges().any(|run| {
            run.end - run.start == *count && run.start / SEATS_PER_ROW == (run.end - 1) / SEATS_PER_ROW
        }),
    };
    let is_met = is_as_wanted
        && spends.iter().map(|spend| spend.units.len()).sum::<u64>() == need.want.count()
        && spends.iter().all(|spend| spend.grant.item == need.item);
    Rule::OneOutcome.require(is_met, || format!("{need:?} was met with units {units:?}"))
}
