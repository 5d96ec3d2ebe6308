//! The way of a top-up from a till to the seam that shares its item out, and of a trim back.
//!
//! A counted item of a scope that deals to sites is shared among a site's tills by that site's seam, whether or not it
//! has a slice just now: it must hear of the demand to ask for one. Any other item is shared by its own seam.
//!
//! A top-up that the site has nothing for goes on to the item's own seam, which may have units that it cannot deal there.

use std::collections::BTreeMap;

use seamline_cluster::{Current, SessionId};
use seamline_core::protocol::ToDevice;
use seamline_core::rights::{Refusal, Slice, TopUp, Trim};
use seamline_core::{DeviceId, Scope, ServerId, Topology};
use seamline_escrow::{Claimant, check_top_up};
use seamline_store::disk::Result;

use super::clients::Client;
use super::message::Body;
use super::{Post, Seams};

impl Seams {
    /// Returns the refusals that need no seam, if there are any.
    pub fn on_top_ups(
        &mut self,
        session: SessionId,
        claimant: Claimant,
        top_ups: Vec<TopUp>,
        current: &Current,
    ) -> Result<Option<ToDevice>> {
        self.post.outbox.counts.top_ups += top_ups.len() as u64;
        let mut refused = Vec::new();
        for mut top_up in top_ups {
            let owner = self.routers.open(top_up.scope, current.topology).ok_or(Refusal::UnknownItem);
            if let Err(refusal) = check_top_up(&top_up).and(owner) {
                refused.push((top_up.id, refusal));
                continue;
            }
            let (scope, item, id) = (top_up.scope, top_up.item.clone(), top_up.id);
            self.routers.address_to_keeper(&mut top_up.scope, &mut top_up.item, current)?;
            let mut client = Client::TopUp(session, id);
            // A copy follows the first, or both seams could grant what its server has counted only once.
            if claimant.home != scope
                && !self.routers.is_with(top_up.scope, claimant.holder, id)
                && self.routers.may_be_dealt(scope, &item, current)?
            {
                let on_slice = TopUp { scope: claimant.home, item: Slice::name(scope, &item), ..top_up };
                client = Client::SliceTopUp(session, claimant, std::mem::replace(&mut top_up, on_slice));
            }
            if let Some(router) = self.routers.open(top_up.scope, current.topology) {
                router.top_up(current.now, client, claimant, top_up);
            }
        }
        Ok((!refused.is_empty()).then_some(ToDevice::Refused(refused)))
    }

    /// The trims that have come for each device, which may well be connected to another server.
    pub fn take_trims(&mut self) -> BTreeMap<DeviceId, Vec<Trim>> {
        std::mem::take(&mut self.trims)
    }
}

impl Post {
    pub(super) fn send_trims(&mut self, scope: Scope, trims: Vec<(Claimant, Trim)>, topology: &Topology) {
        let mut by_server = BTreeMap::<ServerId, Vec<_>>::new();
        for (Claimant { device, home, .. }, trim) in trims {
            for &host in topology.scopes.get(&home).into_iter().flatten() {
                by_server.entry(host).or_default().push((device, trim.clone()));
            }
        }
        by_server.into_iter().for_each(|(host, trims)| self.send(host, scope, Body::Trims(trims)));
    }
}
