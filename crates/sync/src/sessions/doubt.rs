//! A host's part in a [doubt](Doubt) about stock: it begins one on proof, refuses claims, and notes who has been heard.

use std::collections::{BTreeMap, BTreeSet};

use seamline_cluster::{Current, Doubt, SessionId};
use seamline_core::limits::KEY_BYTES_MAX;
use seamline_core::protocol::{ToDevice, ToServer};
use seamline_core::rights::{Claim, Enrolment, Refusal, Shortage};
use seamline_core::roll::Enrolments;
use seamline_core::{DeviceId, Identity, Op, Scope, codec};
use seamline_store::disk::Result;

use super::Sessions;
use super::recovery::root_group;
use crate::access::unheard_tills;

/// Past so many for one session, the first in order of name is offered again to make room.
const SHORTAGES_MAX: usize = 128;
/// Each has a copy of its item's name, so a message of many seats could otherwise take much more memory than it has bytes.
const SHORTAGES_IN_MESSAGE_MAX: usize = 4096;

#[derive(Default)]
pub(super) struct Hearing {
    doubt: Doubt,
    /// The sessions whose device this server has noted as heard.
    heard: BTreeSet<SessionId>,
    /// For each home that has been looked at, a till that it was found to wait for.
    awaited: BTreeMap<Scope, Option<DeviceId>>,
    /// Whether a [missed cut](super::missed_cuts) stood at the last tick.
    pub misses_a_cut: bool,
    /// What each session has been refused. No router knows to offer that again.
    refused: BTreeMap<SessionId, BTreeSet<Shortage>>,
}

impl Hearing {
    pub fn stops_grants(&self) -> bool {
        self.doubt.is_open() || self.misses_a_cut
    }

    pub fn close(&mut self, id: SessionId) {
        self.refused.remove(&id);
    }
}

impl Sessions {
    /// Begins a doubt if a waiting device proves that its lost cut was a member's.
    pub(super) fn doubt_stock(&mut self, id: SessionId, current: &Current) -> Result<()> {
        let (doubt, topology) = (Doubt::load(current)?, current.topology);
        let is_proven = self.greeting(id).1.shown.as_ref().is_some_and(|shown| {
            Doubt::follows_loss_of(shown.position, current)
                && self.lost_cuts.has_lost(self.sessions[&id].identity.device, shown.position)
                && doubt.believes(shown, current)
        });
        if is_proven && !doubt.is_open() {
            self.submit_once(doubt.next_step(topology.root), current)?;
        }
        Ok(())
    }

    /// Has the open doubt wait for a device, and for some enrolments. If none is open, its beginning may be on its way.
    pub(super) fn await_enrolments(
        &mut self,
        device: DeviceId,
        wanted: Enrolments,
        current: &Current,
    ) -> Result<()> {
        let latest = Doubt::load(current)?;
        let key = Doubt { count: latest.count | 1, ..latest }.key_of_want(device);
        if current
            .state
            .row(current.topology.root, &key)?
            .value()
            .is_some_and(|value| **value != codec::encode(&Enrolments::default()))
        {
            return Ok(());
        }
        let replaces = current.state.row(current.topology.root, &key)?.dots();
        let op = Op::Write { replaces, value: codec::encode(&wanted).into() };
        self.submit_once(root_group(key, op, current), current)
    }

    /// Counts a device again if lost history has taken its enrolment. Its sales are yet to come, so a doubt must wait for those first.
    pub(super) fn count_lost_enrolment(
        &mut self,
        identity: &Identity,
        unix_s: u64,
        is_mute: bool,
        current: &Current,
    ) -> Result<()> {
        let Identity { device, home, .. } = *identity;
        if current.state.hosts(home) && !current.state.row(home, &Enrolment::key(device))?.is_written() {
            if (Doubt::load(current)?.is_open() || self.hearing.misses_a_cut) && !identity.is_errand() {
                self.await_enrolments(device, Enrolments::default(), current)?;
            }
            self.count_enrolment(identity, unix_s, is_mute, current)?;
        }
        Ok(())
    }

    /// Call it at every cut.
    pub(super) fn follow_doubt(&mut self, current: &Current) -> Result<()> {
        let doubt = Doubt::load(current)?;
        if doubt != self.hearing.doubt {
            let refused = std::mem::take(&mut self.hearing.refused);
            self.hearing = Hearing { doubt, refused, ..Hearing::default() };
        }
        Ok(())
    }

    /// Refuses claims during a doubt, as if all stock were frozen. Returns any other message.
    pub(super) fn screen_in_doubt(&mut self, id: SessionId, message: ToServer) -> Option<ToServer> {
        let (mut wanted, mut evicted) = (Vec::new(), Vec::new());
        let claims = match message {
            _ if !self.hearing.stops_grants() => return Some(message),
            ToServer::Claims(claims) => {
                wanted.extend(claims.iter().flat_map(shortages_of).take(SHORTAGES_IN_MESSAGE_MAX));
                Vec::from_iter(claims.iter().map(|it| it.id))
            }
            ToServer::TopUps(top_ups) => Vec::from_iter(top_ups.iter().map(|it| it.id)),
            other => return Some(other),
        };
        for shortage in wanted {
            let shortages = self.hearing.refused.entry(id).or_default();
            shortages.insert(shortage);
            if shortages.len() > SHORTAGES_MAX {
                evicted.extend(shortages.pop_first());
            }
        }
        let refusals = claims.into_iter().map(|claim| (claim, Refusal::NoneNow));
        self.answer(id, [ToDevice::Refused(refusals.collect())]);
        self.answer(id, (!evicted.is_empty()).then_some(ToDevice::OfferAgain(evicted)));
        None
    }

    /// Notes the tills and the homes that have been heard, and ends the doubt once all have. Call it at every tick.
    pub(super) fn hear_tills(&mut self, current: &Current) -> Result<()> {
        self.follow_doubt(current)?;
        let (doubt, root) = (self.hearing.doubt, current.topology.root);
        if !current.state.hosts(root) {
            return Ok(());
        }
        self.hearing.misses_a_cut = self.review_missed_cuts(doubt, current)?;
        if !self.hearing.stops_grants() {
            for (id, shortages) in std::mem::take(&mut self.hearing.refused) {
                self.answer(id, [ToDevice::OfferAgain(shortages.into_iter().collect())]);
            }
        }
        if !doubt.is_open() {
            return Ok(());
        }
        let has_row = |key: String| current.state.row(root, &key).map(|row| row.is_written());
        let mut keys = Vec::new();
        self.hearing.heard.retain(|id| self.sessions.contains_key(id));
        for (&id, session) in &self.sessions {
            if self.cuts.has_all_late_groups(id)
                && !self.uploads.is_doubted(id)
                && self.hearing.heard.insert(id)
            {
                keys.push(doubt.key_of_device(session.identity.device));
            }
        }
        let mut are_all_heard = true;
        for home in current.topology.sites().chain([root]) {
            are_all_heard &= has_row(doubt.key_of_home(home))?;
            let is_due = match self.hearing.awaited.get(&home) {
                Some(&Some(device)) => has_row(doubt.key_of_device(device))?,
                awaited => awaited.is_none(),
            };
            if is_due && current.state.hosts(home) {
                let awaited = unheard_tills(home, current)?.first().map(|it| it.device);
                self.hearing.awaited.insert(home, awaited);
                keys.extend(awaited.is_none().then(|| doubt.key_of_home(home)));
            }
        }
        let are_all_heard = are_all_heard && !doubt.awaits_strangers(current)?;
        let write =
            |key| root_group(key, Op::Write { replaces: Vec::new(), value: Default::default() }, current);
        let mut groups = keys.into_iter().map(write).chain(are_all_heard.then(|| doubt.next_step(root)));
        groups.try_for_each(|group| self.submit_once(group, current))
    }
}

/// Leaves out names that no item or seat can have.
fn shortages_of(Claim { scope, item, want, .. }: &Claim) -> impl Iterator<Item = Shortage> {
    let can_exist =
        |seat: &Option<String>| item.len().max(seat.as_ref().map_or(0, String::len)) <= KEY_BYTES_MAX;
    want.shortages().into_iter().filter(can_exist).map(|seat| Shortage {
        scope: *scope,
        item: item.clone(),
        seat,
    })
}
