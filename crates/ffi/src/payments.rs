//! Tenders, tax and currencies as apps see them, and an app's own edits in a sale's group.

use seamline_core::Scope;
use seamline_device::{Error as DeviceError, Transaction};
use seamline_tickets::{self as tickets, Currency, Money, Name, SaleName, TaxRate};

use crate::error::{Result, SeamlineError, invalid};
use crate::loan::{RawClosure, RawGiven, lend};
use crate::orders::{Receipt, Takings};
use crate::tickets::RawTill;

crate::crosses_as_text!(Currency);

/// One of the ways in which a customer is to pay, or to be paid.
#[derive(uniffi::Record)]
pub struct Tender {
    /// Such as `cash` or `card`.
    pub tender: String,
    /// With any tip, and after any change. It is never negative. One tender may leave it out, and takes the rest.
    #[uniffi(default = None)]
    pub amount: Option<i64>,
}

/// What one tender was charged. Both amounts are negative if the till paid out.
#[derive(uniffi::Record)]
pub struct Tendered {
    pub tender: String,
    /// With the tip.
    pub amount: i64,
    /// How much of that is a tip.
    pub tip: i64,
}

/// The part of a payment, or of some takings, that is taxed at one rate.
#[derive(uniffi::Record)]
pub struct Tax {
    /// As a percentage.
    pub rate: f64,
    /// With the tax.
    pub total: i64,
    pub tax: i64,
}

/// A sale's payment, as it stands after a correction.
#[derive(uniffi::Record)]
pub struct Corrected {
    pub sale: SaleName,
    /// What the sale took, which no correction changes.
    pub total: i64,
    pub tip: i64,
    pub tenders: Vec<Tendered>,
}

/// What a sale says of money, besides its lines.
#[derive(Default, uniffi::Record)]
pub struct RawBill {
    pub tenders: Option<Vec<Tender>>,
    pub tip: i64,
    pub discount: i64,
    pub currency: Option<Currency>,
}

/// An app's closure for a group of the till's, and how that failed.
pub(crate) struct Also {
    closure: Option<Box<dyn RawClosure>>,
    failure: Option<SeamlineError>,
}

#[uniffi::export(async_runtime = "tokio")]
impl RawTill {
    async fn correct(
        &self,
        sale: SaleName,
        tender: Option<String>,
        tenders: Option<Vec<Tender>>,
        tip: Option<i64>,
    ) -> Result<Corrected> {
        let tenders = tickets::Tender::either(tender, asked(tenders)?).map_err(invalid)?;
        let corrected = self.till.get()?.correct(&sale, &tenders, tip.map(Money)).await?;
        let (tip, tenders) = (corrected.breakdown.tip().0, tendered(corrected.breakdown.tenders));
        Ok(Corrected { sale: corrected.sale, total: corrected.total.0, tip, tenders })
    }

    /// A site's, or with none named this till's own.
    async fn takings(&self, day: Name, site: Option<Scope>) -> Result<Takings> {
        Ok(tickets::Takings::as_one(self.all_takings(day, site).await?)?.into())
    }

    async fn takings_by_currency(&self, day: Name, site: Option<Scope>) -> Result<Vec<Takings>> {
        Ok(self.all_takings(day, site).await?.into_iter().map(Into::into).collect())
    }

    async fn currency(&self, scope: Option<Scope>) -> Result<Option<Currency>> {
        let scope = scope.unwrap_or(self.device.device()?.home());
        Ok(self.till.get()?.catalog().currency(scope).await?)
    }

    async fn set_currency(&self, scope: Scope, currency: Currency) -> Result<()> {
        Ok(self.till.get()?.catalog().set_currency(scope, currency).await.map(drop)?)
    }
}

impl RawTill {
    async fn all_takings(&self, day: Name, site: Option<Scope>) -> Result<Vec<tickets::Takings>> {
        Ok(match site {
            Some(site) => tickets::Takings::of_site_by_currency(self.device.device()?, site, day).await?,
            None => self.till.get()?.takings_by_currency(day)?,
        })
    }
}

impl RawBill {
    pub(crate) fn added_to(self, sale: tickets::Sale) -> Result<tickets::Sale> {
        let Self { tenders, tip, discount, currency } = self;
        Ok(tickets::Sale {
            tenders: asked(tenders)?,
            tip: Money(tip),
            discount: Money(discount),
            currency,
            ..sale
        })
    }
}

impl Also {
    pub fn new(closure: Option<Box<dyn RawClosure>>) -> Self {
        Self { closure, failure: None }
    }

    /// Runs the closure, if there is one. Its failure is kept for [`Self::outcome`], since the till knows only the device's.
    pub fn run(
        &mut self,
        transaction: &mut Transaction<'_>,
        receipt: &tickets::Receipt,
    ) -> Result<(), DeviceError> {
        let Some(closure) = &self.closure else { return Ok(()) };
        let given = RawGiven { receipt: Some(Receipt::unsigned(receipt.clone())), ..RawGiven::default() };
        self.failure = lend(transaction, &**closure, given).err();
        self.failure.as_ref().map_or(Ok(()), |failure| Err(DeviceError::InvalidArgument(failure.to_string())))
    }

    pub fn outcome<T>(self, outcome: Result<T, tickets::Error>) -> Result<T> {
        match (outcome, self.failure) {
            (Err(tickets::Error::Device(DeviceError::InvalidArgument(_))), Some(failure)) => Err(failure),
            (outcome, _) => Ok(outcome?),
        }
    }
}

/// An empty list is an error, or a payment that its app meant to split would be booked to no tender.
pub(crate) fn asked(tenders: Option<Vec<Tender>>) -> Result<Vec<tickets::Tender>> {
    if tenders.as_ref().is_some_and(Vec::is_empty) {
        return Err(invalid(tickets::PaymentError::Tenders));
    }
    let tender = |Tender { tender, amount }| tickets::Tender { tender, amount: amount.map(Money) };
    Ok(tenders.into_iter().flatten().map(tender).collect())
}

pub(crate) fn tendered(tenders: Vec<tickets::Tendered>) -> Vec<Tendered> {
    tenders.into_iter().map(|it| Tendered { tender: it.tender, amount: it.amount.0, tip: it.tip.0 }).collect()
}

pub(crate) fn taxes(taxes: &[tickets::Tax]) -> Vec<Tax> {
    taxes.iter().map(|it| Tax { rate: it.rate.percent(), total: it.total.0, tax: it.tax.0 }).collect()
}

pub(crate) fn tax_rate(percent: Option<f64>) -> Result<Option<TaxRate>> {
    percent.map(TaxRate::from_percent).transpose().map_err(invalid)
}
