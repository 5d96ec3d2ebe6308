//! The requests that wait at a leader for recalled units to come back.
//!
//! A customer waits for one round trip to a holder that answers promptly, counted from the recall. So a slow or silent
//! holder delays only those who asked in that moment, and by no more than a prompt one would. A pending sale waits no
//! longer, since its other lines are kept from customers meanwhile: it is told to try again while the recall lasts.
//! Withdrawals wait for the whole recall. The end of a wait frees nothing.
//!
//! Sites are servers, and each replies to a call without waiting for any device. So a customer or a hold that their replies
//! could serve waits for them for as long as it has time, and the recall lasts that long: a large order is not refused while
//! the sites have plenty. Two bounds keep a dead site from holding up a crowd. Nobody begins to wait for a site that is
//! [dark](super::reach::dark) or has kept others waiting for [`SITE_PATIENCE`], and no more claims wait than there could be units for.

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_cluster::Tuning;
use seamline_core::{Moment, fail_point};
use seamline_escrow::Draft;

use super::queue::Asked;

/// How many requests may wait.
const WAITING_MAX: usize = 10_000;
/// What is left of a customer's time for a refusal to reach the till.
const ANSWER_TIME: Duration = Duration::from_millis(500);
/// A site that has left a call unanswered for so long is out of reach.
const SITE_PATIENCE: Duration = Duration::from_secs(3);
/// Past so many, the oldest call is forgotten, and may be waited for once more.
const CALLS_MAX: usize = 16_384;

#[derive(Default)]
pub(super) struct RecallWaits {
    customer_wait: Duration,
    timeout: Duration,
    items: BTreeMap<String, RecallWait>,
    waiting: usize,
    /// For each decision that has called on sites, since when claims have waited for their replies.
    awaited_calls: BTreeMap<u64, Moment>,
    /// The last decision of an earlier leader. Its calls have been unanswered through an election, so they get half the patience.
    inherited_through: u64,
}

#[derive(Default)]
struct RecallWait {
    recalled_at: Moment,
    /// Oldest first.
    requests: Vec<Asked>,
    /// When the first of them may wait no longer.
    due_at: Option<Moment>,
    /// Until when the last of those claims may wait that need only the sites' replies.
    awaited_until: Moment,
}

impl RecallWaits {
    pub fn new(tuning: &Tuning, inherited_through: u64) -> Self {
        Self {
            customer_wait: tuning.recall_wait,
            timeout: tuning.recall_timeout,
            inherited_through,
            ..Self::default()
        }
    }

    pub fn is_anyone_waiting(&self) -> bool {
        self.waiting > 0
    }

    pub fn due_at(&self) -> Option<Moment> {
        self.items.values().map(|wait| wait.due_at(self.timeout)).min()
    }

    /// Whether a customer may still wait for an item's last recall.
    pub fn is_recent(&self, now: Moment, item: &str) -> bool {
        self.items.get(item).is_some_and(|wait| now - wait.recalled_at < self.customer_wait)
    }

    /// Notes that something of an item has just been recalled.
    pub fn note_recall(&mut self, now: Moment, item: &str) {
        self.wait_for(now, item).recalled_at = now;
    }

    /// Notes that a recall is under way. If it is an earlier leader's, its end is now this one's business.
    pub fn adopt_recall(&mut self, now: Moment, item: &str) {
        self.wait_for(now, item);
    }

    /// Until when a claim may wait for the holders of an item's recalled rights.
    pub fn customer_waits_until(&self, item: &str, taken_up_at: Moment) -> Moment {
        self.items.get(item).map_or(taken_up_at, |wait| wait.recalled_at.min(taken_up_at))
            + self.customer_wait
    }

    /// The most units that sites' replies could bring to a claim that is taken up at `at`. None if it is to wait for no site.
    pub fn awaited_units(&self, at: Moment, item: &str, draft: &mut Draft<'_>) -> Option<u64> {
        let patience = |call| if call <= self.inherited_through { SITE_PATIENCE / 2 } else { SITE_PATIENCE };
        let is_in_reach =
            |call| self.awaited_calls.get(&call).is_none_or(|&since| at - since < patience(call));
        let calls = draft.unanswered_calls(item).into_iter().filter(|&(call, _)| is_in_reach(call));
        let units = calls.map(|(_, units)| units).reduce(u64::saturating_add)?;
        let waiting = self.items.get(item).map_or(0, |wait| wait.requests.len() as u64);
        (waiting <= units.saturating_add(draft.item(item)?.free.len())).then_some(units)
    }

    /// Until when a claim may wait for the sites' replies. The recall is kept going for that long.
    pub fn waits_for_sites_until(
        &mut self,
        now: Moment,
        item: &str,
        asked: &Asked,
        draft: &mut Draft<'_>,
    ) -> Moment {
        for (call, _) in draft.unanswered_calls(item) {
            self.awaited_calls.entry(call).or_insert(now);
        }
        while self.awaited_calls.len() > CALLS_MAX {
            self.awaited_calls.pop_first();
        }
        let taken_up_at = asked.taken_up_at;
        if fail_point!("gathering-ends-before-its-customer") {
            return self.work_waits_until(taken_up_at);
        }
        let until =
            taken_up_at + (asked.deadline - taken_up_at).saturating_sub(ANSWER_TIME).max(self.timeout);
        if let Some(wait) = self.items.get_mut(item) {
            wait.awaited_until = wait.awaited_until.max(until.min(asked.deadline));
        }
        until
    }

    /// Until when work that has no customer may wait.
    pub fn work_waits_until(&self, taken_up_at: Moment) -> Moment {
        taken_up_at + self.timeout
    }

    pub fn has_room(&self) -> bool {
        self.waiting < WAITING_MAX
    }

    /// Keeps a request until its item changes, or its time is up.
    pub fn push(&mut self, now: Moment, item: &str, asked: Asked, until: Moment) {
        let until = until.min(asked.deadline);
        let wait = self.wait_for(now, item);
        wait.due_at = Some(wait.due_at.map_or(until, |at| at.min(until)));
        wait.requests.push(asked);
        self.waiting += 1;
    }

    /// Ends the recalls that have timed out, and returns the requests to try again.
    pub fn take_due(&mut self, now: Moment, draft: &mut Draft<'_>) -> Vec<Asked> {
        let mut due = Vec::new();
        self.items.retain(|item, wait| {
            if now < wait.due_at(self.timeout) && !draft.changes_item(item) {
                return true;
            }
            due.append(&mut wait.requests);
            wait.due_at = None;
            if now >= wait.ends_at(self.timeout) {
                draft.end_recall(item);
            }
            // Those who still have to wait will say so again.
            wait.awaited_until = Moment::default();
            draft.item(item).is_some_and(|item| item.recalling)
        });
        self.waiting -= due.len();
        due
    }

    fn wait_for(&mut self, now: Moment, item: &str) -> &mut RecallWait {
        let begin = || RecallWait { recalled_at: now, ..RecallWait::default() };
        self.items.entry(item.to_owned()).or_insert_with(begin)
    }
}

impl RecallWait {
    fn ends_at(&self, timeout: Duration) -> Moment {
        (self.recalled_at + timeout).max(self.awaited_until)
    }

    fn due_at(&self, timeout: Duration) -> Moment {
        let ends_at = self.ends_at(timeout);
        self.due_at.map_or(ends_at, |at| at.min(ends_at))
    }
}
