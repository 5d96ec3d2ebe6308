//! Seats that may have been sold twice after a restore, where no ticket can say.
//!
//! A spend names its seats by their places. If a restore has lost them, and seats that were added since were lent before
//! that spend arrived, any of those may be the same seat. The seam lists them. Where orders have the labels of all the
//! late sales, [`super::lost_seats`] knows better. Where they do not, nothing does, so the list itself is the alarm.

use std::collections::BTreeMap;
use std::sync::Mutex;

use seamline_core::protocol::Read;
use seamline_core::rights::{DOUBTED_SEATS_PREFIX, Item, Slice, Spend};
use seamline_core::{Entry, Scope, Units, codec};
use seamline_stock_report::{RowSource, report_on_items};
use seamline_tickets::Sold;

use super::{Auditor, Book, Sources, Walk};
use crate::Error;
use crate::lines::lock;

/// By an item's scope and name.
type Doubts = Mutex<BTreeMap<(Scope, String), Doubt>>;

struct Doubt {
    /// The new seats that are still out.
    lent: u64,
    /// The places that late sales have named, and that no order has yet been found for.
    unordered: Units,
}

impl Auditor<'_> {
    /// The lists are read first, since an order is written before its seam hears of the sale. That order may be in any
    /// scope, so nothing is judged unless all are in reach and have caught up.
    pub(super) async fn check_doubted_seats(&self) {
        let doubts = Doubts::default();
        if self.topology.incarnation.is_restored() {
            self.in_each_scope(|scope| self.read_doubts(scope, &doubts)).await;
        }
        let Some(scope) = lock(&doubts).keys().next().map(|&(scope, _)| scope) else { return };
        match Sources::any(self.console).in_step(scope).await {
            Ok(sources) if self.can_read(&sources, self.topology.scopes.keys().copied()) => {}
            Ok(_) => return,
            Err(error) => return self.note_unserved(scope, &error),
        }
        self.in_each_scope(|scope| self.find_orders_of_late_seats(scope, &doubts)).await;
        if !lock(self.found).unserved.is_empty() {
            return;
        }
        let doubts = std::mem::take(&mut *lock(&doubts));
        let unsettled = doubts.into_iter().filter(|(_, doubt)| !doubt.unordered.is_empty());
        lock(self.found).doubted_seats = unsettled.map(|(item, doubt)| (item, doubt.lent)).collect();
    }

    async fn read_doubts(&self, keeper: Scope, doubts: &Doubts) -> Result<(), Error> {
        let read =
            |keys, prefixes| self.console.read_all(Read { scope: keeper, keys, prefixes, after: None });
        for entry in read(Vec::new(), vec![DOUBTED_SEATS_PREFIX.into()]).await? {
            let name = &entry.key[DOUBTED_SEATS_PREFIX.len()..];
            let (scope, item) = Slice::parse_name(name).unwrap_or((keeper, name));
            let Some(report) = report_on_items(&**self.console, scope, &[item.to_owned()]).await?.pop()
            else {
                continue;
            };
            let lent = (&(&units_in(&entry) - &report.free_units) - &report.frozen_units).len();
            let late = read(vec![Item::late_seats_key(name)], Vec::new()).await?;
            if let Some(late) = late.first().filter(|_| lent > 0) {
                lock(doubts).insert((scope, report.item), Doubt { lent, unordered: units_in(late) });
            }
        }
        Ok(())
    }

    async fn find_orders_of_late_seats(&self, scope: Scope, doubts: &Doubts) -> Result<(), Error> {
        let mut walk = Walk::new(scope, Book::Orders);
        while let Some(folios) = walk.next(self).await? {
            for sold in folios.iter().flat_map(|folio| Sold::read_all(&folio.entries)) {
                for Spend { grant, units, .. } in sold.line.detail.spends {
                    if self.is_from_before_a_restore(&grant)
                        && let Some(doubt) = lock(doubts).get_mut(&(grant.scope, grant.item))
                    {
                        doubt.unordered = &doubt.unordered - &units;
                    }
                }
            }
        }
        Ok(())
    }
}

/// Of every version, since a forced seam and its old voters may each have written one.
fn units_in(entry: &Entry) -> Units {
    let sets = entry.row.versions.iter().filter_map(|version| codec::decode::<Units>(&version.value).ok());
    sets.fold(Units::default(), |all, set| &all | &set)
}
