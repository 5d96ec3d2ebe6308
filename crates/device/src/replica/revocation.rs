//! What a replica keeps of revocations: those that were made on site, and the doubt about its own rights.
//!
//! An operator may release those meanwhile, and only a cut tells the device so. Its reinstatement comes before that cut, which
//! may be hours later if the link drops, and its first host may lag behind the one that made the release. So from the revocation
//! until it has a cut with all that its home's hosts had confirmed by then, its rights are *in doubt*, and it sells as if it
//! held none.

use std::time::Duration;

use rand::Rng;
use seamline_core::protocol::{RequestId, ToServer};
use seamline_core::{Moment, Revocation};

use super::Replica;
use crate::storage::{self, Storage, Table, WriteBatch};
use crate::{Error, Whose};

const ASKING_INTERVAL: Duration = Duration::from_secs(1);

/// The request for the cut that ends a doubt.
#[derive(Default)]
pub(super) struct DoubtCensus {
    request: Option<RequestId>,
    ask_at: Moment,
}

impl<S: Storage> Replica<S> {
    /// The revocations that were last [kept](Self::keep_revocations_on_site).
    pub(crate) fn revocations_on_site(&mut self) -> Result<Vec<Revocation>, Error> {
        self.revocations_on_site = storage::load(self.io.storage(), &on_site_key())?.unwrap_or_default();
        Ok(self.revocations_on_site.clone())
    }

    /// Saves a copy of the mesh's revocations. If the disk is full, the next call does.
    pub(crate) fn keep_revocations_on_site(&mut self, revocations: &[Revocation]) {
        if self.revocations_on_site != revocations {
            let mut batch = WriteBatch::default();
            batch.put(on_site_key(), &revocations);
            if self.io.save(&batch).is_ok() {
                self.revocations_on_site = revocations.into();
            }
        }
    }

    /// Whether it was revoked, and sells none of its rights until it has heard of every release.
    pub fn doubts_its_rights(&self) -> bool {
        self.wallet.is_in_doubt()
    }

    /// Takes over the doubt of an earlier run.
    pub(super) fn load_doubt(&mut self, now: Moment) -> Result<(), Error> {
        self.wallet.set_in_doubt(now, self.io.storage().get(&doubt_key())?.is_some());
        Ok(())
    }

    /// Adds the doubt to the batch of a new topology, which may lift the revocation that shows it.
    pub(super) fn store_doubt(&self, batch: &mut WriteBatch) {
        if self.wallet.is_in_doubt() {
            batch.put(doubt_key(), &());
        }
    }

    /// Begins or ends the doubt. It must be called between a revocation and its lifting.
    pub(super) fn follow_revocation(&mut self, now: Moment) {
        let was_in_doubt = self.wallet.is_in_doubt();
        let is_barred = self.check_may_confirm().is_err();
        if let Some(outdated) = self.doubt_census.request.take_if(|_| is_barred) {
            self.uplink.abandon_request(outdated);
        }
        let is_in_doubt = is_barred || (was_in_doubt && !self.has_heard_of_releases(now));
        if is_in_doubt == was_in_doubt {
            return;
        }
        self.wallet.set_in_doubt(now, is_in_doubt);
        let mut batch = WriteBatch::default();
        if is_in_doubt {
            self.store_doubt(&mut batch);
        } else {
            batch.delete(doubt_key());
        }
        // If the disk is full, the next topology saves the doubt. One that stays there lasts only until the next run's first cut.
        self.io.save(&batch).ok();
    }

    /// Asks for a cut with every release, and says whether that has come.
    fn has_heard_of_releases(&mut self, now: Moment) -> bool {
        if let Some(reply) = self.doubt_census.request.and_then(|id| self.uplink.take_reply(id)) {
            self.doubt_census.request = None;
            return reply.is_ok() && self.uplink.is_up_to_date();
        }
        if self.doubt_census.request.is_none()
            && self.doubt_census.ask_at <= now
            && self.uplink.is_up_to_date()
        {
            let id = RequestId(self.random.random());
            let request = ToServer::HearAll(id, self.as_spoken(Whose::GivenByHostsOf(self.identity.home)));
            self.doubt_census.ask_at = now + ASKING_INTERVAL;
            self.doubt_census.request = self.uplink.request_for_itself(now, id, request).ok().map(|()| id);
        }
        false
    }
}

fn on_site_key() -> Vec<u8> {
    Table::Topology.key_at(0, "revoked-on-site")
}

fn doubt_key() -> Vec<u8> {
    Table::Topology.key_at(0, "rights-in-doubt")
}
