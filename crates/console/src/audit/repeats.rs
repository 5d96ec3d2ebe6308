//! Finding two lines that name one unit of one grant.
//!
//! A refunded unit is sold again under another grant. So this is wrong whenever each line was read, and whether or not
//! either has ended. It takes a memory of every grant, so a *round* remembers only those whose hashes are in one range,
//! and very large books take a second. That one takes only the grants that the `census` has left in doubt.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, RandomState};

use rangemap::RangeSet;
use seamline_core::rights::Spend;
use seamline_core::{Entry, Scope, Units};
use seamline_server::{Search, Sieve};
use seamline_tickets::Sold;
use seamline_tickets::archive::{SUMMARY, archived_spends};

use super::stock::{Seller, used_twice};
use super::unordered::{ORDERS, all_rows};
use super::{Auditor, Flaw, Folio, Sources};
use crate::Error;
use crate::lines::lock;
use crate::walker::Walker;

/// Each takes about a hundred bytes.
const GRANTS_MAX: usize = 1 << 20;

/// The units that lines have named so far, by the hash of their grant.
pub(super) struct Repeats {
    hasher: RandomState,
    grants: BTreeSet<u64>,
    /// A tree, since a forger can name one grant in any number of runs.
    named: RangeSet<(u64, u64)>,
    grants_max: usize,
    /// This round's lowest hash.
    first: u64,
    /// The lowest that is left for the next round.
    next: Option<u64>,
}

impl Default for Repeats {
    fn default() -> Self {
        Self {
            hasher: RandomState::new(),
            grants: BTreeSet::new(),
            named: RangeSet::new(),
            grants_max: GRANTS_MAX,
            first: 0,
            next: None,
        }
    }
}

impl Repeats {
    /// Returns those of a spend's units that were named before. A repeat may be found in more than one round.
    fn note(&mut self, spend: &Spend) -> Units {
        let hash = self.hasher.hash_one(&spend.grant);
        if hash < self.first || self.next.is_some_and(|next| hash >= next) {
            return Units::default();
        }
        let runs = || spend.units.ranges().map(|run| (hash, run.start)..(hash, run.end));
        let named = runs().flat_map(|run| self.named.overlapping(run)).map(|run| run.start.1..run.end.1);
        let repeated = &named.collect::<Units>() & &spend.units;
        self.named.extend(runs());
        self.grants.insert(hash);
        if self.grants.len() > self.grants_max
            && let Some(last) = self.grants.pop_last()
        {
            self.named.remove((last, 0)..(last, u64::MAX));
            self.next = Some(last);
        }
        repeated
    }

    /// Starts on the grants that were left out, if there are any.
    pub fn next_round(&mut self) -> bool {
        self.grants.clear();
        self.named.clear();
        self.next.take().map(|next| self.first = next).is_some()
    }
}

impl Auditor<'_> {
    /// Notes what archived orders had sold. That comes before any line, so that a copy gets the blame.
    pub(super) async fn note_archived(&self, scope: Scope, is_first_round: bool) -> Result<(), Error> {
        let sieve = Sieve::KeyContains(SUMMARY.to_owned());
        let mut walker = Walker::new(Search { sieve, ..all_rows(scope, ORDERS.to_owned()) });
        while !walker.is_done() {
            for keyed in walker.step(self.console).await? {
                lock(&self.archived_at).insert(scope, walker.cuts.clone());
                for spend in archived_spends(&Entry { scope, key: keyed.0.clone(), row: keyed.1.clone() }) {
                    if is_first_round {
                        lock(&self.census).count_named(&spend);
                    }
                    if is_first_round || lock(&self.census).is_in_doubt(&spend.grant) {
                        lock(&self.repeats).note(&spend);
                    }
                }
            }
            if !walker.is_done() {
                self.pause().await;
            }
        }
        Ok(())
    }

    pub(super) async fn find_repeats(&self, folios: &[Folio], is_first_round: bool) -> Result<(), Error> {
        for part in Folio::in_parts(folios) {
            let (_turn, fleet) = (self.turn_for(part).await, self.console.fleet().await?);
            let lines = part
                .iter()
                .flat_map(|folio| Sold::read_all(&folio.entries))
                .filter(|sold| !sold.is_stray_heir);
            let lines = Vec::from_iter(lines.map(|sold| (Seller::of(&sold, &fleet), sold)));
            if is_first_round {
                self.count_lines(&lines).await?;
            }
            self.find_repeats_in(&lines, is_first_round).await?;
        }
        Ok(())
    }

    async fn find_repeats_in(&self, lines: &[(Seller, Sold)], is_first_round: bool) -> Result<(), Error> {
        let mut repeats = Vec::new();
        for line @ (seller, sold) in lines {
            // A transfer that came after its sale was archived has that sale's units, and nothing to show its right to them.
            let may_be_late_heir = sold.gate.is_none() && sold.line.detail.replaces.is_some();
            if may_be_late_heir && lock(&self.archived_at).contains_key(&sold.sale.site) {
                continue;
            }
            // A line that names another's right must not get that device blamed.
            let own = sold.line.detail.spends.iter().filter(|spend| seller.may_hold(&spend.grant));
            for spend in own.filter(|spend| is_first_round || self.may_be_repeated(line, &spend.grant)) {
                let units = lock(&self.repeats).note(spend);
                if !units.is_empty() {
                    let right = (seller.home, spend.grant.right_key());
                    repeats.push((right, units, sold.seller().to_owned(), sold.sale.clone()));
                }
            }
        }
        let rights = repeats.iter().map(|(right, ..)| right.clone()).collect();
        let rights = self.read_rights(&Sources::any(self.console), rights).await?;
        repeats.retain(|(right, units, ..)| !units.is_subset(&used_twice(right, &rights)));
        repeats.dedup_by(|(.., tag, sale), (.., last_tag, last_sale)| tag == last_tag && sale == last_sale);
        for (_, _, tag, sale) in repeats {
            self.record((tag, Flaw::Repeated), sale);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use seamline_core::HolderId;
    use seamline_core::rights::{ClaimId, Grant};

    use super::*;

    #[test]
    fn rounds_with_little_memory_find_just_the_repeats() {
        let spend = |number, unit: u64| {
            let (scope, holder, claim) = ("north".parse().unwrap(), HolderId([0; 10]), ClaimId(1));
            let grant = Grant {
                scope,
                item: "cap".into(),
                lender: scope,
                number,
                holder,
                claim,
                incarnation: Default::default(),
            };
            Spend { grant, units: (unit..unit + 1).into(), seats: Vec::new() }
        };
        let first_sales = (0..100).map(|number| spend(number, 0));
        let spends = Vec::from_iter(first_sales.chain((0..100).map(|number| spend(number, number % 3))));
        let (mut repeats, mut found) = (Repeats { grants_max: 7, ..Repeats::default() }, BTreeSet::new());
        loop {
            found.extend(spends.iter().filter(|it| !repeats.note(it).is_empty()).map(|it| it.grant.number));
            assert!(repeats.grants.len() <= 7 && repeats.named.len() <= 2 * 7);
            if !repeats.next_round() {
                break;
            }
        }
        assert_eq!(found, (0..100).step_by(3).collect());
    }
}
