//! A host's part in a [doubt](Doubt) about stock: it begins one on proof, refuses claims, and notes who has been heard.

use std::collections::{BTreeMap, BTreeSet};

use seamline_cluster::{Current, Doubt, SessionId};
use seamline_core::protocol::{ToDevice, ToServer};
use seamline_core::rights::{Enrolment, Refusal};
use seamline_core::{DeviceId, Identity, Op, Scope, codec};
use seamline_store::disk::Result;

use super::Sessions;
use super::recovery::root_group;
use crate::access::unheard_tills;

#[derive(Default)]
pub(super) struct Hearing {
    doubt: Doubt,
    /// The sessions whose device this server has noted as heard.
    heard: BTreeSet<SessionId>,
    /// For each home that has been looked at, a till that it was found to wait for.
    awaited: BTreeMap<Scope, Option<DeviceId>>,
}

impl Sessions {
    /// Begins a doubt if a waiting device proves that its lost cut was a member's.
    ///
    /// A server that was removed instead took no grant with it, unless an operator forced its seam. One that was shut out knows the key.
    pub(super) fn doubt_stock(&mut self, id: SessionId, current: &Current) -> Result<()> {
        let (doubt, topology) = (Doubt::load(current)?, current.topology);
        let is_proven = self.greeting(id).1.shown.as_ref().is_some_and(|shown| {
            topology.servers.contains_key(&shown.position.lane.server)
                && self.lost_cuts.has_lost(self.sessions[&id].identity.device, shown.position)
                && doubt.believes(shown, current)
        });
        if is_proven && !doubt.is_open() && topology.distrust.servers.is_empty() {
            self.submit_once(doubt.next_step(topology.root), current)?;
        }
        Ok(())
    }

    /// Has the open doubt wait for a device, and for so many enrolments. If none is open, its beginning may be on its way.
    pub(super) fn await_enrolments(&mut self, device: DeviceId, count: i64, current: &Current) -> Result<()> {
        let latest = Doubt::load(current)?;
        let key = Doubt { count: latest.count | 1, ..latest }.key_of_want(device);
        if current
            .state
            .row(current.topology.root, &key)?
            .value()
            .is_some_and(|value| **value != codec::encode(&0_i64))
        {
            return Ok(());
        }
        let replaces = current.state.row(current.topology.root, &key)?.dots();
        let op = Op::Write { replaces, value: codec::encode(&count).into() };
        self.submit_once(root_group(key, op, current), current)
    }

    /// Counts a device again if lost history has taken its enrolment. Its sales are yet to come, so a doubt must wait for those first.
    pub(super) fn count_lost_enrolment(&mut self, identity: &Identity, current: &Current) -> Result<()> {
        let Identity { device, home, .. } = *identity;
        if current.state.hosts(home) && !current.state.row(home, &Enrolment::key(device))?.is_written() {
            if Doubt::load(current)?.is_open() && !identity.is_errand() {
                self.await_enrolments(device, 0, current)?;
            }
            self.count_enrolment(identity, current);
        }
        Ok(())
    }

    /// Call it at every cut.
    pub(super) fn follow_doubt(&mut self, current: &Current) -> Result<()> {
        let doubt = Doubt::load(current)?;
        if doubt != self.hearing.doubt {
            self.hearing = Hearing { doubt, ..Hearing::default() };
        }
        Ok(())
    }

    /// Refuses claims during a doubt, as if all stock were frozen. Returns any other message.
    pub(super) fn screen_in_doubt(&mut self, id: SessionId, message: ToServer) -> Option<ToServer> {
        let claims = match message {
            _ if !self.hearing.doubt.is_open() => return Some(message),
            ToServer::Claims(claims) => Vec::from_iter(claims.iter().map(|it| it.id)),
            ToServer::TopUps(top_ups) => Vec::from_iter(top_ups.iter().map(|it| it.id)),
            other => return Some(other),
        };
        self.answer(
            id,
            [ToDevice::Refused(claims.into_iter().map(|claim| (claim, Refusal::NoneNow)).collect())],
        );
        None
    }

    /// Notes the tills and the homes that have been heard, and ends the doubt once all have. Call it at every tick.
    pub(super) fn hear_tills(&mut self, current: &Current) -> Result<()> {
        self.follow_doubt(current)?;
        let (doubt, root) = (self.hearing.doubt, current.topology.root);
        if !doubt.is_open() || !current.state.hosts(root) {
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
