//! A model check of how the restart rule counts lost disks: the production [`Restart`], from an epoch's very beginning.
//!
//! Any voter may miss the founding, crash at any step, or come back with an empty disk or one from before the epoch. Raft is
//! left to `model`: here any two voters that run can make a decision, which must follow the last.

use seamline_core::{Bytes, ServerId};
use stateright::{Checker, Model, Property};

use super::log::Entry;
use super::{Memory, Recollection, Restart};

const VOTERS: [ServerId; 3] = [ServerId(0), ServerId(1), ServerId(2)];
const DECISIONS_MAX: u64 = 2;
const CRASHES_MAX: u8 = 3;

const SAFETY: &str = "no voter goes on without a decision";
const PROGRESS: &str = "a voter goes on once all have answered";
const NOTICE: &str = "two lost disks are noticed if both are empty, or the third voter has met both";

struct Epoch {
    /// How many voters may have lost a disk and not yet recovered.
    forgetful_at_once: usize,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct State {
    voters: [Voter; 3],
    crashes: u8,
    decisions: u64,
    broken: Option<&'static str>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct Voter {
    memory: Option<Memory>,
    is_emptied: bool,
    is_forgetful: bool,
    has_restarted: bool,
    is_running: bool,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Step {
    Enlist,
    /// As a founder, whose question only this voter has answered, if that is another.
    GiveUp(usize),
    HearAll,
    Meet(usize),
    DecideWith(usize),
    Crash,
    LoseDisk {
        is_emptied: bool,
    },
}

impl State {
    fn answer(&self, voter: usize) -> Recollection {
        let Voter { memory, is_emptied, .. } = self.voters[voter].clone();
        Recollection { memory, founding: self.decisions == 0, is_unemptied: !is_emptied, is_leading: false }
    }

    fn restart(&self, me: usize, heard: impl IntoIterator<Item = usize>) -> Restart {
        let mut restart = Restart::new(VOTERS[me], self.answer(me), VOTERS);
        heard.into_iter().for_each(|other| restart.hear(VOTERS[other], self.answer(other)));
        restart
    }

    fn judge(&self, outcome: Option<&Memory>) -> Option<&'static str> {
        let (lost, sound): (Vec<_>, Vec<_>) = (0..3).partition(|&voter| self.voters[voter].is_forgetful);
        if lost.len() < 2 {
            return outcome
                .map_or(Some(PROGRESS), |it| (it.log.last_index() < self.decisions).then_some(SAFETY));
        }
        let witness = self.voters[*sound.first()?].memory.as_ref().filter(|it| it.log.last_index() > 0)?;
        let shows = |&voter: &usize| {
            let Voter { memory, is_emptied, .. } = &self.voters[voter];
            memory.is_none() && (*is_emptied || !witness.unmet.contains(&VOTERS[voter]))
        };
        (lost.iter().all(shows) && outcome.is_some()).then_some(NOTICE)
    }
}

impl Model for Epoch {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<(usize, Step)>) {
        for (me, voter) in state.voters.iter().enumerate() {
            let mut add = |step| actions.push((me, step));
            if voter.is_running {
                (0..3).flat_map(|other| [Step::Meet(other), Step::DecideWith(other)]).for_each(&mut add);
            } else {
                (0..3).map(Step::GiveUp).chain([Step::Enlist, Step::HearAll]).for_each(&mut add);
            }
            if state.crashes < CRASHES_MAX {
                add(Step::Crash);
                let forgetful = state.voters.iter().filter(|it| it.is_forgetful).count();
                if forgetful - usize::from(voter.is_forgetful) < self.forgetful_at_once {
                    [false, true].into_iter().for_each(|is_emptied| add(Step::LoseDisk { is_emptied }));
                }
            }
        }
    }

    fn next_state(&self, before: &State, (me, step): (usize, Step)) -> Option<State> {
        let mut state = before.clone();
        let voter = &mut state.voters[me];
        match step {
            Step::Enlist if !voter.has_restarted || before.decisions == 0 => {
                voter.memory = Some(before.restart(me, []).enlist().clone());
            }
            Step::GiveUp(heard) if !voter.has_restarted => {
                let mut restart = before.restart(me, [heard]);
                (restart.is_founder, restart.are_the_unheard_gone) = (true, true);
                (voter.memory, voter.is_running) = (Some(restart.outcome()?), true);
            }
            Step::HearAll => {
                let memory = before.restart(me, 0..3).outcome();
                state.broken = before.judge(memory.as_ref());
                if memory.is_some() {
                    *voter = Voter { memory, is_running: true, is_forgetful: false, ..*voter };
                }
            }
            Step::Meet(other) if before.voters[other].memory.is_some() => {
                voter.memory.as_mut()?.unmet.retain(|&it| it != VOTERS[other]);
            }
            Step::DecideWith(other) if other != me && before.voters[other].is_running => {
                let mut log = voter.memory.clone()?.log;
                if log.last_index() != before.decisions || before.decisions == DECISIONS_MAX {
                    return None;
                }
                log.entries.push_back(Entry { term: 1, data: Bytes::new() });
                state.decisions += 1;
                for voter in [me, other] {
                    let memory = state.voters[voter].memory.as_mut()?;
                    (memory.term, memory.log) = (1, log.clone());
                }
            }
            Step::Crash => {
                (voter.is_running, voter.has_restarted) = (false, true);
                state.crashes += 1;
            }
            Step::LoseDisk { is_emptied } => {
                *voter = Voter { is_emptied, is_forgetful: true, has_restarted: true, ..Voter::default() };
                state.crashes += 1;
            }
            _ => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |_, state: &State| state.broken != Some(SAFETY)),
            Property::always(PROGRESS, |_, state: &State| state.broken != Some(PROGRESS)),
            Property::always(NOTICE, |_, state: &State| state.broken != Some(NOTICE)),
        ]
    }
}

#[test]
fn a_voter_that_missed_the_founding_is_no_lost_disk() {
    let checker = Epoch { forgetful_at_once: 1 }.checker().spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn two_lost_disks_are_noticed_all_the_same() {
    Epoch { forgetful_at_once: 2 }.checker().spawn_bfs().join().assert_no_discovery(NOTICE);
}
