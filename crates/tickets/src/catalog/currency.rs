//! A scope's currency: the one that its tills sell in, and that its prices are in unless they say otherwise.
//!
//! Each price keeps a currency of its own, in its listing. So a till of another site can tell what a price means, and a site
//! that changes its currency has its old prices refused, and not taken for new ones.
//!
//! The root has a row for each currency, which is written with the first price or scope that names it. A sale can name no other.

use std::collections::{BTreeMap, BTreeSet};

use seamline_core::Scope;
use seamline_core::rights::{CURRENCIES_PREFIX, is_currency_key};
use seamline_device::{Commit, Error as DeviceError, Transaction, View};

use super::{Catalog, Listing, Quote};
use crate::payments::check_format;
use crate::{Currency, Error, Money, PaymentError, SaleName};

/// Tills watch it with the listings. It has no space, so it is no field of any item.
const CURRENCY_KEY: &str = "catalog/$currency";

impl Catalog {
    /// A scope's currency, if it has one. Those of the home and the root need a server only until they have first arrived.
    pub async fn currency(&self, scope: Scope) -> Result<Option<Currency>, Error> {
        self.arrival().await;
        let held =
            |view: &View<'_>| view.holds(scope, CURRENCY_KEY).then(|| held_currency(view, scope)).transpose();
        match self.device.read_latest(held).await? {
            Some(currency) => Ok(currency),
            None => self.fetch_currency(scope).await,
        }
    }

    /// Sets a scope's currency. Prices that had none take the scope's earlier one, or else this. Nothing is converted.
    ///
    /// It needs a server, and a role that writes `catalog/`. For a currency that is new to the cluster, that includes the root's.
    pub async fn set_currency(&self, scope: Scope, currency: Currency) -> Result<Commit, Error> {
        self.set_currency_with(scope, currency, |_| Ok(())).await
    }

    /// Like [`Self::set_currency`], with the app's own edits in the last group.
    pub async fn set_currency_with(
        &self,
        scope: Scope,
        currency: Currency,
        also: impl FnOnce(&mut Transaction<'_>) -> Result<(), DeviceError>,
    ) -> Result<Commit, Error> {
        self.catch_up().await;
        let of_prices = self.fetch_currency(scope).await?.or(Some(currency));
        check_format(&self.device)?;
        self.device.rehearse(|transaction| transaction.put_json(scope, CURRENCY_KEY, &currency))?;
        let mut unsaid = self.fetch_listings(scope).await?;
        unsaid.retain(|_, listing| listing.price.is_some() && listing.currency.is_none());
        unsaid.values_mut().for_each(|it| *it = Listing { currency: of_prices, ..Listing::default() });
        let add = self.currencies_to_add([currency].into()).await?;
        self.set_all(scope, &unsaid).await?;
        let also = |transaction: &mut Transaction<'_>| add(transaction).and_then(|()| also(transaction));
        self.write(scope, [(CURRENCY_KEY.to_owned(), currency.as_str().into())].into(), also).await
    }

    /// Begins to price a sale or an upgrade, which is in the home's currency unless it has one.
    pub(crate) async fn quote(&self, currency: Option<Currency>, discount: Money) -> Result<Quote, Error> {
        self.arrival().await;
        let home = self.device.home();
        let currency = currency.or(self.device.peek(|view| held_currency(view, home))?);
        Ok(Quote { currency, has_discount: discount.0 != 0 })
    }

    /// Fails unless the device has heard that the cluster has a currency.
    pub(crate) fn check_currency(&self, currency: Currency) -> Result<(), Error> {
        let (root, key) = (self.device.root(), key_of(currency));
        let is_known = self.device.peek(|view| {
            let is_listed = view.holds(root, &key)
                && view.entry(root, &key)?.is_some_and(|it| !it.row.versions.is_empty());
            Ok::<_, DeviceError>(is_listed || held_currency(view, self.device.home())? == Some(currency))
        })?;
        if is_known { Ok(()) } else { Err(PaymentError::UnknownCurrency(currency).into()) }
    }

    /// Fails if an order has no currency, and its upgrade may be in other money than it. The payment would name none either.
    pub(crate) fn check_upgrade(
        &self,
        sale: &SaleName,
        of_order: Option<Currency>,
        quote: &Quote,
    ) -> Result<(), Error> {
        let is_own_money = quote.currency.is_none() && sale.site == self.device.home();
        if of_order.is_some() || is_own_money || self.has_no_currency_but(quote.currency)? {
            return Ok(());
        }
        Err(PaymentError::OrderHasNoCurrency(sale.clone()).into())
    }

    /// Whether the device knows that the cluster has no currency but one that it has met.
    fn has_no_currency_but(&self, currency: Option<Currency>) -> Result<bool, Error> {
        let root = self.device.root();
        let listed = self.device.peek(|view| {
            view.holds(root, CURRENCIES_PREFIX).then(|| view.scan(root, CURRENCIES_PREFIX)).transpose()
        })?;
        let Some(listed) = listed else { return Ok(currency.is_none()) };
        let listed = listed.into_iter().filter(|it| is_currency_key(&it.key) && !it.row.versions.is_empty());
        Ok(BTreeSet::from_iter(listed.map(|it| it.key).chain(currency.map(key_of))).len() < 2)
    }

    /// The edits that list those of some currencies which the root lacks. They belong in each group that may be the first to name one.
    pub(super) async fn currencies_to_add(
        &self,
        currencies: BTreeSet<Currency>,
    ) -> Result<impl Fn(&mut Transaction<'_>) -> Result<(), DeviceError> + use<>, Error> {
        let (root, mut keys) = (self.device.root(), BTreeSet::from_iter(currencies.into_iter().map(key_of)));
        if !keys.is_empty() {
            let listed = self.device.fetch(root, &[], &[CURRENCIES_PREFIX]).await?.entries;
            for entry in listed.iter().filter(|entry| !entry.row.versions.is_empty()) {
                keys.remove(&entry.key);
            }
        }
        let add = move |transaction: &mut Transaction<'_>| {
            keys.iter().try_for_each(|key| transaction.put(root, key, "true"))
        };
        self.device.rehearse(&add)?;
        Ok(add)
    }

    /// Gives its currency to each new price that names none.
    pub(super) async fn name_currencies(
        &self,
        scope: Scope,
        changes: &mut BTreeMap<String, Listing>,
    ) -> Result<(), Error> {
        let is_unsaid = |change: &Listing| change.price.is_some() && change.currency.is_none();
        if !changes.values().any(is_unsaid) {
            return Ok(());
        }
        let Some(currency) = self.fetch_currency(scope).await? else { return Ok(()) };
        let listed = self.fetch(scope, changes.keys()).await?;
        for (item, change) in changes.iter_mut().filter(|(_, change)| is_unsaid(change)) {
            let listing = listed.get(&*seamline_core::spelling::composed(item)).cloned().unwrap_or_default();
            change.currency = listing.currency_of_next_price(item, Some(currency))?;
        }
        Ok(())
    }

    /// Like [`Self::currency`], but always from a server.
    pub async fn fetch_currency(&self, scope: Scope) -> Result<Option<Currency>, Error> {
        let entries = self.device.fetch(scope, &[CURRENCY_KEY], &[]).await?.entries;
        Ok(entries.first().and_then(|entry| entry.json().ok()?))
    }
}

impl Listing {
    /// The currency of a new price that names none. It fails if the listing's and the scope's differ, since either may be meant.
    pub fn currency_of_next_price(
        &self,
        item: &str,
        of_scope: Option<Currency>,
    ) -> Result<Option<Currency>, PaymentError> {
        match (self.currency, of_scope) {
            (Some(listed), Some(scope)) if listed != scope => {
                Err(PaymentError::WhichCurrency { item: item.to_owned(), listed, scope })
            }
            _ => Ok(self.currency.or(of_scope)),
        }
    }
}

fn key_of(currency: Currency) -> String {
    format!("{CURRENCIES_PREFIX}{currency}")
}

/// None if the scope has none, or the device has not heard of it.
pub(crate) fn held_currency(view: &View<'_>, scope: Scope) -> Result<Option<Currency>, DeviceError> {
    let entry = view.holds(scope, CURRENCY_KEY).then(|| view.entry(scope, CURRENCY_KEY)).transpose()?;
    Ok(entry.flatten().and_then(|entry| entry.json().ok()?))
}
