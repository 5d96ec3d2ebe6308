//! The [leases](super::leases) that this server has passed on to devices.
//!
//! A device's ends no later than its router's. When a leader ends an item's leases, this server answers only once each of those
//! devices has let go, or has been waited out. A device that is disconnected may not know it, so it is waited out too. And so
//! are the devices of this server's last start, of which it remembers nothing.
//!
//! A device that had to be waited out gets no lease for a minute, or it could hold up every refund.

use std::collections::BTreeMap;

use seamline_cluster::SessionId;
use seamline_core::protocol::ToDevice;
use seamline_core::{DeviceId, Scope, ServerId, fail_point};

use super::Post;
use super::leases::LEASE_TICKS;
use super::message::{Body, Ending};

const BARRED_TICKS: u32 = 24 * LEASE_TICKS;

#[derive(Default)]
pub(super) struct Sublets {
    /// By each item's seam, and its name there.
    items: BTreeMap<(Scope, String), Sublet>,
    /// The devices that were waited out, each with the ticks until it may have a lease again.
    barred: BTreeMap<DeviceId, u32>,
    /// The number of the last [`ToDevice::EndLeases`].
    last_number: u64,
    /// Since this start, up to [`LEASE_TICKS`].
    ticks: u32,
}

#[derive(Default)]
struct Sublet {
    holders: BTreeMap<SessionId, Holder>,
    /// The leader that is waiting for them.
    ending: Option<(ServerId, Ending)>,
}

struct Holder {
    device: DeviceId,
    /// After so many it has surely let go.
    ticks_left: u32,
    /// The number with which it has been told to.
    told: Option<u64>,
}

impl Sublets {
    /// Notes that a device is given a lease, and says whether it may be. One that has yet to let go of its last may not.
    pub fn admit(&mut self, scope: Scope, item: &str, (session, device): (SessionId, DeviceId)) -> bool {
        if self.barred.contains_key(&device) {
            return false;
        }
        let holders = &mut self.items.entry((scope, item.to_owned())).or_default().holders;
        let is_admitted = holders.get(&session).is_none_or(|holder| holder.told.is_none());
        if is_admitted {
            holders.insert(session, Holder { device, ticks_left: LEASE_TICKS, told: None });
        }
        is_admitted
    }

    /// Has an item's holders let go, and then tells the leader. The router must have let go already.
    pub fn end(&mut self, scope: Scope, (leader, ending): (ServerId, Ending), post: &mut Post) {
        let sublet = self.items.entry((scope, ending.item.clone())).or_default();
        self.last_number += 1;
        for (&session, holder) in sublet.holders.iter_mut().filter(|(_, holder)| holder.told.is_none()) {
            holder.told = Some(self.last_number);
            post.outbox.tell_device(session, ToDevice::EndLeases(self.last_number));
        }
        sublet.ending = Some((leader, ending));
        self.answer_leaders(post);
    }

    /// Notes that a device has let go of all that it had when it was told with this number.
    pub fn note_ended(&mut self, session: SessionId, number: u64, post: &mut Post) {
        for Sublet { holders, .. } in self.items.values_mut() {
            if holders.get(&session).is_some_and(|holder| holder.told == Some(number)) {
                holders.remove(&session);
            }
        }
        self.answer_leaders(post);
    }

    pub fn tick(&mut self, post: &mut Post) {
        self.ticks = LEASE_TICKS.min(self.ticks + 1);
        self.barred.retain(|_, ticks_left| {
            *ticks_left -= 1;
            *ticks_left > 0
        });
        for Sublet { holders, .. } in self.items.values_mut() {
            holders.retain(|_, holder| {
                holder.ticks_left -= 1;
                if holder.ticks_left == 0 && holder.told.is_some() {
                    self.barred.insert(holder.device, BARRED_TICKS);
                }
                holder.ticks_left > 0
            });
        }
        self.answer_leaders(post);
    }

    fn answer_leaders(&mut self, post: &mut Post) {
        if self.ticks < LEASE_TICKS && !fail_point!("restart-forgets-devices-leases") {
            return;
        }
        self.items.retain(|&(scope, _), Sublet { holders, ending }| {
            let have_let_go = holders.values().all(|holder| holder.told.is_none())
                || fail_point!("device-is-not-waited-for");
            if let Some((leader, ending)) = ending.take_if(|_| have_let_go) {
                post.send(leader, scope, Body::LeasesEnded(ending));
            }
            !holders.is_empty()
        });
    }
}
