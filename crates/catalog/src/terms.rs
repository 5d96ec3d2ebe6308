//! Reading the columns that say how an item is sold: its title, its price, and whether and when it admits.

use seamline_tickets::{Listing, Money};

use crate::count::ungrouped;
use crate::days;

/// Those of pounds, euros and dollars.
const USUAL_DECIMALS: u32 = 2;

/// An empty cell leaves its field as it is. `decimals` is how many decimal places the currency has, if that was said.
pub fn read([title, price, admits, days]: [&str; 4], decimals: Option<u32>) -> Result<Listing, String> {
    let filled = |text: &&str| !text.is_empty();
    Ok(Listing {
        title: Some(title).filter(filled).map(str::to_owned),
        price: Some(price).filter(filled).map(|text| read_price(text, decimals)).transpose()?,
        admits: Some(admits).filter(filled).map(read_admits).transpose()?,
        days: Some(days).filter(filled).map(days::read).transpose()?,
        ..Listing::default()
    })
}

/// `45` may be pounds or pence, and a workbook keeps `45.00` as `45`. So only the operator can say what that is.
pub fn read_price(text: &str, decimals: Option<u32>) -> Result<Money, String> {
    let unreadable = || format!("the price {text:?} is not an amount: write it as in 45.00");
    let is_around = |c: char| c.is_whitespace() || matches!(c, '£' | '€' | '$' | '¥');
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
        None if written == USUAL_DECIMALS || amount == 0 => written,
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
