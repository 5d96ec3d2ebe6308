//! One turn of the store: what it does first, and how much.
//!
//! Nothing leaves a turn before its end, and a claim meets five turns of its leader's store and two of another voter's. So
//! if the seams have been stirred while other work is due, they get a *short* turn first, which only decides and sends.
//! No two turns in a row are short, so claims cannot starve the merging that their grants need too.
//!
//! A full turn merges a slice of what is safe. Deciding ahead of the rest is like deciding a moment sooner: nobody has had a
//! receipt or a cut for it from this server, and no rule lets a leader assume that its cut is the latest.

use std::time::Duration;

use seamline_cluster::{Current, Phase};
use seamline_control::BulkJob;
use seamline_core::protocol::ToServer;
use seamline_core::{Moment, fail_point};
use seamline_log::ToLog;
use seamline_seam::Reach;
use seamline_store::disk::{Result, Volume};

use super::StorePart;
use crate::message::Topic;
use crate::{Action, Event, PeerMessage};

/// A step takes no more batches once it has this part of `causes_bytes`. By default that is about 2 ms of merging.
const STEPS_PER_CREDIT: usize = 4;

/// A step of so many groups is about two slices.
const LONG_STEP_GROUPS: usize = 400;

/// A step that is full is merged in several parts, however small the tuning makes that.
pub(super) fn part_edits(tuning: &seamline_cluster::Tuning) -> usize {
    /// About what so many typical edits take, as there are parts in a step.
    const BYTES_PER_EDIT_OF_EACH_PART: usize = 400;
    (tuning.causes_bytes / STEPS_PER_CREDIT / BYTES_PER_EDIT_OF_EACH_PART).min(seamline_store::PART_EDITS)
}

/// What one poll of the store has to be done. The mail must reach the log's queue before the actions are carried out.
pub(crate) struct StoreTurn {
    pub mail: Vec<ToLog>,
    pub jobs: Vec<BulkJob>,
    pub actions: Vec<Action>,
    /// When to poll again, if no event comes first.
    pub wake_at: Moment,
}

/// What a shell may go by to wake the store less often.
#[cfg(feature = "shell")]
pub(crate) struct Wishes {
    /// Whether a sale that is in a hurry may wait for the beat all the same.
    pub is_busy: bool,
    /// Whether a voter waits for the log to sync a decision's causes.
    pub awaits_durable: bool,
}

/// What the store remembers from one turn to the next.
#[derive(Default)]
pub(super) struct Agenda {
    /// When the seams next want a turn, and when anything else does.
    seams_at: Moment,
    chores_at: Moment,
    was_short: bool,
    /// A *lap* is the turns that it takes to merge all that was safe as they began. This is how much of the log's mail the
    /// lap has yet to read, and how long it has taken so far.
    lap_mail: usize,
    lap_time: Duration,
}

impl Agenda {
    pub fn note(&mut self, event: &Event, now: Moment) {
        let is_awaited = match event {
            Event::Device(_, ToServer::Claims(_)) | Event::Synced(Volume::Seams) => true,
            Event::Peer(_, PeerMessage(Topic::Seam(message))) => !message.can_wait(),
            _ => false,
        };
        if is_awaited {
            self.seams_at = now;
        }
    }
}

impl StorePart {
    /// Does a bounded amount of what is due.
    pub fn poll(&mut self, now: Moment) -> Result<StoreTurn> {
        let has_chores = self.log.unread_count() > 0 || self.agenda.chores_at <= now;
        let is_awaited = self.agenda.seams_at <= now || self.sessions.has_hurried_groups();
        let may_be_short = !self.agenda.was_short && self.unfitness().is_none();
        self.agenda.was_short =
            has_chores && is_awaited && may_be_short && !fail_point!("claims-wait-for-the-merge");
        if self.agenda.was_short {
            self.poll_seams(true, now)?;
            self.agenda.chores_at = now;
            Ok(self.end_turn(false, now))
        } else {
            let has_news = self.do_chores(!has_chores || fail_point!("claims-wait-for-the-merge"), now)?;
            Ok(self.end_turn(has_news, now))
        }
    }

    /// Notes how long the last turn took, from its first event to the end of its poll.
    ///
    /// A sale waits for all that is merged before it, however that is sliced. So the credit goes by whole laps.
    pub fn note_turn(&mut self, took: Duration) {
        self.sessions.note_turn(took, self.agenda.lap_time);
        let is_lap_over = self.agenda.lap_mail == 0 && !self.agenda.was_short;
        self.agenda.lap_time = if is_lap_over { Duration::ZERO } else { self.agenda.lap_time + took };
    }

    #[cfg(feature = "shell")]
    pub fn wishes(&self) -> Wishes {
        Wishes { is_busy: self.sessions.is_busy(), awaits_durable: self.seams.awaits_causes() }
    }

    /// If the books that some claims will be judged by are on the disk alone, the work that fetches them.
    #[cfg(feature = "shell")]
    pub fn warming(
        &self,
        session: seamline_cluster::SessionId,
        claims: &[seamline_core::rights::Claim],
    ) -> Option<seamline_store::disk::Warming> {
        use seamline_core::rights::{Item, Slice};
        let (home, root) = (self.sessions.identity_of(session)?.home, self.topology().root);
        let items = claims.iter().map(|claim| (claim.scope, Item::key(&claim.item)));
        let dealt = claims.iter().filter(|claim| claim.scope == root);
        let slices = dealt.map(|claim| (home, Item::key(&Slice::name(root, &claim.item))));
        self.state.warming(items.chain(slices))
    }

    pub fn note_starvation(&mut self, percent: u16, now: Moment) {
        self.seams.note_starvation(percent, &current!(self, now));
    }

    /// Work that moves between cores costs up to twice the CPU. So a store that has time to spare does all of it alone.
    pub(super) fn choose_crew(&mut self, step_groups: usize) {
        let is_behind =
            self.sessions.is_busy() || self.log.unread_count() > 0 || step_groups >= LONG_STEP_GROUPS;
        self.state.employ(if is_behind { self.crew.clone() } else { Default::default() });
    }

    /// The work of a full turn. Returns whether the log needs a new summary.
    fn do_chores(&mut self, may_decide: bool, now: Moment) -> Result<bool> {
        self.post.probe.enter(Phase::Upkeep);
        let unread = self.log.unread_count();
        let retention_at = self.keep(now)?;
        // Before the step, which an isolated log may have made safe without its neighbours.
        if let Some(reason) = self.unfitness() {
            self.sessions.dismiss_all(&reason);
        }
        let slice_bytes = self.tuning.causes_bytes.div_ceil(STEPS_PER_CREDIT);
        let stepped =
            self.apply_step(if fail_point!("step-has-no-bound") { usize::MAX } else { slice_bytes }, now)?;
        let lap_mail = if self.agenda.lap_mail > 0 { self.agenda.lap_mail } else { unread };
        self.agenda.lap_mail = lap_mail.saturating_sub(unread - self.log.unread_count());
        let is_tick = self.tick_at <= now;
        if is_tick {
            self.post.probe.enter(Phase::Upkeep);
            self.tick(now)?;
        }
        self.follow_emptied();
        self.post.probe.enter(Phase::Devices);
        // With fresh credit for each slice, an overloaded store would take in claims faster than it merged their sales.
        let is_lap_over = self.agenda.lap_mail == 0;
        let bulk_at = if is_lap_over {
            self.sessions.spend_credit(&mut self.seams, &current!(self, now))?
        } else {
            None
        };
        let floor = &self.retention.floor().frontier;
        let is_searching = self.receipts.poll(
            &mut self.sessions,
            &mut self.seams,
            &mut self.log,
            floor,
            &current!(self, now),
        )?;
        self.collect();
        self.post.probe.enter(Phase::Seams);
        let reach = Reach {
            includes: &|batch| self.log.is_in_reach(batch, now),
            frontier: &|| self.log.reach(now),
            is_merged: &|last| self.log.has_groups_through(last, self.state.frontier()),
        };
        self.placing.force(&reach, &mut self.seams, &current!(self, now))?;
        self.poll_seams(may_decide || self.unfitness().is_some(), now)?;
        self.post.probe.enter(Phase::Cuts);
        let cuts_at = self.sessions.poll(|peer| self.log.is_present(peer, now), &current!(self, now))?;
        for (device, trims) in self.seams.take_trims() {
            self.sessions.send_trims(device, trims);
        }
        let has_more =
            self.log.unread_count() > 0 || is_searching || (stepped && self.retention.is_arriving());
        let wishes = [has_more.then_some(now), retention_at, bulk_at, cuts_at];
        self.agenda.chores_at = wishes.into_iter().flatten().fold(self.tick_at, Moment::min);
        Ok(stepped || is_tick)
    }

    fn poll_seams(&mut self, may_decide: bool, now: Moment) -> Result<()> {
        self.post.probe.enter(Phase::Seams);
        let is_fit = self.unfitness().is_none();
        self.seams.pace_rounds(self.sessions.is_busy());
        self.agenda.seams_at =
            self.seams.poll(is_fit, may_decide, |id| self.sessions.contains(id), &current!(self, now))?;
        self.collect();
        Ok(())
    }

    fn end_turn(&mut self, has_news: bool, now: Moment) -> StoreTurn {
        self.post.probe.enter(Phase::Send);
        self.collect();
        if self.has_parcel() {
            let mut groups = self.seams.take_groups(self.tuning.batch_bytes);
            let is_awaited = !groups.is_empty() || self.sessions.has_hurried_groups();
            groups.extend(self.sessions.take_groups(self.tuning.batch_bytes));
            let parcel = self.log.hand_over(groups, is_awaited, &self.state);
            self.sessions.on_handed_over(parcel);
        }
        if has_news || !self.told_awaited.covers(&self.post.awaited) {
            self.told_awaited.clone_from(&self.post.awaited);
            self.log.send_summary(self.summary());
        }
        let actions = std::mem::take(&mut self.post.actions);
        self.sessions.on_withheld(self.seams.take_withheld_refusals(), now);
        self.sessions.on_sent(&actions, now);
        let wake_at = if self.has_parcel() { now } else { self.agenda.chores_at.min(self.agenda.seams_at) };
        let (mail, jobs) = (self.log.take_mail(), self.retention.take_jobs());
        StoreTurn { mail, jobs, actions, wake_at: wake_at.max(now) }
    }

    fn has_parcel(&self) -> bool {
        let needs_step = self.log.has_merged_all() && self.state.has_doomed_versions();
        (self.seams.has_groups() || self.sessions.has_groups() || needs_step) && self.log.has_room()
    }
}
