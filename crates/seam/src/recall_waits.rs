//! The requests that wait at a leader for recalled units to come back.
//!
//! A customer waits for one round trip to a holder that answers promptly, counted from the recall. So a slow or silent
//! holder delays only those who asked in that moment, and by no more than a prompt one would. A pending sale waits no
//! longer, since its other lines are kept from customers meanwhile: it is told to try again while the recall lasts.
//! Holds and withdrawals wait for the whole recall. The end of a wait frees nothing.
//!
//! Sites are servers, and each replies to a gathering without waiting for any device. So a customer who asks as it
//! begins sees that round trip out, however far or busy they are, and the recall lasts while that customer can wait:
//! a large order is not refused while the sites have plenty.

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

#[derive(Default)]
pub(super) struct RecallWaits {
    customer_wait: Duration,
    timeout: Duration,
    items: BTreeMap<String, RecallWait>,
    waiting: usize,
}

#[derive(Default)]
struct RecallWait {
    recalled_at: Moment,
    /// Oldest first.
    requests: Vec<Asked>,
    /// When the first of them may wait no longer.
    due_at: Option<Moment>,
    /// Until when the last of those customers may wait who need only the sites' replies.
    awaited_until: Moment,
}

impl RecallWaits {
    pub fn new(tuning: &Tuning) -> Self {
        Self { customer_wait: tuning.recall_wait, timeout: tuning.recall_timeout, ..Self::default() }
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

    /// Until when a customer may wait. `is_for_sites` says that what the sites have yet to give back could be enough.
    /// The recall is then kept going for that long.
    pub fn customer_waits_until(&mut self, item: &str, asked: &Asked, is_for_sites: bool) -> Moment {
        let (wait, taken_up_at) = (self.items.get_mut(item), asked.taken_up_at);
        let recalled_at = wait.as_ref().map_or(taken_up_at, |wait| wait.recalled_at.min(taken_up_at));
        let until = recalled_at + self.customer_wait;
        if !is_for_sites || taken_up_at > until {
            return until;
        }
        if !asked.is_live() || fail_point!("gathering-ends-before-its-customer") {
            return self.work_waits_until(taken_up_at);
        }
        let until =
            taken_up_at + (asked.deadline - taken_up_at).saturating_sub(ANSWER_TIME).max(self.timeout);
        if let Some(wait) = wait {
            wait.awaited_until = wait.awaited_until.max(until.min(asked.deadline));
        }
        until
    }

    /// Until when a hold or a withdrawal may wait.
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
