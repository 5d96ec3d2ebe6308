//! What a sale says of money besides its prices. It follows the row of an order, a pending sale, a reservation or a counterfoil.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Currency, Paying, PaymentError, TaxRate, Tender};
use crate::books::SharedPrices;
use crate::sale::LINES_MAX;
use crate::{Drawer, Error, Line, Money, Offer, Purchase, Sale, Share};

/// It is empty for a plain sale, and then takes no room.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Bill {
    /// The till's clock, since 1970. It is set only in the order book, where a till that may not read the ledger finds it.
    /// It comes first, so that a list of pending sales need not decode the rest.
    pub clock_ms: Option<u64>,
    pub currency: Option<Currency>,
    /// By the index of each line that has one.
    pub lines: BTreeMap<usize, PriceNote>,
    /// Off the whole order. Once a sale has its lines, their prices and notes have this in them.
    pub discount: Money,
    /// An order's row has neither this nor the tip, which the ledger has and a correction may change.
    pub tenders: Vec<Tender>,
    pub tip: Money,
}

/// What a line says besides the price that it charges.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PriceNote {
    pub tax_rate: Option<TaxRate>,
    /// What has been taken off each unit.
    pub discount: Money,
    share: Share,
}

impl Bill {
    pub fn of(sale: &Sale) -> Self {
        Self {
            clock_ms: None,
            currency: sale.currency,
            lines: PriceNote::by_index(sale.lines.iter().map(PriceNote::of_offer)),
            discount: sale.discount,
            tenders: sale.tenders.clone(),
            tip: sale.tip,
        }
    }

    /// Whether format 35 can say all of its sale.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub fn paying<'a>(&'a self, drawer: &'a Drawer) -> Paying<'a> {
        Paying { drawer, tenders: &self.tenders, tip: self.tip }
    }

    /// Gives the purchases of its basket their notes.
    pub fn note<'a>(&self, basket: impl IntoIterator<Item = &'a mut Purchase>) {
        for (index, purchase) in basket.into_iter().enumerate() {
            self.lines.get(&index).copied().unwrap_or_default().give_to(purchase);
        }
    }

    /// The same with the notes of the lines that it has become.
    pub fn with_notes_of(&self, basket: &[Line<Purchase>]) -> Self {
        Self {
            lines: PriceNote::by_index(basket.iter().map(|line| PriceNote::of(&line.detail))),
            ..self.clone()
        }
    }
}

impl PriceNote {
    pub fn of_offer(offer: &Offer) -> Self {
        Self { tax_rate: offer.tax_rate, discount: offer.discount, share: Share::default() }
    }

    pub fn of(purchase: &Purchase) -> Self {
        Self { tax_rate: purchase.tax_rate, discount: purchase.discount, share: purchase.share }
    }

    fn by_index(notes: impl Iterator<Item = Self>) -> BTreeMap<usize, Self> {
        notes.enumerate().filter(|(_, note)| !note.is_empty()).collect()
    }

    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub fn give_to(self, purchase: &mut Purchase) {
        purchase.tax_rate = self.tax_rate;
        purchase.discount = self.discount;
        purchase.share = self.share;
    }
}

impl Sale {
    /// Checks the order's discount, the tenders and the tip against lines that have their prices. Nothing later changes the
    /// total, so a sale that passes can be confirmed however long it is pending.
    pub(crate) fn check_payment(&self) -> Result<(), Error> {
        let priced =
            |offer: &Offer| (offer.price.unwrap_or_default() - offer.discount, offer.need.want.count());
        let basket = Vec::from_iter(self.lines.iter().map(priced));
        let total: Money = basket.iter().map(|&(price, count)| price.times(count)).sum();
        let discount_max = total.clamp(Money(0), Money::LINE_MAX);
        if !(Money(0)..=discount_max).contains(&self.discount) {
            return Err(PaymentError::Discount(discount_max).into());
        }
        if basket.len() == LINES_MAX
            && self.discount.0 > 0
            && SharedPrices::of(&basket, self.discount).split.is_some()
        {
            return Err(PaymentError::NoRoomToSplit.into());
        }
        let paying = Paying { drawer: &self.drawer, tenders: &self.tenders, tip: self.tip };
        paying.check()?;
        Ok(paying.split(total - self.discount).map(drop)?)
    }
}
