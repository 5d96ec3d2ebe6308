//! What an app can ask of a replica. Most calls go to one part. A commit goes to three: the outbox writes the group,
//! and then the view and the wallet hear of it.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use seamline_core::protocol::{Bar, Hold, Read, ReadError, RequestId, ToServer};
use seamline_core::receipts::Whose;
use seamline_core::rights::{StockChange, StockError, StockRequest};
use seamline_core::summary::Question;
use seamline_core::{
    Dot, Edit, EditionId, HolderId, Identity, Moment, Op, Permit, Scope, ServerId, Shape, Topology, Units,
    WriterId, codec, fail_point, invariant,
};

use super::status::waiting_for;
use super::{Replica, Status};
use crate::outbox::Checked;
use crate::storage::{Storage, StorageError, Table, WriteBatch};
use crate::uplink::MESSAGE_BYTES_MAX;
use crate::wallet::{self, EditLists, GivenUp, Unsearchable};
use crate::{
    BasketId, Changes, DetachedRows, Entry, Error, Forecast, GroupNumber, Holding, Need, Pending, PendingRow,
    QueryId, QueryStep, Refused, Reply, SavePoint, Shortage, Spends, Tenure, Transaction, View,
};

/// A transaction that has been written. It is not shown, and nobody may be told of it, until it is saved.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Committed<T> {
    /// What its closure returned.
    pub value: T,
    /// Its group's name. None if it made no edits.
    pub dot: Option<Dot>,
    /// Its group, or with no edits the last group that it could see.
    pub number: GroupNumber,
    /// What to wait for. It covers that group, and the cuts that the transaction read.
    pub point: SavePoint,
}

/// A transaction whose closure has run, and that is not written yet.
pub(super) struct Draft<T> {
    pub value: T,
    pub edits: Vec<Edit>,
    /// What must be written to this device's disk along with the group.
    pub batch: WriteBatch,
}

/// Who the device is, and how it stands.
impl<S: Storage> Replica<S> {
    /// Who the device is.
    pub fn identity(&self) -> &Identity {
        &self.identity
    }

    /// The cluster's layout, as last heard.
    pub fn topology(&self) -> &Topology {
        &self.topology
    }

    /// What the device may do, as last heard.
    pub fn permit(&self) -> Permit<'_> {
        self.topology.permit(&self.identity)
    }

    /// Whose rights it spends.
    pub fn holder(&self) -> HolderId {
        self.wallet.holder().id
    }

    /// How long its rights last, under its role as this run began.
    pub fn tenure(&self) -> Tenure {
        self.wallet.tenure()
    }

    /// The writer of this run's groups.
    pub fn writer(&self) -> WriterId {
        self.outbox.next_dot().writer
    }

    /// Fails once the replica has stopped, after which it only reads.
    pub fn check_running(&self) -> Result<(), Error> {
        self.io.check_running()
    }

    /// Why the device may only deliver its outbox, if it knows of a reason. A revocation is known after a restart too.
    pub fn bar(&self) -> Option<Bar> {
        let is_revoked = self.topology.revoked.contains(&self.identity.device) || self.is_revoked_on_site;
        is_revoked.then_some(Bar::Revoked).or(self.uplink.bar())
    }

    /// Says whether a neighbour has brought a revocation of this device. The mesh keeps that, and says so at each start.
    pub(crate) fn set_revoked_on_site(&mut self, is_revoked: bool) {
        self.is_revoked_on_site = is_revoked;
    }

    /// An operator may discard whatever a revoked device sells, so it must tell no customer that a sale is final.
    pub(crate) fn check_may_confirm(&self) -> Result<(), Error> {
        let is_revoked = self.bar() == Some(Bar::Revoked) && !fail_point!("revoked-device-confirms");
        if is_revoked { Err(Error::Barred(Bar::Revoked)) } else { Ok(()) }
    }

    /// Whether the device has no server, and is not just changing to another.
    pub fn is_offline(&self, now: Moment) -> bool {
        self.uplink.is_offline(now)
    }

    /// Whether its server's answers take long, as they do on a thin link.
    pub fn has_slow_link(&self) -> bool {
        self.uplink.is_slow()
    }

    /// Whether it has no server, and some host may yet answer.
    pub fn is_connecting(&self) -> bool {
        self.uplink.is_connecting()
    }

    /// Whether it has a server, and all its shapes as of that server's last cut. See [`crate::Signal::Shapes`].
    pub fn is_caught_up(&self) -> bool {
        self.uplink.is_up_to_date() && self.view.is_whole() && self.syncs.of_catch_up.is_none()
    }

    /// How its syncing stands.
    pub fn status(&self, now: Moment) -> Status {
        let outbox = &self.outbox;
        Status {
            server: self.uplink.server(),
            waiting_for: waiting_for(
                self.io.is_stopped(),
                self.is_caught_up(),
                self.shown_bar(),
                outbox,
                &self.uplink,
            ),
            outbox_groups: outbox.committed().0 - outbox.covered().0,
            outbox_bytes: outbox.bytes(),
            outbox_age: outbox.age(now, self.io.storage()),
            unreceived_groups: outbox.committed().0 - outbox.received().0,
            pending: self.wallet.pending_count(),
            last_error: self.io.last_error(),
            restored: self.restores.is_restored_copy(),
            barred: self.shown_bar(),
            neighbours: 0,
        }
    }

    /// The last group that has been committed.
    pub fn committed_through(&self) -> GroupNumber {
        self.outbox.committed()
    }

    /// The last group that is saved. A limited transaction is confirmed once its group is.
    pub fn saved_through(&self) -> GroupNumber {
        self.outbox.saved()
    }

    /// Fails while groups cannot be saved, as on a full disk. The replica goes on trying.
    pub fn check_saving(&self) -> Result<(), Error> {
        self.outbox.sync_failure().map_or(Ok(()), |reason| Err(StorageError::Failed(reason.into()).into()))
    }

    /// The last group that is on two servers.
    pub fn received_through(&self) -> GroupNumber {
        self.outbox.received()
    }

    /// The last group that has come back in a cut.
    pub fn covered_through(&self) -> GroupNumber {
        self.outbox.covered()
    }
}

/// Reading, and asking servers.
impl<S: Storage> Replica<S> {
    /// The device's state, to show. It has just the groups and the cuts that are synced. See [`Self::is_view_behind`].
    pub fn view(&self) -> View<'_> {
        self.view.read_shown(&self.io)
    }

    /// What a transaction would see now. Tell nobody of it until the [`Self::save_point`].
    pub fn latest_view(&self) -> View<'_> {
        self.view.read_latest(&self.io)
    }

    /// Watches a shape, in this run and later ones. It is held from the first cut that lists it.
    /// Its changes may wait for `interval` after the cut before.
    pub fn watch(&mut self, shape: Shape, interval: Duration) -> Result<(), Error> {
        self.view.watch(&mut self.io, shape, interval, &self.identity, &self.topology)
    }

    /// Stops watching a shape and drops its rows from this device. Nothing is removed anywhere else.
    pub fn unwatch(&mut self, shape: &Shape) -> Result<(), Error> {
        if *shape == self.wallet.holder().rights { Ok(()) } else { self.view.unwatch(&mut self.io, shape) }
    }

    /// The shapes that the app watches.
    pub fn shapes(&self) -> Vec<Shape> {
        let shapes = self.view.shapes().map(|(_, shape, _)| shape);
        shapes.filter(|shape| **shape != self.wallet.holder().rights).cloned().collect()
    }

    /// Starts a live query of the rows under some prefixes. Its first step is due at once.
    pub fn add_query(&mut self, shapes: Vec<Shape>) -> QueryId {
        self.view.add_query(shapes)
    }

    /// Does a bounded amount of a live query's work.
    pub fn step_query(&mut self, query: QueryId) -> Result<QueryStep, Error> {
        self.view.step_query(&self.io, query)
    }

    /// The rows that a live query has gathered for a large delivery, which then leaves them out.
    pub fn take_query_part(&mut self, query: QueryId) -> Option<Changes> {
        self.view.take_query_part(query)
    }

    /// Ends a live query.
    pub fn remove_query(&mut self, query: QueryId) {
        self.view.remove_query(query);
    }

    /// Whether a server has welcomed the device to do more than upload.
    pub fn has_server(&self) -> bool {
        self.uplink.server().is_some()
    }

    /// Makes a place for a detached read's pages, which lays this device's own edits over them. Call this before
    /// [`Self::request_read`].
    pub fn open_detached(&mut self, read: &Read) -> Result<DetachedRows, Error> {
        self.view.open_detached(self.io.storage(), &self.outbox, read)
    }

    /// Starts a detached read of one page.
    pub fn request_read(&mut self, now: Moment, read: Read) -> Result<RequestId, Error> {
        let id = self.check_read(&read)?;
        self.uplink.request(now, id, ToServer::Read(id, read))
    }

    /// The same for a transaction. The answer does not wait until the cut before it is saved, so nobody may be shown it.
    /// A group that is committed afterwards is behind that cut in the journal, and so is never saved without it.
    pub fn request_peek(&mut self, now: Moment, read: Read) -> Result<RequestId, Error> {
        self.request_read(now, read).inspect(|&id| self.uplink.mark_as_peek(id))
    }

    /// A read of one of several pages that should be of one cut. [`DetachedRows::is_one_state`] tells whether they are.
    pub fn request_held_read(&mut self, now: Moment, read: Read, hold: Hold) -> Result<RequestId, Error> {
        let id = self.check_read(&read)?;
        self.uplink.request(now, id, ToServer::ReadHeld(id, read, hold))
    }

    /// Either of those, with a question about the rows.
    pub fn request_summary(
        &mut self,
        now: Moment,
        read: Read,
        question: Question,
        hold: Option<Hold>,
    ) -> Result<RequestId, Error> {
        let id = self.check_read(&read)?;
        let message = ToServer::Summarize(id, read, hold, question.into());
        message.check().map_err(|error| Error::InvalidArgument(error.to_string()))?;
        self.uplink.request(now, id, message)
    }

    /// Names a read that a server would take.
    fn check_read(&mut self, read: &Read) -> Result<RequestId, Error> {
        if !self.topology.scopes.contains_key(&read.scope) {
            return Err(ReadError::UnknownScope(read.scope).into());
        }
        read.check().map_err(|error| Error::InvalidArgument(error.to_string()))?;
        self.uplink.check_not_barred()?;
        self.permit().check_read(read)?;
        Ok(RequestId(self.random.random()))
    }

    /// Starts a detached read of no rows, which only one server may answer.
    pub fn request_consultation(&mut self, now: Moment, host: ServerId) -> Result<RequestId, Error> {
        self.uplink.check_not_barred()?;
        let id = RequestId(self.random.random());
        self.uplink.request(now, id, ToServer::Consult(id, host))
    }

    /// Asks for a cut with all that has a receipt by now.
    pub fn request_all_receipts(&mut self, now: Moment, whose: Whose) -> Result<RequestId, Error> {
        self.uplink.check_not_barred()?;
        let id = RequestId(self.random.random());
        self.uplink.request(now, id, ToServer::HearAll(id, self.as_spoken(whose)))
    }

    pub(super) fn as_spoken(&self, whose: Whose) -> Whose {
        match whose {
            // Before there are far hosts, that is all.
            Whose::GivenByHostsOf(home) if self.format < seamline_core::Format::V36 => Whose::DevicesOf(home),
            whose => whose,
        }
    }

    /// The same, but a server of format 37 refuses at once if it would have to wait for silent ones.
    pub fn request_all_receipts_or_fail(&mut self, now: Moment, whose: Whose) -> Result<RequestId, Error> {
        if self.format < seamline_core::Format::V37 {
            return self.request_all_receipts(now, whose);
        }
        self.uplink.check_not_barred()?;
        let id = RequestId(self.random.random());
        self.uplink.request(now, id, ToServer::HearAllOrFail(id, whose))
    }

    /// Calls no far host from now on.
    pub fn refuse_far_receipts(&mut self, now: Moment) {
        self.takes_far_receipts = false;
        if self.uplink.is_parking() {
            self.leave(now, "this device takes no receipts from a far host");
        }
    }

    /// Asks a scope's seam to make some changes to stock, all or none, and once for each idempotency `key`.
    pub fn request_stock(
        &mut self,
        now: Moment,
        scope: Scope,
        changes: Vec<(String, StockChange)>,
        dry_run: bool,
        key: Option<String>,
    ) -> Result<RequestId, Error> {
        // Most likely a variable that was never set, which would give many requests one key.
        if key.as_deref() == Some("") {
            return Err(Error::InvalidArgument("an idempotency key cannot be empty".into()));
        }
        self.uplink.check_not_barred()?;
        let id = RequestId(self.random.random());
        let request = StockRequest { id, scope, changes, dry_run, key };
        if request.is_too_large() || codec::encoded_len(&request) > MESSAGE_BYTES_MAX {
            return Err(StockError::TooLarge.into());
        }
        self.queue_stock_request(now, request)
    }

    /// The outcome of a request, once, when it has one.
    pub fn take_reply(&mut self, request: RequestId) -> Option<Result<Reply, Error>> {
        self.uplink.take_reply(request)
    }

    /// Gives up on a request.
    pub fn abandon_request(&mut self, request: RequestId) {
        self.uplink.abandon_request(request);
    }
}

/// Writing.
impl<S: Storage> Replica<S> {
    /// Takes a reading of the wall clock, as time since 1970. It only ranks concurrent writes and dates the outbox.
    /// Give one before each transaction: a phone's monotonic clock stands still while it sleeps.
    pub fn set_wall_clock(&mut self, now: Moment, unix_time: Duration) {
        self.outbox.set_wall_clock(now, unix_time);
    }

    /// Runs a transaction, and commits its edits as one group unless it fails.
    pub fn commit<T, E: From<Error>>(
        &mut self,
        now: Moment,
        transaction: impl FnOnce(&mut Transaction<'_>) -> Result<T, E>,
    ) -> Result<Committed<T>, E> {
        let draft = self.draft(now, transaction)?;
        Ok(self.append(now, draft)?)
    }

    /// Runs a transaction and checks its edits as [`Self::commit`] would, then throws them away.
    /// Nothing waits for a sync here, so it sees only saved groups.
    pub fn rehearse<T, E: From<Error>>(
        &self,
        transaction: impl FnOnce(&mut Transaction<'_>) -> Result<T, E>,
    ) -> Result<T, E> {
        let draft = self.draft_on(self.view(), Moment::default(), transaction)?;
        self.outbox.check(
            draft.edits,
            &self.identity,
            &self.topology,
            (self.edition(), &[]),
            self.outbox.saved(),
        )?;
        Ok(draft.value)
    }

    /// Leaves a memo that belongs to no group. It is saved no later than any write that follows it.
    pub fn leave_memo(&mut self, name: &str) -> Result<(), Error> {
        let mut batch = WriteBatch::default();
        batch.put(Table::Memos.key_at(0, name), &());
        self.io.write(&batch)
    }

    /// Commits groups that the library itself has made, and returns the last.
    pub(super) fn append_all(&mut self, now: Moment, groups: EditLists) -> Result<Committed<()>, Error> {
        let mut last = self.committed((), None);
        for edits in groups {
            last = self.append(now, Draft { value: (), edits, batch: WriteBatch::default() })?;
        }
        Ok(last)
    }

    pub(super) fn draft<T, E>(
        &self,
        now: Moment,
        run: impl FnOnce(&mut Transaction<'_>) -> Result<T, E>,
    ) -> Result<Draft<T>, E> {
        self.draft_on(self.latest_view(), now, run)
    }

    fn draft_on<T, E>(
        &self,
        view: View<'_>,
        now: Moment,
        run: impl FnOnce(&mut Transaction<'_>) -> Result<T, E>,
    ) -> Result<Draft<T>, E> {
        let names = (self.outbox.next_dot(), self.outbox.next_version());
        let mut transaction = Transaction::new(view, &self.topology, names, self.outbox.unix_ms(now));
        transaction.format = self.format();
        let value = run(&mut transaction)?;
        let (edits, batch) = transaction.into_parts();
        Ok(Draft { value, edits, batch })
    }

    pub(super) fn edition(&self) -> EditionId {
        self.topology.roles.edition(self.identity.role)
    }

    pub(super) fn check(&self, edits: Vec<Edit>, edition: EditionId) -> Result<Checked, Error> {
        self.wallet.check_uses(&edits, &self.latest_view())?;
        self.check_edits(edits, edition)
    }

    /// The checks that do not go by the wallet.
    fn check_edits(&self, edits: Vec<Edit>, edition: EditionId) -> Result<Checked, Error> {
        // Only a pending sale goes by a lost edition, and only by its own.
        let lost =
            self.lost.editions.iter().find(|it| it.id == edition).map_or(&[][..], std::slice::from_ref);
        self.outbox.check(edits, &self.identity, &self.topology, (edition, lost), self.outbox.committed())
    }

    fn append<T>(&mut self, now: Moment, draft: Draft<T>) -> Result<Committed<T>, Error> {
        self.io.check_running()?;
        if draft.edits.is_empty() {
            return Ok(self.committed(draft.value, None));
        }
        let checked = self.check(draft.edits, self.edition())?;
        self.append_checked(now, draft.value, checked, draft.batch)
    }

    pub(super) fn append_checked<T>(
        &mut self,
        now: Moment,
        value: T,
        checked: Checked,
        batch: WriteBatch,
    ) -> Result<Committed<T>, Error> {
        let dot = self.append_together(now, vec![checked], batch)?;
        let committed = self.committed(value, dot);
        if fail_point!("shown-before-saved") {
            self.show_all();
        }
        Ok(committed)
    }

    /// Writes some groups and a batch, all or nothing, and names the last group. Every group of the device's own passes through here.
    fn append_together(
        &mut self,
        now: Moment,
        groups: Vec<Checked>,
        batch: WriteBatch,
    ) -> Result<Option<Dot>, Error> {
        invariant!(
            groups.iter().all(|checked| self.wallet.holds_units_of(checked.edits())),
            "a device uses only units that it holds, and each once"
        );
        // A write only reaches memory, so it is the last sync that tells of a full disk.
        self.check_saving()?;
        if groups.is_empty() {
            return self.io.save(&batch).map(|()| None);
        }
        let first = self.outbox.committed().0 + 1;
        let groups = self.outbox.append(now, &mut self.io, groups, batch)?;
        for (number, group) in (first..).zip(&groups) {
            self.wallet.note_group(GroupNumber(number), &group.edits);
            self.view.note_group(group);
        }
        Ok(groups.last().map(|group| group.dot))
    }

    fn committed<T>(&mut self, value: T, dot: Option<Dot>) -> Committed<T> {
        Committed { value, dot, number: self.outbox.committed(), point: self.save_point() }
    }
}

/// Selling.
impl<S: Storage> Replica<S> {
    /// Starts to gather the units for a limited transaction, claiming for up to `wait` what the device lacks.
    /// End every basket with [`Self::confirm`] or [`Self::release`].
    pub fn reserve(&mut self, now: Moment, needs: &[Need], wait: Duration) -> Result<BasketId, Error> {
        Need::check_all(needs, &self.topology)?;
        self.io.check_running()?;
        self.check_may_confirm()?;
        // A phone that has slept may have reservations that no poll has ended yet. If the disk fails, they wait.
        self.expire_reservations(now).ok();
        self.wallet.reserve(self.clocks(now), &self.uplink, &self.view.read(self.io.storage()), needs, wait)
    }

    /// Starts to get units that the device can keep and sell later. [`Self::release`] it once it is decided, or
    /// [`Self::check_deciding`] fails. A refusal waits for a sync, so that a grant which comes after all goes back in any run.
    pub fn hold(&mut self, now: Moment, need: Need, wait: Duration) -> Result<BasketId, Error> {
        let needs = [need];
        Need::check_all(&needs, &self.topology)?;
        self.io.check_running()?;
        self.wallet.hold(now, &self.uplink, &self.view.read(self.io.storage()), &needs, wait)
    }

    /// Whether a basket's needs are met or refused; none while it waits.
    pub fn decision(&self, basket: BasketId) -> Option<Result<(), Refused>> {
        self.wallet.decision(basket).map(|decision| decision.map(drop))
    }

    /// Fails if a hold will have no [decision](Self::decision), because the disk could not save its refusal.
    /// Also fails if a basket was refused for parties that have too many ways to sit, and must be split.
    pub fn check_deciding(&self, basket: BasketId) -> Result<(), Error> {
        self.wallet.check_deciding(basket)
    }

    /// Runs a transaction, and commits it in one group with the spending of a basket whose needs are met.
    /// The sale is confirmed when that group is saved. The basket ends even if this fails.
    pub fn confirm<T, E: From<Error>>(
        &mut self,
        now: Moment,
        basket: BasketId,
        transaction: impl FnOnce(&mut Transaction<'_>, Spends) -> Result<T, E>,
    ) -> Result<Committed<T>, E> {
        let committed = if let Err(revoked) = self.check_may_confirm() {
            Err(revoked.into())
        } else if let Some(Ok(spends)) = self.wallet.decision(basket) {
            let spending = self.wallet.spend_edits(&spends);
            self.draft(now, |draft| transaction(draft, spends)).and_then(|mut draft| {
                draft.edits.extend(spending);
                Ok(self.append(now, draft)?)
            })
        } else {
            Err(Error::InvalidArgument("only a basket whose needs are met can be confirmed".into()).into())
        };
        self.release(basket);
        committed
    }

    /// Ends a basket without selling. What was granted only for it goes back on sale.
    pub fn release(&mut self, basket: BasketId) {
        self.wallet.release(basket);
    }

    /// Keeps enough of some items to go offline with, from now until they are handed back.
    pub fn prepare(&mut self, forecasts: &[Forecast]) -> Result<(), Error> {
        self.wallet.prepare(&mut self.io, &self.topology, forecasts)
    }

    /// Whether the device is about to ask for more of an item, or waits for the answer.
    pub fn is_restocking(&self, scope: Scope, item: &str) -> bool {
        self.wallet.is_restocking(scope, item)
    }

    /// What the device can sell with no network, as far as that is synced.
    pub fn read_holdings(&self) -> Result<Vec<Holding>, Error> {
        self.wallet.holdings_in(&self.view())
    }

    /// The same, for a storage whose reads cannot fail.
    pub fn holdings(&self) -> Vec<Holding> {
        self.read_holdings().expect("the storage can be read")
    }

    /// See [`crate::Device::has_rights_to`].
    pub(crate) fn has_rights_to(&self, scope: Scope, item: &str) -> bool {
        self.wallet.has_rights_to(scope, item)
    }

    /// The holdings that go with [`Self::latest_view`].
    pub fn latest_holdings(&self) -> Vec<Holding> {
        self.wallet.holdings()
    }

    /// How many of those units of an item no basket has.
    pub fn unreserved_units(&self, scope: Scope, item: &str) -> u64 {
        self.wallet.unreserved_units((scope, item.to_owned()))
    }

    /// What customers were refused on this connection, and is not yet worth offering again.
    pub fn shortages(&self) -> Vec<Shortage> {
        self.wallet.shortages().list()
    }

    /// Whether something is among the [`Self::shortages`].
    pub fn is_short(&self, shortage: &Shortage) -> bool {
        self.wallet.shortages().contains(shortage)
    }

    /// Gives up one item's unsold units, and its forecast. Returns the last group that it took.
    pub fn hand_back(&mut self, now: Moment, scope: Scope, item: &str) -> Result<Committed<()>, Error> {
        self.give_up(now, GivenUp::item(scope, item))
    }

    /// Hands back what the device stocked up on with no forecast, and stops that until customers ask again. Returns the
    /// items. Call it again once none of them [is restocking](Self::is_restocking).
    pub fn hand_back_unasked(&mut self, now: Moment) -> Result<Vec<(Scope, String)>, Error> {
        let items = self.wallet.give_up_unasked();
        if self.wallet.may_owe(&self.uplink) {
            self.append_all(now, self.wallet.owed())?;
            self.wallet.note_owed_returned();
        }
        Ok(items)
    }

    /// Hands back everything, drops all forecasts, and cancels every claim so far. Returns the last group that
    /// it took. More may follow while [`Self::is_ending_shift`].
    pub fn end_shift(&mut self, now: Moment) -> Result<Committed<()>, Error> {
        let committed = self.give_up(now, GivenUp::Shift)?;
        self.wallet.cancel_claims(now, &self.topology);
        Ok(committed)
    }

    /// If this fails, nothing has changed.
    fn give_up(&mut self, now: Moment, given_up: GivenUp) -> Result<Committed<()>, Error> {
        self.io.check_running()?;
        let (groups, batch) = self.wallet.draft_giving_up(&given_up);
        let (mut checked, mut handed_back) = (Vec::new(), BTreeMap::<String, Units>::new());
        for edits in groups {
            self.wallet.check_uses_after(&handed_back, &edits, &self.latest_view())?;
            for Edit { key, op, .. } in &edits {
                if let Op::HandBack(units) = op {
                    let all = handed_back.entry(key.clone()).or_default();
                    *all = &*all | units;
                }
            }
            checked.push(self.check_edits(edits, self.edition())?);
        }
        let dot = self.append_together(now, checked, batch)?;
        self.wallet.note_given_up(given_up);
        Ok(self.committed((), dot))
    }

    /// Ends every reservation and the shift, if no later run could use the rights. Returns the last group that it took.
    pub fn end_tenure(&mut self, now: Moment) -> Result<Option<Committed<()>>, Error> {
        if !self.wallet.would_strand() || fail_point!("one-run-rights-stay-at-a-close") {
            return Ok(None);
        }
        for reservation in self.reservations(now) {
            self.cancel_reservation(now, &reservation.name)?;
        }
        self.end_shift(now).map(Some)
    }

    /// How often this run has handed back a need's item, alone or at the end of a shift.
    pub(crate) fn hand_backs_of(&self, need: &Need) -> u64 {
        self.wallet.hand_backs_of(need)
    }

    pub(crate) fn settle_by(&mut self, rules: crate::PendingRules) {
        self.wallet.settle_by(rules);
    }

    pub(crate) fn pending_rules(&self) -> crate::PendingRules {
        self.wallet.rules()
    }

    pub(crate) fn note_listings_fetched(&mut self, asked_at: Option<Moment>, listings: &[Shape]) {
        self.wallet.note_listings_fetched(asked_at, listings);
    }

    /// Whether a right from the last shift may still arrive, or has arrived and is not yet handed back.
    pub fn is_ending_shift(&self) -> bool {
        self.wallet.is_cancelling()
    }

    /// The same, unless the app has asked for stock since. A device that sells again is not about to be put away.
    pub(crate) fn is_being_put_away(&self) -> bool {
        self.is_ending_shift() && !self.wallet.is_in_shift()
    }

    /// The seams that have yet to answer the end of a shift.
    pub(crate) fn awaited_lenders(&self) -> Vec<Scope> {
        self.wallet.awaited_lenders()
    }

    /// Call it before a close. It spares the next run's end of a shift the seams that have had no claim.
    pub fn stop_claiming(&mut self) {
        self.wallet.stop_claiming(&mut self.io, self.topology.root);
    }

    /// Runs a transaction, and commits it in one group with the row that shows `pending`.
    pub fn defer<T, E: From<Error>>(
        &mut self,
        now: Moment,
        pending: Pending,
        transaction: impl FnOnce(&mut Transaction<'_>) -> Result<T, E>,
    ) -> Result<Committed<T>, E> {
        Need::check_all(&pending.needs, &self.topology)?;
        // No refusal could ever decline it.
        Unsearchable::among(&pending.needs).map_or(Ok(()), |parties| parties.check(|_| true))?;
        // Its row will have to be replaced, so it is not enough that the role may create it.
        let op = Op::Remove { replaces: Vec::new() };
        self.permit()
            .check_group(&[Edit { scope: self.identity.home, key: pending.key.clone(), op }])
            .map_err(Error::from)?;
        let mut draft = self.draft(now, |draft| {
            pending.write_row(draft, self.identity.home)?;
            transaction(draft)
        })?;
        self.wallet.defer(pending, self.outbox.next_version(), self.edition(), &mut draft.batch);
        let committed = self.append(now, draft)?;
        self.wallet.note_deferred();
        Ok(committed)
    }

    /// This device's transactions that are not settled yet, oldest first, as far as that is saved.
    pub fn pendings(&self) -> Result<Vec<Pending>, Error> {
        Ok(wallet::list_pendings(self.io.saved_storage())?)
    }

    /// Whether a pending transaction has its answer.
    pub fn can_settle(&self) -> bool {
        self.wallet.can_settle()
    }

    /// Runs a transaction for a pending one that has its answer, and commits it in one group with that answer.
    /// If this fails, the pending one takes another turn, and after a few failures it is declined.
    pub fn settle<T, E: From<Error>>(
        &mut self,
        now: Moment,
        transaction: impl FnOnce(&mut Transaction<'_>, &Pending, Result<Spends, Refused>) -> Result<T, E>,
    ) -> Result<Committed<T>, E> {
        self.check_may_confirm()?;
        let settlement =
            self.wallet.next_settlement(self.io.storage(), &self.view.read(self.io.storage()))?;
        let draft = self.draft(now, |draft| {
            settlement.write_row(draft, self.identity.home);
            transaction(draft, &settlement.pending, settlement.answer.clone())
        });
        let checked = draft.and_then(|mut draft| {
            if let Ok(spends) = &settlement.answer {
                draft.edits.extend(self.wallet.spend_edits(spends));
            }
            Ok((draft.value, self.check(draft.edits, settlement.edition)?, draft.batch))
        });
        // A full disk does not count as a failure, since it passes.
        if checked.is_err() && settlement.answer.is_ok() {
            self.wallet.note_failed_confirmation();
        }
        let (value, checked, mut batch) = checked?;
        settlement.remove_record(&mut batch);
        let committed = self.append_checked(now, value, checked, batch)?;
        self.wallet.note_settled(committed.number);
        Ok(committed)
    }

    /// Declines a pending transaction of any device, given its row as read. See [`crate::Device::abandon`].
    pub fn abandon(&mut self, now: Moment, entry: &Entry) -> Result<Committed<()>, Error> {
        self.commit(now, |transaction| PendingRow::abandon(transaction, entry))
    }
}
