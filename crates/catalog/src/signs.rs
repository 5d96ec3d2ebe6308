//! The signs of currencies. A number is never taken for money of another kind than its sign says.

use std::fmt;
use std::sync::LazyLock;

use regex::Regex;
use seamline_tickets::Currency;

/// Each sign's spellings, and the currencies that it may stand for.
const SIGNS: [(&str, &str); 25] = [
    ("€", "EUR"),
    ("£ ￡", "EGP FKP GBP GIP LBP SDG SHP SSP SYP"),
    ("¥ ￥ 円 元", "CNY JPY"),
    (
        "$",
        "ARS AUD BBD BMD BND BRL BSD BZD CAD CLP COP CUP CVE DOP FJD GYD HKD JMD KYD LRD MOP MXN NAD NIO NZD SBD SGD SRD TOP \
         TTD TWD USD UYU WST XCD",
    ),
    ("US$", "USD"),
    ("A$ AU$", "AUD"),
    ("C$ CA$", "CAD NIO"),
    ("NZ$", "NZD"),
    ("HK$", "HKD"),
    ("S$", "SGD"),
    ("NT$", "TWD"),
    ("MX$", "MXN"),
    ("R$", "BRL"),
    ("kr Kr", "DKK ISK NOK SEK"),
    ("Fr fr SFr", "CHF XAF XOF XPF"),
    ("zł", "PLN"),
    ("Kč", "CZK"),
    ("Ft", "HUF"),
    ("lei", "MDL RON"),
    ("₹ Rs ₨", "INR LKR MUR NPR PKR SCR"),
    ("₩", "KRW"),
    ("₽ руб", "RUB"),
    ("₺", "TRY"),
    ("₪", "ILS"),
    ("₱", "PHP"),
];
/// Names of taxes, which look like codes.
const TAXES: [&str; 6] = ["BTW", "GST", "IVA", "TTC", "TVA", "VAT"];
/// A symbol, a code, or one of the words in [`SIGNS`].
static SIGN: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"\b[A-Z]{1,2}\$|[\p{Sc}円元]|\b(?:[A-Z]{3}|[Kk]r|S?Fr|fr|zł|Kč|Ft|lei|Rs|руб)\b")
        .expect("the pattern is valid")
});

/// What a cell shows beside its price, such as `£`, `kr` or `CHF`.
#[derive(Debug, Clone, PartialEq)]
pub struct Sign(String);

/// Takes each price's sign, and the currency that its listing will have.
#[derive(Default)]
pub struct Signs<'a> {
    /// The first of a price that will have no currency, with its line.
    unnamed: Option<(&'a Sign, u64)>,
}

impl Sign {
    /// The first in the text that a cell shows.
    pub fn in_text(text: &str) -> Option<Self> {
        let text = text.replace(char::is_numeric, " ");
        SIGN.find_iter(&text).map(|it| it.as_str()).find(|it| !TAXES.contains(it)).map(|it| Self(it.into()))
    }

    /// What a format says is a currency's sign, whether or not it is known here.
    pub fn declared(text: &str) -> Self {
        Self::in_text(text).unwrap_or_else(|| Self(text.to_owned()))
    }

    fn may_stand_for(&self, currency: Currency) -> bool {
        let has = |list: &str, word: &str| list.split(' ').any(|it| it == word);
        match SIGNS.iter().find(|(spellings, _)| has(spellings, &self.0)) {
            Some((_, codes)) => has(codes, currency.as_str()),
            None if self.0.len() == 3 && self.0.bytes().all(|it| it.is_ascii_uppercase()) => {
                self.0 == currency.as_str()
            }
            // A sign that is not listed can only be that of a currency that is not.
            None => !SIGNS.iter().any(|(_, codes)| has(codes, currency.as_str())),
        }
    }
}

impl fmt::Display for Sign {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.0.escape_debug())
    }
}

impl<'a> Signs<'a> {
    pub fn check(&mut self, line: u64, sign: &'a Sign, currency: Option<Currency>) -> Result<(), String> {
        match currency {
            Some(currency) if sign.may_stand_for(currency) => Ok(()),
            Some(currency) => Err(format!(
                "the price has {sign}, and would be in {currency}: correct it, or name its currency in a column `currency`"
            )),
            None => match *self.unnamed.get_or_insert((sign, line)) {
                (first, _) if first == sign => Ok(()),
                (first, first_line) => Err(format!(
                    "the price has {sign}, and that on line {first_line} has {first}: name each in a column `currency`, as in GBP"
                )),
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sign_stands_only_for_currencies_that_have_it() {
        let fits =
            |(text, code): (&str, &str)| Sign::declared(text).may_stand_for(code.parse().expect("a code"));
        for pair in
            [("$4.50", "MXN"), ("4,50 kr.", "SEK"), ("CHF4.50", "CHF"), ("R$ 4", "BRL"), ("din.", "RSD")]
        {
            assert!(fits(pair), "{pair:?}");
        }
        for pair in [
            ("$4.50", "SEK"),
            ("£4", "PHP"),
            ("4 kr", "EUR"),
            ("4 USD", "CAD"),
            ("R$ 4", "USD"),
            ("฿4", "GBP"),
        ] {
            assert!(!fits(pair), "{pair:?}");
        }
    }
}
