//! Telling whether an item that is being [resold](super::resales) has a *rush*: a crowd that would wait for it to sell through.
//!
//! In a rush, customers hear "none now" at once. Some unit is unsold, so that is true, but only "sold out" makes a client stop asking. So those
//! who ask again for want of it must not keep the rush going:
//!
//! - A connection that asks again counts as one customer, so a few retry loops are no crowd.
//! - Many such loops look just like a crowd. So a small share of any crowd waits for the check, and each loop ends in time.
//! - A till that stocks up on the item needs "sold out" to sell something else instead. So a top-up ends the rush.

use std::collections::VecDeque;
use std::time::Duration;

use seamline_cluster::SessionId;
use seamline_core::Moment;

/// So many customers within so many turns are a crowd.
const CUSTOMERS_MIN: usize = 16;
const TURNS_MAX: u32 = 10;
/// Few enough to leave a crowd's 99th percentile alone.
const CHECKED_ONE_IN: u32 = 256;

#[derive(Default)]
pub(super) struct Rush {
    /// The latest customers to be refused, oldest first.
    refused: VecDeque<(SessionId, Moment)>,
    /// How many have asked since the rush began. None if there is no rush.
    asked: Option<u32>,
}

impl Rush {
    pub fn note_refusal(&mut self, now: Moment, turn: Duration, session: SessionId) {
        self.end_unless_crowded(now, turn);
        // A gateway's customers share a connection. Those who are refused together cannot be each other's retries.
        let earlier_try = self.refused.iter().rposition(|&(other, at)| other == session && at < now);
        if let Some(place) = earlier_try.or((self.refused.len() == CUSTOMERS_MIN).then_some(0)) {
            self.refused.remove(place);
        }
        self.refused.push_back((session, now));
    }

    /// Notes that a sell-through has kept a customer waiting. The rush lasts for as long as there is a crowd.
    pub fn begin(&mut self) {
        self.asked.get_or_insert(0);
    }

    /// Whether a customer who asks now is to hear "none now" at once.
    pub fn spares_check(&mut self, now: Moment, turn: Duration) -> bool {
        self.end_unless_crowded(now, turn);
        let Some(asked) = &mut self.asked else { return false };
        *asked = (*asked + 1) % CHECKED_ONE_IN;
        *asked > 0
    }

    /// A thin crowd has long gaps. So it has gone only once nobody has come for as long as its latest customers took together.
    fn end_unless_crowded(&mut self, now: Moment, turn: Duration) {
        let is_crowded = self.refused.get(CUSTOMERS_MIN - 1).is_some_and(|&(_, last_at)| {
            let first_at = self.refused[0].1;
            now - first_at <= turn * TURNS_MAX && now - last_at <= turn.max(last_at - first_at)
        });
        self.asked.take_if(|_| !is_crowded);
    }
}
