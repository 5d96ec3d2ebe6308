//! The devices whose wall clocks are far from this server's.
//!
//! A clock dates payments, and orders the writes and scans that did not see each other. No rule rests on it, so a wrong
//! one is only an alarm. That outlasts the session, since a clock does its harm while its device is offline.

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_cluster::Current;
use seamline_core::{DeviceId, Identity, Moment};
use serde::{Deserialize, Serialize};

use super::Session;

/// Well above the time that a report spends on a thin link, or waits for its device's budget.
const TOLERANCE_S: u64 = 120;
/// The clock may have been set right since, and reported to another server.
const MEMORY: Duration = Duration::from_secs(60 * 60);
/// If there are more, this server's own clock is the likely one to be wrong.
const DEVICES_MAX: usize = 64;

/// A device whose clock was far off when it last said.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct WrongClock {
    /// The device.
    pub identity: Identity,
    /// Negative if its clock is slow.
    pub ahead_s: i64,
}

#[derive(Default)]
pub(super) struct WrongClocks(BTreeMap<DeviceId, (WrongClock, Moment)>);

impl WrongClocks {
    pub fn note(&mut self, session: &Session, device_unix_s: u64, current: &Current) {
        let (identity, now) = (&session.identity, current.now);
        let server_unix_s = session.entitlement.today(current);
        self.0.remove(&identity.device);
        let error_s = device_unix_s.abs_diff(server_unix_s);
        if error_s <= TOLERANCE_S {
            return;
        }
        self.0.retain(|_, (_, reported_at)| now - *reported_at < MEMORY);
        if self.0.len() < DEVICES_MAX {
            let error_s = i64::try_from(error_s).unwrap_or(i64::MAX);
            let ahead_s = if device_unix_s < server_unix_s { -error_s } else { error_s };
            self.0.insert(identity.device, (WrongClock { identity: identity.clone(), ahead_s }, now));
        }
    }

    pub fn list(&self, now: Moment) -> Vec<WrongClock> {
        let recent = self.0.values().filter(|(_, reported_at)| now - *reported_at < MEMORY);
        recent.map(|(clock, _)| clock.clone()).collect()
    }
}
