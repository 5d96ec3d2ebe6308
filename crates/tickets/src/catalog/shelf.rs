//! What a shop shows: the items with their stock, and an item's seats. All of it is read from servers.

use std::collections::{BTreeMap, BTreeSet};

use seamline_core::protocol::ReadError;
use seamline_core::rights::{CATALOG_PREFIX, ITEM_PREFIX, SeatMap, Slice};
use seamline_core::{Scope, codec, spelling};
use seamline_device::{IfSilent, ItemReport, Read};
use seamline_stock_report::report_on_items;
use serde::Serialize;

use super::{Catalog, Listing, spellings};
use crate::Error;

const PAGE_ITEMS: usize = 100;

/// An item that has stock, or a listing, or both.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Shelved {
    /// Its name.
    pub item: String,
    /// What the catalog says of it.
    pub listing: Listing,
    /// None if it has no stock.
    pub stock: Option<ItemReport>,
}

/// One seat of a map.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Seat {
    /// What a sale calls it.
    pub label: String,
    /// Whether it can be had, as far as servers have heard.
    pub state: SeatState,
}

/// Whether a seat can be had.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum SeatState {
    /// Any till can sell it.
    Free,
    /// A till has it, to sell offline or for a reservation.
    Held,
    /// It is sold, withdrawn, or frozen by a restore.
    Taken,
}

impl Catalog {
    /// A page of a scope's items, in order of name. If there may be more, also the `after` of the next page.
    pub async fn items(
        &self,
        scope: Scope,
        after: Option<&str>,
    ) -> Result<(Vec<Shelved>, Option<String>), Error> {
        self.items_with(scope, after, IfSilent::Fail).await
    }

    /// The same, with a choice of what to do if a site or a stock scope is silent.
    pub async fn items_with(
        &self,
        scope: Scope,
        after: Option<&str>,
        if_silent: IfSilent,
    ) -> Result<(Vec<Shelved>, Option<String>), Error> {
        let (mut names, mut ends) = (BTreeSet::new(), Vec::new());
        for prefix in [ITEM_PREFIX, CATALOG_PREFIX] {
            // A field's name follows a space, and the next item's name has none.
            let after = after.map(|item| format!("{prefix}{item} ~"));
            let read = Read { scope, keys: Vec::new(), prefixes: vec![prefix.to_owned()], after };
            let (entries, stopped_at) = self.device.fetch_page(&read).await?;
            let item_of = |key: &str| Some(key.strip_prefix(prefix)?.split(' ').next()?.to_owned());
            names.extend(entries.iter().filter_map(|entry| item_of(&entry.key)));
            ends.extend(stopped_at.as_deref().and_then(item_of));
        }
        ends.extend(names.iter().nth(PAGE_ITEMS - 1).cloned());
        let next = ends.into_iter().min();
        names.retain(|name| {
            next.as_ref().is_none_or(|last| name <= last) && Slice::parse_name(name).is_none()
        });

        let mut listings = self.fetch(scope, &names).await?;
        let names = Vec::from_iter(names);
        let reports = report_on_items(&self.device, scope, &names, if_silent).await?;
        let mut reports =
            BTreeMap::from_iter(reports.into_iter().map(|report| (report.item.clone(), report)));
        let shelve = |item: String| {
            let (stock, name) = (reports.remove(&item), spelling::composed(&item));
            let is_unlimited = listings.get(&*name).is_some_and(|listing| listing.unlimited == Some(true));
            let listing =
                (stock.is_some() || is_unlimited).then(|| listings.remove(&*name).unwrap_or_default())?;
            Some(Shelved { item, listing, stock })
        };
        Ok((names.into_iter().filter_map(shelve).collect(), next))
    }

    /// An item's rows of seats. A counted item has none.
    pub async fn seat_map(&self, scope: Scope, item: &str) -> Result<Vec<Vec<Seat>>, Error> {
        Ok(self.seat_map_with(scope, item, IfSilent::Fail).await?.0)
    }

    /// The same, with the silent sites whose devices may have sold the seats that they are shown to hold. The keeper must answer.
    pub async fn seat_map_with(
        &self,
        scope: Scope,
        item: &str,
        if_silent: IfSilent,
    ) -> Result<(Vec<Vec<Seat>>, BTreeSet<Scope>), Error> {
        let report = report_on_items(&self.device, scope, &spellings(item), if_silent).await?.pop();
        let report = report.ok_or_else(|| Error::NoSuchItem(scope, item.to_owned()))?;
        if report.missing.contains(&report.keeper) {
            return Err(seamline_device::Error::from(ReadError::Unavailable(report.keeper)).into());
        }
        let SeatMap(rows) = self.labels(&report).await?;
        let state_of = |unit| match report.holders.iter().any(|holder| holder.units.contains(unit)) {
            _ if report.free_units.contains(unit) => SeatState::Free,
            true => SeatState::Held,
            false => SeatState::Taken,
        };
        let (mut units, mut seats) = (0.., Vec::new());
        for row in rows {
            let is_shown = !row.is_empty() && !SeatMap::is_retired(&row);
            let row =
                row.into_iter().zip(&mut units).map(|(label, unit)| Seat { label, state: state_of(unit) });
            let row = Vec::from_iter(row);
            seats.extend(is_shown.then_some(row));
        }
        Ok((seats, report.missing))
    }

    /// A stock scope has a map of its own only once it has added to the root's.
    async fn labels(&self, ItemReport { scope, item, keeper, .. }: &ItemReport) -> Result<SeatMap, Error> {
        let kept = (keeper != scope).then(|| (*keeper, Slice::name(*scope, item)));
        for (scope, name) in kept.into_iter().chain([(*scope, item.clone())]) {
            let entries = self.device.fetch(scope, &[&SeatMap::key(&name)], &[]).await?.entries;
            if let Some(version) = entries.first().and_then(|entry| entry.row.decided()) {
                return Ok(codec::decode(&version.value).map_err(seamline_device::Error::from)?);
            }
        }
        Ok(SeatMap::default())
    }
}
