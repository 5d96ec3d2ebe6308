//! Raft's messages in Seamline's own encoding, so that the library's protobuf never parses network input.

use std::fmt;

use raft::CAMPAIGN_TRANSFER;
use raft::eraftpb::{self, MessageType};
use seamline_core::{Bytes, codec};
use serde::{Deserialize, Serialize};

use super::StartId;
use super::log::{Base, Entry};

/// What one voter says to another. It cannot express the library's local commands or membership changes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RaftMessage {
    kind: Kind,
    term: u64,
    log_term: u64,
    index: u64,
    commit: u64,
    commit_term: u64,
    /// If the message is a rejection, where the sender's log might match.
    reject_hint: Option<u64>,
    entries: Vec<Entry>,
    /// In a request for a vote, and in the answer: the candidate's start.
    pub(super) candidacy: Option<StartId>,
    /// In a request for a vote: the leader has asked the candidate to take over, so its lease is no objection.
    is_transfer: bool,
    /// The sender's base. In a snapshot message, that is the whole snapshot.
    pub(super) base: Base,
    /// Whether no decision is expected to wait for it.
    pub can_wait: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Kind {
    Append,
    Appended,
    Heartbeat,
    HeartbeatHeard,
    PreVote,
    PreVoted,
    Vote,
    Voted,
    Snapshot,
    TakeOver,
}

/// In the order of [`Kind`].
const KINDS: [(Kind, MessageType); 10] = [
    (Kind::Append, MessageType::MsgAppend),
    (Kind::Appended, MessageType::MsgAppendResponse),
    (Kind::Heartbeat, MessageType::MsgHeartbeat),
    (Kind::HeartbeatHeard, MessageType::MsgHeartbeatResponse),
    (Kind::PreVote, MessageType::MsgRequestPreVote),
    (Kind::PreVoted, MessageType::MsgRequestPreVoteResponse),
    (Kind::Vote, MessageType::MsgRequestVote),
    (Kind::Voted, MessageType::MsgRequestVoteResponse),
    (Kind::Snapshot, MessageType::MsgSnapshot),
    (Kind::TakeOver, MessageType::MsgTimeoutNow),
];

impl fmt::Display for RaftMessage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { term, index, commit, .. } = self;
        let outcome = if self.reject_hint.is_some() { "no" } else { "yes" };
        match self.kind {
            Kind::Append if self.entries.is_empty() => write!(f, "commit through entry {commit}"),
            Kind::Append => {
                write!(f, "append through entry {}", index.saturating_add(self.entries.len() as u64))
            }
            Kind::Appended if self.reject_hint.is_some() => write!(f, "mismatch at entry {index}"),
            Kind::Appended => write!(f, "appended through entry {index}"),
            Kind::Heartbeat | Kind::HeartbeatHeard => f.write_str("heartbeat"),
            Kind::PreVote => write!(f, "pre-campaign for term {term}"),
            Kind::PreVoted => write!(f, "pre-vote {outcome}"),
            Kind::Vote => write!(f, "campaign for term {term}"),
            Kind::Voted => write!(f, "vote {outcome}"),
            Kind::Snapshot => write!(f, "skip to entry {}", self.base.index),
            Kind::TakeOver => f.write_str("take-over"),
        }
    }
}

impl RaftMessage {
    /// Whether it could add to a log, or to the part of one that is shared.
    pub fn is_append(&self) -> bool {
        self.kind == Kind::Append
    }

    /// Whether it changes a follower's log, or must follow what does.
    pub fn is_in_log_order(&self) -> bool {
        matches!(self.kind, Kind::Append | Kind::Snapshot | Kind::TakeOver)
    }

    pub fn term(&self) -> u64 {
        self.term
    }

    pub fn entries(&self) -> &[Entry] {
        &self.entries
    }

    /// If it is a snapshot, the last decision that it stands in for.
    pub fn skips_to(&self) -> Option<u64> {
        (self.kind == Kind::Snapshot).then_some(self.base.sequence)
    }

    pub(super) fn from_library(message: eraftpb::Message, start: StartId, base: Base) -> Option<Self> {
        let &(kind, _) = KINDS.iter().find(|(_, theirs)| *theirs == message.msg_type)?;
        let base = message.snapshot.as_ref().map_or(base, base_from_library);
        let candidacy = match kind {
            Kind::Vote => Some(start),
            Kind::Voted => codec::decode(&message.context).ok(),
            _ => None,
        };
        Some(Self {
            candidacy,
            is_transfer: kind == Kind::Vote && message.context == CAMPAIGN_TRANSFER,
            kind,
            term: message.term,
            log_term: message.log_term,
            index: message.index,
            commit: message.commit,
            commit_term: message.commit_term,
            reject_hint: message.reject.then_some(message.reject_hint),
            entries: message.entries.into_iter().map(entry_from_library).collect(),
            base,
            can_wait: false,
        })
    }

    pub(super) fn into_library(self, from: u64, to: u64, voters: &eraftpb::ConfState) -> eraftpb::Message {
        let entries = (self.index + 1..).zip(&self.entries).map(|(index, entry)| library_entry(index, entry));
        eraftpb::Message {
            msg_type: KINDS[self.kind as usize].1,
            from,
            to,
            term: self.term,
            log_term: self.log_term,
            index: self.index,
            commit: self.commit,
            commit_term: self.commit_term,
            reject: self.reject_hint.is_some(),
            reject_hint: self.reject_hint.unwrap_or(0),
            entries: entries.collect(),
            snapshot: (self.kind == Kind::Snapshot).then(|| library_snapshot(self.base, voters)).into(),
            context: Bytes::from_static(if self.is_transfer { CAMPAIGN_TRANSFER } else { &[] }),
            ..Default::default()
        }
    }
}

pub(super) fn entry_from_library(entry: eraftpb::Entry) -> Entry {
    Entry { term: entry.term, data: entry.data }
}

pub(super) fn library_entry(index: u64, entry: &Entry) -> eraftpb::Entry {
    eraftpb::Entry { index, term: entry.term, data: entry.data.clone(), ..Default::default() }
}

pub(super) fn library_snapshot(base: Base, voters: &eraftpb::ConfState) -> eraftpb::Snapshot {
    let data = Bytes::copy_from_slice(&base.sequence.to_le_bytes());
    let mut snapshot = eraftpb::Snapshot { data, ..Default::default() };
    let metadata = snapshot.mut_metadata();
    (metadata.index, metadata.term) = (base.index, base.term);
    metadata.set_conf_state(voters.clone());
    snapshot
}

pub(super) fn base_from_library(snapshot: &eraftpb::Snapshot) -> Base {
    let sequence = snapshot.data[..].try_into().expect("every snapshot is made by `library_snapshot`");
    let metadata = snapshot.get_metadata();
    Base { index: metadata.index, term: metadata.term, sequence: u64::from_le_bytes(sequence) }
}
