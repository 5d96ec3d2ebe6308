//! What a seam's last voters have decided, and no cut within reach includes. A force must not start without it.
//!
//! A leader may commit a decision, write it to its own lane, and die. The decision is then on another server only in a
//! Raft log, and it spreads when that leader boots again. So the server that forces first reads the log of every voter that is
//! present, and emits the decisions of the most recent under their own dots. The second copy is skipped like any other.
//!
//! It must not emit an entry that lost its place to another, or one dot would name two groups. So it takes:
//!
//! - Every entry up to the last that a voter has from *another* voter. With three voters, those two were a majority.
//! - The rest too, which only their author has, if the silent voters may have acknowledged them and are too few to have
//!   committed anything else unknown to the others. A disk that was put back to an old copy defeats that count, so an author
//!   that has run ever since does not offer what it never saw committed.

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_cluster::{Charter, Current, Epoch};
use seamline_core::{Moment, Position, Scope, ServerId, codec};
use seamline_store::disk::Result;

use super::Post;
use super::message::Body;
use super::raft::{Entry, Memory};
use super::voter::emit;

/// The wait before a voter is asked again. It doubles, since a long log may only be slow to come.
const ASK_INTERVAL_MIN: Duration = Duration::from_millis(200);
const ASK_INTERVAL_MAX: Duration = Duration::from_secs(4);

pub(super) struct Legacy {
    /// Names this gathering, so that it takes no answer to an earlier one.
    question: (Epoch, u64),
    /// What each voter that has answered remembers of the epoch.
    memories: BTreeMap<ServerId, Option<Memory>>,
    ask_at: Moment,
    ask_interval: Duration,
    /// The last decision that it has handed to this server's lane.
    emitted: u64,
}

impl Legacy {
    pub fn new(question: (Epoch, u64)) -> Self {
        let (memories, ask_at) = Default::default();
        Self { question, memories, ask_at, ask_interval: ASK_INTERVAL_MIN, emitted: 0 }
    }

    pub fn hear(&mut self, voter: ServerId, question: (Epoch, u64), memory: Option<Memory>) {
        if question == self.question {
            self.memories.insert(voter, memory);
        }
    }

    /// Asks and emits what is due. Returns whether the cut now includes every decision that can be kept.
    ///
    /// `is_in_reach` says whether any server that is present has a batch. A decision whose causes none has must be left out.
    pub fn poll(
        &mut self,
        (scope, charter): (Scope, &Charter),
        is_present: impl Fn(ServerId) -> bool,
        is_in_reach: impl Fn(Position) -> bool,
        post: &mut Post,
        current: &Current,
    ) -> Result<bool> {
        let is_awaited = |voter: &&ServerId| is_present(**voter) && !self.memories.contains_key(voter);
        let awaited: Vec<_> = charter.voters.iter().filter(is_awaited).collect();
        if !awaited.is_empty() {
            if self.ask_at <= current.now {
                self.ask_at = current.now + self.ask_interval;
                self.ask_interval = ASK_INTERVAL_MAX.min(2 * self.ask_interval);
                awaited.into_iter().for_each(|&voter| post.send(voter, scope, Body::AskLog(self.question)));
            }
            return Ok(false);
        }
        let mark = current.state.mark(scope, charter.writer)?;
        let entries = decided(&self.memories, charter.voters.len());
        self.emitted = emit(entries.iter().copied(), self.emitted.max(mark), post, current)?;
        let mut rest = entries.into_iter().filter_map(origin);
        let can_go_on = rest.any(|(sequence, made_at)| sequence == self.emitted + 1 && is_in_reach(made_at));
        Ok(mark >= self.emitted && !can_go_on)
    }
}

/// A decision's sequence number, and the cut that it was made at, which is in its author's lane.
fn origin(entry: &Entry) -> Option<(u64, Position)> {
    let (sequence, decision) = entry.decision()?;
    Some((sequence, codec::decode_front::<Position>(decision).ok()?.0))
}

/// The entries of the most recent log that may have been committed, and that nothing else can have replaced.
fn decided(memories: &BTreeMap<ServerId, Option<Memory>>, voters: usize) -> Vec<&Entry> {
    let remembered = || memories.iter().filter_map(|(&voter, memory)| Some((voter, memory.as_ref()?)));
    let Some(log) = remembered().map(|(_, memory)| &memory.log).max_by_key(|log| log.recency()) else {
        return Vec::new();
    };
    // A damaged memory that knows of a later term may have lost that term's entries.
    let is_complete =
        |memory: &Memory| memory.term > 0 && (!memory.is_damaged || memory.term == log.recency().0);
    let complete = remembered().filter(|(_, memory)| is_complete(memory)).count();
    if memories.len() < voters && 2 * complete >= voters {
        return log.entries.iter().collect();
    }
    let is_on_two = |entry: &Entry| {
        origin(entry).is_some_and(|(_, made_at)| {
            remembered()
                .any(|(voter, memory)| voter != made_at.lane.server && memory.log.entries.contains(entry))
        })
    };
    let count = log.entries.iter().rposition(is_on_two).filter(|_| voters <= 3).map_or(0, |last| last + 1);
    log.entries.iter().take(count).collect()
}

#[cfg(test)]
mod tests {
    use seamline_core::LaneId;

    use super::*;

    /// A memory of a term, with decisions from 1 on, each given by its term and its author.
    fn memory(term: u64, decisions: &[(u64, u16)]) -> Option<Memory> {
        let mut memory = Memory { term, ..Memory::default() };
        for (sequence, &(term, author)) in (1_u64..).zip(decisions) {
            let made_at = Position { lane: LaneId { server: ServerId(author), nonce: 1 }, number: 1 };
            memory.log.entries.push_back(Entry { term, data: codec::encode(&(sequence, made_at)).into() });
        }
        Some(memory)
    }

    /// The terms of the decisions that are kept, if these are the answers of voters 1 and up, of three.
    fn kept(answers: &[Option<Memory>]) -> Vec<u64> {
        let memories = (1..).map(ServerId).zip(answers.iter().cloned()).collect();
        decided(&memories, 3).iter().map(|entry| entry.term).collect()
    }

    #[test]
    fn what_a_voter_has_from_another_is_kept_whatever_became_of_the_rest() {
        let follower = || memory(1, &[(1, 3), (1, 3)]);
        assert_eq!(kept(&[follower(), memory(1, &[])]), [1, 1]);
        assert_eq!(kept(&[None, follower()]), [1, 1]);
        assert_eq!(kept(&[follower()]), [1, 1]);
    }

    #[test]
    fn what_only_its_author_has_is_kept_only_if_no_other_leader_can_have_replaced_it() {
        let (author, follower) = (|| memory(1, &[(1, 1), (1, 1)]), || memory(1, &[(1, 1)]));
        assert_eq!(kept(&[author(), follower()]), [1, 1], "the silent voter may have acknowledged it");
        assert_eq!(kept(&[author(), follower(), follower()]), [1], "nobody did");
        assert_eq!(kept(&[author(), memory(2, &[(1, 1), (2, 3)])]), [1, 2]);
        assert!(kept(&[author()]).is_empty());
        assert!(kept(&[author(), None]).is_empty());
        let damaged = memory(2, &[(1, 1)]).map(|memory| Memory { is_damaged: true, ..memory });
        assert_eq!(kept(&[author(), damaged]), [1]);
    }
}
