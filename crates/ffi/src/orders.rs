//! What tills and gates are asked and what they answer, as apps see it.

use std::collections::HashMap;

use seamline_core::Scope;
use seamline_device::Refusal;
use seamline_tickets::{self as tickets, GateList, Money, Name, Purchase, SaleName, State, Verdict};

use crate::error::{Result, SeamlineError, signed};
use crate::limited::{Need, Refused};

crate::crosses_as_text!(Name);
crate::crosses_as_text!(SaleName);

/// Who may come in at one site on one day.
#[uniffi::remote(Record)]
pub struct GateList {
    pub site: Scope,
    pub day: Name,
}

/// Units of one item, at a price.
#[derive(uniffi::Record)]
pub struct Offer {
    pub need: Need,
    /// The price of each unit, in pence, cents or the like.
    pub price: i64,
    /// Whether they let their holder in at the gates. By default seats do, and counted items do not.
    #[uniffi(default = None)]
    pub admits: Option<bool>,
}

/// What was bought on one line of a sale.
#[derive(uniffi::Record)]
pub struct Line {
    /// "1", "2" and so on for the basket. An upgrade's line has a stamp.
    pub id: Name,
    /// Whether it has been refunded or upgraded away.
    pub ended: bool,
    pub item: String,
    pub count: i64,
    /// For seats, their labels.
    pub seats: Vec<String>,
    /// The price of each unit.
    pub price: i64,
    /// For an upgrade, the line that it ended.
    pub replaces: Option<Name>,
    /// Whether it lets its holder in at the gates.
    pub admits: bool,
}

/// What one group did to a sale.
#[derive(uniffi::Record)]
pub struct Receipt {
    /// The sale's whole name, for its barcode.
    pub sale: SaleName,
    /// The lines that it sold.
    pub sold: Vec<Line>,
    /// The lines that it ended.
    pub ended: Vec<Line>,
    /// What the customer pays, or if negative is paid.
    pub total: i64,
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
}

/// What a gate says of a ticket on its list.
#[uniffi::remote(Enum)]
pub enum Verdict {
    /// Come in.
    Admitted,
    /// It has been admitted before.
    Duplicate,
    /// No valid line admits: it was refunded, or is a receipt for something else.
    Void,
}

/// One line of a ticket.
#[derive(uniffi::Record)]
pub struct Admission {
    pub id: Name,
    /// Whether it has been refunded or upgraded away.
    pub ended: bool,
    pub item: String,
    pub count: i64,
    pub seats: Vec<String>,
    /// Whether it lets its holder in.
    pub admits: bool,
}

/// One showing of a ticket at a gate.
#[derive(uniffi::Record)]
pub struct Scan {
    pub id: Name,
    /// What its gate said at the time.
    pub verdict: Verdict,
    /// Whether staff should look into it: it is not the first admission, or no line admits any more.
    pub flagged: bool,
}

/// A sale, as a gate sees it.
#[derive(uniffi::Record)]
pub struct Ticket {
    pub sale: SaleName,
    pub lines: Vec<Admission>,
    /// The earliest first.
    pub scans: Vec<Scan>,
}

impl TryFrom<Offer> for tickets::Offer {
    type Error = SeamlineError;

    fn try_from(Offer { need, price, admits }: Offer) -> Result<Self> {
        Ok(Self { need: need.try_into()?, price: Money(price), admits })
    }
}

fn lines(lines: Vec<tickets::Line<Purchase>>) -> Vec<Line> {
    let line = |tickets::Line::<Purchase> { id, ended, detail }| Line {
        id,
        ended,
        item: detail.item().map_or("", |(_, item)| item).to_owned(),
        count: signed(detail.units().len()),
        seats: detail.seats(),
        price: detail.price.0,
        admits: detail.admits,
        replaces: detail.replaces,
    };
    lines.into_iter().map(line).collect()
}

impl From<tickets::Receipt> for Receipt {
    fn from(receipt: tickets::Receipt) -> Self {
        Self {
            total: receipt.total().0,
            sale: receipt.sale,
            sold: lines(receipt.sold),
            ended: lines(receipt.ended),
        }
    }
}

impl From<tickets::Answer> for Answer {
    fn from(answer: tickets::Answer) -> Self {
        match answer {
            tickets::Answer::Confirmed(receipt) => Self::Confirmed { receipt: receipt.into() },
            tickets::Answer::Refused(refused) => {
                let Refused { need, reason } = refused.into();
                Self::Refused { need, reason }
            }
            tickets::Answer::Pending(sale, _) => Self::Pending { sale },
        }
    }
}

impl From<tickets::Settled> for Settled {
    fn from(settled: tickets::Settled) -> Self {
        match settled {
            tickets::Settled::Confirmed(receipt) => Self::Confirmed { receipt: receipt.into() },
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
        Self {
            sale: order.sale,
            state,
            refusal,
            gate: order.gate,
            customer: order.customer.into_iter().collect(),
            lines: lines(order.lines),
            notes: order.notes.into_iter().map(|(id, text)| (id.to_string(), text)).collect(),
        }
    }
}

impl From<tickets::Ticket> for Ticket {
    fn from(tickets::Ticket { sale, lines, scans }: tickets::Ticket) -> Self {
        let line =
            |tickets::Line { id, ended, detail: tickets::Admission { item, count, seats, admits } }| {
                Admission { id, ended, item, count: signed(count), seats, admits }
            };
        let scan = |tickets::Scan { id, verdict, flagged, .. }| Scan { id, verdict, flagged };
        Self {
            sale,
            lines: lines.into_iter().map(line).collect(),
            scans: scans.into_iter().map(scan).collect(),
        }
    }
}
