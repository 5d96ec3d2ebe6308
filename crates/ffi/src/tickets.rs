//! Tills and gates. Sales are named by their barcodes, so an app never hands an order back in.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use seamline_core::{Scope, Shape};
use seamline_tickets::{
    Gate, GateList, Name, OrdersByCustomer, Sale, SaleName, Sample, Till, Upgrade, Verdict,
};

use crate::device::RawDevice;
use crate::error::{Result, SeamlineError};
use crate::loan::{Guarded, RawClosure, RawGiven, lend};
use crate::orders::{Answer, Offer, Order, Receipt, Settled, Ticket};
use crate::queries::Collectable;

/// A device that sells.
#[derive(uniffi::Object)]
pub struct RawTill {
    device: Arc<RawDevice>,
    till: Guarded<Till>,
}

/// A device at its home's gates on one day.
#[derive(uniffi::Object)]
pub struct RawGate(Guarded<Gate>);

/// An index of orders by one of their customer's fields.
#[derive(uniffi::Object)]
pub struct RawOrdersByCustomer(Collectable<OrdersByCustomer>);

/// A name that no other device will choose.
#[uniffi::export]
pub fn random_name() -> Name {
    Name::random()
}

/// Each is the method of that name on `Till`.
#[uniffi::export(async_runtime = "tokio")]
impl RawTill {
    #[uniffi::constructor]
    fn new(device: Arc<RawDevice>) -> Result<Self> {
        Ok(Self { till: Guarded::new(Till::new(device.device()?.clone())), device })
    }

    /// The orders of a day at the device's home: one stall's, or all.
    fn orders_shape(&self, day: Name, stall: Option<Name>) -> Result<Shape> {
        Ok(sample(self.device.device()?.home(), day, stall).orders())
    }

    async fn sell(
        &self,
        sale: SaleName,
        offers: Vec<Offer>,
        customer: HashMap<String, String>,
        gate: Option<GateList>,
        wait: Option<Duration>,
        may_pend: bool,
    ) -> Result<Answer> {
        let lines = offers.into_iter().map(TryInto::try_into).collect::<Result<_>>()?;
        let (gate, customer) = (gate.unwrap_or_else(|| GateList::of(&sale)), customer.into_iter().collect());
        let answer = self.till.get()?.sell(Sale { name: sale, lines, gate, customer, wait, may_pend });
        Ok(answer.await?.into())
    }

    /// Settles the next pending transaction. One that is not a sale goes to `other`, or with none stays pending.
    async fn settle(&self, other: Option<Box<dyn RawClosure>>) -> Result<Option<Settled>> {
        let till = self.till.get()?;
        let settle = self.device.device()?.settle(|transaction, pending, answer| {
            match (till.settle(transaction, pending, &answer)?, other) {
                (Some(settled), _) => Ok(Some(settled.into())),
                (None, Some(other)) => {
                    lend(transaction, &*other, RawGiven::settling(pending, answer)).map(|()| None)
                }
                (None, None) => Err(SeamlineError::Misuse(format!(
                    "the pending transaction {:?} is not a sale: give the till a closure that settles it",
                    pending.key
                ))),
            }
        });
        Ok(settle.await?.value)
    }

    async fn order(&self, sale: SaleName) -> Result<Order> {
        Ok(self.till.get()?.order(&sale).await?.into())
    }

    async fn refund(&self, sale: SaleName, lines: Vec<Name>) -> Result<Receipt> {
        let till = self.till.get()?;
        Ok(till.refund(&till.open(&sale).await?, &lines).await?.into())
    }

    async fn upgrade(
        &self,
        sale: SaleName,
        to: Offer,
        line: Option<Name>,
        wait: Option<Duration>,
    ) -> Result<Answer> {
        let (till, upgrade) = (self.till.get()?, Upgrade { line, to: to.try_into()?, new_line: None, wait });
        Ok(till.upgrade(&till.open(&sale).await?, upgrade).await?.into())
    }

    async fn note(&self, sale: SaleName, id: Name, text: String) -> Result<()> {
        Ok(self.till.get()?.note(&sale, &id, &text).await.map(drop)?)
    }

    async fn abandon(&self, sale: SaleName) -> Result<()> {
        Ok(self.till.get()?.abandon(&sale).await.map(drop)?)
    }

    async fn forget_day(&self, day: Name) -> Result<()> {
        Ok(self.till.get()?.forget_day(day).await?)
    }

    fn orders_by_customer(
        &self,
        field: String,
        day: Name,
        stall: Option<Name>,
    ) -> Result<RawOrdersByCustomer> {
        let device = self.device.device()?;
        let index = OrdersByCustomer::new(device, &sample(device.home(), day, stall), field)?;
        Ok(RawOrdersByCustomer(Collectable::new(index, &self.device)))
    }
}

#[uniffi::export(async_runtime = "tokio")]
impl RawOrdersByCustomer {
    async fn find(&self, value: String) -> Result<Vec<Order>> {
        Ok(self.0.get()?.find(&value).await?.into_iter().map(Into::into).collect())
    }
}

/// Each is the method of that name on `Gate`.
#[uniffi::export(async_runtime = "tokio")]
impl RawGate {
    #[uniffi::constructor]
    fn new(device: Arc<RawDevice>, day: Name) -> Result<Self> {
        Ok(Self(Guarded::new(Gate::new(device.device()?.clone(), day))))
    }

    /// Its list's rows, which the device must watch.
    fn shape(&self) -> Result<Shape> {
        Ok(self.0.get()?.list().shape())
    }

    fn ticket(&self, sale: SaleName) -> Result<Option<Ticket>> {
        Ok(self.0.get()?.ticket(&sale)?.map(Into::into))
    }

    async fn scan(&self, sale: SaleName, id: Name) -> Result<Option<Verdict>> {
        Ok(self.0.get()?.scan(&sale, &id).await?.map(|(verdict, _)| verdict))
    }
}

fn sample(site: Scope, day: Name, stall: Option<Name>) -> Sample {
    match stall {
        Some(stall) => Sample::stall(site, day, &stall, None),
        None => Sample::day(site, day),
    }
}
