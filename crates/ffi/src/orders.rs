//! What tills are asked and what they answer, as apps see it.

use std::collections::HashMap;

use seamline_core::Scope;
use seamline_device::Refusal;
use seamline_tickets::{
    self as tickets, Charge, Currency, Drawer, GateList, Money, Name, Purchase, SaleName, State, TaxRate,
};

use crate::error::{Result, SeamlineError, signed};
use crate::gates::{Code, places};
use crate::limited::{Need, Refused};
use crate::payments::{Tax, Tendered, tax_rate, taxes, tendered};

crate::crosses_as_text!(Name);
crate::crosses_as_text!(SaleName);

/// Who may come in at one site on one day.
#[uniffi::remote(Record)]
pub struct GateList {
    pub site: Scope,
    pub day: Name,
}

/// Units of one item. What is left out comes from the catalog.
#[derive(uniffi::Record)]
pub struct Offer {
    pub need: Need,
    /// The price of each unit, in pence, cents or the like. The role must allow one that is not the catalog's.
    #[uniffi(default = None)]
    pub price: Option<i64>,
    /// Whether they let their holder in at the gates. By default seats and lines with days do, and the rest do not.
    #[uniffi(default = None)]
    pub admits: Option<bool>,
    /// The days on which they admit. By default, the day of the sale's gate list.
    #[uniffi(default = [])]
    pub days: Vec<Name>,
    /// Whether the item has no stock limit. It then needs no rights and no entry in the catalog.
    #[uniffi(default = false)]
    pub unlimited: bool,
    /// What to take off the price of each unit.
    #[uniffi(default = 0)]
    pub discount: i64,
    /// The percentage of tax that the price includes.
    #[uniffi(default = None)]
    pub tax_rate: Option<f64>,
}

/// Who handles a payment, and how it is paid. Either may be left empty.
#[uniffi::remote(Record)]
pub struct Drawer {
    #[uniffi(default = "")]
    pub cashier: String,
    #[uniffi(default = "")]
    pub tender: String,
}

/// The payments of one trading day.
#[derive(uniffi::Record)]
pub struct Takings {
    /// What the tills have taken in all, after refunds and without tips.
    pub total: i64,
    /// One for each till, cashier and tender.
    pub sums: Vec<Sum>,
    /// How many rows of the ledger make no sense, and are left out. No honest till writes one.
    pub unreadable: i64,
    /// None unless all its payments name it.
    pub currency: Option<Currency>,
    pub tips: i64,
    /// The tax that the total includes, and the same by rate.
    pub tax: i64,
    pub taxes: Vec<Tax>,
    /// Whether a site's may lack payments that have receipts, as while its uplink or a region is down.
    #[uniffi(default = false)]
    pub short: bool,
}

/// Some payments, added up.
#[derive(uniffi::Record)]
pub struct Sum {
    pub till: String,
    pub cashier: String,
    pub tender: String,
    /// How many sales, refunds and upgrades.
    pub payments: i64,
    pub taken: i64,
    pub paid_out: i64,
    /// What was taken, less what was paid out.
    pub total: i64,
    pub tips: i64,
    /// What is left in the drawer: the total and the tips.
    pub drawer: i64,
}

/// What was bought on one line of a sale.
#[derive(uniffi::Record)]
pub struct Line {
    /// "1", "2" and so on for the basket. An upgrade's line has a stamp.
    pub id: Name,
    /// Whether all of it has been refunded or upgraded away.
    pub ended: bool,
    /// A number for each unit, counted from 1 through the basket. At most the first 10,000 are listed.
    pub places: Vec<i64>,
    /// Those that have been refunded or upgraded away.
    pub ended_places: Vec<i64>,
    /// The days on which it admits, unless that is just the day of the sale's gate list.
    pub days: Vec<Name>,
    pub item: String,
    pub count: i64,
    /// For seats, their labels.
    pub seats: Vec<String>,
    /// The price of each unit, before its discount.
    pub price: i64,
    /// For an upgrade, the line that it ended.
    pub replaces: Option<Name>,
    /// Whether it lets its holder in at the gates.
    pub admits: bool,
    /// In an order: whom it was transferred to, if it was.
    #[uniffi(default = None)]
    pub holder: Option<HashMap<String, String>>,
    /// What was taken off each unit.
    #[uniffi(default = 0)]
    pub discount: i64,
    /// What it came to after every discount. Refunding it pays that back.
    #[uniffi(default = 0)]
    pub total: i64,
    /// As a percentage.
    #[uniffi(default = None)]
    pub tax_rate: Option<f64>,
    /// The tax in its total.
    #[uniffi(default = 0)]
    pub tax: i64,
}

/// What one group did to a sale.
#[derive(uniffi::Record)]
pub struct Receipt {
    /// The sale's whole name.
    pub sale: SaleName,
    /// The lines that it sold.
    pub sold: Vec<Line>,
    /// The lines that it ended.
    pub ended: Vec<Line>,
    /// What the customer pays besides the tip, or if negative is paid.
    pub total: i64,
    /// A signed code for each person whom `sold` admits. If they could not be signed, `reprint` says why.
    pub codes: Vec<Code>,
    /// They add up to the total and the tip.
    #[uniffi(default = [])]
    pub tenders: Vec<Tendered>,
    #[uniffi(default = 0)]
    pub tip: i64,
    /// What a sale took off the whole basket.
    #[uniffi(default = 0)]
    pub discount: i64,
    /// The tax that the total includes, and the same by rate.
    #[uniffi(default = 0)]
    pub tax: i64,
    #[uniffi(default = [])]
    pub taxes: Vec<Tax>,
    #[uniffi(default = None)]
    pub currency: Option<Currency>,
}

/// The answer at the till.
#[derive(uniffi::Enum)]
pub enum Answer {
    /// Sold and saved. This is never revoked.
    Confirmed { receipt: Receipt },
    /// Nothing was written.
    Refused { need: i32, reason: Refusal },
    /// Saved, to be settled later. It is not a sale yet.
    Pending { sale: SaleName },
}

/// The end of a pending sale.
#[derive(uniffi::Enum)]
pub enum Settled {
    /// It went through.
    Confirmed { receipt: Receipt },
    /// It never will.
    Declined { sale: SaleName, reason: Refusal },
}

/// Whether a sale went through.
#[derive(uniffi::Enum)]
pub enum OrderState {
    Pending,
    Declined,
    Confirmed,
}

/// A sale, with all that has happened to it.
#[derive(uniffi::Record)]
pub struct Order {
    pub sale: SaleName,
    pub state: OrderState,
    /// If it was declined, why.
    pub refusal: Option<Refusal>,
    /// Where and when it admits.
    pub gate: GateList,
    pub customer: HashMap<String, String>,
    /// Its lines, ended ones included. None unless it is confirmed.
    pub lines: Vec<Line>,
    /// Its notes, by id.
    pub notes: HashMap<String, String>,
    /// What was taken off the whole basket. The lines' totals have it in them.
    #[uniffi(default = 0)]
    pub discount: i64,
    #[uniffi(default = None)]
    pub currency: Option<Currency>,
}

/// What a search found.
#[derive(uniffi::Record)]
pub struct Found {
    pub orders: Vec<Order>,
    /// Whether others match too.
    pub more: bool,
}

impl TryFrom<Offer> for tickets::Offer {
    type Error = SeamlineError;

    fn try_from(offer: Offer) -> Result<Self> {
        Ok(Self {
            need: offer.need.try_into()?,
            price: offer.price.map(Money),
            admits: offer.admits,
            days: offer.days,
            is_unlimited: offer.unlimited,
            discount: Money(offer.discount),
            tax_rate: tax_rate(offer.tax_rate)?,
        })
    }
}

pub(crate) fn lines(lines: Vec<tickets::Line<Purchase>>, charges: Vec<Charge>) -> Vec<Line> {
    let line = |(tickets::Line::<Purchase> { id, places: all, ended_places, ended, detail }, charge): (
        _,
        Charge,
    )| Line {
        id,
        ended,
        places: places(&all),
        ended_places: places(&ended_places),
        item: detail.item().map_or("", |(_, item)| item).to_owned(),
        count: signed(detail.count()),
        seats: detail.seats(),
        price: detail.full_price().0,
        discount: detail.discount.0,
        total: charge.total.0,
        tax_rate: detail.tax_rate.map(TaxRate::percent),
        tax: charge.tax.0,
        admits: detail.admits,
        replaces: detail.replaces,
        days: detail.days,
        holder: None,
    };
    lines.into_iter().zip(charges).map(line).collect()
}

impl Receipt {
    /// What is confirmed is answered so, even if its codes cannot be signed.
    pub(crate) async fn signed(receipt: tickets::Receipt, till: &tickets::Till) -> Self {
        let codes = till.sign(&receipt).await.unwrap_or_default();
        Self { codes: codes.into_iter().map(Into::into).collect(), ..Self::unsigned(receipt) }
    }

    pub(crate) fn unsigned(receipt: tickets::Receipt) -> Self {
        Self {
            total: receipt.total().0,
            sale: receipt.sale,
            sold: lines(receipt.sold, receipt.sold_charges),
            ended: lines(receipt.ended, receipt.ended_charges),
            codes: Vec::new(),
            tip: receipt.breakdown.tip().0,
            discount: receipt.discount.0,
            tax: receipt.breakdown.tax().0,
            taxes: taxes(&receipt.breakdown.taxes),
            currency: receipt.breakdown.currency,
            tenders: tendered(receipt.breakdown.tenders),
        }
    }
}

impl Answer {
    pub(crate) async fn signed(answer: tickets::Answer, till: &tickets::Till) -> Self {
        match answer {
            tickets::Answer::Confirmed(receipt) => {
                Self::Confirmed { receipt: Receipt::signed(receipt, till).await }
            }
            tickets::Answer::Refused(refused) => {
                let Refused { need, reason } = refused.into();
                Self::Refused { need, reason }
            }
            tickets::Answer::Pending(sale, _) => Self::Pending { sale },
        }
    }
}

impl Settled {
    pub(crate) async fn signed(settled: tickets::Settled, till: &tickets::Till) -> Self {
        match settled {
            tickets::Settled::Confirmed(receipt) => {
                Self::Confirmed { receipt: Receipt::signed(receipt, till).await }
            }
            tickets::Settled::Declined(sale, reason, _) => Self::Declined { sale, reason },
        }
    }
}

impl From<tickets::Order> for Order {
    fn from(order: tickets::Order) -> Self {
        let (state, refusal) = match order.state {
            State::Pending => (OrderState::Pending, None),
            State::Declined(reason) => (OrderState::Declined, Some(reason)),
            State::Confirmed => (OrderState::Confirmed, None),
        };
        let details = |(_, details): (_, Option<&tickets::Customer>)| {
            HashMap::from_iter(details.cloned().unwrap_or_default())
        };
        let holders = Vec::from_iter(order.holders().into_iter().map(|holder| holder.map(details)));
        let charges = order.charges();
        Self {
            discount: order.discount.0,
            currency: order.currency,
            sale: order.sale,
            state,
            refusal,
            gate: order.gate,
            customer: order.customer.into_iter().collect(),
            lines: lines(order.lines, charges)
                .into_iter()
                .zip(holders)
                .map(|(line, holder)| Line { holder, ..line })
                .collect(),
            notes: order.notes.into_iter().map(|(id, text)| (id.to_string(), text)).collect(),
        }
    }
}

impl From<tickets::Takings> for Takings {
    fn from(takings: tickets::Takings) -> Self {
        let sum = |((till, Drawer { cashier, tender }), sum): (_, tickets::Sum)| Sum {
            till,
            cashier,
            tender,
            payments: signed(sum.payments),
            taken: sum.taken.0,
            paid_out: sum.paid_out.0,
            total: sum.total().0,
            tips: sum.tips.0,
            drawer: sum.drawer().0,
        };
        Self {
            total: takings.total().0,
            currency: takings.currency,
            tips: takings.tips().0,
            tax: takings.tax().0,
            taxes: taxes(&takings.taxes),
            unreadable: signed(takings.unreadable),
            short: takings.is_short,
            sums: takings.sums.into_iter().map(sum).collect(),
        }
    }
}
