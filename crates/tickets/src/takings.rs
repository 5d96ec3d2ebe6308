//! Cashing up: what each till should hold, by cashier and tender, for one trading day.
//!
//! Takings add up payments, and a payment is what one till was told to take or to pay out. So they are the cash, also
//! when two tills that were out of contact have each refunded one ticket.
//!
//! A till need not watch the ledger to know its own. It leaves a memo of each payment, saved with that group or not at all.

use std::collections::{BTreeMap, BTreeSet};

use seamline_core::{Scope, spelling};
use seamline_device::{Device, Entry, Read, Transaction, View};
use serde::{Deserialize, Serialize};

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
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Sum {
    /// How many sales, refunds and upgrades.
    pub payments: u64,
    /// From customers.
    pub taken: Money,
    /// To customers, as a positive amount.
    pub paid_out: Money,
}

/// What each device wrote, under the names that its payments have.
type ByTag = BTreeMap<String, Takings>;

impl Takings {
    /// All of a site's tills' payments that have reached a server. It needs one, even if the device watches that day's ledger.
    ///
    /// Each is booked to the device that wrote it, as far as the site's [`Roster`] tells.
    pub async fn of_site(device: &Device, site: Scope, day: Name) -> Result<Self, Error> {
        let by_tag = Self::of_each_writer(device, site, day).await?;
        let (roster, mut takings) = (Roster::fetch(device, site).await?, Self::default());
        // The roster is empty for a role that may not read it, and lacks the devices that a restore has lost.
        let mut bearers = BTreeMap::<_, BTreeSet<_>>::new();
        for (tag, Self { sums, .. }) in &by_tag {
            for (claimed, _) in sums.keys() {
                bearers.entry(roster.name(tag, claimed.clone())).or_default().insert(tag.clone());
            }
        }
        for (tag, Self { sums, unreadable }) in by_tag {
            takings.unreadable += unreadable;
            for ((claimed, drawer), part) in sums {
                let name = roster.name(&tag, claimed);
                let till = if bearers[&name].len() > 1 { tagged(&name, &tag) } else { name };
                let sum = takings.sums.entry((till, drawer)).or_default();
                sum.payments += part.payments;
                (sum.taken, sum.paid_out) = (sum.taken + part.taken, sum.paid_out + part.paid_out);
            }
        }
        Ok(takings)
    }

    async fn of_each_writer(device: &Device, site: Scope, day: Name) -> Result<ByTag, Error> {
        let (ledger, mut takings) = (Sample::day(site, day).ledger(), ByTag::new());
        let held = |view: &View<'_>| {
            view.holds(site, &ledger.prefix).then(|| view.scan(site, &ledger.prefix)).transpose()
        };
        if device.read(|view| Ok::<_, Error>(view.holds(site, &ledger.prefix)))? {
            // The view may be hours old. The answer to any read follows a cut that is at least as new.
            device.fetch(site, &[], &[]).await?;
        }
        if let Some(entries) = device.read(held)? {
            add_ledger(&mut takings, &entries);
            return Ok(takings);
        }
        let read = Read { scope: site, keys: Vec::new(), prefixes: vec![ledger.prefix], after: None };
        Ok(device.fold_pages(read, |takings, entries| add_ledger(takings, &entries)).await?)
    }

    pub(crate) fn of_till(device: &Device, day: Name) -> Result<Self, Error> {
        let (prefix, mut takings) = (Sample::day(device.home(), day).orders().prefix, Self::default());
        let memos = device.read(|view| view.memos(&prefix, usize::MAX))?;
        // A sale that is pending or was declined has a memo with no value.
        for (_, value) in memos.iter().filter(|(_, value)| !value.is_empty()) {
            match row::decode::<Nested<(Money, Drawer)>>(value) {
                Ok(Nested((amount, drawer))) => takings.add(device.identity().name.clone(), drawer, amount),
                Err(_) => takings.unreadable += 1,
            }
        }
        Ok(takings)
    }

    /// What the tills hold in all.
    pub fn total(&self) -> Money {
        self.sums.values().map(Sum::total).sum()
    }

    fn add(&mut self, till: String, drawer: Drawer, amount: Money) {
        let [cashier, tender] =
            [&drawer.cashier, &drawer.tender].map(|it| spelling::composed(it).into_owned());
        let sum = self.sums.entry((till, Drawer { cashier, tender })).or_default();
        sum.payments += 1;
        if amount.0 < 0 {
            sum.paid_out = sum.paid_out - amount;
        } else {
            sum.taken = sum.taken + amount;
        }
    }
}

fn add_ledger(by_tag: &mut ByTag, entries: &[Entry]) {
    for entry in entries {
        let Some(payment) = payment_of_day(entry) else { continue };
        let takings = by_tag.entry(writer_of(&entry.key).to_owned()).or_default();
        match payment {
            Ok((PaymentRow { amount, drawer, .. }, till)) => takings.add(till, drawer, amount),
            Err(_) => takings.unreadable += 1,
        }
    }
}

impl Sum {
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
