//! Cashing up: what each till should hold, by cashier and tender, for one trading day.
//!
//! Takings add up payments, and a payment is what one till was told to take or to pay out. So they are the cash, also
//! when two tills that were out of contact have each refunded one ticket.
//!
//! A till need not watch the ledger to know its own. It leaves a memo of each payment, saved with that group or not at all.

use std::collections::{BTreeMap, BTreeSet};

use seamline_core::summary::{ANSWER_BYTES, Parts, Summary};
use seamline_core::{Scope, codec, spelling};
use seamline_device::{Device, Entry, Transaction};
use serde::{Deserialize, Serialize};

use crate::archive::archived_payments;
use crate::books::row::{self, Nested};
use crate::books::{PaymentRow, payment_of_day, writer_of};
use crate::roster::tagged;
use crate::{Error, Money, Name, Roster, Sample};

pub(crate) const DRAWER_BYTES_MAX: usize = 64;

/// Who handles a payment, and how it is paid. Either may be left empty.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Drawer {
    /// Such as a name or a staff number.
    pub cashier: String,
    /// Such as `cash` or `card`.
    pub tender: String,
}

/// The payments of one trading day.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Takings {
    /// By the till's name, and the drawer. Tills that share a name are each `NAME~TAG`.
    pub sums: BTreeMap<(String, Drawer), Sum>,
    /// How many rows of the ledger make no sense, and are left out. No honest till writes one.
    pub unreadable: u64,
}

/// Some payments, added up.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sum {
    /// How many sales, refunds and upgrades.
    pub payments: u64,
    /// From customers.
    pub taken: Money,
    /// To customers, as a positive amount.
    pub paid_out: Money,
}

/// Of a ledger: a [`Written`].
pub(crate) const TAKINGS: Summary = Summary { name: "takings", condense, answer };

/// Some rows of the ledger, added up by the tag of the device that wrote each, the name that it gave, and the drawer.
#[derive(Default, Serialize, Deserialize)]
struct Written {
    sums: BTreeMap<(String, String, Drawer), Sum>,
    unreadable: u64,
}

impl Takings {
    /// All of a site's tills' payments that have reached a server. It needs one, even if the device watches that day's ledger.
    ///
    /// Each is booked to the device that wrote it, as far as the site's [`Roster`] tells.
    pub async fn of_site(device: &Device, site: Scope, day: Name) -> Result<Self, Error> {
        let mut written = Written::default();
        for answer in device.summarize(Sample::day(site, day).ledger(), &TAKINGS).await? {
            written.join(&answer);
        }
        let roster = Roster::fetch(device, site).await?;
        // The roster is empty for a role that may not read it, and lacks the devices that a restore has lost.
        let mut bearers = BTreeMap::<_, BTreeSet<_>>::new();
        for (tag, claimed, _) in written.sums.keys() {
            bearers.entry(roster.name(tag, claimed.clone())).or_default().insert(tag.clone());
        }
        let mut takings = Self { unreadable: written.unreadable, ..Self::default() };
        for ((tag, claimed, drawer), sum) in written.sums {
            let name = roster.name(&tag, claimed);
            takings.add(if bearers[&name].len() > 1 { tagged(&name, &tag) } else { name }, drawer, sum);
        }
        Ok(takings)
    }

    pub(crate) fn of_till(device: &Device, day: Name) -> Result<Self, Error> {
        let (prefix, mut takings) = (Sample::day(device.home(), day).orders().prefix, Self::default());
        let memos = device.read(|view| view.memos(&prefix, usize::MAX))?;
        // A sale that is pending or was declined has a memo with no value.
        for (_, value) in memos.iter().filter(|(_, value)| !value.is_empty()) {
            match row::decode::<Nested<(Money, Drawer)>>(value) {
                Ok(Nested((amount, drawer))) => {
                    takings.add(device.identity().name.clone(), drawer, Sum::of(amount))
                }
                Err(_) => takings.unreadable += 1,
            }
        }
        Ok(takings)
    }

    /// What the tills hold in all.
    pub fn total(&self) -> Money {
        self.sums.values().map(Sum::total).sum()
    }

    fn add(&mut self, till: String, drawer: Drawer, sum: Sum) {
        let [cashier, tender] =
            [&drawer.cashier, &drawer.tender].map(|it| spelling::composed(it).into_owned());
        self.sums.entry((till, Drawer { cashier, tender })).or_default().add(sum);
    }
}

fn condense(ledger: &[Entry]) -> Vec<u8> {
    let mut written = Written::default();
    for entry in ledger {
        match payment_of_day(entry) {
            Some(Ok((PaymentRow { amount, drawer, .. }, till))) => {
                written.sums.entry((writer_of(&entry.key).to_owned(), till, drawer)).or_default().add(Sum {
                    payments: archived_payments(entry).map_or(1, |it| it.payments),
                    ..Sum::of(amount)
                })
            }
            Some(Err(_)) => written.unreadable += 1,
            None => {}
        }
    }
    codec::encode(&written)
}

fn answer(_: &[u8], parts: Parts<'_>) -> Vec<u8> {
    let mut written = Written::default();
    while written.sums.len() * DRAWER_BYTES_MAX < ANSWER_BYTES
        && let Some(part) = parts.next()
    {
        written.join(&part);
    }
    codec::encode(&written)
}

impl Written {
    fn join(&mut self, encoded: &[u8]) {
        let Self { sums, unreadable } = codec::decode(encoded).unwrap_or_default();
        self.unreadable = self.unreadable.saturating_add(unreadable);
        sums.into_iter().for_each(|(whose, sum)| self.sums.entry(whose).or_default().add(sum));
    }
}

impl Sum {
    fn of(amount: Money) -> Self {
        let one = Self { payments: 1, ..Self::default() };
        if amount.0 < 0 {
            Self { paid_out: one.paid_out - amount, ..one }
        } else {
            Self { taken: amount, ..one }
        }
    }

    fn add(&mut self, other: Self) {
        // An archived total states its own count, and any member can write one.
        self.payments = self.payments.saturating_add(other.payments);
        self.taken = self.taken + other.taken;
        self.paid_out = self.paid_out + other.paid_out;
    }

    /// What is left in the drawer.
    pub fn total(&self) -> Money {
        self.taken - self.paid_out
    }
}

impl Drawer {
    pub(crate) fn check(&self) -> Result<(), Error> {
        let fits = self.cashier.len().max(self.tender.len()) <= DRAWER_BYTES_MAX;
        if fits { Ok(()) } else { Err(Error::DrawerTooLarge) }
    }

    /// Leaves the memo of a payment. Its name must be under the orders of its trading day.
    pub(crate) fn remember(&self, transaction: &mut Transaction<'_>, name: &str, amount: Money) {
        transaction.memo_with(name, &Nested((amount, self)));
    }
}
