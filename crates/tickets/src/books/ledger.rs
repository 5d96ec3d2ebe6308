//! The ledger: every payment that a till was told to take or to make, with who and when.
//!
//! Each sale, refund and upgrade writes one row, under a key of its own, so no merge drops a payment and the rows add up
//! to the cash. Two tills that are out of contact can both credit one line. The ledger then shows both, as the drawers do.

use std::collections::BTreeMap;

use seamline_core::{Dot, Scope};
use seamline_device::Entry;
use serde::{Deserialize, Serialize};

use super::pages::Page;
use super::{Broken, Slot};
use crate::{Money, Name, SaleName};

/// A sale's entries in the ledger.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Account {
    /// The payment for the basket.
    pub sale: Payment,
    /// One for each refund and upgrade, in order of their tills' clocks.
    pub later: Vec<Payment>,
}

/// What one till was told to take from the customer, or to pay out.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Payment {
    /// The group, as on the till's [`crate::Receipt`].
    pub group: Dot,
    /// Negative if the till paid out.
    pub amount: Money,
    /// The till's name.
    pub till: String,
    /// The till's home.
    pub site: Scope,
    /// The till's clock, since 1970.
    pub clock_ms: u64,
    /// The full charge for the line that an upgrade added.
    pub added: BTreeMap<Name, Money>,
    /// The credit, a negative amount, for each line that it ended.
    pub ended: BTreeMap<Name, Money>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct PaymentRow {
    pub amount: Money,
    pub till: String,
    /// None for the usual case: the sale's own site.
    pub site: Option<Scope>,
    pub clock_ms: u64,
    pub added: BTreeMap<Name, Money>,
    pub ended: BTreeMap<Name, Money>,
}

impl Account {
    /// The accounts in some rows of the ledger.
    pub fn read_all(entries: &[Entry]) -> impl Iterator<Item = (SaleName, Result<Self, Broken>)> + use<> {
        Page::collect(entries).into_iter().map(|(sale, page)| (sale, Self::read(page)))
    }

    pub(super) fn read(page: Page) -> Result<Self, Broken> {
        let payment = |slot: Slot, PaymentRow { amount, till, site, clock_ms, added, ended }| Payment {
            group: page.group(&slot),
            amount,
            till,
            site: site.unwrap_or(page.sale.site),
            clock_ms,
            added,
            ended,
        };
        let rows = page.all(Slot::Payment)?.into_iter();
        let mut later: Vec<_> = rows.map(|(stamp, row)| payment(Slot::Payment(stamp), row)).collect();
        later.sort_by_key(|payment| (payment.clock_ms, payment.group));
        Ok(Self { sale: payment(Slot::Sale, page.head()?), later })
    }

    /// Every payment, the sale's own first.
    pub fn payments(&self) -> impl Iterator<Item = &Payment> {
        [&self.sale].into_iter().chain(&self.later)
    }

    /// What the customer has paid in all, which is what the tills hold.
    pub fn balance(&self) -> Money {
        self.payments().map(|payment| payment.amount).sum()
    }

    /// The full charge for each line that an upgrade added.
    pub fn added(&self) -> BTreeMap<Name, Money> {
        self.later.iter().flat_map(|payment| payment.added.clone()).collect()
    }

    /// The credit that is due for each line that ended, however many tills gave it.
    pub fn ended(&self) -> BTreeMap<Name, Money> {
        self.later.iter().flat_map(|payment| payment.ended.clone()).collect()
    }

    /// What the customer was credited beyond that, because a line was ended twice.
    pub fn overpaid(&self) -> Money {
        let credited: Money = self.later.iter().flat_map(|payment| payment.ended.values().copied()).sum();
        self.ended().into_values().sum::<Money>() - credited
    }
}
