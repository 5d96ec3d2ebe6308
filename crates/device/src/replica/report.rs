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
use seamline_core::roll::{
    Blanks, Delivery, Enrolments, Landmark, Memory, REPORTED_REQUESTS_MAX, Report, SentRequest,
};
use seamline_core::{Incarnation, Moment};

use super::Replica;
use crate::storage::{self, Storage, StorageError, Table, WriteBatch};
use crate::{Error, Tenure};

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
    /// Whether a refused one has left the list since it was written.
    is_unwritten: bool,
}

impl SentRequests {
    pub fn load(storage: &dyn Storage) -> Result<Self, StorageError> {
        let requests = storage::load(storage, &Table::SentRequests.key())?.unwrap_or_default();
        Ok(Self { requests, is_unwritten: false })
    }
}

impl<S: Storage> Replica<S> {
    /// Comes before a connection's first greeting.
    pub(super) fn send_report(&mut self, now: Moment) -> Result<(), Error> {
        // A new server may be able to take the census that the last could not.
        self.healing.ask_at = self.healing.ask_at.map(|_| now);
        let (incarnation, has_moved) =
            (self.topology.incarnation, self.io.storage().get(&Table::Moved.key())?.is_some());
        let has_started_over = self.view.stacks().memory().ended_in().is_some();
        if !(incarnation.is_restored() || has_moved || has_started_over) {
            return Ok(());
        }
        let mut stock_requests = self.sent.requests.clone();
        stock_requests.retain(|request| request.incarnation < incarnation);
        let enrolments = storage::load(self.io.storage(), &Table::Enrolments.key())?.unwrap_or_default();
        let blanks = self.blanks()?;
        let report = Report { memory: self.memory()?, stock_requests, enrolments, has_moved, blanks };
        if report != Report::default() {
            self.uplink.send(now, &mut self.io, ToServer::Report(report));
        }
        Ok(())
    }

    /// Answers the roll call after a region is lost, if that is due.
    pub(super) fn answer_roll_call(&mut self, now: Moment) -> Result<(), Error> {
        let Some(offered) = self.uplink.take_roll_call(&self.outbox) else { return Ok(()) };
        let (_, told): (Incarnation, Enrolments) =
            storage::load(self.io.storage(), &Table::Enrolments.key())?.unwrap_or_default();
        let delivery = Delivery {
            memory: self.memory()?,
            enrolments: told.count,
            last_offered: self.outbox.name_of(offered),
        };
        self.uplink.send(now, &mut self.io, ToServer::Delivered(delivery));
        Ok(())
    }

    /// The cut that follows is written later, so none is shown without this.
    pub(super) fn note_enrolments(&mut self, enrolments: Enrolments) -> Result<(), Error> {
        let mut batch = WriteBatch::default();
        batch.put(Table::Enrolments.key(), &(self.topology.incarnation, enrolments));
        self.io.write(&batch)
    }

    fn memory(&self) -> Result<Memory, Error> {
        // A copy may be running beside it, with groups that no cut makes up for.
        if self.tenure() != Tenure::Lasting {
            return Ok(Memory::Broken);
        }
        if !self.may_have_forgotten_groups()? {
            return Ok(Memory::Whole);
        }
        Ok(storage::load(self.io.storage(), &Table::Healed.key())?.map_or(Memory::Broken, Memory::Healed))
    }

    /// Call it once the run has begun.
    pub(super) fn begin_healing(&mut self, now: Moment) -> Result<(), Error> {
        let Blanks { before_update, earlier_requests, .. } = self.blanks()?;
        let is_broken = [before_update, earlier_requests].contains(&Memory::Broken)
            || (self.memory()? == Memory::Broken && self.tenure() == Tenure::Lasting);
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

    /// Queues a stock request. One that can be sent at once is noted first, so that its caller hears of a full disk.
    pub(super) fn queue_stock_request(
        &mut self,
        now: Moment,
        request: StockRequest,
    ) -> Result<RequestId, Error> {
        let note = self.note_of(&request).filter(|_| self.uplink.is_welcome() && !self.is_recovering());
        let id = self.uplink.request(now, request.id, ToServer::Stock(request))?;
        self.add_sent_requests(note.as_slice()).inspect_err(|_| self.uplink.abandon_request(id))?;
        Ok(id)
    }

    /// Notes those that have waited for a server, and are about to be sent. If it cannot, they fail as if none had come.
    pub(super) fn note_stock_requests(&mut self) {
        let notes = Vec::from_iter(self.uplink.unsent_stock_requests().filter_map(|it| self.note_of(it)));
        if self.add_sent_requests(&notes).is_err() {
            for SentRequest { id, .. } in notes {
                self.uplink.fail_request(&mut self.io, id, Error::Offline);
            }
        }
    }

    fn note_of(&self, request: &StockRequest) -> Option<SentRequest> {
        can_be_lost(request).then(|| SentRequest {
            id: request.id,
            incarnation: self.topology.incarnation,
            outcome_key: request.outcome_key(self.identity.device),
            keyed: request.key.is_some().then(|| (request.scope, request.fingerprint())),
            items: first_items(request),
        })
    }

    fn add_sent_requests(&mut self, notes: &[SentRequest]) -> Result<(), Error> {
        if notes.iter().all(|note| self.sent.requests.contains(note)) {
            return Ok(());
        }
        let mut requests = [&self.sent.requests, notes].concat();
        // A retry has the outcome of the first request with its key.
        let mut outcomes = BTreeSet::new();
        requests.retain(|it| outcomes.insert((it.incarnation, it.outcome_key.clone(), it.keyed)));
        let mut batch = WriteBatch::default();
        let is_too_long = requests.len() > REPORTED_REQUESTS_MAX;
        if is_too_long {
            // Half go at once, since it takes a census to find a cut that has them.
            requests.drain(..requests.len() - REPORTED_REQUESTS_MAX / 2);
            batch.put(Table::Blanks.key(), &Blanks { earlier_requests: Memory::Broken, ..self.blanks()? });
        }
        batch.put(Table::SentRequests.key(), &requests);
        self.io.save(&batch)?;
        self.sent = SentRequests { requests, is_unwritten: false };
        if is_too_long {
            self.healing.is_outdated = true;
            self.healing.ask_at = Some(Moment::default());
        }
        Ok(())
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
            self.io.save(&batch)?;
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
