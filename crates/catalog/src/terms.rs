//! Reading the columns that say how an item is sold, but for its price: its title, its tax, its currency, and whether and when it admits.

use seamline_tickets::{Currency, Listing, TaxRate};

use crate::days;

/// An empty cell leaves its field as it is.
pub fn read([title, admits, days, tax_rate, currency]: [&str; 5]) -> Result<Listing, String> {
    let filled = |text: &&str| !text.is_empty();
    Ok(Listing {
        title: Some(title).filter(filled).map(str::to_owned),
        admits: Some(admits).filter(filled).map(read_admits).transpose()?,
        days: Some(days).filter(filled).map(days::read).transpose()?,
        tax_rate: Some(tax_rate).filter(filled).map(read_tax_rate).transpose()?,
        currency: Some(currency).filter(filled).map(read_currency).transpose()?,
        ..Listing::default()
    })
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
}
