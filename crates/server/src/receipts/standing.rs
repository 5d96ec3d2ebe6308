//! The census that a server keeps going, so that no customer waits for one before hearing "sold out".
//!
//! Its verdict is of a moment that has passed. So it counts only the members that are still present, and lapses once it is old.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use seamline_cluster::{Current, Tuning};
use seamline_core::receipts::{Shortfall, Whose};
use seamline_core::{Moment, ServerId, fail_point};
use seamline_log::LogLink;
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
    present: BTreeSet<ServerId>,
    /// Until then a verdict that has lapsed is sought at every tick, since a member has just come into hearing.
    hurried_until: Moment,
    /// The latest moment of which the cut is known to have every group that was safe in any log, parked or not.
    pub logs_heard_at: Option<Moment>,
}

impl StandingCensus {
    pub fn new(tuning: &Tuning) -> Self {
        let (tickets, next_ticket_at, present, hurried_until) = Default::default();
        let peer_timeout = tuning.peer_timeout;
        Self { peer_timeout, tickets, next_ticket_at, present, hurried_until, logs_heard_at: None }
    }

    /// The latest moment of which the cut has every receipt, unless that is too long ago.
    pub fn tick(&mut self, census: &mut Census, log: &LogLink, current: &Current) -> Result<Option<Moment>> {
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
            self.tickets.push_back(census.ticket(now));
        }
        Ok(whole_at)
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
