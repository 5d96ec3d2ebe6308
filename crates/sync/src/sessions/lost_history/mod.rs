//! A host's part in [lost history](Doubt): it takes the proof, stops, and goes on again. A sale's path needs none of this.
//!
//! **A lost cut.** A device's late groups come without their causes. So it starts over only once every member has said that it
//! shows nothing, wherever it then uploads.
//!
//! **A fork.** A seam whose voters went back gives its next decision the number of a lost one. If that one turns up, marks skip
//! it, and its units look free for good. Hosts need not differ, since all may have met the two in one order. But each knows
//! a repeat from a namesake, so it stops at the very cut in which it meets the second.
//!
//! **A fork that cannot be checked.** The first decision's fingerprint may be forgotten. Or the server that brings the lost history
//! has pruned it, which shows as a *rival floor*: one that neither covers this server's nor is covered by it. Either opens a doubt.
//!
//! **A missed cut that turns up.** Each member writes a row once its cut has all that any member's log held, and a second once it
//! has everyone's first. A row follows all that its server has merged or decided. So every host has met all of the history that came
//! back, and has stopped if that forks a seam, before it hears that grants go on.

mod forks;
mod lost_cuts;
mod shortages;
mod witnesses;

use std::collections::BTreeSet;

use seamline_cluster::{Current, Doubt, LostRegion, MissedCut, RollStage, SessionId};
use seamline_core::protocol::{Goodbye, ToServer};
use seamline_core::{DeviceId, Group, Op, ServerId, codec, fail_point};
use seamline_log::Census;
use seamline_store::disk::Result;
use seamline_store::{Applied, Frontier};

use self::forks::{PastForks, is_decision};
use self::lost_cuts::LostCuts;
pub(super) use self::lost_cuts::seen;
use self::shortages::Shortages;
use self::witnesses::{Finding, Witness, Witnesses};
use super::parking::is_courier;
use super::recovery::root_group;
use super::{Phase, Session, Sessions};
use crate::access::Clerk;
use crate::outbox::Outbox;

#[derive(Default)]
pub(super) struct LostHistory {
    /// As of the latest cut.
    doubt: Doubt,
    pub region: LostRegion,
    /// Whether this server has met a fork, which the root may not say yet.
    has_met_fork: bool,
    past_forks: PastForks,
    /// How often the log had met a rival floor, at the last tick.
    rival_floors: u64,
    pub cuts: LostCuts,
    witnesses: Witnesses,
    /// All that the members held when they had come together again, while a cut is missed.
    reunion: Option<Frontier>,
    /// The sessions whose device this server has noted as heard.
    heard: BTreeSet<SessionId>,
    shortages: Shortages,
}

impl LostHistory {
    pub fn stops_cuts(&self) -> bool {
        self.is_in_doubt()
            || (self.region.stage() == RollStage::Merging && !fail_point!("cut-amid-a-lost-regions-groups"))
    }

    fn is_in_doubt(&self) -> bool {
        self.has_met_fork || (self.doubt.stops_cuts() && !fail_point!("cut-during-doubt"))
    }

    fn stops_grants(&self) -> bool {
        self.has_met_fork || self.doubt.stops_grants()
    }

    /// Refuses a claim if no stock is granted. Returns any other message.
    pub fn screen(&mut self, id: SessionId, message: ToServer, outbox: &mut Outbox) -> Option<ToServer> {
        if self.stops_grants() { self.shortages.refuse(id, message, outbox) } else { Some(message) }
    }

    pub fn close(&mut self, id: SessionId) {
        self.heard.remove(&id);
        self.shortages.close(id);
    }

    fn load(&mut self, current: &Current) -> Result<()> {
        if current.state.hosts(current.topology.root) {
            let doubt = Doubt::load(current)?;
            if doubt.count != self.doubt.count {
                self.witnesses = Witnesses::default();
                self.heard.clear();
            }
            self.doubt = doubt;
            self.region = LostRegion::load(current)?;
        }
        Ok(())
    }

    fn look_for_fork(
        &mut self,
        applied: Option<&Applied>,
        clerk: &mut Clerk,
        current: &Current,
    ) -> Result<()> {
        let mut forked = self.past_forks.find(current.state)?;
        for &(scope, dot) in applied.iter().flat_map(|it| &it.forged) {
            if is_decision(scope, dot, current.state)? {
                forked = Some(scope);
            }
        }
        if let Some(scope) = forked.filter(|_| !self.has_met_fork && !fail_point!("fork-goes-unnoticed")) {
            tracing::error!(%scope, "alarm: a seam has forked: back the cluster up, and restore it");
            self.has_met_fork = true;
            self.stay_stopped(clerk, current)?;
        }
        // Nobody can tell whether this one is a repeat, so only an operator may go on.
        for &(scope, dot) in applied.iter().flat_map(|it| &it.unchecked) {
            if is_decision(scope, dot, current.state)? {
                tracing::error!(%scope, %dot, "alarm: a decision has come too late to tell a repeat from a fork");
                self.begin_doubt(self.doubt.count | 1, clerk, current)?;
            }
        }
        Ok(())
    }

    /// Raises the count of doubts to an odd one, unless it is there.
    fn begin_doubt(&self, count: i64, clerk: &mut Clerk, current: &Current) -> Result<()> {
        clerk.submit_once(Doubt::hindrance(count, current.topology), current)?;
        (self.doubt.count..count)
            .try_for_each(|it| clerk.submit_once(Doubt::step_from(it, current.topology), current))
    }

    /// Writes the rows that keep every server stopped, those of an earlier build too, and says that this one is.
    fn stay_stopped(&self, clerk: &mut Clerk, current: &Current) -> Result<()> {
        if self.has_met_fork {
            clerk.submit_once(note(self.doubt.key_of_fork(), current), current)?;
        }
        if self.is_in_doubt() {
            self.begin_doubt(self.doubt.count | 1, clerk, current)?;
        } else if self.stops_grants() {
            clerk.submit_once(Doubt::hindrance(self.doubt.count | 1, current.topology), current)?;
        }
        if self.doubt.is_open() {
            clerk.submit_once(note(self.doubt.key_of_server(current.me), current), current)?;
        }
        Ok(())
    }

    fn judge_witnesses(
        &mut self,
        census: Option<&Census>,
        clerk: &mut Clerk,
        current: &Current,
    ) -> Result<()> {
        match self.witnesses.judge(census, current) {
            Some((Finding::Lost, &Witness { count, .. })) => self.begin_doubt(count, clerk, current),
            // One is enough, since grants do not go on while any other witness waits.
            Some((Finding::Missed, witness)) if !self.doubt.stops_grants() => {
                let key = self.doubt.key_of_missed_cut(witness.identity.device);
                let missed = MissedCut {
                    shown_to: witness.identity.clone(),
                    cut: witness.cut,
                    doubts: self.doubt.count,
                };
                let op = Op::Write { replaces: Vec::new(), value: codec::encode(&missed).into() };
                clerk.submit_once(root_group(key, op, current), current)
            }
            _ => Ok(()),
        }
    }

    /// Takes this server's part in the two rounds, and has the root forget each missed cut that is through them.
    fn find_missed_cuts(
        &mut self,
        census: Option<&Census>,
        (clerk, outbox): (&mut Clerk, &mut Outbox),
        current: &Current,
    ) -> Result<()> {
        let is_due = !self.doubt.missed.is_empty() && !self.stops_cuts() && self.witnesses.is_empty();
        let Some(census) = census.filter(|it| is_due && it.absent.is_empty() && it.is_complete) else {
            self.reunion = None;
            return Ok(());
        };
        let reunion = self.reunion.get_or_insert_with(|| census.held.clone());
        if !outbox.await_frontier(reunion, current.state) {
            return Ok(());
        }
        for (version, missed) in &self.doubt.missed {
            if outbox.await_position(missed.cut, current.state)
                && take_round(|server| Doubt::key_of_finder(*version, 1, server), clerk, current)?
                && take_round(|server| Doubt::key_of_finder(*version, 2, server), clerk, current)?
            {
                let key = self.doubt.key_of_missed_cut(missed.shown_to.device);
                clerk.submit_once(
                    root_group(key, Op::Remove { replaces: vec![*version] }, current),
                    current,
                )?;
            }
        }
        Ok(())
    }

    /// One whose cut is not proven stops no server, and so waits for none.
    fn may_start_over(&self, device: DeviceId, current: &Current) -> Result<bool> {
        let Some(witness) = self.witnesses.get(device) else { return Ok(true) };
        let have_all_stopped = have_all_written(|server| self.doubt.key_of_server(server), current)?;
        Ok(self.doubt.count == witness.count
            && (have_all_stopped || fail_point!("start-over-before-all-have-stopped")))
    }
}

impl Sessions {
    /// Whether this server's leaders must lend nothing. One that lags could otherwise lend what a host knows to be sold.
    pub fn stops_grants(&self) -> bool {
        self.lost_history.stops_grants()
    }

    /// Call it at each cut with what that has merged, and without at each tick and each call.
    pub(super) fn follow_lost_history(&mut self, applied: Option<&Applied>, current: &Current) -> Result<()> {
        let history = &mut self.lost_history;
        let was_showing = !history.stops_cuts();
        let is_news = |key: &str| Doubt::has_key(key) || key.starts_with(LostRegion::PREFIX);
        if applied.is_none_or(|it| it.rows.iter().any(|(_, (key, _))| is_news(key))) {
            history.load(current)?;
        }
        history.look_for_fork(applied, &mut self.uploads.clerk, current)?;
        if !history.stops_grants() {
            history.shortages.offer_again(&mut self.outbox);
        }
        if was_showing && history.stops_cuts() {
            // Each calls again, so that no feed, read or claim has to stop half way.
            let open = self.sessions.iter().filter(|(_, session)| matches!(session.phase, Phase::Open(_)));
            for id in Vec::from_iter(open.map(|(&id, _)| id)) {
                self.dismiss(id, Goodbye::TermsChanged);
            }
        }
        Ok(())
    }

    /// Keeps the cluster stopped, and notes who has been heard, which is only advice for the operator. Call it at every tick.
    pub(super) fn tend_lost_history(&mut self, current: &Current) -> Result<()> {
        self.follow_lost_history(None, current)?;
        if !current.state.hosts(current.topology.root) {
            return Ok(());
        }
        let (history, uploads) = (&mut self.lost_history, &mut self.uploads);
        history.cuts.record(&mut uploads.clerk, current)?;
        history.stay_stopped(&mut uploads.clerk, current)?;
        if !history.doubt.is_open() {
            return Ok(());
        }
        for (&id, session) in &self.sessions {
            if self.cuts.has_all_late_groups(id) && !uploads.is_doubted(id) && history.heard.insert(id) {
                let heard = note(history.doubt.key_of_device(session.identity.device), current);
                uploads.clerk.submit_once(heard, current)?;
            }
        }
        Ok(())
    }

    /// Opens a doubt if the log has met a rival floor again. Call it at every tick.
    pub fn note_rival_floors(&mut self, count: u64, current: &Current) -> Result<()> {
        let history = &mut self.lost_history;
        if current.state.hosts(current.topology.root)
            && std::mem::replace(&mut history.rival_floors, count) < count
        {
            history.begin_doubt(history.doubt.count | 1, &mut self.uploads.clerk, current)?;
        }
        Ok(())
    }

    /// Has the devices start over that wait for a cut which is lost. Call it at every tick.
    pub fn give_up_lost_cuts(
        &mut self,
        census: impl FnOnce() -> Option<Census>,
        current: &Current,
    ) -> Result<()> {
        let history = &mut self.lost_history;
        let is_idle =
            history.cuts.is_idle() && history.witnesses.is_empty() && history.doubt.missed.is_empty();
        if (is_idle && self.waiting.is_empty()) || fail_point!("lost-cut-is-awaited") {
            history.reunion = None;
            return Ok(());
        }
        if current.may_lack_lost_region()? {
            return Ok(());
        }
        let census = census().filter(|_| current.state.hosts(current.topology.root));
        let whole_census = census.as_ref().filter(|census| census.absent.is_empty());
        history.cuts.tick(whole_census, current);
        let mut bereft = Vec::new();
        for &id in &self.waiting {
            let Session { identity, entitlement, phase: Phase::Waiting(hello), .. } = &self.sessions[&id]
            else {
                continue;
            };
            history.cuts.note_awaited(identity, hello, current);
            if let Some(shown) = hello.shown.as_ref().filter(|_| entitlement.bar.is_none()) {
                history.witnesses.hear(identity, shown, &history.doubt, current);
            }
            let waiter = (identity.device, is_courier(id));
            if whole_census.is_some_and(|census| history.cuts.judge(waiter, hello, census, current)) {
                bereft.push((id, identity.device));
            }
        }
        // The loss of those is known, and the stock that they may have sold is frozen.
        history
            .witnesses
            .forget(|cut| history.region.has_written(cut) && !fail_point!("lost-region-opens-a-doubt"));
        history.judge_witnesses(census.as_ref(), &mut self.uploads.clerk, current)?;
        history.find_missed_cuts(census.as_ref(), (&mut self.uploads.clerk, &mut self.outbox), current)?;
        for (id, device) in bereft {
            if self.lost_history.may_start_over(device, current)? && self.note_last_cut(id, current)? {
                self.start_over(id, current);
            }
        }
        Ok(())
    }
}

/// The group that writes an empty row in the root.
pub(super) fn note(key: String, current: &Current) -> Group {
    root_group(key, Op::Write { replaces: Vec::new(), value: Default::default() }, current)
}

/// Writes this server's row, and returns whether every member has.
fn take_round(key: impl Fn(ServerId) -> String, clerk: &mut Clerk, current: &Current) -> Result<bool> {
    clerk.submit_once(note(key(current.me), current), current)?;
    have_all_written(key, current)
}

fn have_all_written(key: impl Fn(ServerId) -> String, current: &Current) -> Result<bool> {
    for &server in current.topology.servers.keys() {
        if !current.state.row(current.topology.root, &key(server))?.is_written() {
            return Ok(false);
        }
    }
    Ok(true)
}
