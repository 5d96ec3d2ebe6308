//! Reserving a basket while its card is charged, and then confirming or cancelling it.
//!
//! A reservation is the device's own, and has the sale's name. It writes nothing in the books. Its prices are fixed as it is
//! made, so neither a new price nor a closing changes what a card was charged for.
//!
//! Calls about one name take [turns](crate::turns). A confirmation keeps its receipt in a memo, which is saved with the sale
//! or not at all. So a repeat finds either the reservation or the receipt.

use std::time::Duration;

use seamline_core::{Shape, codec};
use seamline_device::{Error as DeviceError, Refused, Reserve, Transaction};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::books::row::{self, Nested};
use crate::books::{Book, Intent};
use crate::till::{check_customer, memo_name, write_sale};
use crate::turns::Turn;
use crate::void::Counterfoil;
use crate::{
    Customer, Error, Line, Money, Name, Offer, Order, Purchase, Receipt, Sale, SaleName, State, Till,
};

/// Before the name of a sale's memo, this makes that of its receipt's.
pub(crate) const RECEIPT_MEMO_PREFIX: &str = "till/receipt/";
/// Long enough to try a second card.
const LASTS_DEFAULT: Duration = Duration::from_secs(600);

/// A basket whose units go to no other customer.
#[derive(Debug, Clone, PartialEq, Eq)]
#[non_exhaustive]
pub struct Reservation {
    /// The whole name that the sale will have.
    pub sale: SaleName,
    /// The lines that it will have.
    pub lines: Vec<Line<Purchase>>,
    /// When it ends by itself, in milliseconds since 1970 by the till's clock.
    pub expires_ms: u64,
}

/// What a till learns only as the customer pays. Each replaces what the reservation had.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Confirmation {
    /// The buyer.
    pub customer: Option<Customer>,
    /// Who takes the payment.
    pub cashier: Option<String>,
    /// How it is paid, such as in cash after a card was declined.
    pub tender: Option<String>,
}

/// What the device keeps with the units.
#[derive(Serialize, Deserialize)]
struct Kept {
    intent: Nested<Intent>,
    /// Of the sale as it was asked for, to tell a repeat from another basket.
    request_digest: [u8; 32],
}

impl Till {
    /// Sets a sale's units aside, by default for ten minutes, or says why they cannot be had. It needs no network if the till
    /// holds them. The reservation outlives a restart, and is never pending.
    ///
    /// A repeat gives the same reservation. Another basket under its name fails with [`Error::NameReserved`].
    pub async fn reserve(
        &self,
        sale: Sale,
        lasts: Option<Duration>,
    ) -> Result<Result<Reservation, Refused>, Error> {
        let (name, request_digest) = (sale.name.unstamped(), digest(&sale));
        self.check_sites(&name, &sale.gate)?;
        let turn = self.turn(&name).await;
        if let Some(earlier) = self.live_reservation(&name).await? {
            let (reservation, kept) = Reservation::of(&earlier)?;
            let is_repeat = kept.request_digest == request_digest;
            return if is_repeat { Ok(Ok(reservation)) } else { Err(Error::NameReserved(reservation.sale)) };
        }
        self.check_unused(&name).await?;
        let (basket, intent) = match self.ring_up(sale, &turn).await? {
            Ok(rung_up) => rung_up,
            Err(closed) => return Ok(Err(closed)),
        };
        let (needs, kept) = (basket.needs.clone(), Kept { intent: Nested(intent), request_digest });
        let reserve = Reserve {
            name: name.to_string(),
            intent: row::encode(&kept).into(),
            lasts: lasts.unwrap_or(LASTS_DEFAULT),
        };
        let reserving = self.device.reserve(basket, reserve, |transaction, spends| {
            write_sale(transaction, self.device.identity(), &kept.intent.0, spends).map(drop)
        });
        Ok(match reserving.await? {
            Ok(reserved) => Ok(Reservation::of(&reserved)?.0),
            Err(refused) => Err(self.refusal_of(&kept.intent.0, &needs, refused)?),
        })
    }

    /// Makes a reservation a sale. It needs no network, and a repeat gives the same receipt.
    ///
    /// The device's error says why it cannot: [`DeviceError::NoReservation`] if it has expired or was cancelled,
    /// [`DeviceError::ReservationLost`] after a restore, and [`DeviceError::Barred`] if the till is revoked. Reverse the
    /// charge then. After an error of the disk, the sale may yet be saved: [`Self::cancel`] tells.
    ///
    /// A till that was ever restored or salvaged may have forgotten a sale that stands, so it asks its home's hosts. That gives
    /// [`Error::NameInUse`] if there is one, and [`DeviceError::Offline`] if it cannot find out. Keep the charge after either.
    pub async fn confirm(&self, sale: &SaleName, confirmation: Confirmation) -> Result<Receipt, Error> {
        self.confirm_with(sale, confirmation, |_, _| Ok(())).await
    }

    /// Like [`Self::confirm`], with the app's own edits in the sale's group. A repeat does not run `also`.
    pub async fn confirm_with(
        &self,
        sale: &SaleName,
        Confirmation { customer, cashier, tender }: Confirmation,
        also: impl FnOnce(&mut Transaction<'_>, &Receipt) -> Result<(), DeviceError>,
    ) -> Result<Receipt, Error> {
        let _turn = self.turn(sale).await;
        if let Some(earlier) = self.device.peek(|view| Counterfoil::read(view, &receipt_memo(sale)))? {
            self.device.all_saved().await?;
            return Ok(earlier.into_receipt());
        }
        let name = sale.unstamped().to_string();
        let commit = self.device.spend_reserved(&name, |transaction, reserved| {
            let mut intent =
                intent_for(reserved, sale)?.ok_or_else(|| DeviceError::NoReservation(sale.to_string()))?;
            intent.customer = customer.unwrap_or(intent.customer);
            intent.drawer.cashier = cashier.unwrap_or(intent.drawer.cashier);
            intent.drawer.tender = tender.unwrap_or(intent.drawer.tender);
            intent.drawer.check()?;
            check_customer(&intent.customer)?;
            let receipt = self.book(transaction, &intent, reserved.spends.clone())?;
            let counterfoil = Counterfoil::new(&receipt, &intent.drawer);
            counterfoil.keep_as_last(transaction);
            transaction.memo_with(&receipt_memo(&receipt.sale), &counterfoil);
            also(transaction, &receipt)?;
            Ok(receipt)
        });
        match commit.await {
            // The app would reverse the charge, so it must hear if the name was sold some other way.
            Err(Error::Device(gone @ (DeviceError::NoReservation(_) | DeviceError::ReservationLost(_)))) => {
                let has_lost_rights = matches!(gone, DeviceError::ReservationLost(_));
                let is_in_doubt = has_lost_rights || self.may_have_forgotten(sale)?;
                self.check_not_sold(sale, is_in_doubt).await?;
                let is_lost = has_lost_rights || (is_in_doubt && self.device.status()?.restored);
                Err(if is_lost { DeviceError::ReservationLost(name) } else { gone }.into())
            }
            outcome => Ok(outcome?.value),
        }
    }

    /// Ends a reservation with no sale, and says whether there was one to end. If it was confirmed, this fails with
    /// [`Error::NameInUse`].
    pub async fn cancel(&self, sale: &SaleName) -> Result<bool, Error> {
        let _turn = self.turn(sale).await;
        let reserved = self.live_reservation(sale).await?;
        let is_anothers =
            reserved.map(|it| intent_for(&it, sale)).transpose()?.is_some_and(|intent| intent.is_none());
        if !is_anothers && self.device.cancel_reservation(&sale.unstamped().to_string()).await? {
            return Ok(true);
        }
        self.check_not_sold(sale, self.may_have_forgotten(sale)?).await.map(|()| false)
    }

    /// This till's reservations, in order of name.
    pub async fn reservations(&self) -> Result<Vec<Reservation>, Error> {
        let all = self.device.reservations().await?;
        // The app may have reserved other things.
        let of_sales = all.iter().filter(|reserved| reserved.name.parse::<SaleName>().is_ok());
        Ok(of_sales.filter_map(|reserved| Some(Reservation::of(reserved).ok()?.0)).collect())
    }

    /// Fails if the name has a reservation. Call it during the name's turn.
    pub(crate) async fn check_unreserved(&self, name: &SaleName) -> Result<(), Error> {
        match self.live_reservation(name).await? {
            Some(reserved) => Err(Error::NameReserved(Reservation::of(&reserved)?.0.sale)),
            None => Ok(()),
        }
    }

    pub(crate) async fn turn(&self, sale: &SaleName) -> Turn {
        Turn::take((self.device.identity().device, sale.unstamped(), None)).await
    }

    async fn live_reservation(&self, sale: &SaleName) -> Result<Option<seamline_device::Reservation>, Error> {
        match self.device.reservation(&sale.unstamped().to_string()).await {
            Err(DeviceError::ReservationLost(_)) => Ok(None),
            found => Ok(found?),
        }
    }

    fn may_have_forgotten(&self, sale: &SaleName) -> Result<bool, Error> {
        if self.device.peek(|view| view.has_memo(&forgotten_day_memo(&sale.day)))? {
            return Ok(true);
        }
        Ok(!sale.id.was_stamped_by(self.device.writer()) && self.device.may_have_forgotten_groups()?)
    }

    /// Fails if this till has sold under a name. A snapshot of its whole disk may have gone unnoticed, so it asks a server
    /// too if it has one. If the till `is_in_doubt`, it must have an answer.
    async fn check_not_sold(&self, sale: &SaleName, is_in_doubt: bool) -> Result<(), Error> {
        match self.check_unused(sale).await {
            Ok(()) | Err(Error::NameTaken(_)) => {}
            Err(error) => return Err(error),
        }
        let sold = if is_in_doubt {
            // Any other error would tell the app to reverse the charge.
            self.ask_hosts_for_own_sale(sale).await.map_err(|_| DeviceError::Offline)?
        } else if sale.id.was_stamped_by(self.device.writer()) || self.device.status()?.server.is_none() {
            None
        } else {
            self.fetch_own_sale(sale).await.unwrap_or(None)
        };
        sold.map_or(Ok(()), |sold| Err(Error::NameInUse(sold)))
    }

    /// A forgotten sale may have reached only one host so far, so there is none only if every host lacks it.
    async fn ask_hosts_for_own_sale(&self, sale: &SaleName) -> Result<Option<SaleName>, DeviceError> {
        if let Some(sold) = self.fetch_own_sale(sale).await? {
            return Ok(Some(sold));
        }
        for host in self.device.topology()?.hosts(self.device.home()) {
            self.device.catch_up_with(host).await?;
        }
        self.fetch_own_sale(sale).await
    }

    /// This till's confirmed sale of a name, as a server has it. A restored view would be as old as its copy.
    async fn fetch_own_sale(&self, sale: &SaleName) -> Result<Option<SaleName>, DeviceError> {
        let (Shape { scope, prefix }, tag) = (Book::Orders.shape(sale), self.device.identity().device.tag());
        let entries = self.device.fetch(scope, &[], &[&prefix]).await?.entries;
        let is_own = |order: &Order| order.state == State::Confirmed && order.sale.id.device_tag() == tag;
        Ok(Order::read_all(&entries).flatten().find(is_own).map(|order| order.sale))
    }
}

impl Reservation {
    /// What to charge.
    pub fn total(&self) -> Money {
        self.lines.iter().map(|line| line.detail.cost()).sum()
    }

    fn of(reserved: &seamline_device::Reservation) -> Result<(Self, Kept), DeviceError> {
        let kept: Kept = row::decode(&reserved.intent)?;
        let (Nested(intent), mut spends) = (&kept.intent, reserved.spends.iter().cloned());
        let purchases = intent.lines.iter().map(|Nested(terms)| terms.purchase(&mut spends, None));
        let lines = Line::basket(purchases.map(|purchase| (purchase.count(), purchase)));
        Ok((Self { sale: intent.sale.clone(), lines, expires_ms: reserved.expires_ms }, kept))
    }
}

/// None if the name has the stamp of another reservation, which was made under the same id and has ended.
fn intent_for(
    reserved: &seamline_device::Reservation,
    sale: &SaleName,
) -> Result<Option<Intent>, DeviceError> {
    let Kept { intent: Nested(intent), .. } = row::decode(&reserved.intent)?;
    Ok((!sale.id.is_stamped() || intent.sale == *sale).then_some(intent))
}

/// The name of the memo which says that the app has had this till forget a day's sales.
pub(crate) fn forgotten_day_memo(day: &Name) -> String {
    format!("till/forgotten/{day}")
}

fn receipt_memo(sale: &SaleName) -> String {
    format!("{RECEIPT_MEMO_PREFIX}{}", memo_name(sale))
}

fn digest(sale: &Sale) -> [u8; 32] {
    let lines =
        Vec::from_iter(sale.lines.iter().map(|Offer { need, price, admits, days, is_unlimited }| {
            (need, price, admits, days, is_unlimited)
        }));
    Sha256::digest(codec::encode(&(lines, &sale.gate, &sale.customer, &sale.drawer))).into()
}
