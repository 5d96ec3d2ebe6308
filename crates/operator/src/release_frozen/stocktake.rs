//! What `release-frozen` leaves frozen in a cluster whose seam once forked.
//!
//! A fork skips decisions, so the books may lack sales that the cluster has, and a restore then freezes their units with the free
//! ones. Orders are devices' groups, which no fork skips. So every unit that a valid order has, and the books do not count, stays.
//! So does every unit that a right's row shows as spent and no order names: its day is archived, or its app writes no orders.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use seamline_core::protocol::Read;
use seamline_core::rights::{Grant, RIGHT_PREFIX, SeatMap, Slice, Spend, Want};
use seamline_core::{Units, codec};
use seamline_device::{Device, Entry, ItemReport, Scope, Shape};
use seamline_server::Doubt;
use seamline_tickets::{Books, Order};

use crate::Reporter;

/// By item. It is empty if no seam has ever forked.
#[derive(Default)]
pub(super) struct Stocktake(BTreeMap<(Scope, String), Ordered>);

/// What is sold of one item.
#[derive(Default)]
struct Ordered {
    /// A unit that is in two orders counts twice.
    count: u64,
    /// Those whose labels are not known.
    units: Units,
    seats: BTreeSet<String>,
}

impl Stocktake {
    pub async fn take(device: &Device) -> Result<Self> {
        let (topology, mut stocktake) = (device.topology()?, Self::default());
        if device.fetch(topology.root, &[], &[Doubt::FORK_PREFIX]).await?.entries.is_empty() {
            return Ok(stocktake);
        }
        // Rights are read first, so that a sale which comes meanwhile is found with its order.
        let mut unnamed = BTreeMap::new();
        for home in topology.sites().chain([topology.root]) {
            let mut read = Read::of(Shape::new(home, RIGHT_PREFIX));
            loop {
                let (page, after) = device.fetch_page(&read).await?;
                // A use that finds no right counts as a second one.
                let spent = |entry: Entry| entry.row.usage.map(|it| &it.spent | &it.twice);
                unnamed.extend(page.into_iter().filter_map(|it| Grant::of_right_key(&it.key).zip(spent(it))));
                read.after = after;
                if read.after.is_none() {
                    break;
                }
            }
        }
        for site in topology.sites().chain([topology.root]) {
            let mut read = Read::of(Books { site, day: None }.orders());
            let mut entries = Vec::new();
            loop {
                let (page, after) = device.fetch_page(&read).await?;
                entries.extend(page);
                // The rows of the last sale may go on in the next page.
                let name_of = |entry: &Entry| Books::sale_of(entry).map(|sale| sale.unstamped());
                let last = entries.last().filter(|_| after.is_some()).and_then(name_of);
                let unfinished =
                    entries.iter().rev().take_while(|it| last.is_some() && name_of(it) == last).count();
                let rest = entries.split_off(entries.len() - unfinished);
                stocktake.add(&std::mem::replace(&mut entries, rest), &mut unnamed);
                read.after = after;
                if read.after.is_none() {
                    break;
                }
            }
        }
        for (grant, units) in unnamed {
            stocktake.keep(Spend { grant, units, seats: Vec::new() });
        }
        Ok(stocktake)
    }

    fn add(&mut self, entries: &[Entry], unnamed: &mut BTreeMap<Grant, Units>) {
        for order in Order::read_all(entries).flatten() {
            for spend in order.lines.iter().flat_map(|line| &line.detail.spends) {
                unnamed.entry(spend.grant.clone()).and_modify(|units| *units = &*units - &spend.units);
            }
            for spend in order.valid_lines().flat_map(|line| line.part(&line.valid_places()).detail.spends) {
                self.keep(spend);
            }
        }
    }

    fn keep(&mut self, spend: Spend) {
        let ordered = self.0.entry((spend.grant.scope, spend.grant.item)).or_default();
        ordered.count += spend.units.len();
        if spend.seats.is_empty() {
            ordered.units = &ordered.units | &spend.units;
        }
        ordered.seats.extend(spend.seats);
    }

    /// Deals with the items of which some units must stay frozen. Returns the other items, and how many units need not stay.
    pub async fn release(
        &self,
        device: &Device,
        items: Vec<ItemReport>,
        is_accepted: bool,
        reporter: &dyn Reporter,
    ) -> Result<(Vec<ItemReport>, u64)> {
        let (mut others, mut total) = (Vec::new(), 0);
        for report in items {
            let Some(unsold) = self.unsold(device, &report).await? else {
                others.push(report);
                continue;
            };
            let (ItemReport { scope, item, frozen, .. }, units) = (report, unsold.count());
            say!(
                reporter,
                "{scope}: {} of {item} stay frozen, since they are sold, and {units} need not",
                frozen - units
            );
            total += units;
            if is_accepted && units > 0 {
                device.release_stock(scope, &item, unsold).await?;
            }
        }
        Ok((others, total))
    }

    /// The frozen units of an item that no order has. None if that is all of them.
    async fn unsold(&self, device: &Device, report: &ItemReport) -> Result<Option<Want>> {
        let Some(ordered) = self.0.get(&(report.scope, report.item.clone())) else { return Ok(None) };
        let unsold = if report.seated {
            let seats = seat_map(device, report).await?.0.into_iter().flatten().zip(0..);
            let unsold = seats.filter(|(label, place)| {
                report.frozen_units.contains(*place)
                    && !ordered.units.contains(*place)
                    && !ordered.seats.contains(label)
            });
            Want::Seats(unsold.map(|(label, _)| label).collect())
        } else {
            let counted = (&ordered.units - &report.frozen_units).len().min(report.sold);
            Want::Count(report.frozen.saturating_sub(ordered.count - counted))
        };
        Ok(Some(unsold).filter(|unsold| unsold.count() < report.frozen))
    }
}

/// A stock scope has a map of its own only once it has added to the root's.
async fn seat_map(device: &Device, ItemReport { scope, item, keeper, .. }: &ItemReport) -> Result<SeatMap> {
    let kept = (keeper != scope).then(|| (*keeper, Slice::name(*scope, item)));
    let mut map = None;
    for (scope, name) in [(*scope, item.clone())].into_iter().chain(kept) {
        let entries = device.fetch(scope, &[&SeatMap::key(&name)], &[]).await?.entries;
        map = entries.first().and_then(|entry| codec::decode(&entry.row.decided()?.value).ok()).or(map);
    }
    map.with_context(|| format!("the seats of {item} cannot be read"))
}
