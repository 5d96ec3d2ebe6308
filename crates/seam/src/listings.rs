//! What routers need to know of the root's items. It is all settled when an item is created, so it is read only once.

use std::sync::Arc;

use foldhash::HashMap;
use seamline_cluster::Current;
use seamline_core::Scope;
use seamline_core::rights::{Head, Item};
use seamline_escrow::{Booked, decided_value};
use seamline_store::disk::Result;

/// Past this many, they are all read again. They take about 15 MB.
const LISTINGS_MAX: usize = 100_000;

pub(super) struct Listing {
    /// The stock scope that keeps the item, if one does.
    pub keeper: Option<Scope>,
    pub is_counted: bool,
    /// The sites that were dealt a slice as it was created.
    pub first_sites: Arc<[Scope]>,
}

#[derive(Default)]
pub(super) struct Listings {
    by_item: HashMap<String, Listing>,
    /// Nearly every item was dealt to the same sites, so listings share the list.
    usual_sites: Arc<[Scope]>,
}

impl Listings {
    /// None if this server's cut has no such item.
    pub fn get(&mut self, item: &str, current: &Current) -> Result<Option<&Listing>> {
        let root = current.topology.root;
        if !self.by_item.contains_key(item) && current.state.hosts(root) {
            let row = current.state.row(root, &Item::key(item))?;
            if let Some(head) = decided_value(&row).and_then(Head::decode) {
                self.insert(item, head.outline);
            }
        }
        Ok(self.by_item.get(item))
    }

    fn insert(&mut self, item: &str, Item { keeper, seated, deal, .. }: Item) {
        if self.by_item.len() >= LISTINGS_MAX {
            self.by_item.clear();
        }
        let mut first_sites = deal.first.sites;
        if first_sites == self.usual_sites {
            first_sites = self.usual_sites.clone();
        } else if !first_sites.is_empty() {
            self.usual_sites = first_sites.clone();
        }
        self.by_item.insert(item.to_owned(), Listing { keeper, is_counted: !seated, first_sites });
    }
}
