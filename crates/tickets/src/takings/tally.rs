//! Adding up payments, at a till or as a server's summary of a ledger. The result does not depend on their order.

use std::collections::BTreeMap;

use seamline_core::codec;
use seamline_core::summary::{ANSWER_BYTES, Parts, Summary};
use seamline_device::Entry;
use serde::{Deserialize, Serialize};

use super::{DRAWER_BYTES_MAX, Drawer, Sum, Takings};
use crate::archive::archived_payments;
use crate::books::{PaymentRow, payment_of_day, writer_of};
use crate::{Breakdown, Correction, Currency, Money, Tax, TaxRate};

/// Of a ledger: a [`Tally`].
pub(crate) const TAKINGS: Summary = Summary { name: "takings-by-currency", condense, answer };

/// The tag of the device that wrote some payments, the name that it gave, and their drawer.
pub(super) type Whose = (String, String, Drawer);

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Tally {
    sums: BTreeMap<(Option<Currency>, Whose), Running>,
    /// The total at each rate, and its tax.
    taxes: BTreeMap<(Option<Currency>, TaxRate), (Money, Money)>,
    pub unreadable: u64,
}

/// A [`Sum`] of only some rows. A reversal may be among them without its sale.
#[derive(Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Running {
    payments: u64,
    reversals: u64,
    taken: Money,
    paid_out: Money,
    tips: Money,
}

impl Tally {
    /// Takes a row that stands for `count` payments.
    pub fn add(&mut self, (tag, till): (&str, &str), cashier: &str, breakdown: Breakdown, count: u64) {
        let Breakdown { currency, taxes, tenders, correction } = breakdown;
        for tendered in tenders {
            let (amount, tips) = (tendered.takings(), tendered.tip);
            let is_reversal = correction == Some(Correction::Reversal);
            let (payments, reversals) = if is_reversal { (0, count) } else { (count, 0) };
            let is_paid_out = (amount.0 < 0) != is_reversal;
            let (taken, paid_out) = if is_paid_out { (Money(0), -amount) } else { (amount, Money(0)) };
            let drawer = Drawer { cashier: cashier.to_owned(), tender: tendered.tender };
            let whose = (tag.to_owned(), till.to_owned(), drawer);
            self.add_sum(currency, whose, Running { payments, reversals, taken, paid_out, tips });
        }
        taxes.into_iter().for_each(|it| self.add_tax((currency, it.rate), (it.total, it.tax)));
    }

    pub fn add_sum(&mut self, currency: Option<Currency>, whose: Whose, sum: Running) {
        self.sums.entry((currency, whose)).or_default().add(sum);
    }

    /// Takes an encoded tally.
    pub fn join(&mut self, encoded: &[u8]) {
        let Self { sums, taxes, unreadable } = codec::decode(encoded).unwrap_or_default();
        self.unreadable = self.unreadable.saturating_add(unreadable);
        sums.into_iter().for_each(|((currency, whose), sum)| self.add_sum(currency, whose, sum));
        taxes.into_iter().for_each(|(rate, amounts)| self.add_tax(rate, amounts));
    }

    /// Each tag, with a name that it gave. There are repeats.
    pub fn tills(&self) -> impl Iterator<Item = (&str, &str)> {
        self.sums.keys().map(|(_, (tag, till, _))| (tag.as_str(), till.as_str()))
    }

    /// `name` says what to call a till, from its tag and the name that it gave.
    pub fn into_takings(self, name: impl Fn(&str, String) -> String) -> Vec<Takings> {
        let mut named = BTreeMap::<_, Running>::new();
        for ((currency, (tag, till, drawer)), sum) in self.sums {
            named.entry((currency, (name(&tag, till), drawer.composed()))).or_default().add(sum);
        }
        let mut all = BTreeMap::<_, Takings>::new();
        for ((currency, whose), sum) in named {
            let sum = Sum::from(sum);
            // Nothing is left of a tender that was only rung up by mistake.
            all.entry(currency).or_default().sums.extend((sum != Sum::default()).then_some((whose, sum)));
        }
        for ((currency, rate), (total, tax)) in self.taxes {
            all.entry(currency).or_default().taxes.push(Tax { rate, total, tax });
        }
        if all.is_empty() {
            all.insert(None, Takings::default());
        }
        all.into_iter()
            .map(|(currency, it)| Takings { currency, unreadable: self.unreadable, ..it })
            .collect()
    }

    /// The sums, by currency and by whose they are.
    pub fn into_sums(self) -> impl Iterator<Item = (Option<Currency>, Whose, Sum)> {
        self.sums.into_iter().map(|((currency, whose), sum)| (currency, whose, sum.into()))
    }

    /// Joins parts until it is as large as an answer may be.
    pub fn of_parts(parts: Parts<'_>) -> Self {
        let mut tally = Self::default();
        while (tally.sums.len() + tally.taxes.len()) * DRAWER_BYTES_MAX < ANSWER_BYTES
            && let Some(part) = parts.next()
        {
            tally.join(&part);
        }
        tally
    }

    fn add_tax(&mut self, rate: (Option<Currency>, TaxRate), (total, tax): (Money, Money)) {
        let sums = self.taxes.entry(rate).or_default();
        *sums = (sums.0 + total, sums.1 + tax);
    }
}

pub(super) fn condense(ledger: &[Entry]) -> Vec<u8> {
    let mut tally = Tally::default();
    for entry in ledger {
        match payment_of_day(entry) {
            Some(Ok((PaymentRow { drawer, breakdown, .. }, till))) => {
                let count = archived_payments(entry).map_or(1, |it| it.payments);
                tally.add((writer_of(&entry.key), &till), &drawer.cashier, breakdown, count);
            }
            Some(Err(_)) => tally.unreadable += 1,
            None => {}
        }
    }
    codec::encode(&tally)
}

fn answer(_: &[u8], parts: Parts<'_>) -> Vec<u8> {
    codec::encode(&Tally::of_parts(parts))
}

impl Running {
    pub fn plus(mut self, other: Self) -> Self {
        self.add(other);
        self
    }

    fn add(&mut self, other: Self) {
        // An archived total states its own count, and any member can write one.
        self.payments = self.payments.saturating_add(other.payments);
        self.reversals = self.reversals.saturating_add(other.reversals);
        self.taken = self.taken + other.taken;
        self.paid_out = self.paid_out + other.paid_out;
        self.tips = self.tips + other.tips;
    }
}

impl From<Running> for Sum {
    fn from(Running { payments, reversals, taken, paid_out, tips }: Running) -> Self {
        Self { payments: payments.saturating_sub(reversals), taken, paid_out, tips }
    }
}

impl From<Sum> for Running {
    fn from(Sum { payments, taken, paid_out, tips }: Sum) -> Self {
        Self { payments, reversals: 0, taken, paid_out, tips }
    }
}
