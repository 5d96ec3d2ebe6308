//! The world of a run: who is where, what is for sale, and when each device acts.
//!
//! All of it follows from the workload and its seed, with no clock and no I/O, so every host of a run
//! derives the same world without being told.

mod aim;
mod catalog;
mod fleet;
mod name;
mod preload;
mod schedule;
mod shelf;
mod sold;
mod tally;

use std::sync::Arc;

use rand::seq::SliceRandom;

use crate::random::{Stream, seeded};
use crate::workload::Workload;
pub use aim::ServerLoad;
pub use catalog::{Catalog, ItemIndex, Line, Listing, Owner, Section};
pub use fleet::{
    Device, DeviceIndex, Fleet, HostCounts, Job, Node, ROOT, ServerIndex, SiteIndex, TILLS_PER_STALL,
};
pub use name::{ActionId, COUNTER_PREFIX, TODAY};
pub use preload::{customer, past_sales, past_sales_by_item};
pub use schedule::{Kind, Schedule};
pub use shelf::{Basket, Shelf};
pub use sold::SoldUnits;
pub use tally::{Movements, ReturnedUnit, Tally};

const NAMES_SHOWN_MAX: usize = 3;

/// Everything that is settled before any process starts.
pub struct World {
    /// What it was made from.
    pub workload: Workload,
    /// The sites, servers and devices.
    pub fleet: Arc<Fleet>,
    /// The items, the flash sales' seats included.
    pub catalog: Catalog,
    /// The sites that take part in each flash sale.
    pub flash_sites: Vec<Vec<SiteIndex>>,
}

/// The weight of a rank, counted from 0, under Zipf's law.
pub(crate) fn zipf_weight(rank: usize, exponent: f64) -> f64 {
    (rank as f64 + 1.0).powf(-exponent).max(f64::MIN_POSITIVE)
}

impl World {
    /// How much trade a till stocks up for. It is the same in every workload: a till cannot know what is coming.
    pub const PREPARE_HOURS: f64 = 0.05;

    /// The world of a workload that is spread over so many hosts.
    pub fn new(workload: Workload, hosts: impl Into<HostCounts>) -> anyhow::Result<Self> {
        let fleet = Arc::new(Fleet::new(&workload, hosts));
        let flash_sites: Vec<_> = (workload.flashes.iter().enumerate())
            .map(|(index, flash)| {
                let mut sites: Vec<_> = fleet.site_indices().collect();
                if flash.gateways == 0 {
                    sites.shuffle(&mut seeded(workload.seed, Stream::FlashSites, index));
                    // A site that is offline could not take part, so it is the last to be asked.
                    sites.sort_by_key(|&site| fleet[site].has_backlog);
                }
                sites.truncate(flash.sites);
                sites
            })
            .collect();
        let catalog = Catalog::new(&workload, &flash_sites)?;
        Ok(Self { workload, fleet, catalog, flash_sites })
    }

    /// The mean rate at which a till is asked for units.
    pub fn lines_per_s(&self, till: DeviceIndex) -> f64 {
        let (mix, [fewest, most]) = (self.workload.traffic.mix, self.workload.traffic.basket);
        let lines_per_action =
            (mix.sale * (fewest + most) as f64 / 2.0 + mix.upgrade) / (mix.total() - mix.scan);
        self.fleet[till].actions_per_s * lines_per_action
    }

    /// Some processes, in a few words.
    pub fn describe(&self, nodes: &[Node]) -> String {
        let names: Vec<_> =
            nodes.iter().take(NAMES_SHOWN_MAX).map(|&node| self.fleet.name_of(node)).collect();
        match nodes.len() - names.len() {
            0 => names.join(", "),
            more => format!("{} and {more} more", names.join(", ")),
        }
    }

    /// The scope whose seam owns an owner's items.
    pub fn scope_of(&self, owner: Owner) -> &str {
        match owner {
            Owner::Tour => ROOT,
            Owner::Site(site) => &self.fleet[site].name,
        }
    }
}

#[cfg(test)]
pub(crate) fn example_world(name: &str) -> World {
    World::new(crate::workload::example(name), 1).unwrap()
}
