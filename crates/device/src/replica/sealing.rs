//! Storing, asking for and sweeping the device's [seals](crate::seals).
//!
//! A right that came on a link of format 33 has no seal, and the seal of a server that has been shut out is as good as none.
//! So after a session's first cut the device asks for those that it lacks.

use seamline_core::Moment;
use seamline_core::limits::SEALS_ASKED_MAX;
use seamline_core::protocol::{ToDevice, ToServer};
use seamline_core::rights::SealedRight;

use super::Replica;
use crate::outbox::Recent;
use crate::storage::Storage;
use crate::{Error, seals};

impl<S: Storage> Replica<S> {
    /// Must see each of a server's messages as it comes, before any cut is written.
    pub(super) fn store_seals(&mut self, message: &ToDevice) -> Result<(), Error> {
        self.seals.take(message, self.identity.device).map_or(Ok(()), |batch| self.io.write(&batch))
    }

    /// Asks for the seals of the next few rights that lack one, after the right with this key.
    pub(super) fn ask_for_seals(&mut self, now: Moment, after: &str) -> Result<(), Error> {
        let mut lacking = Vec::new();
        for key in self.wallet.right_keys().filter(|key| key.as_str() > after) {
            if lacking.len() == SEALS_ASKED_MAX {
                break;
            } else if !seals::has_seal(self.io.storage(), key, &self.topology.distrust)? {
                lacking.push(key.clone());
            }
        }
        if !lacking.is_empty() {
            self.uplink.send(now, &mut self.io, ToServer::AskForSeals(lacking));
        }
        Ok(())
    }

    /// Follows the answer, whose seals have been written.
    pub(super) fn note_sealed(&mut self, now: Moment, rights: &[SealedRight]) -> Result<(), Error> {
        let Some(last) = rights.last() else { return Ok(()) };
        self.io.want_sync();
        self.ask_for_seals(now, &last.key)
    }

    /// Takes a step of the sweep, if one is due and the wallet has every right whose seal came before the last cut.
    pub(super) fn sweep_seals(&mut self) -> Result<(), Error> {
        let rights = &self.wallet.holder().rights;
        if !self.seals.is_sweep_due()
            || !self.uplink.is_up_to_date()
            || !self.view.read(self.io.storage()).holds(rights.scope, &rights.prefix)
        {
            return Ok(());
        }
        let Some(shown) = self.view.resume_token().map(|bookmark| bookmark.position) else { return Ok(()) };
        let may_yet_be_used = |SealedRight { key, cut, .. }: &SealedRight| {
            self.wallet.has_right(key) || (cut.lane == shown.lane && cut.number >= shown.number)
        };
        let kept = (Recent::load(self.io.storage())?.numbers.start, self.outbox.committed().0);
        let batch = self.seals.sweep(self.io.storage(), kept, may_yet_be_used)?;
        self.io.write(&batch)
    }
}
