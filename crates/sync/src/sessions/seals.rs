//! Sealing the rights that a device is sent, on a link whose format has [seals](SealedRight).

use seamline_cluster::{Current, SessionId};
use seamline_core::protocol::{KeyedRow, ToDevice};
use seamline_core::rights::{Right, SealedRight};
use seamline_core::{DeviceId, Identity, Position};
use seamline_store::disk::Result;

use super::Sessions;

/// The message that must go just before a cut or a stage with these rows, if any of them needs a seal.
pub(crate) fn seals_for<'a>(
    rows: impl Iterator<Item = &'a KeyedRow>,
    (device, cut): (DeviceId, Position),
    current: &Current,
) -> Option<ToDevice> {
    let rights = SealedRight::among(rows, device, cut).into_iter();
    let seals =
        Vec::from_iter(rights.map(|right| right.sealed(device, current.state.fingerprint_key()).seal));
    (!seals.is_empty()).then_some(ToDevice::Seals(seals))
}

impl Sessions {
    /// Answers a device that got these rights without seals.
    pub(super) fn seal_again(&mut self, id: SessionId, keys: &[String], current: &Current) -> Result<()> {
        let (Identity { device, home, .. }, state) = (&self.sessions[&id].identity, current.state);
        let (own, mut sealed) = (Right::prefix_of_device(*device), Vec::new());
        for key in keys.iter().filter(|key| key.starts_with(&own)) {
            let row = state.row(*home, key)?;
            let right = state.position().and_then(|cut| SealedRight::of_row(key, &row, *device, cut));
            sealed.extend(right.map(|right| right.sealed(*device, state.fingerprint_key())));
        }
        self.outbox.tell_device(id, ToDevice::SealedRights(sealed));
        Ok(())
    }
}
