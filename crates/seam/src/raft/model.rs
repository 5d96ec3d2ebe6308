//! A model check of the restart rule: the production [`Restart`], under a small model of Raft.
//!
//! A message, once sent, stays in the network for ever and can be delivered at any time, any number of times,
//! to any life of its addressee. A voter can crash at any step, and come back with its own disk or an old one.
//! An operator may vouch for it at any step of its restart. And the voters may begin as founders, each of
//! which goes on at any step, whatever it has heard by then, while the others are already at work.
//! Each check visits every state within its bounds.

use seamline_core::{Bytes, ServerId};
use stateright::{Checker, Model, Property};

use super::log::{Entry, Log};
use super::{Memory, Recollection, Restart};

const VOTERS: [u8; 3] = [0, 1, 2];
const ENTRIES_MAX: usize = 2;
const SAFETY: &str = "no committed entry is lost, and no term has two leaders";

#[derive(Clone, Copy)]
struct Seam {
    rule: Rule,
    terms: u8,
    entries: usize,
    crashes: u8,
    /// How many voters may have lost a disk and not yet recovered.
    forgetful_at_once: usize,
    vouches: Vouches,
    founders: Founders,
}

/// Which starts take themselves for founders.
#[derive(Clone, Copy, PartialEq)]
enum Founders {
    /// The voters have all heard each other when the model begins.
    None,
    FirstStarts,
    /// As if a charter named servers, and not their starts.
    AllStarts,
}

/// For which disks the operator may vouch.
#[derive(Clone, Copy, PartialEq)]
enum Vouches {
    None,
    Intact,
    Any,
}

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    Whole,
    TrustTheDisk,
    AskOnlyOne,
    CountVotesForEarlierLives,
}

/// The term of each entry, then zeros.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct EntryTerms([u8; ENTRIES_MAX]);

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct State {
    voters: [Voter; 3],
    /// Sorted.
    network: Vec<Message>,
    crashes: u8,
    committed: EntryTerms,
    is_broken: bool,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct Voter {
    life: u8,
    term: u8,
    has_voted: bool,
    log: EntryTerms,
    role: Role,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Role {
    #[default]
    Follower,
    Candidate,
    Leader,
    /// With the first of its two answers: who gave it, and their term and log at the time.
    Starting {
        heard: Option<(u8, u8, EntryTerms)>,
        is_forgetful: bool,
    },
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Message {
    Campaign { term: u8, candidate: u8, life: u8, log: EntryTerms },
    Vote { term: u8, candidate: u8, life: u8 },
    Append { term: u8, log: EntryTerms },
    Acknowledge { term: u8, log: EntryTerms },
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Step {
    Campaign,
    Propose,
    Receive(Message),
    Crash,
    LoseDisk {
        term: u8,
        log: EntryTerms,
    },
    Hear(u8),
    Vouch,
    /// It finds the voters that it has not heard to be silent.
    GiveUp,
}

impl Model for Seam {
    type State = State;
    type Action = (u8, Step);

    /// The voters are alike, so the first to campaign may as well be voter 0.
    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        if self.founders != Founders::None {
            let role = Role::Starting { heard: None, is_forgetful: false };
            state.voters[1..].fill(Voter { has_voted: true, role, ..Voter::default() });
        }
        self.next_state(&state, (0, Step::Campaign)).into_iter().collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<(u8, Step)>) {
        for (me, voter) in VOTERS.into_iter().zip(&state.voters) {
            let mut add = |step| actions.push((me, step));
            if let Role::Starting { heard, is_forgetful } = voter.role {
                let is_unheard = |&other: &u8| other != me && heard.is_none_or(|(first, ..)| first != other);
                VOTERS.into_iter().filter(is_unheard).map(Step::Hear).for_each(&mut add);
                if self.vouches == Vouches::Any || (self.vouches == Vouches::Intact && !is_forgetful) {
                    add(Step::Vouch);
                }
                (self.founders != Founders::None).then(|| add(Step::GiveUp));
            } else {
                state.network.iter().copied().map(Step::Receive).for_each(&mut add);
                (voter.term < self.terms).then(|| add(Step::Campaign));
                (voter.role == Role::Leader && voter.log.entries().len() < self.entries)
                    .then(|| add(Step::Propose));
            }
            if state.crashes < self.crashes {
                add(Step::Crash);
                let forgetful = state.voters.iter().filter(|voter| voter.is_forgetful()).count();
                if forgetful - usize::from(voter.is_forgetful()) < self.forgetful_at_once {
                    state.old_disks(voter).for_each(add);
                }
            }
        }
    }

    fn next_state(&self, state: &State, (me, step): (u8, Step)) -> Option<State> {
        let mut state = state.clone();
        let mut voter = state.voters[usize::from(me)].clone();
        match step {
            Step::Campaign => {
                (voter.term, voter.has_voted, voter.role) = (voter.term + 1, true, Role::Candidate);
                let Voter { term, life, log, .. } = voter;
                state.send(Message::Campaign { term, candidate: me, life, log });
            }
            Step::Propose => state.propose(&mut voter)?,
            Step::Receive(message) => {
                state
                    .receive(me, &mut voter, message)
                    .filter(|()| voter.log.entries().len() <= self.entries)?;
            }
            Step::Crash => {
                let is_forgetful = voter.is_forgetful();
                self.restart(&mut state, &mut voter, is_forgetful);
            }
            Step::LoseDisk { term, log } => {
                voter = Voter { term, log, has_voted: false, ..voter };
                self.restart(&mut state, &mut voter, true);
            }
            Step::Vouch => {
                let mut restart = voter.restart(me, VOTERS);
                restart.is_disk_seasoned = true;
                restart.vouch();
                voter.take_part(restart.outcome()?);
            }
            Step::GiveUp => {
                let mut restart = voter.restart(me, VOTERS);
                if let Role::Starting { heard: Some((other, term, log)), .. } = voter.role {
                    restart.hear(ServerId(other.into()), recollection(term, log));
                }
                restart.is_founder = voter.life == 0 || self.founders == Founders::AllStarts;
                restart.are_the_unheard_gone = true;
                voter.take_part(restart.outcome()?);
            }
            Step::Hear(other) => {
                let Voter { term, log, .. } = state.voters[usize::from(other)];
                match &mut voter.role {
                    Role::Starting { heard: Some(first), .. } => {
                        let answers = [*first, (other, term, log)];
                        voter.resume(me, &answers);
                    }
                    _ if self.rule == Rule::AskOnlyOne => voter.resume(me, &[(other, term, log)]),
                    Role::Starting { heard, .. } => *heard = Some((other, term, log)),
                    _ => return None,
                }
            }
        }
        state.voters[usize::from(me)] = voter;
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(SAFETY, |_, state: &State| !state.is_broken)]
    }
}

impl Seam {
    fn restart(&self, state: &mut State, voter: &mut Voter, is_forgetful: bool) {
        state.crashes += 1;
        voter.life += u8::from(self.rule != Rule::CountVotesForEarlierLives);
        voter.role = Role::Follower;
        if self.rule != Rule::TrustTheDisk {
            (voter.has_voted, voter.role) = (true, Role::Starting { heard: None, is_forgetful });
        }
    }
}

impl State {
    fn send(&mut self, message: Message) {
        if let Err(place) = self.network.binary_search(&message) {
            self.network.insert(place, message);
        }
    }

    /// An empty disk, or any log that a leader has sent up to the voter's term.
    fn old_disks<'a>(&'a self, voter: &'a Voter) -> impl Iterator<Item = Step> + 'a {
        let sent = self.network.iter().filter_map(|&message| match message {
            Message::Append { term, log } if term <= voter.term => Some(Step::LoseDisk { term, log }),
            _ => None,
        });
        sent.chain([Step::LoseDisk { term: 0, log: EntryTerms::default() }])
    }

    fn propose(&mut self, leader: &mut Voter) -> Option<()> {
        *leader.log.0.iter_mut().find(|term| **term == 0)? = leader.term;
        self.send(Message::Append { term: leader.term, log: leader.log });
        Some(())
    }

    /// Returns none if the voter ignores the message.
    fn receive(&mut self, me: u8, voter: &mut Voter, message: Message) -> Option<()> {
        let is = |role, term| (voter.role, voter.term) == (role, term);
        match message {
            Message::Campaign { term, candidate, life, log } if candidate != me && term >= voter.term => {
                voter.follow_if_later(term);
                if !voter.has_voted && log.recency() >= voter.log.recency() {
                    voter.has_voted = true;
                    self.send(Message::Vote { term, candidate, life });
                }
            }
            Message::Vote { term, candidate, life }
                if (candidate, life) == (me, voter.life) && is(Role::Candidate, term) =>
            {
                let is_rival =
                    |sent: &Message| matches!(sent, Message::Append { term: led, .. } if *led == term);
                self.is_broken |= self.network.iter().any(is_rival);
                voter.role = Role::Leader;
                self.propose(voter)?;
            }
            Message::Append { term, log } if term >= voter.term && !is(Role::Leader, term) => {
                voter.follow_if_later(term);
                voter.role = Role::Follower;
                if !voter.log.starts_with(log) {
                    voter.log = log;
                }
                self.send(Message::Acknowledge { term, log });
            }
            Message::Acknowledge { term, log }
                if is(Role::Leader, term) && !self.committed.starts_with(log) =>
            {
                self.is_broken |= !log.starts_with(self.committed);
                self.committed = log;
            }
            _ => return None,
        }
        Some(())
    }
}

impl Voter {
    fn follow_if_later(&mut self, term: u8) {
        if term > self.term {
            (self.term, self.has_voted, self.role) = (term, false, Role::Follower);
        }
    }

    fn is_forgetful(&self) -> bool {
        matches!(self.role, Role::Starting { is_forgetful: true, .. })
    }

    fn restart(&self, me: u8, voters: impl IntoIterator<Item = u8>) -> Restart {
        let voters = voters.into_iter().map(|voter| ServerId(voter.into()));
        Restart::new(ServerId(me.into()), recollection(self.term, self.log), voters)
    }

    /// Applies the production rule.
    fn resume(&mut self, me: u8, answers: &[(u8, u8, EntryTerms)]) {
        let mut restart = self.restart(me, answers.iter().map(|&(other, ..)| other));
        for &(other, term, log) in answers {
            restart.hear(ServerId(other.into()), recollection(term, log));
        }
        self.take_part(restart.outcome().expect("all have answered"));
    }

    fn take_part(&mut self, Memory { term, log, .. }: Memory) {
        let term_at = |index| log.entries.get(index).map_or(0, |entry: &Entry| entry.term as u8);
        (self.term, self.log, self.role) =
            (term as u8, EntryTerms(std::array::from_fn(term_at)), Role::Follower);
    }
}

impl EntryTerms {
    fn entries(&self) -> &[u8] {
        &self.0[..self.0.partition_point(|&term| term > 0)]
    }

    fn starts_with(self, other: Self) -> bool {
        self.entries().starts_with(other.entries())
    }

    fn recency(self) -> (Option<u8>, usize) {
        (self.entries().last().copied(), self.entries().len())
    }
}

fn recollection(term: u8, log: EntryTerms) -> Recollection {
    let entries = log.entries().iter().map(|&term| Entry { term: term.into(), data: Bytes::new() }).collect();
    Recollection {
        memory: Some(Memory {
            term: term.into(),
            log: Log { entries, ..Log::default() },
            ..Memory::default()
        }),
        founding: false,
        is_unemptied: false,
    }
}

const ONE_CRASH: Seam = Seam {
    rule: Rule::Whole,
    terms: 2,
    entries: 2,
    crashes: 1,
    forgetful_at_once: 1,
    vouches: Vouches::None,
    founders: Founders::None,
};
const TWO_CRASHES: Seam = Seam { terms: 1, crashes: 2, ..ONE_CRASH };

fn is_safe(seam: Seam) -> bool {
    let checker = seam.checker().threads(2).spawn_dfs().join();
    let steps = checker.discovery(SAFETY).map(|path| path.into_actions());
    println!("{} states; counter-example: {steps:?}", checker.unique_state_count());
    steps.is_none()
}

#[test]
fn the_rule_survives_a_lost_disk_across_elections() {
    assert!(is_safe(ONE_CRASH));
}

#[test]
fn the_rule_survives_two_lost_disks_one_after_the_other() {
    assert!(is_safe(TWO_CRASHES));
    assert!(is_safe(Seam { terms: 2, entries: 1, ..TWO_CRASHES }));
}

#[test]
fn the_rule_survives_three_crashes() {
    assert!(is_safe(Seam { crashes: 3, ..TWO_CRASHES }));
}

#[test]
fn a_vouch_for_an_intact_disk_is_safe_before_and_after_another_is_lost() {
    let seam = Seam { vouches: Vouches::Intact, ..TWO_CRASHES };
    assert!(is_safe(Seam { terms: 2, entries: 1, ..seam }));
    assert!(is_safe(Seam { crashes: 3, ..seam }));
    assert!(is_safe(Seam { vouches: Vouches::Intact, ..ONE_CRASH }));
}

#[test]
fn a_vouch_for_an_old_disk_is_not() {
    assert!(!is_safe(Seam { vouches: Vouches::Any, ..ONE_CRASH }));
}

#[test]
fn a_founder_need_not_hear_from_the_others_whatever_disks_are_lost_before_and_after() {
    let seam = Seam { founders: Founders::FirstStarts, ..TWO_CRASHES };
    assert!(is_safe(Seam { founders: Founders::FirstStarts, vouches: Vouches::Intact, ..ONE_CRASH }));
    assert!(is_safe(Seam { terms: 2, entries: 1, ..seam }));
    assert!(is_safe(Seam { crashes: 3, vouches: Vouches::Intact, ..seam }));
}

#[test]
fn a_later_start_of_a_founder_must() {
    assert!(!is_safe(Seam { founders: Founders::AllStarts, ..ONE_CRASH }));
}

#[test]
fn plain_raft_survives_a_crash_but_not_a_lost_disk() {
    assert!(is_safe(Seam { rule: Rule::TrustTheDisk, forgetful_at_once: 0, ..ONE_CRASH }));
    assert!(!is_safe(Seam { rule: Rule::TrustTheDisk, ..ONE_CRASH }));
}

#[test]
fn asking_only_one_other_voter_is_not_enough() {
    assert!(!is_safe(Seam { rule: Rule::AskOnlyOne, ..ONE_CRASH }));
}

#[test]
fn a_vote_must_not_count_for_a_later_life_of_its_candidate() {
    assert!(!is_safe(Seam { rule: Rule::CountVotesForEarlierLives, ..TWO_CRASHES }));
}

#[test]
fn two_old_disks_at_once_are_beyond_the_rule() {
    assert!(!is_safe(Seam { forgetful_at_once: 2, ..TWO_CRASHES }));
}
