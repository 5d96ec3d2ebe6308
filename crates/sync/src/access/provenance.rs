//! Whether a certificate's key is the one that its device enrolled with, and enrolling again a device that is not listed.
//!
//! A server's key can certify any key for any device whose warrant it has seen. So once that server is shut out, its word
//! counts only together with an enrolment. And no certificate is renewed without one, or a forged one could be traded for a
//! member's before the shut-out.
//!
//! A restore loses the enrolments since its backup. Such a device is enrolled again when it calls, so that it is listed,
//! audited, and known if its issuer is shut out later. For the same reason, the date of each renewal is recorded.

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_cluster::{Current, Ruling};
use seamline_core::rights::Enrolment;
use seamline_core::{DeviceId, Generation, Identity, Issuance, Issuer, Moment};
use seamline_store::disk::Result;

/// How long a seam is given before an enrolment is submitted again.
const SUBMIT_INTERVAL: Duration = Duration::from_secs(2);
/// A whole site may call at once after a restore.
const SUBMITTED_PER_TICK_MAX: usize = 64;
/// An enrolment with so many issuers and terms takes no more from certificates. An honest one has two or three.
const VARIANTS_MAX: usize = 16;

/// Where a certificate comes from.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Provenance {
    /// The hash of its key.
    pub key_hash: [u8; 32],
    /// Who signed it.
    pub issuer: Issuer,
    /// With which of its keys.
    pub generation: Generation,
    /// Who signed its badge.
    pub first_issuer: Issuer,
}

/// What a certificate is worth.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Proof {
    /// Its key is the one that enrolled, under those terms or narrower ones.
    Enrolled,
    /// There is no enrolment here, but somebody who is trusted vouches for the key.
    Unlisted,
    /// Its issuer is trusted, but another key has enrolled. A token can be used again after a restore.
    Namesake,
    /// Its issuer is shut out, and there is no enrolment here. It may be honest, and have sales.
    Unproven,
    /// Its issuer is shut out, and the device enrolled with another key or under narrower terms.
    Forged,
}

/// The enrolments that devices' homes lack, in whole or in part, and when to look for each again. They outlast their sessions, or a thief
/// would keep its own short.
#[derive(Default)]
pub(crate) struct Unlisted(BTreeMap<DeviceId, (Enrolment, Moment)>);

/// A device's enrolment, if this server has it.
pub(crate) fn enrolment_of(identity: &Identity, current: &Current) -> Result<Option<Enrolment>> {
    if !current.state.hosts(identity.home) {
        return Ok(None);
    }
    Ok(Enrolment::of_row(&current.state.row(identity.home, &Enrolment::key(identity.device))?))
}

impl Provenance {
    pub(crate) fn prove(self, identity: &Identity, issuance: Issuance, current: &Current) -> Result<Proof> {
        let is_believed = self.is_believed(identity, issuance, current);
        let ruling = current.cluster_map.ruling_on(identity.device);
        Ok(match enrolment_of(identity, current)? {
            Some(it) if it.key_hash == self.key_hash && it.allows(issuance) => Proof::Enrolled,
            Some(_) if is_believed => Proof::Namesake,
            Some(_) => Proof::Forged,
            None if is_believed || matches!(ruling, Some(Ruling::Reinstated(_))) => Proof::Unlisted,
            None => Proof::Unproven,
        })
    }

    /// The date that a certificate counts from. An issuer that is shut out may have made its own up.
    pub(crate) fn date(self, identity: &Identity, issuance: Issuance, current: &Current) -> Result<u64> {
        let distrust = &current.topology.distrust;
        if !self.is_distrusted(current) {
            return Ok(issuance.issued_unix_s);
        }
        let enrolled = enrolment_of(identity, current)?.filter(|it| it.key_hash == self.key_hash);
        let on_roll = self.enrolment(identity, issuance).prints().find_map(|it| distrust.roll.get(&it));
        let known = enrolled.map(|it| it.certified_unix_s).max(on_roll.map(|day| day.unix_s()));
        Ok(known.unwrap_or(0).min(issuance.issued_unix_s))
    }

    /// What a certificate proves that its device's home does not know, as of the server's date.
    pub(crate) fn news(
        self,
        identity: &Identity,
        (issuance, unix_s): (Issuance, u64),
        current: &Current,
    ) -> Result<Option<Enrolment>> {
        if !matches!(self.prove(identity, issuance, current)?, Proof::Enrolled | Proof::Unlisted) {
            return Ok(None);
        }
        let certified_unix_s = self.date(identity, issuance, current)?.min(unix_s);
        let mut claimed = Enrolment { certified_unix_s, ..self.enrolment(identity, issuance) };
        let Some(mut known) = enrolment_of(identity, current)? else { return Ok(Some(claimed)) };
        if known.issuers.len() + known.terms.len() >= VARIANTS_MAX {
            claimed = Enrolment { certified_unix_s, ..known.clone() };
        }
        Ok((!self.is_distrusted(current) && known.take_in(&claimed)).then_some(known))
    }

    /// Whether the key that signed it is shut out, or ended by a renewal. Either counts as shut out here.
    pub(crate) fn is_distrusted(self, current: &Current) -> bool {
        current.topology.distrust.covers_key(self.issuer, self.generation)
    }

    fn is_believed(self, identity: &Identity, issuance: Issuance, current: &Current) -> bool {
        let roll = &current.topology.distrust.roll;
        !self.is_distrusted(current)
            || self.enrolment(identity, issuance).prints().all(|it| roll.contains_key(&it))
    }

    fn enrolment(self, identity: &Identity, issuance: Issuance) -> Enrolment {
        Enrolment {
            identity: identity.clone(),
            key_hash: self.key_hash,
            issuers: [self.first_issuer].into(),
            terms: [(issuance.edition, issuance.next_edition)].into(),
            certified_unix_s: issuance.issued_unix_s,
        }
    }
}

impl Unlisted {
    pub fn add(&mut self, enrolment: Enrolment, now: Moment) {
        let entry = self.0.entry(enrolment.identity.device);
        entry.or_insert_with(|| (enrolment.clone(), now)).0.take_in(&enrolment);
    }

    /// Those that are still missing, and due to be submitted.
    pub fn take_due(&mut self, current: &Current) -> Result<Vec<Enrolment>> {
        let due = self.0.iter().filter(|(_, (_, due_at))| *due_at <= current.now);
        let due: Vec<_> = due.map(|(_, (it, _))| it.clone()).take(SUBMITTED_PER_TICK_MAX).collect();
        let mut missing = Vec::new();
        for enrolment in due {
            let Identity { device, home, .. } = enrolment.identity;
            let known = enrolment_of(&enrolment.identity, current)?;
            if current.state.hosts(home) && known.is_none_or(|mut known| known.take_in(&enrolment)) {
                self.0.insert(device, (enrolment.clone(), current.now + SUBMIT_INTERVAL));
                missing.push(enrolment);
            } else {
                self.0.remove(&device);
            }
        }
        Ok(missing)
    }
}
