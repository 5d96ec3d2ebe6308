//! A model check of the restart rule: the production [`Restart`], under a small model of Raft.
//!
//! A message, once sent, stays in the network for ever and can be delivered at any time, any number of times,
//! to any life of its addressee. A voter can crash at any step, and come back with its own disk or an old one.
//! An operator may vouch for it at any step of its restart. And the voters may begin as founders, each of
//! which goes on at any step, whatever it has heard by then, while the others are already at work.
//! Or the seam may be forced at any step, with any one voter missing, which then does whatever it still can.
//! Each check visits every state within its bounds.

use seamline_core::{Bytes, ServerId};
use stateright::{Checker, Model, Property};

use super::log::{Entry, Log};
use super::{Memory, Recollection, Restart};
use crate::legacy::decided;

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
    forcing: Option<Forcing>,
}

/// How a force goes about it.
#[derive(Clone, Copy, PartialEq)]
enum Forcing {
    Whole,
    TakeEntriesOfEarlierLives,
    KeepAnswersOfEarlierLives,
    KeepTheWholeLog,
    NoteNoCommit,
    PromiseNothing,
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
    /// What a force has kept, and whether both voters that answered had their disks.
    kept: Option<(EntryTerms, bool)>,
    is_broken: bool,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct Voter {
    life: u8,
    term: u8,
    has_voted: bool,
    log: EntryTerms,
    role: Role,
    /// These five only if the seam may be forced. What matters then is which logs a voter has really had.
    shared: u8,
    old_disk: (u8, EntryTerms, u8),
    has_promised: bool,
    /// One bit for each term that any of its lives has led. Nobody sends entries to itself.
    led: u8,
    /// One bit for each term whose leader it has answered in a later life. [`Passes`](super::Passes) has it refuse those
    /// entries in all its own later lives too, with no help from its disk.
    refused: u8,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Role {
    #[default]
    Follower,
    Candidate,
    Leader,
    /// With the first of its two answers: who gave it, and how that voter stood at the time.
    Starting {
        heard: Option<(u8, Answer)>,
        is_forgetful: bool,
    },
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct Answer {
    term: u8,
    log: EntryTerms,
    shared: u8,
    is_leading: bool,
    /// Only if the seam may be forced.
    life: u8,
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
    /// The other two answer a force. One that answered earlier has done nothing since, so they may as well answer at once.
    BeOverruled,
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
            if voter.has_promised {
                continue;
            }
            (self.forcing.is_some() && state.kept.is_none()).then(|| add(Step::BeOverruled));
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
                    let has_had = |step: &Step| matches!(*step, Step::LoseDisk { term, log } if term == 0 || (term, log) == (voter.old_disk.0, voter.old_disk.1));
                    state
                        .old_disks(voter)
                        .filter(|step| self.forcing.is_none() || has_had(step))
                        .for_each(add);
                }
            }
        }
    }

    fn next_state(&self, state: &State, (me, step): (u8, Step)) -> Option<State> {
        let mut state = state.clone();
        let mut voter = state.voters[usize::from(me)].clone();
        let before = voter.clone();
        match step {
            Step::BeOverruled => {
                let others = || VOTERS.map(usize::from).into_iter().filter(|&other| other != usize::from(me));
                let memories: Vec<_> = others().map(|other| state.voters[other].memory()).collect();
                let voters = if self.forcing == Some(Forcing::KeepTheWholeLog) { 2 } else { 3 };
                let kept = EntryTerms::of(decided(&memories.iter().collect::<Vec<_>>(), voters));
                state.kept = Some((kept, others().all(|other| !state.voters[other].is_forgetful())));
                if self.forcing != Some(Forcing::PromiseNothing) {
                    others().for_each(|other| {
                        state.voters[other] = Voter { has_promised: true, ..Voter::default() }
                    });
                }
            }
            Step::Campaign => {
                (voter.term, voter.has_voted, voter.role) = (voter.term + 1, true, Role::Candidate);
                let Voter { term, life, log, .. } = voter;
                state.send(Message::Campaign { term, candidate: me, life, log });
            }
            Step::Propose => state.propose(&mut voter)?,
            Step::Receive(Message::Append { term, .. }) if (voter.led | voter.refused) & (1 << term) != 0 => {
                return None;
            }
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
                let shared = if term == 0 { 0 } else { voter.old_disk.2 };
                voter = Voter { term, log, shared, has_voted: false, ..voter };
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
                if let Role::Starting { heard: Some((other, answer)), .. } = voter.role {
                    restart.hear(ServerId(other.into()), answer.recollection());
                }
                restart.is_founder = voter.life == 0 || self.founders == Founders::AllStarts;
                restart.are_the_unheard_gone = true;
                voter.take_part(restart.outcome()?);
            }
            Step::Hear(other) => self.hear(&mut state, (me, &mut voter), other)?,
        }
        self.follow_force(&mut state, me, (&before, &mut voter), step);
        state.voters[usize::from(me)] = voter;
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(SAFETY, |_, state: &State| !state.is_broken)]
    }
}

impl Seam {
    /// A starting voter asks another. Returns none if nothing comes of it.
    fn hear(&self, state: &mut State, (me, voter): (u8, &mut Voter), other: u8) -> Option<()> {
        let answer = Some(&state.voters[usize::from(other)]).filter(|it| !it.has_promised)?.answer();
        // The rule is safe without waiting for a leader whose term is over. Only a force needs that.
        let answer =
            if self.forcing.is_some() { answer } else { Answer { is_leading: false, life: 0, ..answer } };
        self.hear_of_life(&mut state.voters[usize::from(other)], me, voter);
        match &mut voter.role {
            Role::Starting { heard: Some(first), .. } => {
                let answers = [*first, (other, answer)];
                voter.resume(me, &answers)?;
            }
            _ if self.rule == Rule::AskOnlyOne => voter.resume(me, &[(other, answer)])?,
            Role::Starting { heard, .. } => *heard = Some((other, answer)),
            _ => return None,
        }
        Some(())
    }

    /// What a voter makes of a question from one that is starting.
    fn hear_of_life(&self, voter: &mut Voter, asker_id: u8, asker: &Voter) {
        if self.forcing != Some(Forcing::TakeEntriesOfEarlierLives) {
            voter.refused |= asker.led;
        }
        if let Role::Starting { heard, .. } = &mut voter.role
            && self.forcing.is_some_and(|forcing| forcing != Forcing::KeepAnswersOfEarlierLives)
        {
            heard.take_if(|(from, answer)| *from == asker_id && answer.life < asker.life);
        }
    }

    /// Keeps up what only a force needs of a voter that has taken a step, and judges any force.
    fn follow_force(&self, state: &mut State, me: u8, (before, voter): (&Voter, &mut Voter), step: Step) {
        match step {
            _ if self.forcing.is_none() => voter.shared = 0,
            Step::Receive(Message::Append { log, .. }) => {
                let kept = if voter.log == before.log { voter.shared } else { 0 };
                voter.shared = kept.max(log.entries().len() as u8);
            }
            Step::Receive(Message::Acknowledge { log, .. })
                if self.forcing != Some(Forcing::NoteNoCommit) =>
            {
                voter.shared = voter.shared.max(log.entries().len() as u8);
            }
            _ => {}
        }
        if self.forcing.is_some() && voter.log != before.log {
            voter.led |= u8::from(voter.role == Role::Leader) << voter.term;
            let may_go_back = state.crashes < self.crashes && self.forgetful_at_once > 0;
            let disk = (before.log.recency().0.unwrap_or(0), before.log, before.shared);
            voter.old_disk = if may_go_back { disk } else { Default::default() };
        }
        // No dot names two decisions, whatever disk was lost. With sound disks, nothing is overruled either.
        state.is_broken |= state.kept.is_some_and(|(kept, were_sound)| {
            !kept.starts_with(state.committed) && (were_sound || !state.committed.starts_with(kept))
        });
        // Nor if any one voter were to force the seam by itself.
        if self.forcing.is_some() {
            let others = VOTERS.into_iter().zip(&state.voters).filter(|&(other, _)| other != me);
            state.is_broken |= others.map(|(_, other)| other).chain([&*voter]).any(|alone| {
                let kept = EntryTerms::of(decided(&[&alone.memory()], 3));
                !kept.starts_with(state.committed) && !state.committed.starts_with(kept)
            });
        }
    }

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
        Restart::new(ServerId(me.into()), self.answer().recollection(), voters)
    }

    fn memory(&self) -> Memory {
        self.answer().recollection().memory.expect("it has one")
    }

    fn answer(&self) -> Answer {
        Answer {
            term: self.term,
            log: self.log,
            shared: self.shared,
            is_leading: self.role == Role::Leader,
            life: self.life,
        }
    }

    /// Applies the production rule.
    fn resume(&mut self, me: u8, answers: &[(u8, Answer)]) -> Option<()> {
        let mut restart = self.restart(me, answers.iter().map(|&(other, ..)| other));
        for &(other, answer) in answers {
            restart.hear(ServerId(other.into()), answer.recollection());
        }
        restart.unheard().is_empty().then(|| self.take_part(restart.outcome().expect("all have answered")))
    }

    fn take_part(&mut self, Memory { term, log, shared, .. }: Memory) {
        (self.term, self.log, self.shared) = (term as u8, EntryTerms::of(&log.entries), shared as u8);
        self.role = Role::Follower;
    }
}

impl EntryTerms {
    fn of<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> Self {
        let mut terms = entries.into_iter().map(|entry| entry.term as u8);
        Self(std::array::from_fn(|_| terms.next().unwrap_or(0)))
    }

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

impl Answer {
    fn recollection(self) -> Recollection {
        let entries = self.log.entries().iter().map(|&term| Entry { term: term.into(), data: Bytes::new() });
        let log = Log { entries: entries.collect(), ..Log::default() };
        let memory = Memory { term: self.term.into(), log, shared: self.shared.into(), ..Memory::default() };
        Recollection {
            memory: Some(memory),
            founding: false,
            is_unemptied: false,
            is_leading: self.is_leading,
        }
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
    forcing: None,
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

const FORCED: Seam = Seam { forcing: Some(Forcing::Whole), vouches: Vouches::Intact, ..ONE_CRASH };

#[test]
fn a_force_overrules_nothing_with_sound_disks_and_gives_no_dot_to_two_decisions_with_a_lost_one() {
    assert!(is_safe(FORCED));
    assert!(is_safe(Seam { terms: 1, crashes: 2, ..FORCED }));
}

#[test]
fn a_force_gives_no_dot_to_two_decisions_although_a_leader_has_forgotten_one() {
    assert!(is_safe(Seam { entries: 1, crashes: 2, ..FORCED }), "one dot names two decisions");
}

#[test]
fn a_voter_must_take_neither_entries_nor_an_answer_from_an_earlier_life_of_one_that_it_has_answered() {
    for forcing in [Forcing::TakeEntriesOfEarlierLives, Forcing::KeepAnswersOfEarlierLives] {
        assert!(!is_safe(Seam { entries: 1, crashes: 2, forcing: Some(forcing), ..FORCED }));
    }
}

#[test]
fn a_force_needs_each_of_its_rules() {
    for forcing in [Forcing::KeepTheWholeLog, Forcing::NoteNoCommit, Forcing::PromiseNothing] {
        assert!(!is_safe(Seam { forcing: Some(forcing), ..FORCED }));
    }
}
