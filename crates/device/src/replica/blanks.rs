//! Keeping the device's [`Blanks`], so that its [report](super::report) never vouches for what it has no record of.
//!
//! Each blank is noted in the write that makes it.

use std::ops::Range;

use seamline_core::Incarnation;
use seamline_core::protocol::{OwnGroup, ShapeId};
use seamline_core::roll::{Blanks, Memory, REPORTED_UNDOINGS_MAX};

use super::Replica;
use crate::outbox::{HolderEpoch, Queued};
use crate::storage::{self, Storage, StorageError, Table, WriteBatch};
use crate::wallet::Holder;

/// A device's first shape is its rights, and each new holder's rights are a new shape.
const RIGHTS_OF_FIRST_HOLDER: ShapeId = ShapeId(1);

impl<S: Storage> Replica<S> {
    pub(super) fn blanks(&self) -> Result<Blanks, StorageError> {
        Ok(storage::load(self.io.storage(), &Table::Blanks.key())?.unwrap_or_default())
    }

    /// Has the batch that begins this library's first run note what any earlier one may have left unrecorded.
    pub(super) fn begin_blanks(
        &self,
        stored_epoch: Option<HolderEpoch>,
        batch: &mut WriteBatch,
    ) -> Result<(), StorageError> {
        if self.has_record(Table::Blanks)? {
            return Ok(());
        }
        let mut blanks = Blanks::default();
        let editions = self.topology.roles.editions(self.identity.role);
        if let Some(epoch) = stored_epoch
            && (editions.iter().any(|it| it.change_stock) || self.may_be_a_copy_of_format_33(epoch)?)
        {
            blanks.before_update = Memory::Broken;
        }
        if let Some(from) = self.last_started_over_from()? {
            blanks.followed_before_update = vec![from, self.topology.incarnation];
        }
        batch.put(Table::Blanks.key(), &blanks);
        Ok(())
    }

    /// Being put back left no trace there but a new holder, which starting over also makes. Format 34 noted each of the two.
    fn may_be_a_copy_of_format_33(&self, epoch: HolderEpoch) -> Result<bool, StorageError> {
        let rights = Holder::new(&self.identity, epoch.id).rights;
        let has_new_holder = self.has_record(Table::Salvaged)?
            || self.view.read(self.io.storage()).shape_id(&rights) != Some(RIGHTS_OF_FIRST_HOLDER);
        Ok(has_new_holder && !self.has_record(Table::Gap)? && !self.has_record(Table::Requeued)?)
    }

    fn has_record(&self, table: Table) -> Result<bool, StorageError> {
        Ok(self.io.storage().get(&table.key())?.is_some())
    }

    /// Has the batch that gives some groups up note the last. A later restore may be of a backup that knows nothing of that.
    pub(super) fn note_undone(
        &self,
        covered_in: Incarnation,
        given_up: Range<u64>,
        batch: &mut WriteBatch,
    ) -> Result<(), StorageError> {
        let mut last = None;
        storage::for_each(self.io.storage(), Table::Outbox, given_up, |_, group: Queued| {
            if !group.edits.is_empty() {
                last = Some(OwnGroup { run: group.run, sequence: group.dot.sequence });
            }
        })?;
        if let Some(last) = last {
            let mut blanks = self.blanks()?;
            blanks.undone.push((covered_in, last));
            blanks.undone.drain(..blanks.undone.len().saturating_sub(REPORTED_UNDOINGS_MAX));
            batch.put(Table::Blanks.key(), &blanks);
        }
        Ok(())
    }
}
