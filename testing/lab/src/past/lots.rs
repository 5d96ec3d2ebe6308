//! Which site sold what, and which seam lent it the units.

use anyhow::{Context, Result};
use seamline_core::rights::{Head, Item};
use seamline_core::{Scope, codec};
use seamline_escrow::decided_value;

use super::Past;
use super::history::History;
use crate::world::{ItemIndex, Line, Owner, SiteIndex, past_sales_by_item};

/// Some units of an item, each of which goes to one customer.
#[derive(Clone, Copy)]
pub(super) struct Lot {
    pub item: ItemIndex,
    pub units: u64,
    pub lender: Scope,
}

/// All that one site sold.
#[derive(Clone, Default)]
pub(super) struct Lots {
    /// Its own items, and its slices of the tour's.
    pub near: Vec<Lot>,
    /// What the keepers of the tour's items lent.
    pub far: Vec<Lot>,
}

impl Lots {
    /// In the order of the sites. An item of the tour sells from one site's slice after another, and then from its keeper.
    pub fn of_all_sites(past: &Past, listings: &History) -> Result<Vec<Self>> {
        let (world, root) = (past.world, past.topology.root);
        let count = world.fleet.sites.len();
        let mut sites = vec![Self::default(); count];
        let near =
            |site, item, units| Lot { item, units, lender: past.scope_of(Owner::Site(SiteIndex(site))) };
        for (item, mut units) in past_sales_by_item(world) {
            if let Owner::Site(SiteIndex(site)) = world.catalog[item].owner {
                sites[site].near.push(near(site, item, units));
                continue;
            }
            let row = listings.state.row(root, &Item::key(&world.catalog.listing(Line::Item(item)).item))?;
            let listing =
                codec::decode::<Head>(decided_value(&row).context("an item is not listed")?)?.outline;
            let first = item.0 as usize % count;
            for site in (first..count).chain(0..first) {
                let sliced = units.min(listing.deal.first.units_each);
                sites[site].near.extend((sliced > 0).then(|| near(site, item, sliced)));
                units -= sliced;
            }
            sites[first].far.extend((units > 0).then(|| Lot {
                item,
                units,
                lender: listing.keeper.unwrap_or(root),
            }));
        }
        Ok(sites)
    }
}
