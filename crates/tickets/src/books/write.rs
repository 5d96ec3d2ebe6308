//! Every write to the books. What touches stock or money goes into all four, in the caller's one group.
//!
//! Each write is to a key that ends in a fresh stamp, so none needs to read first, and none replaces anything.

use seamline_core::byline::Byline;
use seamline_core::{DeviceId, Units, fail_point};
use seamline_device::{Error, Identity, Transaction};
use serde::Serialize;

use super::key::outside_payment;
use super::line::{AddedRow, EndRow, Ending};
use super::parts::StockRow;
use super::row::{self, Nested};
use super::{Admission, Book, GateList, Line, Order, OrderRow, PaymentRow, Purchase, ScanRow, Slot, Taken};
use crate::{Customer, Drawer, Money, Name, Receipt, SaleName};

/// A refund of more lines ends them all with one row in each book. A row for each line and each day would not fit in a group.
const OWN_ROWS_LINES_MAX: usize = 8;
/// So does one that would write more rows than this into gate lists. Each upgrade can put a sale on further days.
const OWN_LIST_ROWS_MAX: usize = 64;

/// A gate list that a sale is on, and the [`EndRow::basket_day`] of its rows there.
type Listing = (GateList, Option<Name>);

/// One sale's place in the books, open for writing.
pub struct Writer<'a, 'view> {
    pub transaction: &'a mut Transaction<'view>,
    pub author: &'a Identity,
    pub sale: &'a SaleName,
    pub gate: &'a GateList,
    pub drawer: &'a Drawer,
}

/// A refund or an upgrade.
pub struct Exchange<'a> {
    pub order: &'a Order,
    /// Lines of that order, each with the places to end.
    pub ended: Vec<(&'a Line<Purchase>, Units)>,
    pub sold: Option<Line<Purchase>>,
    /// The trading day of the payment, if not the sale's.
    pub day: Option<&'a Name>,
    /// A fresh one.
    pub stamp: Name,
}

impl Writer<'_, '_> {
    /// Writes a confirmed sale.
    pub fn sale(&mut self, basket: Vec<Purchase>, customer: Customer) -> Result<Receipt, Error> {
        let lines = Line::basket(basket.iter().map(|purchase| (purchase.count(), purchase.clone())));
        let receipt = self.receipt(lines, Vec::new());
        let unlimited = basket.iter().enumerate().filter(|(_, purchase)| purchase.unlimited.is_some());
        let stock = StockRow {
            basket: basket.iter().filter_map(taken).collect(),
            unlimited: unlimited.map(|(index, purchase)| (index, purchase.count())).collect(),
        };
        self.put(Book::Stock, &Slot::Sale, &stock)?;
        for list in self.gate.and_days_of(&basket) {
            let admissions = basket.iter().filter_map(|purchase| admission(purchase, self.gate, &list));
            self.put(Book::Gate(&list), &Slot::Sale, &Vec::from_iter(admissions))?;
        }
        self.put(Book::Ledger, &Slot::Sale, &self.payment(receipt.total()))?;
        let gate = (*self.gate != GateList::of(self.sale)).then(|| self.gate.clone());
        let basket = basket.into_iter().map(Nested).collect();
        self.put(Book::Orders, &Slot::Sale, &OrderRow { basket, customer, gate })?;
        Ok(receipt)
    }

    /// Ends some places, perhaps adds a line, and records the payment of the difference.
    pub fn exchange(
        &mut self,
        Exchange { order, ended, sold, day, stamp }: Exchange<'_>,
    ) -> Result<Receipt, Error> {
        let basket = order.lines.iter().filter(|line| line.id.is_of_basket());
        let basket_lists = self.gate.and_days_of(basket.map(|line| &line.detail));
        let lists = self.gate.and_days_of(order.lines.iter().chain(&sold).map(|line| &line.detail));
        let with_basket_day = |list| {
            let basket_day = (!basket_lists.contains(&list)).then(|| self.gate.day.clone());
            (list, basket_day)
        };
        let lists = Vec::from_iter(lists.into_iter().map(with_basket_day));
        let parts = ended.iter().map(|(line, places)| line.part(places)).collect();
        let receipt = self.receipt(Vec::from_iter(sold), parts);
        let mut payment = self.payment(receipt.total());
        let mut endings = Vec::new();
        for ((line, places), part) in ended.iter().zip(&receipt.ended) {
            let ending = Ending::of(line, places);
            // However many tills do this, the units are freed once.
            let freed = if fail_point!("refund-frees-whole-line") { line } else { part };
            freed.detail.spends.iter().for_each(|spend| self.transaction.refund(spend));
            payment.ended.insert(line.id.clone(), (-part.detail.cost(), ending.clone()));
            endings.push((line.id.clone(), ending));
        }
        let is_large = endings.len() > OWN_ROWS_LINES_MAX || endings.len() * lists.len() > OWN_LIST_ROWS_MAX;
        let lines_per_row = if is_large { endings.len() } else { 1 };
        for endings in endings.chunks(lines_per_row) {
            self.end(endings, &stamp, &lists)?;
        }
        for line in &receipt.sold {
            self.add_line(line, &lists)?;
            payment.added.insert(line.id.clone(), line.detail.cost());
        }
        payment.day = day.filter(|day| **day != self.sale.day).cloned();
        self.put(Book::Ledger, &Slot::Payment(stamp.clone()), &payment)?;

        let (home, day) = (self.author.home, day.unwrap_or(&self.sale.day));
        if payment.is_outside() {
            let (amount, drawer) = (payment.amount, payment.drawer);
            let copy = PaymentRow {
                amount,
                byline: payment.byline,
                clock_ms: payment.clock_ms,
                drawer,
                ..PaymentRow::default()
            };
            self.transaction.put_greatest(
                home,
                &outside_payment("ledger", day, &stamp),
                row::encode(&copy),
            )?;
        }
        self.drawer.remember(self.transaction, &outside_payment("order", day, &stamp), receipt.total());
        Ok(receipt)
    }

    fn add_line(
        &mut self,
        Line { id, places, detail, .. }: &Line<Purchase>,
        lists: &[Listing],
    ) -> Result<(), Error> {
        let slot = Slot::Added(id.clone());
        if let Some(detail) = taken(detail) {
            self.put(Book::Stock, &slot, &AddedRow { places: places.clone(), detail, basket_day: None })?;
        }
        for (list, basket_day) in lists {
            if let Some(detail) = admission(detail, self.gate, list) {
                let row = AddedRow { places: places.clone(), detail, basket_day: basket_day.clone() };
                self.put(Book::Gate(list), &slot, &row)?;
            }
        }
        self.put(Book::Orders, &slot, &AddedRow { places: places.clone(), detail, basket_day: None })
    }

    /// Voids all or part of some lines, with one row in each book.
    fn end(&mut self, endings: &[(Name, Ending)], stamp: &Name, lists: &[Listing]) -> Result<(), Error> {
        let Some(((line, ending), others)) = endings.split_first() else { return Ok(()) };
        let slot = Slot::Ended { line: line.clone(), stamp: stamp.clone() };
        let mut row =
            EndRow { ending: ending.clone(), basket_day: None, others: others.iter().cloned().collect() };
        self.put(Book::Orders, &slot, &row)?;
        self.put(Book::Stock, &slot, &row)?;
        for (list, basket_day) in if fail_point!("refund-misses-other-days") { &lists[..1] } else { lists } {
            row.basket_day.clone_from(basket_day);
            self.put(Book::Gate(list), &slot, &row)?;
        }
        Ok(())
    }

    fn receipt(&self, sold: Vec<Line<Purchase>>, ended: Vec<Line<Purchase>>) -> Receipt {
        Receipt {
            sale: self.sale.clone(),
            gate: self.gate.clone(),
            group: self.transaction.dot(),
            sold,
            ended,
        }
    }

    fn payment(&self, amount: Money) -> PaymentRow {
        PaymentRow {
            amount,
            byline: Byline::new(self.transaction.dot(), self.author),
            clock_ms: self.transaction.clock_ms(),
            drawer: self.drawer.clone(),
            site: Some(self.author.home).filter(|home| *home != self.sale.site),
            ..PaymentRow::default()
        }
    }

    fn put(&mut self, book: Book<'_>, slot: &Slot, value: &impl Serialize) -> Result<(), Error> {
        let (scope, key) = book.place(self.sale, slot);
        self.transaction.put_greatest(scope, &key, row::encode(value))
    }
}

pub fn write_note(
    transaction: &mut Transaction<'_>,
    author: DeviceId,
    sale: &SaleName,
    id: &Name,
    text: &str,
) -> Result<(), Error> {
    let (scope, key) = Book::Orders.place(sale, &Slot::Note(id.stamped(&stamp(author, transaction))));
    transaction.put_greatest(scope, &key, row::encode(&text))
}

pub fn write_scan(
    transaction: &mut Transaction<'_>,
    list: &GateList,
    sale: &SaleName,
    stamped_id: Name,
    scan: &ScanRow,
) -> Result<(), Error> {
    let (scope, key) = Book::Gate(list).place(sale, &Slot::Scan(stamped_id));
    transaction.put_greatest(scope, &key, row::encode(scan))
}

pub fn stamp(author: DeviceId, transaction: &Transaction<'_>) -> Name {
    Name::stamp(author, transaction.dot().writer)
}

fn taken(purchase: &Purchase) -> Option<Taken> {
    let (scope, item) = purchase.item()?;
    Some(Taken { scope, item: item.to_owned(), units: purchase.units(), seats: purchase.seats() })
}

/// A line's entry in one of the lists of a sale whose own list is `gate`.
pub(super) fn admission(purchase: &Purchase, gate: &GateList, list: &GateList) -> Option<Admission> {
    let admits = purchase.admits && purchase.days_at(gate).contains(&list.day);
    Some(Admission {
        item: purchase.item()?.1.to_owned(),
        count: purchase.count(),
        seats: purchase.seats(),
        admits,
    })
}
