//! What there is to sell, and how popular each item is.
//!
//! The workload counts every seat as an item. The store keeps seats in seat maps, so here they are also
//! gathered into sections, and a line for a seat names its section and its label.

use std::collections::BTreeMap;
use std::ops::Index;

use anyhow::Context;
use rand::Rng;
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use rand::seq::{IndexedRandom, SliceRandom};
use seamline_core::limits::{SEATS_MAX, STOCK_CHANGES_MAX};
use serde::{Deserialize, Serialize};

use super::{SiteIndex, zipf_weight};
use crate::random::{Stream, seeded};
use crate::workload::Workload;

const SEATS_PER_SECTION: usize = 200;
const SEATS_PER_ROW: usize = 20;
/// Seat maps are large, so fewer of them go in one request.
const SEATS_PER_REQUEST: usize = 10_000;

/// An item's rank by popularity. The seats of flash sales come after the catalog proper.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ItemIndex(pub u32);

/// What one line of a sale asks for: always one unit.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Line {
    /// This item, which may be a named seat.
    Item(ItemIndex),
    /// Any seat of the section with this index.
    AnySeat(u32),
}

/// Whose seam an item belongs to.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Owner {
    /// Sold at all sites.
    Tour,
    /// Sold at one.
    Site(SiteIndex),
}

pub struct Item {
    pub owner: Owner,
    pub stock: u64,
    /// For a seat, its section and its place there.
    pub seat: Option<(u32, u16)>,
}

/// Seats that the store keeps as one item.
pub struct Section {
    /// Whose seam it belongs to.
    pub owner: Owner,
    /// Its seats, in the order of their labels.
    pub seats: Vec<ItemIndex>,
}

/// A line in the store's terms.
pub struct Listing {
    /// Whose seam to ask.
    pub owner: Owner,
    /// The store's name for the item.
    pub item: String,
    /// The seat's label, if it asks for a particular one.
    pub seat: Option<String>,
    /// What it costs.
    pub price: u64,
}

/// Every item.
pub struct Catalog {
    /// By rank.
    pub items: Vec<Item>,
    /// The seat maps.
    pub sections: Vec<Section>,
    /// The sections of each flash sale.
    pub flash_sections: Vec<Vec<u32>>,
    item_skew: f64,
    /// All that each site may sell in ordinary trade, and the means to draw from it by popularity.
    ranges: Vec<(Vec<ItemIndex>, WeightedIndex<f64>)>,
}

impl Catalog {
    pub(super) fn new(workload: &Workload, flash_sites: &[Vec<SiteIndex>]) -> anyhow::Result<Self> {
        let size = &workload.catalog;
        let mut random = seeded(workload.seed, Stream::Catalog, 0);
        let count = |share: f64| (size.items as f64 * share).round() as usize;
        let site = |index: usize| Owner::Site(SiteIndex(index % workload.fleet.sites));
        let mut owners: Vec<_> = (0..size.items).map(site).collect();
        owners[..count(size.shared_share)].fill(Owner::Tour);
        owners.shuffle(&mut random);
        let mut seated: Vec<_> = (0..size.items).map(|index| index < count(size.seated_share)).collect();
        seated.shuffle(&mut random);

        let (items, sections, flash_sections, ranges) = Default::default();
        let mut catalog = Self { items, sections, flash_sections, item_skew: size.item_skew, ranges };
        let mut filling = BTreeMap::new();
        for (owner, is_seat) in owners.into_iter().zip(seated) {
            if is_seat {
                catalog.add_seat(owner, filling.entry(owner).or_default(), SEATS_PER_SECTION);
            } else {
                let stock = random.random_range(size.stock[0]..=size.stock[1]);
                catalog.items.push(Item { owner, stock, seat: None });
            }
        }
        for site in 0..workload.fleet.sites {
            let is_sold_here =
                |item: &Item| [Owner::Tour, Owner::Site(SiteIndex(site))].contains(&item.owner);
            let range: Vec<_> = catalog.indices().filter(|&item| is_sold_here(&catalog[item])).collect();
            let by_popularity = WeightedIndex::new(range.iter().map(|&item| catalog.popularity(item)))
                .with_context(|| format!("site {site} has nothing to sell: the catalog needs more items"))?;
            catalog.ranges.push((range, by_popularity));
        }
        for (flash, sites) in workload.flashes.iter().zip(flash_sites) {
            let owner = if let [only] = sites[..] { Owner::Site(only) } else { Owner::Tour };
            let first = catalog.sections.len() as u32;
            let (mut filling, capacity) = (None, flash.seats.div_ceil(flash.seats.div_ceil(SEATS_MAX)));
            (0..flash.seats).for_each(|_| catalog.add_seat(owner, &mut filling, capacity));
            catalog.flash_sections.push((first..catalog.sections.len() as u32).collect());
        }
        Ok(catalog)
    }

    /// Adds a seat to the section being filled, or to a new one if that is full.
    fn add_seat(&mut self, owner: Owner, filling: &mut Option<usize>, capacity: usize) {
        let section =
            filling.filter(|&section| self.sections[section].seats.len() < capacity).unwrap_or_else(|| {
                self.sections.push(Section { owner, seats: Vec::new() });
                self.sections.len() - 1
            });
        *filling = Some(section);
        let seats = &mut self.sections[section].seats;
        self.items.push(Item { owner, stock: 1, seat: Some((section as u32, seats.len() as u16)) });
        seats.push(ItemIndex(self.items.len() as u32 - 1));
    }

    /// Every item.
    pub fn indices(&self) -> impl Iterator<Item = ItemIndex> + use<> {
        (0..self.items.len() as u32).map(ItemIndex)
    }

    /// An item's weight in a draw.
    pub fn popularity(&self, item: ItemIndex) -> f64 {
        zipf_weight(item.0 as usize, self.item_skew)
    }

    /// Draws by popularity from all that a site may sell.
    pub fn draw(&self, site: SiteIndex, random: &mut impl Rng) -> ItemIndex {
        let (range, by_popularity) = &self.ranges[site.0];
        range[by_popularity.sample(random)]
    }

    /// Draws so many different items by popularity, or all that the site may sell if that is fewer.
    pub(super) fn draw_different(
        &self,
        site: SiteIndex,
        count: usize,
        random: &mut impl Rng,
    ) -> Vec<ItemIndex> {
        let drawn =
            self.ranges[site.0].0.choose_multiple_weighted(random, count, |&item| self.popularity(item));
        drawn.expect("every popularity is positive").copied().collect()
    }

    /// An owner's items and seat maps, in parts that each fit one request to create them.
    pub fn batches(&self, owner: Owner) -> Vec<Vec<Line>> {
        let unseated = self.indices().filter(|&item| self[item].owner == owner && self[item].seat.is_none());
        let sections =
            (0..self.sections.len() as u32).filter(|&index| self.sections[index as usize].owner == owner);
        let mut batches: Vec<Vec<Line>> = Vec::new();
        let mut seats_in_batch = 0;
        for line in unseated.map(Line::Item).chain(sections.map(Line::AnySeat)) {
            let seats = if let Line::AnySeat(_) = line { self.stock_of(line) as usize } else { 0 };
            match batches.last_mut() {
                Some(batch)
                    if batch.len() < STOCK_CHANGES_MAX && seats_in_batch + seats <= SEATS_PER_REQUEST =>
                {
                    batch.push(line)
                }
                _ => {
                    batches.push(vec![line]);
                    seats_in_batch = 0;
                }
            }
            seats_in_batch += seats;
        }
        batches
    }

    /// How many units could serve a line, before any is sold.
    pub fn stock_of(&self, line: Line) -> u64 {
        match line {
            Line::Item(item) => self[item].stock,
            Line::AnySeat(section) => self.sections[section as usize].seats.len() as u64,
        }
    }

    /// How to ask the store for a line.
    pub fn listing(&self, line: Line) -> Listing {
        let in_section = |section: u32, seat| {
            let owner = self.sections[section as usize].owner;
            Listing { owner, item: format!("section{section}"), seat, price: 4500 }
        };
        match line {
            Line::AnySeat(section) => in_section(section, None),
            Line::Item(item) => match self[item].seat {
                Some((section, place)) => in_section(section, Some(Section::label(place.into()))),
                None => {
                    let price = 500 + u64::from(item.0 % 60) * 100;
                    Listing { owner: self[item].owner, item: format!("item{}", item.0), seat: None, price }
                }
            },
        }
    }

    /// The item that the store calls by this name and, for a seat, this label.
    pub fn identify(&self, item: &str, seat: Option<&str>) -> Option<ItemIndex> {
        if let Some(rank) = item.strip_prefix("item") {
            return rank.parse().ok().filter(|&rank| (rank as usize) < self.items.len()).map(ItemIndex);
        }
        let section = self.sections.get(item.strip_prefix("section")?.parse::<usize>().ok()?)?;
        let (row, letter) = seat?.split_at_checked(seat?.len().checked_sub(1)?)?;
        let column = usize::from(letter.as_bytes()[0].checked_sub(b'A')?);
        section.seats.get(row.parse::<usize>().ok()?.checked_sub(1)? * SEATS_PER_ROW + column).copied()
    }
}

impl Section {
    fn label(place: usize) -> String {
        format!("{}{}", place / SEATS_PER_ROW + 1, char::from(b'A' + (place % SEATS_PER_ROW) as u8))
    }

    /// The labels of its seats, in rows of neighbours.
    pub fn rows(&self) -> Vec<Vec<String>> {
        let labels: Vec<_> = (0..self.seats.len()).map(Self::label).collect();
        labels.chunks(SEATS_PER_ROW).map(<[String]>::to_vec).collect()
    }
}

impl Index<ItemIndex> for Catalog {
    type Output = Item;

    fn index(&self, item: ItemIndex) -> &Item {
        &self.items[item.0 as usize]
    }
}

#[cfg(test)]
mod tests {
    use super::super::{World, example_world};
    use super::*;
    use crate::workload::example;

    #[test]
    fn the_shares_of_seats_and_of_shared_items_are_exact() {
        let items = example_world("smoke").catalog.items;
        assert_eq!(items.len(), 500);
        assert_eq!(items.iter().filter(|item| item.seat.is_some() && item.stock == 1).count(), 200);
        assert_eq!(items.iter().filter(|item| item.owner == Owner::Tour).count(), 150);
    }

    #[test]
    fn every_item_is_found_again_by_the_stores_name_for_it() {
        let catalog = example_world("smoke").catalog;
        for item in catalog.indices() {
            let listing = catalog.listing(Line::Item(item));
            assert_eq!(catalog.identify(&listing.item, listing.seat.as_deref()), Some(item));
        }
    }

    #[test]
    fn flash_seats_are_extra_and_belong_to_the_tour_unless_one_site_takes_part() {
        let mut workload = example("flash");
        workload.catalog.items = 100;
        (workload.flashes[1].sites, workload.flashes[1].seats) = (1, 25_000);
        let World { catalog, flash_sites, .. } = World::new(workload, 1).unwrap();
        let owners = |flash: usize| -> Vec<_> {
            catalog.flash_sections[flash]
                .iter()
                .map(|&section| catalog.sections[section as usize].owner)
                .collect()
        };
        assert_eq!(catalog.items.len(), 100 + 3000 + 25_000);
        assert_eq!(owners(0), [Owner::Tour]);
        assert_eq!(owners(1), [Owner::Site(flash_sites[1][0]); 3]);
        assert!(catalog.ranges.iter().all(|(range, _)| range.iter().all(|item| item.0 < 100)));
    }
}
