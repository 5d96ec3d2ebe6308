//! What a device does when it, or its cluster, has come back from a backup.
//!
//! **The device.** Its witness shows that the database is a copy, so it begins a new [`HolderEpoch`]. It watches the new
//! holder's rights in place of the old one's, which it therefore never sees again.
//!
//! **The cluster.** The device has seen a future that the servers lack: they were restored, or those that had its last cut
//! are gone, or a false server made that cut up. Whatever the cause, it *starts over*. Its resume token names a cut that
//! will never come, and it may have sold any unit of its rights in that cut. So it gives up both, in one write, and takes a
//! new holder id. It goes on showing its old view until the first cut replaces that. And it puts all the groups that it
//! [keeps](super::keeping) back into its outbox. Servers skip those that they have. One that takes a sale tells the seam,
//! which counts those units as sold.
//!
//! Those groups are *late*: earlier ones of their runs may be lost, so servers merge them with more care and at more
//! cost. To put an end to that, the device begins a new run.

use std::ops::Range;

use rand::Rng;
use seamline_core::{LifeId, Moment, Position, RunId, Topology};

use super::Replica;
use crate::outbox::{HolderEpoch, NamedRuns, Outbox};
use crate::storage::{self, Storage, StorageError, Table, WriteBatch};
use crate::view::ViewState;
use crate::wallet::Holder;
use crate::{Error, GroupNumber};

/// What restores have left behind.
pub(super) struct Restores {
    is_restored_copy: bool,
    /// The runs that were in the outbox when the device last started over.
    late_runs: Vec<RunId>,
}

impl Restores {
    pub fn load(
        storage: &dyn Storage,
        stored_epoch: Option<HolderEpoch>,
        outbox: &Outbox,
        view: &ViewState,
    ) -> Result<Self, StorageError> {
        // A database with no past lacks its witness because its very first open crashed.
        let has_past = view.resume_token().is_some() || !outbox.is_empty();
        Ok(Self {
            is_restored_copy: has_past
                && stored_epoch.is_some_and(|stored| outbox.epoch().has_found_copy(stored)),
            late_runs: storage::load(storage, &Table::LateRuns.key())?.unwrap_or_default(),
        })
    }

    /// Whether this run found the database to be a restored copy.
    pub fn is_restored_copy(&self) -> bool {
        self.is_restored_copy
    }

    /// The last late group in the outbox, or else one that has left it.
    pub fn last_late_group(&self, outbox: &Outbox) -> GroupNumber {
        outbox.last_of_runs(|run| self.late_runs.contains(&run))
    }

    pub fn late_runs(&self) -> &[RunId] {
        &self.late_runs
    }

    /// The sequence numbers of the late groups, for each late run that a greeting names.
    pub fn late_groups(&self, outbox: &Outbox, named: &NamedRuns) -> Vec<Range<u64>> {
        let sequences = outbox.sequences().skip(named.skipped).take(named.runs.len());
        let late = sequences.take_while(|(run, _)| self.late_runs.contains(run));
        late.map(|(_, sequences)| sequences).collect()
    }
}

impl<S: Storage> Replica<S> {
    /// Whether the database has ever been restored or salvaged, or could have been copied unnoticed. If so, the device may have made groups that it has forgotten.
    pub fn may_have_forgotten_groups(&self) -> Result<bool, Error> {
        Ok(self.io.storage().get(&Table::Gap.key())?.is_some())
    }

    /// The holder that it became when it last may have forgotten groups. If that was not noted, it is the present one.
    pub(crate) fn holder_since_gap(&self) -> Result<seamline_core::HolderId, Error> {
        let life = storage::load(self.io.storage(), &last_gap_key())?.unwrap_or(self.outbox.epoch().id);
        Ok(seamline_core::HolderId::of_life(self.identity.device, life))
    }

    /// The life that it began when it last found its database to be a restored copy.
    pub(crate) fn copied_in(&self) -> Result<Option<LifeId>, Error> {
        Ok(storage::load(self.io.storage(), &copied_key())?)
    }

    /// Whether its server has said that the cluster is recovering from a restore, or from lost history. It then counts as offline.
    pub fn is_recovering(&self) -> bool {
        self.uplink.is_recovering()
    }

    /// The name of the last cut that it has taken, unless it has started over since.
    pub(crate) fn last_cut(&self) -> Option<Position> {
        self.view.resume_token().map(|bookmark| bookmark.position)
    }

    /// Records the run, and watches this holder's rights in place of any earlier holder's.
    pub(super) fn begin_run(&mut self, stored_epoch: Option<HolderEpoch>) -> Result<(), Error> {
        let mut batch = WriteBatch::default();
        self.outbox.epoch().store(&mut batch);
        let inherits = self.tenure().inherits(self.io.storage())?;
        self.tenure().store(&mut batch);
        let may_be_a_copy = |stored| !inherits || self.outbox.epoch().has_found_copy(stored);
        if stored_epoch.is_some_and(may_be_a_copy) {
            batch.put(Table::Gap.key(), &true);
            batch.put(last_gap_key(), &self.outbox.epoch().id);
            batch.delete(Table::Healed.key());
        }
        if self.restores.is_restored_copy {
            batch.put(copied_key(), &self.outbox.epoch().id);
        }
        self.begin_blanks(stored_epoch, &mut batch)?;
        let rights = &self.wallet.holder().rights;
        if self.view.read(self.io.storage()).shape_id(rights).is_some() {
            return self.io.write(&batch);
        }
        let earlier_rights = stored_epoch.map(|earlier| Holder::new(&self.identity, earlier.id).rights);
        self.view.replace_shape(&mut self.io, earlier_rights.as_ref(), rights, batch)
    }

    /// Takes the topology of a cluster that was restored, and ends the session.
    pub(super) fn follow_restore(&mut self, now: Moment, topology: Topology) -> Result<(), Error> {
        self.start_over(now, topology, "the cluster was restored from a backup")
    }

    /// Takes a server's word that it lacks what this device was shown, and ends the session.
    pub(super) fn give_up_lost_cut(&mut self, now: Moment, topology: Topology) -> Result<(), Error> {
        if self.uplink.is_welcome()
            || topology.incarnation != self.topology.incarnation
            || !self.can_use(&topology)
        {
            return Ok(());
        }
        self.start_over(now, topology, "the cluster has lost history that this device had seen")
    }

    fn start_over(&mut self, now: Moment, topology: Topology, reason: &str) -> Result<(), Error> {
        let mut epoch = self.outbox.epoch().advanced();
        epoch.id = LifeId(self.random.random());
        let holder = Holder::new(&self.identity, epoch.id);
        epoch.strike_out_stored(|witness| self.io.overwrite_witness(witness));

        let mut batch = WriteBatch::default();
        let requeued = self.outbox.requeue(self.io.storage(), &mut batch)?;
        self.note_requeued(&mut batch)?;
        // An earlier release would drop groups by it.
        batch.delete(Table::BackedUp.key());
        let late_runs = requeued.runs();
        let repeated = (requeued.covered() < self.outbox.covered()).then_some(self.outbox.covered());
        epoch.store(&mut batch);
        let lost = self.store_topology(&topology, &mut batch);
        batch.put(Table::LateRuns.key(), &late_runs);
        self.io.hold_writes(true);
        let rights = (&self.wallet.holder().rights, &holder.rights);
        let written = self.view.start_over(&mut self.io, self.topology.incarnation, rights, repeated, batch);
        self.io.hold_writes(false);
        written?;

        // Receipts were for disks that are gone. And no power cut must undo this once a server has heard of the new holder.
        self.outbox.start_over(&mut self.io, RunId(self.random.random()), epoch, requeued);
        self.restores.late_runs = late_runs;
        self.dial_by(&topology);
        self.set_topology(topology);
        self.lost = lost;
        let awaited = self.await_causes().map_err(Error::from);
        match self.wallet.change_holder(now, holder, &self.view.read(self.io.storage())).and(awaited) {
            Ok(()) => self.leave(now, reason),
            Err(error) => self.stop(now, error.to_string()),
        }
        Ok(())
    }
}

fn last_gap_key() -> Vec<u8> {
    Table::Gap.key_at(0, "last")
}

fn copied_key() -> Vec<u8> {
    Table::Gap.key_at(0, "copied")
}
