//! What a payment says besides its amount. It is all in the payment's own row, so takings need no other.

use serde::{Deserialize, Serialize};

use super::tenders::TENDERS_MAX;
use super::{Currency, Tax, Tendered};
use crate::Money;
use crate::books::shortened_label;

/// More rates than a basket can have lines.
const TAXES_MAX: usize = 1024;

/// How a payment was made, and what was in it. A till of format 35 says only its one tender.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Breakdown {
    /// None if the till that made the sale knew of none.
    pub currency: Option<Currency>,
    /// In order of rate. Lines that have no rate are left out.
    pub taxes: Vec<Tax>,
    /// A payment has at least one. They add up to its amount and its tip.
    pub tenders: Vec<Tendered>,
    /// Set if it is one half of a [correction](crate::Till::correct).
    pub correction: Option<Correction>,
}

/// The two payments of a correction. Their amounts cancel, and neither has any tax.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Correction {
    /// It takes the sale's payment out of the tenders that it was in.
    Reversal,
    /// It puts that payment into the right ones.
    Entry,
}

impl Breakdown {
    /// The tip, which is no part of the payment's amount.
    pub fn tip(&self) -> Money {
        self.tenders.iter().map(|it| it.tip).sum()
    }

    /// The tax that the payment's amount includes.
    pub fn tax(&self) -> Money {
        Tax::sum(&self.taxes)
    }

    /// Without what the rest of its row says already, so that a plain payment's takes no room.
    pub(crate) fn stored(&self) -> Self {
        let is_implied = matches!(self.tenders[..], [Tendered { tip: Money(0), .. }]);
        let tenders = if is_implied { Vec::new() } else { self.tenders.clone() };
        Self { currency: self.currency, taxes: self.taxes.clone(), tenders, correction: self.correction }
    }

    /// The reverse, given the row's amount and tender. Lists that no honest till writes are dropped, and the amount still counts.
    pub(crate) fn restored(mut self, amount: Money, tender: &str) -> Self {
        let adds_up = self.tenders.iter().map(Tendered::takings).sum::<Money>() == amount;
        if !adds_up || !(1..=TENDERS_MAX).contains(&self.tenders.len()) {
            self.tenders = vec![Tendered { tender: tender.to_owned(), amount, tip: Money(0) }];
        }
        for tendered in &mut self.tenders {
            tendered.tender = shortened_label(std::mem::take(&mut tendered.tender));
        }
        if self.taxes.len() > TAXES_MAX {
            self.taxes = Vec::new();
        }
        self
    }
}
