//! The audit's chain in reverse: each unit that a ticket seller has spent is named by an order.
//!
//! A role limits only the units that a device holds unsold, so one that spends them on nothing can empty the stock.
//!
//! An honest seller spends a unit in the very group that writes its order. So the rights are read first, and the orders
//! then only from cuts that include those. Whatever lags, is cut off or is in quarantine, a spend that was seen has its
//! order in sight, and nothing needs reading twice. If no such cut can be had, nobody is judged. A backup is of
//! one cut too, so a restore loses a spend and its order together or not at all.
//!
//! Every row is read by itself, in every version, and counts whoever wrote it. So nothing that another device adds to
//! a sale can hide it.
//!
//! A refund puts such units back on sale, which ends the matter. But it freezes those of a grant from before a restore. So
//! they count for as long as any of their item is frozen, until their device is discarded and can do it no more.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::{Arc, Mutex};

use rangemap::RangeSet;
use seamline_core::protocol::{KeyedRow, Read};
use seamline_core::rights::{Grant, Head, Item, Page, RIGHT_PREFIX, Right, Spend};
use seamline_core::{Area, DeviceId, Entry, Permissions, Row, Scope, Units};
use seamline_server::{SEARCH_ROWS_MAX, Search, Sieve};
use seamline_stock_report::RowSource;
use seamline_tickets::Sold;
use seamline_tickets::archive::archived_spends;

use super::stock::values;
use super::{Auditor, STEP_ROWS};
use crate::devices::{DeviceRow, Fleet};
use crate::lines::lock;
use crate::walker::{Cuts, Walker};
use crate::{Console, Error};

pub(super) const ORDERS: &str = "order/";
/// All that a ticket seller may write: the four books, and a gateway's answers.
const TICKETING: [&str; 5] = [ORDERS, "stock/", "ledger/", "gate/", "gateway/"];
/// How many runs of spent units are remembered at once, in all scopes and at least in each. More take further rounds.
const RUNS_MAX: usize = 1 << 20;
const SCOPE_RUNS_MIN: usize = 1 << 16;

/// Units of one grant that a device has spent, that no order names, and that are still off sale.
#[derive(Debug, Clone)]
pub struct Unordered {
    /// The device.
    pub device: DeviceId,
    /// Its home.
    pub home: Scope,
    /// The grant.
    pub grant: Grant,
    /// The units.
    pub units: Units,
}

/// What an alarm says of all of one device's.
#[derive(Default)]
pub(crate) struct Shortfall {
    pub units: u64,
    /// One of the items.
    pub item: String,
    /// Whether any are from before a restore, so that a refund freezes them.
    pub may_freeze: bool,
}

impl Shortfall {
    pub(super) fn add(&mut self, grant: &Grant, units: &Units) {
        self.units = self.units.saturating_add(units.len());
        self.item = format!("{}:{}", grant.scope, grant.item);
    }
}

/// Where a ticket seller's orders can be.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Reach {
    Home,
    Anywhere,
}

/// The spent units that no order has named so far.
#[derive(Default)]
struct Unnamed {
    /// For each grant: its number here, its device and that device's home.
    grants: HashMap<Grant, (usize, DeviceId, Scope)>,
    /// A tree, since any number of orders may each name a part of one grant.
    units: RangeSet<(usize, u64)>,
    /// The cuts that showed them spent.
    cuts: Cuts,
}

impl Console {
    /// Finds what a device has spent with no order. It fails unless every scope that may have its orders can be read.
    pub async fn unordered(self: &Arc<Self>, id: DeviceId) -> Result<Vec<Unordered>, Error> {
        let (fleet, found, all) = (self.fleet().await?, Mutex::default(), Mutex::new(Vec::new()));
        let (auditor, (_, device)) = (Auditor::new(self, &found), fleet.find(&id.to_string())?);
        auditor.reach(device).ok_or(Error::NoTicketSeller(device.role))?;
        let take = |unordered| lock(&all).push(unordered);
        let search = async {
            let abroad = Mutex::default();
            auditor.trace_home(device.home, Some(id), &abroad, &take).await?;
            auditor.trace_abroad(&abroad, &take).await
        };
        self.surveys.looking_at(search).await?;
        Ok(std::mem::take(&mut *lock(&all)))
    }

    /// Those of these units that are still off sale.
    pub async fn still_out(self: &Arc<Self>, spent: Vec<Unordered>) -> Result<Vec<Unordered>, Error> {
        self.surveys.looking_at(Auditor::new(self, &Mutex::default()).still_out(spent)).await
    }
}

impl Auditor<'_> {
    pub(super) async fn audit_spends(&self) {
        let record = |Unordered { device, grant, units, .. }| {
            let mut found = lock(self.found);
            let shortfall = found.shortfalls.entry(device).or_default();
            shortfall.add(&grant, &units);
            shortfall.may_freeze |= self.is_from_before_a_restore(&grant);
        };
        let abroad = Mutex::default();
        self.in_each_scope(|home| self.trace_home(home, None, &abroad, &record)).await;
        if let Err(error) = self.trace_abroad(&abroad, &record).await {
            self.note_unserved(self.topology.root, &error);
        }
    }

    /// Checks the rights of a home's sellers against its orders. Puts in `abroad` what another scope's may yet name.
    async fn trace_home(
        &self,
        home: Scope,
        only: Option<DeviceId>,
        abroad: &Mutex<Unnamed>,
        take: &(impl Fn(Unordered) + Sync),
    ) -> Result<(), Error> {
        let runs_max = (RUNS_MAX / self.topology.scopes.len()).max(SCOPE_RUNS_MIN);
        let prefix = only.map_or(RIGHT_PREFIX.to_owned(), Right::prefix_of_device);
        let (mut rights, mut reaches) = (Walker::new(all_rows(home, prefix)), BTreeMap::new());
        while !rights.is_done() {
            let mut unnamed = Unnamed::default();
            while !rights.is_done() && unnamed.units.len() < runs_max {
                let (rows, fleet) = (rights.step(self.console).await?, self.console.fleet().await?);
                for (key, row) in rows.iter().map(Arc::as_ref) {
                    if let Some((device, grant, units)) = spent_of(key, row, &fleet)
                        && lock(&self.census).is_in_doubt(&grant)
                        && let Some(seller) = fleet.get(device)
                        && reaches.entry(device).or_insert_with(|| self.reach(seller)).is_some()
                        && only.is_none_or(|only| only == device)
                    {
                        unnamed.add(Unordered { device, home, grant, units });
                    }
                }
                self.pause().await;
            }
            unnamed.cuts.join(&rights.cuts);
            let unnamed = Mutex::new(unnamed);
            self.strike_off_orders(home, &unnamed).await?;
            let left = std::mem::take(&mut *lock(&unnamed)).into_rest();
            // One device's are looked for in order to refund them, which does nothing for frozen ones.
            let left = if only.is_some() { self.still_out(left).await? } else { self.off_sale(left).await? };
            let fleet = self.console.fleet().await?;
            for unordered in left {
                // Its role may have been widened since the walk began.
                let reach = fleet.get(unordered.device).and_then(|seller| self.reach(seller));
                if reach == Some(Reach::Home) {
                    take(unordered);
                } else if reach.is_some() {
                    let mut abroad = lock(abroad);
                    abroad.cuts.join(&rights.cuts);
                    // Only a thief has so many, and it is named for those that fit.
                    if abroad.units.len() < RUNS_MAX {
                        abroad.add(unordered);
                    }
                }
            }
        }
        Ok(())
    }

    async fn trace_abroad(
        &self,
        abroad: &Mutex<Unnamed>,
        take: &(impl Fn(Unordered) + Sync),
    ) -> Result<(), Error> {
        // A site may have been added since the audit began.
        let topology = self.console.lines.topology();
        let walks = topology.scopes.keys().map(|&scope| self.strike_off_orders(scope, abroad));
        let outcomes = futures::future::join_all(walks).await;
        let left = std::mem::take(&mut *lock(abroad)).into_rest();
        if !left.is_empty() {
            outcomes.into_iter().collect::<Result<(), _>>()?;
            left.into_iter().for_each(take);
        }
        Ok(())
    }

    async fn strike_off_orders(&self, scope: Scope, unnamed: &Mutex<Unnamed>) -> Result<(), Error> {
        let mut orders = Walker::after(all_rows(scope, ORDERS.to_owned()), &lock(unnamed).cuts);
        while !orders.is_done() && !lock(unnamed).units.is_empty() {
            for keyed in orders.step(self.console).await? {
                spends_in(scope, keyed).for_each(|spend| lock(unnamed).strike_off(&spend));
            }
            self.pause().await;
        }
        Ok(())
    }

    async fn still_out(&self, mut spent: Vec<Unordered>) -> Result<Vec<Unordered>, Error> {
        for part in spent.chunks_mut(STEP_ROWS) {
            let places = part.iter().flat_map(|it| self.all_loan_places(&it.grant));
            let rows = self.read_rows(places.collect()).await?;
            for Unordered { grant, units, .. } in part {
                let out: Units = self.loans(grant, &rows).iter().flat_map(|loan| loan.out.ranges()).collect();
                *units = &*units & &out;
            }
        }
        spent.retain(|it| !it.units.is_empty());
        Ok(spent)
    }

    /// Those of these units that are still out, or that may have been frozen by a refund.
    async fn off_sale(&self, spent: Vec<Unordered>) -> Result<Vec<Unordered>, Error> {
        let fleet = self.console.fleet().await?;
        let may_freeze = |it: &&Unordered| {
            self.is_from_before_a_restore(&it.grant) && fleet.get(it.device).is_some_and(|it| !it.discarded)
        };
        let old = Vec::from_iter(spent.iter().filter(may_freeze).cloned());
        let mut off_sale = Unnamed::default();
        for part in old.chunks(STEP_ROWS) {
            let frozen = self.with_frozen_units(part).await?;
            let part = || part.iter().filter(|it| frozen.contains(&it.grant));
            let rights = self.read_rows(part().map(|it| (it.home, it.grant.right_key())).collect()).await?;
            for unordered in part() {
                let right = rights.get(&(unordered.home, unordered.grant.right_key()));
                // A right that was retired before the backup may show an honest hand-back as a second use.
                if let Some(usage) =
                    right.and_then(|row| row.usage.as_ref()).filter(|it| !it.is_written_off())
                {
                    off_sale.add(Unordered { units: &unordered.units & &usage.spent, ..unordered.clone() });
                }
            }
        }
        self.still_out(spent).await?.into_iter().for_each(|it| off_sale.add(it));
        Ok(off_sale.into_rest())
    }

    /// Those of these grants whose items have any frozen units.
    async fn with_frozen_units<'a>(&self, spent: &'a [Unordered]) -> Result<BTreeSet<&'a Grant>, Error> {
        let grants = || spent.iter().map(|it| &it.grant);
        let heads = self.read_rows(grants().flat_map(|it| self.kept_places(it, Item::key)).collect()).await?;
        let (mut frozen, mut has_frozen_pages) = (BTreeSet::new(), BTreeMap::new());
        for grant in grants() {
            let pages = self.kept_places(grant, Page::frozen_prefix);
            for (place, (scope, prefix)) in self.kept_places(grant, Item::key).into_iter().zip(pages) {
                let Some(head) = values::<Head>(heads.get(&place)).next() else { continue };
                if head.has_pages() && !has_frozen_pages.contains_key(&place) {
                    let read = Read { scope, keys: Vec::new(), prefixes: vec![prefix], after: None };
                    let (entries, _) = self.console.fetch_page(&read).await?;
                    has_frozen_pages.insert(place.clone(), !entries.is_empty());
                    self.pause().await;
                }
                if !head.outline.frozen.is_empty() || has_frozen_pages.get(&place) == Some(&true) {
                    frozen.insert(grant);
                }
            }
        }
        Ok(frozen)
    }

    pub(super) fn reach(&self, device: &DeviceRow) -> Option<Reach> {
        reach_of(self.console.lines.topology().roles.editions(device.role))
    }
}

/// None unless a role is for ticketing alone, in every edition, or says that all its sales are. One that may write anything
/// else may be for an app that keeps its sales there.
fn reach_of(editions: &[Permissions]) -> Option<Reach> {
    let is_under = |area: &Area, prefix: &str| area.prefix().starts_with(prefix);
    let writable = || editions.iter().flat_map(|it| it.write.iter().chain(&it.create));
    let mut sellers = editions.iter().filter(|it| !it.sell.is_empty());
    let is_for_ticketing = sellers.all(|it| it.create.iter().any(|area| is_under(area, ORDERS)))
        && writable().all(|area| TICKETING.iter().any(|book| is_under(area, book)));
    // A role that a restore has lost may have been anything.
    let is_declared = editions.last()?.sells_by_order;
    let may_have_orders = |area: &&Area| is_under(area, ORDERS) || ORDERS.starts_with(area.prefix());
    let is_at_home = writable().filter(may_have_orders).all(Area::is_at_home);
    (is_for_ticketing || is_declared).then_some(if is_at_home { Reach::Home } else { Reach::Anywhere })
}

/// What a right's row shows as spent, and by whom. Of a right that is lost or made up, there is only the alarm,
/// unless it is from before a restore.
pub(super) fn spent_of(key: &str, row: &Row, fleet: &Fleet) -> Option<(DeviceId, Grant, Units)> {
    let usage = row.usage.as_ref()?;
    match Right::from_row(row) {
        Some((Right { grant, device, .. }, _)) => Some((device, grant, usage.spent.clone())),
        None => Some((fleet.id_of_holder(key)?, Grant::of_right_key(key)?, &usage.spent | &usage.twice)),
    }
}

pub(super) fn all_rows(scope: Scope, prefix: String) -> Search {
    Search { scope, prefix, after: None, sieve: Sieve::KeyContains(String::new()), rows_max: SEARCH_ROWS_MAX }
}

/// What a row of the order book sells, whether or not that has been refunded since.
fn spends_in(scope: Scope, keyed: KeyedRow) -> impl Iterator<Item = Spend> {
    let (key, row) = Arc::unwrap_or_clone(keyed);
    let entry = Entry { scope, key, row };
    let (archived, Entry { key, row, .. }) = (archived_spends(&entry), entry);
    let lines = row.versions.into_iter().flat_map(move |version| {
        Sold::read_all(&[Entry {
            scope,
            key: key.clone(),
            row: Row { versions: vec![version], ..Row::default() },
        }])
    });
    lines.flat_map(|sold| sold.line.detail.spends).chain(archived)
}

impl Unnamed {
    fn add(&mut self, Unordered { device, home, grant, units }: Unordered) {
        if !units.is_empty() {
            let next = self.grants.len();
            let (number, ..) = *self.grants.entry(grant).or_insert((next, device, home));
            self.units.extend(units.ranges().map(|run| (number, run.start)..(number, run.end)));
        }
    }

    fn strike_off(&mut self, spend: &Spend) {
        if let Some(&(number, ..)) = self.grants.get(&spend.grant) {
            spend.units.ranges().for_each(|run| self.units.remove((number, run.start)..(number, run.end)));
        }
    }

    fn into_rest(self) -> Vec<Unordered> {
        let rest = self.grants.into_iter().map(|(grant, (number, device, home))| {
            let runs = self.units.overlapping((number, 0)..(number, u64::MAX));
            Unordered { device, home, grant, units: runs.map(|run| run.start.1..run.end.1).collect() }
        });
        rest.filter(|it| !it.units.is_empty()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_role_that_is_for_ticketing_alone_must_have_orders() {
        let role = |create: &[&str], write: &[&str]| {
            let areas = |texts: &[&str]| texts.iter().map(|text| text.parse().unwrap()).collect();
            Permissions {
                create: areas(create),
                write: areas(write),
                sell: areas(&["*:"]),
                ..Permissions::default()
            }
        };
        let till = ["@home:order/*/*/*{device}/", "@sites:gate/*/*/*/*/*{device}/"];
        let declared = |role| Permissions { sells_by_order: true, ..role };
        assert_eq!(reach_of(&[]), None);
        assert_eq!(reach_of(&[declared(role(&till, &["@root:cloakroom/"]))]), Some(Reach::Home));
        assert_eq!(reach_of(&[role(&[], &["*:"]), declared(role(&till, &[]))]), Some(Reach::Anywhere));
        assert_eq!(reach_of(&[role(&till, &["@home:gateway/"])]), Some(Reach::Home));
        assert_eq!(reach_of(&[role(&["@sites:order/*/*/*/add/*{device}"], &[])]), Some(Reach::Anywhere));
        for other in [role(&till, &["@home:cloakroom/"]), role(&till, &["*:"]), role(&[], &[])] {
            assert_eq!(reach_of(&[other, role(&till, &[])]), None);
        }
    }
}
