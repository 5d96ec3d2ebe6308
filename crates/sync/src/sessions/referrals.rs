//! The requests that need every receipt. Only the server can tell when it has those, so the sessions refer them to it.

use seamline_cluster::{Current, SessionId};
use seamline_core::protocol::{Page, ReadError, RequestId, ToDevice};
use seamline_core::receipts::{Shortfall, Whose};
use seamline_core::rights::StockRequest;
use seamline_core::{Identity, Moment, Scope};
use seamline_seam::Seams;

use super::Sessions;
use crate::access::is_release;

pub enum Referral {
    HearAll {
        request: RequestId,
        whose: Whose,
        is_patient: bool,
    },
    /// A salvaged device's home, if that has a far host. Its stand-ins must not take the place of groups that are parked.
    Canvass(Scope),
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
        if may_release {
            self.referrals.push((id, Referral::Release(identity.clone(), request)));
        } else {
            let refusal = seams.on_stock(id, identity, request, current);
            self.answer(id, refusal);
        }
    }

    /// Goes on with a [`Referral::Canvass`], once the cut has every receipt of its home.
    pub fn start_canvass(&mut self, id: SessionId, home: Scope, current: &Current) {
        self.canvasses.start(id, home, current);
    }

    pub fn answer_hearing(
        &mut self,
        id: SessionId,
        request: RequestId,
        outcome: Result<(), Shortfall>,
        now: Moment,
    ) {
        let format = self.sessions[&id].link.agreed;
        let answer =
            outcome.map(|()| Page::default()).map_err(|it| ReadError::Unheard(it.readable_at(format)));
        self.cuts.tell_after_cut(id, ToDevice::Read(request, answer), now);
    }
}
