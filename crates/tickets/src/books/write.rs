//! Every write to the books. What touches stock or money goes into all four, in the caller's one group.
//!
//! Each write is to a key that ends in a fresh stamp, so none needs to read first, and none replaces anything.

use std::collections::BTreeMap;
use std::time::SystemTime;

use seamline_core::codec;
use seamline_device::{Error, Identity, Transaction};
use serde::Serialize;

use super::ledger::PaymentRow;
use super::{Admission, Book, GateList, Line, OrderRow, Purchase, ScanRow, Slot, Taken, Verdict};
use crate::{Customer, Money, Name, Receipt, SaleName};

/// One sale's place in the books, open for writing.
pub struct Writer<'a, 'view> {
    pub transaction: &'a mut Transaction<'view>,
    pub author: &'a Identity,
    pub sale: &'a SaleName,
    pub gate: &'a GateList,
}

impl Writer<'_, '_> {
    /// Writes a confirmed sale.
    pub fn sale(&mut self, basket: Vec<Purchase>, customer: Customer) -> Result<Receipt, Error> {
        let line = |(index, detail)| Line { id: Name::of_line(index), ended: false, detail };
        let receipt = self.receipt(basket.iter().cloned().enumerate().map(line).collect(), Vec::new());
        self.put(Book::Stock, &Slot::Sale, &Vec::from_iter(basket.iter().filter_map(taken)))?;
        self.put(Book::Gate(self.gate), &Slot::Sale, &Vec::from_iter(basket.iter().filter_map(admission)))?;
        self.put(Book::Ledger, &Slot::Sale, &self.payment(receipt.total()))?;
        let gate = (*self.gate != GateList::of(self.sale)).then(|| self.gate.clone());
        self.put(Book::Orders, &Slot::Sale, &OrderRow { basket, gate, customer })?;
        Ok(receipt)
    }

    /// Writes a refund or an upgrade: ends some lines, adds others, and records the payment of the difference.
    pub fn exchange(
        &mut self,
        ended: Vec<Line<Purchase>>,
        sold: Vec<Line<Purchase>>,
    ) -> Result<Receipt, Error> {
        let stamp = self.stamp();
        ended.iter().try_for_each(|line| self.end_line(line, &stamp))?;
        sold.iter().try_for_each(|line| self.add_line(line))?;
        let receipt = self.receipt(sold, ended);
        let payment = PaymentRow {
            added: receipt.sold.iter().map(|line| (line.id.clone(), line.detail.cost())).collect(),
            ended: receipt.ended.iter().map(|line| (line.id.clone(), -line.detail.cost())).collect(),
            ..self.payment(receipt.total())
        };
        self.put(Book::Ledger, &Slot::Payment(stamp), &payment)?;
        Ok(receipt)
    }

    pub fn note(&mut self, id: &Name, text: &str) -> Result<(), Error> {
        self.put(Book::Orders, &Slot::Note(id.stamped(&self.stamp())), &text)
    }

    pub fn scan(&mut self, id: &Name, scans_seen: usize, verdict: Verdict) -> Result<(), Error> {
        let scan = ScanRow { scans_seen, clock_ms: clock_ms(), verdict };
        self.put(Book::Gate(self.gate), &Slot::Scan(id.stamped(&self.stamp())), &scan)
    }

    pub fn stamp(&self) -> Name {
        Name::stamp(self.author.device, self.transaction.dot().writer)
    }

    fn add_line(&mut self, line: &Line<Purchase>) -> Result<(), Error> {
        let slot = Slot::Added(line.id.clone());
        if let Some((taken, admission)) = taken(&line.detail).zip(admission(&line.detail)) {
            self.put(Book::Stock, &slot, &taken)?;
            self.put(Book::Gate(self.gate), &slot, &admission)?;
        }
        self.put(Book::Orders, &slot, &line.detail)
    }

    /// Voids a line, and puts its units back on sale. However many tills do so, the units are freed once.
    fn end_line(&mut self, line: &Line<Purchase>, stamp: &Name) -> Result<(), Error> {
        let slot = Slot::Ended { line: line.id.clone(), stamp: stamp.clone() };
        line.detail.spends.iter().for_each(|spend| self.transaction.refund(spend));
        self.put(Book::Orders, &slot, &())?;
        self.put(Book::Stock, &slot, &())?;
        self.put(Book::Gate(self.gate), &slot, &())
    }

    fn receipt(&self, sold: Vec<Line<Purchase>>, ended: Vec<Line<Purchase>>) -> Receipt {
        Receipt { sale: self.sale.clone(), group: self.transaction.dot(), sold, ended }
    }

    fn payment(&self, amount: Money) -> PaymentRow {
        PaymentRow {
            amount,
            till: self.author.name.clone(),
            site: Some(self.author.home).filter(|home| *home != self.sale.site),
            clock_ms: clock_ms(),
            added: BTreeMap::new(),
            ended: BTreeMap::new(),
        }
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

fn admission(purchase: &Purchase) -> Option<Admission> {
    let Taken { item, units, seats, .. } = taken(purchase)?;
    Some(Admission { item, count: units.len(), seats, admits: purchase.admits })
}

fn clock_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis().try_into().unwrap_or(u64::MAX)
}
