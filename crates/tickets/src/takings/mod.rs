//! Cashing up: what each till should hold, by cashier and tender, for one trading day.
//!
//! Takings add up payments, and a payment is what one till was told to take or to pay out. So they are the cash, also
//! when two tills that were out of contact have each refunded one ticket. Each currency has takings of its own, and so have
//! the payments that name none.
//!
//! A till need not watch the ledger to know its own. It leaves a memo of each payment, saved with that group or not at all.

mod format_35;
mod tally;

use std::collections::{BTreeMap, BTreeSet};

pub(crate) use format_35::TAKINGS_OF_FORMAT_35;
use seamline_core::receipts::Whose;
use seamline_core::{Scope, spelling};
use seamline_device::Device;
use serde::{Deserialize, Serialize};
pub(crate) use tally::TAKINGS;
use tally::{Running, Tally};

use crate::payments::{Told, check_format};
use crate::roster::tagged;
use crate::{Currency, Error, Money, Name, PaymentError, Roster, Sample, Tax};

pub(crate) const DRAWER_BYTES_MAX: usize = 64;

/// Who handles a payment, and how it is paid. Either may be left empty.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Drawer {
    /// Such as a name or a staff number.
    pub cashier: String,
    /// Such as `cash` or `card`.
    pub tender: String,
}

/// The payments of one trading day, in one currency.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Takings {
    /// None unless all its payments name it.
    pub currency: Option<Currency>,
    /// By the till's name, and the drawer. Tills that share a name are each `NAME~TAG`.
    pub sums: BTreeMap<(String, Drawer), Sum>,
    /// In order of rate. Lines with no rate, and all that tills of format 35 took or paid back, are in none.
    pub taxes: Vec<Tax>,
    /// How many rows of the ledger make no sense, and are left out. No honest till writes one.
    pub unreadable: u64,
    /// Whether a site's may lack payments that have receipts, as while its uplink or a region is down.
    pub is_short: bool,
}

/// Some payments, added up. One that was corrected counts as if it had been rung up right.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sum {
    /// How many sales, refunds and upgrades. One that was split counts once for each tender.
    pub payments: u64,
    /// From customers, without tips.
    pub taken: Money,
    /// To customers, as a positive amount.
    pub paid_out: Money,
    /// Less those that voids have paid back.
    #[serde(skip)]
    pub tips: Money,
}

impl Takings {
    /// All of a site's tills' payments that have receipts, unless it [says otherwise](Self::is_short). It needs a server, even
    /// if the device watches that day's ledger.
    /// It fails if they name several currencies.
    ///
    /// Each is booked to the device that wrote it, as far as the site's [`Roster`] tells.
    pub async fn of_site(device: &Device, site: Scope, day: Name) -> Result<Self, Error> {
        Self::as_one(Self::of_site_by_currency(device, site, day).await?)
    }

    /// The same for each currency, in order of code, after any that name none. There is always at least one.
    pub async fn of_site_by_currency(device: &Device, site: Scope, day: Name) -> Result<Vec<Self>, Error> {
        let (ledger, mut tally) = (Sample::day(site, day).ledger(), Tally::default());
        // Only a link can tell the device that its cluster has been finalized. And the wait for one is no fault of the census.
        device.fetch(device.home(), &[], &[]).await?;
        let is_short = !device.try_to_hear_all_receipts(Whose::DevicesOf(site)).await;
        // A server of format 35 lacks this release's summary, and would send every row.
        if check_format(device).is_ok() {
            device.summarize(ledger, &TAKINGS).await?.iter().for_each(|answer| tally.join(answer));
        } else {
            let answers = device.summarize(ledger, &TAKINGS_OF_FORMAT_35).await?;
            answers.iter().for_each(|answer| format_35::join(&mut tally, answer));
        }
        let roster = Roster::fetch(device, site).await?;
        // The roster is empty for a role that may not read it, and lacks the devices that a restore has lost.
        let mut bearers = BTreeMap::<_, BTreeSet<_>>::new();
        for (tag, claimed) in tally.tills() {
            bearers.entry(roster.name(tag, claimed.to_owned())).or_default().insert(tag.to_owned());
        }
        let by_currency = tally.into_takings(|tag, claimed| {
            let name = roster.name(tag, claimed);
            if bearers[&name].len() > 1 { tagged(&name, tag) } else { name }
        });
        Ok(by_currency.into_iter().map(|takings| Self { is_short, ..takings }).collect())
    }

    pub(crate) fn of_till(device: &Device, day: Name) -> Result<Vec<Self>, Error> {
        let (prefix, mut tally) = (Sample::day(device.home(), day).orders().prefix, Tally::default());
        let memos = device.read(|view| view.memos(&prefix, usize::MAX))?;
        // A sale that is pending or was declined has a memo with no value.
        for (_, value) in memos.iter().filter(|(_, value)| !value.is_empty()) {
            match Told::read(value) {
                Ok(told) => tally.add(("", ""), &told.drawer.cashier, told.breakdown, 1),
                Err(_) => tally.unreadable += 1,
            }
        }
        Ok(tally.into_takings(|_, _| device.identity().name.clone()))
    }

    /// The takings by currency as one, unless they name several. Payments that name none are added to the rest, as they were
    /// before any had a currency, and the result then names none either.
    pub fn as_one(by_currency: Vec<Self>) -> Result<Self, Error> {
        let named =
            Vec::from_iter(by_currency.iter().filter_map(|it| it.currency.as_ref()).map(Currency::as_str));
        if named.len() > 1 {
            return Err(PaymentError::SeveralCurrencies(named.join(", ")).into());
        }
        let joined = |mut all: Self, other: Self| {
            for (whose, sum) in other.sums {
                let all = all.sums.entry(whose).or_default();
                *all = Running::from(*all).plus(sum.into()).into();
            }
            other.taxes.into_iter().for_each(|tax| tax.add_to(&mut all.taxes));
            Self { currency: None, ..all }
        };
        Ok(by_currency.into_iter().reduce(joined).unwrap_or_default())
    }

    /// What the tills have taken in all, after refunds and without tips.
    pub fn total(&self) -> Money {
        self.sums.values().map(Sum::total).sum()
    }

    /// All the tips.
    pub fn tips(&self) -> Money {
        self.sums.values().map(|sum| sum.tips).sum()
    }

    /// The tax that the total includes.
    pub fn tax(&self) -> Money {
        Tax::sum(&self.taxes)
    }
}

impl Sum {
    /// What was taken, less what was paid out.
    pub fn total(&self) -> Money {
        self.taken - self.paid_out
    }

    /// What is left in the drawer: the total and the tips.
    pub fn drawer(&self) -> Money {
        self.total() + self.tips
    }
}

impl Drawer {
    pub(crate) fn check(&self) -> Result<(), Error> {
        let fits = self.cashier.len().max(self.tender.len()) <= DRAWER_BYTES_MAX;
        if fits { Ok(()) } else { Err(Error::DrawerTooLarge) }
    }

    fn composed(&self) -> Self {
        let [cashier, tender] = [&self.cashier, &self.tender].map(|it| spelling::composed(it).into_owned());
        Self { cashier, tender }
    }
}
