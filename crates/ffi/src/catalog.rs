//! The catalog, as a till reads and changes it.

use seamline_core::Scope;
use seamline_tickets::{self as tickets, Catalog, Currency, Money, Name, Seat, SeatState, TaxRate};

use crate::error::Result;
use crate::tickets::RawTill;

/// An item's entry in the catalog.
#[derive(uniffi::Record)]
pub struct Listing {
    pub scope: Scope,
    pub item: String,
    pub title: Option<String>,
    /// For one unit. With none, each sale gives its own.
    pub price: Option<i64>,
    /// Whether it lets its holder in at the gates. With none, each sale says.
    pub admits: Option<bool>,
    /// The days on which it admits. With none, each sale says.
    pub days: Vec<Name>,
    /// Whether it has no stock limit.
    pub unlimited: bool,
    /// Whether its sales have stopped.
    pub closed: bool,
    /// Whether it is lent to tills only for a sale, and never ahead of need.
    pub on_demand: bool,
    /// The percentage of tax that the price includes.
    #[uniffi(default = None)]
    pub tax_rate: Option<f64>,
    /// That of the price.
    #[uniffi(default = None)]
    pub currency: Option<Currency>,
}

/// Changes to a `Listing`. Fields that are left out stay as they are.
#[derive(uniffi::Record)]
pub struct ListingChange {
    #[uniffi(default = None)]
    pub title: Option<String>,
    #[uniffi(default = None)]
    pub price: Option<i64>,
    #[uniffi(default = None)]
    pub admits: Option<bool>,
    #[uniffi(default = None)]
    pub days: Option<Vec<Name>>,
    #[uniffi(default = None)]
    pub unlimited: Option<bool>,
    #[uniffi(default = None)]
    pub closed: Option<bool>,
    #[uniffi(default = None)]
    pub on_demand: Option<bool>,
    #[uniffi(default = None)]
    pub tax_rate: Option<f64>,
    #[uniffi(default = None)]
    pub currency: Option<Currency>,
}

/// One seat of a map.
#[uniffi::remote(Record)]
pub struct Seat {
    pub label: String,
    pub state: SeatState,
}

/// Whether a seat can be had, as far as servers have heard.
#[uniffi::remote(Enum)]
pub enum SeatState {
    Free,
    /// A till has it, to sell offline or for a reservation.
    Held,
    /// It is sold, withdrawn, or frozen by a restore.
    Taken,
}

#[uniffi::export(async_runtime = "tokio")]
impl RawTill {
    /// One scope's listings, or those of the home and the root.
    async fn catalog(&self, scope: Option<Scope>) -> Result<Vec<Listing>> {
        let own = Vec::from_iter(Catalog::shapes(self.device.device()?).into_iter().map(|shape| shape.scope));
        let mut all = Vec::new();
        for scope in scope.map_or(own, |scope| vec![scope]) {
            let listings = self.till.get()?.catalog().listings(scope).await?;
            all.extend(listings.into_iter().map(|(item, listing)| Listing::new(scope, item, listing)));
        }
        Ok(all)
    }

    async fn set_item(&self, scope: Scope, item: String, change: ListingChange) -> Result<()> {
        let ListingChange { title, price, admits, days, unlimited, closed, on_demand, tax_rate, currency } =
            change;
        let (price, tax_rate) = (price.map(Money), crate::payments::tax_rate(tax_rate)?);
        let change =
            tickets::Listing { title, price, admits, days, unlimited, closed, on_demand, tax_rate, currency };
        Ok(self.till.get()?.catalog().set(scope, &item, change).await.map(drop)?)
    }

    async fn delete_item(&self, scope: Scope, item: String) -> Result<()> {
        Ok(self.till.get()?.catalog().delete(scope, &item).await.map(drop)?)
    }

    async fn seat_map(&self, scope: Scope, item: String) -> Result<Vec<Vec<Seat>>> {
        Ok(self.till.get()?.catalog().seat_map(scope, &item).await?)
    }
}

impl Listing {
    fn new(scope: Scope, item: String, listing: tickets::Listing) -> Self {
        Self {
            scope,
            item,
            title: listing.title,
            price: listing.price.map(|price| price.0),
            admits: listing.admits,
            days: listing.days.unwrap_or_default(),
            unlimited: listing.unlimited == Some(true),
            closed: listing.closed == Some(true),
            on_demand: listing.on_demand == Some(true),
            tax_rate: listing.tax_rate.map(TaxRate::percent),
            currency: listing.currency,
        }
    }
}
