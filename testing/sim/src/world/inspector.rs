//! Reads all that one server holds, through the device protocol and with no time passing.

use seamline_core::protocol::{Hello, KeyedRow, Page, Read, RequestId, ToDevice, ToServer};
use seamline_core::receipts::{Shortfall, Whose};
use seamline_core::rights::{self, Item};
use seamline_core::{DeviceId, Identity, LifeId, Position, Role, Scope, ServerId, key};
use seamline_server::{Action, Event, Finding, Inquiry, Presented, RecoveryStage, SessionId};

use super::World;
use crate::oracle::Rows;
use crate::violation::{Rule, Verdict};

/// No wire ever has this number.
const SESSION: SessionId = SessionId(u64::MAX);

impl World {
    /// A serving host's rows of one scope.
    pub fn inspect(&mut self, server: ServerId, scope: Scope) -> Verdict<Rows> {
        let (mut rows, mut after) = (Rows::new(), None);
        loop {
            let prefixes = vec![String::new(), key::SYSTEM.to_string()];
            let page = self.read_page(server, Read { scope, keys: Vec::new(), prefixes, after })?;
            rows.extend(page.rows.iter().map(|keyed| (**keyed).clone()));
            after = page.stopped_at;
            if after.is_none() {
                return Ok(rows);
            }
        }
    }

    /// The same as an operator reads them, who is answered even while no device is.
    pub fn inquire_rows(&mut self, id: ServerId, scope: Scope) -> Option<Rows> {
        let now = self.hosts[&id].machine.clock.read(self.now);
        let server = self.host(id).server.as_mut()?;
        let prefixes = vec![String::new(), key::SYSTEM.to_string()];
        let read = Read { scope, keys: Vec::new(), prefixes, after: None };
        let rows = read_whole(read, |read| server.inquire(&Inquiry::Read(read), now).ok())?;
        Some(rows.iter().map(|keyed| (**keyed).clone()).collect())
    }

    /// Asks a server, as an operator does again and again under one name, whether it has all of some receipts.
    pub fn has_all_receipts(&mut self, id: ServerId, name: u64, whose: Whose) -> Option<bool> {
        self.ask_census(id, name, whose).map(|it| it.is_ok())
    }

    /// The same, with the cut that has them, or why there is none.
    pub fn ask_census(
        &mut self,
        id: ServerId,
        name: u64,
        whose: Whose,
    ) -> Option<Result<Position, Shortfall>> {
        let now = self.hosts[&id].machine.clock.read(self.now);
        let finding = self.host(id).server.as_mut()?.inquire(&Inquiry::Receipts(name, whose), now);
        self.wake(super::Node::Server(id), self.now);
        let Ok(Finding::Receipts(verdict)) = finding else { return None };
        verdict
    }

    /// Tells the oracle which refunded units any server's books show to be free.
    pub fn note_freed_units(&mut self) {
        for books in self.oracle.sales.awaited_books() {
            let (key, prefixes) = (Item::key(&books.1), vec![rights::Page::prefix(&books.1)]);
            let read = Read { scope: books.0, keys: vec![key.clone()], prefixes, after: None };
            for host in self.hosts.values_mut() {
                let now = host.machine.clock.read(self.now);
                if let Some(rows) = host.server.as_mut().and_then(|server| {
                    read_whole(read.clone(), |read| server.inquire(&Inquiry::Read(read), now).ok())
                }) && let Some(head) = rows.iter().find(|keyed| keyed.0 == key).map(|keyed| &keyed.1)
                    && let Some(version) = head.decided()
                    && let pages = rows.iter().filter(|keyed| keyed.0 != key).map(|keyed| &keyed.1)
                    && let Some(item) = Item::from_rows(head, pages)
                {
                    self.oracle.sales.on_books(&books, version.dot.sequence, &item);
                }
            }
        }
    }

    fn read_page(&mut self, id: ServerId, read: Read) -> Verdict<Page> {
        let now = self.hosts[&id].machine.clock.read(self.now);
        // No device is answered during a recovery.
        if self.is_restored
            && self.recovery_at(id).is_some_and(|(stage, _)| stage == Some(RecoveryStage::Open))
            && let Some(server) = &mut self.host(id).server
            && let Ok(Finding::Page(page)) = server.inquire(&Inquiry::Read(read.clone()), now)
        {
            return Ok(page);
        }
        // No time passes, so one device would run out of its budget.
        self.inspections += 1;
        let device = DeviceId(u64::MAX - self.inspections);
        let identity = Identity { device, name: "inspector".into(), home: read.scope, role: Role::Member };
        let hello = Hello {
            shown: None,
            shapes: Vec::new(),
            runs: Vec::new(),
            late_runs: Vec::new(),
            run_ends: Vec::new(),
            life: LifeId(0),
            incarnation: self.plan.topology.incarnation,
            topology_version: self.plan.topology.version,
        };
        let events = [
            Event::Connected(
                SESSION,
                identity,
                Presented { issuance: super::recovery::issued_in(hello.incarnation), ..Presented::default() },
            ),
            Event::Device(SESSION, ToServer::Insist),
            Event::Device(SESSION, ToServer::Hello(hello)),
            Event::Device(SESSION, ToServer::Read(RequestId(0), read)),
        ];
        let server = self.host(id).server.as_mut().expect("the server is running");
        let polled = events.into_iter().try_for_each(|event| server.handle(event, now)).and_then(|()| {
            let (mut actions, wake_at) = server.poll(now)?;
            // A short turn serves only the seams, and asks for a full one at once.
            let is_answered =
                actions.iter().any(|it| matches!(it, Action::Device(SESSION, ToDevice::Read(..))));
            if !is_answered && wake_at <= now {
                actions.extend(server.poll(now)?.0);
            }
            server.handle(Event::Disconnected(SESSION), now).map(|()| actions)
        });
        let actions =
            polled.map_err(|error| Rule::Soundness.broken(format!("server {id} stopped: {error}")))?;

        let (mut page, mut said) = (None, Vec::new());
        for action in actions {
            match action {
                Action::Device(SESSION, ToDevice::Read(_, answer)) => page = answer.ok(),
                Action::Device(SESSION, message) => said.push(message),
                Action::Close(SESSION) => {}
                other => self.carry_out(id, other)?,
            }
        }
        page.ok_or_else(|| {
            Rule::Progress.broken(format!("server {id} does not answer a read of its own scope: {said:?}"))
        })
    }
}

/// All the pages of a read. No time passes between them, so they are of one state.
pub(super) fn read_whole(
    mut read: Read,
    mut ask: impl FnMut(Read) -> Option<Finding>,
) -> Option<Vec<KeyedRow>> {
    let mut rows = Vec::new();
    loop {
        let Finding::Page(page) = ask(read.clone())? else { return None };
        rows.extend(page.rows);
        if page.stopped_at.is_none() {
            return Some(rows);
        }
        read.after = page.stopped_at;
    }
}
