//! Holding a file's prices to their currencies. A number is never taken for money of another kind than its sign says.

use std::collections::BTreeMap;

use seamline_core::Scope;
use seamline_tickets::{Currency, Listing as Terms};

use crate::{Catalog, Error};

/// Those that may stand before or after a price.
pub const SIGNS: [char; 4] = ['£', '€', '$', '¥'];

/// Takes each price's sign, and the currency that its listing will have.
#[derive(Default)]
pub struct Signs {
    /// The first of a price that will have no currency, with its line.
    unnamed: Option<(char, u64)>,
}

impl Signs {
    pub fn check(&mut self, line: u64, sign: Option<char>, currency: Option<Currency>) -> Result<(), Error> {
        let Some(sign) = sign else { return Ok(()) };
        let reason = match currency {
            Some(currency) if may_stand_for(sign, currency) => return Ok(()),
            Some(currency) => {
                format!(
                    "the price has {sign}, and would be in {currency}: correct it, or name its currency in a column `currency`"
                )
            }
            None => match *self.unnamed.get_or_insert((sign, line)) {
                (first, _) if first == sign => return Ok(()),
                (first, first_line) => format!(
                    "the price has {sign}, and that on line {first_line} has {first}: name each in a column `currency`, as in GBP"
                ),
            },
        };
        Err(Error::Line { line, reason })
    }
}

impl Catalog {
    /// The currency of all of a scope's prices, if each that the file has names the same.
    pub(crate) fn only_currency(&self, scope: Scope) -> Option<Currency> {
        let mut priced = self.items[&scope].values().filter(|it| it.terms.price.is_some());
        let first = priced.next()?.terms.currency;
        first.filter(|_| priced.all(|it| it.terms.currency == first))
    }

    /// Whether a scope's listings have no price that the file leaves in another currency, or in none.
    pub(crate) fn speaks_for(
        &self,
        scope: Scope,
        listings: &BTreeMap<String, Terms>,
        currency: Currency,
    ) -> bool {
        let is_repriced = |item| self.items[&scope].get(item).is_some_and(|it| it.terms.currency.is_some());
        listings
            .iter()
            .all(|(item, it)| it.price.is_none() || it.currency == Some(currency) || is_repriced(item))
    }
}

/// The last letter of a code is as a rule that of its unit.
fn may_stand_for(sign: char, currency: Currency) -> bool {
    match (sign, currency.as_str()) {
        ('€', "EUR") | ('¥', "JPY" | "CNY") => true,
        ('£', code) => code.ends_with('P'),
        ('$', code) => !["EUR", "GBP", "JPY", "CNY", "CHF"].contains(&code),
        _ => false,
    }
}
