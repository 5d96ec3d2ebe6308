//! The calls that have a turn, and which of them may start.
//!
//! A call that cannot start waits for one earlier call. When that has started or left, it *looks* again. Calls look strictly
//! in order, so a later one never slips in between two earlier ones that were waiting for the same.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::task::Waker;
use std::time::Duration;

use seamline_device::Need;
use seamline_platform::timer::Instant;

use super::Subject;

/// A call's place among all that were made.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct CallNumber(u64);

#[derive(Default)]
pub(super) struct Queue {
    calls: BTreeMap<CallNumber, Call>,
    last: CallNumber,
    /// Those that have yet to look, or to end their first poll.
    looking: BTreeSet<CallNumber>,
    /// Those that are asking a server, and since when there have been any.
    asking: BTreeSet<CallNumber>,
    asking_since: Option<Instant>,
    /// For how long there were any before that.
    time_asked_before: Duration,
}

struct Call {
    subject: Subject,
    has_started: bool,
    /// Whether its turn is over, although it has yet to act.
    is_late: bool,
    waker: Option<Waker>,
    /// The later calls that wait for this one.
    followers: Vec<CallNumber>,
}

impl Queue {
    pub fn is_empty(&self) -> bool {
        self.calls.is_empty()
    }

    /// A clock that runs while any call is asking a server in its turn.
    pub fn time_asked(&self, now: Instant) -> Duration {
        self.time_asked_before + self.asking_since.map_or(Duration::ZERO, |since| now - since)
    }

    pub fn join(&mut self, subject: Subject) -> CallNumber {
        self.last.0 += 1;
        self.calls.insert(
            self.last,
            Call { subject, has_started: false, is_late: false, waker: None, followers: Vec::new() },
        );
        self.looking.insert(self.last);
        self.last
    }

    /// Whether a call may be polled. [`Self::keep_turn`] or [`Self::leave`] must then follow. Otherwise it will be woken.
    pub fn may_run(
        &mut self,
        number: CallNumber,
        waker: &Waker,
        unreserved_units: impl Fn(&Need) -> u64,
    ) -> bool {
        if self.call(number).has_started {
            return true;
        }
        if self.looking.first() == Some(&number) {
            let Some(earlier) = self.call_to_follow(number, unreserved_units) else { return true };
            self.call(earlier).followers.push(number);
            // That one may be waiting for a query, which it now passes.
            let is_hurried = self.call(number).subject.is_urgent() && self.call(earlier).subject.hurry();
            self.end_look(number, Vec::from_iter(is_hurried.then_some(earlier)));
        }
        self.call(number).waker = Some(waker.clone());
        false
    }

    /// Notes that a call has been polled, and has yet to act.
    pub fn keep_turn(&mut self, number: CallNumber, is_asking: bool, now: Instant) {
        self.set_asking(number, is_asking, now);
        let call = self.call(number);
        if !mem::replace(&mut call.has_started, true) {
            // Some had to wait only for its start.
            let followers = mem::take(&mut call.followers);
            self.end_look(number, followers);
        }
    }

    /// Ends the turn of a call that is still asking a server, for all but those that [wait for it](Subject::waits_for_late).
    pub fn let_pass(&mut self, number: CallNumber, now: Instant) {
        self.set_asking(number, false, now);
        let call = self.call(number);
        call.has_started = true;
        if !mem::replace(&mut call.is_late, true) {
            let followers = mem::take(&mut call.followers);
            self.end_look(number, followers);
        }
    }

    pub fn leave(&mut self, number: CallNumber, now: Instant) {
        self.set_asking(number, false, now);
        let followers = self.calls.remove(&number).map(|call| call.followers);
        self.end_look(number, followers.unwrap_or_default());
    }

    fn call(&mut self, number: CallNumber) -> &mut Call {
        self.calls.get_mut(&number).expect("a call is here until it leaves")
    }

    /// The latest that it can find, so that the calls of a long chain wait for one each.
    fn call_to_follow(
        &self,
        number: CallNumber,
        unreserved_units: impl Fn(&Need) -> u64,
    ) -> Option<CallNumber> {
        let (subject, earlier) = (&self.calls[&number].subject, self.calls.range(..number).rev());
        let earlier = earlier.filter(|(_, call)| !call.is_late || subject.waits_for_late(&call.subject));
        let followed = earlier.clone().find(|(_, call)| subject.follows(&call.subject, call.has_started));
        followed.map(|(number, _)| *number).or_else(|| {
            subject.rival_among(earlier.map(|(number, call)| (*number, &call.subject)), unreserved_units)
        })
    }

    /// Has some calls look again, and wakes the first of all that must.
    fn end_look(&mut self, number: CallNumber, followers: Vec<CallNumber>) {
        self.looking.remove(&number);
        // One may have been cancelled, or have been hurried past this call.
        let is_waiting =
            |follower: &CallNumber| self.calls.get(follower).is_some_and(|call| !call.has_started);
        self.looking.extend(followers.into_iter().filter(is_waiting));
        if let Some(&first) = self.looking.first()
            && let Some(waker) = self.call(first).waker.take()
        {
            waker.wake();
        }
    }

    fn set_asking(&mut self, number: CallNumber, is_asking: bool, now: Instant) {
        if is_asking {
            self.asking.insert(number);
        } else {
            self.asking.remove(&number);
        }
        self.time_asked_before = self.time_asked(now);
        self.asking_since = (!self.asking.is_empty()).then_some(now);
    }
}
