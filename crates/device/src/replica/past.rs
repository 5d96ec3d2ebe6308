//! What a device tells each server of the groups before its outbox, and going back in time with its cluster.
//!
//! Only an earlier release's restore could go back, but a device may have slept through one. It [starts over](super::restore) in
//! the same way whatever the cause, so it learns of that only at its next greeting. It then takes out again the groups that it
//! had put back, before any is uploaded.

use std::collections::BTreeMap;
use std::ops::Range;

use seamline_core::protocol::{OwnGroup, Past, ToServer};
use seamline_core::rights::{Refusal, is_settlement};
use seamline_core::{Edit, Incarnation, Moment, Op};
use serde::{Deserialize, Serialize};

use super::Replica;
use crate::outbox::{Queued, Recent};
use crate::storage::{self, Storage, StorageError, Table, WriteBatch};
use crate::{Error, GroupNumber, PendingRow, PendingState, Refused};

/// The groups up to `last` went back into the outbox, after cuts of that incarnation had covered them.
#[derive(Serialize, Deserialize)]
struct Requeued {
    from: Incarnation,
    last: u64,
}

impl<S: Storage> Replica<S> {
    /// Comes before a connection's first greeting.
    pub(super) fn tell_past(&mut self, now: Moment) -> Result<(), StorageError> {
        let storage = self.io.storage();
        let recent = Recent::load(storage)?;
        let past = Past {
            last_kept: recent.last(storage)?,
            last_dropped: recent.last_dropped_before_outbox(storage)?,
            requeued_from: self.requeued()?.map(|it| it.from).or(self.view.stacks().memory().ended_in()),
        };
        if past != Past::default() {
            self.uplink.send(now, &mut self.io, ToServer::Past(past));
        }
        Ok(())
    }

    /// Has the batch that starts over note which groups go back. An earlier note stands until its groups are delivered.
    pub(super) fn note_requeued(&self, batch: &mut WriteBatch) -> Result<(), StorageError> {
        if self.requeued()?.is_none() {
            let requeued = Requeued { from: self.topology.incarnation, last: self.outbox.covered().0 };
            batch.put(Table::Requeued.key(), &requeued);
        }
        Ok(())
    }

    /// Gives up the groups that cuts had covered before a restore, but for those up to `backed_up`, and ends the session.
    pub(super) fn go_back(&mut self, now: Moment, backed_up: Option<OwnGroup>) -> Result<(), Error> {
        self.forget_undone_rows()?;
        let is_from_before = |requeued: &Requeued| requeued.from < self.topology.incarnation;
        let requeued = self.requeued()?.filter(|it| is_from_before(it) && !self.uplink.is_welcome());
        let Some(Requeued { from, last }) = requeued else { return Ok(()) };
        if let Err(error) = self.repeat_erasures(now, last) {
            self.io.note_error(error);
        }
        let given_up = self.outbox.numbers_after(backed_up, GroupNumber(last));
        if let Err(error) = self.decline_unsettled(now, given_up.clone()) {
            self.io.note_error(error);
        }
        let mut batch = WriteBatch::default();
        self.note_undone(from, given_up, &mut batch)?;
        let rest = self.outbox.give_up(self.io.storage(), backed_up, GroupNumber(last), &mut batch)?;
        self.io.hold_writes(true);
        let written = self.io.save(&batch);
        self.io.hold_writes(false);
        written?;
        self.outbox.replace_queue(rest);
        self.io.signal(crate::Signal::Covered(self.outbox.covered()));
        self.keeping.is_due = true;
        self.leave(now, "the cluster has gone back in time, and this device has given up its later edits");
        Ok(())
    }

    /// Declines each sale that is pending in the backup, and was settled by a group that is given up. Nothing else would end it.
    fn decline_unsettled(&mut self, now: Moment, given_up: Range<u64>) -> Result<(), Error> {
        let (mut pending, mut groups) = (BTreeMap::new(), Vec::new());
        let numbers = self.outbox.covered().0 + 1..given_up.end;
        storage::for_each(self.io.storage(), Table::Outbox, numbers, |number, group: Queued| {
            let is_sale = group.edits.iter().any(|edit| matches!(edit.op, Op::Spend(..)));
            for Edit { scope, key, op } in group.edits.iter().filter(|it| it.scope == self.identity.home) {
                let Op::Write { replaces, value } = op else { continue };
                // The group that made it pending may have been dropped. Then the settlement must show that it is this device's.
                let (declined, is_own) = match PendingRow::decode(value).map(|row| row.state) {
                    Some(PendingState::Pending) => {
                        pending.insert(key.clone(), (number, group.version()));
                        continue;
                    }
                    _ if !is_settlement(value) => continue,
                    Some(PendingState::Declined(_)) => (value.clone(), replaces.is_empty()),
                    _ => {
                        let abandoned = Refused { need: 0, reason: Refusal::Abandoned };
                        (PendingRow::settled(PendingState::Declined(abandoned)), is_sale)
                    }
                };
                let replaces = match pending.remove(key) {
                    Some((made, version)) if made < given_up.start => vec![version],
                    None if is_own => replaces.clone(),
                    _ => continue,
                };
                if given_up.contains(&number) {
                    let op = Op::Write { replaces, value: declined };
                    groups.push(vec![Edit { scope: *scope, key: key.clone(), op }]);
                }
            }
        })?;
        self.append_all(now, groups).map(drop)
    }

    /// Whether it was a restore of the cluster that last had the device start over.
    pub(super) fn follows_a_restore(&self) -> Result<bool, StorageError> {
        Ok(self.last_started_over_from()?.is_some_and(|from| from < self.topology.incarnation))
    }

    pub(super) fn last_started_over_from(&self) -> Result<Option<Incarnation>, StorageError> {
        let requeued: Option<Requeued> = storage::load(self.io.storage(), &Table::Requeued.key())?;
        Ok(requeued.map(|requeued| requeued.from))
    }

    /// None once those groups have left the outbox again.
    fn requeued(&self) -> Result<Option<Requeued>, StorageError> {
        let requeued: Option<Requeued> = storage::load(self.io.storage(), &Table::Requeued.key())?;
        Ok(requeued.filter(|requeued| requeued.last > self.outbox.covered().0))
    }
}
