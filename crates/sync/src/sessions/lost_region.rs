//! A host's part in the roll call after a [region is given up](LostRegion): it asks its devices, and says when all have answered.
//!
//! A device answers once it has receipts for all that it had saved when it was asked. So the row of its reply follows those groups,
//! merged or parked. Its word can only prolong its own region's roll call, which an operator's flag ends.

use std::collections::BTreeSet;

use seamline_cluster::{Absence, Current, LostRegion, OwnKnowledge, Record, Reply, RollStage, SessionId};
use seamline_core::protocol::{Bar, ToDevice};
use seamline_core::roll::{Delivery, Memory};
use seamline_core::{Identity, Scope, fail_point};
use seamline_store::Frontier;
use seamline_store::disk::Result;

use super::parking::{Peers, has_parked, is_courier, is_parked};
use super::{Phase, Session, Sessions};
use crate::access::acceptances;

#[derive(Default)]
pub(super) struct RegionRoll {
    /// All that the members held at some time after the loss with this number, and after its absent devices were excused if they
    /// were. Any of it may be a cause of a parked group, or the reply of a device that the operator was not told of as absent.
    held: Option<((u64, bool), Frontier)>,
    knowledge: OwnKnowledge,
}

/// One session's part.
#[derive(Default)]
pub(super) struct Attendance {
    /// The number of the last loss for which it was asked.
    asked_for: u64,
    /// Whether its device has started over, and so is parked here until the roll call is over.
    pub is_held: bool,
    /// Whether its device has dropped groups that the cut lacks.
    pub has_gap: bool,
}

/// What a host does with a greeting.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Reception {
    Usual,
    Parking,
    NotYet,
}

fn merges_nothing(bar: Option<Bar>) -> bool {
    matches!(bar, Some(Bar::Revoked | Bar::Unproven))
}

/// A home's roll, with the devices whose groups the region may have accepted from quarantine.
pub(crate) fn whole_roll(
    region: &LostRegion,
    home: Scope,
    current: &Current,
) -> Result<Vec<(Identity, Reply)>> {
    let mut roll = region.roll(home, current)?;
    for identity in acceptances::unfinished(home, current)? {
        roll.retain(|(listed, _)| listed.device != identity.device);
        roll.push((identity, Err(Absence::Accepted)));
    }
    Ok(roll)
}

impl Sessions {
    pub(super) fn reception(&mut self, id: SessionId, current: &Current) -> Result<Reception> {
        let Session { identity, entitlement, past, phase: Phase::Waiting(hello), .. } = &self.sessions[&id]
        else {
            unreachable!("the session is waiting")
        };
        let has_started_over = past.requeued_from.is_some() || !hello.late_runs.is_empty();
        if !has_started_over
            || merges_nothing(entitlement.bar)
            || is_courier(id)
            || fail_point!("late-till-skips-the-roll-call")
        {
            return Ok(Reception::Usual);
        }
        let (home, can_park) = (identity.home, entitlement.bar.is_none());
        Ok(if current.may_lack_lost_region()? {
            Reception::NotYet
        } else if !self.lost_history.region.awaits(home) {
            Reception::Usual
        } else if can_park && self.open_notice(home, current)? {
            Reception::Parking
        } else {
            Reception::NotYet
        })
    }

    /// Whether a device's earlier copy may have groups that are received, and not merged. A gateway must not start without those.
    pub(super) fn may_have_unmerged_past(&self, id: SessionId, current: &Current) -> Result<bool> {
        let (identity, region) = (&self.sessions[&id].identity, &self.lost_history.region);
        Ok(region.homes().contains(&identity.home)
            && (region.awaits(identity.home) || has_parked((identity.home, identity.device), current.state)?))
    }

    /// Records what a waiting device has seen, which it forgets as it starts over. Returns whether it may do that yet.
    pub(super) fn note_last_cut(&mut self, id: SessionId, current: &Current) -> Result<bool> {
        let Session { identity, entitlement, phase: Phase::Waiting(hello), .. } = &self.sessions[&id] else {
            return Ok(true);
        };
        let Some(shown) = hello.shown.as_ref().filter(|_| !merges_nothing(entitlement.bar)) else {
            return Ok(true);
        };
        match self.lost_history.region.record_of(identity, shown.position, current)? {
            Record::Nothing => Ok(true),
            Record::Due(group) => self.submit_once(group, current).map(|()| false),
            Record::AfterTheRollCall => Ok(false),
        }
    }

    pub(super) fn on_delivered(
        &mut self,
        id: SessionId,
        delivery: Delivery,
        current: &Current,
    ) -> Result<()> {
        let (Session { attendance, identity, .. }, region) = (&self.sessions[&id], &self.lost_history.region);
        if attendance.asked_for != region.number() || region.stage() != RollStage::Calling {
            return Ok(());
        }
        let is_whole = match delivery.memory {
            Memory::Whole => true,
            Memory::Broken => false,
            // A later cut of another server says nothing of what the region had.
            Memory::Healed(it) => region.has_written(it.cut) && current.state.includes(it.cut),
        };
        let reply = if attendance.has_gap || self.uploads.is_doubted(id) {
            Err(Absence::Gap)
        } else if !is_whole && !fail_point!("put-back-till-answers-for-its-past") {
            Err(Absence::PutBack)
        } else if attendance.is_held && delivery.enrolments > region.sure_enrolments(identity, current)? {
            Err(Absence::Stranger)
        } else {
            Ok(delivery.last_offered.filter(|_| attendance.is_held))
        };
        if fail_point!("roll-call-names-every-till") {
            self.raise_lost_history(id, current);
        }
        self.note_reply(id, reply, current)
    }

    pub(super) fn tell_region_roll_of_old_app(&mut self, id: SessionId, current: &Current) -> Result<()> {
        if !self.lost_history.region.awaits(self.sessions[&id].identity.home) {
            return Ok(());
        }
        self.note_reply(id, Err(Absence::OldLibrary), current)
    }

    fn note_reply(&mut self, id: SessionId, reply: Reply, current: &Current) -> Result<()> {
        let (device, region) = (self.sessions[&id].identity.device, &self.lost_history.region);
        if region.reply(device, current)?.is_ok() {
            return Ok(());
        }
        self.submit_once(region.note_of_reply(device, reply, current), current)
    }

    /// Call it at every tick, with the homes whose parked groups this server merges.
    pub(super) fn call_the_regions_roll(
        &mut self,
        homes: &BTreeSet<Scope>,
        peers: &Peers,
        current: &Current,
    ) -> Result<()> {
        let news = self.region_roll.knowledge.take_news(current)?;
        self.uploads.clerk.own.extend((!news.is_empty()).then_some((current.topology.root, news)));
        if self.lost_history.region.stage() == RollStage::Over {
            return Ok(());
        }
        let region = self.lost_history.region.clone();
        self.ask_devices(&region, current)?;
        for &home in homes.iter().filter(|&&home| region.awaits(home)) {
            let roll = whole_roll(&region, home, current)?;
            let awaits_nobody = region.excuses_absent()
                || roll.iter().all(|(_, reply)| reply.is_ok())
                || fail_point!("roll-call-awaits-nobody");
            let is_heard = region.has_heard(home)
                || (awaits_nobody && self.has_all_that_is_left(&region, peers, current));
            if !is_heard {
                continue;
            }
            let mut is_merged = true;
            for (identity, reply) in roll.iter().filter(|_| !fail_point!("pause-ends-before-the-merge")) {
                if let Ok(Some(offered)) = *reply {
                    is_merged = is_merged && !is_parked((home, identity.device), offered, current.state)?;
                }
            }
            // Every site will wait for this home, so one death must not stop it.
            let hosts = current.topology.voters(home);
            if is_merged || 2 * hosts.iter().filter(|&&host| (peers.serves)(host, home)).count() > hosts.len()
            {
                self.submit_once(region.step_of_home(home, is_merged, current), current)?;
            }
        }
        Ok(())
    }

    fn ask_devices(&mut self, region: &LostRegion, current: &Current) -> Result<()> {
        let is_due = |session: &Session| {
            let is_in = matches!(session.phase, Phase::Open(_)) || session.attendance.is_held;
            (is_in || session.entitlement.bar.is_some())
                && session.attendance.asked_for < region.number()
                && region.awaits(session.identity.home)
        };
        for id in Vec::from_iter(self.sessions.iter().filter(|(_, it)| is_due(it)).map(|(&id, _)| id)) {
            let session = self.sessions.get_mut(&id).expect("it was just listed");
            session.attendance.asked_for = region.number();
            match session.entitlement.bar {
                // The roll itself says so.
                Some(Bar::Revoked) => {}
                Some(Bar::Expired | Bar::Unproven) => self.note_reply(id, Err(Absence::Revoked), current)?,
                None => {
                    self.outbox.tell_device(id, ToDevice::RollCall);
                    self.note_reply(id, Err(Absence::Delivering), current)?;
                }
            }
        }
        Ok(())
    }

    /// Whether the cut has all that any member held when the region was gone.
    fn has_all_that_is_left(&mut self, region: &LostRegion, peers: &Peers, current: &Current) -> bool {
        let (held, occasion) = (&mut self.region_roll.held, (region.number(), region.excuses_absent()));
        if held.as_ref().is_none_or(|(earlier, _)| *earlier != occasion) {
            let census = (peers.census)().filter(|it| it.absent.is_empty() && it.is_complete);
            *held = census.map(|census| (occasion, census.held));
        }
        held.as_ref().is_some_and(|(_, held)| self.outbox.await_frontier(held, current.state))
    }
}
