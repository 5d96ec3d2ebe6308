//! The catalog, and a search for an item in every scope.

use std::collections::BTreeMap;

use futures::{StreamExt, stream};
use seamline_core::Scope;
use seamline_core::protocol::Read;
use seamline_core::rights::catalog_prefix_of;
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

    pub(crate) async fn whereabouts(&self, search: &str) -> Result<Whereabouts, Error> {
        let scopes = Vec::from_iter(self.roll_call().await?.scopes());
        let look_in = |scope| async move {
            let filter = ItemFilter { scope, search: search.to_owned(), after: None };
            (scope, self.item_names(&filter, NAMED_PER_SCOPE_MAX).await)
        };
        let mut answers = stream::iter(scopes).map(look_in).buffered(SCOPES_AT_ONCE);
        let mut whereabouts = Whereabouts::default();
        while let Some((scope, names)) = answers.next().await {
            match names {
                Ok(names) if names.is_empty() => {}
                Ok(mut names) => {
                    names.truncate(NAMED_PER_SCOPE_MAX);
                    whereabouts.found.insert(scope, names);
                }
                Err(_) => whereabouts.unserved.push(scope),
            }
        }
        Ok(whereabouts)
    }
}
