//! What the members tell a backup of their logs: which of them answer, how far back each log reaches, and what it holds.
//!
//! That picks the backup's sources. Whether it has every receipt is for the census of the server that gives it its cut.

use std::collections::BTreeMap;

use seamline_cluster::BackupStage;
use seamline_core::{ServerId, Topology};
use seamline_store::Frontier;

use super::contents::batches;
use super::{Answer, Ask, BackupAnswer, BackupRequest, Reach};

const HOLDERS_MIN: usize = 3;

/// The members' answers to [`Self::request`].
pub struct Survey {
    members: Vec<ServerId>,
    /// What each that has answered holds.
    answered: BTreeMap<ServerId, Frontier>,
    reaches: BTreeMap<ServerId, Reach>,
}

impl Survey {
    /// Begins one of this topology's members.
    pub fn new(topology: &Topology) -> Self {
        let members = topology.servers.keys().copied().collect();
        Self { members, answered: BTreeMap::new(), reaches: BTreeMap::new() }
    }

    /// What to ask each member.
    pub fn request() -> BackupRequest {
        BackupRequest(Ask::Held)
    }

    /// What else to ask each, if the backup may be partial.
    pub fn request_for_reach() -> BackupRequest {
        BackupRequest(Ask::Reach)
    }

    /// Takes one member's answer.
    pub fn on_answer(&mut self, member: ServerId, answer: BackupAnswer) {
        match answer.0 {
            Some(Answer::Held { held, .. }) => drop(self.answered.insert(member, held)),
            Some(Answer::Reach(reach)) => drop(self.reaches.insert(member, reach)),
            _ => {}
        }
    }

    /// Of the members that are fit, the one whose log reaches furthest back.
    pub fn longest_log(&self, is_fit: impl Fn(ServerId) -> bool) -> Option<(ServerId, Reach)> {
        let fit = self.reaches.iter().filter(|(member, _)| is_fit(**member));
        let longest = fit.min_by_key(|(_, reach)| (!reach.meets_latest_backup, batches(&reach.base)));
        longest.map(|(&member, reach)| (member, reach.clone()))
    }

    /// Whether a member has answered.
    pub fn has_heard(&self, member: ServerId) -> bool {
        self.answered.contains_key(&member)
    }

    /// What to ask a server once a whole backup is written, if this survey was taken since.
    ///
    /// Servers of an earlier release have devices drop what a recorded backup has. So it is recorded only if its cut is also in
    /// three members' logs, or in all if there are fewer: a cluster that loses two disks should need no restore.
    pub fn request_to_record(&self, cut: &Frontier) -> Option<BackupRequest> {
        let holders = self.answered.values().filter(|held| held.covers(cut)).count();
        (holders >= self.members.len().min(HOLDERS_MIN))
            .then_some(BackupRequest(Ask::Record(BackupStage::Written, cut.clone())))
    }

    /// The members that have not answered.
    pub fn silent(&self) -> Vec<ServerId> {
        self.members.iter().copied().filter(|&it| !self.has_heard(it)).collect()
    }
}

#[cfg(test)]
mod tests {
    use seamline_core::{LaneId, Position};

    use super::*;

    #[test]
    fn a_backup_is_recorded_only_if_three_members_hold_its_cut() {
        let lane = LaneId { server: ServerId(1), nonce: 1 };
        let through = |number| Frontier::from_iter([Position { lane, number }]);
        let is_recorded = |members: u16, held: &[u64]| {
            let answered = (1..).zip(held).map(|(id, &last)| (ServerId(id), through(last)));
            let members = (1..=members).map(ServerId).collect();
            let survey = Survey { members, answered: answered.collect(), reaches: BTreeMap::new() };
            survey.request_to_record(&through(10)).is_some()
        };
        assert!(is_recorded(5, &[10, 11, 12]) && is_recorded(1, &[10]));
        assert!(!is_recorded(3, &[10, 10]) && !is_recorded(3, &[10, 10, 9]));
    }
}
