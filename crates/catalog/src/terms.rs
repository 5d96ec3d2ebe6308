//! Reading the columns that say how an item is sold: its title, its price, its tax, its currency, and whether and when it admits.

use seamline_tickets::{Currency, Listing, Money, TaxRate};

use crate::count::ungrouped;
use crate::currencies::SIGNS;
use crate::days;

/// Those of pounds, euros and dollars.
const USUAL_DECIMALS: u32 = 2;

/// An empty cell leaves its field as it is. `decimals` is how many decimal places the currency has, if that was said.
pub fn read(cells: [&str; 6], decimals: Option<u32>) -> Result<Listing, String> {
    let [title, price, admits, days, tax_rate, currency] = cells;
    let filled = |text: &&str| !text.is_empty();
    let currency = Some(currency).filter(filled).map(read_currency).transpose()?;
    let usual = currency.map_or(USUAL_DECIMALS, Currency::decimals);
    Ok(Listing {
        title: Some(title).filter(filled).map(str::to_owned),
        price: Some(price).filter(filled).map(|text| read_amount(text, decimals, usual)).transpose()?,
        admits: Some(admits).filter(filled).map(read_admits).transpose()?,
        days: Some(days).filter(filled).map(days::read).transpose()?,
        tax_rate: Some(tax_rate).filter(filled).map(read_tax_rate).transpose()?,
        currency,
        ..Listing::default()
    })
}

/// `45` may be pounds or pence, and a workbook keeps `45.00` as `45`. So only the operator can say what that is.
pub fn read_price(text: &str, decimals: Option<u32>) -> Result<Money, String> {
    read_amount(text, decimals, USUAL_DECIMALS)
}

/// `usual` is how many decimals the currency is written with.
fn read_amount(text: &str, decimals: Option<u32>, usual: u32) -> Result<Money, String> {
    let unreadable = || format!("the price {text:?} is not an amount: write it as in 45.00");
    let is_around = |c: char| c.is_whitespace() || SIGNS.contains(&c);
    let number = text.trim_matches(is_around);
    let (sign, number) =
        number.strip_prefix('-').map_or((1, number), |rest| (-1, rest.trim_matches(is_around)));
    let (whole, fraction) = number.rsplit_once(['.', ',']).unwrap_or((number, ""));
    if decimal_mark(number).is_some_and(|mark| whole.contains(mark)) {
        return Err(unreadable());
    }
    let digits = ungrouped(whole).ok_or_else(unreadable)? + fraction;
    let amount: i64 =
        sign * digits.parse::<u64>().ok().and_then(|it| i64::try_from(it).ok()).ok_or_else(unreadable)?;
    let written = fraction.len() as u32;
    let decimals = match decimals {
        Some(decimals) => decimals,
        None if written == usual || amount == 0 => written,
        None if usual != USUAL_DECIMALS => {
            return Err(format!(
                "the currency has {usual} decimals: write the price {text:?} with just so many, and no thousands separator"
            ));
        }
        None => {
            return Err(format!(
                "the price {text:?} may be in whole units or in cents: write it with two decimals, or say how many the \
                 currency has, as in --decimals 2. With --decimals 0, prices are taken as they are"
            ));
        }
    };
    let missing = decimals.checked_sub(written).ok_or_else(|| {
        format!("the price {text:?} has more than {decimals} decimals: leave out any thousands separator")
    })?;
    10_i64.checked_pow(missing).and_then(|scale| amount.checked_mul(scale)).map(Money).ok_or_else(unreadable)
}

/// The one that a price is written with.
pub fn decimal_mark(price: &str) -> Option<char> {
    price.chars().rfind(|c| matches!(c, '.' | ','))
}

/// A spreadsheet keeps 20% as 0.2, and shows that once the cell has lost its format.
fn read_tax_rate(text: &str) -> Result<TaxRate, String> {
    let number = text.trim_end_matches('%').trim_end();
    let is_digits = number.chars().all(|c| c.is_ascii_digit() || matches!(c, '.' | ','));
    let percent = number.replace(',', ".").parse::<f64>().ok().filter(|_| is_digits);
    match percent.map(|percent| (percent, TaxRate::from_percent(percent))) {
        Some((percent, _)) if number == text && percent > 0.0 && percent < 1.0 => Err(format!(
            "the tax rate {text:?} may be a fraction or a percentage: write it with its sign, as in 20%"
        )),
        Some((_, Ok(rate))) => Ok(rate),
        _ => Err(format!(
            "the tax rate {text:?} is not a percentage from 0 to 100: write it as in 20% or 8.875%"
        )),
    }
}

fn read_currency(text: &str) -> Result<Currency, String> {
    text.parse()
        .map_err(|_| format!("the currency {text:?} is not a code of three letters: write it as in GBP"))
}

fn read_admits(text: &str) -> Result<bool, String> {
    match text.to_ascii_lowercase().as_str() {
        "yes" | "y" | "true" | "1" => Ok(true),
        "no" | "n" | "false" | "0" => Ok(false),
        _ => Err(format!("write yes or no under admits, not {text:?}")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tax_rate_is_read_only_if_it_has_one_meaning() {
        let read = |text| read_tax_rate(text).ok().map(TaxRate::percent);
        assert_eq!(
            ["20", "20%", "5,5 %", "0.5%", "0", "8.875"].map(read),
            [20.0, 20.0, 5.5, 0.5, 0.0, 8.875].map(Some)
        );
        assert_eq!(["0.2", "0,05", "101", "-5", "1e1", "%", "nan", "zero", "1.2.3"].map(read), [None; 9]);
    }

    #[test]
    fn a_price_has_the_decimals_of_its_currency() {
        let read =
            |price, currency| read(["", price, "", "", "", currency], None).ok().and_then(|it| it.price);
        assert_eq!([read("4500", "jpy"), read("4.500", "KWD"), read("45.00", "EUR")], [Some(Money(4500)); 3]);
        assert_eq!(
            [read("45.00", "JPY"), read("4,500", "JPY"), read("45", "EUR"), read("45.00", "€")],
            [None; 4]
        );
    }

    #[test]
    fn a_price_is_read_only_if_it_has_one_meaning() {
        let read = |text, decimals| read_price(text, decimals).ok().map(|price| price.0);
        for (text, pence) in
            [("45.00", 4500), ("£1,250.50", 125_050), ("1.250,50 €", 125_050), ("-£2.00", -200), ("0", 0)]
        {
            assert_eq!((read(text, None), read(text, Some(2))), (Some(pence), Some(pence)), "{text}");
        }
        assert_eq!([None, Some(0), Some(2)].map(|it| read("45", it)), [None, Some(45), Some(4500)]);
        assert_eq!([None, Some(0), Some(2)].map(|it| read("3.5", it)), [None, None, Some(350)]);
        for text in
            ["1,250", "12€50", "1.250.50", "free", "1.2.3", "--2.00", "-", "1e3", "99999999999999999.99"]
        {
            assert_eq!((read(text, None), read(text, Some(2))), (None, None), "{text}");
        }
    }
}
