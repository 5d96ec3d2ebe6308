//! Taking what was [erased](seamline_core::erasure) off the device's disk.
//!
//! A cut blanks the rows that the device watches. That leaves the groups that it keeps, and old bytes in its files. So
//! whenever its server's tally of erasures is not the one that it has dealt with, the device makes a *round*:
//!
//! 1. It lists the runs of its groups, and reads the records of their erasures. The answer follows a cut that has those.
//! 2. It blanks each group that a record names, once its server has given it a voucher for that.
//! 3. It blanks its lost reservations, has its storage purge the files, and stores the tally.
//!
//! A round that fails, or that a restart ends, is made again from the start.
//!
//! A revoked device makes rounds too. It gets no cuts, so its rows and its outbox stay as they are, but for the groups that it
//! offers again after a restore. It therefore stores no tally, and makes the round again once it is reinstated.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use rand::Rng;
use seamline_core::erasure::{Erasure, Voucher};
use seamline_core::limits::READ_TARGETS_MAX;
use seamline_core::protocol::{Read, RequestId, Scrub, ToDevice, ToServer};
use seamline_core::{Incarnation, Moment, Op, RunId, WriterId};

use super::Replica;
use crate::outbox::{Queued, Recent};
use crate::storage::{self, Storage, StorageError, Table, WriteBatch};
use crate::{ConnectionId, Error, GroupNumber, PendingRow, Reply};

/// A round begins at a random moment within this time, so that a fleet's reads are spread, and erasures share rounds.
const START_DELAY_MAX: Duration = Duration::from_secs(4);
/// The pause between a round's steps, each of which is short.
const STEP_INTERVAL: Duration = Duration::from_millis(10);
const STEP_GROUPS: u64 = 128;

/// A restore can bring back an erased row, and then the same tally.
pub(crate) type Tally = (Incarnation, i64);

#[derive(Default)]
pub(super) struct Erasing {
    /// The last tally that a server has told, until a round has dealt with it.
    due: Option<Tally>,
    round: Option<Round>,
    step_at: Moment,
    /// The connection on which a server has told the tally although the device is revoked.
    barred_on: Option<ConnectionId>,
    /// The tally of this run's last round that passed no group over.
    cleared: Option<Tally>,
}

struct Round {
    tally: Tally,
    /// The numbers of the groups whose runs have yet to be listed.
    unlisted: Range<u64>,
    /// For each listed run, the number and the sequence number of one group.
    runs: BTreeMap<WriterId, (u64, u64)>,
    /// The runs that `read` is of.
    read_runs: Vec<RunId>,
    /// The next page of records. It gains a prefix for each run that is listed.
    read: Option<Read>,
    /// The records to act on, each with the number of the group to look at.
    records: Vec<(Erasure, u64)>,
    request: Option<RequestId>,
    /// The uplink keeps no requests of a revoked device, so their answers come here.
    barred_reply: Option<Result<Reply, Error>>,
    has_passed_over: bool,
}

impl Erasing {
    pub fn wake_at(&self, is_welcome: bool) -> Option<Moment> {
        let can_step = self
            .round
            .as_ref()
            .map_or(self.due.is_some() && (is_welcome || self.barred_on.is_some()), |it| {
                it.request.is_none()
            });
        can_step.then_some(self.step_at)
    }

    /// Returns whether the message was the answer that a revoked device's round waits for.
    pub fn take_barred_reply(&mut self, message: &ToDevice) -> bool {
        let Some(round) = self.round.as_mut().filter(|_| self.barred_on.is_some()) else { return false };
        round.barred_reply = Some(match message {
            ToDevice::Read(id, page) if round.request == Some(*id) => {
                page.clone().map(Reply::Page).map_err(Error::from)
            }
            ToDevice::Voucher(id, voucher) if round.request == Some(*id) => {
                Ok(Reply::Voucher(voucher.clone()))
            }
            _ => return false,
        });
        true
    }
}

impl<S: Storage> Replica<S> {
    pub(super) fn note_erasures(&mut self, now: Moment, tally: i64) -> Result<(), Error> {
        let tally = Some((self.topology.incarnation, tally));
        self.set_barred_on(self.uplink.connection().filter(|_| self.uplink.bar().is_some()));
        if self.erasing.due.is_none() {
            if storage::load(self.io.storage(), &Table::Erasures.key())? == tally {
                return Ok(());
            }
            self.erasing.step_at = now + START_DELAY_MAX.mul_f64(self.random.random());
        }
        self.erasing.due = tally;
        Ok(())
    }

    /// The last tally for which none of the device's groups has anything erased.
    pub(crate) fn cleared_erasures(&self) -> Result<Option<Tally>, Error> {
        Ok(self.erasing.cleared.or(storage::load(self.io.storage(), &Table::Erasures.key())?))
    }

    /// Ends any round that was begun on other terms.
    fn set_barred_on(&mut self, connection: Option<ConnectionId>) {
        if std::mem::replace(&mut self.erasing.barred_on, connection) != connection
            && let Some(request) = self.erasing.round.take().and_then(|round| round.request)
        {
            self.uplink.abandon_request(request);
        }
    }

    /// Takes the next step of a round, if one is due.
    pub(super) fn follow_erasures(&mut self, now: Moment) {
        self.set_barred_on(self.erasing.barred_on.filter(|it| self.uplink.connection() == Some(*it)));
        let Some(tally) = self.erasing.due else { return };
        let request = self.erasing.round.as_ref().and_then(|round| round.request);
        let reply = request.and_then(|id| self.uplink.take_reply(id));
        let reply = reply.or_else(|| self.erasing.round.as_mut()?.barred_reply.take());
        if reply.is_none() && self.erasing.wake_at(self.uplink.is_welcome()).is_none_or(|at| now < at) {
            return;
        }
        self.erasing.step_at = now + STEP_INTERVAL;
        let round = self.erasing.round.take().map_or_else(|| self.begin_round(tally), Ok);
        match round.and_then(|round| self.step(now, Round { request: None, ..round }, reply.transpose()?)) {
            Ok(round) => self.erasing.round = round,
            Err(_) => self.erasing.step_at = now + START_DELAY_MAX,
        }
    }

    /// Commits again the erasures among the outbox's groups up to a number, which are about to be given up.
    pub(super) fn repeat_erasures(&mut self, now: Moment, last: u64) -> Result<(), Error> {
        let (numbers, mut groups) = (self.outbox.covered().0 + 1..last + 1, Vec::new());
        storage::for_each(self.io.storage(), Table::Outbox, numbers, |_, group: Queued| {
            let erasures = group.edits.windows(3).filter(|edits| matches!(edits[0].op, Op::Erase(..)));
            groups.extend(erasures.map(<[_]>::to_vec));
        })?;
        self.append_all(now, groups).map(drop)
    }

    fn begin_round(&self, tally: Tally) -> Result<Round, Error> {
        Ok(Round {
            tally,
            unlisted: Recent::load(self.io.storage())?.numbers.start..self.outbox.committed().0 + 1,
            runs: BTreeMap::new(),
            read: Some(self.read_of_no_records()),
            records: Vec::new(),
            request: None,
            read_runs: Vec::new(),
            barred_reply: None,
            has_passed_over: false,
        })
    }

    /// Returns the round, unless it is over.
    fn step(&mut self, now: Moment, mut round: Round, reply: Option<Reply>) -> Result<Option<Round>, Error> {
        let has_room = |read: &Read| read.after.is_none() && read.prefixes.len() < READ_TARGETS_MAX;
        if let Some(reply) = reply {
            self.take_erasing_reply(&mut round, reply)?;
        } else if let Some((erasure, number)) = round.records.pop() {
            self.act_on_record(now, &mut round, erasure, number)?;
        } else if round.read.as_ref().is_some_and(has_room) && !round.unlisted.is_empty() {
            round.list_a_run(self.io.storage())?;
        } else if let Some(read) = round.read.clone() {
            round.request = Some(match self.erasing.barred_on {
                Some(_) => {
                    self.ask(now, |id| ToServer::ReadErasures(id, round.read_runs.clone(), read.after))?
                }
                None => self.ask(now, |id| ToServer::Read(id, read))?,
            });
        } else if self.has_purged(now) {
            if self.erasing.barred_on.is_none() {
                let mut batch = WriteBatch::default();
                batch.put(Table::Erasures.key(), &round.tally);
                self.io.take(batch)?;
            }
            if !round.has_passed_over {
                self.erasing.cleared = Some(round.tally);
            }
            self.io.want_sync();
            self.erasing.due.take_if(|due| *due == round.tally);
            self.erasing.step_at = now + START_DELAY_MAX;
            return Ok(None);
        }
        Ok(Some(round))
    }

    /// A purge that fails is taken up again later, and its round goes on.
    fn has_purged(&mut self, now: Moment) -> bool {
        // Until the view is tidy, it may have the rows from before a catch-up.
        if !self.view.is_tidy() {
            return false;
        }
        let blanked = self.wallet.blank_lost_reservations(&mut self.io);
        blanked.and_then(|()| self.io.purge()).unwrap_or_else(|error| {
            self.io.note_error(error);
            self.erasing.step_at = now + START_DELAY_MAX;
            false
        })
    }

    fn take_erasing_reply(&mut self, round: &mut Round, reply: Reply) -> Result<(), Error> {
        round.has_passed_over |= self.erasing.barred_on.is_some() && reply == Reply::Voucher(None);
        if let Reply::Page(page) = reply {
            let erasures = page.rows.iter().filter_map(|keyed| Erasure::of_record(&keyed.1));
            round.records =
                erasures.filter_map(|it| round.number_of(&it).map(|number| (it, number))).collect();
            if page.stopped_at.is_none() {
                round.read_runs.clear();
            }
            round.read = match page.stopped_at {
                None => (!round.unlisted.is_empty()).then(|| self.read_of_no_records()),
                after => round.read.take().map(|read| Read { after, ..read }),
            };
        } else if let Some((erasure, number)) = round.records.pop()
            && let Reply::Voucher(Some(voucher)) = reply
            && let Some(mut group) = self.group_to_blank(&erasure, number)?
        {
            let earlier_bytes = group.bytes();
            Voucher::take(&mut group.edits);
            erasure.blank(&mut group.edits);
            group.edits.push(voucher.edit(self.identity.home));
            let mut batch = WriteBatch::default();
            batch.put(Queued::key(GroupNumber(number)), &group);
            self.io.take(batch)?;
            self.outbox.note_rewritten(GroupNumber(number), earlier_bytes, group.bytes());
        }
        Ok(())
    }

    fn act_on_record(
        &mut self,
        now: Moment,
        round: &mut Round,
        erasure: Erasure,
        number: u64,
    ) -> Result<(), Error> {
        if erasure.bytes.is_empty() {
            round.records.extend(look_for_replaced_write(self.io.storage(), erasure, number)?);
            return Ok(());
        }
        let group = self.group_to_blank(&erasure, number);
        if matches!(group, Err(Error::Busy)) && self.erasing.barred_on.is_some() {
            // No cut will take it out of the outbox.
            round.has_passed_over = true;
        } else if let Some(group) = group? {
            let scrub = Scrub { group: group.name(), edits: group.edits, erasure: erasure.clone() };
            round.request = Some(self.ask(now, |id| ToServer::Scrub(id, Box::new(scrub)))?);
            round.records.push((erasure, number));
        }
        Ok(())
    }

    /// The group with a number, if an erasure is of it and would change it.
    fn group_to_blank(&self, erasure: &Erasure, number: u64) -> Result<Option<Queued>, Error> {
        let group: Option<Queued> = storage::load(self.io.storage(), &Queued::key(GroupNumber(number)))?;
        let group =
            group.filter(|it| it.version() == erasure.version && erasure.blank(&mut it.edits.clone()));
        // The view goes by the outbox's groups, except those that are offered again. Unless the device is barred, a cut soon takes those.
        let is_fixed = number > self.outbox.covered().0
            && (self.erasing.barred_on.is_none() || Some(GroupNumber(number)) > self.view.repeated());
        if group.is_some() && is_fixed { Err(Error::Busy) } else { Ok(group) }
    }

    fn ask(&mut self, now: Moment, message: impl FnOnce(RequestId) -> ToServer) -> Result<RequestId, Error> {
        let id = RequestId(self.random.random());
        if self.erasing.barred_on.is_some() {
            self.uplink.send(now, &mut self.io, message(id));
            return Ok(id);
        }
        self.uplink.request_for_itself(now, id, message(id)).map(|()| id)
    }

    fn read_of_no_records(&self) -> Read {
        Read { scope: self.topology.root, keys: Vec::new(), prefixes: Vec::new(), after: None }
    }
}

impl Round {
    /// A run's groups have consecutive numbers, so a binary search finds its end.
    fn list_a_run(&mut self, storage: &dyn Storage) -> Result<(), StorageError> {
        let Some((first, group)) = first_group(storage, self.unlisted.clone())? else {
            self.unlisted.start = self.unlisted.end;
            return Ok(());
        };
        let mut unknown = first + 1..self.unlisted.end;
        while !unknown.is_empty() {
            let middle = unknown.start.midpoint(unknown.end);
            match first_group(storage, middle..unknown.end)? {
                Some((number, other)) if other.run == group.run => unknown.start = number + 1,
                _ => unknown.end = middle,
            }
        }
        self.unlisted.start = unknown.start;
        self.runs.insert(group.dot.writer, (first, group.dot.sequence));
        self.read_runs.push(group.run);
        self.read.iter_mut().for_each(|read| read.prefixes.push(Erasure::prefix_of(group.dot.writer)));
        Ok(())
    }

    /// Where the group that wrote an erasure's version would be.
    fn number_of(&self, erasure: &Erasure) -> Option<u64> {
        let (number, sequence) = self.runs.get(&erasure.version.writer)?;
        let number = (number + erasure.version.unsalted().sequence).checked_sub(*sequence)?;
        (number < self.unlisted.end).then_some(number)
    }
}

fn first_group(storage: &dyn Storage, numbers: Range<u64>) -> Result<Option<(u64, Queued)>, StorageError> {
    let [from, end] = [numbers.start, numbers.end].map(|number| Queued::key(GroupNumber(number)));
    let Some((key, value)) = storage.scan(&from..&end, 1)?.pop() else { return Ok(None) };
    Ok(Some((Table::split(&key)?.0, seamline_core::codec::decode(&value)?)))
}

/// Looks among some of the groups before a number for the last write of an erasure's key. Returns an erasure of that
/// write, or the same erasure with the number to go on from.
fn look_for_replaced_write(
    storage: &dyn Storage,
    erasure: Erasure,
    before: u64,
) -> Result<Option<(Erasure, u64)>, StorageError> {
    let first = before.saturating_sub(STEP_GROUPS).max(Recent::load(storage)?.numbers.start);
    let mut next = (first < before).then(|| (erasure.clone(), first));
    storage::for_each(storage, Table::Outbox, first..before, |number, group: Queued| {
        for edit in group.edits.iter().filter(|edit| edit.scope == erasure.scope && edit.key == erasure.key) {
            let Op::Write { value, .. } = &edit.op else { continue };
            // A pending row must still say that it is pending. Its intent comes last.
            let kept_bytes = PendingRow::decode(value).map_or(0, |row| value.len() - row.intent.len());
            let bytes = (kept_bytes as u64..value.len() as u64).into();
            let found = Erasure { version: group.version(), bytes, ..erasure.clone() };
            next = (!found.bytes.is_empty()).then_some((found, number));
        }
    })?;
    Ok(next)
}
