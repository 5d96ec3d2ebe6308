//! Every write to the books. What touches stock or money goes into all four, in the caller's one group.
//!
//! Each write is to a key that is new, or that a racing device gives the same value, so none needs to read first.

use seamline_core::codec;
use seamline_device::{Error, Transaction};
use serde::Serialize;

use super::{Admission, Book, GateList, Line, OrderRow, Purchase, ScanRow, Slot, Taken};
use crate::{Customer, Money, Name, SaleName};

/// One sale's place in the books, open for writing.
pub struct Writer<'a, 'view> {
    pub transaction: &'a mut Transaction<'view>,
    pub sale: &'a SaleName,
    pub gate: &'a GateList,
}

impl Writer<'_, '_> {
    /// Writes a confirmed sale.
    pub fn sale(&mut self, basket: Vec<Purchase>, customer: Customer) -> Result<(), Error> {
        let taken: Vec<_> = basket.iter().filter_map(taken).collect();
        self.put(Book::Stock, &Slot::Sale, &taken)?;
        self.put(Book::Gate(self.gate), &Slot::Sale, &Vec::from_iter(taken.into_iter().map(admission)))?;
        self.put(Book::Ledger, &Slot::Sale, &basket.iter().map(Purchase::cost).sum::<Money>())?;
        let gate = (*self.gate != GateList::of(self.sale)).then(|| self.gate.clone());
        self.put(Book::Orders, &Slot::Sale, &OrderRow { basket, gate, customer })
    }

    /// Adds a line to a confirmed sale.
    pub fn add_line(&mut self, id: &Name, purchase: &Purchase) -> Result<(), Error> {
        let slot = Slot::Added(id.clone());
        if let Some(taken) = taken(purchase) {
            self.put(Book::Stock, &slot, &taken)?;
            self.put(Book::Gate(self.gate), &slot, &admission(taken))?;
        }
        self.put(Book::Ledger, &slot, &purchase.cost())?;
        self.put(Book::Orders, &slot, purchase)
    }

    /// Voids a line, credits it, and puts its units back on sale. Doing so twice is the same as once.
    pub fn end_line(&mut self, line: &Line<Purchase>) -> Result<(), Error> {
        let slot = Slot::Ended(line.id.clone());
        line.detail.spends.iter().for_each(|spend| self.transaction.refund(spend));
        self.put(Book::Orders, &slot, &())?;
        self.put(Book::Stock, &slot, &())?;
        self.put(Book::Ledger, &slot, &-line.detail.cost())?;
        self.put(Book::Gate(self.gate), &slot, &())
    }

    pub fn note(&mut self, id: &Name, text: &str) -> Result<(), Error> {
        self.put(Book::Orders, &Slot::Note(id.clone()), &text)
    }

    pub fn scan(&mut self, id: &Name, scan: &ScanRow) -> Result<(), Error> {
        self.put(Book::Gate(self.gate), &Slot::Scan(id.clone()), scan)
    }

    fn put(&mut self, book: Book<'_>, slot: &Slot, value: &impl Serialize) -> Result<(), Error> {
        let (scope, key) = book.place(self.sale, slot);
        self.transaction.put(scope, &key, codec::encode(value))
    }
}

fn taken(purchase: &Purchase) -> Option<Taken> {
    let (scope, item) = purchase.item()?;
    Some(Taken { scope, item: item.to_owned(), units: purchase.units(), seats: purchase.seats() })
}

fn admission(Taken { item, units, seats, .. }: Taken) -> Admission {
    Admission { item, count: units.len(), seats }
}
