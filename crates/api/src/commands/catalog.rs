//! The catalog: reading it, changing it, and what a shop shows of it.

use seamline_device::{Dot, Error, Scope, StockChanges, Transaction};
use seamline_tickets::{Catalog, Listing, Shelved};
use serde_json::{Value, json};

use super::{Commands, Reply};
use crate::failure::Failure;
use crate::request::{ItemName, ItemPage, ItemQuery, SetItem, if_silent};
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

    /// `also` is given the answer, and adds edits to the change's group.
    pub async fn set_item(
        &self,
        SetItem { scope, item, price, tax_rate, change }: SetItem,
        also: impl FnOnce(&mut Transaction<'_>, Value) -> Result<(), Error>,
    ) -> Reply {
        let change = Listing { price, tax_rate, ..change };
        let commit =
            self.till.catalog().set_with(self.scope(scope), &item, change, with_answer(also)).await?;
        Ok(changed(commit.dot()))
    }

    pub async fn delete_item(&self, ItemName { scope, item }: ItemName) -> Reply {
        Ok(changed(self.till.catalog().delete(self.scope(scope), &item).await?.dot()))
    }

    /// See [`Catalog::delete_with`]. `also` is given the answer.
    pub async fn delete_item_with<F: Future<Output = Result<(), Failure>>>(
        &self,
        ItemName { scope, item }: ItemName,
        delete_stock: impl FnOnce(StockChanges) -> F,
        also: impl FnOnce(&mut Transaction<'_>, Value) -> Result<(), Error>,
    ) -> Reply {
        let catalog = self.till.catalog();
        Ok(changed(
            catalog.delete_with(self.scope(scope), &item, delete_stock, with_answer(also)).await?.dot(),
        ))
    }

    pub async fn items(&self, ItemPage { scope, after, partial }: ItemPage) -> Reply {
        let scope = self.scope(scope);
        let (items, next) =
            self.till.catalog().items_with(scope, after.as_deref(), if_silent(partial)).await?;
        let item = |Shelved { item, listing, stock }| {
            let counts = stock.map(|it| {
                let counts =
                    json!({ "seated": it.seated, "stock": it.stock, "free": it.free, "held": it.held });
                show::merged(counts, show::gaps(&it))
            });
            show::merged(shown(scope, &item, &listing), counts.unwrap_or_default())
        };
        Ok(json!({ "items": show::list(items, item), "next": next }))
    }

    pub async fn seat_map(&self, ItemQuery { scope, item, partial }: ItemQuery) -> Reply {
        let (rows, missing) =
            self.till.catalog().seat_map_with(self.scope(scope), &item, if_silent(partial)).await?;
        Ok(if missing.is_empty() {
            json!({ "rows": rows })
        } else {
            json!({ "rows": rows, "missing": missing })
        })
    }
}

pub(super) fn changed(group: Option<Dot>) -> Value {
    json!({ "group": show::group(group) })
}

pub(super) fn with_answer(
    also: impl FnOnce(&mut Transaction<'_>, Value) -> Result<(), Error>,
) -> impl FnOnce(&mut Transaction<'_>) -> Result<(), Error> {
    |transaction| also(transaction, changed(Some(transaction.dot())))
}

fn shown(scope: Scope, item: &str, listing: &Listing) -> Value {
    let Listing { title, price, admits, days, unlimited, closed, on_demand, tax_rate, currency } = listing;
    json!({
        "scope": scope, "item": item, "title": title, "price": price, "admits": admits,
        "days": days.as_deref().unwrap_or_default(), "unlimited": *unlimited == Some(true),
        "closed": *closed == Some(true), "on_demand": *on_demand == Some(true),
        "tax_rate": tax_rate, "currency": currency,
    })
}
