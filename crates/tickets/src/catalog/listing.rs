//! What a catalog says of one item, and what that makes of a till's offer.
//!
//! Each field is a register of its own, as JSON. So a new price and a closing that do not see each other both stand.

use std::collections::{BTreeMap, BTreeSet};

use seamline_core::codec::json_only;
use seamline_core::rights::{CATALOG_PREFIX, catalog_prefix_of};
use seamline_device::Entry;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use crate::sale::DAYS_MAX;
use crate::{Currency, Error, Money, Name, Offer, PaymentError, TaxRate};

pub(crate) const TITLE_BYTES_MAX: usize = 256;

/// An item's entry in the catalog, or a change to it. A field that was never set is left to each sale.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Listing {
    /// What customers call it.
    pub title: Option<String>,
    /// For one unit. Only an item with no stock limit can have a negative one, as a deposit that is paid back does.
    pub price: Option<Money>,
    /// Whether it lets its holder in at the gates.
    pub admits: Option<bool>,
    /// The days on which it admits. An empty list leaves those to each sale.
    pub days: Option<Vec<Name>>,
    /// Whether it has no stock limit. An item with a title or a price has a limit unless this says otherwise.
    pub unlimited: Option<bool>,
    /// Whether its sales have stopped. A till that has not heard so still sells what it holds.
    pub closed: Option<bool>,
    /// Whether it is lent to tills only for a sale, so that none is stranded and none sells offline.
    pub on_demand: Option<bool>,
    /// The rate of the tax that the price includes.
    #[serde(default, with = "json_only")]
    pub tax_rate: Option<TaxRate>,
    /// That of the price. An item that has none takes its scope's with its next price.
    #[serde(default, with = "json_only")]
    pub currency: Option<Currency>,
}

/// What pricing a line must know of its sale.
pub(crate) struct Quote {
    /// If there is none, the first listed price that has one gives it.
    pub currency: Option<Currency>,
    /// Whether the whole order has one.
    pub has_discount: bool,
}

impl Listing {
    /// The listings in some rows of one scope's catalog, by item. A field that makes no sense is left out.
    pub fn read_all(entries: &[Entry]) -> BTreeMap<String, Self> {
        let mut listings = BTreeMap::<String, Self>::new();
        for entry in entries {
            let place = entry.key.strip_prefix(CATALOG_PREFIX).and_then(|rest| rest.split_once(' '));
            if let Some((item, field)) = place
                && let Ok(Some(value)) = entry.json::<Value>()
                && let Ok(part) = serde_json::from_value::<Self>(Value::from_iter([(field, value)]))
                && part != Self::default()
            {
                listings.entry(item.to_owned()).or_default().take_in(part);
            }
        }
        listings
    }

    /// Fails if no sale could be made on these terms.
    pub fn check(&self) -> Result<(), Error> {
        let days = self.days.as_deref().unwrap_or_default();
        let price = self.price.unwrap_or_default();
        let admits = self.admits.unwrap_or(!days.is_empty());
        if self.title.as_ref().is_some_and(|title| title.len() > TITLE_BYTES_MAX) {
            Err(Error::TitleTooLong)
        } else if days.len() > DAYS_MAX {
            Err(Error::TooManyDays)
        } else if !price.is_a_line_cost() || (price.0 < 0 && (admits || self.unlimited != Some(true))) {
            Err(Error::Price)
        } else {
            Ok(())
        }
    }

    /// None if it does not say.
    pub(super) fn is_unlimited(&self) -> Option<bool> {
        self.unlimited.or((self.title.is_some() || self.price.is_some()).then_some(false))
    }

    /// Replaces the fields that a change has.
    pub(super) fn take_in(&mut self, change: Self) {
        let Self { title, price, admits, days, unlimited, closed, on_demand, tax_rate, currency } = change;
        self.title = title.or(self.title.take());
        self.price = price.or(self.price);
        self.admits = admits.or(self.admits);
        self.days = days.or(self.days.take());
        self.unlimited = unlimited.or(self.unlimited);
        self.closed = closed.or(self.closed);
        self.on_demand = on_demand.or(self.on_demand);
        self.tax_rate = tax_rate.or(self.tax_rate);
        self.currency = currency.or(self.currency);
    }

    /// The key and the value of each field that is set.
    pub(super) fn rows(&self, item: &str) -> BTreeMap<String, Value> {
        let fields: Map<String, Value> =
            serde_json::to_value(self).and_then(serde_json::from_value).expect("a listing is a JSON object");
        let set = fields.into_iter().filter(|(_, value)| !value.is_null());
        set.map(|(field, value)| (catalog_prefix_of(item) + &field, value)).collect()
    }

    /// Fills in what an offer leaves out, and fails if the offer says otherwise. `role_has` looks in the role's `sell`.
    pub(crate) fn complete(
        &self,
        offer: &mut Offer,
        quote: &mut Quote,
        role_has: impl Fn(&str) -> Result<bool, Error>,
    ) -> Result<(), Error> {
        let item = &offer.need.item;
        let unlimited = self.is_unlimited();
        let days = self.days.as_deref().unwrap_or_default();
        let admits = self.admits.or((!days.is_empty()).then_some(true));
        let has_other_days = BTreeSet::from_iter(days) != BTreeSet::from_iter(&offer.days);
        let conflicts = [
            ("unlimited", offer.is_unlimited && unlimited == Some(false)),
            ("admits", offer.admits.zip(admits).is_some_and(|(said, listed)| said != listed)),
            ("days", has_other_days && !days.is_empty() && !offer.days.is_empty()),
        ];
        if let Some((field, _)) = conflicts.into_iter().find(|(_, is_conflict)| *is_conflict) {
            return Err(Error::NotAsListed { item: item.clone(), field });
        }
        self.price_offer(offer, quote, role_has)?;
        offer.admits = offer.admits.or(admits);
        offer.is_unlimited |= unlimited == Some(true);
        if !days.is_empty() {
            offer.days = days.to_vec();
        }
        Ok(())
    }

    /// Gives an offer its price and its tax rate, and holds any that it has, and any discount, to the role.
    fn price_offer(
        &self,
        offer: &mut Offer,
        quote: &mut Quote,
        role_has: impl Fn(&str) -> Result<bool, Error>,
    ) -> Result<(), Error> {
        let (item, scope) = (offer.need.item.clone(), offer.need.scope);
        let currency = self.price.and(self.currency);
        quote.currency = quote.currency.or(currency);
        let foreign = currency.zip(quote.currency).filter(|(listed, sale)| listed != sale);
        let price = match (offer.price, foreign) {
            (None, Some((listed, sale))) => {
                return Err(PaymentError::OtherCurrency { item, listed, sale }.into());
            }
            (price, _) => price.or(self.price).ok_or_else(|| Error::NoPrice(item.clone()))?,
        };
        if foreign.is_some() || self.price.map_or(price.0 < 0, |listed| listed != price) {
            let entry = format!("{}/{item}", if price.0 < 0 { "$pay-out" } else { "$any-price" });
            if !role_has(&entry)? {
                return Err(Error::MayNotCharge { item, price, scope, entry });
            }
        }
        let is_lowered = self.price > Some(Money(0)) && (quote.has_discount || offer.discount.0 != 0);
        let has_other_rate = offer.tax_rate.zip(self.tax_rate).is_some_and(|(said, listed)| said != listed);
        if (is_lowered || has_other_rate) && !role_has(&format!("$any-price/{item}"))? {
            return Err(PaymentError::MayNotDiscount { item, scope }.into());
        }
        offer.price = Some(price);
        offer.tax_rate = offer.tax_rate.or(self.tax_rate);
        Ok(())
    }
}
