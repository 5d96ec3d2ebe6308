//! A run that was opened on a full disk. It shows and uploads what earlier runs have saved.
//!
//! Such a run has not begun: neither the disk nor the witness knows of it, so the next run may have its claim ids. It
//! therefore asks only for sessions that upload, which carry no claim and no cut. It can commit nothing, and its holder
//! is the last run's. The first write that succeeds takes the open's own writes to the disk, and the sync that follows
//! begins the run as usual.
//!
//! A sale may be shown or uploaded only once the witness has it, or a backup from before it could sell its units again.
//! So the open first brings the witness up to the last run's database, and fails if it cannot.

use seamline_core::{Moment, Topology};
use seamline_device_store::Store;

use super::{Replica, Setup};
use crate::outbox::HolderEpoch;
use crate::storage::{Storage, StorageError};
use crate::{Error, Witness};

impl Replica<Store> {
    /// What the witness must say before a store is opened to be read. A restored copy cannot be, since it must first
    /// record its new holder.
    pub(crate) fn witness_due(store: &Store, witness: Option<Witness>) -> Result<Witness, StorageError> {
        let epoch =
            HolderEpoch::load(store)?.filter(|epoch| witness.is_some_and(|it| epoch.is_abreast_of(it)));
        epoch.map(|epoch| epoch.witness).ok_or(StorageError::Full)
    }

    /// Like [`Self::open`], on a store that cannot be written for this `reason`. It needs no first sync.
    pub(crate) fn open_read_only(
        now: Moment,
        mut store: Store,
        setup: Setup,
        reason: &StorageError,
    ) -> Result<Self, Error> {
        store.hold_writes(true);
        let mut replica = Self::open(now, store, setup)?;
        replica.io.begin_read_only().hold_writes(false);
        replica.io.note_error(reason);
        replica.outbox.note_inherited_saved();
        replica.show_through(replica.outbox.saved());
        Ok(replica)
    }
}

impl<S: Storage> Replica<S> {
    /// Takes no more of a topology than where the hosts are, which needs no disk. A restore must be followed in full.
    pub(super) fn take_way(&mut self, now: Moment, topology: Topology) -> Result<(), Error> {
        if topology.incarnation != self.topology.incarnation {
            return self.take_topology(now, topology);
        }
        if topology.supersedes(&self.topology) && self.can_use(&topology) {
            self.uplink.set_hosts(&self.identity, &topology);
        }
        Ok(())
    }
}
