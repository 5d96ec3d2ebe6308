//! The ways in which a run can fail.

/// A promise, or a property that the promises rest on.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
#[allow(missing_docs, reason = "each message is its variant's documentation")]
pub enum Rule {
    #[error("a group shows whole, and never before its causes")]
    Causality,
    #[error("a view is exactly the merge of the groups that it shows")]
    Exactness,
    #[error("what was saved or received is never lost")]
    Durability,
    #[error("replicas end up identical")]
    Convergence,
    #[error("an edit with no stock limit is never refused")]
    NeverRefused,
    #[error("a held right sells without a network")]
    HeldRightsSell,
    #[error("no unit is sold twice")]
    NoOversell,
    #[error("just the rights that were used twice have an alarm")]
    Alarm,
    #[error("a sale has one outcome, and it is final")]
    OneOutcome,
    #[error("a device that knows that it is revoked confirms no sale")]
    RevokedStops,
    #[error("a refusal gives a true reason")]
    TrueRefusal,
    #[error("what is free is offered again")]
    OfferedAgain,
    #[error("a pending sale is declined only for a true reason")]
    TrueDecline,
    #[error("a till with a forecast gets stock of a plentiful item")]
    Stocked,
    #[error("every unit is free, held or sold")]
    NoLeak,
    #[error("the ticket books say just what tills were told")]
    Books,
    #[error("a gate admits just valid tickets, and a second admission is flagged")]
    Admission,
    #[error("a hint is as its author signed it, and stays within the roles")]
    Hints,
    #[error("work goes on wherever two servers meet")]
    Progress,
    #[error("live work waits for only a bounded amount of bulk")]
    LiveFirst,
    #[error("an idle cluster goes quiet")]
    Quiet,
    #[error("no process panics, or rejects what an honest one sent or wrote")]
    Soundness,
}

/// A broken rule, and the evidence.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("broke \"{rule}\": {evidence}")]
pub struct Violation {
    /// The rule.
    pub rule: Rule,
    /// What was seen.
    pub evidence: String,
}

/// The result of anything that checks a rule.
pub(crate) type Verdict<T = ()> = Result<T, Violation>;

impl Rule {
    pub(crate) fn broken(self, evidence: impl Into<String>) -> Violation {
        Violation { rule: self, evidence: evidence.into() }
    }

    pub(crate) fn require(self, holds: bool, evidence: impl FnOnce() -> String) -> Verdict {
        if holds { Ok(()) } else { Err(self.broken(evidence())) }
    }
}
