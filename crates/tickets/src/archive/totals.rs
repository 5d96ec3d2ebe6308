//! The running totals that stand in the ledger for archived payments. They keep all that takings tell apart.
//!
//! Format 35 has one numbered total for each [`Payer`]. Here a payer has further totals only for what one row cannot say
//! together, such as two currencies. So a day without those has the same keys, whichever release archives it.

use std::collections::{BTreeMap, BTreeSet};

use seamline_core::byline::Byline;
use seamline_device::Entry;

use super::Count;
use crate::books::{PaymentRow, payment_of_day, writer_of};
use crate::{Amounts, Breakdown, Correction, Currency, Drawer, Money};

/// Payments with further rates begin another total, so that none outgrows its room in a group.
const TAXES_MAX: usize = 16;

#[derive(Debug, Default)]
pub(super) struct Totals {
    /// Each with its number, and how many totals it has.
    payers: BTreeMap<Payer, (usize, usize)>,
    /// The place in `all` of the total that each kind is added to.
    open: BTreeMap<(usize, Kind), usize>,
    all: Vec<Total>,
    /// The places of those that the last lot has changed.
    changed: BTreeSet<usize>,
}

/// What format 35 sums takings by.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Payer {
    tag: String,
    till: String,
    drawer: Drawer,
    pays_out: bool,
    is_sale: bool,
}

/// What else the payments of one total have in common.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Kind {
    currency: Option<Currency>,
    tenders: Vec<String>,
    correction: Option<Correction>,
}

#[derive(Debug)]
struct Total {
    /// What its key ends with.
    name: String,
    payer: Payer,
    amount: Money,
    payments: u64,
    last_clock_ms: u64,
    breakdown: Breakdown,
}

/// Whether a row is a payment that format 35's totals would change: one with a currency, tax, a tip, several tenders or a correction.
pub fn is_beyond_format_35(entry: &Entry) -> bool {
    entry.key.starts_with("ledger/")
        && matches!(payment_of_day(entry), Some(Ok((payment, _))) if payment.breakdown.stored() != Breakdown::default())
}

impl Total {
    fn row(&self, rank: &[u8]) -> (&str, Vec<u8>) {
        let Self { name, payer, amount, payments, last_clock_ms, breakdown } = self;
        let payment = PaymentRow {
            byline: Byline::unchecked(rank.to_vec(), payer.till.clone()),
            amount: *amount,
            clock_ms: *last_clock_ms,
            drawer: payer.drawer.clone(),
            breakdown: breakdown.clone(),
            ..PaymentRow::default()
        };
        (name, payment.encode(None, Count { payments: *payments, are_sales: payer.is_sale }))
    }
}

impl Totals {
    /// Takes a lot's rows of the ledger.
    pub fn add_lot<'a>(&mut self, ledger: impl Iterator<Item = &'a Entry>) {
        self.changed.clear();
        for entry in ledger {
            let Some(Ok((payment, till))) = payment_of_day(entry) else { continue };
            let PaymentRow { amount, drawer, clock_ms, breakdown, .. } = payment;
            let tag = writer_of(&entry.key).to_owned();
            let payer =
                Payer { tag, till, drawer, pays_out: amount.0 < 0, is_sale: entry.key.ends_with('/') };
            let place = self.add(payer, breakdown);
            let total = &mut self.all[place];
            total.amount = total.amount + amount;
            total.payments += 1;
            total.last_clock_ms = total.last_clock_ms.max(clock_ms);
            self.changed.insert(place);
        }
    }

    /// What they come to in each currency.
    pub fn takings(&self) -> Amounts {
        self.all.iter().map(|total| (total.breakdown.currency, total.amount)).collect()
    }

    /// The end of the key and the row of each total that the last lot has changed. A row sorts by `rank`.
    pub fn changed_rows(&self, rank: &[u8]) -> impl Iterator<Item = (&str, Vec<u8>)> {
        self.changed.iter().map(|&place| self.all[place].row(rank))
    }

    /// Adds a payment's breakdown to the total that it belongs in, and returns that total's place.
    fn add(&mut self, payer: Payer, breakdown: Breakdown) -> usize {
        let next_number = self.payers.len();
        let (number, count) = self.payers.entry(payer.clone()).or_insert((next_number, 0));
        let tenders = breakdown.tenders.iter().map(|it| it.tender.clone()).collect();
        let kind =
            (*number, Kind { currency: breakdown.currency, tenders, correction: breakdown.correction });
        if let Some(&place) = self.open.get(&kind) {
            let sum = &mut self.all[place].breakdown;
            let mut taxes = sum.taxes.clone();
            breakdown.taxes.iter().for_each(|tax| tax.add_to(&mut taxes));
            if taxes.len() <= TAXES_MAX {
                sum.taxes = taxes;
                for (sum, tendered) in sum.tenders.iter_mut().zip(&breakdown.tenders) {
                    sum.amount = sum.amount + tendered.amount;
                    sum.tip = sum.tip + tendered.tip;
                }
                return place;
            }
        }
        let further = if *count == 0 { String::new() } else { format!("-{count}") };
        let name = format!("{number}{further}.{}", payer.tag);
        *count += 1;
        self.open.insert(kind, self.all.len());
        self.all.push(Total { name, payer, amount: Money(0), payments: 0, last_clock_ms: 0, breakdown });
        self.all.len() - 1
    }
}
