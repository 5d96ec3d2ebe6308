//! The device's record of what it could not bring back after a restore of its cluster, for its [`Report`].
//!
//! A device whose files were put back or salvaged has forgotten some groups. Once it has been shown a cut with every receipt
//! that it can have had, it notes that cut: a backup which has the cut has those groups. A stock request is no group at
//! all, so the device notes each as it sends it. The same kind of cut stands for its other [blanks](super::blanks).

use std::collections::BTreeSet;
use std::time::Duration;

use rand::Rng;
use seamline_core::protocol::{RequestId, ToServer};
use seamline_core::receipts::Whose;
use seamline_core::rights::{StockChange, StockRequest};
use seamline_core::roll::{Blanks, Landmark, Memory, REPORTED_REQUESTS_MAX, Report, SentRequest};
use seamline_core::{Format, Moment};

use super::Replica;
use crate::Error;
use crate::storage::{self, Storage, StorageError, Table, WriteBatch};

/// A census fails while two servers are out of touch, and each try takes seconds.
const HEALING_INTERVAL: Duration = Duration::from_secs(30);
const NAMED_ITEMS_MAX: usize = 3;
/// Of up to four bytes each, so that the text is within a key's limit.
const ITEMS_CHARS_MAX: usize = 120;

/// The search for a cut that has the groups which the device has forgotten.
#[derive(Default)]
pub(super) struct Healing {
    /// When to ask, if there is anything to look for.
    ask_at: Option<Moment>,
    request: Option<RequestId>,
    /// Whether the device has forgotten more since it made that request.
    is_outdated: bool,
}

/// The latest stock requests that the device has sent.
pub(super) struct SentRequests {
    requests: Vec<SentRequest>,
    /// A full disk must not stop an operator's changes, so the list may have to wait for room.
    is_unwritten: bool,
    /// Whether some have left the list since it was written.
    has_dropped: bool,
}

impl SentRequests {
    pub fn load(storage: &dyn Storage) -> Result<Self, StorageError> {
        let requests = storage::load(storage, &Table::SentRequests.key())?.unwrap_or_default();
        Ok(Self { requests, is_unwritten: false, has_dropped: false })
    }
}

impl<S: Storage> Replica<S> {
    /// Comes before a connection's first greeting.
    pub(super) fn send_report(&mut self, now: Moment) -> Result<(), Error> {
        // A new server may be able to take the census that the last could not.
        self.healing.ask_at = self.healing.ask_at.map(|_| now);
        let (incarnation, has_moved) =
            (self.topology.incarnation, self.io.storage().get(&Table::Moved.key())?.is_some());
        if self.uplink.format() < Some(Format::V35) || !(incarnation.is_restored() || has_moved) {
            return Ok(());
        }
        let mut stock_requests = self.sent.requests.clone();
        stock_requests.retain(|request| request.incarnation < incarnation);
        let enrolments = storage::load(self.io.storage(), &Table::Enrolments.key())?.unwrap_or_default();
        let blanks = self.latest_blanks()?;
        let report = Report { memory: self.memory()?, stock_requests, enrolments, has_moved, blanks };
        if report != Report::default() {
            self.uplink.send(now, &mut self.io, ToServer::Report(report));
        }
        Ok(())
    }

    /// The cut that follows is written later, so none is shown without this.
    pub(super) fn note_enrolments(&mut self, count: i64) -> Result<(), Error> {
        let mut batch = WriteBatch::default();
        batch.put(Table::Enrolments.key(), &(self.topology.incarnation, count));
        self.io.write(&batch)
    }

    fn memory(&self) -> Result<Memory, Error> {
        if !self.may_have_forgotten_groups()? {
            return Ok(Memory::Whole);
        }
        Ok(storage::load(self.io.storage(), &Table::Healed.key())?.map_or(Memory::Broken, Memory::Healed))
    }

    /// With what is yet to be written.
    fn latest_blanks(&self) -> Result<Blanks, Error> {
        let mut blanks = self.blanks()?;
        if self.sent.has_dropped {
            blanks.earlier_requests = Memory::Broken;
        }
        Ok(blanks)
    }

    /// Call it once the run has begun.
    pub(super) fn begin_healing(&mut self, now: Moment) -> Result<(), Error> {
        let Blanks { before_update, earlier_requests, .. } = self.blanks()?;
        let is_broken = [self.memory()?, before_update, earlier_requests].contains(&Memory::Broken);
        self.healing.ask_at = is_broken.then_some(now);
        Ok(())
    }

    /// Asks for that cut, or notes it. An answer follows its cut, so the one that the device shows by then will do.
    pub(super) fn heal(&mut self, now: Moment) -> Result<(), Error> {
        if let Some(id) = self.healing.request {
            let Some(reply) = self.uplink.take_reply(id) else { return Ok(()) };
            self.healing.request = None;
            if let Some(cut) = self.last_cut().filter(|_| reply.is_ok() && !self.healing.is_outdated) {
                self.note_healed(Landmark { incarnation: self.topology.incarnation, cut })?;
                self.healing.ask_at = None;
            }
        } else if self.healing.ask_at.is_some_and(|at| at <= now)
            && self.uplink.is_up_to_date()
            && !self.uplink.has_stock_requests()
            && self.format >= Format::V35
        {
            let id = RequestId(self.random.random());
            let Blanks { before_update, earlier_requests, .. } = self.blanks()?;
            // Any scope's seam may have decided a stock request.
            let whose = if [before_update, earlier_requests].contains(&Memory::Broken) {
                Whose::Anyone
            } else {
                Whose::DevicesOf(self.identity.home)
            };
            let request = ToServer::HearAll(id, whose);
            self.healing.is_outdated = false;
            self.healing.ask_at = Some(now + HEALING_INTERVAL);
            self.healing.request = self.uplink.request_for_itself(now, id, request).ok().map(|()| id);
        }
        Ok(())
    }

    /// An earlier cut stays, since more backups have it.
    fn note_healed(&mut self, landmark: Landmark) -> Result<(), Error> {
        let mut batch = WriteBatch::default();
        if self.memory()? == Memory::Broken {
            batch.put(Table::Healed.key(), &landmark);
        }
        let mut blanks = self.blanks()?;
        for memory in [&mut blanks.before_update, &mut blanks.earlier_requests] {
            if *memory == Memory::Broken {
                *memory = Memory::Healed(landmark);
            }
        }
        batch.put(Table::Blanks.key(), &blanks);
        self.io.write(&batch)
    }

    /// Notes the stock requests that are about to be sent for the first time.
    pub(super) fn note_stock_requests(&mut self) {
        let note = |request: &StockRequest| SentRequest {
            id: request.id,
            incarnation: self.topology.incarnation,
            outcome_key: request.outcome_key(self.identity.device),
            is_keyed: request.key.is_some(),
            items: first_items(request),
        };
        let count = self.sent.requests.len();
        self.sent.requests.extend(self.uplink.unsent_stock_requests().filter(|it| can_be_lost(it)).map(note));
        if self.sent.requests.len() > count {
            // A retry has the outcome of the first request with its key.
            let mut outcomes = BTreeSet::new();
            self.sent.requests.retain(|it| outcomes.insert((it.incarnation, it.outcome_key.clone())));
            if self.sent.requests.len() > REPORTED_REQUESTS_MAX {
                // Half go at once, since it takes a census to find a cut that has them.
                self.sent.requests.drain(..self.sent.requests.len() - REPORTED_REQUESTS_MAX / 2);
                self.sent.has_dropped = true;
                self.healing.is_outdated = true;
                self.healing.ask_at = Some(Moment::default());
            }
            self.sent.is_unwritten = true;
            // A chore tries again.
            self.write_sent_requests().ok();
        }
    }

    /// Forgets a request that this incarnation has refused. An earlier one may have granted it.
    pub(super) fn forget_stock_request(&mut self, id: RequestId) {
        let count = self.sent.requests.len();
        self.sent.requests.retain(|sent| sent.id != id || sent.incarnation != self.topology.incarnation);
        self.sent.is_unwritten |= self.sent.requests.len() < count;
    }

    pub(super) fn write_sent_requests(&mut self) -> Result<(), Error> {
        if self.sent.is_unwritten {
            let mut batch = WriteBatch::default();
            batch.put(Table::SentRequests.key(), &self.sent.requests);
            if self.sent.has_dropped {
                batch.put(Table::Blanks.key(), &self.latest_blanks()?);
            }
            self.io.save(&batch)?;
            self.sent.has_dropped = false;
            self.sent.is_unwritten = false;
        }
        Ok(())
    }
}

/// A restore freezes released units again on purpose, so that is no loss.
fn can_be_lost(request: &StockRequest) -> bool {
    let is_release = |change| matches!(change, &StockChange::Release(_) | &StockChange::ReleaseAll);
    !request.dry_run && !request.changes.iter().all(|(_, change)| is_release(change))
}

fn first_items(StockRequest { scope, changes, .. }: &StockRequest) -> String {
    let names =
        Vec::from_iter(changes.iter().take(NAMED_ITEMS_MAX).map(|(item, _)| format!("{scope}:{item}")));
    let text = match changes.len() - names.len() {
        0 => names.join(", "),
        others => format!("{} and {others} more", names.join(", ")),
    };
    text.chars().take(ITEMS_CHARS_MAX).collect()
}
