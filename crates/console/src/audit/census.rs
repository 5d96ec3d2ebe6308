//! Ruling most grants out of the two checks that would otherwise have to remember them all: `repeats` and `unordered`.
//!
//! Grants are sorted into buckets by a keyed hash. Each unit that a right shows as spent adds a hash to its bucket, and each
//! that a line names takes that hash away. If a bucket comes to nothing, its spent units were each named once, but for odds
//! of one in four billion. Only the other buckets' grants need a closer look.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};

use seamline_core::rights::{Grant, RIGHT_PREFIX, Spend};
use seamline_core::{Scope, Units};
use seamline_tickets::Sold;

use super::Auditor;
use super::stock::Seller;
use super::unordered::{all_rows, spent_of};
use crate::Error;
use crate::lines::lock;
use crate::walker::Walker;

/// Several for each right that a fleet sells from while a pass goes on. Those never come to nothing.
const BUCKETS: usize = 1 << 22;

#[derive(Default)]
pub(super) struct Census {
    hasher: RandomState,
    sums: Vec<u32>,
    newest: Newest,
}

/// The number of the last grant that each home has from each lender. A home gets a lender's decisions in order.
#[derive(Clone, Default)]
pub(super) struct Newest(BTreeMap<(Scope, Scope), (u32, u64)>);

impl Newest {
    pub fn note(&mut self, home: Scope, grant: &Grant) {
        let newest = self.0.entry((home, grant.lender)).or_default();
        *newest = (grant.incarnation.0, grant.number).max(*newest);
    }

    pub fn covers(&self, home: Scope, grant: &Grant) -> bool {
        self.0.get(&(home, grant.lender)).is_some_and(|&newest| (grant.incarnation.0, grant.number) <= newest)
    }
}

impl Census {
    /// Whether a grant may have a unit that is named twice, or is spent and not named. Until a census is taken, any may.
    pub fn is_in_doubt(&self, grant: &Grant) -> bool {
        self.sums.get(self.hasher.hash_one(grant) as usize % BUCKETS) != Some(&0)
    }

    /// The hashes of consecutive units cancel but for the two ends, so the sum does not depend on how runs are split.
    fn count(&mut self, grant: &Grant, units: &Units, with: fn(u32, u32) -> u32) {
        let name = self.hasher.hash_one(grant);
        let hash = |unit: u64| self.hasher.hash_one((name, unit)) as u32;
        let sum =
            units.ranges().map(|run| hash(run.end).wrapping_sub(hash(run.start))).fold(0, u32::wrapping_add);
        if let Some(bucket) = self.sums.get_mut(name as usize % BUCKETS) {
            *bucket = with(*bucket, sum);
        }
    }

    pub fn count_named(&mut self, Spend { grant, units, .. }: &Spend) {
        self.count(grant, units, u32::wrapping_sub);
    }
}

impl Auditor<'_> {
    /// Counts all that is spent, and checks the closings on the way.
    pub(super) async fn count_rights(&self) {
        lock(&self.census).sums = vec![0; BUCKETS];
        self.in_each_scope(|home| self.count_rights_in(home)).await;
    }

    async fn count_rights_in(&self, home: Scope) -> Result<(), Error> {
        let mut rights = Walker::new(all_rows(home, RIGHT_PREFIX.to_owned()));
        while !rights.is_done() {
            let (rows, fleet) = (rights.step(self.console).await?, self.console.fleet().await?);
            for keyed in &rows {
                let Some((_, grant, spent)) = spent_of(&keyed.0, &keyed.1, &fleet) else { continue };
                let mut census = lock(&self.census);
                census.count(&grant, &spent, u32::wrapping_add);
                census.newest.note(home, &grant);
            }
            if let Err(error) = self.check_closings(home, &rows).await {
                self.note_unserved(home, &error);
            }
            self.pause().await;
        }
        Ok(())
    }

    /// Counts what some lines name. A right is removed once all its units are back, so those lines are left out.
    pub(super) async fn count_lines(&self, lines: &[(Seller, Sold)]) -> Result<(), Error> {
        let mut ended = Vec::new();
        for (seller, sold) in lines {
            for spend in sold.line.detail.spends.iter().filter(|it| self.was_counted(seller, &it.grant)) {
                if sold.line.ended_places.is_empty() {
                    lock(&self.census).count_named(spend);
                } else {
                    ended.push(((seller.home, spend.grant.right_key()), spend));
                }
            }
        }
        let places = ended.iter().map(|(right, _)| right.clone()).collect();
        let rights = self.read_rows(places).await?;
        for (_, spend) in ended.into_iter().filter(|(right, _)| rights.contains_key(right)) {
            lock(&self.census).count_named(spend);
        }
        Ok(())
    }

    /// Whether the census leaves it open that another line names the same units. Later grants are left to the next pass.
    pub(super) fn may_be_repeated(&self, (seller, sold): &(Seller, Sold), grant: &Grant) -> bool {
        !sold.line.ended_places.is_empty()
            || (self.was_counted(seller, grant) && lock(&self.census).is_in_doubt(grant))
    }

    fn was_counted(&self, seller: &Seller, grant: &Grant) -> bool {
        self.is_from_before_a_restore(grant) || lock(&self.census).newest.covers(seller.home, grant)
    }
}
