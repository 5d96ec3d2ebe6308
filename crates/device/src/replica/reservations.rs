//! Setting a basket's units aside, and later spending them or letting them go.

use std::time::Duration;

use seamline_core::limits::{KEY_BYTES_MAX, VALUE_BYTES_MAX};
use seamline_core::{Bytes, Moment};

use super::Replica;
use crate::storage::{Storage, Table, WriteBatch};
use crate::wallet::{Reserved, reservation_key};
use crate::{BasketId, Committed, Error, Reservation, Spends, Transaction};

const LASTS_MAX: Duration = Duration::from_secs(24 * 3600);

/// What to keep with a basket's units, and for how long.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Reserve {
    /// No other reservation of the device may have it.
    pub name: String,
    /// See [`Reservation::intent`].
    pub intent: Bytes,
    /// Counted from when the units are in hand. At most a day.
    pub lasts: Duration,
}

impl Reserve {
    /// Fails unless a reservation can last so long.
    pub fn check_time(lasts: Duration) -> Result<(), Error> {
        if (Duration::from_millis(1)..=LASTS_MAX).contains(&lasts) {
            return Ok(());
        }
        Err(Error::InvalidArgument(
            "a reservation lasts from a millisecond to a day: hold units for longer".into(),
        ))
    }

    pub(crate) fn check(&self) -> Result<(), Error> {
        Self::check_time(self.lasts)?;
        if self.name.len() > KEY_BYTES_MAX || self.intent.len() > VALUE_BYTES_MAX {
            Err(Error::InvalidArgument("the reservation's name or what is kept with it is too large".into()))
        } else {
            Ok(())
        }
    }
}

impl<S: Storage> Replica<S> {
    /// Turns a basket whose needs are met into a reservation. Tell nobody until [`Self::check_reservations_saved`].
    ///
    /// `rehearsal` makes the edits that will be committed with the units. They are only checked, so that they cannot fail then.
    pub fn set_aside<E: From<Error>>(
        &mut self,
        now: Moment,
        basket: BasketId,
        reserve: Reserve,
        rehearsal: impl FnOnce(&mut Transaction<'_>, Spends) -> Result<(), E>,
    ) -> Result<Reservation, E> {
        self.set_aside_with_memo(now, basket, reserve, None, rehearsal)
    }

    /// The same, and leaves a memo in the reservation's own write. That replaces all the memos that have a prefix.
    pub(crate) fn set_aside_with_memo<E: From<Error>>(
        &mut self,
        now: Moment,
        basket: BasketId,
        reserve: Reserve,
        prefix_and_memo: Option<(&str, &str)>,
        rehearsal: impl FnOnce(&mut Transaction<'_>, Spends) -> Result<(), E>,
    ) -> Result<Reservation, E> {
        reserve.check()?;
        self.check_may_confirm()?;
        let Reserve { name, intent, lasts } = reserve;
        let Some(Ok(spends)) = self.wallet.decision(basket) else {
            return Err(
                Error::InvalidArgument("only a basket whose needs are met can be reserved".into()).into()
            );
        };
        if let Ok(Some(_)) = self.reservation(now, &name) {
            return Err(Error::InvalidArgument(format!("there is already a reservation {name:?}")).into());
        }
        let mut draft = self.draft(now, |draft| rehearsal(draft, spends.clone()))?;
        draft.edits.extend(self.wallet.spend_edits(&spends));
        self.check(draft.edits, self.edition())?;

        let mut memos = WriteBatch::default();
        if let Some((prefix, memo)) = prefix_and_memo {
            for (earlier, _) in self.latest_view().memos(prefix, usize::MAX)? {
                memos.delete(Table::Memos.key_at(0, &earlier));
            }
            memos.put(Table::Memos.key_at(0, memo), &());
        }
        self.check_saving()?;
        self.outbox.advance_witness(&mut self.io)?;
        let expires_ms = self.outbox.unix_ms(now).saturating_add(lasts.as_millis() as u64);
        let reservation = Reservation { name, spends, intent, expires_ms };
        let reserved = Reserved {
            reservation: reservation.clone(),
            holder: self.holder(),
            edition: self.edition(),
            lasts,
        };
        self.wallet.set_aside(now, &mut self.io, basket, reserved, memos)?;
        Ok(reservation)
    }

    /// The reservation of a name, unless it has ended. It is [`Error::ReservationLost`] after a restore.
    pub fn reservation(&self, now: Moment, name: &str) -> Result<Option<Reservation>, Error> {
        Ok(self.wallet.reservation(name, now, self.outbox.unix_ms(now))?.map(|it| it.reservation.clone()))
    }

    /// All that can be spent, in order of name.
    pub fn reservations(&self, now: Moment) -> Vec<Reservation> {
        self.wallet.reservation_names().filter_map(|name| self.reservation(now, name).ok()?).collect()
    }

    /// Runs a transaction, and commits it in one group with the spending of a reservation's units. If this fails, the
    /// reservation stays as it was.
    pub fn spend_reserved<T, E: From<Error>>(
        &mut self,
        now: Moment,
        name: &str,
        transaction: impl FnOnce(&mut Transaction<'_>, &Reservation) -> Result<T, E>,
    ) -> Result<Committed<T>, E> {
        self.io.check_running()?;
        let reserved = self.wallet.reservation(name, now, self.outbox.unix_ms(now))?;
        let Reserved { reservation, edition, .. } =
            reserved.ok_or_else(|| Error::NoReservation(name.to_owned()))?;
        self.check_may_confirm()?;
        let mut draft = self.draft(now, |draft| transaction(draft, reservation))?;
        draft.edits.extend(self.wallet.spend_edits(&reservation.spends));
        draft.batch.delete(reservation_key(name));
        let checked = self.check(draft.edits, *edition)?;
        let committed = self.append_checked(now, draft.value, checked, draft.batch)?;
        self.wallet.forget_reservation(name);
        Ok(committed)
    }

    /// Lets a reservation's units go, and says whether it had any.
    pub fn cancel_reservation(&mut self, now: Moment, name: &str) -> Result<bool, Error> {
        let was_live = matches!(self.reservation(now, name), Ok(Some(_)));
        if was_live {
            self.check_saving()?;
            self.outbox.advance_witness(&mut self.io)?;
        }
        self.wallet.cancel_reservation(&mut self.io, name).map(|()| was_live)
    }

    /// Stands for every reservation that has been made or ended so far.
    pub fn reservations_sync(&self) -> u64 {
        self.wallet.reservations_sync()
    }

    /// None while a [`Self::reservations_sync`] is still to be done. It fails while the disk does.
    pub fn check_reservations_saved(&self, sync: u64) -> Option<Result<(), Error>> {
        if self.io.has_synced(sync) { Some(Ok(())) } else { self.check_saving().err().map(Err) }
    }

    pub(super) fn expire_reservations(&mut self, now: Moment) -> Result<(), Error> {
        self.wallet.expire_reservations(&mut self.io, now, self.outbox.unix_ms(now))
    }
}
