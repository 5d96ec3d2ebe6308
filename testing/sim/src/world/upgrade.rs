//! A world that starts at the oldest format, and is finalized while it runs.
//!
//! All servers rise in one instant, since the handshakes that spread a format belong to the real shell.

use seamline_core::{Format, Identity, Negotiated};

use super::{Happening, Node, World};

/// One device in so many never offers a later format than the oldest.
const OUTDATED_EVERY: usize = 3;

impl World {
    /// Call it before the world first runs.
    pub fn start_before_upgrade(&mut self) {
        self.format = Format::OLDEST;
        self.has_outdated_devices = true;
        self.agenda.schedule(self.dice.up_to(self.plan.turmoil_time * 3 / 2), Happening::Finalize);
    }

    pub(super) fn finalize(&mut self) {
        if std::mem::replace(&mut self.format, Format::LATEST) == Format::LATEST {
            return;
        }
        for id in self.servers() {
            if let Some(server) = &mut self.host(id).server {
                server.reach_format(Format::LATEST);
                self.wake(Node::Server(id), self.now);
            }
        }
        self.coverage.note("upgrade: finalized");
    }

    /// What a device's handshake would agree now.
    pub(super) fn negotiate(&self, device: usize) -> Negotiated {
        let is_outdated = self.has_outdated_devices && device.is_multiple_of(OUTDATED_EVERY);
        let offered = if is_outdated { Format::OLDEST } else { Format::LATEST };
        Negotiated { agreed: offered.min(self.format), offered }
    }

    /// The same for a caller of the simulator's own.
    pub(super) fn negotiate_latest(&self) -> Negotiated {
        Negotiated { agreed: self.format, offered: Format::LATEST }
    }

    /// A library of the oldest format drops its covered groups at a restore, so an alarm names it unless that went back in time.
    pub(super) fn is_due_to_be_named(&self, identity: &Identity) -> bool {
        let device = self.handhelds.iter().position(|handheld| handheld.identity == *identity);
        self.is_restored_by_default && device.is_some_and(|it| self.negotiate(it).offered == Format::OLDEST)
    }
}
