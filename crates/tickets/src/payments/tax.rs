//! Tax is included in prices. So no total depends on a rate, and a till that knows of none still pays back the right amount.

use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::PaymentError;
use crate::Money;

const MILLION: u32 = 1_000_000;
const MILLIONTHS_PER_PERCENT: u32 = MILLION / 100;

/// A rate of tax, kept exactly. In JSON it is a percentage.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TaxRate {
    millionths: u32,
}

/// The part of a payment, or of some takings, that is taxed at one rate.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tax {
    /// The rate.
    pub rate: TaxRate,
    /// What was taken at that rate, tax included. It is negative if it was paid back.
    pub total: Money,
    /// The tax in that.
    pub tax: Money,
}

impl TaxRate {
    /// From 0 to 100, with at most four decimals.
    pub fn from_percent(percent: f64) -> Result<Self, PaymentError> {
        let millionths = percent * f64::from(MILLIONTHS_PER_PERCENT);
        let is_exact = (0.0..=100.0).contains(&percent) && (millionths - millionths.round()).abs() < 1e-6;
        is_exact.then_some(Self { millionths: millionths.round() as u32 }).ok_or(PaymentError::TaxRate)
    }

    /// Such as 20 or 8.875.
    pub fn percent(self) -> f64 {
        f64::from(self.millionths) / f64::from(MILLIONTHS_PER_PERCENT)
    }

    /// The tax in an amount that includes it. Half a penny is rounded away from zero.
    pub fn tax_in(self, total: Money) -> Money {
        let (rate, whole) = (i128::from(self.millionths), i128::from(MILLION) + i128::from(self.millionths));
        let tax = (2 * i128::from(total.0).abs() * rate + whole) / (2 * whole);
        Money(tax as i64 * total.0.signum())
    }
}

impl Tax {
    /// Adds it to the entry for its rate, in a list that is in order of rate.
    pub fn add_to(self, taxes: &mut Vec<Self>) {
        match taxes.binary_search_by_key(&self.rate, |it| it.rate) {
            Ok(index) => {
                taxes[index].total = taxes[index].total + self.total;
                taxes[index].tax = taxes[index].tax + self.tax;
            }
            Err(index) => taxes.insert(index, self),
        }
    }

    /// The tax at all of some rates.
    pub fn sum(taxes: &[Self]) -> Money {
        taxes.iter().map(|it| it.tax).sum()
    }
}

impl Serialize for TaxRate {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if !serializer.is_human_readable() {
            serializer.serialize_u32(self.millionths)
        } else if self.millionths.is_multiple_of(MILLIONTHS_PER_PERCENT) {
            serializer.serialize_u32(self.millionths / MILLIONTHS_PER_PERCENT)
        } else {
            serializer.serialize_f64(self.percent())
        }
    }
}

impl<'de> Deserialize<'de> for TaxRate {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let percent = if deserializer.is_human_readable() {
            f64::deserialize(deserializer)?
        } else {
            Self { millionths: u32::deserialize(deserializer)? }.percent()
        };
        Self::from_percent(percent).map_err(D::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_rate_survives_being_a_percentage() {
        for rate in (0..=MILLION).map(|millionths| TaxRate { millionths }) {
            assert_eq!(TaxRate::from_percent(rate.percent()), Ok(rate));
        }
        for percent in [-0.1, 100.0001, 8.87501, f64::NAN, f64::INFINITY] {
            assert_eq!(TaxRate::from_percent(percent), Err(PaymentError::TaxRate));
        }
    }

    #[test]
    fn half_a_penny_is_rounded_away_from_zero() {
        let tax = |percent, total| TaxRate::from_percent(percent).unwrap().tax_in(Money(total)).0;
        assert_eq!([1200, 2, 3, -3, 0].map(|total| tax(20.0, total)), [200, 0, 1, -1, 0]);
        assert_eq!([tax(0.0, 999), tax(100.0, i64::MIN)], [0, i64::MIN / 2]);
    }
}
