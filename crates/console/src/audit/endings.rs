//! The units of a line that has ended are back on sale, or on their way.
//!
//! An honest device ends a line and asks for its refund in one group. Each seam that passes the refund on removes its row
//! in the decision that writes the next, or frees the units. So for as long as a seam has no leader, or cannot be heard,
//! some scope has a row for it. Those rows are read first, and the loans then once more.
//!
//! After a restore the item's keeper has the loan, and keeps a refund that comes before its sale until it books that.
//!
//! A refund can slip past one reading as it moves, and the audit reads a sale three times before it names anyone.

use std::collections::{BTreeMap, BTreeSet};

use seamline_core::protocol::Read;
use seamline_core::rights::{
    CHECKED_REFUND_PREFIX, Grant, REFUND_PREFIX, RELAYED_REFUND_PREFIX, RETURN_PREFIX, Return, Spend,
};
use seamline_core::{Entry, Scope, Units};
use seamline_stock_report::RowSource;

use super::stock::{Case, values};
use super::{Auditor, Sources};
use crate::Error;
use crate::lines::lock;

/// A line, and a part of one of its spends that has ended.
type Ended<'a> = (&'a Case, Spend);

impl Auditor<'_> {
    /// The lines that have ended, in part or in full, and still keep units off sale for that.
    pub(super) async fn unreturned<'a>(
        &self,
        sources: &Sources<'_>,
        cases: &'a [Case],
    ) -> Result<Vec<&'a Case>, Error> {
        let mut ended = Vec::new();
        for case @ Case { sold, .. } in cases.iter().filter(|case| case.sold.is_well_formed()) {
            let spends = sold.line.part(&sold.line.ended_places).detail.spends;
            spends.iter().for_each(|spend| lock(&self.console.surveys.traces).endings.add(spend));
            let is_judged = |it: &Spend| case.seller.may_hold(&it.grant);
            ended.extend(spends.into_iter().filter(is_judged).map(|spend| (case, spend)));
        }
        let mut ended = self.keep_those_out(sources, ended).await?;
        let under_way = self.refunds_under_way(sources, &ended).await?;
        for (_, Spend { grant, units, .. }) in &mut ended {
            *units = under_way.get(grant).map_or_else(|| units.clone(), |refunded| &*units - refunded);
        }
        ended.retain(|(case, it)| {
            !it.units.is_empty() && self.can_read(sources, self.way_back(case, &it.grant))
        });
        Ok(self.keep_those_out(sources, ended).await?.into_iter().map(|(case, _)| case).collect())
    }

    /// A forced seam's loan has a value from each epoch, and either may have taken the refund.
    async fn keep_those_out<'a>(
        &self,
        sources: &Sources<'_>,
        mut ended: Vec<Ended<'a>>,
    ) -> Result<Vec<Ended<'a>>, Error> {
        let places = ended.iter().flat_map(|(_, spend)| self.loan_places(&spend.grant)).collect();
        let rows = self.read_rows_from(sources, places).await?;
        for (_, Spend { grant, units, .. }) in &mut ended {
            let out = self
                .loans(grant, &rows)
                .into_iter()
                .map(|loan| loan.out.clone())
                .reduce(|one, other| &one & &other);
            *units = &*units & &out.unwrap_or_default();
        }
        ended.retain(|(_, spend)| !spend.units.is_empty());
        Ok(ended)
    }

    async fn refunds_under_way(
        &self,
        sources: &Sources<'_>,
        ended: &[Ended<'_>],
    ) -> Result<BTreeMap<Grant, Units>, Error> {
        let mut places = BTreeSet::new();
        for (case, Spend { grant, .. }) in ended {
            let prefixes = [
                RELAYED_REFUND_PREFIX.to_owned(),
                format!("{REFUND_PREFIX}{:x}/", grant.number),
                format!("{CHECKED_REFUND_PREFIX}{:x}/", grant.number),
                // After a restore, a site passes a checked refund on to the item's keeper so.
                format!("{RETURN_PREFIX}{:x}/", grant.number),
                Return::early_refund_key(&grant.right_key()),
            ];
            for scope in self.way_back(case, grant) {
                places.extend(prefixes.iter().map(|prefix| (scope, prefix.clone())));
            }
        }
        let mut under_way =
            BTreeMap::from_iter(ended.iter().map(|(_, it)| (it.grant.clone(), Units::default())));
        for (scope, prefixes) in self.in_steps(places) {
            let note = |entry: Entry| {
                for Return { grant, units, .. } in values(Some(&entry.row)) {
                    under_way.entry(grant).and_modify(|all| *all = &*all | &units);
                }
            };
            sources.read_each(Read { scope, keys: Vec::new(), prefixes, after: None }, note).await?;
            self.pause().await;
        }
        Ok(under_way)
    }

    /// The scopes that a refund may pass through.
    fn way_back(&self, case: &Case, grant: &Grant) -> Vec<Scope> {
        let keepers = self.loan_places(grant).into_iter().map(|(scope, _)| scope);
        keepers.chain([self.topology.root, case.seller.home]).collect()
    }
}
