//! What a seam's last voters have decided, and no cut within reach includes. A force must not start without it.
//!
//! A leader may commit a decision, write it to its own lane, and die. The decision is then on another server only in a
//! Raft log, and it spreads when that leader boots again. So the server that forces first reads the log of every voter that is
//! present, and emits the decisions of the most recent under their own dots. The second copy is skipped like any other.
//!
//! It must not emit an entry that lost its place to another, or one dot would name two groups. The voters that answer first
//! [promise](super::Promise) to put nothing in the place of any. But a disk that was put back to an old copy may already have
//! helped to. So it takes only the entries that some voter knows to be [shared](Memory::shared) with another: with three
//! voters, those two were a majority. A leader emits no other, so no lane has what is left out.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use seamline_cluster::{Charter, Current, Epoch};
use seamline_core::{Moment, Position, Scope, ServerId, fail_point};
use seamline_store::Frontier;
use seamline_store::disk::Result;
use serde::{Deserialize, Serialize};

use super::causes::origin;
use super::message::Body;
use super::orphans::Orphans;
use super::raft::{Entry, Memory};
use super::voter::emit;
use super::{Post, Promise};

/// The wait before a voter is asked again. It doubles, since a long log may only be slow to come.
const ASK_INTERVAL_MIN: Duration = Duration::from_millis(200);
const ASK_INTERVAL_MAX: Duration = Duration::from_secs(4);
/// By then every server that is present has said which batches it holds.
const NEWS_TIME: Duration = Duration::from_secs(5);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Question {
    pub promise: Promise,
    /// Names one gathering, so that it takes no answer to an earlier one.
    pub number: u64,
}

/// What a voter remembers of the epoch. Or, if it has made no promise, the later epoch that it is promised to already.
pub(super) type Testament = std::result::Result<Option<Memory>, Epoch>;

/// The batches that the servers which are present hold.
pub struct Reach<'a> {
    pub includes: &'a dyn Fn(Position) -> bool,
    pub frontier: &'a dyn Fn() -> Frontier,
    /// Whether the cut has every group of a lane as far as a position. It may still lack empty batches.
    pub is_merged: &'a dyn Fn(Position) -> bool,
}

/// How far a force has come with the last voters.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Gathering {
    UnderWay,
    /// A voter has promised itself to this epoch, which is later than the one that was asked for.
    Outbid(Epoch),
    /// All that are present have promised themselves to this epoch, and the cut has every decision that can be kept.
    Done(Epoch),
}

pub(super) struct Legacy {
    question: Question,
    memories: BTreeMap<ServerId, Option<Memory>>,
    outbid_by: Option<Epoch>,
    ask_at: Moment,
    ask_interval: Duration,
    /// The last decision that it has handed to this server's lane.
    emitted: u64,
    /// Since when it has waited for decisions that the voters have dropped from their logs, or for the causes of others.
    behind_since: Option<Moment>,
    /// What was in reach some time after that.
    awaited: Option<Frontier>,
}

impl Legacy {
    pub fn new(question: Question) -> Self {
        let (memories, outbid_by, ask_at, emitted, behind_since, awaited) = Default::default();
        Self {
            question,
            memories,
            outbid_by,
            ask_at,
            ask_interval: ASK_INTERVAL_MIN,
            emitted,
            behind_since,
            awaited,
        }
    }

    pub fn hear(&mut self, voter: ServerId, question: Question, answer: Testament) {
        match answer {
            _ if question != self.question => {}
            Ok(memory) => drop(self.memories.insert(voter, memory)),
            Err(later) => self.outbid_by = self.outbid_by.max(Some(later)),
        }
    }

    /// Whether the decisions or causes that the cut lacks may yet come. Some cut had them, but may be lost.
    fn may_catch_up(&mut self, reach: &Reach, post: &mut Post, current: &Current) -> bool {
        if current.now - *self.behind_since.get_or_insert(current.now) < NEWS_TIME {
            return true;
        }
        let mut awaited = self.awaited.get_or_insert_with(reach.frontier).positions();
        awaited.any(|batch| (reach.includes)(batch) && !post.outbox.await_position(batch, current.state))
    }

    /// Asks and emits what is due. A decision that took a return which is out of reach must be left out.
    pub fn poll(
        &mut self,
        (scope, charter): (Scope, &Charter),
        reads_logs: bool,
        is_present: impl Fn(ServerId) -> bool,
        reach: &Reach,
        post: &mut Post,
        current: &Current,
    ) -> Result<Gathering> {
        if let Some(later) = self.outbid_by {
            return Ok(Gathering::Outbid(later));
        }
        // The hosts would be the voters of a rival force.
        let asked = charter.voters.iter().chain(current.topology.voters(scope)).copied();
        let awaited: BTreeSet<_> =
            asked.filter(|&it| is_present(it) && !self.memories.contains_key(&it)).collect();
        if !awaited.is_empty() {
            if self.ask_at <= current.now {
                self.ask_at = current.now + self.ask_interval;
                self.ask_interval = ASK_INTERVAL_MAX.min(2 * self.ask_interval);
                awaited.into_iter().for_each(|voter| post.send(voter, scope, Body::AskLog(self.question)));
            }
            return Ok(Gathering::UnderWay);
        }
        let done = Gathering::Done(self.question.promise.next);
        if !reads_logs || fail_point!("force-forgets-the-logs") {
            return Ok(done);
        }
        let mark = current.state.mark(scope, charter.writer)?;
        let memories: Vec<_> = self.memories.values().flatten().collect();
        let entries = decided(&memories, charter.voters.len());
        self.emitted = emit(entries.iter().copied(), self.emitted.max(mark), post, current)?;
        let next = entries.into_iter().filter_map(origin).find(|&(sequence, _)| sequence == self.emitted + 1);
        let is_behind = next.is_some() || memories.iter().any(|it| it.log.base.sequence > self.emitted);
        let can_go_on = next.is_some_and(|(_, made_at)| (reach.includes)(made_at))
            || (is_behind
                && self.may_catch_up(reach, post, current)
                && !fail_point!("force-outruns-its-cut"));
        if mark < self.emitted || can_go_on {
            return Ok(Gathering::UnderWay);
        }
        let memories: Vec<_> = self.memories.values().flatten().collect();
        let entries = decided(&memories, charter.voters.len()).into_iter();
        let orphans = Orphans::find((scope, charter.writer), entries, &post.orphaned)?;
        self.emitted = orphans.emit(self.emitted, post, current.state)?;
        Ok(if mark >= self.emitted { done } else { Gathering::UnderWay })
    }
}

/// The entries of the most recent log that may have been committed, and that nothing else can have replaced. Before them
/// come the decisions which that log has dropped, and another still has.
pub(super) fn decided<'a>(memories: &[&'a Memory], voters: usize) -> Vec<&'a Entry> {
    let Some(log) = memories.iter().map(|memory| &memory.log).max_by_key(|log| log.recency()) else {
        return Vec::new();
    };
    let dropped = memories.iter().flat_map(|memory| memory.log.within(log.base));
    let dropped = BTreeMap::from_iter(dropped.filter_map(|entry| Some((entry.decision()?.0, entry))));
    // With fewer voters, nothing is decided without each of them.
    if voters < 3 || fail_point!("force-keeps-a-failed-proposal") {
        return dropped.into_values().chain(&log.entries).collect();
    }
    let shared = memories.iter().map(|memory| memory.shared.min(log.common_index(&memory.log)));
    dropped.into_values().chain(log.through(shared.max().unwrap_or(0))).collect()
}

#[cfg(test)]
mod tests {
    use seamline_core::Bytes;

    use super::*;

    /// A memory with entries of these terms, of which so many are shared.
    fn memory(terms: &[u64], shared: u64) -> Memory {
        let mut memory = Memory { shared, ..Memory::default() };
        memory.log.entries.extend(terms.iter().map(|&term| Entry { term, data: Bytes::new() }));
        memory
    }

    /// The terms of the entries that are kept, if these are the memories in the answers of three voters.
    fn kept(memories: &[&Memory]) -> Vec<u64> {
        decided(memories, 3).iter().map(|entry| entry.term).collect()
    }

    #[test]
    fn what_a_voter_has_from_another_is_kept_whatever_became_of_the_rest() {
        let follower = memory(&[1, 1], 2);
        assert_eq!(kept(&[&follower, &memory(&[], 0)]), [1, 1]);
        assert_eq!(kept(&[&follower, &memory(&[1, 1, 1], 0)]), [1, 1]);
        assert_eq!(kept(&[&follower]), [1, 1]);
    }

    #[test]
    fn what_the_most_recent_log_has_dropped_is_taken_from_another() {
        let mut slow = memory(&[1, 2], 0);
        for (entry, sequence) in slow.log.entries.iter_mut().zip(1_u64..) {
            entry.data = seamline_core::codec::encode(&sequence).into();
        }
        for (terms, expected) in [([1, 2, 2], &[1, 2][..]), ([1, 3, 3], &[])] {
            let mut recent = memory(&terms, 3);
            recent.log.compact(3, 0);
            assert_eq!(kept(&[&recent, &slow]), expected);
        }
    }

    #[test]
    fn what_only_its_author_has_is_kept_only_if_it_has_noted_the_commit() {
        let (author, follower) = (memory(&[1, 1], 1), memory(&[1], 1));
        assert_eq!(kept(&[&memory(&[1, 1], 2), &follower]), [1, 1], "the silent voter acknowledged it");
        assert_eq!(kept(&[&author, &follower]), [1], "the follower's disk may be an old one");
        assert_eq!(kept(&[&author, &follower, &follower]), [1]);
        assert_eq!(kept(&[&author, &memory(&[1, 2], 2)]), [1, 2]);
        assert_eq!(kept(&[&memory(&[1, 3], 1), &memory(&[1, 2], 2)]), [1], "the shared entry is another");
        assert!(kept(&[&memory(&[1, 1], 0)]).is_empty());
    }
}
