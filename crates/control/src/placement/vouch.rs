//! An operator's word that a server's disk was not restored.
//!
//! A starting voter cannot tell its own disk from an old copy, so it waits to hear from all the other voters. If one
//! of those is dead, it waits for ever. But the operator can tell, and a voter whose disk has all that it ever wrote is
//! just what plain Raft assumes. It goes on from that disk in the same epoch, and nothing can be granted twice.
//!
//! A vouch names one start of the server, and acts at once on the seams that are waiting. Nothing of it is kept, so
//! it cannot cover a disk that is put in later. A server refuses it if it knows its disk to be unsound.
//!
//! For the same reason, a server that has heard from too few members counts for no majority of them. A vouch ends that too.

use seamline_cluster::{Progress, is_majority};
use seamline_core::{Scope, ServerId};
use serde::{Deserialize, Serialize};

use super::{OrderRefusal, Overview, Verdict};

/// Names one start of a server.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Start(pub u64);

/// What a vouch for one start of a server comes to. It is agreed once none of the server's seams is waiting.
pub(super) fn verdict(server: ServerId, start: Start, overview: &Overview) -> Verdict {
    let standing = overview.present.get(&server).ok_or(OrderRefusal::Silent(server))?;
    if standing.start != start {
        return Err(OrderRefusal::Restarted(server));
    }
    if standing.waiting.iter().any(|(_, unsound)| unsound.is_none()) {
        return Ok(Progress::Submitted);
    }
    match standing.waiting.iter().find_map(|&(scope, unsound)| Some((scope, unsound?))) {
        Some((scope, unsound)) => Err(OrderRefusal::CannotVouch(server, scope, unsound)),
        None if standing.is_unsure => Ok(Progress::Submitted),
        None => Ok(Progress::Agreed),
    }
}

impl Overview {
    /// The members that count for no majority yet, if there would be one with them and is none without.
    pub fn unsure_members(&self) -> Vec<ServerId> {
        let topology = &self.placement.topology;
        let is_unsure = |member: &ServerId| self.present.get(member).is_some_and(|it| it.is_unsure);
        let are_needed = is_majority(topology, |member| self.present.contains_key(&member))
            && !is_majority(topology, |member| self.present.contains_key(&member) && !is_unsure(&member));
        topology.servers.keys().copied().filter(|member| are_needed && is_unsure(member)).collect()
    }

    /// The servers that an operator could vouch for, if that would give a seam with a silent voter its quorum back.
    pub fn to_vouch_for(&self, scope: Scope) -> Vec<ServerId> {
        let voters = self.voters(scope);
        let (mut running, mut sound) = (0, Vec::new());
        for (&voter, standing) in self.present.iter().filter(|(server, _)| voters.contains(server)) {
            match standing.waiting.iter().find(|(waiting, _)| *waiting == scope) {
                None => running += 1,
                Some((_, None)) => sound.push(voter),
                Some((_, Some(_))) => {}
            }
        }
        let is_any_silent = voters.iter().any(|voter| !self.present.contains_key(voter));
        let would_help = 2 * (running + sound.len()) > voters.len() && self.leader(scope).is_none();
        if is_any_silent && would_help { sound } else { Vec::new() }
    }
}
