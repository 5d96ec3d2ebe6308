//! A price as its cell has it. It becomes an amount only once its currency is known, which may take the cluster.
//!
//! The currency alone says how many decimals an amount has. An option can say that a file leaves zeros out, and no more.

use seamline_tickets::{Currency, Money};

use crate::count::ungrouped;
use crate::signs::Sign;

/// Those that may stand before or after a price that is text.
const TEXT_SIGNS: [char; 4] = ['£', '€', '$', '¥'];
/// Those of pounds, euros and dollars.
const USUAL_DECIMALS: u32 = 2;

#[derive(Debug, Clone, PartialEq)]
pub struct Price {
    text: String,
    /// Its number with the decimal mark left out.
    digits: i64,
    /// How many of those follow the mark.
    decimals: u32,
    pub sign: Option<Sign>,
    /// Its cell and the next, if those may be one price with a decimal comma.
    pub rejoined: Option<String>,
}

impl Price {
    pub fn read(text: &str) -> Result<Self, String> {
        let is_around = |c: char| c.is_whitespace() || TEXT_SIGNS.contains(&c);
        let number = text.trim_matches(is_around);
        let (factor, number) =
            number.strip_prefix('-').map_or((1, number), |rest| (-1, rest.trim_matches(is_around)));
        let (whole, fraction) = number.rsplit_once(['.', ',']).unwrap_or((number, ""));
        if decimal_mark(number).is_some_and(|mark| whole.contains(mark))
            || text.matches(TEXT_SIGNS).count() > 1
        {
            return Err(unreadable(text));
        }
        let digits = ungrouped(whole).and_then(|whole| (whole + fraction).parse::<u64>().ok());
        let digits = digits.and_then(|it| i64::try_from(it).ok()).ok_or_else(|| unreadable(text))?;
        Ok(Self {
            text: text.to_owned(),
            digits: factor * digits,
            decimals: fraction.len() as u32,
            sign: Sign::in_text(text),
            rejoined: None,
        })
    }

    /// `45` may be pounds or pence, and a workbook keeps `45.00` as `45`. So a price needs all of its currency's decimals, unless
    /// the operator has `said` how many those are.
    pub fn amount(&self, currency: Option<Currency>, said: Option<u32>) -> Result<Money, String> {
        let Self { text, digits, decimals: written, .. } = self;
        let decimals = currency.map(Currency::decimals).or(said).unwrap_or(USUAL_DECIMALS);
        if let Some(price) = self.rejoined.as_ref().filter(|_| decimals > 0) {
            return Err(parted(price));
        }
        if *written == decimals || *digits == 0 {
            return Ok(Money(*digits));
        }
        let missing = decimals.checked_sub(*written).ok_or_else(|| match currency {
            Some(currency) => format!(
                "the price {text:?} has more than the {decimals} decimals of {currency}: write it with just so many, and no \
                 thousands separator"
            ),
            None => format!(
                "the price {text:?} has more than {decimals} decimals: leave out any thousands separator, or name its \
                 currency in a column `currency`"
            ),
        })?;
        if said == Some(decimals) {
            let amount = 10_i64.checked_pow(missing).and_then(|scale| digits.checked_mul(scale));
            return amount.map(Money).ok_or_else(|| unreadable(text));
        }
        Err(match currency {
            Some(currency) => format!(
                "the price {text:?} lacks some of the {decimals} decimals of {currency}: write them all, or if prices are in \
                 whole units say --decimals {decimals}"
            ),
            None => format!(
                "the price {text:?} may be in whole units or in cents: write it with two decimals, or say how many the \
                 currency has, as in --decimals 2. With --decimals 0, prices that have no currency are taken as they are"
            ),
        })
    }
}

/// The one that a price is written with.
pub fn decimal_mark(price: &str) -> Option<char> {
    price.chars().rfind(|c| matches!(c, '.' | ','))
}

/// The refusal of two cells that may be one price.
pub fn parted(price: &str) -> String {
    format!("the price may be {price}: write it as in 1250.00, or put it in quotes")
}

fn unreadable(text: &str) -> String {
    format!("the price {text:?} is not an amount: write it as in 45.00")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn amount(text: &str, currency: &str, said: Option<u32>) -> Option<i64> {
        Some(Price::read(text).ok()?.amount(currency.parse().ok(), said).ok()?.0)
    }

    #[test]
    fn a_price_has_the_decimals_of_its_currency_whatever_the_option_says() {
        for said in [None, Some(0), Some(2), Some(3)] {
            for (text, currency) in [("4500", "JPY"), ("4.500", "KWD"), ("45.00", "EUR")] {
                assert_eq!(amount(text, currency, said), Some(4500), "{text} {said:?}");
            }
            for (text, currency) in [("45.00", "JPY"), ("4,500", "JPY"), ("4.500", "EUR")] {
                assert_eq!(amount(text, currency, said), None, "{text} {said:?}");
            }
            assert_eq!(amount("45", "EUR", said), (said == Some(2)).then_some(4500));
            assert_eq!(amount("4.50", "KWD", said), (said == Some(3)).then_some(4500));
        }
    }

    #[test]
    fn a_price_is_read_only_if_it_has_one_meaning() {
        let read = |text, said| amount(text, "", said);
        for (text, pence) in
            [("45.00", 4500), ("£1,250.50", 125_050), ("1.250,50 €", 125_050), ("-£2.00", -200), ("0", 0)]
        {
            assert_eq!((read(text, None), read(text, Some(2))), (Some(pence), Some(pence)), "{text}");
        }
        assert_eq!([None, Some(0), Some(2)].map(|it| read("45", it)), [None, Some(45), Some(4500)]);
        assert_eq!([None, Some(0), Some(2)].map(|it| read("3.5", it)), [None, None, Some(350)]);
        for text in "1,250|12€50|£4.50€|1.250.50|free|1.2.3|--2.00|-|1e3|99999999999999999.99".split('|')
        {
            assert_eq!((read(text, None), read(text, Some(2))), (None, None), "{text}");
        }
    }
}
