//! Keeping out the apps that their cluster [no longer serves](seamline_core::Format::serves).
//!
//! Such a device is sent away before its greeting is read. So it works as if offline, and keeps its outbox until it is updated.
//! Its handshake is completed first, since only its certificate tells operators which device it is.
//!
//! A revoked one is let in, so that it hears that and stops selling. It is shown nothing, and uploads only into quarantine.

use seamline_cluster::{Current, SessionId};
use seamline_core::protocol::{Bar, Goodbye};
use seamline_store::disk::Result;

use super::Sessions;

impl Sessions {
    /// Ends a session that has just begun, if it is of such an app.
    pub(super) fn keep_out_old_app(&mut self, id: SessionId, current: &Current) -> Result<()> {
        let Some(session) = self.sessions.get(&id) else { return Ok(()) };
        let app = session.link.offered;
        if current.format().serves(app) || session.entitlement.bar == Some(Bar::Revoked) {
            return Ok(());
        }
        self.tell_recovery_of_old_app(id, current)?;
        self.tell_region_roll_of_old_app(id, current)?;
        let reason = format!(
            "this release has format {app}, which the cluster no longer serves: update it, and it delivers all that it has saved"
        );
        self.dismiss(id, Goodbye::Rejected(reason));
        Ok(())
    }
}
