//! Stock, a page of items at a time. The sums are those of a device's stock report.
//!
//! The console adds one distinction. Units are *stranded* if no recall can reach their holder now: its device is not
//! connected, or is barred, or has begun a new life. They may have been sold, so only an operator frees them.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;

use seamline_core::protocol::{Page, Read};
use seamline_core::rights::{self, ITEM_PREFIX, Item, SeatMap, Slice};
use seamline_core::{Entry, Scope, ServerId, Units, codec};
use seamline_server::{Finding, Inquiry, Search, Sieve};
use seamline_stock_report::{HolderUnits, IfSilent, ItemReport, RowSource, report_on_items};
use serde::{Deserialize, Serialize};

use crate::devices::Fleet;
use crate::{Console, Error};

const PAGE_ITEMS: usize = 25;
const HOLDINGS_MAX: usize = 50;

/// Which items to list.
#[derive(Debug, Clone, Deserialize)]
pub struct ItemFilter {
    /// The scope that owns them.
    pub scope: Scope,
    /// What their names start with. After those, parts of their names or titles in any order, whatever its case, spaces and signs.
    #[serde(default)]
    pub search: String,
    /// Only names after this one.
    pub after: Option<String>,
    /// Whether to name silent scopes in [`ItemRow::missing`], rather than fail.
    #[serde(default)]
    pub partial: bool,
}

/// Some items, in order of name.
#[derive(Debug, Clone, Serialize)]
pub struct ItemPage {
    /// The items.
    pub items: Vec<ItemRow>,
    /// The [`ItemFilter::after`] of the next page, if there is one.
    pub next: Option<String>,
}

/// One item: `stock = free + held + stranded + sold + frozen + unknown`.
#[derive(Debug, Clone, Default, Serialize)]
pub struct ItemRow {
    /// Its name.
    pub item: String,
    /// Whether it has a seat map.
    pub seated: bool,
    /// Whether it has no stock limit. Its figures are then all zero, since no seam counts its sales.
    pub unlimited: bool,
    /// All that was added, less what was withdrawn.
    pub stock: u64,
    /// What a seam can grant.
    pub free: u64,
    /// What connected devices have, unsold.
    pub held: u64,
    /// What holders that are out of reach have, and are not known to have sold.
    pub stranded: u64,
    /// What servers know to be sold.
    pub sold: u64,
    /// What may have been sold after the backup that the cluster was restored from.
    pub frozen: u64,
    /// What is with the `missing` scopes, which may have lent or sold it.
    pub unknown: u64,
    /// In a partial report, the silent scopes that have a part of its books.
    pub missing: BTreeSet<Scope>,
}

/// One item, in full.
#[derive(Debug, Clone, Serialize)]
pub struct ItemDetail {
    /// Its sums.
    #[serde(flatten)]
    pub sums: ItemRow,
    /// How many holders have any of it.
    pub holder_count: usize,
    /// Those of them that hold most, the stranded ones first.
    pub holders: Vec<Holding>,
    /// Its seat map, which is empty if it is counted.
    pub rows: Vec<SeatRow>,
}

/// One holder's unsold units of an item.
#[derive(Debug, Clone, Serialize)]
pub struct Holding {
    /// The name of its device.
    pub device: String,
    /// That device's id.
    pub id: String,
    /// Its home.
    pub home: Scope,
    /// How many.
    pub units: u64,
    /// Whether it is out of reach.
    pub stranded: bool,
    /// See [`crate::DeviceRow::silent_ms`].
    pub silent_ms: Option<u64>,
}

/// One row of a seat map.
#[derive(Debug, Clone, Serialize)]
pub struct SeatRow {
    /// The seats' names.
    pub labels: Vec<String>,
    /// A character for each: `.` free, `h` held, `!` stranded, `*` frozen, `#` sold, `-` withdrawn.
    pub states: String,
}

impl RowSource for Console {
    type Error = Error;

    async fn fetch_page(&self, read: &Read) -> Result<(Vec<Entry>, Option<String>), Error> {
        Ok(entries_of(read.scope, self.page(read.scope, Inquiry::Read(read.clone())).await?))
    }

    fn is_silence(error: &Error) -> bool {
        matches!(error, Error::Unserved(_))
    }

    async fn fetch_from_one_cut(&self, read: Read) -> Result<Vec<Entry>, Error> {
        self.read_from_one_cut(self.roll_call().await?.hosts(read.scope)?, read).await
    }
}

/// A page's rows, and where the next page starts.
pub(crate) fn entries_of(scope: Scope, Page { rows, stopped_at, .. }: Page) -> (Vec<Entry>, Option<String>) {
    let rows = rows.into_iter().map(Arc::unwrap_or_clone);
    (rows.map(|(key, row)| Entry { scope, key, row }).collect(), stopped_at)
}

impl Console {
    /// All the pages of a read, from the first of some hosts that holds a cut for as long.
    pub(crate) async fn read_from_one_cut(
        &self,
        hosts: Vec<ServerId>,
        first: Read,
    ) -> Result<Vec<Entry>, Error> {
        for host in hosts {
            let (mut read, name) = (first.clone(), RandomState::new().hash_one(()));
            let (mut entries, mut first_cut) = (Vec::new(), None);
            while let Ok(Finding::Page(page)) =
                self.lines.inquire(host, Inquiry::ReadHeld(read.clone(), name)).await
                && let cut = page.standing.map(|standing| standing.at)
                && *first_cut.get_or_insert(cut) == cut
            {
                let (rows, stopped_at) = entries_of(read.scope, page);
                read.go_on(stopped_at);
                entries.extend(rows);
                if read.after.is_none() {
                    return Ok(entries);
                }
            }
        }
        Err(Error::Changing(first.scope))
    }

    /// Lists items.
    pub async fn items(self: &Arc<Self>, filter: &ItemFilter) -> Result<ItemPage, Error> {
        let mut names = self.item_names(filter, PAGE_ITEMS + 1).await?;
        let next = (names.len() > PAGE_ITEMS).then(|| names[PAGE_ITEMS - 1].clone());
        names.truncate(PAGE_ITEMS);
        let (reports, fleet) = tokio::try_join!(
            report_on_items(&**self, filter.scope, &names, IfSilent::from_flag(filter.partial)),
            self.fleet()
        )?;
        let mut items = Vec::from_iter(reports.iter().map(|report| ItemRow::new(report, &fleet)));
        let unstocked = names.iter().filter(|name| reports.iter().all(|report| report.item != **name));
        let unlimited = match self.unlimited(filter.scope, unstocked.map(String::as_str).collect()).await {
            // A recovery hides the catalog, and so the items that only it has.
            Err(Error::Recovering) => Vec::new(),
            unlimited => unlimited?,
        };
        items.extend(unlimited.into_iter().map(ItemRow::unlimited));
        if items.is_empty() {
            self.check_not_recovering().await?;
        }
        items.sort_by_key(|row| names.iter().position(|name| *name == row.item));
        Ok(ItemPage { items, next })
    }

    /// Shows one item. See [`ItemFilter::partial`].
    pub async fn item(
        self: &Arc<Self>,
        scope: Scope,
        item: &str,
        partial: bool,
    ) -> Result<ItemDetail, Error> {
        let names = [item.to_owned()];
        let seats = Read { scope, keys: vec![SeatMap::key(item)], prefixes: Vec::new(), after: None };
        let (mut reports, mut seats, fleet) = tokio::try_join!(
            report_on_items(&**self, scope, &names, IfSilent::from_flag(partial)),
            self.read_all(seats),
            self.fleet()
        )?;
        let Some(report) = reports.pop() else {
            let sums = self.unlimited(scope, vec![item]).await?.pop().map(ItemRow::unlimited);
            let sums = sums.ok_or_else(|| Error::UnknownItem(scope, item.to_owned()))?;
            return Ok(ItemDetail { sums, holder_count: 0, holders: Vec::new(), rows: Vec::new() });
        };
        // Only the keeper knows of any seat.
        let has_seats = report.seated && !report.missing.contains(&report.keeper);
        let mut withdrawn = Units::default();
        if has_seats {
            let name = if report.keeper == scope { item.to_owned() } else { Slice::name(scope, item) };
            let (keys, prefixes) = (vec![Item::key(&name)], vec![rights::Page::prefix(&name)]);
            let books = self.read_all(Read { scope: report.keeper, keys, prefixes, after: None }).await?;
            let (heads, pages): (Vec<_>, Vec<_>) =
                books.into_iter().partition(|it| it.key.starts_with(ITEM_PREFIX));
            let pages = Vec::from_iter(pages.into_iter().map(|page| page.row));
            let books = heads.first().and_then(|head| Item::from_rows(&head.row, &pages));
            withdrawn = books.map(|books| books.withdrawn).unwrap_or_default();
        }
        if has_seats && report.keeper != scope {
            // A stock scope has a map of its own once seats have been added.
            let keys = vec![SeatMap::key(&Slice::name(scope, item))];
            seats.extend(
                self.read_all(Read { scope: report.keeper, keys, prefixes: Vec::new(), after: None }).await?,
            );
        }
        let seats =
            seats.last().filter(|_| has_seats).and_then(|entry| codec::decode(entry.row.value()?).ok());

        let mut holders: Vec<_> = report.holders.iter().map(|holder| Holding::new(holder, &fleet)).collect();
        holders.sort_by_key(|holding| std::cmp::Reverse(holding.units));
        holders.truncate(HOLDINGS_MAX);
        holders.sort_by_key(|holding| !holding.stranded);
        Ok(ItemDetail {
            sums: ItemRow::new(&report, &fleet),
            holder_count: report.holders.len(),
            holders,
            rows: seats.map(|seats| seat_rows(seats, &report, &withdrawn, &fleet)).unwrap_or_default(),
        })
    }

    /// At least `count` names, if there are so many. Those that begin with the text come first.
    async fn item_names(&self, filter: &ItemFilter, count: usize) -> Result<Vec<String>, Error> {
        let search = Search {
            scope: filter.scope,
            prefix: Item::key(&filter.search),
            after: filter.after.as_deref().map(Item::key),
            sieve: Sieve::KeyContains(String::new()),
            rows_max: count,
        };
        let begins = |name: &str| name.starts_with(&filter.search);
        let is_past_those = filter.after.as_deref().is_some_and(|after| !begins(after));
        let mut names = Vec::new();
        if !is_past_those {
            let stocked = self.names_found(search.clone(), begins).await?;
            names = self.with_listed_names(stocked, &search, (&filter.search, ""), begins).await?;
        }
        if names.len() < count && filter.search.contains(char::is_alphanumeric) {
            let (prefix, sieve) = (ITEM_PREFIX.to_owned(), Sieve::NameResembles(filter.search.clone()));
            let search = Search { prefix, sieve, after: search.after.filter(|_| is_past_those), ..search };
            let is_other = |name: &str| !begins(name);
            let stocked = self.names_found(search.clone(), is_other).await?;
            names.extend(self.with_listed_names(stocked, &search, ("", &filter.search), is_other).await?);
        }
        Ok(names)
    }

    async fn names_found(
        &self,
        mut search: Search,
        is_wanted: impl Fn(&str) -> bool,
    ) -> Result<Vec<String>, Error> {
        let mut names = Vec::new();
        while names.len() < search.rows_max {
            let page = self.page(search.scope, Inquiry::Search(search.clone())).await?;
            let found = page.rows.iter().filter_map(|keyed| keyed.0.strip_prefix(ITEM_PREFIX));
            names.extend(
                found.filter(|name| is_wanted(name) && Slice::parse_name(name).is_none()).map(str::to_owned),
            );
            let Some(last) = page.stopped_at else { break };
            // A site's slices of the root's items lie together, and there may be millions.
            let slices = last.strip_prefix(ITEM_PREFIX).and_then(Slice::parse_name);
            let past_slices = slices.map(|(owner, _)| Item::key(&Slice::name(owner, &char::MAX.to_string())));
            search.after = past_slices.max(Some(last));
        }
        Ok(names)
    }
}

impl ItemRow {
    fn new(report: &ItemReport, fleet: &Fleet) -> Self {
        let ItemReport { seated, stock, free, held, sold, frozen, unknown, .. } = *report;
        let stranded = units_of(report, |holder| !fleet.can_reach(holder.holder)).len();
        let (item, missing) = (report.item.clone(), report.missing.clone());
        Self {
            item,
            seated,
            unlimited: false,
            stock,
            free,
            held: held - stranded,
            stranded,
            sold,
            frozen,
            unknown,
            missing,
        }
    }

    fn unlimited(item: String) -> Self {
        Self { item, unlimited: true, ..Self::default() }
    }
}

impl Holding {
    fn new(holder: &HolderUnits, fleet: &Fleet) -> Self {
        let device = fleet.get(holder.device);
        Self {
            device: device.map_or_else(|| holder.device.to_string(), |device| device.name.clone()),
            id: holder.device.to_string(),
            home: holder.home,
            units: holder.units.len(),
            stranded: !fleet.can_reach(holder.holder),
            silent_ms: device.and_then(|device| device.silent_ms),
        }
    }
}

fn units_of(report: &ItemReport, is_wanted: impl Fn(&HolderUnits) -> bool) -> Units {
    report
        .holders
        .iter()
        .filter(|holder| is_wanted(holder))
        .flat_map(|holder| holder.units.ranges())
        .collect()
}

fn seat_rows(SeatMap(rows): SeatMap, report: &ItemReport, withdrawn: &Units, fleet: &Fleet) -> Vec<SeatRow> {
    let (held, stranded) = (units_of(report, |_| true), units_of(report, |it| !fleet.can_reach(it.holder)));
    let states = [
        (&report.free_units, '.'),
        (&stranded, '!'),
        (&held, 'h'),
        (&report.frozen_units, '*'),
        (withdrawn, '-'),
    ];
    let state = |unit| states.iter().find(|(units, _)| units.contains(unit)).map_or('#', |(_, state)| *state);
    let mut units = 0..;
    let row =
        |labels: Vec<_>| SeatRow { states: units.by_ref().take(labels.len()).map(state).collect(), labels };
    rows.into_iter().map(row).filter(|row| !SeatMap::is_retired(&row.labels)).collect()
}
