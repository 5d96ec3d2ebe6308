//! What must not be decided on one host's word: a host knows nothing of the receipts that two other servers have given.
//!
//! `census` gets every receipt into this server's cut, for any device or operator that asks, and before any release.
//! `standing` keeps one going for the claim routers. `releases` also looks for sales that have not reached their seam.

mod census;
mod releases;
mod standing;

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_cluster::{Current, SessionId, Tuning};
use seamline_core::limits::READS_MAX;
use seamline_core::protocol::{RequestId, ToDevice};
use seamline_core::receipts::Whose;
use seamline_core::rights::StockError;
use seamline_core::{DeviceId, Moment, Position, Scope, ServerId, fail_point};
use seamline_log::LogLink;
use seamline_seam::Seams;
use seamline_store::Frontier;
use seamline_store::disk::Result;
use seamline_sync::{Hearing, Referral, Released, SaleSearch, Sessions, Sighting};
use serde::{Deserialize, Serialize};

use self::census::{Census, Ticket};
use self::releases::Releases;
use self::standing::StandingCensus;

/// An operator's command calls several times a second. After such a pause, its next call begins a new census.
const CALLER_PAUSE_MAX: Duration = Duration::from_secs(15);
/// Any more must wait for room.
const CALLERS_MAX: usize = 1024;

type Outbox = seamline_cluster::Outbox<ReceiptsMessage, ()>;

/// Since format 35.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum ReceiptsMessage {
    AskHeld(Round),
    /// What the sender's log holds, and the peers that it has caught up with since it started.
    Held {
        round: Round,
        held: Frontier,
        caught_up_with: Vec<ServerId>,
    },
    /// Asks for a search of some scopes, in a cut that includes others.
    Search {
        round: Round,
        after: Vec<Position>,
        released: Released,
        scopes: Vec<Scope>,
    },
    Searched {
        round: Round,
        at: Position,
        scopes: Vec<Scope>,
        sighting: Option<Sighting>,
    },
}

/// Names a question, and tells it from those of its server's other starts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Round {
    start: u64,
    number: u64,
}

/// An operator's call that is repeated until it has its verdict.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Caller {
    Named(u64),
    ReleaseOf(DeviceId),
}

/// A device's request for every receipt.
#[derive(Clone, Copy)]
struct Listener {
    request: RequestId,
    whose: Whose,
    ticket: Ticket,
    /// If not, it fails as soon as the standing census does.
    is_patient: bool,
}

pub(crate) struct Receipts {
    census: Census,
    standing: StandingCensus,
    releases: Releases,
    /// Each with when it last called.
    callers: BTreeMap<Caller, (Ticket, Moment)>,
    listeners: BTreeMap<SessionId, Vec<Listener>>,
    /// The salvaged devices, each with its home. They wait for as long as it takes.
    canvassers: BTreeMap<SessionId, (Scope, Ticket)>,
    /// Whether the log has reported what it holds since the last poll.
    pub has_word_from_log: bool,
    pub outbox: Outbox,
}

impl Receipts {
    /// `start` must differ from that of the server's every other start.
    pub fn new(start: u64, tuning: &Tuning) -> Self {
        let (callers, listeners, canvassers, has_word_from_log, outbox) = Default::default();
        Self {
            census: Census::new(start),
            standing: StandingCensus::new(tuning),
            releases: Releases::new(start),
            callers,
            listeners,
            canvassers,
            has_word_from_log,
            outbox,
        }
    }

    /// Whether the cut has every receipt from before this caller's first call.
    pub fn verdict(
        &mut self,
        caller: Caller,
        whose: Whose,
        log: &LogLink,
        current: &Current,
    ) -> Result<Hearing> {
        let now = current.now;
        self.callers.retain(|_, (_, called_at)| now - *called_at < CALLER_PAUSE_MAX);
        let known = self.callers.get(&caller).map(|&(ticket, _)| ticket);
        let ticket = known.or_else(|| (self.callers.len() < CALLERS_MAX).then(|| self.census.ticket(now)));
        let Some(ticket) = ticket else { return Ok(None) };
        self.callers.insert(caller, (ticket, now));
        self.census.verdict(ticket, whose, log, current)
    }

    /// Keeps the standing census going, and tells the routers how it stands.
    pub fn tick(
        &mut self,
        seams: &mut Seams,
        log: &LogLink,
        floor: &Frontier,
        current: &Current,
    ) -> Result<()> {
        self.census.follow_cut(log, current, &mut self.outbox);
        seams.note_census(self.standing.tick(&mut self.census, log, floor, current)?, current.now);
        Ok(())
    }

    /// See [`seamline_sync::Peers::logs_heard_at`].
    pub fn logs_heard_at(&self) -> Option<Moment> {
        self.standing.logs_heard_at
    }

    /// Has this caller's next call begin a new census.
    pub fn forget(&mut self, caller: Caller) {
        self.callers.remove(&caller);
    }

    pub fn on_message(&mut self, from: ServerId, message: ReceiptsMessage, now: Moment) {
        match message {
            ReceiptsMessage::AskHeld(round) => self.census.on_question(from, round),
            ReceiptsMessage::Held { round, held, caught_up_with } => {
                self.census.on_answer(from, round, held, caught_up_with)
            }
            ReceiptsMessage::Search { round, after, released, scopes } => {
                self.releases.on_question((from, round), after, SaleSearch::new(released, scopes), now)
            }
            ReceiptsMessage::Searched { round, at, scopes, sighting } => {
                self.releases.on_answer((from, round), at, scopes, sighting)
            }
        }
    }

    /// Takes up what the sessions have referred here, and answers what it can. Returns whether it has more to do at once.
    pub fn poll(
        &mut self,
        sessions: &mut Sessions,
        seams: &mut Seams,
        log: &mut LogLink,
        floor: &Frontier,
        current: &Current,
    ) -> Result<bool> {
        let mut judged = Vec::new();
        for (session, referral) in sessions.take_referrals() {
            let ticket = self.census.ticket(current.now);
            match referral {
                Referral::HearAll { request, whose, is_patient } => {
                    let requests = self.listeners.entry(session).or_default();
                    let listener = Listener { request, whose, ticket, is_patient };
                    requests.extend((requests.len() < READS_MAX).then_some(listener));
                }
                Referral::Canvass(home) => _ = self.canvassers.entry(session).or_insert((home, ticket)),
                Referral::Release(identity, request) if self.releases.is_cleared(session, request.id) => {
                    judged.push((session, identity, request, None))
                }
                Referral::Release(identity, request) => {
                    self.releases.hold_back(session, identity, request, ticket, current.now)
                }
            }
        }
        if std::mem::take(&mut self.has_word_from_log) {
            self.census.on_word_from_log(log, floor, current, &mut self.outbox);
        }
        self.census.poll(log, current, &mut self.outbox);
        self.answer_sessions(sessions, log, current)?;
        self.releases.retain(|session| sessions.contains(session));
        judged.extend(self.releases.judge(&mut self.census, log, current, &mut self.outbox)?);
        for (session, identity, request, refusal) in judged {
            let answer = match refusal {
                Some(reason) => Some(ToDevice::Stock(request.id, Err(StockError::NotYet(reason)))),
                None => seams.on_stock(session, &identity, request, current),
            };
            answer.into_iter().for_each(|answer| self.outbox.tell_device(session, answer));
        }
        self.releases.search(current, &mut self.outbox)
    }

    fn answer_sessions(&mut self, sessions: &mut Sessions, log: &LogLink, current: &Current) -> Result<()> {
        self.listeners.retain(|&session, requests| !requests.is_empty() && sessions.contains(session));
        for (&session, requests) in &mut self.listeners {
            for open @ Listener { request, whose, ticket, is_patient } in std::mem::take(requests) {
                let mut hearing = self.census.verdict(ticket, whose, log, current)?;
                if hearing.is_none() && !is_patient {
                    hearing = self.standing.verdict(whose, &self.census, current)?.err().map(Err);
                }
                match hearing {
                    Some(outcome) => sessions.answer_hearing(session, request, outcome, current.now),
                    None => requests.push(open),
                }
            }
        }
        self.canvassers.retain(|&session, _| sessions.contains(session));
        for (session, (home, mut ticket)) in std::mem::take(&mut self.canvassers) {
            // A roll call or a recovery may be waiting for this very device.
            ticket.awaits_devices = fail_point!("canvass-awaits-its-own-device");
            match self.census.verdict(ticket, Whose::DevicesOf(home), log, current)? {
                Some(Ok(())) => sessions.start_canvass(session, home, current),
                Some(Err(_)) => _ = self.canvassers.insert(session, (home, self.census.ticket(current.now))),
                None => _ = self.canvassers.insert(session, (home, ticket)),
            }
        }
        Ok(())
    }
}
