//! Preparing a group. This is where an edit may fail; once committed, it merges everywhere and cannot.

use derive_more::Deref;
use seamline_core::erasure::{Erasure, PUT_AWAY_KEY};
use seamline_core::protocol::Read;
use seamline_core::rights::{Return, Spend};
use seamline_core::{
    Bytes, Dot, Edit, InvalidGroup, Op, Row, Scope, Topology, Units, check_edits, fail_point, key, register,
};
use serde::Serialize;

use super::finite::Finite;
use super::{Entry, Kind, View};
use crate::Error;
use crate::outbox::Causes;
use crate::storage::{self, Table, WriteBatch};

const ADDITION_MAX: u64 = 1 << 40;
const COUNT_MAX: u64 = 1 << 62;

/// Edits, in any scopes, that every replica will show all at once.
///
/// It reads like a [`View`] that includes its own edits so far. A write or a removal replaces what the
/// device can see under its key, and what the device itself last wrote there. Keys that it doesn't hold can be
/// written too, blindly: what others wrote there then stays, as if concurrent. So does a value that has arrived, but
/// that the device has not shown yet and no transaction has read.
#[derive(Deref)]
pub struct Transaction<'a> {
    #[deref]
    view: View<'a>,
    topology: &'a Topology,
    dot: Dot,
    /// The name of the versions that it writes.
    version: Dot,
    /// The device's wall clock, since 1970.
    unix_ms: u64,
    pub(crate) format: seamline_core::Format,
    edits: Vec<Edit>,
    /// Memos, and the record of the device's own writes.
    local: WriteBatch,
    /// The rows that its edits rest on.
    causes: Vec<(Scope, String)>,
}

impl<'a> Transaction<'a> {
    pub(crate) fn new(
        view: View<'a>,
        topology: &'a Topology,
        (dot, version): (Dot, Dot),
        unix_ms: u64,
    ) -> Self {
        let (edits, local, causes) = Default::default();
        Self {
            view,
            topology,
            dot,
            version,
            unix_ms,
            format: seamline_core::Format::SPOKEN_MIN,
            edits,
            local,
            causes,
        }
    }

    /// The latest format that the device's cluster has shown. Write nothing that only a later one has.
    pub fn format(&self) -> seamline_core::Format {
        self.format
    }

    /// The name that the group will have. If this commits an edit, no other group anywhere ever has it, so
    /// it makes a good id for what the group creates.
    pub fn dot(&self) -> Dot {
        self.dot
    }

    /// The device's wall clock as the transaction began, in milliseconds since 1970.
    pub fn clock_ms(&self) -> u64 {
        self.unix_ms
    }

    /// The cluster's root scope.
    pub fn root(&self) -> Scope {
        self.topology.root
    }

    /// Writes a register. Of writes that did not see each other, the later by their devices' clocks wins.
    pub fn put(&mut self, scope: Scope, key: &str, value: impl Into<Bytes>) -> Result<(), Error> {
        let row = self.row_of_kind(scope, key, Kind::Register)?;
        self.write_over_own(scope, key, self.seen(scope, key, &row)?, Some(self.timed(&value.into())))
    }

    /// Like [`Self::put`], for a value to be stored as JSON, which every SDK can read. NaN and infinity are errors.
    pub fn put_json(
        &mut self,
        scope: Scope,
        key: &str,
        value: &(impl Serialize + ?Sized),
    ) -> Result<(), Error> {
        let not_json =
            |error| Error::InvalidArgument(format!("the value for {key:?} cannot be JSON: {error}"));
        let json = serde_json::to_vec(value).map_err(not_json)?;
        if json.windows(4).any(|word| word == b"null") {
            value.serialize(Finite).map_err(not_json)?;
        }
        self.put(scope, key, json)
    }

    /// Writes a register in which, of writes that did not see each other, the greatest as bytes wins. It is for a
    /// state that must never be undone by a race. It stores no time. Use either this or [`Self::put`] for a key, not both.
    pub fn put_greatest(&mut self, scope: Scope, key: &str, value: impl Into<Bytes>) -> Result<(), Error> {
        let row = self.row_of_kind(scope, key, Kind::Register)?;
        self.write_over_own(scope, key, self.seen(scope, key, &row)?, Some(register::untimed(value.into())))
    }

    /// Like [`Self::put_greatest`], but the device keeps no record of the key. It is for keys that are written once: after a
    /// restart, the device replaces or removes this value only if it can see it.
    pub fn put_unrecorded(&mut self, scope: Scope, key: &str, value: impl Into<Bytes>) -> Result<(), Error> {
        let row = self.row_of_kind(scope, key, Kind::Register)?;
        self.write(scope, key, self.seen(scope, key, &row)?, Some(register::untimed(value.into())));
        Ok(())
    }

    /// Removes a register. A concurrent write survives.
    pub fn remove(&mut self, scope: Scope, key: &str) -> Result<(), Error> {
        let row = self.row_of_kind(scope, key, Kind::Register).map_err(|error| match error {
            Error::WrongType { key, is: Kind::Counter, .. } => Error::CounterRemoved(key),
            other => other,
        })?;
        self.write_over_own(scope, key, self.seen(scope, key, &row)?, None)
    }

    /// Adds at most 2⁴⁰ to a counter, or takes that much away. It is an error to take the sum that the device knows beyond ±2⁶².
    /// So only four million additions that have not seen each other can wrap it.
    pub fn add(&mut self, scope: Scope, key: &str, amount: i64) -> Result<(), Error> {
        let sum = self.row_of_kind(scope, key, Kind::Counter)?.count;
        let limit = sum.unsigned_abs().max(COUNT_MAX);
        if amount.unsigned_abs() > ADDITION_MAX
            || sum.checked_add(amount).is_none_or(|it| it.unsigned_abs() > limit)
        {
            return Err(Error::InvalidArgument(format!(
                "cannot add {amount} to the counter {key:?}, which is at {sum}: an addition is within ±2^40, and a sum within ±2^62"
            )));
        }
        self.push(Edit { scope, key: key.to_owned(), op: Op::Add(amount) });
        Ok(())
    }

    /// Puts a member in a set.
    pub fn insert_member(&mut self, scope: Scope, set: &str, member: &str) -> Result<(), Error> {
        self.write_member(scope, set, member, Some(Bytes::new()))
    }

    /// Takes a member out of a set. If another device inserts it concurrently, it stays.
    pub fn remove_member(&mut self, scope: Scope, set: &str, member: &str) -> Result<(), Error> {
        self.write_member(scope, set, member, None)
    }

    /// Writes a register in place of just the versions in `seen`, which may come from a detached read, and the device's own.
    pub fn put_over(&mut self, seen: &Entry, value: impl Into<Bytes>) -> Result<(), Error> {
        check_not_system(&seen.key)?;
        check_kind(&seen.key, &seen.row, Kind::Register)?;
        self.write_over_own(seen.scope, &seen.key, seen.row.dots(), Some(self.timed(&value.into())))
    }

    /// Removes just the versions in `seen` of a register or a member, and the device's own. It may come from a detached read.
    pub fn remove_seen(&mut self, seen: &Entry) -> Result<(), Error> {
        check_not_system(&seen.key)?;
        check_kind(&seen.key, &seen.row, Kind::Register)
            .map_err(|_| Error::CounterRemoved(seen.key.clone()))?;
        self.write_over_own(seen.scope, &seen.key, seen.row.dots(), None)
    }

    /// Blanks the bytes at some offsets in one version of a row that has been read, as that version is stored. They leave the
    /// files of servers and of devices as those sync, and no restore brings them back. See [`seamline_core::erasure`].
    pub fn erase(&mut self, seen: &Entry, version: Dot, bytes: Units) -> Result<(), Error> {
        check_not_system(&seen.key)?;
        let erasure = Erasure { scope: seen.scope, key: seen.key.clone(), version, bytes };
        erasure.edits(self.topology.root).into_iter().for_each(|edit| self.push(edit));
        Ok(())
    }

    /// Removes just the versions that some rows had when they were copied to an archive, and has servers free their room.
    /// Only an operator may. It raises no alarm, even for rows that are written once.
    pub fn put_away(&mut self, archived: &[Entry]) -> Result<(), Error> {
        let mut counts = std::collections::BTreeMap::<Scope, i64>::new();
        for Entry { scope, key, row } in archived {
            check_not_system(key)?;
            self.write(*scope, key, row.dots(), None);
            *counts.entry(*scope).or_default() += 1;
        }
        for (scope, count) in counts {
            self.push(Edit { scope, key: PUT_AWAY_KEY.into(), op: Op::Add(count) });
        }
        Ok(())
    }

    /// Puts sold units back on sale, whichever device sold them. However often a spend is refunded, and by
    /// however many devices, its units are freed once.
    pub fn refund(&mut self, spend: &Spend) {
        let Topology { scopes, root, .. } = self.topology;
        // A scope may have been added since this device was last online.
        let is_known = scopes.contains_key(&spend.grant.lender) && scopes.contains_key(&spend.grant.scope);
        for part in Return::in_parts(&spend.grant, &spend.units, false) {
            self.push(if is_known { part.refund_edit() } else { part.relayed_refund_edit(*root) });
        }
    }

    /// Says that these edits make sense only after a row that the device has read, as a refund does after its sale.
    ///
    /// A group always shows after all that its device had seen, so this matters only if the servers lose history with no
    /// restore. Devices then bring their groups back in any order, and this one waits up to 20 seconds for that row.
    pub fn rest_on(&mut self, scope: Scope, key: &str) -> Result<(), Error> {
        let read = Read { scope, keys: vec![key.to_owned()], prefixes: Vec::new(), after: None };
        read.check().map_err(|error| Error::InvalidArgument(error.to_string()))?;
        self.causes.push((scope, key.to_owned()));
        Ok(())
    }

    /// Checks the edits that a later transaction would make, as its commit would for their number and size. It keeps none.
    /// They do not see this transaction's.
    pub fn check_later(
        &self,
        later: impl FnOnce(&mut Transaction<'_>) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let names = (self.dot, self.version);
        let mut transaction = Transaction::new(self.view.without_draft(), self.topology, names, self.unix_ms);
        later(&mut transaction)?;
        // Only the use of a right depends on the home, and no transaction makes one itself.
        Ok(check_edits(&transaction.edits, self.topology.root, self.topology).map(drop)?)
    }

    /// Leaves a memo on this device alone, saved with the group or not at all. It is how a device that writes
    /// rows which it doesn't watch can tell later that it has: see [`View::has_memo`].
    pub fn memo(&mut self, name: &str) {
        self.memo_with(name, &());
    }

    /// Like [`Self::memo`], with a value for [`View::memos`] to return, encoded by [`seamline_core::codec`].
    pub fn memo_with(&mut self, name: &str, value: &impl Serialize) {
        self.local.put(Table::Memos.key_at(0, name), value);
    }

    /// Writes a value, or with none removes, in place of the versions named.
    pub(crate) fn write(&mut self, scope: Scope, key: &str, mut replaces: Vec<Dot>, value: Option<Bytes>) {
        replaces.retain(|dot| dot.writer != self.dot.writer);
        let op = match value {
            Some(value) => Op::Write { replaces, value },
            None => Op::Remove { replaces },
        };
        self.push(Edit { scope, key: key.to_owned(), op });
    }

    pub(crate) fn push(&mut self, edit: Edit) {
        self.view.draft.fold(self.version, &edit);
        self.edits.push(edit);
    }

    pub(crate) fn edits(&self) -> &[Edit] {
        &self.edits
    }

    /// Its group, and what must be written to this device's disk along with it.
    pub(crate) fn into_parts(mut self) -> (Vec<Edit>, WriteBatch) {
        if !self.causes.is_empty() {
            Causes { dot: self.dot, rows: self.causes }.store(&mut self.local);
        }
        (self.edits, self.local)
    }

    fn write_member(
        &mut self,
        scope: Scope,
        set: &str,
        member: &str,
        value: Option<Bytes>,
    ) -> Result<(), Error> {
        self.row_of_kind(scope, set, Kind::Set)?;
        let key = key::of_member(set, member);
        let row = self.view.row_as_known(scope, &key)?;
        self.write_over_own(scope, &key, self.seen(scope, &key, &row)?, value)
    }

    fn seen(&self, scope: Scope, key: &str, row: &Row) -> Result<Vec<Dot>, Error> {
        self.view.seen_versions(scope, key, row, self.dot.writer)
    }

    fn timed(&self, value: &[u8]) -> Bytes {
        register::timed(self.unix_ms, value)
    }

    /// Like [`Self::write`], but also in place of what an earlier run of this device wrote. A merge cannot tell that two
    /// runs are one device's, and the view lacks keys that it doesn't hold, so the device keeps a record for each key.
    fn write_over_own(
        &mut self,
        scope: Scope,
        key: &str,
        mut replaces: Vec<Dot>,
        value: Option<Bytes>,
    ) -> Result<(), Error> {
        let record_key = Table::OwnWrites.key_at(0, &format!("{scope}:{key}"));
        let own: Option<Dot> = storage::load(self.view.storage, &record_key)?;
        replaces
            .extend(own.filter(|own| !replaces.contains(own) && !fail_point!("own-write-outlives-restart")));
        if value.is_some() {
            self.local.put(record_key, &self.version);
        } else {
            self.local.delete(record_key);
        }
        self.write(scope, key, replaces, value);
        Ok(())
    }

    /// The row under a key, unless the device can tell that the key is of another kind.
    fn row_of_kind(&self, scope: Scope, key: &str, wanted: Kind) -> Result<Row, Error> {
        check_not_system(key)?;
        if key.is_empty() {
            return Err(InvalidGroup::KeyLength(0).into());
        }
        if key::as_member(key).is_some() {
            return Err(Error::InvalidArgument(format!(
                "the key {key:?} has a NUL, which only sets may use"
            )));
        }
        let row = self.view.row_as_known(scope, key)?;
        if row.is_empty() && wanted != Kind::Set && self.has_members(scope, key)? {
            return Err(Error::WrongType { key: key.to_owned(), is: Kind::Set, wanted });
        }
        match check_kind(key, &row, wanted) {
            // A set's members are rows of their own, so the key's row does not show that it is a set too.
            Err(_) if wanted == Kind::Set && self.has_members(scope, key)? => Ok(row),
            checked => checked.map(|()| row),
        }
    }

    fn has_members(&self, scope: Scope, set: &str) -> Result<bool, Error> {
        let prefix = key::of_member(set, "");
        Ok(self.holds(scope, &prefix) && self.has_rows(scope, &prefix)?)
    }
}

fn check_not_system(key: &str) -> Result<(), InvalidGroup> {
    if key::is_system(key) { Err(InvalidGroup::Reserved(key.to_owned())) } else { Ok(()) }
}

/// A row that two devices concurrently gave two kinds can be edited as either.
fn check_kind(key: &str, row: &Row, wanted: Kind) -> Result<(), Error> {
    let is = match (row.is_written(), row.count != 0) {
        (true, false) => Kind::Register,
        (false, true) => Kind::Counter,
        _ => wanted,
    };
    if is == wanted { Ok(()) } else { Err(Error::WrongType { key: key.to_owned(), is, wanted }) }
}
