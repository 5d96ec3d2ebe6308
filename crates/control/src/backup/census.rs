//! What a backup must include, to have all that had a receipt when it began.
//!
//! The backup first asks every member what its log holds. [`Turnout`] says whose answer it can do without.

use std::collections::BTreeMap;

use seamline_cluster::{BackupStage, Placement};
pub use seamline_core::receipts::Shortfall;
use seamline_core::receipts::Turnout;
use seamline_core::{Position, ServerId, Topology, fail_point};
use seamline_store::Frontier;

use super::contents::batches;
use super::{Answer, Ask, BackupAnswer, BackupRequest, Course, Reach};

const HOLDERS_MIN: usize = 3;

/// The members' answers to [`Self::request`].
pub struct Census {
    members: Vec<ServerId>,
    removed: Vec<ServerId>,
    /// For each that has answered: what it holds, and the peers that it has caught up with since it started.
    answered: BTreeMap<ServerId, (Frontier, Vec<ServerId>)>,
    reaches: BTreeMap<ServerId, Reach>,
}

impl Census {
    /// Begins one of this topology's members.
    pub fn new(topology: &Topology) -> Self {
        let members = topology.servers.keys().copied().collect();
        Self { members, removed: Vec::new(), answered: BTreeMap::new(), reaches: BTreeMap::new() }
    }

    /// Notes the removed servers that may hold what no member has.
    pub fn note_removed(&mut self, Placement { removed, shut_out, .. }: &Placement) {
        self.removed = removed.keys().copied().filter(|it| !shut_out.contains(it)).collect();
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
            Some(Answer::Held { held, caught_up_with }) => {
                drop(self.answered.insert(member, (held, caught_up_with)))
            }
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

    /// Takes a member for silent if the backup's cut lacks something that it held.
    pub fn hold_against(&mut self, course: &Course) {
        self.answered.retain(|_, (held, _)| course.frontier().covers(held));
    }

    /// None if these answers cover every receipt.
    pub fn shortfall(&self) -> Option<Shortfall> {
        let heard = self.answered.iter().map(|(&member, (_, peers))| (member, peers.clone())).collect();
        let shortfall =
            Turnout { heard, silent: self.silent(), removed: self.removed.clone() }.shortfall(|_| true);
        shortfall
            .filter(|it| !(matches!(it, Shortfall::Silent(_)) && fail_point!("backup-ignores-silent-pair")))
    }

    /// What to ask a server once a whole backup is written, if this census was taken since.
    ///
    /// Servers of an earlier release have devices drop what a recorded backup has. So it is recorded only if its cut is also in
    /// three members' logs, or in all if there are fewer: a cluster that loses two disks should need no restore.
    pub fn request_to_record(&self, cut: &Frontier) -> Option<BackupRequest> {
        let holders = self.answered.values().filter(|(held, _)| held.covers(cut)).count();
        (holders >= self.members.len().min(HOLDERS_MIN))
            .then_some(BackupRequest(Ask::Record(BackupStage::Written, cut.clone())))
    }

    pub(super) fn silent(&self) -> Vec<ServerId> {
        self.members.iter().copied().filter(|it| !self.answered.contains_key(it)).collect()
    }

    /// The silent members, and the removed servers that may hold what no member has.
    pub(super) fn unheard(&self) -> Vec<ServerId> {
        [self.silent(), self.removed.clone()].concat()
    }

    pub(super) fn held(&self) -> impl Iterator<Item = Position> {
        let answers = self.answered.values().filter(|_| !fail_point!("backup-of-any-cut"));
        answers.flat_map(|(held, _)| held.positions())
    }
}

#[cfg(test)]
mod tests {
    use seamline_core::{Incarnation, LaneId, ServerInfo};

    use super::*;

    /// Of three members, each of which holds so many batches and has caught up with these, for a cut of ten batches.
    fn shortfall(answers: &[(u16, u64, &[u16])]) -> Option<Shortfall> {
        let root = "tour".parse().unwrap();
        let info = |id| (ServerId(id), ServerInfo { address: format!("host:{id}"), region: String::new() });
        let topology = Topology {
            incarnation: Incarnation::FIRST,
            version: 1,
            root,
            servers: (1..=3).map(info).collect(),
            scopes: [(root, (1..=3).map(ServerId).collect())].into(),
            roles: Default::default(),
            revoked: Default::default(),
            distrust: Default::default(),
            sealed_scopes: Default::default(),
            stock_scopes: Default::default(),
        };
        let last = |number| Position { lane: LaneId { server: ServerId(1), nonce: 1 }, number };
        let (mut census, mut course) = (Census::new(&topology), Course::new(topology.clone()));
        for &(member, batches, peers) in answers {
            let (held, caught_up_with) =
                ([last(batches)].into_iter().collect(), peers.iter().copied().map(ServerId).collect());
            census.on_answer(ServerId(member), BackupAnswer(Some(Answer::Held { held, caught_up_with })));
        }
        let (at, digest) = (last(10), Default::default());
        let snapshot = Answer::Snapshot { at, frontier: [at].into_iter().collect(), digest, topology };
        course.on_answer(root, BackupAnswer(Some(snapshot))).unwrap();
        census.hold_against(&course);
        census.shortfall()
    }

    #[test]
    fn a_backup_can_do_without_one_member_that_is_silent_or_beyond_its_cut() {
        assert_eq!(shortfall(&[(1, 10, &[2, 3]), (2, 9, &[1, 3])]), None);
        assert_eq!(shortfall(&[(1, 10, &[2, 3]), (2, 9, &[1, 3]), (3, 11, &[1, 2])]), None);
        let both = Shortfall::Silent(vec![ServerId(2), ServerId(3)]);
        assert_eq!(shortfall(&[(1, 10, &[2, 3]), (2, 11, &[1, 3])]), Some(both));
    }

    #[test]
    fn a_backup_is_recorded_only_if_three_members_hold_its_cut() {
        let lane = LaneId { server: ServerId(1), nonce: 1 };
        let through = |number| Frontier::from_iter([Position { lane, number }]);
        let is_recorded = |members: u16, held: &[u64]| {
            let answered = (1..).zip(held).map(|(id, &last)| (ServerId(id), (through(last), Vec::new())));
            let members = (1..=members).map(ServerId).collect();
            let census = Census {
                members,
                removed: Vec::new(),
                answered: answered.collect(),
                reaches: BTreeMap::new(),
            };
            census.request_to_record(&through(10)).is_some()
        };
        assert!(is_recorded(5, &[10, 11, 12]) && is_recorded(1, &[10]));
        assert!(!is_recorded(3, &[10, 10]) && !is_recorded(3, &[10, 10, 9]));
    }

    #[test]
    fn it_is_in_doubt_if_another_has_started_since_it_heard_from_that_one() {
        let doubt = Shortfall::Unrepaired(ServerId(3), ServerId(2));
        assert_eq!(shortfall(&[(1, 10, &[2, 3]), (2, 9, &[1])]), Some(doubt));
    }
}
