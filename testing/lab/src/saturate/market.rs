//! What is sold. Both stores get their sales from here, so they see the same fields and the same skew.
//!
//! It has the shape of a workload's world: tills work in stalls, a stall's shelf is drawn by popularity, and one
//! line in ten is for anything that the site sells. Stock is ample, so no sale is refused.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Result, ensure};
use rand::distr::weighted::WeightedIndex;
use rand::distr::{Alphanumeric, Distribution, SampleString};
use rand::seq::index::sample_weighted;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use seamline_core::Scope;
use seamline_device::Need;
use seamline_tickets::{Customer, Money, Name, Offer, Sale, SaleName};

use super::Options;
use crate::world::{customer, zipf_weight};

/// How many units there are of each item.
pub const STOCK: u64 = 1_000_000_000;

const TILLS_PER_STALL: usize = 8;
const SHELF_ITEMS: usize = 50;
const SHELF_SHARE: f64 = 0.9;
const BASKET_LINES_MAX: usize = 2;
/// One item in so many belongs to the root, and is sold at every site.
const SHARED_ONE_IN: usize = 20;

/// The sites that this run loads, and their tills.
pub struct Market {
    pub sites: Vec<Scope>,
    /// Their part of all the cluster's sites.
    pub share: f64,
    pub counters: Vec<Counter>,
    catalog: Arc<Catalog>,
    /// Keeps this run's sales apart from any that the cluster already has.
    run: String,
}

/// The scope and the name of the item that has a rank at a site.
type Naming = Box<dyn Fn(Scope, usize) -> (Scope, String) + Send + Sync>;

/// Every site sells as many items, ranked by popularity.
struct Catalog {
    item: Naming,
    items: usize,
    popularity: WeightedIndex<f64>,
}

/// Where one till stands, and what its customers ask for.
#[derive(Clone)]
pub struct Counter {
    pub site: Scope,
    stall: Name,
    /// The rank of each item on the shelf, and how to draw one.
    shelf: Arc<(Vec<usize>, WeightedIndex<f64>)>,
    catalog: Arc<Catalog>,
}

impl Market {
    pub fn new(options: &Options, root: Scope, all_sites: &[Scope]) -> Result<Self> {
        let is_ours = |index: &usize| options.share.is_none_or(|share| share.has(*index));
        let sites: Vec<_> = (0..all_sites.len()).filter(is_ours).map(|index| all_sites[index]).collect();
        ensure!(!sites.is_empty(), "there is no site to load: the cluster has {}", all_sites.len());
        let tills_per_site = (options.clients / all_sites.len()).max(1);
        let share = sites.len() as f64 / all_sites.len() as f64;
        let item = move |site, rank| {
            let is_shared = rank % SHARED_ONE_IN == SHARED_ONE_IN - 1;
            (if is_shared { root } else { site }, format!("ware-{rank}"))
        };
        let catalog = (options.items, options.item_skew);
        Ok(Self { share, ..Self::selling(sites, tills_per_site, catalog, Box::new(item), options.seed)? })
    }

    /// A market in which each site sells so many items, whose popularity has a Zipf exponent.
    pub fn selling(
        sites: Vec<Scope>,
        tills_per_site: usize,
        (items, skew): (usize, f64),
        item: Naming,
        seed: u64,
    ) -> Result<Self> {
        let weight = |rank| zipf_weight(rank, skew);
        let popularity = WeightedIndex::new((0..items).map(weight))?;
        let catalog = Arc::new(Catalog { item, items, popularity });
        let (mut random, mut counters) = (ChaCha8Rng::seed_from_u64(seed), Vec::new());
        for &site in &sites {
            for first in (0..tills_per_site).step_by(TILLS_PER_STALL) {
                let ranks = sample_weighted(&mut random, items, weight, SHELF_ITEMS.min(items))?.into_vec();
                let draw = WeightedIndex::new(ranks.iter().copied().map(weight))?;
                let stall = format!("stall{}", first / TILLS_PER_STALL).parse()?;
                let counter =
                    Counter { site, stall, shelf: Arc::new((ranks, draw)), catalog: catalog.clone() };
                counters.extend(vec![counter; TILLS_PER_STALL.min(tills_per_site - first)]);
            }
        }
        Ok(Self {
            sites,
            share: 1.0,
            counters,
            catalog,
            run: Alphanumeric.sample_string(&mut rand::rng(), 5),
        })
    }

    /// Every item, once.
    pub fn items(&self) -> BTreeSet<(Scope, String)> {
        let of_site = |&site| (0..self.catalog.items).map(move |rank| (self.catalog.item)(site, rank));
        self.sites.iter().flat_map(of_site).collect()
    }

    /// Each step is a trading day of its own, so that it has its own gate list.
    pub fn day(&self, step: usize) -> Name {
        format!("{}-{step}", self.run).parse().expect("letters, digits and '-' make a name")
    }
}

impl Counter {
    /// A seller's `number`th sale of a day. A past sale has all of its customer's details.
    pub fn sale(&self, day: &Name, seller: usize, number: u64, is_past: bool) -> Sale {
        let mut random = rand::rng();
        let lines = random.random_range(1..=BASKET_LINES_MAX);
        let offers: Vec<_> = (0..lines).map(|_| self.offer(&mut random)).collect();
        let id = format!("{seller}-{number}").parse().expect("digits and '-' make a name");
        let name = SaleName { site: self.site, day: day.clone(), stall: self.stall.clone(), id };
        let fields = customer(is_past, &mut random).into_iter();
        let customer: Customer = fields.map(|(field, value)| (field.to_owned(), value)).collect();
        Sale { customer, ..Sale::new(name, offers) }
    }

    fn offer(&self, random: &mut impl Rng) -> Offer {
        let (ranks, draw) = &*self.shelf;
        let is_on_shelf = random.random_bool(SHELF_SHARE);
        let rank =
            if is_on_shelf { ranks[draw.sample(random)] } else { self.catalog.popularity.sample(random) };
        let (scope, item) = (self.catalog.item)(self.site, rank);
        Offer::pass(Need::count(scope, item, 1), Money(500 + 250 * (rank % 37) as i64))
    }
}
