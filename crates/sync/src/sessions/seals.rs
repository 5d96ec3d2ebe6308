//! Sealing the rights that a device is sent, and taking the seals that it shows, on a link whose format has [seals](SealedRight).

use seamline_cluster::{Current, SessionId};
use seamline_core::protocol::{KeyedRow, ToDevice};
use seamline_core::rights::{Right, Seal, SealedRight, SealedRoot, ShownSeals};
use seamline_core::{Bytes, DeviceId, Edit, Identity, Issuer, KeyPrint, Position};
use seamline_store::disk::Result;

use super::Sessions;
use crate::access::{sealing_keys, tags};

/// The message that must go just before a cut or a stage with these rows, if any of them needs a seal.
pub(crate) fn seals_for<'a>(
    rows: impl Iterator<Item = &'a KeyedRow>,
    (device, cut): (DeviceId, Position),
    current: &Current,
) -> Option<ToDevice> {
    seal_for(&SealedRight::among(rows, device, cut), device, current)
}

fn seal_for(rights: &[SealedRight], device: DeviceId, current: &Current) -> Option<ToDevice> {
    let root = SealedRoot::Unsigned(SealedRight::root_of(rights, device)?);
    let issuer = Issuer { server: current.me, incarnation: current.topology.incarnation };
    Some(ToDevice::Seals(Seal { issuer, commission: Bytes::new(), root }))
}

/// Takes the seals off an uploaded group, and remembers those that count. The connection has dropped any false signature.
pub(super) fn take_seals(edits: &mut Vec<Edit>, seals: &mut ShownSeals<SealedRight>, current: &Current) {
    let shown = SealedRight::take_from(edits);
    if !shown.is_empty() {
        seals.forget_oldest();
    }
    shown.into_iter().for_each(|right| seals.add(right.key.clone(), right));
    // A server may have been shut out since its seal was shown.
    seals.retain(|right| right.is_proof_in(current.topology));
}

impl Sessions {
    /// Has the root record the key that will seal a session's rights, unless this server has done that.
    pub(super) fn note_sealing_key(&mut self, id: SessionId, current: &Current) {
        let entitlement = &self.sessions[&id].entitlement;
        if let Some(key) = entitlement.sealing_key() {
            self.note_key(key, entitlement.today(current), current);
        }
    }

    /// The same before any device calls, since a backup may come first. For that reason, a server with real links also
    /// says here that those take no old command. Call it at every tick.
    pub(super) fn note_first_sealing_key(&mut self, current: &Current) -> Result<()> {
        let can_note = current.state.hosts(current.topology.root);
        if let Some((key, unix_s)) = self.first_sealing_key.take_if(|_| can_note) {
            self.note_key(key, unix_s, current);
            self.uploads.clerk.accepted.extend(current.bar_to_old_commands()?);
        }
        Ok(())
    }

    fn note_key(&mut self, key: KeyPrint, unix_s: u64, current: &Current) {
        if self.noted_sealing_key.replace(key) != Some(key) {
            self.uploads.clerk.accepted.push_back(sealing_keys::note(key, unix_s, current));
        }
    }

    /// Has the root record the tag of a device that has called with a certificate, as each one that gets a sealing key has.
    pub(super) fn note_tag(&mut self, id: SessionId, current: &Current) -> Result<()> {
        let session = &self.sessions[&id];
        if session.entitlement.sealing_key().is_some()
            && let Some(note) = tags::note(session.identity.device, current)?
        {
            self.uploads.clerk.submit(note);
        }
        Ok(())
    }

    /// Answers a device that got these rights without seals.
    pub(super) fn seal_again(&mut self, id: SessionId, keys: &[String], current: &Current) -> Result<()> {
        let (Identity { device, home, .. }, state) = (&self.sessions[&id].identity, current.state);
        let (own, mut sealed) = (Right::prefix_of_device(*device), Vec::new());
        for key in keys.iter().filter(|key| key.starts_with(&own)) {
            let row = state.row(*home, key)?;
            sealed.extend(state.position().and_then(|cut| SealedRight::of_row(key, &row, *device, cut)));
        }
        if let Some(seal) = seal_for(&sealed, *device, current) {
            self.outbox.tell_device(id, seal);
        }
        self.outbox.tell_device(id, ToDevice::SealedRights(sealed));
        Ok(())
    }
}
