//! Every write to the books. What touches stock or money goes into all four, in the caller's one group.
//!
//! Each write is to a key that ends in a fresh stamp, so none needs to read first, and none replaces anything.
//!
//! A line is on the gate lists of its sale's basket, and on those of its own days. A large refund ends it on just those.

use std::collections::BTreeMap;

use seamline_core::byline::Byline;
use seamline_core::rights::Spend;
use seamline_core::{DeviceId, InvalidGroup, Units, fail_point};
use seamline_device::{Error, Identity, Transaction};
use serde::Serialize;

use super::gate::WholeScanRow;
use super::key::outside_payment;
use super::line::{AddedRow, Deed, EndNote, EndRow, EndRowWithHeir, Ending};
use super::parts::StockRow;
use super::row::{self, Nested};
use super::{
    Admission, Book, EntriesSeen, GateList, Intent, Line, Order, OrderRow, PaymentRow, Pricing, Purchase,
    Slot, Taken,
};
use crate::archive::Count;
use crate::payments::{Bill, Paying, PriceNote, Told};
use crate::{Customer, Drawer, Money, Name, Receipt, SaleName};

/// A refund of more lines ends them all with one row in each book. A row for each line and each day would not fit in a group.
const OWN_ROWS_LINES_MAX: usize = 8;
/// So does one that would write more rows than this into gate lists. Each upgrade can put a sale on further days.
const OWN_LIST_ROWS_MAX: usize = 64;
/// An order with no more lines, days and runs of units than this, all told, is far from too large to refund.
const SMALL_ORDER_PARTS_MAX: usize = 64;
/// What a real refund may take beyond its rehearsal, for its drawer, its day and a longer stamp: rows, and bytes in each.
const REFUND_MARGIN: (usize, usize) = (8, 4 << 10);

/// A gate list that a sale is on, and the [`EndRow::basket_day`] of its rows there.
type Listing = (GateList, Option<Name>);

/// One sale's place in the books, open for writing.
pub struct Writer<'a, 'view> {
    pub transaction: &'a mut Transaction<'view>,
    pub author: &'a Identity,
    pub sale: &'a SaleName,
    pub gate: &'a GateList,
}

/// The lines that a payment is for, as [`PaymentRow`] has them.
#[derive(Default)]
pub struct PaidFor {
    added: BTreeMap<Name, Money>,
    ended: BTreeMap<Name, (Money, Ending)>,
}

/// What an exchange ends of one line.
struct Ended<'a> {
    line: &'a Line<Purchase>,
    ending: Ending,
    heir: Option<&'a Name>,
    deed: Deed,
    entries_seen: &'a [(GateList, EntriesSeen)],
}

/// A refund or an upgrade.
pub struct Exchange<'a> {
    pub order: &'a Order,
    /// Lines of that order, each with the places to end.
    pub ended: Vec<(&'a Line<Purchase>, Units)>,
    pub sold: Option<Line<Purchase>>,
    pub paying: Paying<'a>,
    /// The trading day of the payment, if not the sale's.
    pub day: Option<&'a Name>,
    /// A fresh one.
    pub stamp: Name,
    /// For an upgrade, who the till knows to have come in.
    pub entries_seen: &'a [(GateList, EntriesSeen)],
}

impl Writer<'_, '_> {
    /// Writes a confirmed sale.
    pub fn sale(&mut self, lines: Vec<Line<Purchase>>, intent: &Intent) -> Result<Receipt, crate::Error> {
        let Intent { customer, drawer, bill, .. } = intent;
        let basket = Vec::from_iter(lines.iter().map(|line| line.detail.clone()));
        let receipt = self.receipt().of_basket(lines, bill, drawer)?;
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
        let payment = self.payment(&receipt.told(drawer));
        self.put_row(Book::Ledger, &Slot::Sale, payment.encode(None, Count::default()))?;
        let gate = (*self.gate != GateList::of(self.sale)).then(|| self.gate.clone());
        let order =
            OrderRow { basket: basket.into_iter().map(Nested).collect(), customer: customer.clone(), gate };
        self.put(
            Book::Orders,
            &Slot::Sale,
            &(
                order,
                Bill {
                    clock_ms: Some(payment.clock_ms),
                    tenders: Vec::new(),
                    tip: Money(0),
                    ..bill.with_notes_of(&receipt.sold)
                },
            ),
        )?;
        Ok(receipt)
    }

    /// Ends some places, perhaps adds a line, and records the payment of the difference.
    pub fn exchange(
        &mut self,
        Exchange { order, ended, sold, paying, day, stamp, entries_seen }: Exchange<'_>,
    ) -> Result<Receipt, crate::Error> {
        self.rest_on(ended.iter().map(|(line, _)| &line.id))?;
        let lists = self.lists(order, sold.as_ref());
        let (pricing, mut receipt) = (Pricing::of(order), self.receipt());
        for (line, places) in &ended {
            let part = line.part(places);
            receipt.ended_charges.push(pricing.charge(line, &part));
            receipt.ended.push(part);
        }
        receipt.sold_charges.extend(sold.iter().map(|line| pricing.charge(line, line)));
        receipt.sold.extend(sold.clone());
        let receipt = receipt.paid(order.currency, paying)?;
        let deed = if receipt.sold.is_empty() { Deed::Refund } else { Deed::Upgrade };
        let mut paid_for = PaidFor::default();
        let (mut endings, mut freed, mut credited) = (Vec::new(), Vec::new(), BTreeMap::<_, Units>::new());
        for (((line, places), part), charge) in ended.iter().zip(&receipt.ended).zip(&receipt.ended_charges) {
            let ending = Ending::of(line, places);
            freed.extend(&if fail_point!("refund-frees-whole-line") { line } else { part }.detail.spends);
            // The ledger knows nothing of transfers. So it also shows a place that two of its holders were paid for.
            let origin = pricing.origin(line);
            let all = credited.entry(&origin.id).or_default();
            *all = &*all | places;
            let credit = paid_for.ended.entry(origin.id.clone()).or_default();
            *credit = (credit.0 - charge.total, Ending::of(origin, all));
            endings.push(Ended { line, ending, heir: None, deed, entries_seen });
        }
        let is_large = endings.len() > OWN_ROWS_LINES_MAX || endings.len() * lists.len() > OWN_LIST_ROWS_MAX;
        // However many tills do this, the units are freed once.
        if freed.len() > OWN_ROWS_LINES_MAX {
            one_for_each_grant(&freed).iter().for_each(|spend| self.transaction.refund(spend));
        } else {
            freed.iter().for_each(|spend| self.transaction.refund(spend));
        }
        let lines_per_row = if is_large { endings.len() } else { 1 };
        for endings in endings.chunks(lines_per_row) {
            self.end(endings, &stamp, &lists, is_large)?;
        }
        for (line, charge) in receipt.sold.iter().zip(&receipt.sold_charges) {
            let is_passed_on = ended.iter().any(|(old, _)| order.holder_of(old).is_some());
            self.add_line(
                line,
                (&Customer::new(), 0, PriceNote::of(&line.detail)),
                &lists,
                (is_passed_on, &[]),
            )?;
            paid_for.added.insert(line.id.clone(), charge.total);
        }
        self.pay(&receipt.told(paying.drawer), paid_for, day, &stamp)?;
        Ok(receipt)
    }

    /// Writes a payment that follows the sale's own, on a trading day that is by default the sale's. `stamp` is a fresh one.
    pub fn pay(
        &mut self,
        told: &Told,
        paid_for: PaidFor,
        day: Option<&Name>,
        stamp: &Name,
    ) -> Result<(), Error> {
        let PaidFor { added, ended } = paid_for;
        let other_day = day.filter(|day| **day != self.sale.day).cloned();
        let payment = PaymentRow { added, ended, day: other_day, ..self.payment(told) };
        self.put_row(Book::Ledger, &Slot::Payment(stamp.clone()), payment.encode(None, Count::default()))?;

        let (home, day) = (self.author.home, day.unwrap_or(&self.sale.day));
        if payment.is_outside() {
            // One ended line tells a refund from a copy of an earlier release, which has no lines. All might not fit.
            let (added, ended) = (payment.added, payment.ended.into_iter().take(1).collect());
            let copy = PaymentRow { site: None, added, ended, ..self.payment(told) };
            let copy = copy.encode(Some(self.sale), Count::default());
            self.transaction.put_unrecorded(home, &outside_payment("ledger", day, stamp), copy)?;
        }
        told.remember(self.transaction, &outside_payment("order", day, stamp));
        Ok(())
    }

    /// Ends some places of a line, and adds their [heir](super::transfers). `stamp` is a fresh one.
    pub fn transfer(
        &mut self,
        order: &Order,
        (line, heir): (&Line<Purchase>, Line<Purchase>),
        (holder, date_ms): (&Customer, u64),
        (stamp, entries_seen): (&Name, &[(GateList, EntriesSeen)]),
    ) -> Result<Receipt, Error> {
        self.rest_on([&line.id].into_iter())?;
        let lists = self.lists(order, None);
        let ended = Ended {
            line,
            ending: Ending::of(line, &heir.places),
            heir: Some(&heir.id),
            deed: Deed::Unsaid,
            entries_seen: &[],
        };
        self.end(&[ended], stamp, &lists, lists.len() > OWN_LIST_ROWS_MAX)?;
        self.add_line(&heir, (holder, date_ms, PriceNote::default()), &lists, (false, entries_seen))?;
        let part = line.part(&heir.places);
        let charges = vec![Pricing::of(order).charge(line, &part)];
        let (sold, ended) = (vec![heir], vec![part]);
        Ok(Receipt { sold, ended, sold_charges: charges.clone(), ended_charges: charges, ..self.receipt() })
    }

    /// Says that the group makes sense only after the sale.
    pub fn rest_on_sale(&mut self) -> Result<(), Error> {
        let (scope, key) = Book::Orders.place(self.sale, &Slot::Sale);
        self.transaction.rest_on(scope, &key)
    }

    /// Says that the group makes sense only after these lines, and that the sale is no longer one to void.
    fn rest_on<'a>(&mut self, lines: impl Iterator<Item = &'a Name>) -> Result<(), Error> {
        for slot in lines.filter(|id| !id.is_of_basket()).cloned().map(Slot::Added) {
            let (scope, key) = Book::Orders.place(self.sale, &slot);
            self.transaction.rest_on(scope, &key)?;
        }
        self.rest_on_sale()?;
        crate::void::note_change(self.transaction, self.sale)
    }

    /// The gate lists that an order is on, once it has one more line.
    fn lists(&self, order: &Order, added: Option<&Line<Purchase>>) -> Vec<Listing> {
        let basket = order.lines.iter().filter(|line| line.id.is_of_basket());
        let basket_lists = self.gate.and_days_of(basket.map(|line| &line.detail));
        let lists = self.gate.and_days_of(order.lines.iter().chain(added).map(|line| &line.detail));
        let with_basket_day = |list| {
            let basket_day = (!basket_lists.contains(&list)).then(|| self.gate.day.clone());
            (list, basket_day)
        };
        lists.into_iter().map(with_basket_day).collect()
    }

    /// Fails if an order with these lines could no longer be refunded in one group, once it has a sale's or an upgrade's.
    pub fn check_refundable(&self, lines: &[Line<Purchase>], receipt: &Receipt) -> Result<(), crate::Error> {
        let runs = |line: &Line<Purchase>| {
            let units = line.detail.spends.iter().map(|spend| &spend.units);
            units.chain([&line.ended_places]).map(|units| units.ranges().count()).sum::<usize>()
        };
        let parts = lines.iter().chain(&receipt.sold).map(|line| 1 + line.detail.days.len() + runs(line));
        if parts.sum::<usize>() <= SMALL_ORDER_PARTS_MAX {
            return Ok(());
        }
        let Self { author, sale, gate, .. } = *self;
        let order =
            Order::as_sold(sale.clone(), gate.clone(), [lines, &receipt.sold].concat(), &Bill::default());
        let left = |line: &Line<Purchase>| {
            let upgraded = receipt.ended.iter().filter(|ended| ended.id == line.id);
            upgraded.fold(line.valid_places(), |left, ended| &left - &ended.places)
        };
        let ended = order.valid_lines().map(|line| (line, left(line)));
        let ended = ended.filter(|(_, places)| !places.is_empty()).collect();
        let rehearsal = self.transaction.check_later(|transaction| {
            let stamp = stamp(author.device, transaction);
            let mut books = Writer { transaction, author, sale, gate };
            let (rows, padding) = (REFUND_MARGIN.0, "-".repeat(REFUND_MARGIN.1));
            (0..rows).try_for_each(|_| books.put(Book::Orders, &Slot::Note(stamp.clone()), &padding))?;
            let paying = Paying { drawer: &Drawer::default(), tenders: &[], tip: Money(0) };
            let refund =
                Exchange { order: &order, ended, sold: None, paying, day: None, stamp, entries_seen: &[] };
            books.exchange(refund).map(drop).map_err(|error| match error {
                crate::Error::Device(error) => error,
                other => Error::InvalidArgument(other.to_string()),
            })
        });
        match rehearsal {
            Err(Error::InvalidGroup(
                InvalidGroup::TooLarge(_) | InvalidGroup::TooManyEdits(_) | InvalidGroup::ValueTooLarge(_),
            )) => Err(crate::Error::TooLargeToRefund),
            result => Ok(result?),
        }
    }

    /// `is_passed_on` says that it upgrades a transferred ticket. A list that it adds has no other sign of that.
    fn add_line(
        &mut self,
        line: &Line<Purchase>,
        (holder, date_ms, note): (&Customer, u64, PriceNote),
        lists: &[Listing],
        (is_passed_on, entries_seen): (bool, &[(GateList, EntriesSeen)]),
    ) -> Result<(), Error> {
        let Line { id, places, detail, .. } = line;
        let slot = Slot::Added(id.clone());
        if let Some(detail) = taken(detail) {
            self.put(Book::Stock, &slot, &AddedRow { places: places.clone(), detail, basket_day: None })?;
        }
        for (list, basket_day) in lists.iter().filter(|listing| is_on(line, listing)) {
            if let Some(detail) = admission(detail, self.gate, list) {
                let row = AddedRow { places: places.clone(), detail, basket_day: basket_day.clone() };
                self.put(Book::Gate(list), &slot, &(row, is_passed_on, seen_in(list, entries_seen)))?;
            }
        }
        self.put(
            Book::Orders,
            &slot,
            &(AddedRow { places: places.clone(), detail, basket_day: None }, holder, date_ms, note),
        )
    }

    /// Voids all or part of some lines, with one row in each book.
    fn end(
        &mut self,
        endings: &[Ended<'_>],
        stamp: &Name,
        lists: &[Listing],
        is_large: bool,
    ) -> Result<(), Error> {
        self.end_in(Book::Orders, endings.iter(), stamp, None)?;
        self.end_in(Book::Stock, endings.iter(), stamp, None)?;
        for listing in if fail_point!("refund-misses-other-days") { &lists[..1] } else { lists } {
            let listed = endings.iter().filter(|ended| !is_large || is_on(ended.line, listing));
            self.end_in(Book::Gate(&listing.0), listed, stamp, listing.1.clone())?;
        }
        Ok(())
    }

    fn end_in<'a>(
        &mut self,
        book: Book<'_>,
        mut endings: impl Iterator<Item = &'a Ended<'a>>,
        stamp: &Name,
        basket_day: Option<Name>,
    ) -> Result<(), Error> {
        let Some(Ended { line, ending, heir, deed, entries_seen }) = endings.next() else { return Ok(()) };
        let others = endings.map(|other| (other.line.id.clone(), other.ending.clone())).collect();
        let mut note = EndNote { deed: *deed, ..EndNote::default() };
        if let Book::Gate(list) = book
            && *deed != Deed::Refund
        {
            note.clock_ms = Some(self.transaction.clock_ms());
            note.entries_seen = seen_in(list, entries_seen);
        }
        let row = EndRowWithHeir {
            row: EndRow { ending: ending.clone(), basket_day, others },
            heir: heir.cloned(),
        };
        self.put(book, &Slot::Ended { line: line.id.clone(), stamp: stamp.clone() }, &(row, note))
    }

    fn receipt(&self) -> Receipt {
        Receipt::empty(self.sale.clone(), self.gate.clone(), self.transaction.dot())
    }

    fn payment(&self, told: &Told) -> PaymentRow {
        PaymentRow {
            amount: told.amount,
            breakdown: told.breakdown.clone(),
            byline: Byline::new(self.transaction.dot(), self.author),
            clock_ms: self.transaction.clock_ms(),
            drawer: told.drawer.clone(),
            site: Some(self.author.home).filter(|home| *home != self.sale.site),
            ..PaymentRow::default()
        }
    }

    fn put(&mut self, book: Book<'_>, slot: &Slot, value: &impl Serialize) -> Result<(), Error> {
        self.put_row(book, slot, row::encode(value))
    }

    fn put_row(&mut self, book: Book<'_>, slot: &Slot, row: Vec<u8>) -> Result<(), Error> {
        let (scope, key) = book.place(self.sale, slot);
        self.transaction.put_unrecorded(scope, &key, row)
    }
}

pub fn write_note(
    transaction: &mut Transaction<'_>,
    author: DeviceId,
    sale: &SaleName,
    id: &Name,
    text: &str,
    date_ms: u64,
) -> Result<(), Error> {
    let (scope, key) = Book::Orders.place(sale, &Slot::Note(id.stamped(&stamp(author, transaction))));
    transaction.put_unrecorded(scope, &key, row::encode(&(text, date_ms)))
}

pub fn write_scan(
    transaction: &mut Transaction<'_>,
    list: &GateList,
    sale: &SaleName,
    stamped_id: Name,
    scan: &WholeScanRow,
) -> Result<(), Error> {
    let (scope, key) = Book::Gate(list).place(sale, &Slot::Scan(stamped_id));
    transaction.put_unrecorded(scope, &key, row::encode(scan))
}

pub fn stamp(author: DeviceId, transaction: &Transaction<'_>) -> Name {
    Name::stamp(author, transaction.dot().writer)
}

fn seen_in(list: &GateList, entries_seen: &[(GateList, EntriesSeen)]) -> EntriesSeen {
    entries_seen.iter().find(|(its, _)| its == list).map(|(_, seen)| seen.clone()).unwrap_or_default()
}

/// Whether a line has an entry in one of its sale's lists.
fn is_on(line: &Line<Purchase>, (list, basket_day): &Listing) -> bool {
    basket_day.is_none() || line.detail.days.contains(&list.day)
}

/// The same units, without their seats' labels. A sale takes an edit for each grant, and so must its refund.
pub fn one_for_each_grant(spends: &[&Spend]) -> Vec<Spend> {
    let mut runs = BTreeMap::<_, Vec<_>>::new();
    spends.iter().for_each(|spend| runs.entry(&spend.grant).or_default().extend(spend.units.ranges()));
    let runs = runs.into_iter().map(|(grant, runs)| (grant.clone(), Units::from_iter(runs)));
    runs.map(|(grant, units)| Spend { grant, units, seats: Vec::new() }).collect()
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
