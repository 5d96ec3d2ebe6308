//! Storing, asking for and sweeping the device's [seals](crate::seals).
//!
//! A right that came on a link of format 33 has no seal, and the seal of a server that has been shut out is as good as none.
//! So after a session's first cut the device asks for those that it lacks: first for the rights that it holds, and then for
//! those that it has used up, whose sales it would offer again after a restore. A server seals only what its own rows have.

use std::mem;

use seamline_core::limits::SEALS_ASKED_MAX;
use seamline_core::protocol::{ToDevice, ToServer};
use seamline_core::rights::SealedRight;
use seamline_core::{Format, Moment};

use super::Replica;
use crate::outbox::Recent;
use crate::seals::Renewal;
use crate::storage::Storage;
use crate::{Error, seals};

impl<S: Storage> Replica<S> {
    /// Must see each of a server's messages as it comes, before any cut is written.
    pub(super) fn store_seals(&mut self, message: &ToDevice) -> Result<(), Error> {
        self.seals.take(message, self.identity.device).map_or(Ok(()), |batch| self.io.write(&batch))
    }

    /// Follows a session's first cut.
    pub(super) fn start_asking_for_seals(&mut self, now: Moment) -> Result<(), Error> {
        if mem::take(&mut self.seals.unanswered) > 0 {
            self.seals.renewal = Renewal::default();
        }
        self.ask_for_seals(now, Some(""))
    }

    /// Follows the news of a shut-out.
    pub(super) fn renew_seals(&mut self, now: Moment) -> Result<(), Error> {
        self.seals.renewal = Renewal::default();
        if self.uplink.is_up_to_date() { self.ask_for_seals(now, Some("")) } else { Ok(()) }
    }

    /// Asks for the seals of the next few held rights that lack one, after the right with this key, or else takes a step of
    /// the renewal. Each step waits for an answer, even if it asks for nothing, so that a large table holds up no sale.
    fn ask_for_seals(&mut self, now: Moment, after: Option<&str>) -> Result<(), Error> {
        if self.uplink.format() < Some(Format::V34) {
            return Ok(());
        }
        let mut lacking = Vec::new();
        for key in self.wallet.right_keys().filter(|key| after.is_some_and(|after| key.as_str() > after)) {
            if lacking.len() == SEALS_ASKED_MAX {
                break;
            } else if !seals::has_seal(self.io.storage(), key, &self.topology.distrust)? {
                lacking.push(key.clone());
            }
        }
        let asked = if lacking.is_empty() {
            self.seals.renewal.step(self.io.storage(), &self.topology.distrust)?
        } else {
            Some(lacking)
        };
        if let Some(keys) = asked {
            self.seals.unanswered += 1;
            self.uplink.send(now, &mut self.io, ToServer::AskForSeals(keys));
        }
        Ok(())
    }

    /// Follows the answer, whose seals have been written.
    pub(super) fn note_sealed(&mut self, now: Moment, rights: &[SealedRight]) -> Result<(), Error> {
        self.seals.unanswered = self.seals.unanswered.saturating_sub(1);
        if !rights.is_empty() {
            self.io.want_sync();
        }
        self.ask_for_seals(now, rights.last().map(|last| last.key.as_str()))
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
