//! What a till is asked, and what it answers.

use std::collections::BTreeSet;
use std::time::Duration;

use seamline_core::rights::{Refusal, Want};
use seamline_device::{Basket, Device, Dot, Need, Refused};

use crate::books::{Pricing, Terms};
use crate::payments::{Bill, Paying, Told};
use crate::{
    Breakdown, Charge, Currency, Customer, Drawer, Error, GateList, Line, Money, Name, PaymentError,
    Purchase, SaleName, TaxRate, Tender, Unlimited,
};

pub(crate) const LINES_MAX: usize = 256;
/// Each day is a row in the sale's group.
pub(crate) const DAYS_MAX: usize = 32;
pub(crate) const ITEM_BYTES_MAX: usize = 128;

/// Units of one item. What it leaves out comes from the [catalog](crate::Catalog).
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Offer {
    /// The units.
    pub need: Need,
    /// The price of each. The role must allow one that is not the catalog's. A returned deposit is a line with no stock
    /// limit and a negative price.
    pub price: Option<Money>,
    /// Whether they let their holder in at the gates. By default seats and lines with days do, and the rest do not.
    pub admits: Option<bool>,
    /// The days on which they admit. By default, the day of the sale's gate list.
    pub days: Vec<Name>,
    /// Whether the item has no stock limit. It then needs no rights and no entry in the catalog.
    pub is_unlimited: bool,
    /// What to take off the price of each. It needs the same of the role as another price does.
    pub discount: Money,
    /// The rate of the tax that the price includes.
    pub tax_rate: Option<TaxRate>,
}

/// A basket to sell. It has one outcome, even if its items belong to several seams.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Sale {
    /// Its name, to which the till adds a stamp. A till sells under each name once, so a retry sells nothing more.
    pub name: SaleName,
    /// Its lines.
    pub lines: Vec<Offer>,
    /// Where and when it admits.
    pub gate: GateList,
    /// The buyer.
    pub customer: Customer,
    /// How long to wait for a seam if the till lacks the rights, if not the device's default.
    pub wait: Option<Duration>,
    /// Whether to save it as pending, instead of refusing it, if no seam can be asked.
    pub may_pend: bool,
    /// The cashier and the tender.
    pub drawer: Drawer,
    /// In place of the drawer's one tender. They add up to the total and the tip.
    pub tenders: Vec<Tender>,
    /// What the customer pays beyond the total. It is on the last of the tenders.
    pub tip: Money,
    /// What to take off the whole basket. The lines share it in proportion to their costs. One of them may be sold as two, a
    /// penny apart, so take the lines' ids from the receipt.
    pub discount: Money,
    /// By default the site's, or else that of the lines' listings. Some scope or listing must have been given it.
    pub currency: Option<Currency>,
}

/// What to give back of an order. By default, all that is valid.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Refund {
    /// Only these lines. An empty list is an error, since an app whose customer ticked none does not mean all.
    pub lines: Option<Vec<Name>>,
    /// Only these places, such as one ticket of four.
    pub places: Option<Vec<u64>>,
    /// The cashier and the tender.
    pub drawer: Drawer,
    /// In place of the drawer's one tender. They add up to what is paid back.
    pub tenders: Vec<Tender>,
    /// The trading day on which it is paid, if not that of the sale.
    pub day: Option<Name>,
}

/// The exchange of one line, or of some of its places, for another line.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Upgrade {
    /// The line to give up. By default, the one that has [`Self::places`], or else the first that is valid.
    pub line: Option<Name>,
    /// Only these places, such as one ticket of four. They must be named if the new line has fewer units than the old.
    pub places: Option<Vec<u64>>,
    /// What to have instead. If it would not admit on all the old line's days, it must name its own, or say that it
    /// does not admit.
    pub to: Offer,
    /// The new line's id, to which the till adds a stamp. With one, a retry upgrades nothing more.
    pub new_line: Option<Name>,
    /// As in [`Sale::wait`].
    pub wait: Option<Duration>,
    /// The cashier and the tender.
    pub drawer: Drawer,
    /// As in [`Refund::day`].
    pub day: Option<Name>,
}

/// The answer at the till.
#[derive(Debug, Clone, PartialEq, Eq)]
#[must_use]
#[allow(clippy::large_enum_variant, reason = "nearly every answer is the large one")]
pub enum Answer {
    /// Sold and saved. This is never revoked.
    Confirmed(Receipt),
    /// Nothing was written.
    Refused(Refused),
    /// Saved under this name and in this group, and to be settled by [`crate::Till::settle`].
    Pending(SaleName, Dot),
}

/// What one group did to a sale.
#[derive(Debug, Clone, PartialEq, Eq)]
#[non_exhaustive]
pub struct Receipt {
    /// The sale's whole name.
    pub sale: SaleName,
    /// Where and when it admits.
    pub gate: GateList,
    /// The group.
    pub group: Dot,
    /// The lines that it sold.
    pub sold: Vec<Line<Purchase>>,
    /// The lines that it ended, each with just the places and units that it did.
    pub ended: Vec<Line<Purchase>>,
    /// What each of the lines that it sold comes to.
    pub sold_charges: Vec<Charge>,
    /// What each of the lines that it ended is credited with.
    pub ended_charges: Vec<Charge>,
    /// What a sale took off the whole basket. The charges have it in them.
    pub discount: Money,
    /// The payment's currency, tenders, tip and tax. It is empty for a transfer.
    pub breakdown: Breakdown,
}

/// The end of a pending sale.
#[derive(Debug, Clone, PartialEq, Eq)]
#[allow(clippy::large_enum_variant, reason = "nearly every end is the large one")]
pub enum Settled {
    /// It went through.
    Confirmed(Receipt),
    /// It did not, for this reason, as this group records.
    Declined(SaleName, Refusal, Dot),
}

impl Offer {
    /// Seats, which admit, or a counted item such as a T-shirt, which does not.
    pub fn new(need: Need, price: Money) -> Self {
        Self { price: Some(price), ..Self::listed(need) }
    }

    /// Units on the catalog's terms.
    pub fn listed(need: Need) -> Self {
        Self {
            need,
            price: None,
            admits: None,
            days: Vec::new(),
            is_unlimited: false,
            discount: Money(0),
            tax_rate: None,
        }
    }

    /// A counted item that admits, such as a day pass.
    pub fn pass(need: Need, price: Money) -> Self {
        Self { admits: Some(true), ..Self::new(need, price) }
    }

    /// Admitting on each of these days.
    pub fn on(self, days: impl IntoIterator<Item = Name>) -> Self {
        Self { days: days.into_iter().collect(), ..self }
    }

    /// With no stock limit, as for a pint of beer.
    pub fn unlimited(self) -> Self {
        Self { is_unlimited: true, ..self }
    }

    pub(crate) fn terms(&self) -> Result<Terms, Error> {
        let Need { scope, item, want } = &self.need;
        let unlimited =
            self.is_unlimited.then(|| Unlimited { scope: *scope, item: item.clone(), count: want.count() });
        let price = self.price.ok_or_else(|| Error::NoPrice(item.clone()))? - self.discount;
        Ok(Terms { price, admits: self.admits, days: self.days.clone(), unlimited, is_listed: None })
    }

    fn has_a_possible_price(&self) -> bool {
        let price = self.price.unwrap_or_default();
        let can_pay_out = self.is_unlimited && !self.admits.unwrap_or(!self.days.is_empty());
        (price.0 >= 0 || can_pay_out) && price.times(self.need.want.count()).is_a_line_cost()
    }

    fn has_a_possible_discount(&self) -> bool {
        (Money(0)..=self.price.unwrap_or_default().max(Money(0))).contains(&self.discount)
    }

    /// No seam sees a line with no stock limit, so the till makes the checks that one would.
    fn check_unlimited(&self, device: &Device) -> Result<(), Error> {
        let Need { scope, item, want } = &self.need;
        if !matches!(want, Want::Count(1..)) || !(1..=ITEM_BYTES_MAX).contains(&item.len()) {
            return Err(Error::Unlimited);
        }
        let may_sell = device.topology()?.permit(device.identity()).may_sell(*scope, item);
        if may_sell { Ok(()) } else { Err(Error::MayNotSell(*scope, item.clone())) }
    }
}

impl Sale {
    /// A sale for its own site and day, to nobody in particular, that is never left pending.
    pub fn new(name: SaleName, lines: impl IntoIterator<Item = Offer>) -> Self {
        let (gate, lines) = (GateList::of(&name), lines.into_iter().collect());
        Self {
            name,
            lines,
            gate,
            customer: Customer::new(),
            wait: None,
            may_pend: false,
            drawer: Drawer::default(),
            tenders: Vec::new(),
            tip: Money(0),
            discount: Money(0),
            currency: None,
        }
    }
}

impl Receipt {
    /// What the customer pays besides any tip, or if negative is paid. An ended line counts for its share of what the sale took.
    pub fn total(&self) -> Money {
        self.charged().map(|(_, charge)| charge.total).sum()
    }

    /// That of a group which has sold and ended nothing.
    pub(crate) fn empty(sale: SaleName, gate: GateList, group: Dot) -> Self {
        let (sold, ended, sold_charges, ended_charges, discount, breakdown) = Default::default();
        Self { sale, gate, group, sold, ended, sold_charges, ended_charges, discount, breakdown }
    }

    /// Makes an empty one that of a sale.
    pub(crate) fn of_basket(
        self,
        sold: Vec<Line<Purchase>>,
        bill: &Bill,
        drawer: &Drawer,
    ) -> Result<Self, PaymentError> {
        let sold_charges = Pricing::of_basket(&sold);
        Self { sold, sold_charges, discount: bill.discount, ..self }.paid(bill.currency, bill.paying(drawer))
    }

    /// Gives one that has its lines the payment for them.
    pub(crate) fn paid(self, currency: Option<Currency>, paying: Paying<'_>) -> Result<Self, PaymentError> {
        let (taxes, tenders) = (Charge::taxes(self.charged()), paying.split(self.total())?);
        Ok(Self { breakdown: Breakdown { currency, taxes, tenders, correction: None }, ..self })
    }

    pub(crate) fn told(&self, drawer: &Drawer) -> Told {
        Told::new(self.total(), drawer, self.breakdown.clone())
    }

    fn charged(&self) -> impl Iterator<Item = (&Line<Purchase>, Charge)> {
        let ended = self.ended.iter().zip(self.ended_charges.iter().map(|charge| charge.paid_back()));
        self.sold.iter().zip(self.sold_charges.iter().copied()).chain(ended)
    }
}

/// Every unit needs a place, whose number must be exact in JSON, after an upgrade too.
const PLACES_MAX: u64 = 1_000_000_000_000_000;

/// The rights that some offers need, if they make sense.
pub(crate) fn basket(device: &Device, offers: &[Offer], wait: Option<Duration>) -> Result<Basket, Error> {
    if !(1..=LINES_MAX).contains(&offers.len()) {
        return Err(Error::NoLines);
    }
    if !offers.iter().all(Offer::has_a_possible_price) {
        return Err(Error::Price);
    }
    if !offers.iter().all(Offer::has_a_possible_discount) {
        return Err(PaymentError::LineDiscount.into());
    }
    if offers.iter().map(|offer| offer.need.want.count()).fold(0, u64::saturating_add) > PLACES_MAX {
        return Err(seamline_device::Error::InvalidArgument(format!(
            "a sale has at most {PLACES_MAX} units"
        ))
        .into());
    }
    let days: BTreeSet<_> = offers.iter().flat_map(|offer| &offer.days).collect();
    if days.len() > DAYS_MAX || offers.iter().any(|offer| offer.days.len() > DAYS_MAX) {
        return Err(Error::TooManyDays);
    }
    offers.iter().filter(|offer| offer.is_unlimited).try_for_each(|offer| offer.check_unlimited(device))?;
    let limited = offers.iter().filter(|offer| !offer.is_unlimited);
    let basket = Basket::new(limited.map(|offer| offer.need.clone()));
    Ok(Basket { wait: wait.unwrap_or(basket.wait), ..basket })
}
