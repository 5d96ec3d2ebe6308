//! The catalog: reading it, changing it, and what a shop shows of it.

use seamline_device::Scope;
use seamline_tickets::{Catalog, Listing, Shelved};
use serde_json::{Value, json};

use super::{Commands, Reply};
use crate::request::{ItemName, SetItem};
use crate::show;

impl Commands {
    /// See [`Catalog::arrival`]. A dialogue waits for this first, so that no sale falls behind a later request.
    pub async fn catalog_arrival(&self) {
        self.till.catalog().arrival().await;
    }

    /// One scope's listings, or those of the home and the root.
    pub async fn catalog(&self, scope: Option<Scope>) -> Reply {
        let own = || Catalog::shapes(&self.device).into_iter().map(|shape| shape.scope).collect();
        let mut items = Vec::new();
        for scope in scope.map_or_else(own, |scope| vec![scope]) {
            let listings = self.till.catalog().listings(scope).await?;
            items.extend(listings.iter().map(|(item, listing)| shown(scope, item, listing)));
        }
        Ok(json!({ "items": items }))
    }

    pub async fn set_item(&self, SetItem { scope, item, price, change }: SetItem) -> Reply {
        let commit = self.till.catalog().set(self.scope(scope), &item, Listing { price, ..change }).await?;
        Ok(json!({ "group": show::group(commit.dot()) }))
    }

    pub async fn delete_item(&self, ItemName { scope, item }: ItemName) -> Reply {
        let commit = self.till.catalog().delete(self.scope(scope), &item).await?;
        Ok(json!({ "group": show::group(commit.dot()) }))
    }

    pub async fn items(&self, scope: Option<Scope>, after: Option<String>) -> Reply {
        let scope = self.scope(scope);
        let (items, next) = self.till.catalog().items(scope, after.as_deref()).await?;
        let item = |Shelved { item, listing, stock }| {
            let counts = stock.map(
                |it| json!({ "seated": it.seated, "stock": it.stock, "free": it.free, "held": it.held }),
            );
            show::merged(shown(scope, &item, &listing), counts.unwrap_or_default())
        };
        Ok(json!({ "items": show::list(items, item), "next": next }))
    }

    pub async fn seat_map(&self, ItemName { scope, item }: ItemName) -> Reply {
        Ok(json!({ "rows": self.till.catalog().seat_map(self.scope(scope), &item).await? }))
    }
}

fn shown(scope: Scope, item: &str, listing: &Listing) -> Value {
    let Listing { title, price, admits, days, unlimited, closed, on_demand } = listing;
    json!({
        "scope": scope, "item": item, "title": title, "price": price, "admits": admits,
        "days": days.as_deref().unwrap_or_default(), "unlimited": *unlimited == Some(true),
        "closed": *closed == Some(true), "on_demand": *on_demand == Some(true),
    })
}
