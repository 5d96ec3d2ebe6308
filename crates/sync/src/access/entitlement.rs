//! The entitlement of one session: whether its device is barred, and which editions of its role count.
//!
//! A certificate's age is the only thing here that rests on a wall clock, and that is a server's. One that runs
//! ahead bars a device at that server alone, which still takes its uploads. One that runs behind makes no
//! certificate older than it was, nor a first one much older than its token.

use std::time::Duration;

use seamline_cluster::{Current, Ruling};
use seamline_core::protocol::{Bar, Goodbye};
use seamline_core::rights::Enrolment;
use seamline_core::{
    Edit, EditionId, Forbidden, Identity, Incarnation, Issuance, KeyPrint, Moment, Negotiated, Op,
    SealedEdition, ServerId, key,
};
use seamline_store::disk;

use super::provenance::{Proof, Provenance, enrolment_of};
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
    /// None where devices have no keys, as in a simulator.
    pub provenance: Option<Provenance>,
    /// The format of the link that it came on.
    pub link: Negotiated,
    /// The key with which the server signs seals on that link. None where nothing is signed, as in a simulator.
    pub sealing_key: Option<KeyPrint>,
}

/// Whether the rulings let a token be traded for a certificate. A revoked device that has enrolled may ask again with
/// the same key, since its answer may have been lost.
pub fn may_enrol(enrolment: &Enrolment, current: &Current) -> disk::Result<bool> {
    Ok(match current.cluster_map.ruling_on(enrolment.identity.device) {
        None | Some(Ruling::Reinstated(_)) => true,
        Some(Ruling::Discarded) => false,
        Some(Ruling::Revoked) => {
            let earlier = enrolment_of(&enrolment.identity, current)?;
            earlier.is_some_and(|earlier| earlier.key_hash == enrolment.key_hash)
        }
    })
}

/// Whether a token that names these hosts may have made a device already, of which no record is left. If one is, the seam judges by that.
///
/// A command uses its own token at once and shows it to nobody, whichever hosts its directory still names.
pub fn may_be_used(enrolment: &Enrolment, hosts: &[ServerId], current: &Current) -> disk::Result<bool> {
    Ok(!enrolment.identity.is_errand()
        && current.may_have_lost_enrolment(enrolment.identity.home, hosts)
        && enrolment_of(&enrolment.identity, current)?.is_none())
}

/// Fixed for as long as a session lasts. If an operator changes it, the session ends.
pub(crate) struct Entitlement {
    pub bar: Option<Bar>,
    presented: Presented,
    connected_at: Moment,
    /// The edition of the device's role.
    edition: EditionId,
    /// How old the device's latest certificate was, and when.
    age: (Duration, Moment),
    /// Whether it has uploaded what only an earlier edition allows. That is logged once.
    is_outdated: bool,
    /// The editions that the device has known and the cluster has lost.
    lost_editions: Vec<SealedEdition>,
    has_renewed: bool,
}

impl Entitlement {
    /// The entitlement for a device that has just connected, unless it is not let in at all.
    pub fn new(
        identity: &Identity,
        presented: Presented,
        current: &Current,
    ) -> disk::Result<Result<Self, Goodbye>> {
        Ok(bar(identity, presented, current)?.map(|bar| Self::with_bar(bar, identity, presented, current)))
    }

    /// The entitlement that a device had on some earlier connection, on which it was not barred.
    pub fn of_unbarred(identity: &Identity, issuance: Issuance, link: Negotiated, current: &Current) -> Self {
        let presented = Presented { issuance, unix_s: issuance.issued_unix_s, link, ..Presented::default() };
        Self::with_bar(None, identity, presented, current)
    }

    fn with_bar(bar: Option<Bar>, identity: &Identity, presented: Presented, current: &Current) -> Self {
        let age = Duration::from_secs(presented.unix_s.saturating_sub(presented.issuance.issued_unix_s));
        Self {
            bar,
            edition: current.topology.roles.edition(identity.role),
            age: (age, current.now),
            is_outdated: false,
            lost_editions: Vec::new(),
            has_renewed: false,
            presented,
            connected_at: current.now,
        }
    }

    pub fn issuance(&self) -> Issuance {
        self.presented.issuance
    }

    /// Whether they still hold under a new placement. A device that is being served gets renewed, not expired.
    pub fn still_holds(&self, identity: &Identity, current: &Current) -> disk::Result<bool> {
        let bar = bar(identity, self.presented, current)?;
        let is_renewable = self.bar.is_none() && bar == Ok(Some(Bar::Expired));
        Ok((bar == Ok(self.bar) || is_renewable)
            && current.topology.roles.edition(identity.role) == self.edition)
    }

    /// The enrolment that the device's home lacks, in whole or in part, if it should have one.
    pub fn missing_enrolment(
        &self,
        identity: &Identity,
        current: &Current,
    ) -> disk::Result<Option<Enrolment>> {
        let Presented { issuance, unix_s, provenance, .. } = self.presented;
        provenance.map_or(Ok(None), |it| it.news(identity, (issuance, unix_s), current))
    }

    /// Whether another key has enrolled with this device's token, which a seam that has lost decisions can let happen.
    pub fn has_twin(&self, identity: &Identity, current: &Current) -> disk::Result<bool> {
        let Some(provenance) = self.presented.provenance else { return Ok(false) };
        Ok(enrolment_of(identity, current)?.is_some_and(|it| it.key_hash != provenance.key_hash)
            && provenance.prove(identity, self.presented.issuance, current)? == Proof::Namesake)
    }

    /// The device's enrolment as it should be once its certificate is renewed now.
    pub fn renewed_enrolment(
        &self,
        identity: &Identity,
        current: &Current,
    ) -> disk::Result<Option<Enrolment>> {
        let known = self.presented.provenance.map_or(Ok(None), |_| enrolment_of(identity, current))?;
        Ok(known.map(|known| Enrolment { certified_unix_s: self.today(current), ..known }))
    }

    /// The server's clock, in seconds since 1970.
    pub fn today(&self, current: &Current) -> u64 {
        self.presented.unix_s + (current.now - self.connected_at).as_secs()
    }

    /// Whether to renew the device's certificate now. If so, it counts as renewed.
    pub fn take_renewal(&mut self, identity: &Identity, current: &Current) -> disk::Result<bool> {
        let (age, known_at) = self.age;
        let life = current.cluster_map.placement.rulings.certificate_life;
        let is_old = age + (current.now - known_at) > life / RENEWAL_DIVISOR;
        let is_orphaned = !self.has_renewed && self.presented.distrusted(current).is_some();
        // A renewal would keep that date, on a member's word.
        let is_postdated = is_orphaned && self.presented.issuance.issued_unix_s > self.today(current);
        if self.bar.is_some() || is_postdated || !(is_old || is_orphaned) {
            return Ok(false);
        }
        if let Some(provenance) = self.presented.provenance
            && provenance.prove(identity, self.presented.issuance, current)? != Proof::Enrolled
        {
            return Ok(false);
        }
        self.age = (Duration::ZERO, current.now);
        self.has_renewed = true;
        Ok(true)
    }

    /// Takes those of some sealed editions that the device can have known. It may have copied others from another device.
    pub fn take_lost_editions(&mut self, identity: &Identity, mut editions: Vec<SealedEdition>) {
        let Issuance { edition, next_edition, .. } = self.presented.issuance;
        editions.retain(|it| it.role == identity.role && (it.id == edition || it.id >= next_edition));
        self.lost_editions = editions;
    }

    /// The key that signs those seals.
    pub fn sealing_key(&self) -> Option<KeyPrint> {
        self.presented.sealing_key
    }

    /// The incarnation of the cluster in which the device enrolled.
    pub fn enrolled_in(&self) -> Incarnation {
        self.presented.issuance.next_edition.incarnation
    }

    pub fn lost_editions(&self) -> &[SealedEdition] {
        &self.lost_editions
    }

    /// Whether the current edition of its role is the only one that the device can have known.
    pub fn knows_one_edition(&self, identity: &Identity, current: &Current) -> bool {
        self.lost_editions.is_empty()
            && current.topology.roles.editions_since(identity.role, self.presented.issuance.edition).len()
                <= 1
    }

    /// Checks that an edition which the device can have known lets it replace a row of its app's in its home.
    pub fn check_change(&self, identity: &Identity, key: &str, current: &Current) -> Result<(), Forbidden> {
        if key::is_system(key) {
            return Err(Forbidden::Write(identity.role, identity.home, key.into()));
        }
        let removal =
            [Edit { scope: identity.home, key: key.into(), op: Op::Remove { replaces: Vec::new() } }];
        let known = (self.presented.issuance.edition, &self.lost_editions[..]);
        current.topology.check_group_since(identity, known, &removal).map(drop)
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
        let known = (self.presented.issuance.edition, &self.lost_editions[..]);
        let creations = current.topology.check_group_since(identity, known, edits)?;
        if let Err(forbidden) = verdict {
            if !std::mem::replace(&mut self.is_outdated, true) {
                tracing::warn!(device = %identity.device, %forbidden, "took a group under an earlier edition");
            }
            outbox.counts.outdated_groups += 1;
        }
        Ok(creations)
    }
}

impl Presented {
    /// Its provenance, if its issuer is shut out.
    fn distrusted(self, current: &Current) -> Option<Provenance> {
        self.provenance.filter(|it| it.is_distrusted(current))
    }
}

fn bar(
    identity: &Identity,
    presented: Presented,
    current: &Current,
) -> disk::Result<Result<Option<Bar>, Goodbye>> {
    let rulings = &current.cluster_map.placement.rulings;
    let proof = presented
        .distrusted(current)
        .map(|it| it.prove(identity, presented.issuance, current))
        .transpose()?;
    let issued_unix_s = match presented.provenance {
        Some(provenance) => provenance.date(identity, presented.issuance, current)?,
        None => presented.issuance.issued_unix_s,
    };
    let vouched_unix_s = match (current.cluster_map.ruling_on(identity.device), proof) {
        (Some(Ruling::Discarded), _) => return Ok(Err(Goodbye::Discarded)),
        (Some(Ruling::Revoked), _) => return Ok(Ok(Some(Bar::Revoked))),
        // Only a revocation opens the quarantine to it, or it could plant groups under the name of any device.
        (_, Some(Proof::Forged)) => {
            let reason = "this certificate's server is shut out, and the device did not enrol as it says: \
                to deliver the outbox into quarantine, ask an operator to revoke the device";
            return Ok(Err(Goodbye::Rejected(reason.into())));
        }
        (_, Some(Proof::Unproven)) => return Ok(Ok(Some(Bar::Unproven))),
        (Some(Ruling::Reinstated(unix_s)), _) => unix_s.max(issued_unix_s),
        (None, _) => issued_unix_s,
    };
    let age = Duration::from_secs(presented.unix_s.saturating_sub(vouched_unix_s));
    Ok(Ok((age > rulings.certificate_life).then_some(Bar::Expired)))
}
