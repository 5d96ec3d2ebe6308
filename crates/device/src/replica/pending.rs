//! Limited transactions that could get no answer, and were saved to be settled later.
//!
//! A pending transaction is a row that anyone can watch, and a record in this device's own queue. It reserves
//! nothing until the device is online, so it blocks nothing. It settles once, because the group that says how
//! and the removal of the record are one write, and that write advances the witness.
//!
//! A restored copy cannot know whether its lost future settled a record, so it never confirms one: that could
//! sell to one customer twice. It declines it, replacing only the pending version of the row. If there was a
//! confirmation, the two are concurrent, and the encoding of [`PendingRow`] makes the confirmation win. For the
//! same reason any device may safely *abandon* another's, which is how a lost device's come to an end.
//!
//! One whose edits keep failing is declined, so that it neither stays pending nor keeps its units from other customers.

use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::time::Duration;

use seamline_core::rights::Refusal;
use seamline_core::{Bytes, Dot, LifeId, Moment, codec};
use serde::{Deserialize, Serialize};

use super::{Committed, Replica, Signal};
use crate::storage::{self, Storage, StorageError, Table, WriteBatch};
use crate::{BasketId, Entry, Error, Need, Refused, Spends, Transaction};

/// How many are claimed for at once. It also bounds what an app that never settles can tie up.
const ACTIVE_MAX: usize = 64;
/// After this long without an answer, one goes to the back, so that a seam which is down holds up no other.
const TURN_TIME: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// How often an app may fail to write a confirmation. The first failure may be a passing one of the app's own.
const TRIES_MAX: u8 = 3;

/// A limited transaction to be settled later.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pending {
    /// Where its [`PendingRow`] goes, in the device's home. Give each its own key, best beside its other rows.
    pub key: String,
    /// What it needs.
    pub needs: Vec<Need>,
    /// Whatever the app will need to finish the job, perhaps after a restart.
    pub intent: Bytes,
}

/// What every replica sees of a pending transaction, under its key.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingRow {
    /// How it stands. This comes first, so that it decides between concurrent values.
    pub state: PendingState,
    /// Its needs, until it is settled.
    pub needs: Vec<Need>,
    /// Its intent, until it is settled.
    pub intent: Bytes,
}

/// How a pending transaction stands. Of concurrent values, the one listed last here wins.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum PendingState {
    /// Not a sale yet.
    Pending,
    /// It never will be one.
    Declined(Refused),
    /// Sold.
    Confirmed,
}

#[derive(Debug, Serialize, Deserialize)]
struct Record {
    pending: Pending,
    life: LifeId,
    /// The group that saved it.
    dot: Dot,
}

/// Every record's number is in exactly one of the three collections.
#[derive(Debug, Default)]
pub(super) struct Pendings {
    idle: VecDeque<u64>,
    claiming: BTreeMap<BasketId, u64>,
    answered: VecDeque<Answered>,
    last_number: u64,
    start_at: Moment,
}

#[derive(Debug, Clone, Copy)]
struct Answered {
    number: u64,
    /// The basket that has the seams' answer, or this device's own reason to decline.
    basket: Result<BasketId, Refusal>,
    failures: u8,
}

impl PendingRow {
    /// Reads the value under a pending transaction's key.
    pub fn decode(value: &[u8]) -> Option<Self> {
        codec::decode(value).ok()
    }

    fn settled(state: PendingState) -> Bytes {
        codec::encode(&Self { state, needs: Vec::new(), intent: Bytes::new() }).into()
    }
}

impl Pendings {
    pub fn load(storage: &dyn Storage) -> Result<Self, StorageError> {
        let mut idle = VecDeque::new();
        storage::for_each(storage, Table::Pending, 0..u64::MAX, |number, _: Record| idle.push_back(number))?;
        Ok(Self { last_number: idle.back().copied().unwrap_or(0), idle, ..Self::default() })
    }

    pub fn len(&self) -> usize {
        self.idle.len() + self.claiming.len() + self.answered.len()
    }

    pub fn wake_at(&self) -> Option<Moment> {
        (!self.idle.is_empty() && self.claiming.len() + self.answered.len() < ACTIVE_MAX)
            .then_some(self.start_at)
    }
}

impl<S: Storage> Replica<S> {
    /// Runs a transaction, and commits it in one group with the row that shows `pending`.
    pub fn defer<T, E: From<Error>>(
        &mut self,
        now: Moment,
        pending: Pending,
        transaction: impl FnOnce(&mut Transaction<'_>) -> Result<T, E>,
    ) -> Result<Committed<T>, E> {
        Need::check_all(&pending.needs, &self.topology)?;
        let row = PendingRow {
            state: PendingState::Pending,
            needs: pending.needs.clone(),
            intent: pending.intent.clone(),
        };
        let (value, (edits, mut batch)) = self.draft(|draft| {
            draft.put(self.identity.home, &pending.key, codec::encode(&row))?;
            transaction(draft)
        })?;
        let number = self.pendings.last_number + 1;
        batch.put(record_key(number), &Record { pending, life: self.life.id, dot: self.next_dot() });
        let committed = self.append(now, value, edits, batch, false)?;
        self.pendings.last_number = number;
        self.pendings.idle.push_back(number);
        Ok(committed)
    }

    /// This device's transactions that are not settled yet, oldest first.
    pub fn pendings(&self) -> Result<Vec<Pending>, Error> {
        let mut pendings = Vec::new();
        storage::for_each(&self.storage, Table::Pending, 0..u64::MAX, |_, record: Record| {
            pendings.push(record.pending)
        })?;
        Ok(pendings)
    }

    /// Whether a pending transaction has its answer.
    pub fn can_settle(&self) -> bool {
        !self.pendings.answered.is_empty()
    }

    /// Runs a transaction for a pending one that has its answer, and commits it in one group with that answer.
    /// If this fails, the pending one takes another turn, and after a few failures it is declined.
    pub fn settle<T, E: From<Error>>(
        &mut self,
        now: Moment,
        transaction: impl FnOnce(&mut Transaction<'_>, &Pending, Result<Spends, Refused>) -> Result<T, E>,
    ) -> Result<Committed<T>, E> {
        // It goes to the back first, so that nothing the closure does can lose it.
        let Some(&Answered { number, basket, .. }) = self.pendings.answered.front() else {
            return Err(Error::InvalidArgument("no pending transaction has its answer yet".into()).into());
        };
        self.pendings.answered.rotate_left(1);
        let Record { pending, dot, .. } = self.record(number)?;
        let declined = |reason| Err(Refused { need: 0, reason });
        let answer = match basket {
            Ok(basket) => self.till.decision(basket).unwrap_or(declined(Refusal::Abandoned)),
            Err(reason) => declined(reason),
        };
        let (state, spending) = match &answer {
            Ok(spends) => (PendingState::Confirmed, self.spend_edits(spends)),
            Err(refused) => (PendingState::Declined(*refused), Vec::new()),
        };
        let draft = self.draft(|draft| {
            draft.write(self.identity.home, &pending.key, vec![dot], Some(PendingRow::settled(state)));
            transaction(draft, &pending, answer)
        });
        let checked = draft.and_then(|(value, (edits, batch))| {
            let edits = [edits, spending].concat();
            self.check_group(&edits)?;
            Ok((value, edits, batch))
        });
        // A full disk does not count as a failure, since it passes.
        let (value, edits, mut batch) = checked.inspect_err(|_| {
            if state == PendingState::Confirmed {
                self.note_failed_confirmation();
            }
        })?;
        batch.delete(record_key(number));
        let committed = self.append(now, value, edits, batch, true)?;
        self.pendings.answered.pop_back();
        basket.into_iter().for_each(|basket| self.release(basket));
        Ok(committed)
    }

    /// Declines a pending transaction of any device, given its row as read. See [`crate::Device::abandon`].
    pub fn abandon(&mut self, now: Moment, entry: &Entry) -> Result<Committed<()>, Error> {
        if entry
            .value()
            .and_then(|value| PendingRow::decode(value))
            .is_none_or(|row| row.state != PendingState::Pending)
        {
            return Err(Error::InvalidArgument(format!("no transaction is pending under {:?}", entry.key)));
        }
        let state = PendingState::Declined(Refused { need: 0, reason: Refusal::Abandoned });
        self.commit(now, |draft| {
            draft.write(entry.scope, &entry.key, entry.row.dots(), Some(PendingRow::settled(state)));
            Ok(())
        })
    }

    /// Claims for the oldest idle ones. It waits for a cut, which may show that one was settled already.
    pub(super) fn start_pendings(&mut self, now: Moment) {
        while self.is_up_to_date() && self.pendings.wake_at().is_some_and(|at| at <= now) {
            let Some(number) = self.pendings.idle.pop_front() else { return };
            if let Err(error) = self.start_pending(now, number) {
                self.last_error = Some(error.to_string());
                self.retry_pending(now, number);
            }
        }
    }

    /// A right that no basket needs may have been granted for a pending transaction, before a restart. If it went back
    /// before that one had its turn, the seam would still count it as out, and refuse the new claim as held by others.
    pub(super) fn may_hand_back(&self) -> bool {
        self.pendings.idle.is_empty() || self.is_up_to_date()
    }

    /// Takes a basket's decision, and returns true, if the basket is for a pending transaction.
    pub(super) fn pending_decided(&mut self, now: Moment, basket: BasketId) -> bool {
        let Some(number) = self.pendings.claiming.remove(&basket) else { return false };
        if self.decision(basket).is_some_and(|decision| decision.is_err_and(|refused| !refused.is_definite()))
        {
            self.release(basket);
            self.retry_pending(now, number);
        } else {
            self.answer_pending(number, Ok(basket));
        }
        true
    }

    fn start_pending(&mut self, now: Moment, number: u64) -> Result<(), Error> {
        let Record { pending, life, .. } = self.record(number)?;
        match (life == self.life.id, self.shows_settled(&pending)) {
            (true, false) => {
                let basket = self.open_basket(now, &pending.needs, false, TURN_TIME)?;
                self.pendings.claiming.insert(basket, number);
            }
            // This copy's lost future has settled it.
            (false, true) => {
                let mut batch = WriteBatch::default();
                batch.delete(record_key(number));
                self.write(&batch)?;
            }
            // Another device has abandoned it, or this copy must.
            (true, true) | (false, false) => self.answer_pending(number, Err(Refusal::Abandoned)),
        }
        Ok(())
    }

    fn answer_pending(&mut self, number: u64, basket: Result<BasketId, Refusal>) {
        self.pendings.answered.push_back(Answered { number, basket, failures: 0 });
        self.signal(Signal::Settlement);
    }

    /// The app could not write the sale for the last of the answered ones.
    fn note_failed_confirmation(&mut self) {
        let answered = self.pendings.answered.back_mut().expect("one is being settled");
        answered.failures += 1;
        if answered.failures == TRIES_MAX
            && let Ok(basket) = mem::replace(&mut answered.basket, Err(Refusal::Unwritable))
        {
            self.release(basket);
        }
    }

    fn retry_pending(&mut self, now: Moment, number: u64) {
        self.pendings.idle.push_back(number);
        self.pendings.start_at = now + RETRY_INTERVAL;
    }

    fn shows_settled(&self, pending: &Pending) -> bool {
        let value = self.view().get(self.identity.home, &pending.key).ok().flatten();
        value
            .and_then(|value| PendingRow::decode(&value))
            .is_some_and(|row| row.state != PendingState::Pending)
    }

    fn record(&self, number: u64) -> Result<Record, Error> {
        let record = storage::load(&self.storage, &record_key(number))?;
        Ok(record.ok_or_else(|| StorageError::Damaged("a pending transaction is missing".into()))?)
    }
}

fn record_key(number: u64) -> Vec<u8> {
    Table::Pending.key_at(number, "")
}
