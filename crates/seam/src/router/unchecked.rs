//! The claims that a router's cache calls sold, while the router checks that cache with the leader.
//!
//! A cache is always a little behind, and its leader may have been replaced. So such a claim waits for a check that is sent
//! after it came. The leader answers once it [knows that it still led](crate::lead_checks), behind all its updates so far.
//! If the cache has said "sold" all the while, that was true at some instant of the customer's call. One check serves all the
//! claims that wait, whatever their items, so the seam's work grows with time and not with the crowd.

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_core::Moment;
use seamline_core::rights::Refusal;

use crate::message::RequestNumber;

/// The least time between one router's checks.
pub(super) const CHECK_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct Unchecked {
    /// By item. Claims and checks are numbered in one series, so a check serves the claims with lower numbers.
    items: BTreeMap<String, BTreeMap<RequestNumber, Refusal>>,
    /// Whether a claim has come since the last check was sent.
    needs_check: bool,
    next_check_at: Moment,
}

impl Unchecked {
    pub fn has(&self, item: &str) -> bool {
        self.items.contains_key(item)
    }

    pub fn of_item(&self, item: &str) -> Vec<RequestNumber> {
        self.items.get(item).into_iter().flat_map(BTreeMap::keys).copied().collect()
    }

    pub fn add(&mut self, item: &str, number: RequestNumber, refusal: Refusal) {
        self.items.entry(item.to_owned()).or_default().insert(number, refusal);
        self.ask_for_check();
    }

    pub fn ask_for_check(&mut self) {
        self.needs_check = true;
    }

    pub fn remove(&mut self, item: &str, number: RequestNumber) {
        if let Some(claims) = self.items.get_mut(item) {
            claims.remove(&number);
            if claims.is_empty() {
                self.items.remove(item);
            }
        }
    }

    pub fn due_at(&self) -> Option<Moment> {
        self.needs_check.then_some(self.next_check_at)
    }

    /// Whether a check is to be sent now.
    pub fn take_check(&mut self, now: Moment) -> bool {
        let is_due = self.due_at().is_some_and(|at| at <= now);
        if is_due {
            self.needs_check = false;
            self.next_check_at = now + CHECK_INTERVAL;
        }
        is_due
    }

    /// The claims that a check serves, each with its refusal.
    pub fn served_by(&self, check: RequestNumber) -> Vec<(RequestNumber, Refusal)> {
        let claims = self.items.values().flat_map(|claims| claims.range(..check));
        claims.map(|(&number, &refusal)| (number, refusal)).collect()
    }
}
