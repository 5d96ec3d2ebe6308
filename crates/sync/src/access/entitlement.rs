//! The entitlement of one session: whether its device is barred, and which editions of its role count.
//!
//! A certificate's age is the only thing here that rests on a wall clock, and that is a server's. One that runs
//! ahead bars a device at that server alone, which still takes its uploads. One that runs behind makes no
//! certificate older than it was.

use std::time::Duration;

use seamline_cluster::{Current, Placement, Ruling};
use seamline_core::protocol::{Bar, Goodbye};
use seamline_core::rights::Enrolment;
use seamline_core::{Edit, EditionId, Forbidden, Identity, Issuance, Moment, codec};
use seamline_store::disk;

use crate::outbox::Outbox;

/// A certificate is renewed once this fraction of its life has passed, so a device that goes offline has the rest.
const RENEWAL_DIVISOR: u32 = 10;

/// A device's certificate, as its server found it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Presented {
    /// What the certificate says of itself.
    pub issuance: Issuance,
    /// The server's date when the device connected.
    pub unix_s: u64,
}

/// Whether the rulings let a token be traded for a certificate. A revoked device that has enrolled may ask again with
/// the same key, since its answer may have been lost.
pub fn may_enrol(enrolment: &Enrolment, current: &Current) -> disk::Result<bool> {
    let Identity { device, home, .. } = enrolment.identity;
    Ok(match current.cluster_map.placement.rulings.on(device) {
        None | Some(Ruling::Reinstated(_)) => true,
        Some(Ruling::Discarded) => false,
        Some(Ruling::Revoked) => {
            let row = current.state.row(home, &Enrolment::key(device))?;
            let earlier = row.value().and_then(|value| codec::decode::<Enrolment>(value).ok());
            earlier.is_some_and(|earlier| earlier.key_hash == enrolment.key_hash)
        }
    })
}

/// Fixed for as long as a session lasts. If an operator changes it, the session ends.
pub(crate) struct Entitlement {
    pub bar: Option<Bar>,
    presented: Presented,
    /// The edition of the device's role.
    edition: EditionId,
    /// How old the device's latest certificate was, and when.
    age: (Duration, Moment),
    /// Whether it has uploaded what only an earlier edition allows. That is logged once.
    is_outdated: bool,
}

impl Entitlement {
    /// The entitlement for a device that has just connected, unless it is not let in at all.
    pub fn new(identity: &Identity, presented: Presented, current: &Current) -> Result<Self, Goodbye> {
        let age = Duration::from_secs(presented.unix_s.saturating_sub(presented.issuance.issued_unix_s));
        Ok(Self {
            bar: bar(identity, presented, &current.cluster_map.placement)?,
            edition: current.topology.roles.edition(identity.role),
            age: (age, current.now),
            is_outdated: false,
            presented,
        })
    }

    /// Whether they still hold under a new placement. A device that is being served gets renewed, not expired.
    pub fn still_holds(&self, identity: &Identity, current: &Current) -> bool {
        let bar = bar(identity, self.presented, &current.cluster_map.placement);
        (bar == Ok(self.bar) || (self.bar.is_none() && bar == Ok(Some(Bar::Expired))))
            && current.topology.roles.edition(identity.role) == self.edition
    }

    /// Whether to renew the device's certificate now. If so, it counts as renewed.
    pub fn take_renewal(&mut self, current: &Current) -> bool {
        let (age, known_at) = self.age;
        let life = current.cluster_map.placement.rulings.certificate_life;
        let is_due = self.bar.is_none() && age + (current.now - known_at) > life / RENEWAL_DIVISOR;
        if is_due {
            self.age = (Duration::ZERO, current.now);
        }
        is_due
    }

    /// Checks a group against every edition of the role that the device can have known when it committed it.
    /// Returns the edits that it may make only as creations.
    pub fn check_group<'e>(
        &mut self,
        identity: &Identity,
        edits: &'e [Edit],
        current: &Current,
        outbox: &mut Outbox,
    ) -> Result<Vec<&'e Edit>, Forbidden> {
        let verdict = current.topology.permit(identity).check_group(edits);
        if verdict.as_ref().is_ok_and(Vec::is_empty) {
            return verdict;
        }
        let creations =
            current.topology.check_group_since(identity, self.presented.issuance.edition, edits)?;
        if let Err(forbidden) = verdict {
            if !std::mem::replace(&mut self.is_outdated, true) {
                tracing::warn!(device = %identity.device, %forbidden, "took a group under an earlier edition");
            }
            outbox.counts.outdated_groups += 1;
        }
        Ok(creations)
    }
}

fn bar(identity: &Identity, presented: Presented, placement: &Placement) -> Result<Option<Bar>, Goodbye> {
    let vouched_unix_s = match placement.rulings.on(identity.device) {
        Some(Ruling::Discarded) => return Err(Goodbye::Discarded),
        Some(Ruling::Revoked) => return Ok(Some(Bar::Revoked)),
        Some(Ruling::Reinstated(unix_s)) => unix_s.max(presented.issuance.issued_unix_s),
        None => presented.issuance.issued_unix_s,
    };
    let age = Duration::from_secs(presented.unix_s.saturating_sub(vouched_unix_s));
    Ok((age > placement.rulings.certificate_life).then_some(Bar::Expired))
}
