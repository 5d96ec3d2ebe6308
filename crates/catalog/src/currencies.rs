//! Giving each of a file's prices its currency, and so its amount.

use std::collections::BTreeMap;

use seamline_core::Scope;
use seamline_tickets::{Currency, Listing as Terms};

use crate::signs::Signs;
use crate::{Catalog, Error, Listing};

impl Catalog {
    /// The terms of each of a scope's items that has any. `listed` are those that the scope has now.
    pub(crate) fn terms_in<'a>(
        &'a self,
        scope: Scope,
        of_scope: Option<Currency>,
        listed: &BTreeMap<String, Terms>,
        signs: &mut Signs<'a>,
    ) -> Result<BTreeMap<String, Terms>, Error> {
        let (mut all, unlisted) = (BTreeMap::new(), Terms::default());
        for (item, listing) in self.items[&scope].iter().filter(|(_, it)| it.has_terms()) {
            let listed = listed.get(item).unwrap_or(&unlisted);
            let terms = listing.priced(item, listed, of_scope, self.options.decimals, signs);
            all.insert(item.clone(), terms.map_err(|reason| Error::Line { line: listing.line, reason })?);
        }
        Ok(all)
    }
}

impl Listing {
    fn priced<'a>(
        &'a self,
        item: &str,
        listed: &Terms,
        of_scope: Option<Currency>,
        decimals: Option<u32>,
        signs: &mut Signs<'a>,
    ) -> Result<Terms, String> {
        let Some(price) = &self.price else {
            self.terms.currency.map_or(Ok(()), |currency| check_price_stays(listed, currency))?;
            return Ok(self.terms.clone());
        };
        let currency = match self.terms.currency {
            None => listed.currency_of_next_price(item, of_scope).map_err(|error| error.to_string())?,
            named => named,
        };
        price.sign.iter().try_for_each(|sign| signs.check(self.line, sign, currency))?;
        Ok(Terms { price: Some(price.amount(currency, decimals)?), currency, ..self.terms.clone() })
    }
}

/// An empty cell leaves a price as it is, so its line cannot make that number money of another kind.
fn check_price_stays(listed: &Terms, currency: Currency) -> Result<(), String> {
    let is_the_same = listed.currency.map_or(currency.decimals() == 2, |listed| listed == currency);
    match listed.price.filter(|price| price.0 != 0 && !is_the_same) {
        Some(price) => Err(format!(
            "it is listed at {}, and nothing is converted: give its price in {currency}",
            price.written_in(listed.currency)
        )),
        None => Ok(()),
    }
}

/// The currency of all of a scope's prices, if the file has some, and leaves none in another currency or in none.
pub fn only_currency(terms: &BTreeMap<String, Terms>, listed: &BTreeMap<String, Terms>) -> Option<Currency> {
    let currency = terms.values().find(|it| it.price.is_some())?.currency?;
    let is_named = |item: &String| terms.get(item).is_some_and(|it| it.currency.is_some());
    let mut all = terms.values().chain(listed.iter().filter(|(item, _)| !is_named(item)).map(|(_, it)| it));
    all.all(|it| it.price.is_none() || it.currency == Some(currency)).then_some(currency)
}
