//! Checking that tickets from before a restore do not exceed the stock.
//!
//! A restore loses the rights from before it, and any units that were added after the backup. So a valid line under a
//! grant that old may be honest although no loan has its units, and nothing tells it from one that was made up. Such
//! units are *unbooked*. What can be checked is their sum: with those that the books count as sold, they must fit in the
//! item's stock. The alarm names all who sold unbooked units of the item, since any of them may be the forger.
//!
//! A late sale is unbooked only until its seam hears of it, and must not be counted both ways. So an item that seems
//! oversold has its books read first, and its lines are then counted again.

use std::collections::BTreeMap;

use seamline_core::rights::{Item, Spend};
use seamline_core::{Row, Scope, Units};
use seamline_stock_report::{IfSilent, report_on_items};
use seamline_tickets::{SaleName, Sold};

use super::{Auditor, Book, CULPRITS_MAX, Flaw, Folio, Walk};
use crate::Error;
use crate::lines::lock;
use crate::survey::Examples;

/// An item of the catalog, and the scope that owns it.
type ItemName = (Scope, String);

/// The unbooked units that have been counted so far.
#[derive(Default)]
pub(super) struct Unbooked {
    units: BTreeMap<ItemName, u64>,
    /// By item and seller's tag.
    sales: BTreeMap<(ItemName, String), Examples<SaleName>>,
}

impl Unbooked {
    fn add(&mut self, item: ItemName, units: u64, sold: &Sold) {
        let total = self.units.entry(item.clone()).or_default();
        *total = total.saturating_add(units);
        let mut key = (item, sold.seller().to_owned());
        if self.sales.len() >= CULPRITS_MAX && !self.sales.contains_key(&key) {
            key.1.clear();
        }
        self.sales.entry(key).or_default().add(sold.sale.clone());
    }
}

impl Auditor<'_> {
    pub(super) async fn count_unbooked(&self, folios: &[Folio]) -> Result<(), Error> {
        if !self.topology.incarnation.is_restored() {
            return Ok(());
        }
        let mut lines: Vec<(Sold, Vec<Spend>)> = Vec::new();
        for sold in folios.iter().flat_map(|folio| Sold::read_all(&folio.entries)) {
            let mut spends = sold.line.part(&sold.line.valid_places()).detail.spends;
            spends.retain(|spend| self.is_from_before_a_restore(&spend.grant));
            lines.extend((!spends.is_empty()).then_some((sold, spends)));
        }
        let loans = lines.iter().flat_map(|(_, spends)| spends).flat_map(|it| self.booking_places(&it.grant));
        let items = lines.iter().flat_map(|(sold, _)| self.items_meant(sold));
        let rows =
            self.read_rows(loans.chain(items.map(|(scope, name)| (scope, Item::key(&name)))).collect());
        let rows = rows.await?;

        let is_listed =
            |(scope, name): &ItemName| rows.get(&(*scope, Item::key(name))).and_then(Row::value).is_some();
        for (sold, spends) in &lines {
            let unbooked = spends.iter().map(|spend| {
                let loans = self.bookings(&spend.grant, &rows);
                (&spend.units - &loans.iter().flat_map(|loan| loan.out.ranges()).collect::<Units>()).len()
            });
            let units = unbooked.fold(0, u64::saturating_add);
            lock(self.found).has_unbooked |= units > 0;
            // An item that was created after the backup has no stock to exceed until it is created again.
            if let Some(item) = self.items_meant(sold).into_iter().find(is_listed).filter(|_| units > 0) {
                lock(&self.unbooked).add(item, units, sold);
            }
        }
        Ok(())
    }

    /// Charges the sellers of unbooked units of each item that has more tickets than stock. Call it after the walks.
    pub(super) async fn check_unbooked(&self) {
        let first_count = std::mem::take(&mut *lock(&self.unbooked));
        let mut unsold_if_exceeded = BTreeMap::new();
        for ((scope, name), units) in first_count.units {
            match report_on_items(&**self.console, scope, std::slice::from_ref(&name), IfSilent::Fail).await {
                Ok(reports) => {
                    let unsold = reports.first().map(|report| report.stock.saturating_sub(report.sold));
                    unsold_if_exceeded.extend(unsold.filter(|&it| units > it).map(|it| ((scope, name), it)));
                }
                Err(error) => self.note_unserved(scope, &error),
            }
            self.pause().await;
        }
        if unsold_if_exceeded.is_empty() {
            return;
        }
        self.in_each_scope(|scope| self.count_unbooked_again(scope)).await;
        let Unbooked { units, sales } = std::mem::take(&mut *lock(&self.unbooked));
        for ((item, tag), sales) in sales {
            if unsold_if_exceeded.get(&item).is_some_and(|&unsold| units[&item] > unsold) {
                lock(self.found).charges.entry((tag, Flaw::BeyondStock)).or_default().merge(sales);
            }
        }
    }

    async fn count_unbooked_again(&self, scope: Scope) -> Result<(), Error> {
        let mut walk = Walk::new(scope, Book::Orders, self);
        while let Some(folios) = walk.next(self).await? {
            self.count_unbooked(&folios).await?;
        }
        Ok(())
    }

    /// The item that a line names, and then those that a gate may take it for, since a gate list has only its name.
    pub(super) fn items_meant(&self, Sold { line, gate, .. }: &Sold) -> Vec<ItemName> {
        let Some((scope, name)) = line.detail.item() else { return Vec::new() };
        let mut scopes = vec![scope];
        if line.detail.admits {
            scopes.extend(gate.iter().map(|gate| gate.site).chain([self.topology.root]));
        }
        scopes.into_iter().map(|scope| (scope, name.to_owned())).collect()
    }
}
