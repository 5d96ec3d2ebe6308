//! The requests that need every receipt. Only the server can tell when it has those, so the sessions refer them to it.

use seamline_cluster::{Current, SessionId};
use seamline_core::protocol::{Page, ReadError, RequestId, ToDevice};
use seamline_core::receipts::{Shortfall, Whose};
use seamline_core::rights::{StockError, StockRequest};
use seamline_core::{Format, Identity, Moment};
use seamline_seam::Seams;

use super::{Sessions, Trouble};
use crate::access::is_release;

pub enum Referral {
    HearAll(RequestId, Whose),
    /// A request that would release frozen units, from a device that may change stock.
    Release(Identity, StockRequest),
}

impl Sessions {
    /// Call it at every poll.
    pub fn take_referrals(&mut self) -> Vec<(SessionId, Referral)> {
        std::mem::take(&mut self.referrals)
    }

    pub(super) fn on_stock(
        &mut self,
        id: SessionId,
        request: StockRequest,
        seams: &mut Seams,
        current: &Current,
    ) {
        let identity = &self.sessions[&id].identity;
        let may_release = request.changes.iter().any(|(_, change)| is_release(change))
            && current.topology.permit(identity).permissions.change_stock
            && current.topology.scopes.contains_key(&request.scope)
            && !request.is_too_large();
        if may_release && current.format() >= Format::V35 {
            self.referrals.push((id, Referral::Release(identity.clone(), request)));
        } else {
            let refusal = seams.on_stock(id, identity, request, current);
            self.answer(id, refusal);
        }
    }

    pub(super) fn hear(
        &mut self,
        id: SessionId,
        request: RequestId,
        whose: Whose,
        current: &Current,
    ) -> Result<(), Trouble> {
        if current.format() < Format::V35 {
            return Err("a census needs format 35".into());
        }
        self.referrals.push((id, Referral::HearAll(request, whose)));
        Ok(())
    }

    pub fn answer_hearing(
        &mut self,
        id: SessionId,
        request: RequestId,
        outcome: Result<(), Shortfall>,
        now: Moment,
    ) {
        let answer = outcome.map(|()| Page::default()).map_err(ReadError::Unheard);
        self.cuts.tell_after_cut(id, ToDevice::Read(request, answer), now);
    }

    /// The error for a release that was held back, in a form that the device can read.
    pub fn refusal_of_release(&self, id: SessionId, reason: String) -> StockError {
        if self.sessions.get(&id).is_some_and(|session| session.link.agreed >= Format::V35) {
            StockError::NotYet(reason)
        } else {
            StockError::Change { index: 0, reason }
        }
    }
}
