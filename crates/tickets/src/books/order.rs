//! The order book: who bought what. It alone has what a refund needs, so a till watches nothing else.

use std::collections::{BTreeMap, BTreeSet};

use seamline_core::rights::{Refusal, Spend};
use seamline_core::{Scope, Units};
use seamline_device::{Entry, PendingRow, PendingState};
use serde::{Deserialize, Serialize};

use super::pages::Page;
use super::{Broken, GateList, Line, Slot};
use crate::{Money, Name, SaleName};

/// Whatever the app records of the buyer, by field.
pub type Customer = BTreeMap<String, String>;

/// Leaves the order row ample room for its lines.
pub(crate) const CUSTOMER_BYTES_MAX: usize = 16 << 10;

/// A sale, with all that has happened to it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Order {
    /// Its name.
    pub sale: SaleName,
    /// Whether it went through.
    pub state: State,
    /// Where and when it admits.
    pub gate: GateList,
    /// The buyer.
    pub customer: Customer,
    /// Its lines, ended ones included. None unless it is confirmed.
    pub lines: Vec<Line<Purchase>>,
    /// Its notes, by id.
    pub notes: BTreeMap<Name, String>,
}

/// Whether a sale went through.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum State {
    /// Its till has no rights for it yet. It is not valid at a gate.
    Pending,
    /// It was pending, and the rights could not be had. Only its notes are kept.
    Declined(Refusal),
    /// Final.
    Confirmed,
}

/// What was bought on one line.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Purchase {
    /// The price of one unit.
    pub price: Money,
    /// The units, all of one item. There are several spends if they came from several grants.
    pub spends: Vec<Spend>,
    /// For an upgrade, the line that it ended.
    pub replaces: Option<Name>,
    /// Whether it lets its holder in at the gates.
    pub admits: bool,
}

/// A confirmed sale's own row.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct OrderRow {
    pub basket: Vec<Purchase>,
    /// None for the usual case: the sale's own site and day.
    pub gate: Option<GateList>,
    pub customer: Customer,
}

/// All of a sale but its units. A pending sale keeps this until it has them.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Intent {
    pub sale: SaleName,
    pub gate: GateList,
    pub customer: Customer,
    pub lines: Vec<Terms>,
}

/// All of an offer but its units.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Terms {
    pub price: Money,
    pub admits: Option<bool>,
}

impl Order {
    /// The orders in some rows of the order book.
    pub fn read_all(entries: &[Entry]) -> impl Iterator<Item = Result<Self, Broken>> + use<> {
        Page::collect(entries).into_values().map(Self::read)
    }

    pub(super) fn read(page: Page) -> Result<Self, Broken> {
        // The pending row is the only one that can be rewritten, so it must not be able to undo a sale.
        let pending = if page.has(&Slot::Sale) { None } else { page.get(&Slot::Pending)? };
        let (state, gate, customer, lines) = match pending {
            Some(PendingRow { state: PendingState::Pending, intent, .. }) => {
                let Intent { gate, customer, .. } = page.decode(&intent)?;
                (State::Pending, Some(gate), customer, Vec::new())
            }
            Some(PendingRow { state: PendingState::Declined(refused), .. }) => {
                (State::Declined(refused.reason), None, Customer::new(), Vec::new())
            }
            Some(PendingRow { state: PendingState::Confirmed, .. }) | None => {
                let OrderRow { basket, gate, customer } = page.head()?;
                (State::Confirmed, gate, customer, page.lines(basket)?)
            }
        };
        let gate = gate.unwrap_or_else(|| GateList::of(&page.sale));
        let notes = notes(&page);
        Ok(Self { sale: page.sale, state, gate, customer, lines, notes })
    }

    /// The lines that have not ended.
    pub fn valid_lines(&self) -> impl Iterator<Item = &Line<Purchase>> {
        self.lines.iter().filter(|line| !line.ended)
    }
}

/// A note that was sent again is shown once. Of different notes with one id, all but the first keep their stamps.
fn notes(page: &Page) -> BTreeMap<Name, String> {
    let mut seen = BTreeSet::new();
    let mut notes = BTreeMap::new();
    for (stamped, text) in page.readable::<String>(Slot::Note) {
        let id = stamped.unstamped();
        if seen.insert((id.clone(), text.clone())) {
            notes.insert(if notes.contains_key(&id) { stamped } else { id }, text);
        }
    }
    notes
}

impl Terms {
    pub fn purchase(self, spends: Vec<Spend>, replaces: Option<Name>) -> Purchase {
        let admits = self.admits.unwrap_or_else(|| spends.iter().any(|spend| !spend.seats.is_empty()));
        Purchase { price: self.price, spends, replaces, admits }
    }
}

impl Purchase {
    /// The item, and the scope whose seam owns it.
    pub fn item(&self) -> Option<(Scope, &str)> {
        self.spends.first().map(|spend| (spend.grant.scope, spend.grant.item.as_str()))
    }

    /// The numbers of its units.
    pub fn units(&self) -> Units {
        self.spends.iter().flat_map(|spend| spend.units.ranges()).collect()
    }

    /// For seats, their labels, in the order of their units.
    pub fn seats(&self) -> Vec<String> {
        let labelled =
            self.spends.iter().flat_map(|spend| spend.units.iter().zip(spend.seats.iter().cloned()));
        labelled.collect::<BTreeMap<_, _>>().into_values().collect()
    }

    /// What the line cost.
    pub fn cost(&self) -> Money {
        self.price.times(self.units().len())
    }
}
