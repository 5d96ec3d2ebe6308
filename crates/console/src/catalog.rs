//! The catalog, and a search for an item in every scope.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{StreamExt, stream};
use seamline_core::Scope;
use seamline_core::protocol::Read;
use seamline_core::rights::{CATALOG_PREFIX, ITEM_PREFIX, catalog_prefix_of};
use seamline_core::spelling::composed;
use seamline_server::{Inquiry, Search, Sieve};
use seamline_stock_report::RowSource;
use seamline_tickets::Listing;
use serde::Serialize;

use crate::{Console, Error, ItemFilter};

const NAMED_PER_SCOPE_MAX: usize = 5;
const SCOPES_AT_ONCE: usize = 8;

/// Some figures about items, with those items' listings.
#[derive(Serialize)]
pub(crate) struct WithListings<Figures> {
    #[serde(flatten)]
    pub figures: Figures,
    pub listings: BTreeMap<String, Listing>,
}

#[derive(Default, Serialize)]
pub(crate) struct Whereabouts {
    /// The first few matching items of each scope that has any.
    found: BTreeMap<Scope, Vec<String>>,
    unserved: Vec<Scope>,
}

impl Console {
    pub(crate) async fn listings(
        &self,
        scope: Scope,
        items: Vec<&str>,
    ) -> Result<BTreeMap<String, Listing>, Error> {
        let prefixes = items.into_iter().map(catalog_prefix_of).collect();
        Ok(Listing::read_all(&self.read_all(Read { scope, keys: Vec::new(), prefixes, after: None }).await?))
    }

    /// Adds the items that only the catalog finds to the `names` that a `search` of the stock has found, and sorts them.
    /// Of the items whose names start with `start`, it looks for those whose [listings resemble](Sieve::ListingResembles) `text`.
    pub(crate) async fn with_listed_names(
        &self,
        mut names: Vec<String>,
        search: &Search,
        (start, text): (&str, &str),
        is_wanted: impl Fn(&str) -> bool,
    ) -> Result<Vec<String>, Error> {
        let past = |item: &str| format!("{}{}", catalog_prefix_of(item), char::MAX);
        let count = search.rows_max;
        // No later name would be on the page.
        let end = names.get(count.saturating_sub(1)).map(|last| past(last));
        let mut search = Search {
            prefix: format!("{CATALOG_PREFIX}{start}"),
            after: search.after.as_deref().and_then(|key| key.strip_prefix(ITEM_PREFIX)).map(past),
            sieve: Sieve::ListingResembles(text.to_owned()),
            ..search.clone()
        };
        let mut listed = BTreeSet::new();
        while listed.len() < count {
            let page = match self.page(search.scope, Inquiry::Search(search.clone())).await {
                // A recovery hides the catalog, and not the stock.
                Err(Error::Recovering) => break,
                page => page?,
            };
            let places = page.rows.iter().filter_map(|it| it.0.strip_prefix(CATALOG_PREFIX)?.split_once(' '));
            listed.extend(places.filter(|(item, _)| is_wanted(item)).map(|(item, _)| item.to_owned()));
            search.after = page.stopped_at.filter(|last| end.as_ref().is_none_or(|end| last < end));
            if search.after.is_none() {
                break;
            }
        }
        names.iter().for_each(|name| _ = listed.remove(&*composed(name)));
        names.extend(listed);
        names.sort();
        names.truncate(count);
        Ok(names)
    }

    /// Those of some items that the catalog gives no stock limit.
    pub(crate) async fn unlimited(&self, scope: Scope, items: Vec<&str>) -> Result<Vec<String>, Error> {
        if items.is_empty() {
            return Ok(Vec::new());
        }
        let listings = self.listings(scope, items).await?.into_iter();
        Ok(listings.filter(|(_, listing)| listing.unlimited == Some(true)).map(|(item, _)| item).collect())
    }

    pub(crate) async fn whereabouts(self: &Arc<Self>, search: &str) -> Result<Whereabouts, Error> {
        let scopes = Vec::from_iter(self.roll_call().await?.scopes());
        let look_in = |scope| async move {
            let filter = ItemFilter { scope, search: search.to_owned(), after: None, partial: true };
            (scope, self.items(&filter).await)
        };
        let mut answers = stream::iter(scopes).map(look_in).buffered(SCOPES_AT_ONCE);
        let mut whereabouts = Whereabouts::default();
        while let Some((scope, page)) = answers.next().await {
            match page {
                Ok(page) if page.items.is_empty() => {}
                Ok(page) => {
                    let names = page.items.into_iter().take(NAMED_PER_SCOPE_MAX).map(|row| row.item);
                    whereabouts.found.insert(scope, names.collect());
                }
                Err(Error::Recovering) => return Err(Error::Recovering),
                Err(_) => whereabouts.unserved.push(scope),
            }
        }
        Ok(whereabouts)
    }
}
