//! Taps that must not overlap: a sale or an upgrade, and its repeats.
//!
//! While the first tap waits for rights it is written nowhere, and nobody knows how it will end. So a repeat waits for
//! that end. A turn ends as soon as its tap is written, so that no call waits for the disk before it acts.
//! The turns are the process's, since an app may well make a new [`crate::Till`] between two taps.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use seamline_core::DeviceId;
use seamline_device::{Basket, Device};
use seamline_platform::time::Instant;
use tokio::sync::watch;

use crate::{Name, SaleName, before_acting};

/// What a tap's other questions leave its seam, however long they take.
const SEAM_TIME_MIN: Duration = Duration::from_secs(1);

/// A till, a sale, and for an upgrade the id of its new line.
type Tap = (DeviceId, SaleName, Option<Name>);

/// Each sender is dropped as its turn ends.
static UNDER_WAY: Mutex<BTreeMap<Tap, watch::Sender<()>>> = Mutex::new(BTreeMap::new());

/// Keeps repeats of a tap waiting until it is dropped.
pub(crate) struct Turn {
    tap: Tap,
    began: Instant,
    /// For the end of earlier taps.
    pub waited: Duration,
}

impl Turn {
    pub async fn take(device: &Device, sale: SaleName, new_line: Option<Name>) -> Self {
        let tap = (device.identity().device, sale, new_line);
        let (began, mut waited) = (Instant::now(), Duration::ZERO);
        loop {
            let mut earlier = match under_way().entry(tap.clone()) {
                Entry::Occupied(earlier) => earlier.get().subscribe(),
                Entry::Vacant(place) => {
                    place.insert(watch::Sender::new(()));
                    return Self { tap, began, waited };
                }
            };
            if device.is_offline() == Ok(true) {
                // The earlier tap can be waiting only for the disk.
                before_acting(earlier.changed()).await.ok();
            } else {
                earlier.changed().await.ok();
            }
            waited = began.elapsed();
        }
    }

    /// Whether a sale or a reservation is under way, under a name with no stamp.
    pub fn is_taken(device: &Device, sale: &SaleName) -> bool {
        let tap = (device.identity().device, sale.clone(), None);
        under_way().contains_key(&tap)
    }

    /// Waits for the end of a sale that is under way, which may have let later calls go first.
    pub async fn follow(device: &Device, sale: &SaleName) {
        drop(Self::take(device, sale.unstamped(), None).await);
    }

    /// The basket with what is left of its wait, which began with the tap and not with its turn.
    pub fn hurry(&self, basket: Basket) -> Basket {
        let least = basket.wait.saturating_sub(self.waited).min(SEAM_TIME_MIN);
        Basket { wait: basket.wait.saturating_sub(self.began.elapsed()).max(least), ..basket }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        under_way().remove(&self.tap);
    }
}

fn under_way() -> MutexGuard<'static, BTreeMap<Tap, watch::Sender<()>>> {
    UNDER_WAY.lock().unwrap_or_else(PoisonError::into_inner)
}
