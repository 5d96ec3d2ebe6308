//! What a voter promises to a server that is about to force its seam, as an acceptor does in the first phase of Paxos.
//!
//! The forced charter may be long on its way, and overrules whatever was decided meanwhile. So before a voter shows its log, it
//! writes to its disk that it will take no more part in the old epoch, nor in any forced one that this charter would beat.
//! With one voter missing, none of those has a majority again.
//!
//! A promise is never released, since nobody can know that its charter will not come. A force that is left undone is finished.

use seamline_cluster::{Charter, Epoch};
use seamline_core::fail_point;
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Promise {
    /// The epoch that the force ends.
    pub ended: Epoch,
    /// The one that it begins.
    pub next: Epoch,
}

impl Promise {
    /// Whether the voter must keep out of an epoch. One that the ended epoch was handed over to is free: that decision is in
    /// the logs, so the force learns of it, and asks again.
    pub(crate) fn bars(self, charter: &Charter) -> bool {
        let is_beaten_rival = charter.forced_at > self.ended && charter.epoch < self.next;
        (charter.epoch <= self.ended && !fail_point!("promise-spares-the-old-epoch"))
            || (is_beaten_rival && !fail_point!("promise-spares-a-rival"))
    }

    /// What a voter holds once it has made this promise too, or the later epoch that it is already promised to.
    pub(crate) fn after(self, held: Option<Self>) -> Result<Self, Epoch> {
        match held {
            Some(held) if held.next > self.next => Err(held.next),
            Some(held) => Ok(Self { ended: held.ended.max(self.ended), ..self }),
            None => Ok(self),
        }
    }
}

/// A model check of two forces at once. `raft::model` has what a force keeps of the old epoch.
#[cfg(test)]
mod tests {
    use stateright::{Checker, Model, Property};

    use super::*;

    const SAFETY: &str = "nothing is decided in an epoch that a force overrules unawares";

    /// Epoch 0 is the old one, and each of the others is a force's. All have the same three voters.
    struct Rivals {
        answers_needed: usize,
        is_kept: fn(Promise, &Charter) -> bool,
    }

    #[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
    struct State {
        /// For each voter.
        promises: [Option<Promise>; 3],
        known: [usize; 3],
        /// For each epoch.
        answered: [[bool; 3]; 4],
        is_written: [bool; 4],
        has_decided: [bool; 4],
        is_broken: bool,
    }

    #[derive(Debug, Clone, Copy, PartialEq)]
    enum Step {
        Answer,
        Write,
        Learn,
        DecideWithTheNext,
    }

    impl Model for Rivals {
        type State = State;
        type Action = (Step, usize, usize);

        fn init_states(&self) -> Vec<State> {
            vec![State::default()]
        }

        fn actions(&self, _: &State, actions: &mut Vec<Self::Action>) {
            for step in [Step::Answer, Step::Write, Step::Learn, Step::DecideWithTheNext] {
                actions.extend((0..3).flat_map(|voter| (0..4).map(move |epoch| (step, voter, epoch))));
            }
        }

        fn next_state(&self, state: &State, (step, voter, epoch): Self::Action) -> Option<State> {
            let (mut state, next) = (state.clone(), Epoch(epoch as u64));
            let first = Charter::first("site".parse().unwrap(), Vec::new(), 1);
            let charter = Charter { epoch: next, forced_at: next, ..first };
            let takes_part = |voter: usize| {
                state.known[voter] == epoch
                    && !state.promises[voter].is_some_and(|promise| (self.is_kept)(promise, &charter))
            };
            match step {
                Step::Answer if epoch > 0 && state.known[voter] == 0 => {
                    state.promises[voter] =
                        Some(Promise { ended: Epoch(0), next }.after(state.promises[voter]).ok()?);
                    state.answered[epoch][voter] = true;
                }
                Step::Write
                    if state.answered[epoch].iter().filter(|&&it| it).count() >= self.answers_needed =>
                {
                    state.is_broken |= state.has_decided[1..epoch].contains(&true);
                    state.is_written[epoch] = true;
                }
                Step::Learn if state.is_written[epoch] => state.known[voter] = state.known[voter].max(epoch),
                Step::DecideWithTheNext if takes_part(voter) && takes_part((voter + 1) % 3) => {
                    state.is_broken |= state.is_written[epoch + 1..].contains(&true);
                    state.has_decided[epoch] = true;
                }
                _ => return None,
            }
            Some(state)
        }

        fn properties(&self) -> Vec<Property<Self>> {
            vec![Property::always(SAFETY, |_, state: &State| !state.is_broken)]
        }
    }

    fn is_safe(answers_needed: usize, is_kept: fn(Promise, &Charter) -> bool) -> bool {
        Rivals { answers_needed, is_kept }.checker().spawn_bfs().join().discovery(SAFETY).is_none()
    }

    #[test]
    fn forces_at_once_overrule_nothing_if_each_misses_only_one_voter() {
        assert!(is_safe(2, Promise::bars));
        assert!(!is_safe(1, Promise::bars));
    }

    #[test]
    fn it_is_not_enough_to_keep_out_of_the_old_epoch() {
        assert!(!is_safe(2, |promise, charter| charter.epoch <= promise.ended));
    }
}
