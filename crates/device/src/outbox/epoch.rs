//! Telling a restart from a restore.
//!
//! A database restored from a backup shows rights that its lost future may have sold. So each group
//! advances a [`Witness`], kept where backups don't reach. The group is confirmed or uploaded only
//! once both it and the witness are durable. A database that is *ahead*
//! of its witness merely crashed in between. One that is behind it, or has none, is a copy: it begins a new
//! [`HolderEpoch`], with a new holder id, and never touches the old one's rights.
//!
//! A bare counter would not do. A backup can be one unconfirmed group ahead of the witness, and a later run
//! that never had that group can count up to the same number with a different sale. So the witness names
//! the run too, and every open moves it to the new run.

use seamline_core::rights::ClaimId;
use seamline_core::{LifeId, RunId, fail_point};
use seamline_device_store::Witness;
use serde::{Deserialize, Serialize};

use crate::storage::{self, Storage, StorageError, Table, WriteBatch};

/// Each run has this many bits of claim ids to itself, so that a claim needs no disk.
const CLAIM_BITS_PER_RUN: u32 = 36;
/// Added to a witness's count, this makes it vouch for no holder.
const STRUCK_OUT: u64 = 1 << 63;

/// The runs of a device that share one holder id: all from its enrolment, or from a restore, until the next restore.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct HolderEpoch {
    pub id: LifeId,
    /// What the witness will say once it has caught up with the database.
    pub witness: Witness,
    /// What it said when this run began, and still does if the run crashed before replacing it.
    inherited: Option<Witness>,
    earlier_runs: u64,
}

impl HolderEpoch {
    pub fn load(storage: &dyn Storage) -> Result<Option<Self>, StorageError> {
        storage::load(storage, &Table::HolderEpoch.key())
    }

    pub fn store(&self, batch: &mut WriteBatch) {
        batch.put(Table::HolderEpoch.key(), self);
    }

    /// How many runs a database has had.
    pub fn count_runs(stored: Option<Self>) -> u64 {
        stored.map_or(0, |epoch| epoch.earlier_runs.saturating_add(1))
    }

    /// The epoch that a new run belongs to: the stored one if the witness vouches for it, or else `fresh`.
    pub fn resume(stored: Option<Self>, witness: Option<Witness>, run: RunId, fresh: LifeId) -> Self {
        let is_abreast = |epoch: &Self| witness.is_some_and(|witness| epoch.is_abreast_of(witness));
        let vouched = stored.filter(|epoch| is_abreast(epoch) || fail_point!("witness-ignored"));
        Self {
            id: vouched.map_or(fresh, |epoch| epoch.id),
            witness: Witness { run, groups: 0 },
            inherited: witness,
            earlier_runs: Self::count_runs(stored),
        }
    }

    /// This epoch, after one more group that a restore must not forget.
    pub fn advanced(mut self) -> Self {
        self.witness.groups += 1;
        self
    }

    /// Has `overwrite` strike the stored holder out in the witness, before this run has written that.
    pub fn strike_out_stored(&mut self, overwrite: impl FnOnce(Witness) -> bool) {
        let struck = self.inherited.map(|it| Witness { groups: it.groups | STRUCK_OUT, ..it });
        self.inherited = struck.filter(|struck| overwrite(*struck)).or(self.inherited);
    }

    /// Whether its holder differs from the stored one because the database is a copy.
    pub fn has_found_copy(&self, stored: Self) -> bool {
        let unstruck = self.inherited.map(|it| Witness { groups: it.groups & !STRUCK_OUT, ..it });
        self.id != stored.id && !unstruck.is_some_and(|witness| stored.is_abreast_of(witness))
    }

    /// How many runs came before this one. No claim leaves a run until that is saved.
    pub fn earlier_runs(&self) -> u64 {
        self.earlier_runs
    }

    /// Above every id that an earlier run can have used.
    pub fn first_claim(&self) -> ClaimId {
        ClaimId(self.earlier_runs << CLAIM_BITS_PER_RUN)
    }

    /// Whether a witness vouches for it.
    pub fn is_abreast_of(&self, witness: Witness) -> bool {
        (witness.run == self.witness.run && witness.groups <= self.witness.groups)
            || Some(witness) == self.inherited
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_damaged_count_of_runs_does_not_overflow() {
        let damaged =
            HolderEpoch { earlier_runs: u64::MAX, ..HolderEpoch::resume(None, None, RunId(1), LifeId(1)) };
        assert_eq!(HolderEpoch::resume(Some(damaged), None, RunId(2), LifeId(2)).id, LifeId(2));
    }
}
