//! Turning a crowd away with no claim, no write and no wait.

use seamline_core::protocol::ToServer;
use seamline_core::{Moment, fail_point};

use super::Replica;
use crate::storage::Storage;
use crate::wallet::Clocks;
use crate::{Need, Refused};

/// Enough for the names of some hundred thousand sales.
const READ_CACHE_BYTES: usize = 32 << 20;

impl<S: Storage> Replica<S> {
    /// See [`crate::Device::expect_crowds`].
    pub fn expect_crowds(&mut self) {
        self.wallet.expect_crowds();
        self.io.cache_reads(READ_CACHE_BYTES);
    }

    /// The refusal that [`Self::reserve`] would give at once, by a lease. Poll if the replica then [`Self::wants_lease`].
    pub fn refuse_by_lease(&mut self, now: Moment, needs: &[Need]) -> Option<Refused> {
        let clocks = self.clocks(now);
        // A reservation that has expired may have the very units.
        let is_plain = self.io.check_running().is_ok()
            && self.check_may_confirm().is_ok()
            && !self.wallet.has_expired_reservation(now, clocks.unix_ms)
            && Need::check_all(needs, &self.topology).is_ok();
        is_plain.then(|| self.wallet.refuse_by_lease(clocks, needs))?
    }

    /// Whether a poll would ask for a lease.
    pub fn wants_lease(&self) -> bool {
        self.wallet.has_due_lease_asks()
    }

    /// A refund or new stock is waiting for the answer.
    pub(super) fn end_leases(&mut self, now: Moment, number: u64) {
        if !fail_point!("ended-lease-is-used") {
            self.wallet.end_leases();
        }
        self.uplink.send(now, &mut self.io, ToServer::LeasesEnded(number));
    }

    pub(super) fn clocks(&self, now: Moment) -> Clocks {
        Clocks { now, unix_ms: self.outbox.unix_ms(now) }
    }
}
