//! Reserving a basket while its card is charged, and then confirming or cancelling it.
//!
//! A reservation is the device's own, and has the sale's name. It writes nothing in the books. Its prices are fixed as it is
//! made, so neither a new price nor a closing changes what a card was charged for.
//!
//! Calls about one name take [turns](crate::turns). A confirmation keeps its receipt in a memo, which is saved with the sale
//! or not at all. So a repeat finds either the reservation or the receipt.

use std::time::Duration;

use seamline_core::codec;
use seamline_device::{Error as DeviceError, Refused, Reserve, Transaction};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::books::row::{self, Nested};
use crate::books::{Intent, Pricing};
use crate::catalog::completed;
use crate::marks::Marks;
use crate::payments::{Bill, check_format};
use crate::standing::{Purpose, Standing, repeat_memo, reserved_memos};
use crate::till::{check_customer, memo_name, write_sale};
use crate::turns::Turn;
use crate::void::Counterfoil;
use crate::{
    Charge, Currency, Customer, Doubt, Error, Line, Money, Offer, Purchase, Receipt, Sale, SaleName, Tender,
    Till, before_acting,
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
    /// What each of those comes to.
    pub charges: Vec<Charge>,
    /// What is taken off the whole basket. The charges have it in them.
    pub discount: Money,
    /// What to charge beyond the total, unless the confirmation says otherwise.
    pub tip: Money,
    /// What to charge in.
    pub currency: Option<Currency>,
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
    /// The same for several tenders. If there are none, and no `tender`, the reservation's stay.
    pub tenders: Vec<Tender>,
    /// What the customer pays beyond the total.
    pub tip: Option<Money>,
}

/// What the device keeps with the units. The intent's bill follows it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Kept {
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
        self.reserve_with(sale, lasts, |_, _| Ok(())).await
    }

    /// Like [`Self::reserve`], for an app that will [add edits](Self::confirm_with) to the sale's group. `also` rehearses
    /// those, and nothing that it writes is kept. If they would not fit, nothing is reserved, and so no card is charged.
    pub async fn reserve_with(
        &self,
        sale: Sale,
        lasts: Option<Duration>,
        also: impl FnOnce(&mut Transaction<'_>, &Receipt) -> Result<(), DeviceError>,
    ) -> Result<Result<Reservation, Refused>, Error> {
        let (name, request_digest) = (sale.name.unstamped(), digest(&sale));
        self.check_sites(&name, &sale.gate)?;
        let turn = self.turn(&name).await;
        if let Some(earlier) = self.live_reservation(&name)? {
            drop(turn);
            let (reservation, kept) = self.once_kept(&earlier).await?;
            let is_repeat = kept.request_digest == request_digest;
            return if is_repeat { Ok(Ok(reservation)) } else { Err(Error::NameReserved(reservation.sale)) };
        }
        let turn = self.check_unused(&sale, turn, true).await?;
        // Only `confirm` could tell a retry whose customer was corrected, and a refused app never sends that.
        let first_try = self.first_try_if_corrected(&name, &sale)?;
        let refusal = |refused| match first_try {
            Some(first_try) => Err(Error::InDoubt(first_try, Doubt::OtherCustomer)),
            None => Ok(Err(refused)),
        };
        let (basket, intent) = match self.ring_up(sale, &turn).await? {
            Ok(rung_up) => rung_up,
            Err(closed) => return refusal(closed),
        };
        let mut kept = Kept { intent: Nested(intent), request_digest };
        let (memos, memo) = (reserved_memos(&name), self.reserved_memo(&kept.intent.0.sale));
        self.note_try(&name, &memo)?;
        let (mut turn, mut also) = (Some(turn), Some(also));
        let outcome = loop {
            let (Nested(intent), mut with_listings) = (&kept.intent, None);
            let reserve = Reserve {
                name: name.to_string(),
                intent: row::encode(&(&kept, &intent.bill)).into(),
                lasts: lasts.unwrap_or(LASTS_DEFAULT),
            };
            let memo = Some((memos.as_str(), memo.as_str()));
            let reserving =
                self.device.reserve_with_memo(basket.clone(), reserve, memo, |transaction, spends| {
                    let completed = completed(transaction, intent, &spends)?;
                    if completed.encode() != intent.encode() {
                        with_listings = Some(completed);
                        return Err(DeviceError::Busy.into());
                    }
                    let receipt = write_sale(transaction, self.device.identity(), intent, spends)?;
                    also.take().map(|also| also(transaction, &receipt)).transpose()?;
                    drop(turn.take());
                    Ok::<_, Error>(())
                });
            let outcome = reserving.await;
            // A listing has come with the rights, and the terms that are saved must have it.
            let Some(intent) = with_listings else { break outcome };
            kept.intent = Nested(intent);
        };
        match outcome? {
            Ok(reserved) => Ok(Ok(Reservation::of(&reserved)?.0)),
            Err(refused) => refusal(self.refusal_of(&kept.intent.0, &basket.needs, refused)?),
        }
    }

    /// Makes a reservation a sale. It needs no network, and a repeat gives the same receipt.
    ///
    /// The device's error says why it cannot: [`DeviceError::NoReservation`] if it has expired or was cancelled,
    /// [`DeviceError::ReservationLost`] after a restore, and [`DeviceError::Barred`] if the till is revoked. Reverse the
    /// charge then. If the disk fails and the sale may yet be saved, that is [`Error::InDoubt`].
    ///
    /// A till that may have forgotten the sale, or did not reserve it, asks the servers. That gives [`Error::NameInUse`] if the
    /// sale stands, and [`Error::InDoubt`] if they do not answer or cannot tell. Keep the charge after either.
    pub async fn confirm(&self, sale: &SaleName, confirmation: Confirmation) -> Result<Receipt, Error> {
        self.confirm_with(sale, confirmation, |_, _| Ok(())).await
    }

    /// Like [`Self::confirm`], with the app's own edits in the sale's group. A repeat does not run `also`.
    pub async fn confirm_with(
        &self,
        sale: &SaleName,
        Confirmation { customer, cashier, tender, tenders, tip }: Confirmation,
        also: impl FnOnce(&mut Transaction<'_>, &Receipt) -> Result<(), DeviceError>,
    ) -> Result<Receipt, Error> {
        self.check_reserved_at_home(sale)?;
        let turn = self.turn(sale).await;
        let earlier = self.device.peek(|view| Counterfoil::read(view, &receipt_memo(sale)));
        if let Some(earlier) = earlier.map_err(|_| unsaved(sale))? {
            drop(turn);
            self.device.all_saved().await.map_err(|_| unsaved(sale))?;
            return earlier.into_receipt();
        }
        let name = sale.unstamped().to_string();
        let live = self.live_intent(sale)?;
        if let (Some(customer), Some(intent)) = (&customer, &live)
            && let Standing::Confirmed(first_try) = self.standing_with(sale, customer)?
        {
            self.device.save_memo_with(&repeat_memo(&intent.sale), &first_try)?;
            self.device.cancel_reservation_at_once(&name)?;
            drop(turn);
            return Err(Error::NameInUse(first_try));
        }
        if live.is_some() && (!tenders.is_empty() || tip.is_some_and(|tip| tip.0 != 0)) {
            check_format(&self.device)?;
        }
        let fresh = live.as_ref().map(|intent| self.fresh_memo(&intent.sale)).transpose()?.flatten();
        let commit = self.device.spend_reserved(&name, |transaction, reserved| {
            drop(turn);
            fresh.inspect(|memo| transaction.memo(memo));
            let mut intent =
                intent_for(reserved, sale)?.ok_or_else(|| DeviceError::NoReservation(sale.to_string()))?;
            intent.customer = customer.unwrap_or(intent.customer);
            intent.drawer.cashier = cashier.unwrap_or(intent.drawer.cashier);
            if tender.is_some() || !tenders.is_empty() {
                intent.drawer.tender = tender.unwrap_or_default();
                intent.bill.tenders = tenders;
            }
            intent.bill.tip = tip.unwrap_or(intent.bill.tip);
            intent.bill.paying(&intent.drawer).check()?;
            check_customer(&intent.customer)?;
            let receipt = self.book(transaction, &intent, reserved.spends.clone())?;
            let counterfoil = Counterfoil::new(&receipt, &intent);
            counterfoil.keep_unless_overtaken(transaction);
            counterfoil.keep_as(transaction, &receipt_memo(&receipt.sale));
            also(transaction, &receipt)?;
            Ok(receipt)
        });
        // With no reservation, the answer is how the name stands, and no later call may have changed that.
        let outcome = if live.is_some() { commit.await } else { before_acting(commit).await };
        match outcome {
            // The app would reverse the charge, so it must hear if the name was sold some other way.
            Err(Error::Device(gone @ (DeviceError::NoReservation(_) | DeviceError::ReservationLost(_)))) => {
                let is_lost = self.check_not_sold(sale).await?;
                Err(if is_lost { DeviceError::ReservationLost(name) } else { gone }.into())
            }
            // It may have stopped between writing the sale and answering.
            Err(Error::Device(DeviceError::Stopped(_))) => Err(unsaved(sale)),
            outcome => Ok(outcome?.value),
        }
    }

    /// Ends a reservation with no sale, and says whether there was one to end. If it was confirmed, this fails with
    /// [`Error::NameInUse`]. If that cannot be told, it fails as [`Self::confirm`] does.
    pub async fn cancel(&self, sale: &SaleName) -> Result<bool, Error> {
        self.check_reserved_at_home(sale)?;
        let turn = self.turn(sale).await;
        // A reservation that is lost is not live. It is what says that its sale is in doubt, so it stays until it expires.
        let is_live = self.live_intent(sale)?.is_some();
        let is_cancelled =
            is_live && self.device.cancel_reservation_at_once(&sale.unstamped().to_string())?;
        drop(turn);
        if is_cancelled {
            self.device.changed_reservation_saved().await?;
        } else {
            before_acting(self.device.reservations_saved()).await?;
            self.check_not_sold(sale).await?;
        }
        Ok(is_cancelled)
    }

    /// This till's reservations, in order of name.
    pub async fn reservations(&self) -> Result<Vec<Reservation>, Error> {
        Ok(of_sales(&self.device.reservations().await?))
    }

    /// The same, saved or not, by their names alone.
    pub(crate) fn reserved_sales(&self) -> Result<Vec<SaleName>, Error> {
        Ok(of_sales(&self.device.peek_reservations()?).into_iter().map(|it| it.sale).collect())
    }

    pub(crate) async fn turn(&self, sale: &SaleName) -> Turn {
        Turn::take(&self.device, sale.unstamped(), None).await
    }

    /// A name's reservation, saved or not. Call it during the name's turn.
    pub(crate) fn live_reservation(
        &self,
        sale: &SaleName,
    ) -> Result<Option<seamline_device::Reservation>, Error> {
        match self.device.peek_reservation(&sale.unstamped().to_string()) {
            Err(DeviceError::ReservationLost(_)) => Ok(None),
            found => Ok(found?),
        }
    }

    /// Whether a reservation repeats a sale that a restore took, which may show only once its customer is known.
    fn standing_with(&self, sale: &SaleName, customer: &Customer) -> Result<Standing, Error> {
        if self.device.may_have_forgotten_groups()?
            && let Some(reserved) = self.live_reservation(sale)?
        {
            let (Reservation { lines, .. }, kept) = Reservation::of(&reserved)?;
            let asked = Marks::of_order(&kept.intent.0.gate, &lines, Some(customer));
            return self.standing_as_recalled(&sale.unstamped(), &asked);
        }
        Ok(Standing::Unsold)
    }

    fn live_intent(&self, sale: &SaleName) -> Result<Option<Intent>, Error> {
        Ok(self.live_reservation(sale)?.map(|reserved| intent_for(&reserved, sale)).transpose()?.flatten())
    }

    /// Reads a reservation, once that is saved.
    pub(crate) async fn once_kept(
        &self,
        reserved: &seamline_device::Reservation,
    ) -> Result<(Reservation, Kept), Error> {
        self.device.reservations_saved().await?;
        Ok(Reservation::of(reserved)?)
    }

    /// Remembers that a name is this till's, even if nothing is reserved. That must hide no earlier reservation,
    /// remembered or not.
    fn note_try(&self, name: &SaleName, memo: &str) -> Result<(), Error> {
        if let Some(refused_names) = &self.refused_names {
            refused_names.add(name);
        } else if self.device.peek(|view| view.first_memo(&reserved_memos(name)))?.is_none()
            && !self.has_gaps(&name.day)?
        {
            self.device.leave_memo(memo)?;
        }
        Ok(())
    }

    /// Memos do not name the site, so another site's sale must not be looked for in them.
    fn check_reserved_at_home(&self, sale: &SaleName) -> Result<(), Error> {
        if sale.site == self.device.home() {
            Ok(())
        } else {
            Err(Error::InDoubt(sale.clone(), Doubt::ReservedElsewhere))
        }
    }

    /// Fails unless a reservation that is gone was never sold. Returns whether it was lost.
    async fn check_not_sold(&self, sale: &SaleName) -> Result<bool, Error> {
        match self.standing(sale, Purpose::Settling).await {
            Ok(Standing::Lost) => Ok(true),
            Err(Error::Device(DeviceError::Storage(_) | DeviceError::Stopped(_))) => Err(unsaved(sale)),
            standing => standing?.check_unsold().map(|()| false),
        }
    }
}

/// The app may have reserved other things than sales.
fn of_sales(all: &[seamline_device::Reservation]) -> Vec<Reservation> {
    let named = all.iter().filter(|reserved| reserved.name.parse::<SaleName>().is_ok());
    named.filter_map(|reserved| Some(Reservation::of(reserved).ok()?.0)).collect()
}

impl Reservation {
    /// What to charge, besides any tip.
    pub fn total(&self) -> Money {
        self.charges.iter().map(|charge| charge.total).sum()
    }

    fn of(reserved: &seamline_device::Reservation) -> Result<(Self, Kept), DeviceError> {
        let kept = Kept::of(reserved)?;
        let Nested(intent) = &kept.intent;
        let Bill { discount, tip, currency, .. } = intent.bill;
        let lines = intent.basket(reserved.spends.iter().cloned());
        let (sale, charges) = (intent.sale.clone(), Pricing::of_basket(&lines));
        Ok((Self { sale, lines, charges, discount, tip, currency, expires_ms: reserved.expires_ms }, kept))
    }
}

impl Kept {
    fn of(reserved: &seamline_device::Reservation) -> Result<Self, DeviceError> {
        let (mut kept, bill): (Self, _) = row::decode_with_rest(&reserved.intent)?;
        kept.intent.0.bill = bill;
        Ok(kept)
    }
}

/// None if the name has the stamp of another reservation, which was made under the same id and has ended.
fn intent_for(
    reserved: &seamline_device::Reservation,
    sale: &SaleName,
) -> Result<Option<Intent>, DeviceError> {
    let Nested(intent) = Kept::of(reserved)?.intent;
    Ok((!sale.id.is_stamped() || intent.sale == *sale).then_some(intent))
}

fn unsaved(sale: &SaleName) -> Error {
    Error::InDoubt(sale.clone(), Doubt::Unsaved)
}

fn receipt_memo(sale: &SaleName) -> String {
    format!("{RECEIPT_MEMO_PREFIX}{}", memo_name(sale))
}

fn digest(sale: &Sale) -> [u8; 32] {
    let lines =
        Vec::from_iter(sale.lines.iter().map(|Offer { need, price, admits, days, is_unlimited, .. }| {
            (need, price, admits, days, is_unlimited)
        }));
    let asked = codec::encode(&(lines, &sale.gate, &sale.customer, &sale.drawer));
    // An empty bill takes no bytes, so a reservation from format 35 is still known by its repeat.
    Sha256::digest([asked, row::encode(&Bill::of(sale))].concat()).into()
}
