//! Why a sync begins, and what its end lets out.
//!
//! | what was written | is synced |
//! | --- | --- |
//! | a group of the device's own | at once |
//! | a topology, a shape, a forecast, a reservation or the end of a shift | at once |
//! | a cut that a transaction has read, or that came before a server's reply | at once, since an answer waits |
//! | a cut that ends a catch-up | at once |
//! | any other cut | as the [pace](crate::pace) allows |
//!
//! Every sync covers all that was written before it began, so a sale's sync also covers the grant that the sale spends.

use std::collections::VecDeque;
use std::mem;
use std::time::Duration;

use seamline_core::protocol::{Bar, ToDevice};
use seamline_core::{Moment, Topology, fail_point};
use seamline_device_store::CopiedGroup;

use super::Replica;
use crate::pace::{Pace, Urgency};
use crate::storage::Storage;
use crate::{ConnectionId, Error, Output, SavePoint, Signal, SyncFailure, Witness};

#[derive(Default)]
pub(super) struct Syncs {
    pace: Pace,
    /// The sync that covers the last cut.
    of_last_cut: u64,
    /// The sync that will show the end of a catch-up, until it has.
    pub of_catch_up: Option<u64>,
    /// Replies that wait for the sync of the cut before them. They are dropped with their session, and asked for again.
    replies: VecDeque<(u64, ConnectionId, ToDevice)>,
    /// The topologies that were replaced, each with the sync that saves its replacement. The first is the one that is shown.
    earlier_topologies: VecDeque<(u64, Topology)>,
}

impl<S: Storage> Replica<S> {
    /// Asks for the sync that an answer must wait for. It covers every group and other record that is synced at once, and
    /// all that has been read of [`Self::latest_view`]. [`Signal::Saved`] follows each sync.
    pub fn save_point(&mut self) -> SavePoint {
        self.view.save_point(&mut self.io).max(self.io.last_save())
    }

    /// The same, as if every row had been read.
    pub fn save_point_of_all_rows(&mut self) -> SavePoint {
        self.view.note_read(None);
        self.save_point()
    }

    /// The same, for an answer that tells what the device holds.
    pub fn save_point_of_holdings(&mut self) -> SavePoint {
        self.view.note_read(Some(&self.wallet.holder().rights));
        self.save_point()
    }

    /// The last point that has been reached.
    pub fn synced_through(&self) -> SavePoint {
        self.io.last_synced()
    }

    /// Whether a read of [`Self::view`] has found it behind, so that a poll is due.
    pub fn is_view_behind(&self) -> bool {
        self.view.is_missed()
    }

    /// The cluster's layout, as last synced.
    pub fn shown_topology(&self) -> &Topology {
        self.syncs.earlier_topologies.front().map_or(&self.topology, |(_, topology)| topology)
    }

    /// Like [`Self::bar`], but with no revocation that a crash would take back, and none that was made on site.
    pub(super) fn shown_bar(&self) -> Option<Bar> {
        let is_revoked = self.shown_topology().revoked.contains(&self.identity.device);
        // A server sends the topology before the bar.
        let is_saved = self.syncs.earlier_topologies.is_empty() && self.outbox.has_begun();
        is_revoked
            .then_some(Bar::Revoked)
            .or(self.uplink.bar().filter(|bar| *bar != Bar::Revoked || is_saved))
    }

    /// Goes by a topology that has just been written.
    pub(super) fn set_topology(&mut self, topology: Topology) {
        let earlier = mem::replace(&mut self.topology, topology);
        let sync = self.io.next_sync();
        if self.syncs.earlier_topologies.back().is_none_or(|(last, _)| *last != sync) {
            self.syncs.earlier_topologies.push_back((sync, earlier));
        }
    }

    /// Asks for a sync of every cut so far, as before a close.
    pub fn sync_cuts(&mut self) {
        if self.syncs.of_last_cut == self.io.next_sync() {
            self.io.want_sync();
        }
    }

    /// The witness, if any, that a sync outside the driver must write. None if no shape or other such record awaits a sync.
    pub(crate) fn witness_for_records(&self) -> Option<Option<Witness>> {
        let is_due = self.io.last_save() > self.io.last_synced() && !self.io.is_read_only();
        is_due.then(|| self.outbox.unwritten_witness())
    }

    /// The same, for a sync that repeats one which has failed. None if none has.
    pub(crate) fn witness_for_retry(&self) -> Option<Option<Witness>> {
        let is_due = self.outbox.sync_failure().is_some() && !self.io.is_stopped();
        is_due.then(|| self.outbox.unwritten_witness())
    }

    /// Reports that such a sync has succeeded.
    pub(crate) fn note_disk_works(&mut self) {
        self.outbox.forget_sync_failure();
    }

    /// The sync that is under way, if one is.
    pub(crate) fn sync_under_way(&self) -> Option<SavePoint> {
        self.outbox.awaits_disk().then(|| SavePoint(self.io.next_sync() - 1))
    }

    /// The groups for the [`SecondCopy`](seamline_device_store::SecondCopy), since the last call.
    pub(crate) fn take_uncopied(&mut self) -> Vec<CopiedGroup> {
        self.outbox.take_uncopied()
    }

    /// Reports the end of an [`Output::Sync`].
    pub fn synced(&mut self, now: Moment, result: Result<(), SyncFailure>) {
        let (only_delivered, has_succeeded) = (self.outbox.only_delivers(), result.is_ok());
        if let Err(reason) = self.outbox.synced(now, &mut self.io, result) {
            self.stop(now, reason);
        }
        if only_delivered && self.outbox.has_begun() {
            self.leave(now, "the disk has room again, so this device can do more than upload");
        }
        self.wallet.note_synced(&mut self.io, self.outbox.sync_failure());
        if !has_succeeded {
            return;
        }
        self.syncs.pace.end_sync(now);
        self.syncs.earlier_topologies.retain(|(sync, _)| !self.io.has_synced(*sync));
        self.view.end_sync(&mut self.io);
        self.wallet.note_saved(self.outbox.saved());
        if self.syncs.of_catch_up.take_if(|sync| self.io.has_synced(*sync)).is_some() {
            self.io.signal(Signal::Shapes);
        }
        if let Err(error) = self.release_replies(now) {
            self.leave(now, error);
        }
    }

    /// Starts a sync, if there is a reason to and none is under way.
    pub(super) fn sync_if_due(&mut self, now: Moment) {
        if self.io.is_read_only() {
            // What such a run writes stays in memory, and none of it is a cut or a group.
            return self.show_all();
        }
        if self.view.is_missed() {
            self.syncs.pace.ask(now, Urgency::Watched(Duration::ZERO));
        }
        if self.io.outputs().iter().any(|output| matches!(output, Output::Signal(Signal::Decided(_)))) {
            self.syncs.pace.yield_to_sale(now);
        }
        if self.syncs.pace.due_at().is_some_and(|at| at <= now) {
            self.io.want_sync();
        }
        if self.io.is_sync_wanted() && self.outbox.can_sync(now) {
            self.extend_trail();
        }
        let was_backlogged = self.io.is_backlogged();
        if let Some(disk_syncs) = self.outbox.ask_for_sync(now, &mut self.io) {
            self.view.begin_sync();
            self.syncs.pace.begin_sync(now, disk_syncs);
            if was_backlogged && self.uplink.is_welcome() {
                // The server has been kept waiting for word of its cuts.
                self.uplink.send_requests(now, &mut self.io);
            }
        }
    }

    pub(super) fn sync_due_at(&self) -> Option<Moment> {
        self.syncs.pace.due_at().filter(|_| !self.outbox.is_syncing() && !self.io.is_read_only())
    }

    /// Shows the latest state with no sync.
    pub(super) fn show_all(&mut self) {
        self.io.publish_all();
        self.syncs.earlier_topologies.clear();
        self.view.begin_sync();
        self.view.end_sync(&mut self.io);
    }

    /// Plans the sync of a cut that has just been written.
    pub(super) fn plan_sync(&mut self, now: Moment, urgency: Urgency, ends_catch_up: bool) {
        self.syncs.of_last_cut = self.io.next_sync();
        self.syncs.pace.ask(now, urgency);
        if ends_catch_up {
            self.syncs.of_catch_up = Some(self.io.next_sync());
            self.io.want_sync();
        }
        if fail_point!("cut-shown-before-saved") {
            self.show_all();
        }
    }

    /// Takes a server's reply to a request. All that the device commits after a page must follow that page, also in its
    /// next run. Only the resume token of the cut before the page ensures that, so the reply waits even for an echo.
    pub(super) fn take_server_reply(
        &mut self,
        now: Moment,
        connection: ConnectionId,
        reply: ToDevice,
    ) -> Result<(), Error> {
        if fail_point!("page-outruns-its-cut") {
            return self.route(now, reply);
        }
        self.sync_cuts();
        self.syncs.replies.push_back((self.syncs.of_last_cut, connection, reply));
        self.release_replies(now)
    }

    fn release_replies(&mut self, now: Moment) -> Result<(), Error> {
        self.syncs.replies.retain(|(_, connection, _)| Some(*connection) == self.uplink.connection());
        let count = self.syncs.replies.partition_point(|(sync, ..)| self.io.has_synced(*sync));
        let replies = Vec::from_iter(self.syncs.replies.drain(..count));
        replies.into_iter().try_for_each(|(.., reply)| self.route(now, reply))
    }
}
