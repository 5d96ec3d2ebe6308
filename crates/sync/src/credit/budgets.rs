//! Each device's share of a server's time, and of the bytes that it keeps and sends.
//!
//! Credit keeps one device from delaying the others, but would still give it all that is spare: a whole core, and a
//! disk to fill. So a device that is over its budget loses its turns until it has paid for the earlier ones. It is only
//! slowed, since an honest backlog can pass any budget. The account is the device's and not the connection's, so calling
//! again gains nothing.

use std::time::Duration;

use foldhash::HashMap;
use seamline_cluster::Tuning;
use seamline_core::{DeviceId, Moment, RunId, TokenBucket, WriterId};
use seamline_store::Surcharge;
use serde::{Deserialize, Serialize};

use super::Cost;

/// No debt takes longer than this to pay, so that an honest device is never shut out.
const DEBT_MAX: Duration = Duration::from_secs(30);
/// A device is named once it has been held up for this long in all. A burst of honest work takes less.
const NAMED_AFTER: Duration = Duration::from_secs(1);
/// It is forgotten once it has kept within its budget for this long.
const MEMORY: Duration = Duration::from_secs(60);
/// Longer than a group takes from upload to merge.
const SWEEP_INTERVAL: Duration = Duration::from_secs(10);

pub(crate) struct Budgets {
    accounts: HashMap<DeviceId, Account>,
    /// Whose runs have uploaded since the last sweep, and before it. A device may be gone when its groups are merged.
    authors: [HashMap<WriterId, DeviceId>; 2],
    time_ms_per_s: u32,
    bytes_per_s: u64,
    swept_at: Moment,
}

#[derive(Default)]
struct Account {
    time: TokenBucket<50>,
    /// Deeper, since bytes hold nobody up by coming together.
    bytes: TokenBucket<1000>,
    /// How long it has been over its budget, and until when.
    slowed: Duration,
    slowed_until: Moment,
    /// Its latest run among the authors since the last sweep.
    run: Option<RunId>,
}

/// A device that has lately been slowed for passing its budget.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlowedDevice {
    /// The device.
    pub device: DeviceId,
    /// For how long in all.
    pub slowed_ms: u64,
}

impl Budgets {
    pub fn new(tuning: &Tuning) -> Self {
        Self {
            accounts: HashMap::default(),
            authors: Default::default(),
            time_ms_per_s: tuning.device_time_ms_per_s,
            bytes_per_s: tuning.device_bytes_per_s,
            swept_at: Moment::default(),
        }
    }

    /// Remembers whose run this is, until its groups have been merged.
    pub fn note_run(&mut self, device: DeviceId, run: RunId) {
        if self.accounts.entry(device).or_default().run.replace(run) != Some(run) {
            self.authors[0].insert(WriterId::of_run(device, run), device);
        }
    }

    /// How long a budget takes to pay for something.
    pub fn price(&self, cost: Cost) -> Duration {
        let of_bytes = Duration::from_secs_f64(cost.bytes as f64 / self.bytes_per_s as f64);
        of_bytes.max(cost.time * 1000 / self.time_ms_per_s)
    }

    /// Adds to what a device owes.
    pub fn charge(&mut self, device: DeviceId, cost: Cost, now: Moment) {
        let account = self.accounts.entry(device).or_default();
        account.time.charge(now, cost.time * 1000 / self.time_ms_per_s);
        account.bytes.charge_bytes(now, cost.bytes, self.bytes_per_s);
        account.time.fill_by(now + DEBT_MAX);
        account.bytes.fill_by(now + DEBT_MAX);
        let due_at = account.due_at();
        if due_at > now {
            let was_named = account.slowed >= NAMED_AFTER;
            account.slowed += due_at - account.slowed_until.max(now);
            account.slowed_until = due_at;
            if !was_named && account.slowed >= NAMED_AFTER {
                tracing::warn!(%device, "a device is over its budget, and is being slowed");
            }
        }
    }

    /// Charges this server's own devices for what their groups have turned out to cost.
    pub fn surcharge(&mut self, surcharges: &[Surcharge], now: Moment) {
        for surcharge in surcharges {
            if let Some(&device) = self.authors.iter().find_map(|authors| authors.get(&surcharge.writer)) {
                self.charge(device, Cost::of_surcharge(surcharge), now);
            }
        }
    }

    /// When a device may next be served.
    pub fn due_at(&self, device: DeviceId) -> Moment {
        self.accounts.get(&device).map_or_else(Moment::default, Account::due_at)
    }

    /// The devices that have been slowed enough to be named, in order.
    pub fn slowed(&self) -> Vec<SlowedDevice> {
        let named = self.accounts.iter().filter(|(_, account)| account.slowed >= NAMED_AFTER);
        let mut slowed: Vec<_> = named
            .map(|(&device, account)| SlowedDevice { device, slowed_ms: account.slowed.as_millis() as u64 })
            .collect();
        slowed.sort_unstable_by_key(|slowed| slowed.device);
        slowed
    }

    pub fn tick(&mut self, now: Moment) {
        if now - self.swept_at >= SWEEP_INTERVAL {
            self.swept_at = now;
            self.authors = [HashMap::default(), std::mem::take(&mut self.authors[0])];
            self.accounts.values_mut().for_each(|account| account.run = None);
            self.accounts.retain(|_, account| now - account.slowed_until < MEMORY);
        }
    }
}

impl Account {
    fn due_at(&self) -> Moment {
        self.time.due_at().max(self.bytes.due_at())
    }
}
