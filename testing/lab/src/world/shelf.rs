//! What one till offers, and the baskets that its customers bring.
//!
//! An item that is *sold out* leaves the assortment for good. One of which there is *none now* stays in it, but is off
//! the shelf for a while. Customers go on drawing it, and each who does is counted, so a store cannot make the demand
//! for an item go away by hiding it.

use std::collections::{BTreeMap, BTreeSet};

use rand::Rng;
use rand::seq::IndexedRandom;

use super::{Catalog, ItemIndex, SiteIndex, World};
use crate::random::{Stream, seeded};

const ASSORTMENT_SHARE: f64 = 0.9;
/// How often a draw is repeated to find an item that is still on offer. A small catalog can run out.
const DRAWS_MAX: usize = 200;
/// How long an item stays off the shelf if the library does not say to offer it again.
const OFF_SHELF_S_MAX: f64 = 10.0;
/// An item that is off the shelf is replaced once it has had no unit within reach for this long.
const REPLACE_AFTER_S: f64 = 30.0;

/// A till's assortment. It starts as its stall's, and changes as the till learns that items have sold out.
#[derive(Clone)]
pub struct Shelf {
    site: SiteIndex,
    assortment: Vec<(ItemIndex, f64)>,
    /// How many items it holds when full.
    size: usize,
    sold_out: BTreeSet<ItemIndex>,
    /// The items of the assortment that are off the shelf, each with the time at which it goes back.
    off_until_s: BTreeMap<ItemIndex, f64>,
}

/// What one customer drew.
#[derive(Default)]
pub struct Basket {
    /// What the till is asked for.
    pub items: Vec<ItemIndex>,
    /// What the customer wanted, and found to be off the shelf.
    pub missed: Vec<ItemIndex>,
}

impl Shelf {
    /// The assortment that all the tills of a stall begin with.
    pub fn of_stall(world: &World, site: SiteIndex, stall: usize) -> Self {
        let index = stall * world.fleet.sites.len() + site.0;
        let mut random = seeded(world.workload.seed, Stream::Assortment, index);
        let items = world.catalog.draw_different(site, world.workload.catalog.assortment, &mut random);
        let assortment: Vec<_> =
            items.into_iter().map(|item| (item, world.catalog.popularity(item))).collect();
        Self {
            site,
            size: assortment.len(),
            assortment,
            sold_out: BTreeSet::new(),
            off_until_s: BTreeMap::new(),
        }
    }

    /// Each item of the assortment, with the share of the till's lines that it can expect.
    pub fn demand(&self) -> impl Iterator<Item = (ItemIndex, f64)> {
        let total: f64 = self.assortment.iter().map(|(_, popularity)| popularity).sum();
        self.assortment.iter().map(move |&(item, popularity)| (item, ASSORTMENT_SHARE * popularity / total))
    }

    /// Whether an item is in the assortment now.
    pub fn displays(&self, item: ItemIndex) -> bool {
        self.assortment.iter().any(|&(displayed, _)| displayed == item)
    }

    /// A basket of so many lines, all for different items. It is shorter if too few are still on offer.
    pub fn basket(&self, lines: usize, catalog: &Catalog, random: &mut impl Rng) -> Basket {
        let mut basket = Basket::default();
        for _ in 0..lines {
            // No item is drawn twice, so this ends.
            while let Some(item) = self.draw_line(&basket, catalog, random) {
                if !self.off_until_s.contains_key(&item) {
                    basket.items.push(item);
                    break;
                }
                basket.missed.push(item);
            }
        }
        basket
    }

    fn draw_line(&self, basket: &Basket, catalog: &Catalog, random: &mut impl Rng) -> Option<ItemIndex> {
        let is_new = |item| !basket.items.contains(&item) && !basket.missed.contains(&item);
        let is_from_assortment = random.random_bool(ASSORTMENT_SHARE);
        let left = self.assortment.iter().filter(|&&(item, _)| is_new(item));
        let left: Vec<_> = if is_from_assortment { left.collect() } else { Vec::new() };
        match left.choose_weighted(random, |(_, popularity)| *popularity) {
            Ok((item, _)) => Some(*item),
            Err(_) => self.draw_on_offer(catalog, random, is_new),
        }
    }

    /// Stops offering an item for good.
    pub fn withdraw(&mut self, item: ItemIndex) {
        self.sold_out.insert(item);
        self.off_until_s.remove(&item);
        self.assortment.retain(|&(displayed, _)| displayed != item);
    }

    /// Takes an item off the shelf for a while, if it is in the assortment.
    pub fn take_off(&mut self, item: ItemIndex, now_s: f64) {
        if self.displays(item) {
            self.off_until_s.insert(item, now_s + OFF_SHELF_S_MAX);
        }
    }

    /// Puts back on the shelf the items that pass a test.
    pub fn put_back(&mut self, is_meant: impl Fn(ItemIndex) -> bool) {
        self.off_until_s.retain(|&item, _| !is_meant(item));
    }

    /// Puts back the items about which the library has said nothing for too long.
    pub fn put_back_overdue(&mut self, now_s: f64) {
        self.off_until_s.retain(|_, until_s| now_s < *until_s);
    }

    /// Withdraws the items that are off the shelf, and have really been gone for long enough.
    pub fn withdraw_gone(&mut self, gone_for_s: impl Fn(ItemIndex) -> f64) {
        let off_shelf = self.off_until_s.keys().copied();
        let gone: Vec<_> = off_shelf.filter(|&item| gone_for_s(item) >= REPLACE_AFTER_S).collect();
        gone.into_iter().for_each(|item| self.withdraw(item));
    }

    /// Draws other items in place of those withdrawn.
    pub fn refill(&mut self, catalog: &Catalog, random: &mut impl Rng) {
        while self.assortment.len() < self.size {
            match self.draw_on_offer(catalog, random, |item| !self.displays(item)) {
                Some(item) => self.assortment.push((item, catalog.popularity(item))),
                None => self.size -= 1,
            }
        }
    }

    fn draw_on_offer(
        &self,
        catalog: &Catalog,
        random: &mut impl Rng,
        is_wanted: impl Fn(ItemIndex) -> bool,
    ) -> Option<ItemIndex> {
        let mut draws = (0..DRAWS_MAX).map(|_| catalog.draw(self.site, random));
        draws.find(|&item| !self.sold_out.contains(&item) && is_wanted(item))
    }
}

#[cfg(test)]
mod tests {
    use super::super::example_world;
    use super::*;

    #[test]
    fn nine_lines_in_ten_are_from_the_assortment_and_a_few_more_by_chance() {
        let world = example_world("smoke");
        let shelf = Shelf::of_stall(&world, SiteIndex(1), 0);
        let mut random = seeded(1, Stream::Choices, 0);
        let lines = (0..10_000).flat_map(|_| shelf.basket(1, &world.catalog, &mut random).items);
        assert!((9000..9600).contains(&lines.filter(|&item| shelf.displays(item)).count()));
    }

    #[test]
    fn a_sold_out_item_is_replaced_and_never_offered_again() {
        let world = example_world("smoke");
        let mut shelf = Shelf::of_stall(&world, SiteIndex(0), 1);
        let mut random = seeded(1, Stream::Choices, 0);
        let favourite = shelf.demand().map(|(item, _)| item).min().unwrap();
        shelf.withdraw(favourite);
        shelf.refill(&world.catalog, &mut random);
        assert_eq!(shelf.demand().count(), 10);
        assert!((0..1000).all(|_| !shelf.basket(3, &world.catalog, &mut random).items.contains(&favourite)));
    }

    /// A stall's shelf, and its most popular item, which it took off at 100 s.
    fn shelf_without_favourite(world: &World) -> (Shelf, ItemIndex) {
        let mut shelf = Shelf::of_stall(world, SiteIndex(0), 1);
        let favourite = shelf.demand().map(|(item, _)| item).min().unwrap();
        shelf.take_off(favourite, 100.0);
        (shelf, favourite)
    }

    #[test]
    fn as_many_customers_miss_an_item_that_is_off_the_shelf_as_would_have_bought_it() {
        let world = example_world("smoke");
        let (mut shelf, favourite) = shelf_without_favourite(&world);
        let baskets = |shelf: &Shelf| -> Vec<_> {
            (0..1000)
                .map(|index| shelf.basket(1, &world.catalog, &mut seeded(1, Stream::Choices, index)))
                .collect()
        };
        let without = baskets(&shelf);
        shelf.put_back(|item| item == favourite);
        for (without, with) in without.iter().zip(baskets(&shelf)) {
            assert!(without.items.len() == 1 && without.items != [favourite] && with.missed.is_empty());
            assert_eq!(without.missed == [favourite], with.items == [favourite]);
        }
        assert!(without.iter().any(|basket| !basket.missed.is_empty()));
    }

    #[test]
    fn an_item_goes_back_on_the_shelf_after_ten_seconds_of_silence() {
        let (mut shelf, _) = shelf_without_favourite(&example_world("smoke"));
        for (now_s, items_off) in [(109.9, 1), (110.0, 0)] {
            shelf.put_back_overdue(now_s);
            assert_eq!(shelf.off_until_s.len(), items_off);
        }
    }

    #[test]
    fn only_an_item_that_is_off_the_shelf_and_has_been_gone_for_thirty_seconds_is_replaced() {
        let (mut shelf, favourite) = shelf_without_favourite(&example_world("smoke"));
        shelf.withdraw_gone(|_| 29.0);
        assert!(shelf.displays(favourite));
        shelf.withdraw_gone(|_| 30.0);
        assert!(!shelf.displays(favourite));
        assert_eq!(shelf.demand().count(), 9);
    }
}
