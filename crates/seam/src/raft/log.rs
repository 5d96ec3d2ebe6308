//! What a voter must remember: a term, and the decisions that its cut does not yet include.
//!
//! There is no state machine to snapshot, because a decision's effects are rows in the cuts. Once a cut
//! includes a decision, all that Raft still needs of it is its place: the [`Base`].

use std::collections::VecDeque;

use seamline_core::{Bytes, ServerId, codec};
use serde::{Deserialize, Serialize};

/// One entry of the log: a decision, or the empty entry with which a leader begins its term.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Entry {
    /// The term of the leader that proposed it.
    pub term: u64,
    /// The decision's sequence number, then the decision.
    pub data: Bytes,
}

/// Stands in for all the entries that have been dropped from the front of a log. They are committed.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Base {
    /// The index of the last of them.
    pub index: u64,
    /// Its term.
    pub term: u64,
    /// The sequence number of the last decision among them.
    pub sequence: u64,
}

/// A Raft log.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Log {
    /// What has been dropped.
    pub base: Base,
    /// The entries after that.
    pub entries: VecDeque<Entry>,
}

/// All that a voter keeps on disk. Its vote is not among it: after a start, a voter never votes in a term
/// that it remembers or is told of.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Memory {
    /// The highest term that it has seen.
    pub term: u64,
    /// Its log.
    pub log: Log,
    /// The index up to which it and another voter have had the same log, in the term of the last of those entries. No leader emits a decision until any two of
    /// three voters would show it to be within this, so a force may leave out all that follows.
    pub shared: u64,
    /// Whether it was read from a damaged disk, and may lack something. The restart rule gives one that is whole again.
    pub is_damaged: bool,
    /// Whether the damage may have taken a change of this memory that had been synced, and was not just a garbled tail.
    pub has_lost: bool,
    /// The other voters that it has never known to have a memory of this epoch, so that it would not miss one.
    pub unmet: Vec<ServerId>,
}

/// A change to a [`Memory`], as it is written to disk.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// Replaces all of it.
    Reset(Memory),
    /// Raises the term.
    Term(u64),
    /// Notes that another voter has a memory on its disk.
    Met(ServerId),
    /// Raises [`Memory::shared`].
    Shared(u64),
    /// Replaces the entries from index `first` on, and drops those up to index `compacted`. Then raises [`Memory::shared`].
    Append { compacted: u64, first: u64, entries: Vec<Entry>, shared: u64 },
}

impl Entry {
    /// The sequence number and the encoded decision, unless the entry is empty.
    pub fn decision(&self) -> Option<(u64, &[u8])> {
        codec::decode_front(&self.data).ok()
    }
}

impl Log {
    /// The index of the last entry.
    pub fn last_index(&self) -> u64 {
        self.base.index + self.entries.len() as u64
    }

    /// Orders logs as Raft's elections do. The greater holds every committed entry of the lesser.
    pub fn recency(&self) -> (u64, u64) {
        (self.entries.back().map_or(self.base.term, |entry| entry.term), self.last_index())
    }

    /// The term of the entry at an index, if it has that.
    pub fn term_at(&self, index: u64) -> Option<u64> {
        match index.checked_sub(self.base.index)? {
            0 => Some(self.base.term),
            place => self.entries.get(place as usize - 1).map(|entry| entry.term),
        }
    }

    /// The last index up to which both logs are seen to be the same.
    pub fn common_index(&self, other: &Self) -> u64 {
        let both = self.base.index.max(other.base.index)..=self.last_index().min(other.last_index());
        both.rev().find(|&index| self.term_at(index) == other.term_at(index)).unwrap_or(0)
    }

    /// The entries up to an index.
    pub fn through(&self, index: u64) -> impl DoubleEndedIterator<Item = &Entry> {
        self.entries.iter().take(index.saturating_sub(self.base.index) as usize)
    }

    /// The entries that another log's base is seen to stand in for. Two entries of one term are from one leader's log.
    pub fn within(&self, base: Base) -> impl Iterator<Item = &Entry> {
        let both = self.base.index..=self.last_index().min(base.index);
        self.through(both.rev().find(|&index| self.term_at(index) == Some(base.term)).unwrap_or(0))
    }

    /// The sequence number of the last decision at or before an index.
    pub fn sequence_at(&self, index: u64) -> u64 {
        self.through(index)
            .rev()
            .find_map(Entry::decision)
            .map_or(self.base.sequence, |(sequence, _)| sequence)
    }

    /// Drops the committed entries whose decisions a cut includes.
    pub fn compact(&mut self, committed_index: u64, covered_sequence: u64) {
        while let Some(entry) = self.entries.front().filter(|_| self.base.index < committed_index) {
            let sequence = entry.decision().map_or(self.base.sequence, |(sequence, _)| sequence);
            if sequence > covered_sequence {
                break;
            }
            self.base = Base { index: self.base.index + 1, term: entry.term, sequence };
            self.entries.pop_front();
        }
    }
}

impl Memory {
    /// Makes a change that comes after some lost ones, if that is safe. Returns whether the log is now known to be right.
    ///
    /// An append may fit by its index, and yet follow entries that a lost one replaced. But two entries of one term are
    /// from one leader's log, so by Raft's log matching, all that comes before them is too.
    pub fn salvage(&mut self, change: Change) -> bool {
        if let Change::Append { first, entries, .. } = &change {
            self.term = entries.last().map_or(self.term, |entry| entry.term.max(self.term));
            let previous_term = first.checked_sub(1).and_then(|previous| self.log.term_at(previous));
            if entries.first().is_none_or(|entry| Some(entry.term) != previous_term) {
                return false;
            }
        }
        if matches!(change, Change::Shared(_)) {
            return false;
        }
        let shows_the_log = matches!(change, Change::Reset(_) | Change::Append { .. });
        self.apply(change) && shows_the_log
    }

    /// Makes a change, and says whether it fitted. It doesn't if changes before it were lost.
    #[must_use]
    pub fn apply(&mut self, change: Change) -> bool {
        match change {
            Change::Reset(memory) => *self = memory,
            Change::Term(term) => self.term = term,
            Change::Met(voter) => self.unmet.retain(|&unmet| unmet != voter),
            Change::Shared(index) => self.shared = index,
            Change::Append { compacted, first, entries, shared } => {
                self.log.compact(compacted, u64::MAX);
                if first <= self.log.base.index || first > self.log.last_index() + 1 {
                    return false;
                }
                self.log.entries.truncate((first - self.log.base.index - 1) as usize);
                self.log.entries.extend(entries);
                self.shared = self.shared.min(first - 1).max(shared);
            }
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn append(first: u64, term: u64) -> Change {
        Change::Append { compacted: 0, first, entries: vec![Entry { term, data: Bytes::new() }], shared: 0 }
    }

    #[test]
    fn after_a_lost_change_an_append_is_taken_only_from_the_leader_of_the_entry_before_it() {
        let mut memory = Memory::default();
        assert!(memory.apply(append(1, 1)) && memory.apply(append(2, 1)));
        assert!(!memory.salvage(append(3, 2)), "the lost change may have replaced entry 2");
        assert!(!memory.salvage(append(4, 1)));
        assert_eq!((memory.term, memory.log.recency()), (2, (1, 2)));
        assert!(memory.salvage(append(3, 1)));
    }
}
