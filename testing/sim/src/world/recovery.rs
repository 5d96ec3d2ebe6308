//! An operator who watches a restored cluster's recovery, and gives the flag only once waiting can bring nothing more back.

use std::time::Duration;

use seamline_core::protocol::Read;
use seamline_core::rights::Enrolment;
use seamline_core::{EditionId, Incarnation, Issuance, Row, Scope, ServerId};
use seamline_server::{
    DeviceCall, Doubt, Event, Inquiry, LostRegion, Missing, NotedChange, OperatorChange, Reason, Records,
    RecoveryStage, SessionId,
};

use super::inspector::read_whole;
use super::{Fate, Happening, Node, World};
use crate::steps::heal;
use crate::stranding::insist;
use crate::violation::{Rule, Verdict};

const LOOK_INTERVAL: Duration = Duration::from_millis(500);

/// What the certificate of a device says that enrolled in some incarnation.
pub(super) fn issued_in(incarnation: Incarnation) -> Issuance {
    Issuance { next_edition: EditionId { incarnation, ..EditionId::default() }, ..Issuance::default() }
}

impl World {
    /// The cluster's directory. Its operator may have let in any device's groups.
    pub(super) fn records(&self) -> Records {
        let (identities, incarnation) =
            (self.handhelds.iter().map(|it| &it.identity), self.plan.topology.incarnation);
        let admitted = identities.clone().map(|it| OperatorChange::Admitted(it.device));
        Records {
            names_without_ids: Vec::new(),
            are_all_changes_noted: true,
            tokens: identities.map(|it| (it.device, it.name.clone())).collect(),
            changes: admitted.map(|change| NotedChange { change, incarnation, cut: None }).collect(),
        }
    }

    /// How the recovery stands at a server, if that serves.
    pub fn recovery_at(&mut self, id: ServerId) -> Option<(Option<RecoveryStage>, Vec<Missing>)> {
        let (now, root) = (self.hosts[&id].machine.clock.read(self.now), self.plan.topology.root);
        let server = self.host(id).server.as_mut()?;
        let rows = read_whole(Missing::read(root), |read| server.inquire(&Inquiry::Read(read), now).ok())?;
        Some(Missing::list(rows.iter().map(|keyed| (keyed.0.as_str(), &keyed.1))))
    }

    /// What a server knows of lost history, if it runs.
    pub fn doubt_at(&mut self, id: ServerId) -> Option<Doubt> {
        let (root, incarnation) = (self.plan.topology.root, self.plan.topology.incarnation);
        let now = self.hosts[&id].machine.clock.read(self.now);
        let server = self.host(id).server.as_mut()?;
        let rows = read_whole(Doubt::read(root, incarnation), |read| {
            server.inquire(&Inquiry::Read(read), now).ok()
        })?;
        Some(Doubt::of_rows(incarnation, rows.iter().map(|it| (it.0.as_str(), &it.1))))
    }

    /// What a server knows of a region that was given up, if it serves.
    pub fn lost_region_at(&mut self, id: ServerId) -> Option<LostRegion> {
        let key = LostRegion::key(self.plan.topology.incarnation);
        Some(LostRegion::of_row(&self.read_row(id, self.plan.topology.root, key)?))
    }

    fn read_row(&mut self, id: ServerId, scope: Scope, key: String) -> Option<Row> {
        let now = self.hosts[&id].machine.clock.read(self.now);
        let server = self.host(id).server.as_mut()?;
        let read = Read { scope, keys: vec![key], prefixes: Vec::new(), after: None };
        let rows = read_whole(read, |read| server.inquire(&Inquiry::Read(read), now).ok())?;
        Some(rows.first().map(|keyed| keyed.1.clone()).unwrap_or_default())
    }

    /// Puts every device on its home's roll, which its certificate alone does not.
    pub fn enrol_all(&mut self) -> Verdict {
        (0..self.handhelds.len()).try_for_each(|device| self.enrol(device))?;
        heal(self)
    }

    pub fn enrol(&mut self, device: usize) -> Verdict {
        let identity = self.handhelds[device].identity.clone();
        let (home, key) = (identity.home, Enrolment::key(identity.device));
        let (key_hash, issuers, terms, certified_unix_s) = Default::default();
        let enrolment = Enrolment { identity, key_hash, issuers, terms, certified_unix_s };
        let id = self.plan.topology.hosts(home)[0];
        let now = self.hosts[&id].machine.clock.read(self.now);
        let server = self.host(id).server.as_mut().expect("the server is running");
        server
            .handle(Event::Enrol(SessionId(u64::MAX), enrolment, Vec::new()), now)
            .expect("its disk is sound");
        self.wake(Node::Server(id), self.now);
        insist(self, |world| {
            let row = world.read_row(id, home, key.clone());
            row.is_none_or(|row| !row.is_written()).then(|| format!("device {device} is never enrolled"))
        })
    }

    /// Whether any server has begun a doubt, or has taken a seam for forked.
    pub fn has_doubted(&mut self) -> bool {
        self.servers().into_iter().any(|id| self.doubt_at(id).is_some_and(|it| it.count > 0 || it.is_forked))
    }

    /// Gives up the devices that a server names, and no other.
    pub fn accept_losses(&mut self, server: ServerId) {
        let (_, missing) = self.recovery_at(server).expect("the operator has just been shown the list");
        for handheld in &self.handhelds {
            if missing.iter().any(|it| it.device == Some(handheld.identity.device)) {
                self.oracle.excuse_losses_of(&handheld.memory.writers);
            }
        }
        self.call(server, self.plan.topology.root, DeviceCall::AcceptLosses);
    }

    pub(super) fn look_at_recovery(&mut self) -> Verdict {
        let views =
            Vec::from_iter(self.servers().into_iter().filter_map(|id| Some((id, self.recovery_at(id)?))));
        if views.iter().any(|(_, (stage, _))| *stage == Some(RecoveryStage::Whole)) {
            self.coverage.note("recovery: ended by itself");
        }
        if views.iter().any(|(_, (stage, _))| *stage != Some(RecoveryStage::Open)) {
            return Ok(());
        }
        for (server, (_, missing)) in views {
            let verdicts = missing.iter().map(|it| self.is_hopeless(it)).collect::<Verdict<Vec<_>>>()?;
            if !missing.is_empty() && !verdicts.contains(&false) {
                tracing::warn!(%server, ?missing, "the operator gives up what is missing");
                self.coverage.note("recovery: ended by the flag");
                self.accept_losses(server);
                break;
            }
        }
        self.agenda.schedule(self.now + LOOK_INTERVAL, Happening::Recovery);
        Ok(())
    }

    /// It fails if a device is said to be short for a reason that is false.
    fn is_hopeless(&self, missing: &Missing) -> Verdict<bool> {
        if missing.reason == Reason::Torn && self.is_torn {
            return Ok(true);
        }
        let untrue = || Rule::Alarm.broken(format!("the recovery waits for {missing:?}, which is untrue"));
        let device = self
            .handhelds
            .iter()
            .position(|it| Some(it.identity.device) == missing.device)
            .ok_or_else(untrue)?;
        let handheld = &self.handhelds[device];
        match missing.reason {
            Reason::Absent => Ok(handheld.is_gone || handheld.fate != Fate::InUse),
            Reason::PutBack
                if !handheld.memory.was_restored && handheld.tenure == seamline_device::Tenure::Lasting =>
            {
                Err(untrue())
            }
            Reason::OldLibrary | Reason::Unlisted => Err(untrue()),
            _ => Ok(true),
        }
    }
}
