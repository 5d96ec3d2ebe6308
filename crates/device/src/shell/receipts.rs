//! Making sure that a device has seen all that has a receipt, before it takes something missing for something that is not there.

use std::time::Duration;

use seamline_core::Position;
use seamline_core::receipts::Whose;
use seamline_platform::timer::timeout;

use super::Device;
use crate::Error;

const TRYING_TIME: Duration = Duration::from_secs(2);

impl Device {
    /// Brings the view, and every later detached read, up to all that had a receipt when this was called. [`Self::sync`]
    /// goes only by one server, which knows nothing of the receipts that two others give while they are cut off from it.
    ///
    /// It can do without any one server. If more are silent, it fails after some seconds with [`seamline_core::protocol::ReadError::Unheard`].
    pub async fn hear_all_receipts(&self, whose: Whose) -> Result<(), Error> {
        self.request(|replica, now| replica.request_all_receipts(now, whose)).await.map(drop)
    }

    /// Like [`Self::hear_all_receipts`], for an answer that is given either way. Returns whether it has succeeded, within two
    /// seconds, and at once if servers have been silent for a while.
    pub async fn try_to_hear_all_receipts(&self, whose: Whose) -> bool {
        let hearing = self.request(|replica, now| replica.request_all_receipts_or_fail(now, whose));
        matches!(timeout(TRYING_TIME, hearing).await, Ok(Ok(_)))
    }

    /// Takes receipts only from the hosts of its home, so none while their region is down. Call it after each open.
    ///
    /// It is for a program that must find all its received edits after losing its disk, by asking those hosts alone.
    pub fn refuse_far_receipts(&self) -> Result<(), Error> {
        self.shared().call(|replica, now| {
            replica.refuse_far_receipts(now);
            Ok(())
        })
    }

    /// The name of the last cut that the device has taken. A backup that includes that cut has all that the device has seen.
    pub fn last_cut(&self) -> Result<Option<Position>, Error> {
        self.shared().look(|replica| Ok(replica.last_cut()))
    }
}
