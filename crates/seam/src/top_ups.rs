//! The way of a top-up from a till to the seam that shares its item out, and of a trim back.
//!
//! A counted item of a scope that deals to sites is shared among a site's tills by that site's seam, whether or not it
//! has a slice just now: it must hear of the demand to ask for one. Any other item is shared by its own seam.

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
            if claimant.home != top_up.scope
                && self.routers.may_be_dealt(top_up.scope, &top_up.item, current)?
            {
                top_up.item = Slice::name(top_up.scope, &top_up.item);
                top_up.scope = claimant.home;
            } else {
                self.routers.address_to_keeper(&mut top_up.scope, &mut top_up.item, current)?;
            }
            if let Some(router) = self.routers.open(top_up.scope, current.topology) {
                router.top_up(current.now, Client::TopUp(session, top_up.id), claimant, top_up);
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
