//! The revocations that a device has heard on site.
//!
//! Only the authority can sign one, so any neighbour may bring it. It holds until a server says that a reinstatement has
//! answered it. Servers say that of every reinstated device, so a thief cannot replay an old revocation in the dark.

use std::collections::{BTreeMap, BTreeSet};

use data_encoding::BASE32_NOPAD;
use seamline_core::nearby::CHECK_IN_REVOCATIONS_MAX;
use seamline_core::{DeviceId, Revocation, codec, fail_point};

use crate::Papers;

const CODE_PREFIX: &str = "SLR1:";

/// Why a device does not take a revocation.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message is its variant's documentation")]
pub enum BadRevocation {
    #[error("that is not the code of a revocation: make one with `seamline cluster revoke --on-site`")]
    Unreadable,
    #[error("this cluster's authority has not signed that revocation")]
    Unsigned,
    #[error("device {0} has been reinstated since that revocation was signed: sign a new one")]
    Lifted(DeviceId),
}

/// A revocation as 130 or so capitals and digits, to paste or to show as a QR code.
pub fn revocation_code(revocation: &Revocation) -> String {
    format!("{CODE_PREFIX}{}", BASE32_NOPAD.encode(&codec::encode(revocation)))
}

/// Reads what [`revocation_code`] wrote. This proves nothing of it.
pub fn read_revocation_code(code: &str) -> Result<Revocation, BadRevocation> {
    let bytes =
        code.trim().strip_prefix(CODE_PREFIX).and_then(|text| BASE32_NOPAD.decode(text.as_bytes()).ok());
    bytes.and_then(|bytes| codec::decode(&bytes).ok()).ok_or(BadRevocation::Unreadable)
}

/// A revocation is named by its device and its number.
#[derive(Default)]
pub(crate) struct Revocations {
    in_force: BTreeMap<(DeviceId, u32), Revocation>,
    /// Those that the servers have said in this run that they have.
    delivered: BTreeSet<(DeviceId, u32)>,
    /// Those that a reinstatement has answered.
    lifted: BTreeSet<(DeviceId, u32)>,
}

impl Revocations {
    pub fn has(&self, device: DeviceId) -> bool {
        self.get(device).is_some()
    }

    pub fn get(&self, device: DeviceId) -> Option<&Revocation> {
        self.in_force.range((device, 0)..=(device, u32::MAX)).next_back().map(|(_, revocation)| revocation)
    }

    pub fn in_force(&self) -> impl Iterator<Item = &Revocation> {
        self.in_force.values()
    }

    pub fn lifted(&self) -> impl Iterator<Item = (DeviceId, u32)> {
        self.lifted.iter().copied()
    }

    /// Whether a revocation is true, and was not known.
    pub fn is_news(&self, revocation: &Revocation, papers: &dyn Papers) -> Result<bool, BadRevocation> {
        let name = (revocation.device, revocation.number);
        if self.in_force.get(&name) == Some(revocation) {
            Ok(false)
        } else if !papers.is_true(revocation) && !fail_point!("revocation-unsigned") {
            Err(BadRevocation::Unsigned)
        } else if self.lifted.contains(&name) && !fail_point!("revocation-replayed") {
            Err(BadRevocation::Lifted(revocation.device))
        } else {
            Ok(!self.in_force.contains_key(&name))
        }
    }

    pub fn add(&mut self, revocation: Revocation) {
        self.in_force.insert((revocation.device, revocation.number), revocation);
    }

    /// Notes that a reinstatement has answered one, and returns whether that is news.
    pub fn lift(&mut self, device: DeviceId, number: u32) -> bool {
        self.in_force.remove(&(device, number));
        self.lifted.insert((device, number))
    }

    pub fn note_delivery(&mut self, device: DeviceId, number: u32) {
        self.delivered.extend(self.in_force.contains_key(&(device, number)).then_some((device, number)));
    }

    /// Has those handed over again whose devices the servers do not count as revoked. A restore may have lost them.
    pub fn doubt_deliveries(&mut self, revoked: &BTreeSet<DeviceId>) {
        self.delivered.retain(|(device, _)| revoked.contains(device));
    }

    /// The next few to hand to a server.
    pub fn undelivered(&self) -> Vec<Revocation> {
        let undelivered = self.in_force.iter().filter(|(name, _)| !self.delivered.contains(name));
        undelivered.take(CHECK_IN_REVOCATIONS_MAX).map(|(_, revocation)| revocation.clone()).collect()
    }
}
