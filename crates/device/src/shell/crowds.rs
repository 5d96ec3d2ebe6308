//! What a device does that sells to a crowd, as a web shop's does.

use super::Device;
use crate::{Error, Need, Refused, View};

impl Device {
    /// Readies the device for thousands of customers a second, for the rest of the run. Once it has been refused an item
    /// several times in a row, it keeps a *lease* on what its server knows of that item, and refuses by that with no claim.
    /// It also keeps up to 32 MiB of what it has read in memory.
    ///
    /// `sold_out` and `seat_taken` stay as true as ever. Units that come back may be refused as `none_now` for a round
    /// trip and 50 ms longer than otherwise. Holds and pending transactions always ask the seam.
    pub fn expect_crowds(&self) -> Result<(), Error> {
        self.shared().call(|replica, _| {
            replica.expect_crowds();
            Ok(())
        })
    }

    /// Refuses some needs if a lease does, and reads the latest view in the same step. It neither writes nor waits.
    /// `read` is also told whether the device [may have forgotten groups](Self::may_have_forgotten_groups).
    ///
    /// It gives none if only a basket can tell, or if `name` is that of a reservation.
    pub fn refuse_by_lease<T>(
        &self,
        needs: &[Need],
        name: &str,
        read: impl FnOnce(&View<'_>, bool) -> T,
    ) -> Option<(Refused, T)> {
        let shared = self.shared();
        let mut state = shared.lock();
        let (outcome, wants_lease) = shared.with_time(state.replica.as_mut()?, |replica, now| {
            let is_new = matches!(replica.reservation(now, name), Ok(None));
            let refused = is_new.then(|| replica.refuse_by_lease(now, needs)).flatten();
            let read = || read(&replica.latest_view(), replica.may_have_forgotten_groups() != Ok(false));
            (refused.map(|refused| (refused, read())), replica.wants_lease())
        });
        drop(state);
        if wants_lease {
            shared.poke.notify_one();
        }
        outcome
    }
}
