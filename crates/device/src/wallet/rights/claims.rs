//! Claims that await an answer. A claim can be lost anywhere on its way, so it is sent until one comes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use seamline_core::limits::CLAIMS_MAX;
use seamline_core::rights::{Claim, ClaimId};
use seamline_core::{Moment, Scope};

use super::BasketId;

const RESEND_INTERVAL: Duration = Duration::from_secs(1);
/// Nobody is waiting for a prefetch, so a seam that is down is asked less and less often.
const PREFETCH_DOUBLINGS_MAX: u32 = 3;

#[derive(Debug)]
pub(super) struct Claims {
    open: BTreeMap<ClaimId, Open>,
    /// Those not yet sent on this connection. It may also name some that have ended.
    unsent: VecDeque<ClaimId>,
    sent: BTreeSet<(Moment, ClaimId)>,
    next: ClaimId,
    /// Those of the claims that have ended too.
    pub scopes: BTreeSet<Scope>,
}

#[derive(Debug)]
pub(super) struct Open {
    pub claim: Claim,
    /// The basket that waits for it, and which of that basket's needs.
    pub owner: Option<(BasketId, usize)>,
    /// When that basket stops waiting.
    deadline: Option<Moment>,
    resend_at: Moment,
    resends: u32,
    is_skipped: bool,
}

impl Claims {
    pub fn new(first: ClaimId) -> Self {
        let (open, unsent, sent, scopes) = Default::default();
        Self { open, unsent, sent, next: first, scopes }
    }

    pub fn len(&self) -> usize {
        self.open.len()
    }

    pub fn next_id(&self) -> ClaimId {
        self.next
    }

    pub fn is_prefetch(&self, id: ClaimId) -> bool {
        self.open.get(&id).is_some_and(|open| open.owner.is_none())
    }

    /// Takes a claim that has [`Self::next_id`].
    pub fn add(&mut self, claim: Claim, owner: Option<(BasketId, usize)>, deadline: Option<Moment>) {
        assert_eq!(claim.id, self.next, "claim ids are used once each, in order");
        self.next.0 += 1;
        self.scopes.insert(claim.scope);
        if self.unsent.len() > 2 * self.open.len() + CLAIMS_MAX {
            self.unsent.retain(|id| self.open.contains_key(id));
        }
        self.unsent.push_back(claim.id);
        let open =
            Open { claim, owner, deadline, resend_at: Moment::default(), resends: 0, is_skipped: false };
        self.open.insert(open.claim.id, open);
    }

    pub fn note_skipped(&mut self, id: ClaimId) {
        if let Some(open) = self.open.get_mut(&id) {
            open.is_skipped = true;
        }
    }

    /// Makes a claim due at once, if the server skipped its last copy.
    pub fn resume_skipped(&mut self, id: ClaimId) {
        if let Some(open) = self.open.get_mut(&id).filter(|open| open.is_skipped)
            && self.sent.remove(&(open.resend_at, id))
        {
            open.resend_at = Moment::default();
            self.sent.insert((open.resend_at, id));
        }
    }

    /// Stops asking. A grant may still come, and is then kept or handed back like any other.
    pub fn end(&mut self, id: ClaimId) -> Option<Open> {
        let open = self.open.remove(&id)?;
        self.sent.remove(&(open.resend_at, id));
        Some(open)
    }

    pub fn connection_lost(&mut self) {
        self.sent.clear();
        self.unsent = self.open.keys().copied().collect();
    }

    /// The claims to send now, for the first time or again.
    pub fn take_due(&mut self, now: Moment) -> Vec<Claim> {
        let mut due = Vec::new();
        while let Some(id) = self.next_due(now) {
            let Some(open) = self.open.get_mut(&id) else { continue };
            let doublings = if open.owner.is_some() { 0 } else { open.resends.min(PREFETCH_DOUBLINGS_MAX) };
            open.resend_at = now + RESEND_INTERVAL * (1 << doublings);
            open.resends += 1;
            self.sent.insert((open.resend_at, id));
            open.is_skipped = false;
            let time_left = open.deadline.map_or(Claim::TIME_MAX, |deadline| deadline - now);
            due.push(Claim { time_left, ..open.claim.clone() });
        }
        due
    }

    pub fn resend_at(&self) -> Option<Moment> {
        self.sent.first().map(|(at, _)| *at)
    }

    fn next_due(&mut self, now: Moment) -> Option<ClaimId> {
        if self.resend_at().is_some_and(|at| at <= now) {
            self.sent.pop_first().map(|(_, id)| id)
        } else if self.sent.len() < CLAIMS_MAX {
            self.unsent.pop_front()
        } else {
            None
        }
    }
}
