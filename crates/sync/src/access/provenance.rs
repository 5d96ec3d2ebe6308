//! Whether a certificate's key is the one that its device enrolled with, and enrolling again a device that is not listed.
//!
//! A server's key can certify any key for any device whose warrant it has seen. So once that server is shut out, its word
//! counts only together with an enrolment. And no certificate is renewed without one, or a forged one could be traded for a
//! member's before the shut-out.
//!
//! A restore loses the enrolments since its backup. Such a device is enrolled again when it calls, so that it is listed,
//! audited, and known if its issuer is shut out later.

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_cluster::{Current, Ruling};
use seamline_core::rights::Enrolment;
use seamline_core::{DeviceId, Identity, Issuance, Issuer, Moment, codec};
use seamline_store::disk::Result;

/// How long a seam is given before an enrolment is submitted again.
const SUBMIT_INTERVAL: Duration = Duration::from_secs(2);
/// A whole site may call at once after a restore.
const SUBMITTED_PER_TICK_MAX: usize = 64;

/// Where a certificate comes from.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Provenance {
    /// The hash of its key.
    pub key_hash: [u8; 32],
    /// Who signed it.
    pub issuer: Issuer,
    /// Who signed its badge.
    pub first_issuer: Issuer,
}

/// What a certificate is worth.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Proof {
    /// Its key is the one that enrolled, under those terms.
    Enrolled,
    /// There is no enrolment here, but somebody who is trusted vouches for the key.
    Unlisted,
    /// Its issuer is trusted, but another key has enrolled. A token can be used again after a restore.
    Namesake,
    /// Its issuer is shut out, and there is no enrolment here. It may be honest, and have sales.
    Unproven,
    /// Its issuer is shut out, and the device enrolled with another key or under other terms.
    Forged,
}

/// The enrolments that devices' homes lack, and when to look for each again. They outlast their sessions, or a thief
/// would keep its own short.
#[derive(Default)]
pub(crate) struct Unlisted(BTreeMap<DeviceId, (Enrolment, Moment)>);

/// A device's enrolment, if this server has it.
pub(crate) fn enrolment_of(identity: &Identity, current: &Current) -> Result<Option<Enrolment>> {
    if !current.state.hosts(identity.home) {
        return Ok(None);
    }
    let row = current.state.row(identity.home, &Enrolment::key(identity.device))?;
    Ok(row.value().and_then(|value| codec::decode(value).ok()))
}

impl Provenance {
    pub(crate) fn prove(self, identity: &Identity, issuance: Issuance, current: &Current) -> Result<Proof> {
        let (claimed, distrust) = (self.enrolment(identity, issuance), &current.topology.distrust);
        let is_believed = claimed.prints().all(|print| distrust.believes(self.issuer, print));
        let ruling = current.cluster_map.placement.rulings.on(identity.device);
        let is_its_key = |enrolment: &Enrolment| enrolment.key_hash == self.key_hash;
        Ok(match enrolment_of(identity, current)? {
            Some(it) if is_its_key(&it) && it.terms.is_superset(&claimed.terms) => Proof::Enrolled,
            // The roll knows less than the enrolment does.
            Some(it) if is_its_key(&it) && distrust.covers(self.issuer) => Proof::Forged,
            Some(_) if is_believed => Proof::Namesake,
            Some(_) => Proof::Forged,
            None if is_believed || matches!(ruling, Some(Ruling::Reinstated(_))) => Proof::Unlisted,
            None => Proof::Unproven,
        })
    }

    pub(crate) fn enrolment(self, identity: &Identity, issuance: Issuance) -> Enrolment {
        let (issuers, terms) =
            ([self.first_issuer].into(), [(issuance.edition, issuance.next_edition)].into());
        Enrolment { identity: identity.clone(), key_hash: self.key_hash, issuers, terms }
    }
}

impl Unlisted {
    pub fn add(&mut self, enrolment: Enrolment, now: Moment) {
        self.0.entry(enrolment.identity.device).or_insert((enrolment, now));
    }

    /// Those that are still missing, and due to be submitted.
    pub fn take_due(&mut self, current: &Current) -> Result<Vec<Enrolment>> {
        let due = self.0.iter().filter(|(_, (_, due_at))| *due_at <= current.now);
        let due: Vec<_> = due.map(|(_, (it, _))| it.clone()).take(SUBMITTED_PER_TICK_MAX).collect();
        let mut missing = Vec::new();
        for enrolment in due {
            let Identity { device, home, .. } = enrolment.identity;
            if current.state.hosts(home) && enrolment_of(&enrolment.identity, current)?.is_none() {
                self.0.insert(device, (enrolment.clone(), current.now + SUBMIT_INTERVAL));
                missing.push(enrolment);
            } else {
                self.0.remove(&device);
            }
        }
        Ok(missing)
    }
}
