//! Holds back a release of frozen units until no sale of them waits on any server. The seam that keeps an item sees
//! neither the quarantines, nor word of a sale that another seam has yet to pass on.
//!
//! Once its cut has every receipt, this server has a host of each scope [search](SaleSearch) a cut that includes that one.
//! The searches are not of one cut, so a sale can slip between two of them. But it only moves towards the keeper. So the
//! search is repeated, each time beyond the cuts of the last, until a sale that has always slipped must have arrived.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use seamline_cluster::{Current, SessionId};
use seamline_core::protocol::RequestId;
use seamline_core::receipts::Whose;
use seamline_core::rights::StockRequest;
use seamline_core::{Identity, Moment, Position, Scope, ServerId};
use seamline_log::LogLink;
use seamline_store::disk::Result;
use seamline_sync::{Hearing, Released, SaleSearch, Sighting};

use super::census::{ABSENT_PATIENCE, Census, Ticket};
use super::{Outbox, ReceiptsMessage, Round};

/// One for each place on a sale's way: a quarantine, its lender, its item's scope, and a stock scope.
const CLEAR_PASSES_MIN: u32 = 4;
const RESEND_INTERVAL: Duration = Duration::from_millis(500);
/// How long a pass waits for hosts that are in touch. A device waits longer.
const PASS_PATIENCE: Duration = Duration::from_secs(20);
/// How long a release that has been let through is remembered, so that its copies are too. No device sends one for longer.
const CLEARANCE_LIFE: Duration = Duration::from_secs(30);
/// Any more are dropped, and are sent again.
const RELEASES_MAX: usize = 256;
const SEARCHES_MAX: usize = 1024;

/// A request, and why it must not go to its seam, if it must not.
pub(super) type Judged = (SessionId, Identity, StockRequest, Option<String>);

pub(super) struct Releases {
    last_round: Round,
    held_back: BTreeMap<(SessionId, RequestId), Release>,
    cleared_at: BTreeMap<(SessionId, RequestId), Moment>,
    /// What this server is searching for, by whom for.
    searches: BTreeMap<(ServerId, Round), Search>,
}

struct Release {
    identity: Identity,
    request: StockRequest,
    began_at: Moment,
    ticket: Ticket,
    clear_passes: u32,
    pass: Pass,
}

/// One search of every scope.
struct Pass {
    round: Round,
    began_at: Moment,
    /// The cuts that the searched ones must include.
    after: Vec<Position>,
    has_every_receipt: bool,
    send_at: Moment,
    searched: BTreeSet<Scope>,
    /// The servers that have answered, with their cuts.
    answered: BTreeMap<ServerId, Position>,
    sighting: Option<Sighting>,
}

struct Search {
    after: Vec<Position>,
    asked_at: Moment,
    search: SaleSearch,
}

enum Step {
    Wait,
    SearchAgain,
    Refuse(String),
    LetThrough,
}

impl Releases {
    pub fn new(start: u64) -> Self {
        let (held_back, cleared_at, searches) = Default::default();
        Self { last_round: Round { start, number: 0 }, held_back, cleared_at, searches }
    }

    pub fn is_cleared(&self, session: SessionId, request: RequestId) -> bool {
        self.cleared_at.contains_key(&(session, request))
    }

    /// The first pass waits for no receipts, so that a repeat of a request that was decided gets its answer in an outage too.
    pub fn hold_back(
        &mut self,
        session: SessionId,
        identity: Identity,
        request: StockRequest,
        ticket: Ticket,
        now: Moment,
    ) {
        if self.held_back.len() < RELEASES_MAX {
            let (key, pass) =
                ((session, request.id), Pass::new(&mut self.last_round, Vec::new(), false, now));
            self.held_back.entry(key).or_insert(Release {
                identity,
                request,
                began_at: now,
                ticket,
                clear_passes: 0,
                pass,
            });
        }
    }

    pub fn retain(&mut self, is_connected: impl Fn(SessionId) -> bool) {
        self.held_back.retain(|&(session, _), _| is_connected(session));
    }

    pub fn on_question(
        &mut self,
        asker: (ServerId, Round),
        after: Vec<Position>,
        search: SaleSearch,
        now: Moment,
    ) {
        if self.searches.len() < SEARCHES_MAX {
            self.searches.entry(asker).or_insert(Search { after, asked_at: now, search });
        }
    }

    pub fn on_answer(
        &mut self,
        (from, round): (ServerId, Round),
        at: Position,
        scopes: Vec<Scope>,
        sighting: Option<Sighting>,
    ) {
        if let Some(Release { pass, .. }) = self.held_back.values_mut().find(|it| it.pass.round == round) {
            pass.answered.insert(from, at);
            pass.searched.extend(scopes);
            pass.sighting = pass.sighting.take().max(sighting);
        }
    }

    /// Takes one search a page further. Returns whether there was one to take.
    pub fn search(&mut self, current: &Current, outbox: &mut Outbox) -> Result<bool> {
        self.searches.retain(|_, search| current.now - search.asked_at < PASS_PATIENCE);
        let mut is_ready = |it: &Search| {
            it.after.iter().filter(|&&cut| !outbox.await_position(cut, current.state)).count() == 0
        };
        let ready = self.searches.iter_mut().find(|(_, search)| is_ready(search));
        let Some(((&key, Search { search, .. }), at)) = ready.zip(current.state.position()) else {
            return Ok(false);
        };
        if let Some((scopes, sighting)) = search.step(current)? {
            self.searches.remove(&key);
            let (asker, round) = key;
            if asker == current.me {
                self.on_answer(key, at, scopes, sighting);
            } else {
                outbox.tell_peer(asker, ReceiptsMessage::Searched { round, at, scopes, sighting });
            }
        }
        Ok(true)
    }

    pub fn judge(
        &mut self,
        census: &mut Census,
        log: &LogLink,
        current: &Current,
        outbox: &mut Outbox,
    ) -> Result<Vec<Judged>> {
        let (now, mut judged) = (current.now, Vec::new());
        self.cleared_at.retain(|_, at| now - *at < CLEARANCE_LIFE);
        for (key, mut release) in std::mem::take(&mut self.held_back) {
            let verdict = census.verdict(release.ticket, Whose::Anyone, log, current)?;
            let refusal = match release.next_step(&verdict, log, current) {
                Step::Refuse(reason) => Some(reason),
                Step::LetThrough => None,
                step => {
                    if let Step::SearchAgain = step {
                        let Pass { answered, sighting, .. } = release.pass;
                        let after = answered.into_values().chain(current.state.position()).collect();
                        release.pass = Pass::new(&mut self.last_round, after, true, now);
                        if sighting.is_some() {
                            release.pass.send_at = now + RESEND_INTERVAL;
                        }
                    }
                    self.ask_if_due(&mut release, current, outbox);
                    self.held_back.insert(key, release);
                    continue;
                }
            };
            self.cleared_at.extend(refusal.is_none().then_some((key, now)));
            judged.push((key.0, release.identity, release.request, refusal));
        }
        Ok(judged)
    }

    /// Others search only what this server cannot, and the keeper's scope. Whichever of its hosts leads must have the cuts.
    fn ask_if_due(
        &mut self,
        Release { identity, request, pass, .. }: &mut Release,
        current: &Current,
        outbox: &mut Outbox,
    ) {
        let Current { now, me, topology, state, .. } = *current;
        if now < pass.send_at {
            return;
        }
        pass.send_at = now + RESEND_INTERVAL;
        let released = Released::by(request, identity.device);
        for &server in topology.servers.keys().filter(|server| !pass.answered.contains_key(server)) {
            let is_its_part = |&scope: &Scope| {
                let is_searched_here = topology.is_host(me, scope) && state.hosts(scope);
                topology.is_host(server, scope)
                    && (server == me || scope == request.scope || !is_searched_here)
            };
            let scopes = Vec::from_iter(topology.scopes.keys().copied().filter(is_its_part));
            let (round, after, released) = (pass.round, pass.after.clone(), released.clone());
            if server == me {
                self.on_question((me, round), after, SaleSearch::new(released, scopes), now);
            } else if !scopes.is_empty() {
                outbox.tell_peer(server, ReceiptsMessage::Search { round, after, released, scopes });
            }
        }
    }
}

impl Release {
    fn next_step(&mut self, verdict: &Hearing, log: &LogLink, current: &Current) -> Step {
        let Current { now, me, topology, .. } = *current;
        let pass = &self.pass;
        if pass.sighting == Some(Sighting::Decided) {
            return Step::LetThrough;
        }
        let is_awaited = |&host: &ServerId| {
            !pass.answered.contains_key(&host) && (host == me || log.is_present(host, now))
        };
        let mut unsearched = topology.scopes.keys().copied().filter(|scope| !pass.searched.contains(scope));
        let lagging =
            topology.voters(self.request.scope).iter().any(is_awaited).then_some(self.request.scope);
        if let Some(scope) = unsearched.next().or(lagging) {
            let patience =
                if topology.hosts(scope).iter().any(is_awaited) { PASS_PATIENCE } else { ABSENT_PATIENCE };
            if now - pass.began_at < patience {
                return Step::Wait;
            }
            return Step::Refuse(format!(
                "sales of these units may be waiting at {scope}, whose hosts are down or behind: start one, and try again"
            ));
        }
        match (&pass.sighting, verdict) {
            (Some(sighting @ Sighting::Quarantined { .. }), _) => Step::Refuse(sighting.to_string()),
            (_, None) => Step::Wait,
            (_, Some(Err(shortfall))) => Step::Refuse(format!("{shortfall}. {}", shortfall.remedy())),
            (Some(sighting), _) if now - self.began_at >= PASS_PATIENCE => Step::Refuse(sighting.to_string()),
            (Some(_), _) => Step::SearchAgain,
            (None, _) => {
                self.clear_passes += u32::from(pass.has_every_receipt);
                if self.clear_passes < CLEAR_PASSES_MIN { Step::SearchAgain } else { Step::LetThrough }
            }
        }
    }
}

impl Pass {
    fn new(last_round: &mut Round, after: Vec<Position>, has_every_receipt: bool, now: Moment) -> Self {
        last_round.number += 1;
        let (searched, answered, sighting) = Default::default();
        Self {
            round: *last_round,
            began_at: now,
            after,
            has_every_receipt,
            send_at: now,
            searched,
            answered,
            sighting,
        }
    }
}
