//! What servers say to each other about a seam. Any of it may be lost, repeated or reordered.

use std::fmt;
use std::time::Duration;

use seamline_cluster::Epoch;
use seamline_core::rights::{Claim, ClaimId, Enrolment, Refusal, Slice, StockError, StockRequest};
use seamline_core::{DeviceId, Scope};
use seamline_escrow::{Claimant, Decree, Shelf};
use serde::{Deserialize, Serialize};

use super::raft::{RaftMessage, Recollection, StartId};

/// How long a claim is pursued. It outlasts an election and a recall.
const CLAIM_PATIENCE: Duration = Duration::from_secs(5);
/// The same for a claim on a slice, which then goes on to the root.
const SLICE_PATIENCE: Duration = Duration::from_millis(600);
const PATIENCE: Duration = Duration::from_secs(60);

/// One message about one scope's seam.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeamMessage {
    pub(super) scope: Scope,
    pub(super) body: Body,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Body {
    /// Between voters.
    Voter(Epoch, VoterMessage),
    /// From a desk. Only a leader that is ready takes notice.
    Requests(Vec<(Docket, Request)>),
    /// From a leader to a desk. A new leader sends every desk one with no answers, to say where it is.
    Answers(Answers),
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum VoterMessage {
    /// "What could I have promised?"
    Ask(StartId),
    /// The answer for that start.
    Tell(StartId, Recollection),
    Raft(RaftMessage),
}

/// A desk's number for a request. Each start of a server counts on from a random one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Docket(pub u64);

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Request {
    Claim(Claimant, Claim),
    Stock(DeviceId, StockRequest),
    Enrol(Enrolment),
    /// Never answered.
    Decree(Decree),
    /// Of all the claimant's claims before this one.
    Cancel(Claimant, ClaimId),
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Answer {
    /// A right is on its way, in a cut. For a cancellation, that is an empty one.
    Granted,
    Refused(Refusal),
    Stock(Result<(), StockError>),
    /// Whether the token is this key's.
    Enrolled(bool),
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Answers {
    /// The sender's epoch and term, which tell the later of two leaders.
    pub reign: (Epoch, u64),
    /// Every answer but a refusal rests on committed decisions up to this one.
    pub settled: u64,
    pub answers: Vec<(Docket, Answer)>,
    /// The decision after which `shelves` stood so. It may not be committed yet.
    pub decided: u64,
    /// Items of which claims were refused, so that the desk can refuse the next ones itself.
    pub shelves: Vec<(String, Shelf)>,
}

impl Request {
    /// How long a desk pursues it.
    pub fn patience(&self) -> Duration {
        match self {
            Self::Claim(_, claim) if Slice::parse_name(&claim.item).is_some() => SLICE_PATIENCE,
            Self::Claim(..) | Self::Cancel(..) => CLAIM_PATIENCE,
            Self::Stock(..) | Self::Enrol(_) | Self::Decree(_) => PATIENCE,
        }
    }
}

impl fmt::Display for SeamMessage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let scope = self.scope;
        match &self.body {
            Body::Voter(_, VoterMessage::Ask(_)) => write!(f, "ask-promises ({scope})"),
            Body::Voter(_, VoterMessage::Tell(..)) => write!(f, "tell-promises ({scope})"),
            Body::Voter(_, VoterMessage::Raft(message)) => write!(f, "{message} ({scope})"),
            Body::Requests(requests) => {
                let requests: Vec<_> = requests.iter().map(|(_, request)| request.to_string()).collect();
                write!(f, "forward {} ({scope})", requests.join(", "))
            }
            Body::Answers(Answers { answers, .. }) if answers.is_empty() => write!(f, "leading ({scope})"),
            Body::Answers(Answers { answers, .. }) => {
                let answers: Vec<_> = answers.iter().map(|(_, answer)| answer.to_string()).collect();
                write!(f, "answer {} ({scope})", answers.join(", "))
            }
        }
    }
}

impl fmt::Display for Request {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Claim(claimant, claim) => {
                write!(f, "the claim of {} for {}", claimant.holder, claim.item.replace('\t', ":"))
            }
            Self::Cancel(claimant, _) => write!(f, "the cancellation of {}", claimant.holder),
            Self::Stock(..) => f.write_str("a change to stock"),
            Self::Enrol(_) => f.write_str("an enrolment"),
            Self::Decree(_) => f.write_str("a decree"),
        }
    }
}

impl fmt::Display for Answer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Granted => f.write_str("granted"),
            Self::Refused(refusal) => write!(f, "refused: {refusal}"),
            Self::Stock(Ok(())) | Self::Enrolled(true) => f.write_str("done"),
            Self::Stock(Err(error)) => write!(f, "refused: {error}"),
            Self::Enrolled(false) => f.write_str("refused: the token is used"),
        }
    }
}
