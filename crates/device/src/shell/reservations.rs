//! Reservations, as an app awaits them.

use seamline_core::Moment;
use seamline_device_store::Store;

use super::{Basket, Commit, Device};
use crate::{Error, Refused, Replica, Reservation, Reserve, Signal, Spends, Transaction};

impl Device {
    /// Sets a basket's units aside, and returns once that is saved. It gets them as [`Self::spend`] does, so it needs no
    /// network if the device holds them. No other transaction then gets them, here or anywhere, also after a restart.
    ///
    /// The reservation ends with [`Self::spend_reserved`], with [`Self::cancel_reservation`], or when it expires. Only this
    /// device can end it, so its units stay off sale while the device is closed or lost. Handing back does not end it.
    ///
    /// `rehearsal` makes the edits that will be committed with the units. They are only checked, so that they cannot fail then.
    pub async fn reserve<E: From<Error>>(
        &self,
        basket: Basket,
        reserve: Reserve,
        rehearsal: impl FnOnce(&mut Transaction<'_>, Spends) -> Result<(), E>,
    ) -> Result<Result<Reservation, Refused>, E> {
        self.reserve_with_memo(basket, reserve, None, rehearsal).await
    }

    /// Like [`Self::reserve`], with a memo that is saved together with the reservation or not at all. It replaces all the
    /// memos that have a prefix.
    pub async fn reserve_with_memo<E: From<Error>>(
        &self,
        basket: Basket,
        reserve: Reserve,
        prefix_and_memo: Option<(&str, &str)>,
        rehearsal: impl FnOnce(&mut Transaction<'_>, Spends) -> Result<(), E>,
    ) -> Result<Result<Reservation, Refused>, E> {
        reserve.check()?;
        let tapped_at = self.shared().now();
        let open = |replica: &mut Replica<Store>, now| replica.reserve(now, &basket.needs, basket.wait);
        let finish = |replica: &mut Replica<Store>, now, id, decision: Result<(), Refused>| {
            decision.map(|()| replica.set_aside_with_memo(now, id, reserve, prefix_and_memo, rehearsal))
        };
        let outcome = self.decide(open, finish).await?;
        match outcome {
            Ok(Ok(_)) => self.changed_reservation_saved().await?,
            Ok(Err(_)) => self.reservations_saved().await?,
            Err(_) => self.unless_hung(tapped_at, basket.wait, self.reservations_saved()).await??,
        }
        match outcome {
            Ok(Ok(reservation)) => Ok(Ok(reservation)),
            Ok(Err(error)) => Err(self.all_saved().await.map_or_else(E::from, |()| error)),
            Err(refused) => Ok(Err(self.once_true(refused, tapped_at, basket.wait).await?)),
        }
    }

    /// Commits the closure's edits in one group with the sale of a reservation's units. It never waits for a network.
    ///
    /// It fails with [`Error::NoReservation`] once that has ended, with [`Error::ReservationLost`] after a restore, and with
    /// [`Error::Barred`] if the device is revoked. If the closure fails, the reservation stays.
    pub async fn spend_reserved<T, E: From<Error>>(
        &self,
        name: &str,
        transaction: impl FnOnce(&mut Transaction<'_>, &Reservation) -> Result<T, E>,
    ) -> Result<Commit<T>, E> {
        let tapped_at = self.shared().now();
        let committed = self.shared().call(|replica, now| replica.spend_reserved(now, name, transaction));
        self.sold(committed, tapped_at).await
    }

    /// Lets a reservation's units go, and says whether there was one to end.
    pub async fn cancel_reservation(&self, name: &str) -> Result<bool, Error> {
        if self.cancel_reservation_at_once(name)? {
            self.changed_reservation_saved().await.map(|()| true)
        } else {
            self.reservations_saved().await.map(|()| false)
        }
    }

    /// The same with no wait. Tell nobody until [`Self::changed_reservation_saved`], or if there was none
    /// [`Self::reservations_saved`].
    pub fn cancel_reservation_at_once(&self, name: &str) -> Result<bool, Error> {
        self.shared().call(|replica, now| replica.cancel_reservation(now, name))
    }

    /// Like [`Self::reservation`], saved or not. Tell nobody until [`Self::reservations_saved`].
    pub fn peek_reservation(&self, name: &str) -> Result<Option<Reservation>, Error> {
        self.shared().call(|replica, now| replica.reservation(now, name))
    }

    /// The same for [`Self::reservations`].
    pub fn peek_reservations(&self) -> Result<Vec<Reservation>, Error> {
        self.shared().call(|replica, now| Ok(replica.reservations(now)))
    }

    /// The reservation of a name, unless it has ended. It is [`Error::ReservationLost`] after a restore.
    pub async fn reservation(&self, name: &str) -> Result<Option<Reservation>, Error> {
        let look = |replica: &mut Replica<Store>, now| Some(replica.reservation(now, name));
        let found = self.shared().until(Signal::Reservations, look).await??;
        if found.is_some() {
            self.reservations_saved().await?;
        }
        Ok(found)
    }

    /// All the reservations that can be spent, in order of name.
    pub async fn reservations(&self) -> Result<Vec<Reservation>, Error> {
        let all = self.peek_reservations()?;
        self.reservations_saved().await?;
        // One that is missing may have been spent by a group that is not saved yet.
        self.all_saved().await.map(|()| all)
    }

    /// Whether the database has ever been restored or salvaged. If so, [`Error::NoReservation`] does not prove that a
    /// reservation of an earlier run was never spent.
    pub fn may_have_forgotten_groups(&self) -> Result<bool, Error> {
        self.shared().look(Replica::may_have_forgotten_groups)
    }

    /// Waits until every change to the reservations so far is on the disk.
    pub async fn reservations_saved(&self) -> Result<(), Error> {
        let sync = self.shared().call(|replica, _| Ok::<_, Error>(replica.reservations_sync()))?;
        let saved = |replica: &mut Replica<Store>, _: Moment| replica.check_reservations_saved(sync);
        self.shared().until(Signal::Reservations, saved).await?
    }

    /// The same for a call that has made or ended a reservation. That stands, so this waits for room, as a commit does.
    pub async fn changed_reservation_saved(&self) -> Result<(), Error> {
        let sync = self.shared().call(|replica, _| Ok::<_, Error>(replica.reservations_sync()))?;
        let saved = |replica: &mut Replica<Store>, _: Moment| replica.check_reservations_saved(sync)?.ok();
        self.shared().until(Signal::Reservations, saved).await
    }
}
