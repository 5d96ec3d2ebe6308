//! What one till offers, and the baskets that its customers bring.

use std::collections::BTreeSet;

use rand::Rng;
use rand::seq::IndexedRandom;

use super::{Catalog, ItemIndex, SiteIndex, World};
use crate::random::{Stream, seeded};

const ASSORTMENT_SHARE: f64 = 0.9;
/// How often a draw is repeated to find an item that is still on offer. A small catalog can run out.
const DRAWS_MAX: usize = 200;

/// A till's assortment. It starts as its stall's, and changes as the till learns that items have sold out.
#[derive(Clone)]
pub struct Shelf {
    site: SiteIndex,
    assortment: Vec<(ItemIndex, f64)>,
    /// How many items it holds when full.
    size: usize,
    sold_out: BTreeSet<ItemIndex>,
}

impl Shelf {
    /// The assortment that all the tills of a stall begin with.
    pub fn of_stall(world: &World, site: SiteIndex, stall: usize) -> Self {
        let index = stall * world.fleet.sites.len() + site.0;
        let mut random = seeded(world.workload.seed, Stream::Assortment, index);
        let items = world.catalog.draw_different(site, world.workload.catalog.assortment, &mut random);
        let assortment: Vec<_> =
            items.into_iter().map(|item| (item, world.catalog.popularity(item))).collect();
        Self { site, size: assortment.len(), assortment, sold_out: BTreeSet::new() }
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
    pub fn basket(&self, lines: usize, catalog: &Catalog, random: &mut impl Rng) -> Vec<ItemIndex> {
        let mut basket = Vec::with_capacity(lines);
        for _ in 0..lines {
            let is_from_assortment = random.random_bool(ASSORTMENT_SHARE);
            let left = self.assortment.iter().filter(|(item, _)| !basket.contains(item));
            let left: Vec<_> = if is_from_assortment { left.collect() } else { Vec::new() };
            let item = match left.choose_weighted(random, |(_, popularity)| *popularity) {
                Ok((item, _)) => Some(*item),
                Err(_) => self.draw_on_offer(catalog, random, |item| !basket.contains(&item)),
            };
            basket.extend(item);
        }
        basket
    }

    /// Stops offering an item.
    pub fn withdraw(&mut self, item: ItemIndex) {
        self.sold_out.insert(item);
        self.assortment.retain(|&(displayed, _)| displayed != item);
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
        let lines = (0..10_000).flat_map(|_| shelf.basket(1, &world.catalog, &mut random));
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
        assert!((0..1000).all(|_| !shelf.basket(3, &world.catalog, &mut random).contains(&favourite)));
    }
}
