//! All of a server's parts on one thread, with a queue for the mail between them.
//!
//! The shell gives each part a thread instead. Whoever drives this can make the same interleavings, by choosing which
//! part takes the next turn.

use std::mem::take;
use std::time::Duration;

use seamline_cluster::{Counters, SessionId, Settings};
use seamline_control::{
    BackupAnswer, BackupRequest, BackupStep, BulkJob, BulkResult, Order, Overview, Verdict,
};
use seamline_core::{Moment, Scope, ServerId};
use seamline_log::{FromLog, LogEvent, LogPart, ToLog};
use seamline_store::disk::{Disk, Result};
use seamline_sync::{DeviceAnswer, DeviceCall};

use crate::event::Routed;
use crate::riders::Riders;
use crate::store_part::StorePart;
use crate::{Action, Event, Finding, Inquiry, Part, Status};

/// One run of one server, as a state machine.
///
/// Give it any number of events with [`Self::handle`], then call [`Self::poll`] and carry out the actions. After
/// an error it must be dropped. It may then be started again from its disk.
pub struct Server {
    log: LogPart,
    store: StorePart,
    for_log: Vec<ToLog>,
    for_store: Vec<FromLog>,
    jobs: Vec<BulkJob>,
    results: Vec<BulkResult>,
    riders: Riders,
    log_wakes_at: Moment,
    store_wakes_at: Moment,
}

impl Server {
    /// Recovers whatever the disk holds, and opens a new lane.
    pub fn start(settings: Settings, disk: Disk, now: Moment) -> Result<Self> {
        let (store, log) = StorePart::start(settings, disk, now)?;
        let (for_log, for_store, jobs, results, riders) = Default::default();
        Ok(Self {
            log,
            store,
            for_log,
            for_store,
            jobs,
            results,
            riders,
            log_wakes_at: now,
            store_wakes_at: now,
        })
    }

    /// Gives an event to the part that it is for, which first reads the mail that was sent to it before.
    pub fn handle(&mut self, event: Event, now: Moment) -> Result<()> {
        self.read_mail(event.part(), now)?;
        match event.route() {
            Routed::Log(event) => self.log.handle(event, now),
            Routed::Store(event) => self.store.handle(event, now),
        }
    }

    /// Gives every part a turn. Returns the actions to carry out, in order, and when to call again if no event comes
    /// first. That may be `now`.
    pub fn poll(&mut self, now: Moment) -> Result<(Vec<Action>, Moment)> {
        let mut actions = Vec::new();
        for part in [Part::Log, Part::Store, Part::Log, Part::Bulk] {
            actions.extend(self.turn(part, now)?);
        }
        Ok((
            actions,
            self.wake_at(Part::Log)
                .into_iter()
                .chain(self.wake_at(Part::Store))
                .min()
                .unwrap_or(now)
                .max(now),
        ))
    }

    /// Has one part read its mail, and do a bounded amount of what is due.
    pub fn turn(&mut self, part: Part, now: Moment) -> Result<Vec<Action>> {
        self.read_mail(part, now)?;
        match part {
            Part::Log => {
                let turn = self.log.poll(now)?;
                self.for_store.extend(turn.mail);
                self.log_wakes_at = turn.wake_at;
                Ok(self.with_riders(turn.actions.into_iter().map(|action| action.widen())))
            }
            Part::Store => {
                let turn = self.store.poll(now)?;
                self.for_log.extend(turn.mail);
                self.jobs.extend(turn.jobs);
                self.store_wakes_at = turn.wake_at;
                Ok(self.with_riders(turn.actions))
            }
            Part::Bulk => Ok(Vec::new()),
        }
    }

    /// Notes how long the store's last turn took. Without that, it lets in bulk as if it had time to spare.
    pub fn note_store_turn(&mut self, took: Duration) {
        self.store.note_turn(took);
    }

    /// Notes for how long others have kept the store from a core in the last [interval](seamline_seam::STARVATION_INTERVAL), as
    /// a percentage of the time that it ran. Without that, it keeps its seams however starved it is.
    pub fn note_starvation(&mut self, percent: u16, now: Moment) {
        self.store.note_starvation(percent, now);
    }

    fn with_riders(&mut self, actions: impl IntoIterator<Item = Action>) -> Vec<Action> {
        let mut leaving = Vec::new();
        for action in actions {
            match action {
                Action::Peer(peer, message) => {
                    let messages = self.riders.board(peer, vec![message]);
                    leaving.extend(messages.into_iter().map(|message| Action::Peer(peer, message)));
                }
                other => leaving.push(other),
            }
        }
        leaving
    }

    /// When a part next wants a turn, if it does. That may be long past.
    pub fn wake_at(&self, part: Part) -> Option<Moment> {
        match part {
            Part::Log if self.for_log.is_empty() => Some(self.log_wakes_at),
            Part::Store if self.for_store.is_empty() && self.results.is_empty() => Some(self.store_wakes_at),
            Part::Bulk if self.jobs.is_empty() => None,
            Part::Log | Part::Store | Part::Bulk => Some(Moment::default()),
        }
    }

    fn read_mail(&mut self, part: Part, now: Moment) -> Result<()> {
        match part {
            Part::Log => {
                self.log_wakes_at = now;
                take(&mut self.for_log)
                    .into_iter()
                    .try_for_each(|it| self.log.handle(LogEvent::Store(it), now))
            }
            Part::Store => {
                self.store_wakes_at = now;
                self.store.on_mail(take(&mut self.for_store));
                take(&mut self.results).into_iter().for_each(|result| self.store.on_bulk(result));
                Ok(())
            }
            Part::Bulk => {
                take(&mut self.jobs).into_iter().try_for_each(|job| job.run().map(|it| self.results.push(it)))
            }
        }
    }

    /// Takes an operator's order, and says how the cluster looks. Call [`Self::poll`] afterwards.
    pub fn order(&mut self, order: &Order, now: Moment) -> Result<(Verdict, Overview)> {
        self.read_mail(Part::Store, now)?;
        self.store.order(order, now)
    }

    /// Does a step of a backup. Call [`Self::poll`] afterwards, and report the session's end like a device's.
    pub fn back_up(
        &mut self,
        session: SessionId,
        request: BackupRequest,
        now: Moment,
    ) -> Result<BackupAnswer> {
        self.read_mail(Part::Store, now)?;
        match self.store.back_up(session, request, now)? {
            BackupStep::Answer(answer) => Ok(answer),
            BackupStep::FromLog(page) => page.read(&mut self.log),
            BackupStep::FromSnapshot(page) => page.read(),
        }
    }

    /// Answers an operator's call about the devices of one home. Call [`Self::poll`] afterwards.
    pub fn devices(&mut self, home: Scope, call: DeviceCall, now: Moment) -> Result<DeviceAnswer> {
        self.read_mail(Part::Store, now)?;
        self.store.devices(home, call, now)
    }

    /// Answers a console's question.
    pub fn inquire(&mut self, inquiry: &Inquiry, now: Moment) -> Result<Finding> {
        self.store.inquire(inquiry, now)
    }

    /// What its store has counted since it started.
    pub fn counters(&self) -> Counters {
        self.store.counters()
    }

    /// The servers that it may send to, with their addresses.
    pub fn peers(&self) -> impl Iterator<Item = (ServerId, &str)> {
        self.store.peers()
    }

    /// How the server is doing.
    pub fn status(&self, now: Moment) -> Status {
        self.store.status_with(self.log.counts(), now)
    }
}
