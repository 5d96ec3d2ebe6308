//! Where the wallet goes by its [leases](super::rights::Leases).

use seamline_core::protocol::ToServer;
use seamline_core::rights::{Lease, REFUND_PREFIX, Return, Want};
use seamline_core::{Edit, Format, Moment, Op, codec};

use super::{Clocks, Need, Refused, Wallet};
use crate::uplink::Uplink;

impl Wallet {
    pub fn expect_crowds(&mut self) {
        self.till.leases.are_wanted = true;
    }

    /// Refuses a customer, if a lease says that the seam lacks what the device does.
    pub fn refuse_by_lease(&mut self, clocks: Clocks, needs: &[Need]) -> Option<Refused> {
        let till = &mut self.till;
        if till.leases.is_empty() || till.holdings.is_in_doubt {
            return None;
        }
        needs.iter().enumerate().find_map(|(index, need)| {
            let item = till.holdings.as_held(need.item_id());
            let lacking = || match &need.want {
                // A seam seats a party on the device's own seats too, if a claim names them.
                Want::Together(_) if till.holdings.has_free_units(&item) => None,
                want => till.holdings.lacking(&item, want.clone()),
            };
            let (reason, want) = till.leases.judge(clocks, &item, lacking)?;
            let new_shortages = till.shortages.note_unclaimed(&item, &want);
            till.leases.note_use(clocks.now, &item, new_shortages);
            Some(Refused { need: index, reason })
        })
    }

    /// Whether a poll would ask for a lease.
    pub fn has_due_lease_asks(&self) -> bool {
        self.till.leases.has_due_asks()
    }

    /// The requests for leases to send now, to a server that has welcomed the device.
    pub fn take_lease_asks(&mut self, clocks: Clocks, uplink: &Uplink) -> Vec<ToServer> {
        let asks = self.till.leases.take_asks(clocks);
        let is_spoken = uplink.format().is_some_and(|format| format >= Format::V36);
        asks.into_iter().filter(|_| is_spoken).map(ToServer::AskLease).collect()
    }

    pub fn take_lease(&mut self, now: Moment, lease: Lease) {
        self.till.leases.take_lease(now, lease);
    }

    pub fn end_leases(&mut self) {
        self.till.leases.end(|_| true);
    }

    /// Notes an edit of this device's, before the holdings do.
    pub(super) fn note_return_to_leases(&mut self, edit: &Edit) {
        let (leases, holdings) = (&mut self.till.leases, &self.till.holdings);
        match &edit.op {
            _ if leases.is_empty() => {}
            Op::HandBack(units) => {
                if let Some(grant) = holdings.grant(&edit.key) {
                    leases.note_return(&(grant.scope, grant.item.clone()), units.len());
                }
            }
            Op::Write { value, .. } if edit.key.starts_with(REFUND_PREFIX) => {
                if let Ok(Return { grant, .. }) = codec::decode(value) {
                    leases.end(|(scope, item)| *scope == grant.scope && *item == grant.item);
                }
            }
            _ => {}
        }
    }
}
