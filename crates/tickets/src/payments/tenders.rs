//! Splitting a total among tenders. Whatever a till writes, its tenders add up to the total and the tip.

use serde::{Deserialize, Deserializer, Serialize};

use super::PaymentError;
use crate::books::shortened_label;
use crate::takings::DRAWER_BYTES_MAX;
use crate::{Drawer, Error, Money};

pub(crate) const TENDERS_MAX: usize = 8;

/// One of the ways in which a customer is to pay, or to be paid.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tender {
    /// Such as `cash` or `card`.
    pub tender: String,
    /// With any tip, and after any change. It is never negative, since the total says who pays. None takes the rest.
    #[serde(default, deserialize_with = "never_null")]
    pub amount: Option<Money>,
}

/// What one tender was charged. Both amounts are negative if the till paid out.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tendered {
    /// Such as `cash` or `card`. It is empty if the app named none.
    pub tender: String,
    /// With the tip.
    pub amount: Money,
    /// How much of that is a tip.
    pub tip: Money,
}

/// Who handles a payment, and how it is to be made.
#[derive(Clone, Copy)]
pub(crate) struct Paying<'a> {
    pub drawer: &'a Drawer,
    /// Empty for all of it by the drawer's tender.
    pub tenders: &'a [Tender],
    /// Negative if it is paid back.
    pub tip: Money,
}

impl Tender {
    /// So much by one tender.
    pub fn new(tender: impl Into<String>, amount: Money) -> Self {
        Self { tender: tender.into(), amount: Some(amount) }
    }

    /// All that the other tenders leave.
    pub fn rest(tender: impl Into<String>) -> Self {
        Self { tender: tender.into(), amount: None }
    }

    /// The list that is meant by one tender for all of a payment, or else by a list.
    pub fn either(tender: Option<String>, tenders: Vec<Self>) -> Result<Vec<Self>, PaymentError> {
        match tender {
            Some(_) if !tenders.is_empty() => Err(PaymentError::TenderTwice),
            tender => Ok(tender.map_or(tenders, |tender| vec![Self::rest(tender)])),
        }
    }
}

impl Tendered {
    /// The amount without the tip.
    pub fn takings(&self) -> Money {
        self.amount - self.tip
    }

    /// The same again, in whichever direction.
    pub(crate) fn again(&self) -> Tender {
        Tender::new(&self.tender, self.amount.max(-self.amount))
    }

    /// What a release that knows one tender for each payment is to call some.
    pub(crate) fn label(tenders: &[Self]) -> String {
        let mut names = Vec::new();
        for Self { tender, .. } in tenders {
            if !names.contains(&tender.as_str()) {
                names.push(tender);
            }
        }
        shortened_label(names.join("+"))
    }
}

impl Paying<'_> {
    /// Checks what an app has asked for, as far as that does not depend on the total.
    pub fn check(&self) -> Result<(), Error> {
        let Self { drawer, tenders, tip } = *self;
        drawer.check()?;
        let is_senseless = |it: &Tender| it.tender.is_empty() || it.amount.is_some_and(|it| it.0 < 0);
        let rests = tenders.iter().filter(|it| it.amount.is_none());
        if tenders.len() > TENDERS_MAX || tenders.iter().any(is_senseless) || rests.count() > 1 {
            Err(PaymentError::Tenders.into())
        } else if tenders.iter().any(|it| it.tender.len() > DRAWER_BYTES_MAX) {
            Err(Error::DrawerTooLarge)
        } else if !tenders.is_empty() && !drawer.tender.is_empty() {
            Err(PaymentError::TenderTwice.into())
        } else if !(Money(0)..=Money::LINE_MAX).contains(&tip) {
            Err(PaymentError::Tip.into())
        } else {
            Ok(())
        }
    }

    /// What each tender is charged for a total. The tip is on the last, and on earlier ones as far as that is too small.
    pub fn split(&self, total: Money) -> Result<Vec<Tendered>, PaymentError> {
        let Self { drawer, tenders, tip } = *self;
        if total.0.signum() * tip.0.signum() < 0 {
            return Err(PaymentError::Tip);
        }
        if tenders.is_empty() {
            return Ok(vec![Tendered { tender: drawer.tender.clone(), amount: total + tip, tip }]);
        }
        let directed = |amount: Money| if (total + tip).0 < 0 { -amount } else { amount };
        let (given, due) = (tenders.iter().filter_map(|it| it.amount).sum(), directed(total + tip));
        if given > due || (given < due && tenders.iter().all(|it| it.amount.is_some())) {
            return Err(PaymentError::TendersDiffer { given, due });
        }
        let (mut split, mut tip_left) = (Vec::new(), directed(tip));
        for Tender { tender, amount } in tenders.iter().rev() {
            let amount = amount.unwrap_or(due - given);
            let tip = tip_left.min(amount);
            tip_left = tip_left - tip;
            split.push(Tendered { tender: tender.clone(), amount: directed(amount), tip: directed(tip) });
        }
        split.reverse();
        Ok(split)
    }
}

/// NaN is `null` in JSON, and must not take the rest.
fn never_null<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Money>, D::Error> {
    if deserializer.is_human_readable() {
        Money::deserialize(deserializer).map(Some)
    } else {
        Option::deserialize(deserializer)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn split(amounts: &[Option<i64>], total: i64, tip: i64) -> Result<Vec<Tendered>, PaymentError> {
        let tenders =
            Vec::from_iter(amounts.iter().map(|it| Tender { tender: "a".into(), amount: it.map(Money) }));
        Paying { drawer: &Drawer::default(), tenders: &tenders, tip: Money(tip) }.split(Money(total))
    }

    #[test]
    fn the_tip_is_on_the_last_tenders() {
        let split = split(&[None, Some(30)], 100, 50).unwrap();
        assert_eq!(Vec::from_iter(split.iter().map(|it| (it.amount.0, it.tip.0))), [(120, 20), (30, 30)]);
    }

    #[test]
    fn tenders_that_do_not_add_up_are_refused() {
        for amounts in [[Some(60), Some(39)], [Some(101), None], [Some(i64::MAX), Some(i64::MAX)]] {
            assert!(matches!(split(&amounts, 100, 0), Err(PaymentError::TendersDiffer { .. })));
        }
        assert_eq!(split(&[None], -100, 5), Err(PaymentError::Tip));
    }

    proptest! {
        #[test]
        fn tenders_add_up_and_a_void_pays_each_back(
            amounts in prop::collection::vec(0_i64..50, 0..4), rest_at: prop::sample::Index, rest in 0_i64..50, tip in 0_i64..99
        ) {
            let due = amounts.iter().sum::<i64>() + rest;
            let (tip, mut amounts) = (tip.min(due), Vec::from_iter(amounts.into_iter().map(Some)));
            amounts.insert(rest_at.index(amounts.len() + 1), None);
            let taken = split(&amounts, due - tip, tip).unwrap();
            prop_assert_eq!(taken.iter().map(Tendered::takings).sum::<Money>(), Money(due - tip));
            prop_assert_eq!(taken.iter().map(|it| it.tip).sum::<Money>(), Money(tip));
            let again = Vec::from_iter(taken.iter().map(|it| it.again().amount.map(|it| it.0)));
            for (taken, paid) in taken.iter().zip(split(&again, tip - due, -tip).unwrap()) {
                prop_assert_eq!((taken.amount, taken.tip), (-paid.amount, -paid.tip));
            }
        }
    }
}
