//! How a server makes sure that its cut has all that had a receipt at some moment.
//!
//! It asks every member what its log holds, in numbered rounds, and waits until its own cut has that. Whoever wants to know
//! takes a [`Ticket`] for the next round, so any number of callers share the rounds. [`Turnout`] says when enough have answered.
//!
//! A received group can then be in only three other places, and rows of that same cut tell of each: it is parked, or a device has it
//! that a lost region's roll call or a recovery waits for. [`shortfall`] asks all of this, and nothing else may say "all" or "none".

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_cluster::{Current, Epoch, LostRegion, Notice, RecoveryStage, TICK_INTERVAL};
use seamline_core::receipts::{Shortfall, Turnout, Whose};
use seamline_core::{Moment, Position, Scope, ServerId, fail_point};
use seamline_log::LogLink;
use seamline_store::Frontier;
use seamline_store::disk::Result;
use seamline_sync::Hearing;

use super::{Outbox, ReceiptsMessage, Round};

/// How long servers that seem to be away are waited for. One that has only just started seems so for a moment.
pub(super) const ABSENT_PATIENCE: Duration = Duration::from_secs(5);
/// The same for those that are in touch, and whose logs may be far ahead of this server's cut. A device waits longer.
const PRESENT_PATIENCE: Duration = Duration::from_secs(20);
/// How many of a member's answers wait for the cut.
const AWAITED_MAX: usize = 8;

/// Stands for the moment at which it was taken.
#[derive(Clone, Copy)]
pub(super) struct Ticket {
    first_round: u64,
    pub taken_at: Moment,
    /// False for a step that a roll call or a recovery may itself be waiting for. It gets only what servers have.
    pub awaits_devices: bool,
    /// Whether the rows of parked groups must be gone, as well as merged. False for the standing census, which erases nothing.
    pub awaits_sweep: bool,
}

struct Answer {
    round: u64,
    held: Frontier,
    caught_up_with: Vec<ServerId>,
}

pub(super) struct Census {
    last_round: Round,
    /// Whether a verdict has been open since that round began.
    is_wanted: bool,
    /// Whether a ticket has been taken since. Its round begins as soon as all members but one have answered the last.
    has_new_ticket: bool,
    answers_to_last_round: usize,
    next_round_at: Moment,
    /// For each member, the first answers that the cut lacks, which it should have soonest. And the latest, in case
    /// those never come here.
    awaited: BTreeMap<ServerId, Vec<Answer>>,
    /// Each member's latest answer that the cut has.
    merged: BTreeMap<ServerId, Answer>,
    /// The questions that have come since the log was last asked what it holds, and those that wait for its report.
    new_questions: BTreeMap<ServerId, Round>,
    ripe_questions: BTreeMap<ServerId, Round>,
}

impl Census {
    pub fn new(start: u64) -> Self {
        let (is_wanted, next_round_at, awaited, merged, new_questions, ripe_questions) = Default::default();
        let last_round = Round { start, number: 0 };
        Self {
            last_round,
            is_wanted,
            has_new_ticket: false,
            answers_to_last_round: 0,
            next_round_at,
            awaited,
            merged,
            new_questions,
            ripe_questions,
        }
    }

    pub fn ticket(&mut self, now: Moment) -> Ticket {
        self.has_new_ticket = true;
        Ticket {
            first_round: self.last_round.number + 1,
            taken_at: now,
            awaits_devices: true,
            awaits_sweep: true,
        }
    }

    pub fn on_question(&mut self, from: ServerId, round: Round) {
        self.new_questions.insert(from, round);
    }

    pub fn on_answer(&mut self, from: ServerId, round: Round, held: Frontier, caught_up_with: Vec<ServerId>) {
        if round.start == self.last_round.start {
            self.answers_to_last_round += usize::from(round == self.last_round);
            let answers = self.awaited.entry(from).or_default();
            answers.truncate(AWAITED_MAX - 1);
            answers.push(Answer { round: round.number, held, caught_up_with });
        }
    }

    /// Call it in each turn in which the log has reported what it holds. It was asked after the ripe questions came.
    ///
    /// An answer leaves out the lanes that end at the floor. They are in the past of the batch that raised it.
    pub fn on_word_from_log(
        &mut self,
        log: &LogLink,
        floor: &Frontier,
        current: &Current,
        outbox: &mut Outbox,
    ) {
        for (asker, round) in std::mem::take(&mut self.ripe_questions) {
            let held = log.held().beyond(floor).chain(current.state.frontier().beyond(floor)).collect();
            let mut caught_up_with = current.peers();
            caught_up_with.retain(|&peer| log.has_caught_up_with(peer));
            if asker == current.me {
                self.on_answer(asker, round, held, caught_up_with);
            } else {
                outbox.tell_peer(asker, ReceiptsMessage::Held { round, held, caught_up_with });
            }
        }
    }

    pub fn poll(&mut self, log: &mut LogLink, current: &Current, outbox: &mut Outbox) {
        if self.is_wanted || self.has_new_ticket {
            self.follow_cut(log, current, outbox);
            self.go_on_asking(current, outbox);
        }
        if self.ripe_questions.is_empty() && !self.new_questions.is_empty() {
            self.ripe_questions = std::mem::take(&mut self.new_questions);
            log.ask_for_report();
        }
    }

    /// Notes the answers that the cut now has, and hastens the rest.
    ///
    /// An empty batch has no receipt. If it were waited for, quiet servers would answer each other's at every round.
    pub fn follow_cut(&mut self, log: &LogLink, current: &Current, outbox: &mut Outbox) {
        let cut = current.state.frontier();
        let is_merged = |last: Position| {
            cut.includes(last)
                || (log.has_groups_through(last, cut) && !fail_point!("census-awaits-empty-batches"))
                || fail_point!("backup-of-any-cut")
        };
        self.awaited.retain(|member, _| current.topology.servers.contains_key(member));
        for (&member, answers) in &mut self.awaited {
            for answer in answers.extract_if(.., |answer| answer.held.positions().all(is_merged)) {
                if self.merged.get(&member).is_none_or(|last| last.round < answer.round) {
                    self.merged.insert(member, answer);
                }
            }
        }
        let awaited = self.awaited.values().flatten().flat_map(|answer| answer.held.positions());
        outbox.awaited.extend(awaited.filter(|&last| log.held().includes(last) && !is_merged(last)));
    }

    fn go_on_asking(&mut self, current: &Current, outbox: &mut Outbox) {
        let is_answered = self.answers_to_last_round + 1 >= current.topology.servers.len();
        if self.next_round_at <= current.now || (self.has_new_ticket && is_answered) {
            self.has_new_ticket = false;
            self.answers_to_last_round = 0;
            self.is_wanted = false;
            self.next_round_at = current.now + TICK_INTERVAL;
            self.last_round.number += 1;
            self.on_question(current.me, self.last_round);
            for peer in current.peers() {
                outbox.tell_peer(peer, ReceiptsMessage::AskHeld(self.last_round));
            }
        }
    }

    /// Whether the cut has every receipt from before a ticket. The rounds go on for as long as somebody asks for a verdict that is open.
    pub fn verdict(
        &mut self,
        ticket: Ticket,
        whose: Whose,
        log: &LogLink,
        current: &Current,
    ) -> Result<Hearing> {
        let turnout = self.turnout(ticket, |_| true, current);
        let shortfall = match shortfall(&turnout, ticket, whose, current)? {
            None => return Ok(Some(Ok(()))),
            Some(shortfall) if shortfall.awaits_devices() => return Ok(Some(Err(shortfall))),
            Some(shortfall) => shortfall,
        };
        let is_coming = |&server: &ServerId| server == current.me || log.is_present(server, current.now);
        let patience = if turnout.silent.iter().any(is_coming) { PRESENT_PATIENCE } else { ABSENT_PATIENCE };
        let is_over = current.now - ticket.taken_at >= patience;
        self.is_wanted |= !is_over;
        Ok(is_over.then_some(Err(shortfall)))
    }

    /// All that the members held, by their latest answers that the cut has.
    pub fn found(&self) -> Frontier {
        self.merged.values().flat_map(|answer| answer.held.positions()).collect()
    }

    /// Which of the members that count have answered since a ticket, with nothing that the cut lacks.
    pub fn turnout(&self, ticket: Ticket, counts: impl Fn(ServerId) -> bool, current: &Current) -> Turnout {
        let members = || current.topology.servers.keys().copied();
        let answer = |member| {
            let answer = self.merged.get(&member).filter(|answer| answer.round >= ticket.first_round)?;
            counts(member).then(|| (member, answer.caught_up_with.clone()))
        };
        let heard = BTreeMap::from_iter(members().filter_map(answer));
        let silent = members().filter(|member| !heard.contains_key(member)).collect();
        let removed = current.cluster_map.placement.removed.keys().copied();
        let removed = removed.filter(|&server| current.cluster_map.knows(server)).collect();
        Turnout { heard, silent, removed }
    }
}

/// The rule. None if the latest cut has every wanted receipt from before a ticket, whose turnout this is.
pub(super) fn shortfall(
    turnout: &Turnout,
    ticket: Ticket,
    whose: Whose,
    current: &Current,
) -> Result<Option<Shortfall>> {
    let has_notices =
        Notice::is_known_without(turnout.silent.len() + turnout.removed.len(), current.topology);
    let may_have_parked =
        !has_notices && matches!(whose, Whose::DevicesOf(home) if current.far_host(home).is_some());
    let unheard = turnout.shortfall(|server| may_have_parked || may_have_given(server, whose, current));
    if unheard.is_some() && !fail_point!("backup-ignores-silent-pair") {
        return Ok(unheard);
    }
    // The rest is read from the root.
    if !current.state.hosts(current.topology.root) {
        return Ok(Some(Shortfall::Silent(vec![current.me])));
    } else if current.may_lack_lost_region()? {
        return Ok(Some(Shortfall::Silent(current.cluster_map.placement.shut_out.iter().copied().collect())));
    }
    if ticket.awaits_devices
        && let Some(roll_call) = open_roll_call(whose, current)?
    {
        return Ok(Some(roll_call));
    }
    if let Some(home) = parked_home(whose, ticket, current)? {
        return Ok(Some(why_parked(home, turnout, current)?));
    }
    let is_recovering =
        current.recovery_stage()? == Some(RecoveryStage::Open) && !fail_point!("census-ignores-the-recovery");
    Ok((ticket.awaits_devices && is_recovering).then_some(Shortfall::Recovering))
}

/// The roll call of a wanted home, while it lasts. The region's servers are shut out, so no turnout counts them.
fn open_roll_call(whose: Whose, current: &Current) -> Result<Option<Shortfall>> {
    let lost = LostRegion::load(current)?;
    let is_wanted = |home| match whose {
        Whose::Anyone => true,
        Whose::DevicesOf(wanted) | Whose::GivenByHostsOf(wanted) => wanted == home,
    };
    let awaited = lost.homes().iter().find(|&&home| is_wanted(home) && lost.awaits(home));
    let awaited = awaited.filter(|_| !fail_point!("census-ignores-the-roll-call"));
    Ok(awaited.map(|&scope| Shortfall::RollCall { scope, region: lost.region().to_owned() }))
}

/// A home of which some of the wanted receipts may be for groups that are still parked.
fn parked_home(whose: Whose, ticket: Ticket, current: &Current) -> Result<Option<Scope>> {
    let is_wanted = |&home: &Scope| whose == Whose::Anyone || whose == Whose::DevicesOf(home);
    let unswept = if ticket.awaits_sweep { current.unswept_homes()? } else { Vec::new() };
    Ok(current.parked_homes()?.into_iter().chain(unswept).find(is_wanted))
}

/// Why a home's groups stay parked: a far host is silent or removed, or all its hosts are silent, or those have yet to merge them.
///
/// Only its own far host closes a notice, and that may no longer be the home's.
fn why_parked(home: Scope, turnout: &Turnout, current: &Current) -> Result<Shortfall> {
    let is_silent = |server: &ServerId| turnout.silent.contains(server);
    let (silent, in_touch): (Vec<_>, Vec<_>) = current.topology.hosts(home).into_iter().partition(is_silent);
    let notices = current.parking_notices()?.into_iter().map(|(_, notice)| notice);
    let open = notices.filter(|notice| notice.home == home && notice.is_open(current));
    let far_hosts = Vec::from_iter(current.far_host(home).into_iter().chain(open.map(|it| it.far_host)));
    let removed = far_hosts.iter().find(|server| turnout.removed.contains(server));
    Ok(match (far_hosts.iter().copied().find(is_silent), removed) {
        (Some(far_host), _) => Shortfall::Silent(vec![far_host]),
        _ if in_touch.is_empty() => Shortfall::Silent(silent),
        (_, Some(&far_host)) => Shortfall::Removed(vec![far_host]),
        _ => Shortfall::Parked(in_touch),
    })
}

/// If a home has ever had other hosts, they may have been any.
fn may_have_given(server: ServerId, whose: Whose, current: &Current) -> bool {
    let (Whose::DevicesOf(home) | Whose::GivenByHostsOf(home)) = whose else { return true };
    let charter = current.cluster_map.charters.get(&home);
    current.topology.is_host(server, home)
        || charter.is_none_or(|it| it.epoch != Epoch::default() || it.voters.contains(&server))
}
