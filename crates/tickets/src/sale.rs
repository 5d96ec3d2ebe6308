//! What a till is asked, and what it answers.

use std::time::Duration;

use seamline_core::rights::Refusal;
use seamline_device::{Basket, Dot, Need, Refused};

use crate::books::Terms;
use crate::{Customer, Error, GateList, Line, Money, Name, Purchase, SaleName};

/// Units of one item, at a price.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Offer {
    /// The units.
    pub need: Need,
    /// The price of each.
    pub price: Money,
    /// Whether they let their holder in at the gates. By default seats do, and counted items do not.
    pub admits: Option<bool>,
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
}

/// The exchange of one line for another.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Upgrade {
    /// The line to give up. By default, the first that is valid.
    pub line: Option<Name>,
    /// What to have instead.
    pub to: Offer,
    /// The new line's id, to which the till adds a stamp. With one, a retry upgrades nothing more.
    pub new_line: Option<Name>,
    /// As in [`Sale::wait`].
    pub wait: Option<Duration>,
}

/// The answer at the till.
#[derive(Debug, Clone, PartialEq, Eq)]
#[must_use]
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
pub struct Receipt {
    /// The sale's whole name, for its barcode.
    pub sale: SaleName,
    /// The group.
    pub group: Dot,
    /// The lines that it sold.
    pub sold: Vec<Line<Purchase>>,
    /// The lines that it ended.
    pub ended: Vec<Line<Purchase>>,
}

/// The end of a pending sale.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Settled {
    /// It went through.
    Confirmed(Receipt),
    /// It did not, for this reason, as this group records.
    Declined(SaleName, Refusal, Dot),
}

impl Offer {
    /// Seats, which admit, or a counted item such as a T-shirt, which does not.
    pub fn new(need: Need, price: Money) -> Self {
        Self { need, price, admits: None }
    }

    /// A counted item that admits, such as a day pass.
    pub fn pass(need: Need, price: Money) -> Self {
        Self { need, price, admits: Some(true) }
    }

    pub(crate) fn terms(&self) -> Terms {
        Terms { price: self.price, admits: self.admits }
    }
}

impl Sale {
    /// A sale for its own site and day, to nobody in particular, that is never left pending.
    pub fn new(name: SaleName, lines: impl IntoIterator<Item = Offer>) -> Self {
        let (gate, lines) = (GateList::of(&name), lines.into_iter().collect());
        Self { name, lines, gate, customer: Customer::new(), wait: None, may_pend: false }
    }
}

impl Receipt {
    /// What the customer pays, or if negative is paid.
    pub fn total(&self) -> Money {
        let cost = |lines: &[Line<Purchase>]| lines.iter().map(|line| line.detail.cost()).sum::<Money>();
        cost(&self.sold) - cost(&self.ended)
    }
}

/// The rights that some offers need, if their prices make sense.
pub(crate) fn basket(offers: &[Offer], wait: Option<Duration>) -> Result<Basket, Error> {
    if offers.is_empty() {
        return Err(Error::NoLines);
    }
    let is_priced =
        |offer: &Offer| offer.price.0 >= 0 && offer.price.times(offer.need.want.count()) <= Money::LINE_MAX;
    if !offers.iter().all(is_priced) {
        return Err(Error::Price);
    }
    let basket = Basket::new(offers.iter().map(|offer| offer.need.clone()));
    Ok(Basket { wait: wait.unwrap_or(basket.wait), ..basket })
}
