//! Units that are set aside for one customer, such as while a card is charged.
//!
//! A reservation is a record on the device's own disk, and no server hears of it. Its units are rights that the device holds,
//! which no seam can take away. They are marked as reserved, like a basket's, so no other basket gets them and no hand-back
//! has them. Each run marks them again before it can do either. Making or cancelling one advances the witness, or a
//! backup from before would pass for a restart, and give the units to somebody else.
//!
//! It expires by whichever of the device's clocks says so first. The wall clock may be set back, and the other stands still
//! while a phone sleeps.
//!
//! An intent may name a customer, and nobody can read that of a reservation that is lost. So it is stored only where a later run
//! can inherit the rights, and an erasure blanks those that were lost all the same.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use seamline_core::{Bytes, EditionId, HolderId, Moment};
use serde::{Deserialize, Serialize};

use super::{BasketId, Holding, Spends, Wallet};
use crate::io::Io;
use crate::storage::{self, Storage, StorageError, Table, WriteBatch};
use crate::{Error, Signal, Tenure};

const RESERVATIONS_MAX: usize = 16_384;

/// Units that only one transaction can spend, until it does, or they are let go.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reservation {
    /// What the app calls it.
    pub name: String,
    /// The units, for each of its basket's needs.
    pub spends: Spends,
    /// What the app keeps with it.
    pub intent: Bytes,
    /// When it ends by itself, in milliseconds since 1970 by the device's clock.
    pub expires_ms: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Reserved {
    pub reservation: Reservation,
    pub holder: HolderId,
    /// Of the device's role. A role that is narrowed afterwards must not keep the sale from being written.
    pub edition: EditionId,
    pub lasts: Duration,
}

impl Reserved {
    fn without_intent(&self) -> Self {
        let reservation = Reservation { intent: Bytes::new(), ..self.reservation.clone() };
        Self { reservation, ..*self }
    }
}

#[derive(Default)]
pub(super) struct Reservations {
    by_name: BTreeMap<String, (Reserved, Moment)>,
    by_deadline: BTreeSet<(Moment, String)>,
    by_wall_clock: BTreeSet<(u64, String)>,
    /// The sync that will save the last change, until it has.
    awaited_sync: Option<u64>,
}

impl Reservations {
    fn first_expired(&self, now: Moment, unix_ms: u64) -> Option<String> {
        let by_deadline = self.by_deadline.first().filter(|(at, _)| *at <= now).map(|(_, name)| name);
        let by_wall_clock = self.by_wall_clock.first().filter(|(at, _)| *at <= unix_ms).map(|(_, name)| name);
        by_deadline.or(by_wall_clock).cloned()
    }

    /// Takes the end of a sync, whether or not that failed.
    pub fn note_synced(&mut self, io: &mut Io<impl Storage>) {
        if self.awaited_sync.is_some() {
            self.awaited_sync.take_if(|sync| io.has_synced(*sync));
            io.signal(Signal::Reservations);
        }
    }
}

impl Wallet {
    /// Marks the stored reservations' units again. Call it once the rights are read, and before the first poll.
    pub fn load_reservations(
        &mut self,
        storage: &dyn Storage,
        now: Moment,
        unix_ms: u64,
    ) -> Result<(), StorageError> {
        storage::for_each(storage, Table::Reservations, 0..1, |_, reserved: Reserved| {
            let left = Duration::from_millis(reserved.reservation.expires_ms.saturating_sub(unix_ms));
            self.keep(now + left.min(reserved.lasts), reserved);
        })
    }

    /// Turns a basket whose needs are met into a reservation, in place of any ended one of its name. `batch` is saved with it.
    pub fn set_aside(
        &mut self,
        now: Moment,
        io: &mut Io<impl Storage>,
        basket: BasketId,
        reserved: Reserved,
        mut batch: WriteBatch,
    ) -> Result<(), Error> {
        let (name, by_name) = (&reserved.reservation.name, &self.reservations.by_name);
        if by_name.len() >= RESERVATIONS_MAX && !by_name.contains_key(name) {
            return Err(Error::Busy);
        }
        let key = reservation_key(name);
        match self.tenure {
            Tenure::Lasting => batch.put(key, &reserved),
            Tenure::OneRun | Tenure::PerSale => batch.put(key, &reserved.without_intent()),
        }
        self.save_reservations(io, &batch)?;
        self.forget_reservation(name);
        self.release(basket);
        self.keep(now + reserved.lasts, reserved);
        Ok(())
    }

    /// The reservation of a name, unless it has expired. It fails if the device has given up the rights.
    pub fn reservation(&self, name: &str, now: Moment, unix_ms: u64) -> Result<Option<&Reserved>, Error> {
        let is_live =
            |(it, deadline): &&(Reserved, Moment)| now < *deadline && unix_ms < it.reservation.expires_ms;
        match self.reservations.by_name.get(name).filter(is_live) {
            Some((reserved, _)) if !self.has_units_of(reserved) => {
                Err(Error::ReservationLost(name.to_owned()))
            }
            live => Ok(live.map(|(reserved, _)| reserved)),
        }
    }

    pub fn reservation_names(&self) -> impl Iterator<Item = &String> {
        self.reservations.by_name.keys()
    }

    /// Lets the units of a name's reservation go, if it has one.
    pub fn cancel_reservation(&mut self, io: &mut Io<impl Storage>, name: &str) -> Result<(), Error> {
        if self.reservations.by_name.contains_key(name) {
            let mut batch = WriteBatch::default();
            batch.delete(reservation_key(name));
            self.save_reservations(io, &batch)?;
            self.forget_reservation(name);
        }
        Ok(())
    }

    pub fn expire_reservations(
        &mut self,
        io: &mut Io<impl Storage>,
        now: Moment,
        unix_ms: u64,
    ) -> Result<(), Error> {
        while let Some(name) = self.reservations.first_expired(now, unix_ms) {
            self.cancel_reservation(io, &name)?;
        }
        Ok(())
    }

    /// Drops the intents of the reservations that are lost. Their records stay, to say so until they expire.
    pub fn blank_lost_reservations(&mut self, io: &mut Io<impl Storage>) -> Result<(), Error> {
        let all = self.reservations.by_name.values().map(|(reserved, _)| reserved);
        let lost = all.filter(|it| !it.reservation.intent.is_empty() && !self.has_units_of(it));
        for blank in Vec::from_iter(lost.map(Reserved::without_intent)) {
            let mut batch = WriteBatch::default();
            batch.put(reservation_key(&blank.reservation.name), &blank);
            io.take(batch)?;
            let name = blank.reservation.name.clone();
            self.reservations.by_name.entry(name).and_modify(|(reserved, _)| *reserved = blank);
        }
        Ok(())
    }

    pub fn has_expired_reservation(&self, now: Moment, unix_ms: u64) -> bool {
        self.reservations.first_expired(now, unix_ms).is_some()
    }

    pub fn next_expiry(&self) -> Option<Moment> {
        self.reservations.by_deadline.first().map(|(at, _)| *at)
    }

    /// The number of a sync that saves every change so far.
    pub fn reservations_sync(&self) -> u64 {
        self.reservations.awaited_sync.unwrap_or(0)
    }

    /// Ends a reservation whose record has been deleted. What was granted only for it, and is not spent, goes back on sale.
    pub fn forget_reservation(&mut self, name: &str) {
        let Some((reserved, deadline)) = self.reservations.by_name.remove(name) else { return };
        self.reservations.by_deadline.remove(&(deadline, name.to_owned()));
        self.reservations.by_wall_clock.remove(&(reserved.reservation.expires_ms, name.to_owned()));
        for spend in
            reserved.reservation.spends.iter().flatten().filter(|_| reserved.holder == self.holder.id)
        {
            self.till.free(spend);
        }
    }

    /// Takes the reservations' units out of some holdings, which are in order.
    pub(super) fn without_reserved(&self, mut holdings: Vec<Holding>) -> Vec<Holding> {
        let own =
            self.reservations.by_name.values().filter(|(reserved, _)| reserved.holder == self.holder.id);
        for spend in own.flat_map(|(reserved, _)| reserved.reservation.spends.iter().flatten()) {
            let item = (spend.grant.scope, &spend.grant.item);
            if let Ok(index) = holdings.binary_search_by_key(&item, |held| (held.scope, &held.item)) {
                holdings[index].units = &holdings[index].units - &spend.units;
                holdings[index].seats.retain(|seat| !spend.seats.contains(seat));
            }
        }
        holdings.retain(|held| !held.units.is_empty());
        holdings
    }

    fn has_units_of(&self, reserved: &Reserved) -> bool {
        let mut spends = reserved.reservation.spends.iter().flatten();
        reserved.holder == self.holder.id && spends.all(|spend| self.till.holdings.still_has(spend))
    }

    fn keep(&mut self, deadline: Moment, reserved: Reserved) {
        let Reservation { name, spends, expires_ms, .. } = &reserved.reservation;
        if reserved.holder == self.holder.id {
            spends.iter().flatten().for_each(|spend| self.till.holdings.reserve_again(spend));
        }
        self.reservations.by_deadline.insert((deadline, name.clone()));
        self.reservations.by_wall_clock.insert((*expires_ms, name.clone()));
        self.reservations.by_name.insert(name.clone(), (reserved, deadline));
    }

    fn save_reservations(&mut self, io: &mut Io<impl Storage>, batch: &WriteBatch) -> Result<(), Error> {
        io.save(batch)?;
        self.reservations.awaited_sync = Some(io.next_sync());
        Ok(())
    }
}

pub(crate) fn reservation_key(name: &str) -> Vec<u8> {
    Table::Reservations.key_at(0, name)
}
