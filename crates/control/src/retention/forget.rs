//! Telling when a scope's older fingerprints may go.
//!
//! A fingerprint is needed for as long as a lane can bring another group under its dot. A server keeps such a group out of
//! its lane once its cut has the first. So a host waits, in *rounds*, until every member's checkpoint includes:
//!
//! 1. this host's cut. From then on no member admits a namesake;
//! 2. all that they had by then, so that what they had admitted has had time to be sealed.
//!
//! It sweeps once its own cut has all that they had at the end of that. Unlike the floor, it never leaves a member behind,
//! since one that is cut off is just the one that may have a namesake.
//!
//! A removed server counts as a member until it is shut out, since its lane is heard until then.
//!
//! If a namesake comes even so, with an old disk, its scope is [doubted](super::doubt).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use seamline_cluster::Tuning;
use seamline_core::{Moment, Scope, ServerId, fail_point};
use seamline_store::disk::Result;
use seamline_store::{Frontier, State, Sweep};

const ROUNDS: u32 = 2;
/// A wait begins again after so many checkpoints, since it may be for a cut that has been lost. The next is twice as long,
/// since another member's checkpoints may be much rarer.
const PATIENCE_CHECKPOINTS: u32 = 100;

/// Every member, and the frontier of its checkpoint if that is known.
type Checkpoints = BTreeMap<ServerId, Option<Frontier>>;

pub(super) struct Forgetter {
    stages: BTreeMap<Scope, Stage>,
    patience: Duration,
}

enum Stage {
    Waiting(Wait),
    Sweeping(Sweep),
}

struct Wait {
    began_at: Moment,
    patience: Duration,
    rounds_ended: u32,
    target: Frontier,
    /// The members that have reached the target, and all that they had as they did.
    passed: BTreeSet<ServerId>,
    next_target: Frontier,
}

impl Wait {
    fn new(cut: &Frontier, began_at: Moment, patience: Duration) -> Self {
        let (target, next_target) = (cut.clone(), cut.clone());
        Self { began_at, patience, rounds_ended: 0, target, passed: BTreeSet::new(), next_target }
    }

    /// Returns whether the wait is over.
    fn advance(&mut self, checkpoints: &Checkpoints, cut: &Frontier, now: Moment) -> bool {
        if now - self.began_at > self.patience {
            *self = Self::new(cut, now, 2 * (now - self.began_at));
        }
        if self.rounds_ended == ROUNDS {
            return cut.covers(&self.target);
        }
        for (&member, frontier) in checkpoints {
            if let Some(frontier) = frontier.as_ref().filter(|it| it.covers(&self.target))
                && self.passed.insert(member)
            {
                self.next_target.extend(frontier.positions());
            }
        }
        let is_excused = |member| checkpoints[member].is_none() && fail_point!("forgets-without-a-member");
        if checkpoints.keys().all(|member| self.passed.contains(member) || is_excused(member)) {
            self.next_target.extend(cut.positions());
            self.target = self.next_target.clone();
            self.passed.clear();
            self.rounds_ended += 1;
        }
        false
    }
}

impl Forgetter {
    pub fn new(tuning: &Tuning) -> Self {
        Self { stages: BTreeMap::new(), patience: PATIENCE_CHECKPOINTS * tuning.checkpoint_interval }
    }

    /// A copy that takes the scope's place has other fingerprints.
    pub fn on_unhosted(&mut self, scope: Scope) {
        self.stages.remove(&scope);
    }

    pub fn tick(
        &mut self,
        checkpoints: impl FnOnce() -> Checkpoints,
        state: &mut State,
        now: Moment,
    ) -> Result<()> {
        let due = Vec::from_iter(state.scopes().filter(|&scope| state.is_due_for_sweep(scope)));
        self.stages.retain(|scope, _| due.contains(scope));
        let checkpoints =
            if due.is_empty() || fail_point!("fingerprints-stay") { return Ok(()) } else { checkpoints() };
        for scope in due {
            let begin = || Stage::Waiting(Wait::new(state.frontier(), now, self.patience));
            match self.stages.entry(scope).or_insert_with(begin) {
                Stage::Waiting(wait) => {
                    if wait.advance(&checkpoints, state.frontier(), now) {
                        self.stages.insert(scope, Stage::Sweeping(Sweep::default()));
                    }
                }
                Stage::Sweeping(sweep) => {
                    if state.sweep(scope, sweep)? {
                        self.stages.remove(&scope);
                    }
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use seamline_core::{LaneId, Position};

    use super::*;

    /// So many batches of the lanes of servers 1 and 2.
    fn at(numbers: [u64; 2]) -> Frontier {
        let position =
            |(server, number)| Position { lane: LaneId { server: ServerId(server), nonce: 1 }, number };
        (1..).zip(numbers).map(position).collect()
    }

    /// Whether server 1's wait ends, however long its own cut and the other's checkpoint stay as they are.
    fn ends(wait: &mut Wait, own: [u64; 2], other: Option<[u64; 2]>) -> bool {
        let checkpoints = [(ServerId(1), Some(at(own))), (ServerId(2), other.map(at))].into();
        (0..10).any(|_| wait.advance(&checkpoints, &at(own), Moment::default()))
    }

    #[test]
    fn a_fingerprint_stays_until_all_that_was_sealed_without_its_group_has_come() {
        let mut wait = Wait::new(&at([5, 1]), Moment::default(), Duration::from_secs(1));
        assert!(!ends(&mut wait, [9, 1], None), "the other is cut off");
        assert!(!ends(&mut wait, [9, 1], Some([4, 7])), "it can still admit a namesake");
        assert!(!ends(&mut wait, [9, 1], Some([9, 8])), "one may be in its lane");
        assert!(!ends(&mut wait, [9, 7], Some([9, 8])));
        assert!(ends(&mut wait, [9, 8], Some([9, 8])));
    }

    /// Both lanes grow by a batch each second. The other's checkpoints are ten minutes apart.
    #[test]
    fn a_wait_ends_however_much_rarer_another_members_checkpoints_are() {
        for patience in [0, 30].map(Duration::from_secs) {
            let mut wait = Wait::new(&at([1, 1]), Moment::default(), patience);
            let ends_at = |second: u64| {
                let (own, other) = (at([second; 2]), at([second - second % 600; 2]));
                let checkpoints = [(ServerId(1), Some(own.clone())), (ServerId(2), Some(other))].into();
                wait.advance(&checkpoints, &own, Moment::default() + Duration::from_secs(second))
            };
            assert!((1..7200).any(ends_at), "nothing is ever forgotten");
        }
    }
}
