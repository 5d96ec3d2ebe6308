//! When a device may forget a group that a cut has covered.
//!
//! A cut is on two disks, and for as long as the third host is away it is on no more. So before the device drops any of
//! its [`Recent`] groups, it consults its home's hosts. Each answers from a cut of its own that has all that the device
//! has seen. Once three have, no two disks can take those groups with them. That takes one round for every few megabytes.

use rand::Rng;
use seamline_core::Moment;
use seamline_core::protocol::{RequestId, ToServer};

use super::Replica;
use crate::outbox::Recent;
use crate::storage::Storage;
use crate::uplink::Uplink;
use crate::{Error, GroupNumber};

/// So many hosts must answer, or all if the home has fewer.
pub(crate) const DISKS: usize = 3;
/// The root has every server for a host.
pub(crate) const ASKED_MAX: usize = 5;

#[derive(Default)]
pub(super) struct ThirdDisk {
    /// Whether there may be something to drop.
    pub is_due: bool,
    /// The last group that is known to be on enough disks.
    through: GroupNumber,
    round: Option<Round>,
}

/// It lasts until every host has answered or been given up, so that an absent one has one of the device's reads at most.
struct Round {
    through: GroupNumber,
    requests: Vec<RequestId>,
    answers_lacking: usize,
}

impl ThirdDisk {
    /// Forgets what the hosts have said, since their history is lost.
    pub fn start_over(&mut self, uplink: &mut Uplink) {
        let requests = self.round.take().into_iter().flat_map(|round| round.requests);
        requests.for_each(|id| uplink.abandon_request(id));
        *self = Self { is_due: true, ..Self::default() };
    }

    fn take_answers(&mut self, uplink: &mut Uplink) {
        let Some(Round { through, requests, answers_lacking }) = &mut self.round else { return };
        requests.retain(|&id| {
            let reply = uplink.take_reply(id);
            *answers_lacking = answers_lacking.saturating_sub(usize::from(matches!(reply, Some(Ok(_)))));
            reply.is_none()
        });
        if *answers_lacking == 0 && self.through < *through {
            (self.through, self.is_due) = (*through, true);
        }
        if requests.is_empty() {
            self.round = None;
        }
    }
}

impl<S: Storage> Replica<S> {
    /// Drops some of the oldest covered groups, or asks whether it may. After a round that fails it waits for more to be
    /// covered, or for another connection.
    pub(super) fn drop_old_groups(&mut self, now: Moment) -> Result<(), Error> {
        self.third_disk.take_answers(&mut self.uplink);
        if !self.third_disk.is_due {
            return Ok(());
        }
        let mut recent = Recent::load(self.io.storage())?;
        if let Some(batch) = recent.trim(self.io.storage(), self.third_disk.through)? {
            return self.io.write(&batch);
        }
        if recent.has_surplus() && self.third_disk.round.is_none() {
            self.consult_hosts(now);
        }
        self.third_disk.is_due = false;
        Ok(())
    }

    fn consult_hosts(&mut self, now: Moment) {
        let hosts = self.topology.hosts(self.identity.home);
        let (first, mut requests) = (self.random.random_range(0..hosts.len().max(1)), Vec::new());
        for &host in hosts.iter().cycle().skip(first).take(hosts.len().min(ASKED_MAX)) {
            let id = RequestId(self.random.random());
            requests
                .extend(self.uplink.request_for_itself(now, id, ToServer::Consult(id, host)).map(|()| id));
        }
        let answers_lacking = hosts.len().clamp(1, DISKS);
        self.third_disk.round = Some(Round { through: self.outbox.covered(), requests, answers_lacking });
    }
}
