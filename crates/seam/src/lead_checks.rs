//! Answers that are true only if their leader had not been replaced when it gave them, such as "sold out".
//!
//! Each waits for a *check*: the leader asks the other voters whether they have moved on to a later term. If a majority
//! had not, when asked after the answer was drafted, then no successor had been elected by then. This is Raft's read
//! index. It writes to no disk, and one check serves every answer that was drafted before it began.

use std::collections::{BTreeMap, VecDeque};

use seamline_cluster::TICK_INTERVAL;
use seamline_core::{Moment, ServerId};

use super::message::Answer;
use super::queue::Sender;

#[derive(Default)]
pub(super) struct LeadChecks {
    /// The last check that was begun, and when.
    begun: u64,
    begun_at: Moment,
    /// The last check that each other voter has agreed to.
    agreed: BTreeMap<ServerId, u64>,
    /// The last that a majority has.
    passed: u64,
    waiting: VecDeque<Waiting>,
}

struct Waiting {
    check: u64,
    /// A decision that the answer rests on, and that must be committed too.
    sequence: u64,
    deadline: Moment,
    sender: Sender,
    answer: Answer,
}

impl LeadChecks {
    /// A voter can lead in several `spell`s of one term. A reply from an earlier one must pass no check of this one.
    pub fn new(spell: u32) -> Self {
        Self { begun: u64::from(spell) << 40, ..Self::default() }
    }

    /// Keeps an answer until the next check has passed, and the decision `sequence` is committed.
    pub fn push(&mut self, sequence: u64, deadline: Moment, sender: Sender, answer: Answer) {
        self.waiting.push_back(Waiting { check: self.begun + 1, sequence, deadline, sender, answer });
    }

    /// Begins a check if one is due, and returns its number. One that has had no reply for a tick may have been lost.
    pub fn begin(&mut self, now: Moment) -> Option<u64> {
        let needed = self.waiting.back()?.check;
        let is_due = needed > self.begun || (needed > self.passed && now - self.begun_at >= TICK_INTERVAL);
        is_due.then(|| {
            self.begun += 1;
            self.begun_at = now;
            self.begun
        })
    }

    /// Notes that one of the seam's `voters`, which may be the leader, knew of no later term when it was asked.
    pub fn agree(&mut self, voter: ServerId, check: u64, voters: usize) {
        let last = self.agreed.entry(voter).or_default();
        *last = check.max(*last);
        let mut latest_first = Vec::from_iter(self.agreed.values().copied());
        latest_first.sort_unstable_by(|one, other| other.cmp(one));
        self.passed = latest_first.get(voters / 2).copied().unwrap_or(0);
    }

    /// The oldest answer, if it may be sent now that the decisions up to `mark` are committed. None in its place if its
    /// time is up first.
    pub fn pop(&mut self, now: Moment, mark: u64) -> Option<(Sender, Option<Answer>)> {
        let first = self.waiting.front()?;
        let is_true = first.check <= self.passed && first.sequence <= mark;
        if !is_true && now < first.deadline {
            return None;
        }
        self.waiting.pop_front().map(|first| (first.sender, is_true.then_some(first.answer)))
    }
}
