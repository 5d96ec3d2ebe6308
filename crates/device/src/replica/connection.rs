//! The device's side of [`seamline_core::protocol`]. There is no offline switch: a replica without a server
//! is always looking for one.

use std::collections::BTreeMap;
use std::fmt::Display;

use rand::Rng;
use seamline_core::limits::{CLAIMS_MAX, UPLOAD_FRAME_BYTES_MAX};
use seamline_core::protocol::{Bar, Goodbye, Hello, Read, ReadError, RequestId, ToDevice, ToServer, Upload};
use seamline_core::rights::{StockChange, StockError, StockRequest};
use seamline_core::{Moment, Scope, Topology, codec, key};

use super::outbox::Queued;
use super::{Event, GroupNumber, Output, Replica, Signal, outbox};
use crate::storage::{self, Storage, Table, WriteBatch};
use crate::uplink::Session;
use crate::{ConnectionId, DetachedRows, Error, Reply};

/// How many groups are read from the outbox at a time. A full window wastes at most one such read.
const UPLOAD_READ_GROUPS: u64 = 32;
/// Leaves room for a frame's own header.
const MESSAGE_BYTES_MAX: usize = UPLOAD_FRAME_BYTES_MAX - 1024;

impl<S: Storage> Replica<S> {
    /// An [`Output::Connect`] has succeeded.
    pub fn connected(&mut self, now: Moment, connection: ConnectionId) {
        let server = self.dialer.connected(connection, &mut self.outputs).filter(|_| self.stopped.is_none());
        let Some(server) = server else { return self.outputs.push(Output::Close(connection)) };
        if let Err(error) = self.drop_forbidden_shapes() {
            self.session = Some(Session::new(now, connection, server));
            return self.leave(now, error);
        }
        let mut session = Session::new(now, connection, server);
        let runs;
        (runs, session.last_named) = self.outbox.runs_for_hello(self.run);
        session.announced = self.shapes.iter().map(|(id, stack)| (id, stack.interval)).collect();
        let late_runs =
            self.outbox.sequences().take(runs.len()).take_while(|(run, _)| self.late_runs.contains(run));
        let hello = Hello {
            shown: self.shown.clone(),
            shapes: self.shapes.for_hello(),
            late_runs: late_runs.map(|(_, sequences)| sequences).collect(),
            runs,
            life: self.life.id,
            incarnation: self.topology.incarnation,
            topology_version: self.topology.version,
        };
        self.outputs.push(session.send(now, ToServer::Hello(hello)));
        self.session = Some(session);
    }

    /// A connection, or an attempt at one, has failed.
    pub fn disconnected(&mut self, now: Moment, connection: ConnectionId, reason: &str) {
        if self.session.as_ref().is_some_and(|session| session.connection == connection) {
            self.leave(now, reason);
        } else if let Some(server) = self.dialer.attempt_failed(now, connection) {
            self.last_error = Some(format!("could not connect to server {server}: {reason}"));
        }
    }

    /// Takes a server's message. On a slow link, report the progress of a large one as a `Heartbeat`.
    pub fn receive(&mut self, now: Moment, connection: ConnectionId, message: ToDevice) {
        let Some(session) = self.session.as_mut().filter(|session| session.connection == connection) else {
            return;
        };
        session.heard_at = now;
        if session.is_welcome() {
            self.patience.heard(now);
        }
        // What comes next builds on this message, so if it can't be stored the session is over.
        if let Err(error) = self.take_message(now, message) {
            self.leave(now, error);
        }
    }

    /// Makes a place for a detached read's pages, which lays this device's own edits over them. Call this before
    /// [`Self::request_read`].
    pub fn open_detached(&mut self, read: &Read) -> Result<DetachedRows, Error> {
        let rows = self.detached_reads.open(read.clone());
        // A long outbox is not worth reading for a sync or a report on stock, which no edit of an app touches.
        if read.keys.iter().chain(&read.prefixes).any(|target| !key::is_system(target)) {
            let queued = self.outbox.covered.0 + 1..self.outbox.next().0;
            storage::for_each(&self.storage, Table::Outbox, queued, |_, group: Queued| {
                rows.note_group(group.dot, &group.edits);
            })?;
        }
        Ok(rows)
    }

    /// Starts a detached read of one page.
    pub fn request_read(&mut self, now: Moment, read: Read) -> Result<RequestId, Error> {
        if !self.topology.scopes.contains_key(&read.scope) {
            return Err(ReadError::UnknownScope(read.scope).into());
        }
        read.check().map_err(|error| Error::InvalidArgument(error.to_string()))?;
        self.check_not_barred()?;
        self.permit().check_read(&read)?;
        let id = RequestId(self.random.random());
        self.requests.add(now, id, ToServer::Read(id, read)).map(|()| id)
    }

    /// Asks a scope's seam to make some changes to stock, all or none.
    pub fn request_stock(
        &mut self,
        now: Moment,
        scope: Scope,
        changes: Vec<(String, StockChange)>,
        dry_run: bool,
    ) -> Result<RequestId, Error> {
        self.check_not_barred()?;
        let id = RequestId(self.random.random());
        let request = StockRequest { id, scope, changes, dry_run };
        if request.is_too_large() || codec::encoded_len(&request) > MESSAGE_BYTES_MAX {
            return Err(StockError::TooLarge.into());
        }
        self.requests.add(now, id, ToServer::Stock(request)).map(|()| id)
    }

    /// The outcome of a request, once, when it has one.
    pub fn take_reply(&mut self, request: RequestId) -> Option<Result<Reply, Error>> {
        self.requests.take_answer(request)
    }

    /// Gives up on a request.
    pub fn abandon_request(&mut self, request: RequestId) {
        self.requests.abandon(request);
    }

    /// Whether the device has no server, and is not just changing to another.
    pub fn is_offline(&self, now: Moment) -> bool {
        !self.is_welcome() && self.dialer.offline_at() <= now
    }

    pub(super) fn is_welcome(&self) -> bool {
        self.session.as_ref().is_some_and(Session::is_served)
    }

    /// Whether the view has caught up with the current server.
    pub(super) fn is_up_to_date(&self) -> bool {
        self.session.as_ref().is_some_and(|session| session.has_cut)
    }

    pub(super) fn keep_connected(&mut self, now: Moment) {
        if let Some(session) = &mut self.session
            && let Some(overdue) = session.overdue(now, self.patience.get())
        {
            let server = session.server;
            self.patience.ran_out(now);
            self.leave(now, overdue);
            self.dialer.timed_out(server);
        }
        if self
            .session
            .as_ref()
            .and_then(|session| session.last_named)
            .is_some_and(|last| last <= self.outbox.covered)
        {
            self.leave(now, "the outbox has more runs than one connection can upload");
        }
        if self.session.is_none()
            && self.durability.has_begun()
            && let Some(server) = self.dialer.dial(now, &mut self.outputs)
        {
            self.last_error = Some(format!("could not connect to server {server}: no answer"));
        }
    }

    pub(super) fn connection_wake_at(&self) -> Option<Moment> {
        let offline_at = (!self.is_welcome() && !self.was_offline).then(|| self.dialer.offline_at());
        let next = match &self.session {
            Some(session) => Some(session.deadline(self.patience.get()).0.min(session.heartbeat_at())),
            None => self.dialer.dial_at().filter(|_| self.durability.has_begun()),
        };
        next.into_iter().chain(offline_at).min()
    }

    /// Sends all that there is to send.
    pub(super) fn speak(&mut self, now: Moment) {
        if self.is_welcome() {
            self.announce_shapes(now);
            if let Err(error) = self.upload(now) {
                return self.stop(now, error.to_string());
            }
            self.send_claims(now);
            self.requests.take_due(now).into_iter().for_each(|request| self.send(now, request));
            let applied = self.session.as_mut().and_then(|session| session.take_applied(now));
            applied.into_iter().for_each(|count| self.send(now, ToServer::Applied(count)));
        } else if let Err(error) = self.deliver_while_barred(now) {
            return self.stop(now, error.to_string());
        }
        if self.session.as_ref().is_some_and(|session| session.heartbeat_at() <= now) {
            self.send(now, ToServer::Heartbeat);
        }
    }

    pub(super) fn leave(&mut self, now: Moment, reason: impl Display) {
        let Some(session) = self.session.take() else { return };
        self.last_error = Some(format!("left server {}: {reason}", session.server));
        self.outputs.push(Output::Close(session.connection));
        if session.is_served() {
            self.outputs.push(Output::Event(Event::Server(None)));
        }
        let served = session.welcomed_at.filter(|_| session.is_served()).map(|at| now - at);
        self.dialer.left(now, session.server, served);
        self.requests.connection_lost(now);
        self.till.connection_lost();
    }

    pub(super) fn send(&mut self, now: Moment, message: ToServer) {
        self.outputs.extend(self.session.as_mut().map(|session| session.send(now, message)));
    }

    /// A receipt, or a cut's mark, has shown that groups are on two servers.
    pub(super) fn note_received(&mut self, through: GroupNumber) {
        if through > self.received {
            let dots = self.outbox.last_dots(self.received, through);
            self.received = through;
            self.signal(Signal::Received(through));
            self.outputs.extend(dots.into_iter().map(|dot| Output::Event(Event::Received(dot))));
        }
    }

    fn take_message(&mut self, now: Moment, message: ToDevice) -> Result<(), Error> {
        let Some(session) = &mut self.session else { return Ok(()) };
        match message {
            ToDevice::Heartbeat => {}
            ToDevice::Waiting => session.note_reassurance(now),
            ToDevice::Welcome => {
                (session.welcomed_at, self.bar) = (Some(now), None);
                self.outputs.push(Output::Event(Event::Server(Some(session.server))));
            }
            ToDevice::Topology(topology) => self.take_topology(now, topology)?,
            ToDevice::Receipt(dot) => {
                if let Some(through) = session.note_receipt(now, dot) {
                    self.note_received(through);
                }
            }
            ToDevice::Stage(stage) => self.take_stage(&stage)?,
            ToDevice::Cut(cut) => self.take_cut(now, &cut)?,
            ToDevice::Read(id, page) => {
                self.requests.answer(id, page.map(Reply::Page).map_err(Error::from), &mut self.outputs);
            }
            ToDevice::Stock(id, result) => {
                self.requests.answer(
                    id,
                    result.map(|()| Reply::Done).map_err(Error::from),
                    &mut self.outputs,
                );
            }
            ToDevice::Refused(refusals) => {
                refusals.into_iter().for_each(|(claim, reason)| self.till.claim_refused(now, claim, reason));
            }
            ToDevice::Barred(bar) => {
                (session.welcomed_at, session.bar, self.bar) = (Some(now), Some(bar), Some(bar));
                self.last_error = Some(bar.to_string());
            }
            ToDevice::Certificate(certificate) => self.store_certificate(&certificate)?,
            ToDevice::Goodbye(goodbye) => {
                self.bar = if goodbye == Goodbye::Discarded { Some(Bar::Revoked) } else { self.bar };
                self.leave(now, goodbye);
            }
        }
        Ok(())
    }

    fn take_topology(&mut self, now: Moment, topology: Topology) -> Result<(), Error> {
        // A layout with nowhere to connect to could never be replaced by a better one.
        let is_usable = topology.check().is_ok() && topology.scopes.contains_key(&self.identity.home);
        if topology.incarnation > self.topology.incarnation && is_usable {
            self.follow_restore(now, topology)?;
            self.leave(now, "the cluster was restored from a backup");
        } else if topology.supersedes(&self.topology) && is_usable {
            let mut batch = WriteBatch::default();
            batch.put(Table::Topology.key(), &topology);
            self.write(&batch)?;
            self.durability.want_sync();
            self.dialer.set_hosts(&self.identity, &topology);
            self.topology = topology;
            self.drop_forbidden_shapes()?;
        }
        Ok(())
    }

    /// Tells the server how the shapes differ from what it believes.
    fn announce_shapes(&mut self, now: Moment) {
        let Some(session) = &mut self.session else { return };
        let watched = || self.shapes.iter().map(|(id, stack)| (id, stack.interval));
        if watched().eq(session.announced.iter().map(|(&id, &interval)| (id, interval))) {
            return;
        }
        let earlier: BTreeMap<_, _> = std::mem::replace(&mut session.announced, watched().collect());
        let dropped =
            earlier.keys().filter(|&&id| self.shapes.get(id).is_none()).map(|&id| ToServer::Unwatch(id));
        let changed = self.shapes.iter().filter(|(id, stack)| earlier.get(id) != Some(&stack.interval));
        let changed = changed.map(|(id, stack)| ToServer::Watch(id, stack.shape.clone(), stack.interval));
        self.outputs.extend(dropped.chain(changed).map(|message| session.send(now, message)));
    }

    /// Fills the window with saved groups, in order.
    pub(super) fn upload(&mut self, now: Moment) -> Result<(), Error> {
        let Some(session) = &mut self.session else { return Ok(()) };
        let last = session.last_named.map_or(self.durability.saved, |last| last.min(self.durability.saved));
        let mut uploads: Vec<Upload> = Vec::new();
        let knows_marks = session.has_cut || session.bar.is_some();
        'window: while !session.is_window_full() {
            let first = session.uploaded.max(self.outbox.covered).0 + 1;
            let groups = outbox::read(&self.storage, first..(first + UPLOAD_READ_GROUPS).min(last.0 + 1))?;
            if groups.is_empty() {
                break;
            }
            for (number, group) in groups {
                let must_wait = group.is_stand_in() && !knows_marks;
                if must_wait || !session.admit(now, number, group.dot, group.bytes()) {
                    break 'window;
                }
                match uploads.last_mut().filter(|upload| upload.run == group.run) {
                    Some(upload) => upload.groups.push(group.edits),
                    None => uploads.push(Upload {
                        run: group.run,
                        first: group.dot.sequence,
                        groups: vec![group.edits],
                    }),
                }
            }
        }
        uploads.into_iter().for_each(|upload| self.send(now, ToServer::Upload(upload)));
        Ok(())
    }

    fn send_claims(&mut self, now: Moment) {
        if self.is_up_to_date() {
            self.till.restock(now);
        }
        if self.till.take_stock_news() {
            self.signal(Signal::Restocked);
        }
        let claims = self.till.take_claims(now);
        let largest_bytes = claims.iter().map(codec::encoded_len).max().unwrap_or(1);
        for frame in claims.chunks(CLAIMS_MAX.min(MESSAGE_BYTES_MAX / largest_bytes)) {
            self.send(now, ToServer::Claims(frame.to_vec()));
        }
    }
}
