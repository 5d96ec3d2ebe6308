//! Reserving a basket, and then confirming or cancelling it.

use std::collections::HashMap;
use std::time::Duration;

use seamline_device::Refusal;
use seamline_tickets::{self as tickets, Confirmation, Currency, Drawer, GateList, Money, SaleName};

use crate::error::{Result, signed};
use crate::limited::Refused;
use crate::loan::RawClosure;
use crate::orders::{Line, Offer, Receipt, lines};
use crate::payments::{Also, RawBill, Tender, asked};
use crate::tickets::{RawTill, sale_of};

/// A basket whose units go to no other customer. Nothing of it is in the books.
#[derive(uniffi::Record)]
pub struct Reservation {
    /// The whole name that the sale will have.
    pub sale: SaleName,
    pub lines: Vec<Line>,
    /// What to charge, besides the tip.
    pub total: i64,
    /// When it ends by itself, in milliseconds since 1970 by the till's clock.
    pub expires_ms: i64,
    #[uniffi(default = 0)]
    pub tip: i64,
    #[uniffi(default = 0)]
    pub discount: i64,
    #[uniffi(default = None)]
    pub currency: Option<Currency>,
}

/// The answer to a reservation.
#[derive(uniffi::Enum)]
pub enum Reserving {
    /// Set aside, and saved.
    Reserved { reservation: Reservation },
    /// Nothing was set aside.
    Refused { need: i32, reason: Refusal },
}

#[uniffi::export(async_runtime = "tokio")]
impl RawTill {
    #[allow(clippy::too_many_arguments, reason = "the SDKs name them, and give them defaults")]
    #[uniffi::method(default(bill = None))]
    async fn reserve(
        &self,
        sale: SaleName,
        offers: Vec<Offer>,
        customer: HashMap<String, String>,
        gate: Option<GateList>,
        wait: Option<Duration>,
        lasts: Option<Duration>,
        drawer: Drawer,
        bill: Option<RawBill>,
    ) -> Result<Reserving> {
        let sale = tickets::Sale { wait, drawer, ..sale_of(sale, offers, customer, gate)? };
        Ok(match self.till.get()?.reserve(bill.unwrap_or_default().added_to(sale)?, lasts).await? {
            Ok(reservation) => Reserving::Reserved { reservation: reservation.into() },
            Err(refused) => {
                let Refused { need, reason } = refused.into();
                Reserving::Refused { need, reason }
            }
        })
    }

    #[allow(clippy::too_many_arguments, reason = "the SDKs name them, and give them defaults")]
    #[uniffi::method(default(tenders = None, tip = None, also = None))]
    async fn confirm(
        &self,
        sale: SaleName,
        customer: Option<HashMap<String, String>>,
        cashier: Option<String>,
        tender: Option<String>,
        tenders: Option<Vec<Tender>>,
        tip: Option<i64>,
        also: Option<Box<dyn RawClosure>>,
    ) -> Result<Receipt> {
        let customer = customer.map(|it| it.into_iter().collect());
        let confirmation =
            Confirmation { customer, cashier, tender, tenders: asked(tenders)?, tip: tip.map(Money) };
        let (till, mut also) = (self.till.get()?, Also::new(also));
        let receipt =
            till.confirm_with(&sale, confirmation, |transaction, it| also.run(transaction, it)).await;
        Ok(Receipt::signed(also.outcome(receipt)?, till).await)
    }

    async fn cancel(&self, sale: SaleName) -> Result<bool> {
        Ok(self.till.get()?.cancel(&sale).await?)
    }

    async fn reservations(&self) -> Result<Vec<Reservation>> {
        Ok(self.till.get()?.reservations().await?.into_iter().map(Into::into).collect())
    }
}

impl From<tickets::Reservation> for Reservation {
    fn from(reservation: tickets::Reservation) -> Self {
        Self {
            total: reservation.total().0,
            sale: reservation.sale,
            lines: lines(reservation.lines, reservation.charges),
            tip: reservation.tip.0,
            discount: reservation.discount.0,
            currency: reservation.currency,
            expires_ms: signed(reservation.expires_ms),
        }
    }
}
