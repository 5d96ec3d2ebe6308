//! Offering a group again only after the rows that it [rests on](crate::Transaction::rest_on).
//!
//! A device's last cut stands for all the causes of its groups, and a device that starts over has given that cut up. A sale
//! and its refund may then come back from two devices, in either order. So before it uploads a late group, a device reads
//! the rows that the group rests on. The answer follows a cut that has them, so the group then enters a lane after them.
//!
//! The sale's till may never come back, and the refund must still reach the gates. So a device that has neither found nor
//! delivered anything more for [`PATIENCE`] uploads all that it has.
//!
//! This is only for a device whose loss stops no server: it has no proof, or an operator has gone on without it. A cluster that is
//! recovering shows nothing, so it may be sent groups in any order.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::Rng;
use seamline_core::protocol::{Read, RequestId, ToServer};
use seamline_core::{Moment, Scope};

use super::Replica;
use crate::outbox::{Causes, Outbox};
use crate::storage::{Storage, StorageError};
use crate::{GroupNumber, Reply};

/// Devices that are in touch all hear of a loss within a few seconds of each other.
const PATIENCE: Duration = Duration::from_secs(20);
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
const READ_KEYS_MAX: usize = 64;

#[derive(Default)]
pub(super) struct AwaitedCauses {
    /// The late groups that rest on rows which have not been found yet.
    groups: BTreeMap<GroupNumber, Vec<(Scope, String)>>,
    request: Option<(RequestId, Scope)>,
    ask_at: Moment,
    /// Set by the first read, and put off by each that finds a row, and by each receipt.
    give_up_at: Option<Moment>,
    received: GroupNumber,
}

impl AwaitedCauses {
    /// Those of the groups up to `last_late`, less the rows that the outbox itself writes.
    pub fn load(
        storage: &dyn Storage,
        outbox: &Outbox,
        last_late: GroupNumber,
    ) -> Result<Self, StorageError> {
        let mut awaited = Self::default();
        if last_late <= outbox.covered() {
            return Ok(awaited);
        }
        Causes::for_each(storage, |Causes { dot, rows }| {
            let number = outbox.number_of(dot).filter(|number| *number <= last_late);
            awaited.groups.extend(number.map(|number| (number, rows)));
        })?;
        let mut others = BTreeSet::from_iter(awaited.groups.values().flatten().cloned());
        if !others.is_empty() {
            outbox.for_each(storage, |group| {
                group.edits.into_iter().for_each(|edit| _ = others.remove(&(edit.scope, edit.key)))
            })?;
        }
        awaited.retain(|row| others.contains(row));
        Ok(awaited)
    }

    /// The first group that must not be uploaded yet.
    pub fn first_held(&self) -> Option<GroupNumber> {
        self.groups.keys().next().copied()
    }

    pub fn wake_at(&self) -> Option<Moment> {
        let give_up_at = self.give_up_at.filter(|_| !self.groups.is_empty())?;
        Some(if self.request.is_some() { give_up_at } else { give_up_at.min(self.ask_at) })
    }

    pub fn has_asked(&self, id: RequestId) -> bool {
        self.request.is_some_and(|(asked, _)| asked == id)
    }

    /// Waits for none of them any more.
    pub fn give_up(&mut self) {
        self.groups.clear();
    }

    fn retain(&mut self, is_awaited: impl Fn(&(Scope, String)) -> bool) {
        self.groups.retain(|_, rows| {
            rows.retain(&is_awaited);
            !rows.is_empty()
        });
    }

    /// Of the rows that are needed soonest.
    fn next_read(&self) -> Option<Read> {
        let rows = || self.groups.values().flatten();
        let &(scope, _) = rows().next()?;
        let keys = rows().filter(|row| row.0 == scope).take(READ_KEYS_MAX).map(|row| row.1.clone());
        let keys = BTreeSet::from_iter(keys).into_iter().collect();
        Some(Read { scope, keys, prefixes: Vec::new(), after: None })
    }
}

impl<S: Storage> Replica<S> {
    /// Starts to wait for the causes of the outbox's late groups.
    pub(super) fn await_causes(&mut self) -> Result<(), StorageError> {
        let last_late = if self.follows_a_restore()? {
            self.outbox.covered()
        } else {
            self.restores.last_late_group(&self.outbox)
        };
        let awaited = AwaitedCauses::load(self.io.storage(), &self.outbox, last_late)?;
        if let Some((id, _)) = std::mem::replace(&mut self.causes, awaited).request {
            self.uplink.abandon_request(id);
        }
        Ok(())
    }

    /// Takes the answer to the last read, and makes the next. Call it while the device is welcome.
    pub(super) fn look_for_causes(&mut self, now: Moment) {
        if let Some((id, scope)) = self.causes.request
            && let Some(reply) = self.uplink.take_reply(id)
        {
            self.causes.request = None;
            if let Ok(Reply::Page(page)) = reply
                && !page.rows.is_empty()
            {
                let found = BTreeSet::from_iter(page.rows.iter().map(|row| &row.0));
                self.causes.retain(|row| row.0 != scope || !found.contains(&row.1));
                self.causes.give_up_at = Some(now + PATIENCE);
                self.causes.ask_at = now;
            }
        }
        if self.causes.groups.is_empty() {
            return;
        }
        self.causes.groups = self.causes.groups.split_off(&GroupNumber(self.outbox.covered().0 + 1));
        if std::mem::replace(&mut self.causes.received, self.outbox.received()) < self.outbox.received() {
            self.causes.give_up_at = None;
        }
        if *self.causes.give_up_at.get_or_insert(now + PATIENCE) <= now || self.uplink.is_recovering() {
            self.causes.give_up();
        }
        if self.causes.request.is_none()
            && self.causes.ask_at <= now
            && let Some(read) = self.causes.next_read()
        {
            let (id, scope) = (RequestId(self.random.random()), read.scope);
            self.causes.ask_at = now + RETRY_INTERVAL;
            let asked = self.uplink.request_for_itself(now, id, ToServer::Read(id, read));
            self.causes.request = asked.ok().map(|()| (id, scope));
        }
    }
}
