//! Money is a whole number of the currency's smallest unit.

use std::collections::BTreeMap;
use std::fmt;
use std::iter::Sum;
use std::ops::{Add, Neg, Sub};

use serde::{Deserialize, Serialize};

use crate::Currency;

/// An amount in pence, cents or the like. Positive amounts are paid by the customer.
///
/// No line can be sold for more than [`Money::LINE_MAX`], so honest sums are far from overflowing. Arithmetic
/// saturates all the same, because a reader must survive any row.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Money(pub i64);

impl Money {
    /// The most that one line may cost.
    pub const LINE_MAX: Self = Self(1_000_000_000_000);

    /// The cost of `count` units at this price.
    pub fn times(self, count: u64) -> Self {
        Self(self.0.saturating_mul(i64::try_from(count).unwrap_or(i64::MAX)))
    }

    /// As people write it, such as `45.00 GBP`. With no currency its decimals are unknown, so it is the bare number.
    pub fn written_in(self, currency: Option<Currency>) -> String {
        let Some(currency) = currency else { return self.0.to_string() };
        let (decimals, digits) = (currency.decimals(), self.0.unsigned_abs());
        let (sign, unit) = (if self.0 < 0 { "-" } else { "" }, 10_u64.pow(decimals));
        match decimals as usize {
            0 => format!("{sign}{digits} {currency}"),
            width => format!("{sign}{}.{:0width$} {currency}", digits / unit, digits % unit),
        }
    }

    /// Whether one line may cost this, or pay it out.
    pub(crate) fn is_a_line_cost(self) -> bool {
        (-Self::LINE_MAX..=Self::LINE_MAX).contains(&self)
    }

    /// So many parts of a whole, rounded towards zero. It is never more than all.
    pub(crate) fn part(self, parts: u64, whole: u64) -> Self {
        Self((i128::from(self.0) * i128::from(parts.min(whole)) / i128::from(whole.max(1))) as i64)
    }
}

/// Amounts in any currencies, each added up by itself.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Amounts(pub BTreeMap<Option<Currency>, Money>);

impl FromIterator<(Option<Currency>, Money)> for Amounts {
    fn from_iter<I: IntoIterator<Item = (Option<Currency>, Money)>>(amounts: I) -> Self {
        let mut sums = BTreeMap::<_, Money>::new();
        for (currency, amount) in amounts {
            let sum = sums.entry(currency).or_default();
            *sum = *sum + amount;
        }
        Self(sums)
    }
}

/// As in `45.00 EUR and 300 JPY`.
impl fmt::Display for Amounts {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let each = self.0.iter().map(|(currency, amount)| amount.written_in(*currency));
        formatter
            .write_str(&each.reduce(|all, next| format!("{all} and {next}")).unwrap_or_else(|| "0".into()))
    }
}

impl Add for Money {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(self.0.saturating_add(other.0))
    }
}

impl Neg for Money {
    type Output = Self;

    fn neg(self) -> Self {
        Self(self.0.saturating_neg())
    }
}

impl Sub for Money {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0.saturating_sub(other.0))
    }
}

impl Sum for Money {
    fn sum<I: Iterator<Item = Self>>(amounts: I) -> Self {
        Self(amounts.map(|amount| amount.0).fold(0, i64::saturating_add))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_amount_is_written_with_the_decimals_of_its_currency() {
        let amounts = [("", 7), ("GBP", -5), ("JPY", 4500), ("KWD", 4050)];
        let amounts = Amounts::from_iter(amounts.map(|(code, amount)| (code.parse().ok(), Money(amount))));
        assert_eq!(amounts.to_string(), "7 and -0.05 GBP and 4500 JPY and 4.050 KWD");
    }
}
