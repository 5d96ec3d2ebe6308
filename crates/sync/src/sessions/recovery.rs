//! A host's part in a [recovery](seamline_cluster::Recovery): it hears each device's answer to the roll, and shows it nothing.
//!
//! What a device lacks goes into the lane at its greeting. The removal of its `Absent` row goes in later, behind its last
//! late group. So no cut shows a device as back without those groups, or without the rows that say what it has lost. And unless it has
//! lost something, the removal shares a batch with that group, so a device that has its receipts may be switched off.
//!
//! A device's word only ever adds to a recovery that a restore has opened, under its own name. It can open none.

use std::collections::{BTreeMap, BTreeSet};

use seamline_cluster::{
    Current, ENROLMENT_COUNT_KEY, MOVED_PREFIX, Missing, Reason, Recovery, RecoveryStage, RollEntry,
    SessionId,
};
use seamline_core::protocol::{Goodbye, Hello, ReadError, ToDevice, ToServer};
use seamline_core::roll::{Memory, Report};
use seamline_core::{Dot, Edit, Group, Identity, Op, codec, fail_point};
use seamline_store::disk::Result;

use super::parking::is_courier;
use super::past::{Verdict, last_of_runs};
use super::{Phase, Session, Sessions};

/// A row names the items of so many lost stock requests.
const NAMED_REQUESTS_MAX: usize = 8;

#[derive(Default)]
pub(super) struct RollCall {
    /// The sessions that are shown nothing until the recovery ends.
    withheld: BTreeSet<SessionId>,
    /// The sessions whose device will be back once its late groups are merged, each with the groups that say so.
    due: BTreeMap<SessionId, Vec<Group>>,
    /// The sessions that are in custody, since their device was on no roll.
    strangers: BTreeSet<SessionId>,
    /// The key of something that the recovery was last found to wait for.
    awaited: Option<String>,
}

impl RollCall {
    pub fn close(&mut self, id: SessionId) {
        self.withheld.remove(&id);
        self.due.remove(&id);
        self.strangers.remove(&id);
    }
}

impl Sessions {
    pub fn count_enrolment(&mut self, identity: &Identity, current: &Current) -> Result<()> {
        if identity.is_errand() {
            return Ok(());
        }
        self.submit_once(current.count_of_enrolment(identity.device), current)
    }

    /// Takes a greeting as its device's answer to the latest roll.
    pub(super) fn take_answer(&mut self, id: SessionId, verdict: Verdict, current: &Current) -> Result<()> {
        self.roll_call.due.remove(&id);
        self.note_move(id, current)?;
        let Some(stage) = current.recovery_stage()? else { return Ok(()) };
        let Some(recovery) = Recovery::load(current.state, current.topology.root)? else { return Ok(()) };
        let Session { identity, entitlement, report, .. } = &self.sessions[&id];
        let has_row = |key: &str| current.state.row(current.topology.root, key).map(|row| row.is_written());
        let key = missing(&recovery, identity, Reason::Absent).key();
        let is_absent = has_row(&key)?;
        let has_past = entitlement.enrolled_in() < recovery.incarnation
            && RollEntry::may_act(identity.role, current.topology);
        let is_unlisted = has_past
            && recovery.incarnation == current.topology.incarnation
            && !identity.is_errand()
            && !has_row(&RollEntry::key(identity.device))?;

        let goes_back = matches!(verdict, Verdict::GivenUp(_));
        let mut reasons = Vec::from_iter(is_unlisted.then_some(Reason::Unlisted));
        // A second copy of a device may call after the first is back.
        if has_past && (is_absent || (stage == RecoveryStage::Open && entitlement.bar.is_none())) {
            let has_gap =
                matches!(verdict, Verdict::Gap) || lacks_undone_group(identity, report, &recovery, current)?;
            reasons.extend(has_gap.then_some(Reason::Gap));
            reasons.extend(losses(report, &recovery, current)?);
        }
        if is_absent && entitlement.bar.is_some() {
            reasons.push(Reason::Barred);
        } else if is_absent && !goes_back && entitlement.enrolled_in() < recovery.incarnation {
            // One that has enrolled since cannot answer for whoever had its token before.
            let op = Op::Remove { replaces: current.state.row(current.topology.root, &key)?.dots() };
            let back = root_group(key, op, current);
            if let Some(last) = self.last_late_group(id).filter(|_| reasons.is_empty()) {
                self.uploads.follow_with(id, last, back.clone());
            }
            self.roll_call.due.entry(id).or_default().push(back);
        }
        reasons.into_iter().try_for_each(|reason| self.note_missing(id, &recovery, reason, current))?;
        if is_unlisted && stage == RecoveryStage::Whole { self.detain(id, current) } else { Ok(()) }
    }

    /// Says why a device that the recovery waits for cannot answer.
    pub(super) fn tell_recovery_of_old_app(&mut self, id: SessionId, current: &Current) -> Result<()> {
        let root = current.topology.root;
        if current.recovery_stage()?.is_some()
            && let Some(recovery) = Recovery::load(current.state, root)?
            && let absence = missing(&recovery, &self.sessions[&id].identity, Reason::Absent)
            && current.state.row(root, &absence.key())?.is_written()
        {
            self.note_missing(id, &recovery, Reason::OldLibrary, current)?;
        }
        Ok(())
    }

    /// Sends a stranger's late groups into quarantine. They may rest on those of another, and nobody has accepted that.
    fn detain(&mut self, id: SessionId, current: &Current) -> Result<()> {
        let home = self.sessions[&id].identity.home;
        let (Identity { device, .. }, hello) = self.greeting(id);
        if let Some(last) = last_of_runs(hello).last().map(|group| group.dot(*device))
            && !current.state.is_merged(home, last)?
        {
            self.uploads.doubt(id, home, last);
            self.roll_call.strangers.insert(id);
        }
        Ok(())
    }

    /// No later roll waits for a moved device's former self, once that has delivered all.
    fn note_move(&mut self, id: SessionId, current: &Current) -> Result<()> {
        let Session { identity, report, .. } = &self.sessions[&id];
        let key = format!("{MOVED_PREFIX}{}", identity.device);
        if report.has_moved && current.state.row(current.topology.root, &key)?.dots().is_empty() {
            let op = Op::Write { replaces: Vec::new(), value: Default::default() };
            self.roll_call.due.insert(id, vec![root_group(key, op, current)]);
        }
        self.note_unmoved_copy(id, current)
    }

    /// Takes that back if the session is of a copy from before the move. Call it at each upload too, since that may have called first.
    pub(super) fn note_unmoved_copy(&mut self, id: SessionId, current: &Current) -> Result<()> {
        let session = self.sessions.get_mut(&id).expect("only a session calls or uploads");
        let (Session { identity, report, is_known_unmoved, .. }, scope) = (session, current.topology.root);
        if *is_known_unmoved || report.has_moved || is_courier(id) || !current.state.hosts(scope) {
            return Ok(());
        }
        let key = format!("{MOVED_PREFIX}{}", identity.device);
        let replaces = current.state.row(scope, &key)?.dots();
        if replaces.is_empty() {
            *is_known_unmoved = true;
            return Ok(());
        }
        // A backup may show it as moved. So it counts as one more device, which whoever sees its edits will report.
        let edits = [(key, Op::Remove { replaces }), (ENROLMENT_COUNT_KEY.into(), Op::Add(1))];
        let edits = edits.map(|(key, op)| Edit { scope, key, op });
        self.submit_once(Recovery::group(current.topology, edits.into()), current)
    }

    /// None if the greeting names no late group, or may have left some out.
    fn last_late_group(&self, id: SessionId) -> Option<Dot> {
        let (Identity { device, .. }, hello) = self.greeting(id);
        let last = last_of_runs(hello).last().filter(|_| hello.runs.len() > hello.late_runs.len());
        last.map(|group| group.dot(*device))
    }

    fn greeting(&self, id: SessionId) -> (&Identity, &Hello) {
        let Session { identity, phase: Phase::Waiting(hello), .. } = &self.sessions[&id] else {
            unreachable!("the session is waiting")
        };
        (identity, hello)
    }

    /// Keeps cuts from a feed that has just opened, during a recovery or after lost history.
    pub(super) fn prepare_feed(&mut self, id: SessionId, current: &Current) -> Result<()> {
        let is_recovering = current.recovery_stage()? == Some(RecoveryStage::Open);
        if (is_recovering && !fail_point!("cut-during-recovery")) || self.lost_history.stops_cuts() {
            self.roll_call.withheld.insert(id);
            self.cuts.set_withheld(id, true, current.now);
            self.answer(id, [ToDevice::Recovering]);
        }
        Ok(())
    }

    /// Refuses a withheld session's message if its answer would tell of the cut, or change stock. Returns any other.
    pub(super) fn screen_in_recovery(&mut self, id: SessionId, message: ToServer) -> Option<ToServer> {
        if !self.roll_call.withheld.contains(&id) {
            return Some(message);
        }
        let unavailable = Err(ReadError::Unavailable(self.sessions[&id].identity.home));
        let answer = match message {
            ToServer::Read(request, _)
            | ToServer::ReadHeld(request, ..)
            | ToServer::Summarize(request, ..)
            | ToServer::Consult(request, _)
            | ToServer::ReadSettlement(request, _)
            | ToServer::HearAllOrFail(request, _)
            | ToServer::HearAll(request, _) => Some(ToDevice::Read(request, unavailable)),
            // They are as if lost, so the device sends them again. A refusal could be false, since the backup may have the change.
            ToServer::Claims(_) | ToServer::TopUps(_) | ToServer::Stock(_) => None,
            ToServer::AskLease(ask) => {
                self.answer(id, ask.decline());
                return None;
            }
            other => return Some(other),
        };
        self.answer(id, answer);
        None
    }

    /// Ends the recovery if nothing is missing. Call it at every tick.
    pub(super) fn call_the_roll(&mut self, current: &Current) -> Result<()> {
        if !current.state.hosts(current.topology.root) {
            return Ok(());
        }
        if current.recovery_stage()? == Some(RecoveryStage::Open) && self.is_nothing_missing(current)? {
            self.uploads.clerk.submit(current.end_of_recovery(RecoveryStage::Whole)?);
        }
        self.follow_recovery(current)
    }

    /// Lets the sessions go on that waited for the recovery's end.
    pub(super) fn follow_recovery(&mut self, current: &Current) -> Result<()> {
        if self.roll_call.withheld.is_empty() && self.roll_call.strangers.is_empty() {
            return Ok(());
        }
        let stage = current.recovery_stage()?;
        let is_over = current.state.hosts(current.topology.root) && stage != Some(RecoveryStage::Open);
        if is_over && !self.lost_history.stops_cuts() {
            for id in std::mem::take(&mut self.roll_call.withheld) {
                self.cuts.set_withheld(id, false, current.now);
            }
        }
        if stage == Some(RecoveryStage::Accepted) {
            for id in std::mem::take(&mut self.roll_call.strangers) {
                self.dismiss(id, Goodbye::TermsChanged);
            }
        }
        Ok(())
    }

    /// Notes who is back. Call it after each poll of the cuts.
    pub(super) fn note_returns(&mut self, current: &Current) -> Result<()> {
        let is_decided = |&id: &SessionId| {
            self.uploads.is_doubted(id)
                || self.cuts.has_all_late_groups(id)
                || fail_point!("back-before-its-groups")
        };
        for id in Vec::from_iter(self.roll_call.due.keys().copied().filter(is_decided)) {
            let back = self.roll_call.due.remove(&id).expect("it was just listed");
            if !self.uploads.is_doubted(id) {
                back.into_iter().try_for_each(|group| self.submit_once(group, current))?;
            } else if let Some(recovery) = Recovery::load(current.state, current.topology.root)? {
                self.note_missing(id, &recovery, Reason::Quarantined, current)?;
            }
        }
        Ok(())
    }

    /// The rows of the devices that are back have been removed, and a scan must pass them. So it goes on from the last find.
    fn is_nothing_missing(&mut self, current: &Current) -> Result<bool> {
        let awaited = &mut self.roll_call.awaited;
        if let Some(key) = awaited
            && !current.state.row(current.topology.root, key)?.is_written()
        {
            *awaited = current.first_missing(Some(key))?;
        }
        if awaited.is_none() {
            *awaited = current.first_missing(None)?;
        }
        Ok(awaited.is_none() && current.parked_homes()?.is_empty())
    }

    /// Writes a row unless there is one, so that no device can make more than one for each reason.
    fn note_missing(
        &mut self,
        id: SessionId,
        recovery: &Recovery,
        reason: Reason,
        current: &Current,
    ) -> Result<()> {
        let missing = missing(recovery, &self.sessions[&id].identity, reason);
        if current.state.row(current.topology.root, &missing.key())?.is_written() {
            return Ok(());
        }
        let op = Op::Write { replaces: Vec::new(), value: codec::encode(&missing).into() };
        self.submit_once(root_group(missing.key(), op, current), current)
    }

    pub(super) fn submit_once(&mut self, group: Group, current: &Current) -> Result<()> {
        self.uploads.clerk.submit_once(group, current)
    }
}

pub(super) fn root_group(key: String, op: Op, current: &Current) -> Group {
    Recovery::group(current.topology, vec![Edit { scope: current.topology.root, key, op }])
}

fn missing(recovery: &Recovery, Identity { device, name, .. }: &Identity, reason: Reason) -> Missing {
    Missing { incarnation: recovery.incarnation, device: Some(*device), subject: name.clone(), reason }
}

/// Whether the device once went back, and gave up a group that this recovery would have to make good.
fn lacks_undone_group(
    identity: &Identity,
    report: &Report,
    recovery: &Recovery,
    current: &Current,
) -> Result<bool> {
    for (covered_in, group) in &report.blanks.undone {
        if recovery.is_about(*covered_in)
            && !current.state.is_merged(identity.home, group.dot(identity.device))?
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// What a report shows to be neither in the backup nor on its device.
fn losses(report: &Report, recovery: &Recovery, current: &Current) -> Result<Vec<Reason>> {
    let is_lost = |memory: Memory| match memory {
        Memory::Whole => false,
        Memory::Broken => true,
        Memory::Healed(landmark) => recovery.has_lost(landmark),
    };
    let mut lost_items = BTreeSet::new();
    let mut may_lack_earlier = is_lost(report.blanks.earlier_requests);
    for request in report.stock_requests.iter().filter(|it| recovery.is_about(it.incarnation)) {
        let key = match request.keyed {
            Some(what) => Recovery::kept_keyed_outcome_key(&request.outcome_key, what, current.topology),
            None => Recovery::kept_outcome_key(&request.outcome_key),
        };
        if !current.state.row(current.topology.root, &key)?.is_written() {
            lost_items.insert(request.items.as_str());
        } else if request.keyed.is_none() {
            // A backup is one cut, so it has those before too.
            may_lack_earlier = false;
        }
    }
    let others = (lost_items.len() > NAMED_REQUESTS_MAX).then_some("and others");
    let others = others.or(may_lack_earlier.then_some("perhaps some items that it no longer lists"));
    let named = Vec::from_iter(lost_items.into_iter().take(NAMED_REQUESTS_MAX).chain(others));
    let lost_stock = (!named.is_empty()).then(|| Reason::LostStock(named.join(", ")));
    let (told_in, enrolments) = report.enrolments;
    let knows_strangers = recovery.is_about(told_in) && enrolments.count > recovery.enrolments_max;
    // Going back to this restore gives up nothing that it must make good, and neither did going back before the backup.
    let is_between = |&followed| recovery.settled_before < followed && followed < recovery.incarnation;
    let may_have_gone_back = report.blanks.followed_before_update.iter().any(is_between);
    let reasons = [
        is_lost(report.memory).then_some(Reason::PutBack),
        (is_lost(report.blanks.before_update) || may_have_gone_back).then_some(Reason::Unrecorded),
        lost_stock,
        knows_strangers.then_some(Reason::Unlisted),
    ];
    Ok(reasons.into_iter().flatten().collect())
}
