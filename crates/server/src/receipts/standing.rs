//! The census that a server keeps going, so that no customer waits for one before hearing "sold out".
//!
//! Its verdict is of a moment that has passed. So it counts only the members that are still present, and lapses once it is old.
//!
//! It is not enough that this server's cut has a refund. Only the voters of the seam at which that waits can book it, or tell the
//! routers of it. So a round counts for those only once a voter of every seam holds all that the round has found.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use seamline_cluster::{Current, Tuning};
use seamline_core::receipts::{Shortfall, Whose};
use seamline_core::{Moment, Position, Scope, ServerId, fail_point};
use seamline_log::LogLink;
use seamline_store::Frontier;
use seamline_store::disk::Result;

use super::census::{Census, Ticket, shortfall};

const ROUND_INTERVAL: Duration = Duration::from_secs(1);
/// A round may take so many of a peer's timeouts to be answered and merged. Slow servers stretch those, but only so far.
const ROUND_TIMEOUTS_MAX: u32 = 2;
const TIMEOUT_SCALE_MAX: u32 = 4;

pub(super) struct StandingCensus {
    peer_timeout: Duration,
    /// Those that are young enough, oldest first.
    tickets: VecDeque<Ticket>,
    next_ticket_at: Moment,
    /// The moments of those that have passed, each with what the members held as it did.
    passed: VecDeque<(Moment, Frontier)>,
    present: BTreeSet<ServerId>,
    /// Until then a verdict that has lapsed is sought at every tick, since a member has just come into hearing.
    hurried_until: Moment,
    /// The latest moment of which the cut is known to have every group that was safe in any log, parked or not.
    pub logs_heard_at: Option<Moment>,
}

impl StandingCensus {
    pub fn new(tuning: &Tuning) -> Self {
        let (tickets, next_ticket_at, passed, present, hurried_until) = Default::default();
        let peer_timeout = tuning.peer_timeout;
        Self { peer_timeout, tickets, next_ticket_at, passed, present, hurried_until, logs_heard_at: None }
    }

    /// The latest moment of which the cut and every seam have every receipt, unless that is too long ago.
    pub fn tick(
        &mut self,
        census: &mut Census,
        log: &LogLink,
        floor: &Frontier,
        current: &Current,
    ) -> Result<Option<Moment>> {
        let Current { now, me, .. } = *current;
        let timeout = self.peer_timeout * log.health().timeout_scale.factor().min(TIMEOUT_SCALE_MAX);
        let age_max = ROUND_INTERVAL + timeout * ROUND_TIMEOUTS_MAX;
        self.tickets.retain(|ticket| now - ticket.taken_at <= age_max || fail_point!("census-never-lapses"));
        let members = current.topology.servers.keys().copied();
        let present = BTreeSet::from_iter(members.filter(|&it| it == me || log.is_present(it, now)));
        if !present.is_subset(&self.present) {
            self.hurried_until = now + ROUND_INTERVAL;
        }
        self.present = present;

        let has_turnout =
            |it: &&Ticket| census.turnout(**it, |_| true, current).shortfall(|_| true).is_none();
        self.logs_heard_at =
            self.logs_heard_at.max(self.tickets.iter().rfind(has_turnout).map(|it| it.taken_at));
        let whole_at = self.verdict(Whose::Anyone, census, current)?.ok();
        if self.next_ticket_at <= now || (whole_at.is_none() && now < self.hurried_until) {
            self.next_ticket_at = now + ROUND_INTERVAL;
            let mut ticket = census.ticket(now);
            ticket.awaits_sweep = false;
            self.tickets.push_back(ticket);
        }
        let Some(whole_at) = whole_at else { return Ok(None) };
        let oldest = self.tickets.front().map(|ticket| ticket.taken_at);
        self.passed.retain(|&(at, _)| oldest <= Some(at));
        if self.passed.back().is_none_or(|&(last, _)| last < whole_at) {
            self.passed.push_back((whole_at, census.found()));
        }
        let has_reached_seams = |found: &Frontier| {
            let found = Vec::from_iter(found.beyond(floor));
            current.topology.scopes.keys().all(|&scope| has_reached_seam(&found, scope, log, current))
                || fail_point!("census-ignores-lagging-seams")
        };
        Ok(self
            .passed
            .iter()
            .rfind(|(at, found)| *at <= whole_at && has_reached_seams(found))
            .map(|&(at, _)| at))
    }

    /// That moment, for some receipts. Or else what the oldest round lacks, which has had the most time.
    pub fn verdict(
        &self,
        whose: Whose,
        census: &Census,
        current: &Current,
    ) -> Result<std::result::Result<Moment, Shortfall>> {
        let counts = |member| self.present.contains(&member) || fail_point!("census-counts-the-departed");
        let mut lacking = Shortfall::Silent(vec![current.me]);
        for &ticket in self.tickets.iter().rev() {
            match shortfall(&census.turnout(ticket, counts, current), ticket, whose, current)? {
                None => return Ok(Ok(ticket.taken_at)),
                Some(shortfall) => lacking = shortfall,
            }
        }
        Ok(Err(lacking))
    }
}

/// Whether one of a seam's voters has its scope, and has said that it holds these batches.
fn has_reached_seam(batches: &[Position], scope: Scope, log: &LogLink, current: &Current) -> bool {
    let charter = current.cluster_map.charters.get(&scope);
    charter.into_iter().flat_map(|charter| &charter.voters).any(|&voter| {
        if voter == current.me {
            return current.state.hosts(scope);
        }
        log.digest_at(voter, scope).is_some()
            && batches.iter().all(|&last| log.is_held_by(voter, last, current))
    })
}
