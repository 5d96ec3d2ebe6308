//! How fast a device's frames are read.
//!
//! A device's budget is charged for the work that is let in. Much else still has to be decoded and thrown away: claims
//! that have expired, copies of those that wait, a flood that ends its connection. So frames are also counted here,
//! before they are decoded, and a device that sends far more than its budget could take is left unread for a while.
//! An honest one never gets there, since it waits for its receipts.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use foldhash::HashMap;
use seamline_cluster::Tuning;
use seamline_core::limits::UPLOAD_FRAME_BYTES_MAX;
use seamline_core::{DeviceId, Moment, TokenBucket};
use tokio::time::{Instant, sleep_until};

/// How many times its budget of bytes a device may send.
const BUDGETS: u64 = 2;
/// How much of that it may send at once.
const BURST_BYTES: usize = 4 * UPLOAD_FRAME_BYTES_MAX;
/// What a frame counts for at least.
const FRAME_BYTES_MIN: usize = 256;
/// A connection adds to its device's account only once it has read this much, so a sale takes no lock.
const STEP_BYTES: usize = 64 << 10;

/// Every device's account, which outlasts its connections.
#[derive(Clone)]
pub(crate) struct Intakes {
    bytes_per_s: u64,
    started_at: Instant,
    /// Their depth is [`BURST_BYTES`] at any rate, so it is no fixed time.
    accounts: Arc<Mutex<HashMap<DeviceId, TokenBucket<0>>>>,
}

/// One connection's use of an account.
pub(super) struct Intake {
    all: Intakes,
    device: DeviceId,
    uncharged_bytes: usize,
    has_warned: bool,
}

impl Intakes {
    pub fn new(tuning: &Tuning) -> Self {
        Self {
            bytes_per_s: BUDGETS * tuning.device_bytes_per_s,
            started_at: Instant::now(),
            accounts: Arc::default(),
        }
    }

    pub(super) fn open(&self, device: DeviceId) -> Intake {
        Intake { all: self.clone(), device, uncharged_bytes: 0, has_warned: false }
    }

    /// Returns when the device may go on.
    fn charge(&self, device: DeviceId, bytes: usize, now: Instant) -> Instant {
        let mut accounts = self.accounts.lock().expect("nothing panics while it holds the accounts");
        let account = accounts.entry(device).or_default();
        account.charge_bytes(Moment(now - self.started_at), bytes, self.bytes_per_s);
        let depth = Duration::from_secs_f64(BURST_BYTES as f64 / self.bytes_per_s as f64);
        self.started_at + account.due_at().0.saturating_sub(depth)
    }
}

impl Intake {
    /// Waits until a frame of this size may be decoded.
    pub async fn admit(&mut self, bytes: usize) {
        self.uncharged_bytes += bytes.max(FRAME_BYTES_MIN);
        if self.uncharged_bytes < STEP_BYTES {
            return;
        }
        let now = Instant::now();
        let due_at = self.all.charge(self.device, std::mem::take(&mut self.uncharged_bytes), now);
        if due_at > now {
            if !std::mem::replace(&mut self.has_warned, true) {
                tracing::warn!(device = %self.device, "a device sends far more than its budget, and is read slowly");
            }
            sleep_until(due_at).await;
        }
    }
}
